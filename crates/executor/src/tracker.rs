//! Receives a transaction's changes from SQLite's hooks, and passes them to whatever needs them.

mod inherited_clause;

use std::collections::BTreeSet;
use std::rc::Rc;

use lazypage_core::script::write_set::find_long_integers;
use lazypage_core::script::{
    Conflict, ConflictKind, InsertOrigin, RowFate, Script, is_placeholder,
};
use lazypage_core::{Result, TableAction, TablePermissions, bail, error};
use lazypage_patched_sqlite::authorizer::{Accesses, check_table_permission};
use lazypage_patched_sqlite::{
    OverriddenConflict, PendingChange, ReadFailure, RowObserver, ValueRef, VirtualUpdate,
};
use lazypage_vfs::with_environment;

use crate::record::effects::EffectTracker;
use crate::record::keys::KeyRecorder;
use crate::record::parent_rowids::ParentRowids;
use crate::record::virtual_inputs::VirtualInputs;
use crate::record::write_set::WriteSetRecorder;
use crate::row_event::{RowEvent, RowImage};
use crate::rowids::assigner::{RowidAssigner, RowidRule};
use crate::rowids::identity::RowIdentities;
use crate::schema::{Schema, Table};
use crate::verify::comparison::{ComparedRowids, Comparison, TableDigest};
use crate::verify::version1::Version1Comparison;
use crate::{RunMode, RunOptions};

/// What the tracker knows about the running statement.
pub struct TrackedStatement {
    pub schema: Rc<Schema>,
    pub accesses: Rc<Accesses>,
    /// `None` computes no digests.
    comparison: Option<Comparison>,
    pub digests: Vec<TableDigest>,
    /// Set during the run that only finds the ids that it touches, by `_rowid` shadow table.
    pub spatial_ids: Option<BTreeSet<(String, i64)>>,
    /// The tables whose documents the statement names by values that cannot be verified.
    pub unverified_tables: BTreeSet<String>,
    pub parents: ParentRowids,
    pub virtual_inputs: VirtualInputs,
    /// Whether it or one of its triggers has changed a row.
    pub has_changed_row: bool,
    /// The rowids that its own REPLACE has deleted. Empty unless the token lists tables.
    pub replaced_rowids: BTreeSet<i64>,
    /// See [`Step::uses_version2_rules`](crate::statement::Step::uses_version2_rules).
    uses_version2_rules: bool,
    is_direct_virtual_update: bool,
}

impl TrackedStatement {
    pub fn new(schema: Rc<Schema>, accesses: Rc<Accesses>, comparison: Option<Comparison>) -> Self {
        let (digests, spatial_ids, unverified_tables, parents) = Default::default();
        let is_direct_virtual_update = false;
        Self {
            uses_version2_rules: comparison.as_ref().is_some_and(|it| it.uses_version2_rules),
            virtual_inputs: VirtualInputs::default(),
            has_changed_row: false,
            replaced_rowids: BTreeSet::new(),
            schema,
            accesses,
            comparison,
            digests,
            spatial_ids,
            unverified_tables,
            parents,
            is_direct_virtual_update,
        }
    }
}

/// The state of one transaction.
#[derive(Default)]
pub struct ChangeTracker {
    /// `None` ignores all changes.
    pub statement: Option<TrackedStatement>,
    pub rowids: RowidAssigner,
    /// Set if the changes can be committed.
    pub keys: Option<KeyRecorder>,
    pub effects: Option<EffectTracker>,
    /// Set in the recording modes.
    pub recorder: Option<WriteSetRecorder>,
    /// Set for a write that release 0.1.0 recorded.
    pub version1: Option<Version1Comparison>,
    pub permissions: Option<TablePermissions>,
    pub identities: RowIdentities,
    pub keeps_large_samples: bool,
    refuses_placeholders: bool,
    /// Whether this run is the one that commits.
    is_commit: bool,
}

