//! Makes the force of a derived script cascade to the children that another device has added.
//!
//! Such a script runs without foreign keys and triggers, and its deletes precede its other changes.
//! A force has no rebase, so a guard checks on the server that the schema makes the cascades safe.

use std::collections::BTreeSet;

use lazypage_core::{
    Error, Result, TransactionId,
    script::{RowChangeKind, Script, Setting, Statement, Value},
};

use super::{
    rebase::has_only_true_deletes,
    recording::Recording,
    run::{ORPHAN_GUARD_NAME, is_guard_failure},
};
use crate::ReplicaState;

const CASCADE_GUARD_NAME: &str = "lazypage_has_safe_cascades";

/// Returns a statement that fails if an action of a foreign key may skip a trigger, or reach a child
/// that `recording` moves, or whose parent it inserts again.
fn build_cascade_guard(recording: &Recording) -> Statement {
    let quote_name = |name: &str| format!("'{}'", name.to_ascii_lowercase().replace('\'', "''"));
    let mut rows = BTreeSet::new();
    for change in recording.iterate_changes() {
        let table = quote_name(&change.table);
        match change.kind {
            RowChangeKind::Insert => rows.extend([format!("('insert', {table}, NULL)")]),
            RowChangeKind::Delete => rows.extend([format!("('delete', {table}, NULL)")]),
            RowChangeKind::Update => rows.extend(change.columns.iter().map(|(name, _, new)| {
                let kind = if *new == Value::Null { "SET NULL" } else { "update" };
                format!("('{kind}', {table}, {})", quote_name(name))
            })),
        }
    }
    let sql = format!(
        "WITH RECURSIVE lazypage_change(kind, name, column_name) AS (VALUES {}),
        lazypage_action AS (
            SELECT lower(item.name) AS child, lower(list.`table`) AS parent, on_delete,
                lower(list.`from`) AS child_column, lower(list.`to`) AS parent_column
            FROM sqlite_schema AS item CROSS JOIN pragma_foreign_key_list(item.name) AS list
            WHERE item.type = 'table'),
        lazypage_reached(name) AS (
            SELECT name FROM lazypage_change WHERE kind = 'delete'
            UNION SELECT child FROM lazypage_action JOIN lazypage_reached ON parent = name)
        SELECT 1 WHERE NOT EXISTS (
            SELECT 1 FROM lazypage_action, lazypage_change
            WHERE (name = parent AND column_name IN (SELECT lower(info.name)
                    FROM pragma_table_info(parent) AS info WHERE pk OR lower(info.name) = parent_column))
                OR (parent IN lazypage_reached AND on_delete NOT IN ('NO ACTION', 'RESTRICT') AND (
                    child IN (SELECT lower(tbl_name) FROM sqlite_schema WHERE type = 'trigger')
                    OR (name = parent AND kind = 'insert')
                    OR (name = child AND column_name = child_column AND kind != on_delete))))",
        Vec::from_iter(rows).join(", ")
    );
    Statement { bind: vec![CASCADE_GUARD_NAME.into()], ..Statement::new(sql) }
}

/// Reverts [`enable_cascades`] of an earlier force, whose orphans may be gone by now.
fn disable_cascades(script: &mut Script) {
    if script.statements.pop_if(|statement| statement.bind == [CASCADE_GUARD_NAME]).is_some() {
        script.settings = script.settings.with(Setting::ForeignKeys, false);
    }
}

fn enable_cascades(script: &mut Script) {
    disable_cascades(script);
    let recording = Recording::new(script.clone());
    let mut writes = recording.statements.iter().filter(|it| it.syntax.is_some());
    if !has_only_true_deletes(&recording) || !writes.all(|it| it.record.has_primary_changes) {
        return;
    }
    // A cascade can precede the script's own DELETE of that child.
    for change in recording.iterate_changes().filter(|it| it.kind == RowChangeKind::Delete) {
        script.statements[change.statement_index as usize].optional = true;
    }
    script.statements.push(build_cascade_guard(&recording));
    script.settings = script.settings.with(Setting::ForeignKeys, true);
}

impl ReplicaState {
    /// Returns what a force of `id` runs without cascades, if that is a failed, derived script that
    /// checks for orphans.
    pub fn build_orphan_probe(&self, id: TransactionId) -> Result<Option<Script>> {
        let entry = self.get_entry(id)?;
        let script = self.load_script(entry)?.filter(|script| {
            entry.get_error().is_some()
                && script.is_derived()
                && script.statements.iter().any(|statement| statement.bind == [ORPHAN_GUARD_NAME])
        });
        Ok(script.map(|script| {
            let mut script = Script::clone(&script);
            disable_cascades(&mut script);
            script.clear_expectations();
            script
        }))
    }

    /// Forces `id`. `probe_error` is from a local run of [`Self::build_orphan_probe`].
    pub fn force_entry(
        &mut self,
        id: TransactionId,
        probe_error: Option<&Error>,
    ) -> Result<TransactionId> {
        let has_orphan = self.build_orphan_probe(id)?.is_some_and(|probe| {
            probe_error.is_some_and(|error| is_guard_failure(&probe, error, ORPHAN_GUARD_NAME))
        });
        self.retry_edited_entry(
            id,
            true,
            Some(if has_orphan { enable_cascades } else { disable_cascades }),
        )
    }
}
