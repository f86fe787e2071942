//! Reduces the logs of a [`KeyRecorder`] to the difference between two snapshots.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use lazypage_core::script::{
    KeyCoverage, KeyList, KeyPrecision, KeySet, RowidSet, TableChange, TableKeys, Value,
};

use super::{KeyOrigin, KeyRecorder, RowEntry, RowOperation, TableEntry, TableOperation};

fn subtract_set(left: &RowidSet, right: &RowidSet) -> RowidSet {
    let mut difference = left.clone();
    left.intersect_set(right).iter_ranges().for_each(|range| difference.remove_range(range));
    difference
}

/// The changes of one table so far.
#[derive(Default)]
struct TableState {
    name: String,
    /// Its name before the transaction, unless that has created it.
    original_name: Option<String>,
    has_primary_keys: bool,
    /// Whether any row may have another rowid than before the transaction.
    is_renumbered: bool,
    /// The keys whose original rows are gone.
    removed: RowidSet,
    /// The keys of the rows that the transaction has stored.
    added: RowidSet,
    updated: RowidSet,
    /// The keys that an unrelated row has had. No later row with one of them is the original.
    reassigned: RowidSet,
    /// The keys that were chosen for an INTEGER PRIMARY KEY, or that an UPDATE has given to a row.
    assigned: RowidSet,
    /// By the lowercase name of an original table: the part of `added` that copies its rows.
    copies: BTreeMap<String, RowidSet>,
}

impl TableState {
    fn delete_rows(&mut self, keys: RangeInclusive<i64>) {
        let original_keys = subtract_set(&RowidSet::from_iter([keys.clone()]), &self.added);
        self.removed.extend(original_keys.iter_ranges());
        let sets = [&mut self.added, &mut self.updated].into_iter();
        sets.chain(self.copies.values_mut()).for_each(|set| set.remove_range(keys.clone()));
    }

    /// Returns the original rows that `keys` have, or are copies of, as in [`Self::copies`].
    fn list_original_rows(&self, keys: &RowidSet) -> Vec<(String, RowidSet)> {
        let own_rows = (self.original_name.iter())
            .map(|name| (name.to_ascii_lowercase(), subtract_set(keys, &self.added)));
        let copies = self.copies.iter().map(|(name, set)| (name.clone(), keys.intersect_set(set)));
        own_rows.chain(copies).filter(|_| !self.is_renumbered).collect()
    }

    /// Makes this created table continue the dropped one of its name, as after a rebuild.
    fn continue_table(&mut self, dropped: DroppedTable) {
        let DroppedTable { state, original_rowids } = dropped;
        self.reassigned.extend(state.reassigned.iter_ranges());
        match original_rowids.filter(|_| !state.is_renumbered && !self.has_primary_keys) {
            Some(rowids) => {
                let kept = self.copies.remove(&self.name.to_ascii_lowercase()).unwrap_or_default();
                self.removed = subtract_set(&rowids, &kept);
                self.added = subtract_set(&self.added, &kept);
                // The copy may have computed other values.
                self.updated = kept;
                let stored_again = self.added.intersect_set(&self.removed);
                self.is_renumbered |= !subtract_set(&stored_again, &self.reassigned).is_empty();
            }
            // Each added row may stand for an original one.
            None => {
                self.removed = self.added.clone();
                if state.has_primary_keys == self.has_primary_keys {
                    self.removed.extend(state.removed.iter_ranges());
                }
                self.is_renumbered = true;
            }
        }
        self.original_name = state.original_name;
    }

    fn into_keys(self, primary_keys: &[Vec<Value>]) -> TableKeys {
        let mut rewritten =
            subtract_set(&self.added.intersect_set(&self.removed), &self.reassigned);
        let [inserted, deleted] =
            [&self.added, &self.removed].map(|set| subtract_set(set, &rewritten));
        // A copy is in both sets, since a later commit may complete a rebuild. An assigned rowid can
        // equal that of its source by chance, so it counts only if this commit has completed one.
        for copies in self.copies.values() {
            rewritten.extend(subtract_set(copies, &self.assigned).iter_ranges());
        }
        let convert_set = |keys: RowidSet| {
            let mut set = KeySet::default();
            if !self.has_primary_keys {
                return KeySet { rowids: keys, ..set };
            }
            let indexes = keys.iter_ranges().flatten();
            match indexes.map(|index| primary_keys.get(index as usize).cloned()).collect() {
                Some(keys) => set.primary_keys = keys,
                None => set.omit_primary_keys(),
            }
            set
        };
        TableKeys {
            change: match self.original_name {
                None => TableChange::Created,
                Some(name) if !name.eq_ignore_ascii_case(&self.name) => {
                    TableChange::RenamedFrom(name)
                }
                Some(_) if self.is_renumbered => TableChange::Rewritten,
                Some(_) => TableChange::None,
            },
            updated: convert_set(subtract_set(&self.updated, &self.added)),
            inserted: convert_set(inserted),
            deleted: convert_set(deleted),
            rewritten: convert_set(rewritten),
            name: self.name,
            ..TableKeys::default()
        }
    }
}

/// A table that existed before the transaction, and has been dropped.
struct DroppedTable {
    state: TableState,
    original_rowids: Option<RowidSet>,
}

#[derive(Default)]
struct Tables {
    /// By the current name, in lowercase.
    existing: BTreeMap<String, TableState>,
    /// By the original name, in lowercase.
    dropped: BTreeMap<String, DroppedTable>,
}

