//! Generates the statements of a write from what its device shows.

mod contended;

pub use contended::generate_contended_write;
use rand::{Rng, rngs::StdRng, seq::IndexedRandom};

use crate::{
    content::{Content, RENAMED_PART_TABLE},
    schema::{SMALL_VALUE_LIMIT, Template, format_large_parameter},
};

/// Starts the tag of a row whose statement inserts no other row into its table.
pub const SINGLE_ROW_TAG_PREFIX: char = 's';

/// Returns the statements of write number `write_index`. A write deletes only before it inserts,
/// so that every rowid that it was assigned is in the committed rows.
pub fn generate_write(
    random: &mut StdRng,
    view: &Content,
    write_index: usize,
    may_change_schema: bool,
) -> Vec<Template> {
    let mut generator = Generator { random, view, write_index, statement_index: 0 };
    let mut statements = Vec::new();
    if may_change_schema && generator.random.random_ratio(1, 40) {
        statements.push(generator.generate_schema_change());
    } else {
        if generator.random.random_ratio(1, 6) {
            statements.push(generator.generate_deletion());
        }
        for _ in 0..generator.random.random_range(1..=3) - statements.len() {
            generator.statement_index += 1;
            statements.extend(generator.generate_statements());
        }
    }
    statements.into_iter().map(Template).collect()
}

/// Returns a query whose rows have a defined order.
pub fn generate_query(random: &mut StdRng, view: &Content) -> String {
    let mut generator = Generator { random, view, write_index: 0, statement_index: 0 };
    let (value, job, customer) = (
        generator.draw_small_value(),
        generator.draw_rowid("job"),
        generator.draw_rowid("customer"),
    );
    match random.random_range(0..10) {
        6 => "SELECT count(*), sum(length(text)), max(rowid) FROM note".into(),
        7 => format!("SELECT id, tag FROM job WHERE hours = {value} ORDER BY id LIMIT 5"),
        8 => {
            "SELECT count(*), sum(hours), sum(job.id) FROM job JOIN note ON job.id = job_id".into()
        }
        0 | 1 => format!("SELECT status, hours FROM job WHERE id = {job}"),
        2 => format!("SELECT id, code, name FROM open_job WHERE hours = {value} ORDER BY id"),
        3 => format!("SELECT rowid, body FROM memo WHERE memo MATCH 'word{value}' ORDER BY 1"),
        4 => format!("SELECT count(*), sum(hours) FROM job WHERE customer_id = {customer}"),
        5 => format!("SELECT rowid, text FROM note WHERE job_id = {job} ORDER BY rowid"),
        _ => format!("SELECT name, price FROM customer WHERE id = {customer}"),
    }
}

struct Generator<'a> {
    random: &'a mut StdRng,
    view: &'a Content,
    write_index: usize,
    statement_index: usize,
}

