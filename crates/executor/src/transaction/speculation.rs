//! Runs one statement of a speculative run. Nothing is verified, recorded or written.

use lazypage_core::Result;
use lazypage_core::script::{Statement, Value};
use lazypage_patched_sqlite::ValueRef;

use super::Transaction;
use crate::session::Session;
use crate::statement::lexer::{find_verb, is_row_statement};

impl Transaction {
    /// Runs `statement` if it reads or writes rows. `token_seed` is set for a query
    /// of the read token, which does not count as a statement of the script.
    pub fn speculate_statement(
        &mut self,
        session: &mut Session,
        statement: &Statement,
        parameters: &[(String, Value)],
        token_seed: Option<u64>,
    ) -> Result<()> {
        session.check_cpu_time()?;
        let seed = token_seed.unwrap_or_else(|| self.compute_seed(statement));
        self.statement_count += usize::from(token_seed.is_none());
        // The text decides, because a pragma takes effect when it is compiled.
        if !is_row_statement(&statement.sql) || find_verb(&statement.sql).is_transaction_control() {
            return Ok(());
        }
        let prepared = session.prepare_statement(&statement.sql)?;
        self.check_statement(session, &prepared)?;
        let arguments =
            self.variables.resolve_arguments(&prepared.compiled, statement, parameters)?;
        session.handle.callbacks.random_state.set(seed);
        session.tracker.borrow_mut().rowids.begin_statement(statement);
        let mut bound_values: Option<Vec<Value>> = None;
        let result = session.handle.run_speculatively(|| {
            prepared.compiled.run(&session.handle, &arguments.values, |row| {
                let values = row.iter().take(statement.bind.len());
                bound_values
                    .get_or_insert_with(|| values.copied().map(ValueRef::to_value).collect());
                Ok(())
            })
        });
        session.tracker.borrow_mut().rowids.end_statement();
        let mut bound_values = bound_values.unwrap_or_default();
        bound_values.resize(statement.bind.len(), Value::Null);
        self.variables.bind_values(&statement.bind, bound_values)?;
        Ok(result?)
    }
}
