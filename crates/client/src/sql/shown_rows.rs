//! Completes the names by which a later write can refer to the rows of a local run.

use std::sync::Arc;

use lazypage_core::{
    Result,
    script::{RowidSource, Script, ShownRow},
};
use lazypage_executor::{Execution, RunMode, RunOptions};

use super::session::Session;

/// The low 16 bits of a seed select the rowids of a replica without a slot, and must stay.
const SEED_DIFFERENCE: u64 = 1 << 32;

impl Session {
    /// Takes the names of `execution`, which has recorded `script` and is not in the view yet.
    pub(super) fn take_shown_rows(
        &mut self,
        script: &Script,
        execution: &mut Execution,
    ) -> Vec<ShownRow> {
        let mut rows = std::mem::take(&mut execution.shown_rows);
        let values = std::mem::take(&mut execution.unclassified_values);
        // A `strict` write can call functions of the application, and never runs on other rows.
        if !values.is_empty() && script.rowids != RowidSource::Native {
            // Another seed repeats one of k possible values with a probability of 1 / k. Inverted
            // numbers differ in each bit, in their sign and in each remainder of their absolute value.
            let other_runs = [(script.seed, true), (script.seed ^ SEED_DIFFERENCE, false)].map(
                |(seed, is_inverted)| {
                    let run = self.run_with_other_numbers(script, seed, is_inverted);
                    run.map(|run| run.unclassified_values).unwrap_or_default()
                },
            );
            rows.extend(values.select_random_values(script, &other_runs));
        }
        let skipped_tables = self.list_skipped_tables();
        rows.retain(|row| !skipped_tables.contains(&row.table));
        rows
    }

    /// Runs `script` on the resident pages of the view, in a session of its own.
    fn run_with_other_numbers(
        &mut self,
        script: &Script,
        seed: u64,
        inverts_random_numbers: bool,
    ) -> Result<Execution> {
        let mut script = Script { seed, ..script.to_wire() };
        script.clear_expectations();
        script.set_shown_inserts(Vec::new());
        let reader = self.get_reader();
        let mut session = Session::open(&reader.engine, reader.view.clone(), false)?;
        session.allow_partial_writes();
        let options = RunOptions {
            skip_row_guards: true,
            discard_rows: true,
            is_bounded: true,
            inverts_random_numbers,
            ..RunMode::RecordScript.into()
        };
        session.run_script(&Arc::new(script), options)
    }
}