impl Generator<'_> {
    fn draw_small_value(&mut self) -> i64 {
        self.random.random_range(1..SMALL_VALUE_LIMIT)
    }

    /// Prefers the highest rowids, which are those of recent and queued inserts, and the lowest,
    /// on which devices then conflict.
    fn draw_rowid(&mut self, table: &str) -> i64 {
        let rowids = self.view.list_rowids(table);
        let candidates = match self.random.random_range(0..8) {
            0 => &[][..],
            1..=3 => &rowids[rowids.len().saturating_sub(3)..],
            4 | 5 => &rowids[..rowids.len().min(2)],
            _ => &rowids,
        };
        let rowid = candidates.choose(self.random).copied();
        rowid.unwrap_or_else(|| self.draw_small_value())
    }

    fn format_tag(&self) -> String {
        format!("'{SINGLE_ROW_TAG_PREFIX}{}.{}'", self.write_index, self.statement_index)
    }

    fn generate_schema_change(&mut self) -> String {
        let (table, columns) = (&self.view.part_table, &self.view.columns["part"]);
        let get_other = |name: &str, [first, second]: [&'static str; 2]| {
            if name == first { second } else { first }
        };
        match self.random.random_range(0..5) {
            0 => format!(
                "ALTER TABLE {table} RENAME TO {}",
                get_other(table, ["part", RENAMED_PART_TABLE])
            ),
            1 => format!(
                "ALTER TABLE {table} RENAME COLUMN {} TO {}",
                columns[2],
                get_other(&columns[2], ["label", "title"])
            ),
            2 => format!("ALTER TABLE {table} ADD COLUMN extra{}", self.write_index),
            3 => "CREATE INDEX IF NOT EXISTS job_by_hours ON job (hours)".into(),
            _ => "DROP INDEX IF EXISTS job_by_hours".into(),
        }
    }

    fn generate_deletion(&mut self) -> String {
        let (tag, value, part_table) =
            (self.format_tag(), self.draw_small_value(), &self.view.part_table);
        match self.random.random_range(0..9) {
            0 => format!(
                "DELETE FROM customer WHERE id = {} AND price > 8",
                self.draw_rowid("customer")
            ),
            1 => format!("DELETE FROM job WHERE id = {}", self.draw_rowid("job")),
            2 => "DELETE FROM note WHERE rowid = (SELECT max(rowid) FROM note)".into(),
            3 => {
                format!("DELETE FROM note WHERE job_id = {} RETURNING tag", self.draw_rowid("job"))
            }
            4 => format!("DELETE FROM memo WHERE memo MATCH 'word{value}'"),
            5 => format!("DELETE FROM {part_table} WHERE id = {}", self.draw_rowid("part")),
            6 => format!(
                "REPLACE INTO customer VALUES ({tag}, <<customer:{tag}>>, 'name{value}', {value})"
            ),
            7 => format!("DELETE FROM bonus WHERE amount <= {value}"),
            _ => format!(
                "REPLACE INTO bonus VALUES ({tag}, {}, {value})",
                self.draw_rowid("customer")
            ),
        }
    }

    fn generate_statements(&mut self) -> Vec<String> {
        let (tag, value, other_value) =
            (self.format_tag(), self.draw_small_value(), self.draw_small_value());
        let (customer, job, note) =
            (self.draw_rowid("customer"), self.draw_rowid("job"), self.draw_rowid("note"));
        let (part, memo) = (self.draw_rowid("part"), self.draw_rowid("memo"));
        let (part_table, label) = (&self.view.part_table, &self.view.columns["part"][2]);
        let source_tag = format!("'m{}.{}.' || id", self.write_index, self.statement_index);
        let status = ["open", "done", "paused"].choose(self.random).unwrap();
        let insert_job = |customer_sql: &str| {
            format!(
                "INSERT INTO job VALUES ({tag}, <<job:{tag}>>, {customer_sql}, 'open', {value})"
            )
        };
        let insert_note = |job_sql: &str, text_sql: &str| {
            format!(
                "INSERT INTO note (rowid, tag, job_id, text) VALUES (<<note:{tag}>>, {tag}, {job_sql}, {text_sql})"
            )
        };
        let name = format!("'name{}'", self.random.random_range(1..40));
        let insert_customer =
            format!("INSERT INTO customer VALUES ({tag}, <<customer:{tag}>>, {name}, {value})");
        let sql = match self.random.random_range(0..32) {
            0 => format!("SELECT * FROM job WHERE id = {job}"),
            1 => format!("SELECT id, code, name FROM open_job WHERE hours = {value} ORDER BY id"),
            2 => format!("SELECT rowid, tag FROM memo WHERE memo MATCH 'word{value}' ORDER BY 1"),
            3 => insert_customer + " RETURNING id",
            4 => return vec![insert_customer, insert_job("last_insert_rowid()")],
            5 => insert_job(&customer.to_string()),
            6 => insert_job(&format!("(SELECT max(id) FROM customer WHERE name = {name})")),
            7 => return vec![
                insert_job(&customer.to_string()),
                insert_note("last_insert_rowid()", "'for job ' || last_insert_rowid()"),
            ],
            8 if value < 5 => insert_note(&job.to_string(), &format_large_parameter(value * 17_000)),
            8 | 9 => insert_note(&job.to_string(), &format!("printf('%.{}c', 'y')", value.pow(3) / 2)),
            10 => insert_note("(SELECT max(id) FROM job)", &format!("(SELECT price FROM customer WHERE id = {customer})")),
            11 => format!(
                "INSERT INTO note (rowid, tag, job_id, text) SELECT <<note:{source_tag}>>, {source_tag}, id, hours
                 FROM job WHERE customer_id = {customer} AND status = 'open' ORDER BY id LIMIT {value}"
            ),
            12 => format!("INSERT OR IGNORE INTO bonus SELECT {tag}, id, {value} FROM customer ORDER BY price DESC, id LIMIT 1"),
            13 => format!("INSERT INTO bonus VALUES ({tag}, {other_value}, {value}) ON CONFLICT DO UPDATE SET amount = amount + excluded.amount"),
            14 => format!("INSERT INTO customer VALUES ({tag}, <<customer:{tag}>>, {name}, {value}) ON CONFLICT DO UPDATE SET price = excluded.price"),
            15 => format!("INSERT OR IGNORE INTO job VALUES ({tag}, {}, {customer}, 'open', {value})", 2 * other_value),
            16 => format!("INSERT INTO counter VALUES ('c{}', {job}, 0) ON CONFLICT DO UPDATE SET value = value + 1", value % 4),
            17 => format!("UPDATE counter SET stamp = {job} WHERE name = 'c{}'", value % 4),
            18 | 19 => format!("UPDATE job SET status = '{status}' WHERE id = {job}"),
            20 | 21 => format!("UPDATE job SET hours = hours + {value} WHERE id = {job} RETURNING hours"),
            22 => format!("UPDATE job SET hours = (SELECT price FROM customer WHERE id = {customer}) WHERE id = {job}"),
            23 => format!("UPDATE job SET customer_id = {customer} WHERE id = {job}"),
            24 => format!("UPDATE job SET status = '{status}' WHERE customer_id = {customer} AND hours = {value}"),
            25 => format!("UPDATE open_job SET hours = {value} WHERE id = {job}"),
            26 => format!("UPDATE customer SET price = {value} WHERE id = {customer}"),
            27 => format!("UPDATE note SET text = text || {value} WHERE rowid = {note}"),
            28 => format!("INSERT INTO memo (rowid, tag, body) VALUES (<<memo:{tag}>>, {tag}, 'word{value} job{job}')"),
            29 => format!("UPDATE memo SET body = 'word{value} word{other_value}' WHERE rowid = {memo}"),
            30 => format!("INSERT INTO {part_table} (tag, id, {label}) VALUES ({tag}, <<part:{tag}>>, {value})"),
            _ => format!("UPDATE {part_table} SET {label} = {value} WHERE id = {part}"),
        };
        vec![sql]
    }
}
