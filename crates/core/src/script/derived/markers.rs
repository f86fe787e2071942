//! Reads a [`Derivation`] from a script of release 0.2.0 or 0.3.0.
//!
//! Release 0.3.0 stored it in SQL comments and unused parameters. Release 0.2.0 only turned triggers and
//! foreign keys off.

use super::{Derivation, DerivedKind, RowRole, StatementDerivation};
use crate::script::{RowChangeKind, RowidSource, Script, Setting, Value};

const UNKNOWN_TRIGGERS_SQL: &str = "SELECT 1 AS has_unknown_triggers";

fn parse_role(sql: &str) -> Option<RowRole> {
    let mut words = sql.rsplit_once(" /* role: ")?.1.split(' ');
    match (words.next()?, words.next()?.parse()) {
        ("independent", _) => Some(RowRole::Independent),
        ("cause", Ok(group)) if words.next() == Some("single") => Some(RowRole::SingleCause(group)),
        ("cause", Ok(group)) => Some(RowRole::Cause(group)),
        ("effect", Ok(group)) => Some(RowRole::Effect(group)),
        _ => None,
    }
}

fn parse_statement(sql: &str) -> StatementDerivation {
    let kind = match sql {
        _ if sql.ends_with(" /* assigned rowid */") => DerivedKind::AssignedRowid,
        _ if sql.ends_with(" /* read */") => DerivedKind::ApplicationQuery,
        _ => DerivedKind::Ordinary,
    };
    StatementDerivation { kind, role: parse_role(sql) }
}

impl Script {
    /// It leaves NULL, because the stored form of a large parameter names its position.
    fn take_parameter(&mut self, name: &str) -> Option<Value> {
        let (_, value) = self.parameters.iter_mut().find(|(other, _)| other == name)?;
        Some(std::mem::replace(value, Value::Null))
    }

    /// Converts the markers of a script that was stored before format version 4 into fields.
    pub fn convert_derivation_markers(&mut self) {
        let lacks_triggers = !self.settings.get(Setting::Triggers);
        let has_dependent_rows = match self.take_parameter("lazypage_has_dependent_rows") {
            Some(flag) => flag != Value::from(false),
            None if lacks_triggers
                && !self.settings.get(Setting::ForeignKeys)
                && matches!(self.rowids, RowidSource::Native | RowidSource::Unreserved) =>
            {
                self.write_set.row_changes.len() != 1
            }
            None => return,
        };
        let mut derivation = Derivation { has_dependent_rows, ..Derivation::default() };
        if let Some(Value::Blob(bytes)) = self.take_parameter("lazypage_position")
            && let &[start, end] = bytes.as_chunks().0
        {
            derivation.queued_sequences = Some(u64::from_le_bytes(start)..u64::from_le_bytes(end));
        }
        if let Some(Value::Text(set)) = self.take_parameter("lazypage_named_integers") {
            let words = set.split(['{', ',', ' ', '}']);
            derivation.named_integers = words.filter_map(|word| word.parse().ok()).collect();
        }
        for statement in &mut self.statements {
            derivation.has_unknown_triggers |= statement.sql == UNKNOWN_TRIGGERS_SQL;
            statement.set_derivation(parse_statement(&statement.sql));
        }
        // Without a role, any update may be that of a trigger.
        for change in self
            .write_set
            .row_changes
            .iter()
            .filter(|_| lacks_triggers && derivation.queued_sequences.is_some())
        {
            let statement = self.statements.get(change.statement_index as usize);
            let role = statement.and_then(|statement| statement.get_derivation().role);
            if change.kind == RowChangeKind::Update
                && matches!(role, None | Some(RowRole::Effect(_)))
            {
                for (name, ..) in &change.columns {
                    derivation.computed_columns.add_column(&change.table, Some(name));
                }
            }
        }
        self.derivation = Some(derivation.into());
    }
}
