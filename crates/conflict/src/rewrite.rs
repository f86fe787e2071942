//! Rewrites the statements of one write for a resolution.
//!
//! A statement that would change other rows or values than on the device is *pinned*: one statement
//! for each of its primary changes replaces it.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    rc::Rc,
};

use lazypage_core::script::{
    AssignedRowid, ChangeSource, RowChange, RowChangeKind, Script, Setting, Statement,
    StatementOrigin, StatementRecord, Value,
};

use super::{
    Resolution, RowConflict,
    edits::{EditedRow, find_new_key, has_assigned_key},
    encode_value,
    pinning::{Syntax, build_bind_statement},
    recording::{Recording, StatementChanges, is_query},
};

/// How a statement takes part in the resolved write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Form {
    /// Its SQL runs again, and must make the same primary changes.
    #[default]
    Original,
    Pinned,
    /// Its SQL runs again, and updates the rows that have taken the unique keys of its inserts.
    Upsert,
    /// Its SQL runs again, and inserts the rows that it ignored on the device, and that are gone now.
    Restoring,
    Dropped,
}

/// The ids of one statement's new rows, each with the name of its table.
pub(super) type Rowids = Vec<(String, AssignedRowid)>;

/// A row that conflicts with the assignments of a write.
#[derive(Clone)]
struct PlannedRow {
    /// Its `exists` and `theirs` follow the changes that have been resolved so far.
    edited: EditedRow,
    conflicting_names: BTreeSet<String>,
    /// The current value of each of [`EditedRow::superseded_names`].
    superseded_values: BTreeMap<String, Value>,
    resolution: Resolution,
}

/// How to rewrite one write. It identifies statements by index, and changes by ordinal.
#[derive(Clone, Default)]
pub(super) struct Plan {
    rows: Vec<PlannedRow>,
    /// The index in `rows` of each of their changes.
    row_indexes: BTreeMap<u32, usize>,
    pub forms: BTreeMap<usize, Form>,
    /// What is left out, because it destroys a row or value that is to stay.
    pub dropped_changes: BTreeSet<u32>,
    pub dropped_cells: BTreeSet<(u32, String)>,
    /// The dropped statements whose cells are all superseded.
    pub superseded_statements: BTreeSet<usize>,
    /// By statement, and by [`Rewriting::ordinals`]: the ids that differ from the default.
    pub rowids: BTreeMap<(usize, Option<u32>), Rowids>,
    /// The assigned rowids that a later statement or write may name.
    pub named_rowids: BTreeSet<i64>,
    /// See [`FailedWrite::edited_tables`](super::listing::FailedWrite::edited_tables).
    pub edited_tables: Option<BTreeSet<String>>,
    /// The recorded rowids that the earlier writes of the rebase have left unused.
    pub unused_rowids: BTreeSet<i64>,
    /// Whether a derived script runs the actions of its foreign keys, for another device's children.
    pub runs_foreign_keys: bool,
    /// For each primary change, the condition that selects its row.
    pub key_conditions: Rc<BTreeMap<u32, String>>,
    /// They follow the statements of the write.
    pub added_statements: Vec<Statement>,
}

/// What has become of one statement.
pub(super) struct Rewriting {
    pub form: Form,
    /// Its primary changes on the device, as the resolution has edited them.
    pub expected_changes: Vec<RowChange>,
    /// The statements that replace it.
    pub indexes: Range<usize>,
    /// For each of those, the change that it makes literally.
    pub ordinals: Vec<Option<u32>>,
    /// Whether it changes a conflicting value.
    pub is_conflicting: bool,
}

pub(super) struct RewrittenScript {
    /// Its statements have the device's expectations and changes, as far as these still apply.
    pub script: Script,
    /// One for each original statement.
    pub statements: Vec<Rewriting>,
    pub has_write: bool,
}

/// One statement of a rewritten script.
struct Part {
    statement: Statement,
    ordinal: Option<u32>,
    changes: Vec<RowChange>,
}

impl From<Statement> for Part {
    fn from(statement: Statement) -> Self {
        Self { statement, ordinal: None, changes: Vec::new() }
    }
}

/// Returns the assigned rowids of `changes`, for one statement that makes them in this order.
fn list_assigned_rowids(changes: &[RowChange]) -> Rowids {
    let mut counts = BTreeMap::new();
    let assigned = changes.iter().filter_map(|it| Some((&it.table, it.assigned_rowid?.rowid)));
    let number_row = |(table, rowid)| {
        let row_index = *counts.entry(table).and_modify(|count| *count += 1).or_insert(0);
        (String::clone(table), AssignedRowid { row_index, rowid })
    };
    assigned.map(number_row).collect()
}

