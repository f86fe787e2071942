//! Keeps a resolution from separating a row of a derived script from its effects.
//!
//! Such a script has one statement for each row, also for those of triggers and cascades. A statement
//! without a [`RowRole`] may be the cause or the effect of any other.

use std::collections::BTreeSet;

use lazypage_core::{
    Error, Result, error,
    script::{RowChange, RowChangeKind, RowRole, Setting},
};
use lazypage_replica::FailedWrite;

use super::column_effects::SchemaEffects;
use crate::{
    Layer, Resolution,
    database::Scratch,
    recording::Recording,
    rewrite::{Form, Plan},
};

/// Returns whether the derived script `original` deletes rows, and none of those stands for a change
/// of a key, which must not cascade as a delete.
pub(crate) fn has_only_true_deletes(original: &Recording) -> bool {
    let (script, mut deletes) = (
        &original.script,
        original.iterate_changes().filter(|it| it.kind == RowChangeKind::Delete).peekable(),
    );
    let has_role = |it: &RowChange| {
        script.statements[it.statement_index as usize].get_derivation().role.is_some()
    };
    script.is_derived()
        && deletes.peek().is_some()
        && (!script.has_dependent_rows() || deletes.all(has_role))
}

/// Returns whether `recorded` is a derived script without triggers whose cascades may need one.
pub(crate) fn may_skip_triggers(scratch: &mut Scratch, recorded: &Recording) -> Result<bool> {
    const SQL: &str =
        "SELECT 1 FROM sqlite_schema WHERE type = 'trigger' AND tbl_name = ? COLLATE NOCASE";
    let settings = recorded.script.settings;
    if !recorded.script.is_derived()
        || settings.get(Setting::Triggers)
        || !settings.get(Setting::ForeignKeys)
    {
        return Ok(false);
    }
    let cascades = recorded.iterate_changes().filter(|change| !change.source.is_primary());
    for table in BTreeSet::from_iter(cascades.map(|change| &*change.table)) {
        if !scratch.query_rows(SQL.to_owned(), vec![table.into()], Layer::Rebased)?.is_empty() {
            return Ok(true);
        }
    }
    Ok(!recorded.has_all_changes())
}

/// Makes `plan` omit the effects of the rows of `original` that it omits. Returns `false` if it would
/// still keep only a part of a cause and its effects.
pub(super) fn drop_effects(
    scratch: &mut Scratch,
    original: &Recording,
    plan: &mut Plan,
) -> Result<bool> {
    if !original.script.has_dependent_rows()
        || original.iterate_changes().all(|it| plan.find_override(it).is_none())
    {
        return Ok(true);
    }
    let rewritings = plan.clone().rewrite_script(original).statements;
    let mut schema = SchemaEffects::load(scratch, &original.script)?;
    let (mut edited_groups, mut altered_groups, mut kept_groups) =
        (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    let mut effects = Vec::new();
    for (index, recorded) in original.statements.iter().enumerate() {
        let Some(change) = recorded.iterate_primary().next() else { continue };
        let Some(role) = original.script.statements[index].get_derivation().role else {
            return Ok(false);
        };
        let resolved = rewritings[index].expected_changes.first();
        let group = match role {
            RowRole::Independent => continue,
            RowRole::Cause(group) | RowRole::SingleCause(group) => {
                kept_groups.extend(resolved.map(|_| group));
                group
            }
            RowRole::Effect(group) => {
                effects.push((index, group));
                group
            }
        };
        let Some(resolution) = plan.find_override(change) else { continue };
        let (table, columns) =
            (change.table.to_ascii_lowercase(), list_altered_columns(change, resolved));
        let keeps_effects =
            match (schema.as_mut().filter(|_| change.kind == RowChangeKind::Update), role) {
                (None, _) => false,
                // Keeping theirs for a total would drop the trigger's effect. A supplied value can include it.
                (Some(schema), RowRole::Effect(_)) => {
                    *resolution != Resolution::KeepTheirs
                        && !schema.may_update_have_effects(scratch, &table, &columns)?
                }
                (Some(schema), _) => {
                    let has_same_updates =
                        matches!(role, RowRole::SingleCause(_)) && resolved.is_some();
                    !schema.may_have_effects(scratch, &table, &columns, has_same_updates)?
                }
            };
        edited_groups.insert(group);
        altered_groups.extend((!keeps_effects).then_some(group));
    }
    effects.retain(|(_, group)| edited_groups.contains(group) && !kept_groups.contains(group));
    plan.forms.extend(effects.into_iter().map(|(index, _)| (index, Form::Dropped)));
    Ok(altered_groups.is_disjoint(&kept_groups))
}

/// Returns the lowercase columns of `change` that `resolved` omits, or gives other values.
fn list_altered_columns(change: &RowChange, resolved: Option<&RowChange>) -> Vec<String> {
    let kept_cells = || resolved.iter().flat_map(|it| &it.columns);
    let cells = change
        .columns
        .iter()
        .filter(|(name, _, new)| kept_cells().all(|it| (&it.0, &it.2) != (name, new)));
    cells.map(|(name, _, _)| name.to_ascii_lowercase()).collect()
}

/// With `has_superseded_cells`, keeping mine leaves out a part of the rows too.
pub(super) fn build_dependent_rows_error(write: &FailedWrite, has_superseded_cells: bool) -> Error {
    let remedy = match has_superseded_cells {
        true => {
            "a later write of this device has changed some of them, so force or discard the write"
        }
        false => "keep mine, or discard the write",
    };
    let refusal = error!(
        InvalidArgument,
        "the rows of write {} include the effects of a trigger, a cascade or a changed key: {remedy}",
        write.id
    );
    refusal.with_transaction_id(write.id)
}
