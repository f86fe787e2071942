//! Fetches the pages of the statements that a connection is about to run, in one round trip.

use lazypage_core::script::Statement;
use lazypage_replica::Upcoming;

use super::{
    Connection, Parameters, Phase,
    syntax::{StatementKind, classify_statement},
};
use crate::reader::PageReader;

impl Connection {
    fn get_reader(&mut self) -> Option<&mut PageReader> {
        match &mut self.transaction.phase {
            Phase::Reading(reading) => Some(reading.get_reader()),
            Phase::Writing(writing) => Some(writing.get_reader()),
            _ => None,
        }
    }

    /// Returns whether [`Self::prefetch_statements`] is likely to save round trips now, because the
    /// transaction's last statements have fetched pages.
    pub fn needs_lookahead(&mut self) -> bool {
        self.get_reader().is_some_and(|reader| reader.planner.needs_lookahead())
    }

    /// Fetches the pages of the leading `statements`, which the open transaction will run next. Each is
    /// an SQL text and its parameters. This changes no result, so it reports no failure.
    pub fn prefetch_statements<'a>(
        &mut self,
        statements: impl Iterator<Item = (&'a str, Parameters)>,
    ) {
        use StatementKind::*;
        let mut statements = statements.map_while(|(sql, parameters)| {
            let kind = classify_statement(sql).ok()?;
            let parameters = parameters.into_positional(sql).ok()?;
            matches!(kind, Read | Insert | UpdateOrDelete | OtherWrite)
                .then(|| Statement { parameters, ..Statement::new(sql) })
        });
        if let Some(reader) = self.get_reader() {
            reader.prefetch_upcoming(Upcoming::Statements(&mut statements));
        }
    }
}