/// Returns whether `condition`, which names the collations of a key, may select `right` for `left`.
fn is_same_key(left: &[(String, Value)], right: &[(String, Value)], condition: &str) -> bool {
    let has_collation =
        |name| condition.to_ascii_uppercase().contains(&format!("COLLATE `{name}`"));
    left.iter().zip(right).all(|((_, left), (_, right))| match (left, right) {
        (Value::Text(left), Value::Text(right)) if left != right => {
            (has_collation("NOCASE") && left.eq_ignore_ascii_case(right))
                || (has_collation("RTRIM")
                    && left.trim_end_matches(' ') == right.trim_end_matches(' '))
        }
        _ => left == right,
    })
}

fn append_part(script: &mut Script, part: Part, record: StatementRecord) {
    let (statement_index, write_set) = (script.statements.len() as u32, &mut *script.write_set);
    for change in part.changes {
        let ordinal =
            (write_set.row_changes.len() + write_set.details.indirect_changes.len()) as u32;
        let changes = match change.source {
            ChangeSource::Statement => &mut write_set.row_changes,
            _ => &mut write_set.details.indirect_changes,
        };
        changes.push(RowChange { statement_index, ordinal, ..change });
    }
    write_set.details.statements.push(record);
    script.statements.push(part.statement);
}

impl Plan {
    /// Adds the row `edited`, of which `conflict` has the conflicting columns.
    pub fn add_row(&mut self, edited: &EditedRow, conflict: &RowConflict, resolution: &Resolution) {
        self.row_indexes.extend(edited.ordinals.iter().map(|it| (*it, self.rows.len())));
        let conflicting_names = conflict.columns.iter().map(|it| it.name.clone()).collect();
        let columns = edited.row.columns.iter();
        let superseded = columns.filter(|column| edited.superseded_names.contains(&column.name));
        let superseded_values = superseded.map(|it| (it.name.clone(), it.theirs.clone())).collect();
        let resolution = if edited.is_superseded { &Resolution::KeepTheirs } else { resolution };
        let (edited, resolution) = (edited.clone(), resolution.clone());
        self.rows.push(PlannedRow { edited, conflicting_names, superseded_values, resolution });
    }

    pub fn has_rows(&self) -> bool {
        !self.rows.is_empty() || !self.forms.is_empty()
    }

    pub fn has_superseded_cells(&self) -> bool {
        self.rows.iter().any(|row| !row.superseded_values.is_empty())
    }

    /// Returns whether it has neither a conflicting row nor an omitted change.
    pub fn keeps_recorded_changes(&self) -> bool {
        self.rows.is_empty()
            && self.dropped_changes.is_empty()
            && self.dropped_cells.is_empty()
            && self.forms.values().all(|form| *form != Form::Dropped)
    }

    /// Returns the part of the primary `change` that the resolution keeps, from the current values.
    fn resolve_change(&mut self, change: &RowChange) -> Option<RowChange> {
        let mut change =
            (!self.dropped_changes.contains(&change.ordinal)).then(|| change.clone())?;
        let ordinal = change.ordinal;
        change.columns.retain(|cell| !self.dropped_cells.contains(&(ordinal, cell.0.clone())));
        let index =
            self.row_indexes.get(&ordinal).filter(|_| change.source == ChangeSource::Statement);
        let Some(planned) = index.map(|index| &mut self.rows[*index]) else {
            return Some(change)
                .filter(|it| it.kind != RowChangeKind::Update || !it.columns.is_empty());
        };
        let PlannedRow {
            edited: EditedRow { row, exists, .. },
            conflicting_names,
            superseded_values,
            resolution,
        } = planned;
        let keeps_theirs = *resolution == Resolution::KeepTheirs;
        if let (Resolution::Values(values), false) =
            (resolution, change.kind == RowChangeKind::Delete)
        {
            for (name, _, new) in
                change.columns.iter_mut().filter(|it| conflicting_names.contains(&it.0))
            {
                values.iter().find(|it| it.0 == *name).inspect(|it| new.clone_from(&it.1));
            }
        }
        if !*exists {
            // The insert of a REPLACE stores the superseded columns with their current values.
            for (name, _, new) in &mut change.columns {
                superseded_values.get(name).inspect(|value| new.clone_from(value));
            }
            *exists = change.kind == RowChangeKind::Insert && !keeps_theirs;
            return exists.then_some(change);
        }
        let is_insert = change.kind == RowChangeKind::Insert;
        if is_insert {
            (change.kind, change.assigned_rowid) = (RowChangeKind::Update, None);
        } else if change.kind == RowChangeKind::Delete {
            if keeps_theirs {
                return None;
            }
            *exists = false;
        }
        let is_delete = change.kind == RowChangeKind::Delete;
        change.columns.retain_mut(|(name, old, new)| {
            let Some(column) = row.columns.iter_mut().find(|it| it.name == *name) else {
                return true;
            };
            let is_kept = match conflicting_names.contains(name) {
                true => !keeps_theirs && (is_delete || !superseded_values.contains_key(name)),
                false => !is_insert || *new != column.theirs,
            };
            if is_kept {
                *old = std::mem::replace(&mut column.theirs, new.clone());
            }
            is_kept
        });
        (change.kind == RowChangeKind::Delete || !change.columns.is_empty()).then_some(change)
    }