impl Tables {
    fn get_table_mut(&mut self, name: &str) -> &mut TableState {
        self.existing.entry(name.to_ascii_lowercase()).or_insert_with(|| TableState {
            name: name.to_owned(),
            original_name: Some(name.to_owned()),
            ..TableState::default()
        })
    }

    fn remove_table(&mut self, name: &str) -> TableState {
        let state = std::mem::take(self.get_table_mut(name));
        self.existing.remove(&name.to_ascii_lowercase());
        state
    }

    fn apply_table_entry(&mut self, TableEntry { name, operation, .. }: TableEntry) {
        let state = match operation {
            TableOperation::Create => TableState { name, ..TableState::default() },
            TableOperation::RenameTo(new_name) => {
                TableState { name: new_name, ..self.remove_table(&name) }
            }
            TableOperation::Renumber => {
                TableState { is_renumbered: true, ..self.remove_table(&name) }
            }
            TableOperation::Drop(rowids) => {
                let state = self.remove_table(&name);
                let mut original_rowids = rowids.map(|rowids| subtract_set(&rowids, &state.added));
                original_rowids.iter_mut().for_each(|set| set.extend(state.removed.iter_ranges()));
                if let Some(name) = state.original_name.as_deref().map(str::to_ascii_lowercase) {
                    self.dropped.insert(name, DroppedTable { state, original_rowids });
                }
                return;
            }
        };
        self.existing.insert(state.name.to_ascii_lowercase(), state);
    }

    fn apply_row_entry(&mut self, entry: &RowEntry, recorder: &KeyRecorder) {
        let (keys, names) = (entry.first_key..=entry.last_key, &recorder.names);
        let sources = entry.sources_index.map(|index| &recorder.copy_sources[index as usize]);
        let copies = Vec::from_iter(sources.into_iter().flatten().flat_map(|source_index| {
            let source = self.get_table_mut(&names[*source_index as usize]);
            source.list_original_rows(&RowidSet::from_iter([keys.clone()]))
        }));
        let table = self.get_table_mut(&names[entry.name_index as usize]);
        table.has_primary_keys = !entry.has_rowids;
        for (name, rowids) in copies {
            table.copies.entry(name).or_default().extend(rowids.iter_ranges());
        }
        match entry.operation {
            RowOperation::Update => table.updated.insert_range(keys),
            RowOperation::Delete => table.delete_rows(keys),
            RowOperation::Insert(origin) => {
                // Only a rebuild gives a row its hidden rowid again.
                let is_unrelated = origin == KeyOrigin::Assigned
                    || (origin == KeyOrigin::Renumbered && table.original_name.is_some());
                table.reassigned.extend(is_unrelated.then(|| keys.clone()));
                table.assigned.extend((origin == KeyOrigin::Assigned).then(|| keys.clone()));
                table.added.insert_range(keys);
            }
        }
    }
}

/// Adds the keys of `entry`, which may have changed, to `table`.
fn add_excess_entry(table: &mut TableKeys, entry: &RowEntry) {
    let set = match entry.operation {
        RowOperation::Insert(_) => &mut table.inserted,
        RowOperation::Update => &mut table.updated,
        RowOperation::Delete => &mut table.deleted,
    };
    set.precision = KeyPrecision::Superset;
    set.rowids.extend(entry.has_rowids.then_some(entry.first_key..=entry.last_key));
}

pub(super) fn compute_key_list(mut recorder: KeyRecorder) -> KeyList {
    let table_entries = std::mem::take(&mut recorder.table_entries);
    let KeyRecorder { names, row_entries, excess_entries, .. } = &recorder;
    // An excess entry has no position among the changes of tables.
    let mut is_complete =
        !recorder.has_edited_schema && (excess_entries.is_empty() || table_entries.is_empty());
    let (mut tables, mut position) = (Tables::default(), 0);
    for entry in table_entries {
        let preceding = &row_entries[position..entry.position];
        preceding.iter().for_each(|entry| tables.apply_row_entry(entry, &recorder));
        position = entry.position;
        tables.apply_table_entry(entry);
    }
    row_entries[position..].iter().for_each(|entry| tables.apply_row_entry(entry, &recorder));

    let mut list = KeyList::create_empty();
    for (name, mut state) in tables.existing {
        if state.original_name.is_none()
            && let Some(dropped) = tables.dropped.remove(&name)
        {
            state.continue_table(dropped);
        }
        let is_renumbered = state.is_renumbered;
        let keys = state.into_keys(&recorder.primary_keys);
        // One entry cannot state both.
        is_complete &= !(is_renumbered && matches!(keys.change, TableChange::RenamedFrom(_)));
        let sets = [&keys.inserted, &keys.updated, &keys.deleted, &keys.rewritten];
        if keys.change != TableChange::None || !sets.iter().all(|set| set.is_empty()) {
            list.tables.push(keys);
        }
    }
    for name in tables.dropped.into_values().filter_map(|table| table.state.original_name) {
        list.tables.push(TableKeys { name, change: TableChange::Dropped, ..TableKeys::default() });
    }
    for entry in excess_entries.values() {
        add_excess_entry(list.get_table_mut(&names[entry.name_index as usize]), entry);
    }
    if !is_complete {
        list.coverage = KeyCoverage::Unknown;
    }
    list.limit_size();
    list
}