impl ChangeTracker {
    pub fn new(script: &Script, options: &RunOptions) -> Self {
        let rowids = RowidAssigner::new(script, options);
        let lists_keys = options.is_strict || options.mode == RunMode::Verify || rowids.is_native();
        Self {
            statement: None,
            is_commit: options.mode == RunMode::Verify,
            keeps_large_samples: options.keep_large_samples,
            refuses_placeholders: options.mode == RunMode::RecordChecked
                && !options.is_strict
                && !rowids.is_native(),
            rowids,
            keys: lists_keys.then(KeyRecorder::default),
            effects: EffectTracker::new(script, options),
            recorder: options.mode.is_recording().then(|| {
                WriteSetRecorder::new(&script.parameters, options.mode == RunMode::RecordScript)
            }),
            version1: Version1Comparison::from_script(script)
                .filter(|_| options.mode != RunMode::Plain),
            permissions: options.table_permissions.clone(),
            identities: RowIdentities::new(script, options),
        }
    }

    /// Returns how the row of `table` that has `rowid` relates to the one that the device saw.
    pub fn get_fate(&self, table: &str, rowid: i64) -> RowFate {
        let RowIdentities { fates, own_rowids, .. } = &self.identities;
        if fates.is_empty() || own_rowids.get(table).is_some_and(|rowids| rowids.contains(rowid)) {
            return RowFate::Kept;
        }
        let name = self.keys.as_ref().map_or(Some(table), |keys| keys.find_original_name(table));
        name.map_or(RowFate::Kept, |name| fates.get_fate(name, rowid))
    }

    /// Returns whether `event` updates or deletes another row than the device did. A declared primary
    /// key other than the rowid identifies its row by itself.
    fn changes_replaced_row(&self, event: &RowEvent<'_>) -> bool {
        let old = event.old.as_ref().filter(|old| !event.table.is_identified_by_key(&old.values));
        old.is_some_and(|old| match self.get_fate(&event.table.name, old.rowid) {
            RowFate::Replaced(_) => true,
            RowFate::PossiblyReplaced(_) => self.identities.is_resolution && event.is_direct,
            RowFate::Kept | RowFate::Rewritten => false,
        })
    }

    /// Returns the table whose rows are stored in `storage_name`, if the hook can report them.
    fn resolve_table(&mut self, storage_name: &str, rowid: i64) -> Option<Rc<Table>> {
        let statement = self.statement.as_mut()?;
        if let Some(ids) = &mut statement.spatial_ids {
            if statement.schema.spatial_tables.contains_key(storage_name) {
                ids.insert((storage_name.to_owned(), rowid));
            }
            return None;
        }
        statement.schema.find_table(storage_name).cloned()
    }

    /// Adds `event` to the key list. `is_allocated` is true if its new rowid is from [`Self::rowids`].
    fn record_keys(&mut self, event: &RowEvent<'_>, is_allocated: bool) {
        let [old_rowid, new_rowid] =
            [&event.old, &event.new].map(|image| Some(image.as_ref()?.rowid));
        if let Some(rowid) = new_rowid.filter(|_| event.table.has_rowid && old_rowid != new_rowid) {
            self.identities.add_own_row(&event.table.name, rowid);
        }
        self.keys.iter_mut().for_each(|keys| keys.add_change(event, is_allocated));
    }

    /// Returns whether [`RowImage::values`] must be filled in.
    pub fn needs_values(&self) -> bool {
        self.effects.is_some() || self.statement.as_ref().is_some_and(|it| it.comparison.is_some())
    }