    /// Returns the resolution of the row of `change`, unless that has no conflict or keeps mine. A
    /// superseded cell keeps theirs.
    pub fn find_override(&self, change: &RowChange) -> Option<&Resolution> {
        let row = &self.rows[*self.row_indexes.get(&change.ordinal)?];
        let is_superseded =
            change.columns.iter().any(|it| row.superseded_values.contains_key(&it.0));
        let omission = is_superseded.then_some(&Resolution::KeepTheirs);
        Some(&row.resolution).filter(|it| **it != Resolution::KeepMine).or(omission)
    }

    fn is_conflicting(&self, change: &RowChange) -> bool {
        let row = self.row_indexes.get(&change.ordinal).map(|index| &self.rows[*index]);
        row.filter(|_| change.source == ChangeSource::Statement).is_some_and(|row| {
            !row.edited.exists
                || change.kind != RowChangeKind::Update
                || change.columns.iter().any(|(name, _, _)| row.conflicting_names.contains(name))
        })
    }

    /// Returns one statement for each primary change of `recorded` that the resolution keeps. A
    /// secondary change is attributed to the primary one before it.
    fn pin_statement(
        &mut self,
        recorded: &StatementChanges,
        syntax: Syntax,
        is_native: bool,
    ) -> Vec<Part> {
        let mut groups = Vec::<(&RowChange, Vec<RowChange>)>::new();
        let mut leading_changes = Vec::new();
        for change in &recorded.changes {
            match (change.source.is_primary(), groups.last_mut()) {
                (true, _) => groups.push((change, std::mem::take(&mut leading_changes))),
                (false, Some((_, secondary))) => secondary.push(change.clone()),
                (false, None) => leading_changes.push(change.clone()),
            }
        }
        let (mut parts, mut changes, mut deletes) = (Vec::new(), Vec::new(), Vec::new());
        for (primary, secondary) in groups {
            let (is_conflicting, resolved) =
                (self.is_conflicting(primary), self.resolve_change(primary));
            let supplies_rowid = is_native
                && has_assigned_key(primary)
                && primary.assigned_rowid.is_some_and(|it| self.named_rowids.contains(&it.rowid));
            let statement = resolved.as_ref().map(|it| {
                syntax.build_statement(it, &self.key_conditions[&primary.ordinal], supplies_rowid)
            });
            if let Some(resolved) = resolved {
                changes.extend([resolved].into_iter().chain(secondary));
            }
            // The next change replaces the row again, unless another device has changed its key.
            if syntax.is_replaced_row(primary) {
                let delete = statement.filter(|_| is_conflicting);
                deletes.extend(delete.map(|it| (primary, Statement { optional: true, ..it })));
                continue;
            }
            let (changes, deletes) = (std::mem::take(&mut changes), std::mem::take(&mut deletes));
            if let Some(statement) = statement {
                parts.push(Part { statement, ordinal: Some(primary.ordinal), changes });
                let new_key = find_new_key(primary).unwrap_or_else(|| primary.key.clone());
                let deletes = deletes.into_iter().filter(|(deleted, _)| {
                    !is_same_key(&deleted.key, &new_key, &self.key_conditions[&deleted.ordinal])
                });
                parts.extend(deletes.map(|(_, statement)| statement.into()));
            }
        }
        parts
    }

