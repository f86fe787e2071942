//! Names a statement in a conflict.

use lazypage_core::Error;
use lazypage_core::script::{Conflict, ConflictKind, Rows};

/// Characters of a statement that a conflict repeats.
const MAX_CONFLICT_SQL_LENGTH: usize = 2048;

/// The statement that a conflict names.
#[derive(Clone, Copy)]
pub struct Location<'a> {
    pub index: usize,
    pub sql: &'a str,
}

impl Location<'_> {
    pub fn create_conflict(self, kind: ConflictKind) -> Conflict {
        let sql = self.sql.chars().take(MAX_CONFLICT_SQL_LENGTH).collect();
        Conflict { kind, statement_index: self.index as u32, sql, ..Conflict::default() }
    }

    /// `expected` is absent on the server, since samples are not uploaded.
    pub fn describe_difference(
        self,
        kind: ConflictKind,
        table: Option<&str>,
        expected: Option<&Rows>,
        found: Option<Box<Rows>>,
    ) -> Error {
        let (table, found) =
            (table.map(str::to_owned), found.map(|rows| *rows).unwrap_or_default());
        let mut conflict = Conflict { table, found, ..self.create_conflict(kind) };
        if let Some(expected) = expected {
            conflict.set_expected(expected.clone());
        }
        conflict.into()
    }

    /// Describes a statement whose success differs from the recorded one.
    pub fn describe_constraint_change(self, found: Option<&Error>) -> Error {
        let message = found.map_or("success", |error| &error.message);
        let found = Rows {
            columns: vec!["(result)".into()],
            rows: vec![vec![message.into()]],
            ..Rows::default()
        };
        self.describe_difference(ConflictKind::ConstraintChanged, None, None, Some(Box::new(found)))
    }

    /// Names this statement in a conflict that a hook has raised. Any other error is unchanged.
    pub fn complete_conflict(self, mut error: Error) -> Error {
        let Some(Conflict { kind, table, found, .. }) = error.conflict.take().map(|it| *it) else {
            return error;
        };
        Conflict { table, found, ..self.create_conflict(kind) }.into()
    }
}