    pub fn record_change(&mut self, event: RowEvent<'_>) -> Result<()> {
        let Some(statement) = &mut self.statement else { return Ok(()) };
        let (table, accesses) = (event.table, statement.accesses.clone());
        let mut event =
            RowEvent { assigned_columns: accesses.assigned_columns.get(&table.name), ..event };
        if !statement.uses_version2_rules {
            event.apply_real_affinity();
        }
        statement.has_changed_row = true;
        statement.virtual_inputs.add_change(&event, statement.is_direct_virtual_update);
        let is_direct_virtual_update = statement.is_direct_virtual_update;
        let [old_rowid, new_rowid] = [&event.old, &event.new].map(|it| Some(it.as_ref()?.rowid));
        if event.is_direct && table.is_ordinary() && old_rowid.is_some() {
            // An upsert updates, and REPLACE deletes.
            let action =
                if new_rowid.is_some() { TableAction::Update } else { TableAction::Delete };
            check_table_permission(self.permissions.as_ref(), action, &table.name)?;
            if self.permissions.is_some()
                && action == TableAction::Delete
                && accesses.target.as_ref().is_some_and(|(verb, _)| *verb != action)
            {
                statement.replaced_rowids.extend(old_rowid.filter(|_| table.has_rowid));
            }
        }
        // An index that triggers maintain follows the rows that it is derived from.
        let is_checked = statement.comparison.is_some()
            && (table.is_ordinary() || (is_direct_virtual_update && table.name == table.owner));
        if is_checked && self.changes_replaced_row(&event) {
            let table = Some(table.name.clone());
            return Err(
                Conflict { kind: ConflictKind::RowsChanged, table, ..Conflict::default() }.into()
            );
        }
        let candidate = new_rowid.and_then(|rowid| self.rowids.find_candidate(table, rowid));
        self.record_keys(&event, candidate.is_some());
        self.version1.iter_mut().for_each(|comparison| comparison.add_change(&event));
        if let Some(index) = table.version_column.filter(|_| self.needs_values()) {
            // The new version differs on the server. Under a trigger, the old one adds nothing to
            // the comparison of the row that fired it. FTS5 assigns a rowid by inserting a row
            // without a size, which it replaces at once.
            let old = event
                .old
                .as_mut()
                .filter(|old| !is_direct_virtual_update || old.values[0] == ValueRef::Null);
            old.into_iter().chain(&mut event.new).for_each(|it| it.values[index] = ValueRef::Null);
        }
        if let Some(recorder) = &mut self.recorder {
            recorder
                .add_change(&event, candidate.and_then(|_| self.rowids.get_latest_rowid(table)));
        }
        if let Some(statement) = self.statement.as_mut().filter(|it| it.comparison.is_some())
            && (self.recorder.is_some()
                || !self.identities.are_all_kept()
                || (self.is_commit && statement.schema.has_sequential_table))
        {
            statement.parents.add_change(&event);
        }
        let ordinal = new_rowid.and_then(|rowid| self.rowids.find_sequential_ordinal(table, rowid));
        self.effects.iter_mut().for_each(|effects| effects.add_change(&event, candidate, ordinal));
        self.compare_change(&event)
    }

    /// Adds `event` to the digest of its table, if the statement has digests.
    fn compare_change(&mut self, event: &RowEvent<'_>) -> Result<()> {
        let is_reused = |old: &RowImage<'_>| {
            !event.table.is_identified_by_key(&old.values)
                && self.get_fate(&event.table.name, old.rowid) != RowFate::Kept
        };
        let is_reused =
            self.statement.as_ref().is_some_and(|statement| statement.comparison.is_some())
                && event.new.is_some()
                && event.old.as_ref().is_some_and(is_reused);
        let Some(TrackedStatement {
            comparison: Some(comparison), digests, schema, accesses, ..
        }) = &mut self.statement
        else {
            return Ok(());
        };
        let table = event.table;
        let [old, new] = [&event.old, &event.new].map(|image| match image {
            Some(RowImage { rowid, .. }) if table.has_rowid => {
                let ordinal = self.rowids.find_sequential_ordinal(table, *rowid);
                ordinal.map_or(ValueRef::Integer(*rowid), |ordinal| ValueRef::Real(ordinal as f64))
            }
            _ => ValueRef::Null,
        });
        if self.refuses_placeholders && schema.has_sequential_table {
            let values = event.old.iter().chain(&event.new).flat_map(|image| &image.values);
            if values.chain([&old, &new]).any(|value| contains_placeholder(*value)) {
                bail!(
                    Unsupported,
                    "a changed row of {} has the placeholder of a sequential table's row, which a checked write \
                     cannot compare: use script mode, or sync first if an earlier write inserted that row",
                    table.owner
                );
            }
        }
        let index = digests.iter().position(|digest| Rc::ptr_eq(&digest.table, table));
        let index = index.unwrap_or_else(|| {
            digests.push(TableDigest::new(table.clone(), comparison, accesses.may_revisit_rows()));
            digests.len() - 1
        });
        digests[index].add_change(event, ComparedRowids { old, new, is_reused });
        Ok(())
    }
}

