//! Keeps a resolution from separating a row of a derived script from its effects.
//!
//! Such a script has one statement for each row, also for those of triggers and cascades. A comment
//! gives the statement's role. One without it may be the cause or the effect of any other.

use std::collections::BTreeSet;

use lazypage_core::{Error, error};

use crate::conflict::{
    Resolution, RowCause, RowConflict,
    choice::Choice,
    encode_row_key,
    listing::FailedWrite,
    recording::Recording,
    rewrite::{Form, Plan},
};

/// How the row of one statement of a derived script relates to the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowRole {
    /// It has no effect, with any values.
    Independent,
    /// The application has changed it. The effects with the same number may be due to that.
    Cause(usize),
    /// Only triggers and cascades have changed it.
    Effect(usize),
}

impl RowRole {
    /// Returns the comment to append to the statement.
    pub fn format_comment(self) -> String {
        match self {
            Self::Independent => " /* role: independent */".to_owned(),
            Self::Cause(group) => format!(" /* role: cause {group} */"),
            Self::Effect(group) => format!(" /* role: effect {group} */"),
        }
    }

    fn parse_comment(sql: &str) -> Option<Self> {
        let mut words = sql.rsplit_once(" /* role: ")?.1.split(' ');
        match (words.next()?, words.next()?.parse()) {
            ("independent", _) => Some(Self::Independent),
            ("cause", Ok(group)) => Some(Self::Cause(group)),
            ("effect", Ok(group)) => Some(Self::Effect(group)),
            _ => None,
        }
    }
}

/// Makes `plan` omit the effects of the rows that `choice` omits. `rows` are the conflicting rows of
/// `original`. Returns `false` if the choice would still keep only a part of a cause and its effects.
pub(super) fn drop_effects(
    choice: &Choice,
    original: &Recording,
    rows: &[RowConflict],
    plan: &mut Plan,
) -> bool {
    let is_edited = |row: &&RowConflict| {
        let listed = choice.find_assigned_row(&row.table, &row.key);
        row.cause == RowCause::Assigned && listed.is_none_or(|it| *it.1 != Resolution::KeepMine)
    };
    let edited_keys = rows.iter().filter(is_edited).map(|row| encode_row_key(&row.table, &row.key));
    let edited_keys: BTreeSet<_> = edited_keys.collect();
    if edited_keys.is_empty() || !original.script.has_dependent_rows() {
        return true;
    }
    let rewritings = plan.clone().rewrite_script(original).statements;
    let (mut edited_groups, mut kept_groups) = (BTreeSet::new(), BTreeSet::new());
    let mut effects = Vec::new();
    for (index, recorded) in original.statements.iter().enumerate() {
        let Some(change) = recorded.iterate_primary().next() else { continue };
        let group = match RowRole::parse_comment(&original.script.statements[index].sql) {
            None => return false,
            Some(RowRole::Independent) => continue,
            Some(RowRole::Cause(group)) => {
                let is_kept = !rewritings[index].expected_changes.is_empty();
                kept_groups.extend(is_kept.then_some(group));
                group
            }
            Some(RowRole::Effect(group)) => {
                effects.push((index, group));
                group
            }
        };
        let is_edited = edited_keys.contains(&encode_row_key(&change.table, &change.key));
        edited_groups.extend(is_edited.then_some(group));
    }
    effects.retain(|(_, group)| edited_groups.contains(group));
    plan.forms.extend(effects.into_iter().map(|(index, _)| (index, Form::Dropped)));
    edited_groups.is_disjoint(&kept_groups)
}

pub(super) fn build_dependent_rows_error(write: &FailedWrite) -> Error {
    let refusal = error!(
        InvalidArgument,
        "the rows of write {} include the effects of a trigger, a cascade or a changed key: keep mine, or discard the write",
        write.id
    );
    refusal.with_transaction_id(write.id)
}
