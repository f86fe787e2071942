//! Generates writes that meet on two jobs, so that rare conflicts become common: reused rowids,
//! chains of dependent writes, long values in cascades, and inserts beside a conflicting update.

use rand::{Rng, rngs::StdRng, seq::IndexedRandom};

use super::Generator;
use crate::{
    content::Content,
    schema::{BONUS_TABLE_SQL, Template},
};

/// Above the 1 KiB to which a listing cuts the values of a side effect.
const LONG_TEXT_BYTES: usize = 1100;

/// Like [`generate_write`](super::generate_write).
pub fn generate_contended_write(
    random: &mut StdRng,
    view: &Content,
    write_index: usize,
    may_change_schema: bool,
) -> Vec<Template> {
    let job = random.random_range(1..=2);
    let mut generator = Generator { random, view, write_index, statement_index: 0 };
    let mut statements = match generator.random.random_range(0..30) {
        0..4 => vec![format!("DELETE FROM job WHERE id = {job}"), generator.format_job_insert(job)],
        4 if may_change_schema => vec!["DROP TABLE bonus".into(), BONUS_TABLE_SQL.into()],
        _ if !view.list_rowids("job").contains(&job) => vec![generator.format_job_insert(job)],
        _ => Vec::new(),
    };
    for _ in statements.len()..generator.random.random_range(1..=3) {
        generator.statement_index += 1;
        statements.push(generator.generate_contended_statement(job));
    }
    statements.into_iter().map(Template).collect()
}

impl Generator<'_> {
    /// The new row often has the status and the hours of the one whose rowid it reuses.
    fn format_job_insert(&mut self, job: i64) -> String {
        let (tag, customer) = (self.format_tag(), self.draw_rowid("customer"));
        format!("INSERT OR IGNORE INTO job VALUES ({tag}, {job}, {customer}, 'open', {job})")
    }

    fn generate_contended_statement(&mut self, job: i64) -> String {
        let (tag, value) = (self.format_tag(), self.draw_small_value());
        let (part_table, label) = (&self.view.part_table, &self.view.columns["part"][2]);
        let status = ["open", "open", "done"].choose(self.random).unwrap();
        match self.random.random_range(0..13) {
            0..3 => format!("UPDATE job SET status = '{status}' WHERE id = {job}"),
            3..6 => format!("UPDATE job SET hours = {value} WHERE id = {job}"),
            6 | 7 => format!(
                "INSERT INTO note (rowid, tag, job_id, text) VALUES (<<note:{tag}>>, {tag}, {job}, printf('%.{LONG_TEXT_BYTES}c', 'y'))"
            ),
            8 => format!("UPDATE note SET text = text || {value} WHERE job_id = {job}"),
            9 => format!(
                "INSERT INTO bonus VALUES ({tag}, {job}, {value}) ON CONFLICT DO UPDATE SET amount = excluded.amount"
            ),
            _ => format!(
                "INSERT INTO {part_table} (tag, id, {label}) VALUES ({tag}, <<part:{tag}>>, {value})"
            ),
        }
    }
}