    /// Returns the form of statement `index` of `original`, and the statements that replace it.
    fn rewrite_statement(
        &mut self,
        original: &Recording,
        index: usize,
        is_conflicting: bool,
    ) -> (Form, Vec<Part>) {
        let (statement, recorded) =
            (&original.script.statements[index], &original.statements[index]);
        let default =
            if is_conflicting && recorded.is_pinnable { Form::Pinned } else { Form::Original };
        let mut form = self.forms.get(&index).copied().unwrap_or(default);
        let mut parts = match (form, recorded.syntax) {
            (Form::Dropped, _) => Vec::new(),
            (Form::Pinned, Some(syntax)) => {
                self.pin_statement(recorded, syntax, original.script.has_provisional_rowids())
            }
            _ => {
                let resolve = |it: &RowChange| match it.source.is_primary() {
                    true => self.resolve_change(it),
                    false => Some(it.clone()),
                };
                let changes: Vec<_> = recorded.changes.iter().filter_map(resolve).collect();
                let is_empty = !changes.iter().any(|change| change.source.is_primary());
                if !(is_conflicting && is_empty && statement.bind.is_empty()) {
                    return (form, vec![Part { changes, ..statement.clone().into() }]);
                }
                form = Form::Dropped;
                Vec::new()
            }
        };
        parts.extend(build_bind_statement(statement, &original.script).map(Part::from));
        // The statements that follow keep their rowids.
        parts.extend(parts.is_empty().then(|| Statement::new("SELECT 1").into()));
        for (part_index, part) in parts.iter_mut().enumerate() {
            part.statement.rowid_count =
                statement.rowid_count.map(|it| if part_index == 0 { it } else { 0 });
        }
        (form, parts)
    }

    /// Gives `parts`, which replace statement `index` and start at `start`, its seed, counters and
    /// rowids.
    fn set_origins(&self, original: &Recording, index: usize, start: usize, parts: &mut [Part]) {
        let (script, record) = (&original.script, original.statements[index].record);
        let inherited = script.statements[index].origin.as_deref();
        let seed_index = inherited.map_or(index as i64, |origin| origin.seed_index);
        let has_final_rowids = !script.has_provisional_rowids();
        for (part_index, Part { statement, ordinal, changes }) in parts.iter_mut().enumerate() {
            let mut origin =
                statement.origin.take().map_or_else(StatementOrigin::default, |it| *it);
            origin.seed_index = match part_index {
                0 => seed_index,
                _ => xxhash_rust::xxh3::xxh3_64(&encode_value(&(seed_index, part_index))) as i64,
            };
            origin.counters =
                record.counters.filter(|_| has_final_rowids && !script.write_set.has_placeholder);
            let default_rowids = || {
                let rowids = ordinal.map(|_| list_assigned_rowids(changes))?;
                (record.has_secondary_changes || !rowids.is_empty()).then_some(rowids)
            };
            let rowids = self.rowids.get(&(index, *ordinal)).cloned().or_else(default_rowids);
            if let Some(rowids) = rowids.filter(|_| has_final_rowids) {
                (origin.has_explicit_rowids, origin.rowids) = (true, rowids);
            }
            let implicit =
                StatementOrigin { seed_index: (start + part_index) as i64, ..Default::default() };
            statement.origin = (origin != implicit).then(|| Box::new(origin));
        }
    }

    /// Returns `original` with this plan applied.
    pub fn rewrite_script(mut self, original: &Recording) -> RewrittenScript {
        let mut script = original.script.clone();
        (script.statements, script.write_set.row_changes) = Default::default();
        if self.runs_foreign_keys {
            script.settings = script.settings.with(Setting::ForeignKeys, true);
        }
        let details = &mut script.write_set.details;
        (details.statements, details.indirect_changes) = Default::default();
        let (mut statements, mut has_write) = (Vec::<Rewriting>::new(), false);
        let mut is_rewritten = false;
        for (index, recorded) in original.statements.iter().enumerate() {
            let is_conflicting = recorded.changes.iter().any(|it| self.is_conflicting(it))
                || self.superseded_statements.contains(&index);
            let (form, mut parts) = self.rewrite_statement(original, index, is_conflicting);
            let changes = parts.iter().flat_map(|part| &part.changes);
            for change in changes.clone().filter(|it| it.source != ChangeSource::Statement) {
                if let Some(row_index) = self.row_indexes.get(&change.ordinal)
                    && change.kind != RowChangeKind::Update
                {
                    self.rows[*row_index].edited.exists = change.kind == RowChangeKind::Insert;
                }
            }
            let start = script.statements.len();
            statements.push(Rewriting {
                form,
                expected_changes: changes.filter(|it| it.source.is_primary()).cloned().collect(),
                indexes: start..start + parts.len(),
                ordinals: parts.iter().map(|part| part.ordinal).collect(),
                is_conflicting,
            });
            is_rewritten |= matches!(form, Form::Pinned | Form::Dropped);
            if is_rewritten || self.rowids.contains_key(&(index, None)) {
                self.set_origins(original, index, start, &mut parts);
            }
            for part in parts {
                has_write |= !is_query(&part.statement);
                append_part(&mut script, part, recorded.record);
            }
        }
        for statement in self.added_statements {
            has_write = true;
            append_part(&mut script, statement.into(), StatementRecord::default());
        }
        RewrittenScript { script, statements, has_write }
    }
}