impl RowObserver for ChangeTracker {
    fn observe_change(&mut self, change: &PendingChange<'_>) -> Result<()> {
        let rowid = change.new_rowid.or(change.old_rowid).unwrap_or_default();
        let Some(table) = self.resolve_table(change.table, rowid) else { return Ok(()) };
        let (is_insert, is_direct) = (change.old_rowid.is_none(), change.depth == 0);
        if let Some(effects) = self.effects.as_mut().filter(|_| is_insert) {
            change.describe_insert(effects.begin_insert(&table, is_direct));
        }
        if let Some(keys) = &mut self.keys
            && is_insert
            && is_direct
            && keys.may_copy_rows()
        {
            let rows = change.list_current_rows();
            let root_pages =
                Vec::from_iter(rows.iter().filter(|row| row.1 == rowid).map(|row| row.0));
            keys.add_source_rows(&table, &root_pages, |page| change.find_table_name(page));
        }

        let columns =
            if self.needs_values() || !table.has_rowid { &table.columns[..] } else { &[] };
        let old = change.old_rowid.map(|rowid| {
            RowImage::read_columns(rowid, columns, |position| change.read_old_value(position))
        });
        let new = change.new_rowid.map(|rowid| {
            RowImage::read_columns(rowid, columns, |position| change.read_new_value(position))
        });
        match (old.transpose(), new.transpose()) {
            (Ok(old), Ok(new)) => self.record_change(RowEvent {
                table: &table,
                old,
                new,
                is_direct,
                is_from_outermost_trigger: change.depth == 1,
                assigned_columns: None,
            }),
            // A partial write clears the VFS's error when it drops the row's overflow pages.
            (Err(ReadFailure::MissingPage), _) => {
                Err(with_environment(|environment| environment.error.clone()).unwrap_or_else(
                    || error!(NotResident, "a changed row of {} is not on the device", table.name),
                ))
            }
            _ => Err(error!(LimitExceeded, "cannot load a changed row of {}", table.name)),
        }
    }

    /// Covers the values that a full-text table without content indexes, and does not store.
    fn observe_virtual_update(&mut self, update: VirtualUpdate<'_>) -> Result<()> {
        let Some(statement) = self.statement.as_mut().filter(|it| it.spatial_ids.is_none()) else {
            return Ok(());
        };
        statement.is_direct_virtual_update = update.is_direct;
        let full_text = statement.schema.full_text_tables.get(update.table);
        let command_index = full_text.map_or(usize::MAX, |table| table.command_index);
        let is_insert = update.arguments.len() > 1 && update.arguments[0] == ValueRef::Null;
        let is_command = is_insert
            && update.arguments.get(command_index).is_some_and(|it| *it != ValueRef::Null);
        statement.has_changed_row |= !is_command;
        if let Some(effects) = &mut self.effects {
            effects.begin_document(update.arguments.get(2..command_index).unwrap_or_default());
            // A trigger of an external content table repeats the values of a row that has changed.
            if full_text.is_some_and(|table| {
                table.argument_table.is_some() && (update.is_direct || table.content_name.is_none())
            }) {
                let values = update.arguments.get(..command_index).unwrap_or(&update.arguments);
                effects.add_unstored_change(update.table, values);
            }
        }
        if statement.comparison.is_some() {
            statement.virtual_inputs.add_update(&update, full_text, is_command);
        }
        if update.is_direct {
            let action = match update.arguments.len() {
                1 => TableAction::Delete,
                _ if is_insert => TableAction::Insert,
                _ => TableAction::Update,
            };
            check_table_permission(self.permissions.as_ref(), action, update.table)?;
        }
        if update.is_direct && (update.is_replace || is_command) {
            check_table_permission(self.permissions.as_ref(), TableAction::Delete, update.table)?;
        }
        let Some(full_text) = full_text.filter(|_| statement.comparison.is_some()) else {
            return Ok(());
        };
        if update.is_direct && is_command && full_text.is_contentless {
            statement.unverified_tables.insert(update.table.to_owned());
        }
        let Some(table) = full_text.argument_table.clone() else { return Ok(()) };
        let mut values = update.arguments;
        // In an update, the hidden columns identify a cursor.
        values.truncate(if is_insert { usize::MAX } else { command_index });
        values.resize(table.columns.len(), ValueRef::Null);
        let (new, is_direct) = (Some(RowImage { rowid: 0, values }), update.is_direct);
        self.compare_change(&RowEvent {
            table: &table,
            old: None,
            new,
            is_direct,
            is_from_outermost_trigger: false,
            assigned_columns: None,
        })
    }

    fn choose_rowid(
        &mut self,
        root_page: u32,
        origin: InsertOrigin,
        is_direct: bool,
        is_taken: &mut dyn FnMut(i64) -> Result<bool>,
    ) -> Result<Option<i64>> {
        let table = self.statement.as_ref().and_then(|it| it.schema.find_table_by_root(root_page));
        let Some(table) = table else { return Ok(None) };
        let Some(effects) = &mut self.effects else {
            return self.rowids.choose_rowid(table, RowidRule::ByPosition, is_taken, |_| false);
        };
        let rule = effects.select_rowid_rule(table, origin, is_direct);
        let is_avoided = |rowid| effects.is_rowid_avoided(table, rule, rowid);
        let rowid = self.rowids.choose_rowid(table, rule, is_taken, is_avoided)?;
        rowid.inspect(|rowid| effects.add_chosen_rowid(table, rule, *rowid));
        Ok(rowid)
    }

    fn observe_native_rowid(&mut self, root_page: u32, rowid: i64) {
        let table = self.statement.as_ref().and_then(|it| it.schema.find_table_by_root(root_page));
        let Some(table) = table else { return };
        self.rowids.record_assignment(table, rowid);
        self.keys.iter_mut().for_each(|keys| keys.add_native_rowid(root_page, rowid));
        self.effects.iter_mut().for_each(|effects| effects.add_native_rowid(root_page, rowid));
        if let Some(recorder) = self.recorder.as_mut().filter(|_| table.key_column_count == 0) {
            recorder.add_native_rowid(root_page, rowid, self.version1.is_some());
        }
    }

    fn check_overridden_conflict(&self, conflict: &OverriddenConflict<'_>) -> Result<()> {
        inherited_clause::check_permissions(self, conflict)
    }

    fn is_undecided_number(&self, integer: i64) -> bool {
        self.rowids.is_undecided_number(integer)
    }

    fn draw_random_number(&mut self, number: u64) -> u64 {
        self.effects.as_mut().map_or(number, |effects| effects.draw_random_number(number))
    }
}

/// Returns whether `value` is a placeholder, or text with one.
pub fn contains_placeholder(value: ValueRef<'_>) -> bool {
    match value {
        ValueRef::Integer(integer) => is_placeholder(integer),
        ValueRef::Real(real) => is_placeholder(real as i64),
        ValueRef::Text(text) => find_long_integers(text).any(is_placeholder),
        _ => false,
    }
}
