//! Finds the values that a transaction has made from `random()` or `randomblob()`, and their rows.
//!
//! Random numbers are drawn by position, so a run on other data can give them to other rows. A value
//! is random if it contains a part of such a number, or if a run with other random numbers
//! does not store it in the same row and column.
//! Its name is valid only if the commit has stored the same value in the same row.

use std::collections::{BTreeMap, HashMap, HashSet};

use lazypage_core::script::random_keys::{
    compute_long_bytes_key, iterate_byte_fragments, iterate_digit_fragments,
    iterate_final_fragments,
};
use lazypage_core::script::{RowName, Script, ShortHash, ShownRow, hash_name};
use lazypage_patched_sqlite::ValueRef;

use crate::record::hashes::{add_digests, combine_hashes, iterate_assigned_values, shorten_hash};
use crate::record::write_set::compute_value_key;
use crate::row_event::RowEvent;

/// Beyond this, no further number is recognized, and every value that is long enough counts as random.
const MAX_FRAGMENT_COUNT: usize = 1 << 16;

/// The columns of a row that have a hash of their own. Further ones share the last.
const MAX_HASHED_COLUMN_COUNT: usize = 32;

/// A longer value is a copy only if it equals an earlier one.
const MAX_SEARCHED_COPY_BYTES: usize = 256;

/// Any write can contain a shorter value, also in another form.
const MIN_LONG_KEY_BYTES: usize = 8;

/// The fragments of the random numbers so far.
#[derive(Default)]
struct RandomFragments(HashSet<u32>);

impl RandomFragments {
    fn is_full(&self) -> bool {
        self.0.len() >= MAX_FRAGMENT_COUNT
    }

    fn add_number(&mut self, number: u64) {
        if !self.is_full() {
            let [signed, masked] =
                [number as i64, number as i64 & i64::MAX].map(|it| it.to_string());
            for bytes in [&number.to_le_bytes(), &number.to_be_bytes(), signed.as_bytes()] {
                self.0.extend(iterate_byte_fragments(bytes));
            }
            for digits in [signed, masked] {
                self.0.extend(iterate_digit_fragments(digits.as_bytes()));
            }
        }
    }

    /// Returns whether `value` may contain a part of a random number, as bytes or digits, and which.
    fn find_fragment(&self, value: ValueRef<'_>) -> (bool, Option<u32>) {
        let fragments: Vec<_> = match value {
            ValueRef::Integer(integer) => {
                iterate_digit_fragments(integer.to_string().as_bytes()).collect()
            }
            ValueRef::Blob(bytes) => iterate_byte_fragments(bytes).collect(),
            ValueRef::Text(text) => iterate_digit_fragments(text).collect(),
            ValueRef::Null | ValueRef::Real(_) => Vec::new(),
        };
        let known = fragments.iter().copied().find(|fragment| self.0.contains(fragment));
        (known.is_some() || (self.is_full() && !fragments.is_empty()), known)
    }
}

/// Returns whether `value` has at most two characters.
fn is_short(value: ValueRef<'_>) -> bool {
    match value {
        ValueRef::Integer(integer) => integer.unsigned_abs() < 100,
        ValueRef::Real(real) => real.fract() == 0.0 && real.abs() < 100.0,
        ValueRef::Text(bytes) | ValueRef::Blob(bytes) => bytes.len() <= 2,
        ValueRef::Null => true,
    }
}

/// A value that is not known to be random.
#[derive(Debug)]
struct UnclassifiedValue {
    row: ShownRow,
    /// Its member of [`UnclassifiedValues::names`].
    original_name: RowName,
    /// Its member of [`UnclassifiedValues::positions`], with its name for a write that reads its column.
    position: Option<(u64, RowName)>,
    /// Absent for a rowid or a foreign key.
    column: Option<ShortHash>,
}

/// The values of a run that only runs with other random numbers can show to be random.
#[derive(Debug, Default)]
pub struct UnclassifiedValues {
    values: Vec<UnclassifiedValue>,
    /// The names of all examined values, also the recognized ones.
    names: HashSet<RowName>,
    /// For each listed value, a hash that also covers its table, the index of its row and its column.
    positions: HashSet<u64>,
    needs_other_run: bool,
}

impl UnclassifiedValues {
    /// Returns whether other runs are unnecessary.
    pub fn is_empty(&self) -> bool {
        !self.needs_other_run
    }

    /// Returns those that one of `other_runs` of `script` has not stored in the same position. A run
    /// that has failed has stored nothing.
    pub fn select_random_values(self, script: &Script, other_runs: &[Self]) -> Vec<ShownRow> {
        let stated_keys = script.list_stated_keys();
        let is_stated = |name| matches!(name, RowName::RandomKey(key) if stated_keys.binary_search(&key).is_ok());
        let select_row = |&UnclassifiedValue { row, original_name, position, .. }: &_| {
            if other_runs.iter().any(|run| !run.names.contains(&original_name))
                && !is_stated(row.name)
            {
                return Some(row);
            }
            // The value occurs whatever the random numbers are, so it has other meanings too.
            let (hash, name) = position?;
            let has_moved = other_runs.iter().any(|run| !run.positions.contains(&hash));
            has_moved.then_some(ShownRow { name, ..row })
        };
        let mut rows = Vec::new();
        for value in &self.values {
            let Some(row) = select_row(value) else { continue };
            let part_name = value.column.map(RowName::RandomKeyPart);
            rows.push(row);
            rows.extend(part_name.map(|name| ShownRow { name, ..row }));
        }
        rows
    }
}

/// A value that an insert or update assigns.
pub struct StoredValue<'a> {
    value: ValueRef<'a>,
    /// `None` for the rowid.
    column: Option<&'a str>,
    /// Selects the hash of its row that covers it.
    hash_index: usize,
    is_changed: bool,
    is_key: bool,
    is_reference: bool,
}

impl<'a> StoredValue<'a> {
    /// Describes a new `value` in the column at `index`, which has no constraint.
    pub fn new(value: ValueRef<'a>, column: Option<&'a str>, index: usize) -> Self {
        let hash_index = index.min(MAX_HASHED_COLUMN_COUNT - 1);
        Self { value, column, hash_index, is_changed: true, is_key: false, is_reference: false }
    }
}

/// Iterates over the values that `event` assigns. `unique_columns` has a bit for each position, and
/// `chosen_rowid` is a new rowid that the SQL has computed.
pub fn iterate_stored_values<'a>(
    event: &'a RowEvent<'_>,
    unique_columns: u64,
    chosen_rowid: Option<i64>,
) -> impl Iterator<Item = StoredValue<'a>> {
    let values = iterate_assigned_values(event).map(move |(index, value)| {
        let column = &event.table.columns[index];
        let is_unique = column.position < 64 && unique_columns >> column.position & 1 == 1;
        let is_reference = event.table.references.iter().any(|it| it.column == Some(index));
        StoredValue {
            is_changed: event.old.as_ref().is_none_or(|old| old.values[index] != value),
            is_key: event.old.is_none() && (column.is_primary_key || is_unique) && !is_reference,
            is_reference,
            ..StoredValue::new(value, Some(&column.name), index)
        }
    });
    let describe_rowid = |rowid| StoredValue::new(ValueRef::Integer(rowid), None, usize::MAX);
    values.chain(chosen_rowid.map(describe_rowid))
}

/// A name of a [`StoredValue`].
struct ValueName {
    name: RowName,
    hash_index: usize,
    /// Unless the value is known to be random: its member of [`UnclassifiedValues::names`].
    unclassified_name: Option<RowName>,
    /// Its name if other rows can have the value too. Absent for a foreign key.
    column_name: Option<RowName>,
}

/// An insert or update that follows a random number of its transaction.
#[derive(Default)]
pub struct RandomRow {
    /// By [`StoredValue::hash_index`].
    value_hashes: BTreeMap<usize, u64>,
    is_direct: bool,
    names: Vec<ValueName>,
}

/// The values of one [`StoredValue::hash_index`] in all rows of a table.
#[derive(Default)]
struct ColumnState {
    /// The sums of their hashes with the identity of their row, and with its index.
    digests: [u64; 2],
    has_key: bool,
    /// Of the shortest one that is not NULL, in bytes or digits. A real counts as 0.
    min_length: Option<usize>,
    /// Whether one of them is no copy of a value of another table.
    has_original: bool,
    /// The [`StoredValue::column`] of the first one. A value of another column counts as an original.
    name: Option<Option<ShortHash>>,
}

#[derive(Default)]
struct TableState {
    row_count: u64,
    listed_count: u64,
    /// The sum of the hashes that cover all values of a row.
    content_digest: u64,
    columns: BTreeMap<usize, ColumnState>,
}

/// The state of one transaction.
#[derive(Default)]
pub struct RandomKeyTracker {
    pub has_drawn_number: bool,
    is_recording: bool,
    fragments: RandomFragments,
    /// By the hash of a value, or by its random fragment: the first table that has stored it.
    original_tables: HashMap<u64, ShortHash>,
    tables: BTreeMap<ShortHash, TableState>,
    shown_rows: Vec<ShownRow>,
    unclassified: UnclassifiedValues,
}

impl RandomKeyTracker {
    pub fn add_number(&mut self, number: u64, is_recording: bool) {
        (self.has_drawn_number, self.is_recording) = (true, is_recording);
        if is_recording {
            self.fragments.add_number(number);
        }
    }

    /// Counts a row of `table`, unless it precedes all random numbers. `hashes` cover its identity and
    /// its content.
    pub fn add_row<'a>(
        &mut self,
        table: ShortHash,
        [identity, mut content_hash]: [u64; 2],
        values: impl Iterator<Item = StoredValue<'a>>,
    ) {
        if !self.has_drawn_number {
            return;
        }
        let state = self.tables.entry(table).or_default();
        for stored in values {
            let hash = stored.value.compute_hash(0);
            let column = state.columns.entry(stored.hash_index).or_default();
            let hashes = [identity, state.row_count].map(|it| combine_hashes(it, hash));
            add_digests(&mut column.digests, hashes);
            column.has_key |= stored.is_key;
            if self.is_recording {
                let length = match stored.value {
                    ValueRef::Null => None,
                    ValueRef::Integer(integer) => Some(integer.unsigned_abs().to_string().len()),
                    ValueRef::Real(_) => Some(0),
                    ValueRef::Text(bytes) | ValueRef::Blob(bytes) => Some(bytes.trim_ascii().len()),
                };
                column.min_length = column.min_length.into_iter().chain(length).min();
                let fragment = match stored.value {
                    ValueRef::Text(it) | ValueRef::Blob(it)
                        if it.len() > MAX_SEARCHED_COPY_BYTES =>
                    {
                        None
                    }
                    value => self.fragments.find_fragment(value).1,
                };
                let key = fragment.map_or(hash, u64::from);
                column.has_original |= self.original_tables.get(&key).is_none_or(|it| *it == table);
                if self.original_tables.len() < MAX_FRAGMENT_COUNT {
                    self.original_tables.entry(key).or_insert(table);
                }
                let name = stored.column.map(hash_name);
                column.has_original |= *column.name.get_or_insert(name) != name;
            }
            content_hash = combine_hashes(content_hash, hash);
        }
        state.content_digest = state.content_digest.wrapping_add(content_hash);
        state.row_count += 1;
    }

    /// Hashes and names the `values` of a row for [`Self::list_row`], unless it precedes all random
    /// numbers. No other row of its statement can receive the values of a row that `is_fixed`.
    pub fn describe_row<'a>(
        &mut self,
        values: impl Iterator<Item = StoredValue<'a>>,
        is_direct: bool,
        is_fixed: bool,
    ) -> Option<RandomRow> {
        let mut row =
            self.has_drawn_number.then(|| RandomRow { is_direct, ..Default::default() })?;
        for stored in values {
            let hash = row.value_hashes.entry(stored.hash_index).or_default();
            *hash = stored.value.compute_hash(*hash);
            if self.is_recording && stored.is_changed {
                self.name_value(&mut row, &stored, is_fixed);
            }
        }
        Some(row)
    }

    /// Adds the names of `stored` to `row`. A copy of an earlier value names `row` only for a write
    /// that reads its column, and never in a foreign key, where it names the parent.
    fn name_value(&mut self, row: &mut RandomRow, stored: &StoredValue<'_>, is_fixed: bool) {
        let StoredValue { value, hash_index, is_key, .. } = *stored;
        let key = match value {
            ValueRef::Text(bytes) | ValueRef::Blob(bytes) => Some(compute_long_bytes_key(bytes)),
            _ => compute_value_key(value),
        };
        let Some(key) = key else { return };
        let (is_recognized, fragment) = self.fragments.find_fragment(value);
        let fragments = match (fragment, value) {
            (None, ValueRef::Text(text)) => iterate_final_fragments(text).collect(),
            (None, ValueRef::Integer(integer)) => {
                iterate_final_fragments(integer.to_string().as_bytes()).collect()
            }
            _ => Vec::from_iter(fragment),
        };
        let column = stored.column.map(hash_name);
        let column_name = column.map(|column| RowName::ShortRandomKey(key, column));
        let name = column_name.filter(|_| !is_key && is_short(value));
        let fragment_names = fragments.into_iter().map(|fragment| {
            let copy_name = column.map(|column| RowName::CopiedFragment(fragment, column));
            (RowName::RandomFragment(fragment), copy_name, is_recognized)
        });
        let value_names =
            (name.unwrap_or(RowName::RandomKey(key)), column_name, is_key && is_fixed);
        for (original_name, copy_name, is_known) in [value_names].into_iter().chain(fragment_names)
        {
            let is_original = self.unclassified.names.insert(original_name);
            let copy_name = copy_name.filter(|_| !stored.is_reference);
            let Some(name) = is_original.then_some(original_name).or(copy_name) else { continue };
            let is_random = is_recognized || (is_known && is_original);
            self.unclassified.needs_other_run |= !is_random && !is_fixed;
            let unclassified_name = (!is_random).then_some(original_name);
            let column_name = if column.is_some() { copy_name } else { Some(name) };
            row.names.push(ValueName { name, hash_index, unclassified_name, column_name });
        }
    }

    /// Lists `row` of `table`, and returns the first of the [`ShownRow::hashes`] of each of its values.
    /// `content_hash` covers its key and all its values.
    pub fn list_row(
        &mut self,
        table: ShortHash,
        row: RandomRow,
        identity: u64,
        content_hash: Option<u64>,
    ) -> Vec<ShortHash> {
        let add_identity = |value_hash: &u64| shorten_hash(combine_hashes(identity, *value_hash));
        let state = self.tables.entry(table).or_default();
        state.listed_count += 1;
        let row_hash = combine_hashes(u32::from_le_bytes(table).into(), state.listed_count);
        let hash_position = |index: &usize| {
            combine_hashes(row_hash.wrapping_add(*index as u64), row.value_hashes[index])
        };
        if self.is_recording {
            self.unclassified.positions.extend(row.value_hashes.keys().map(hash_position));
        }
        for ValueName { name, hash_index, unclassified_name, column_name } in row.names {
            let hash = add_identity(&row.value_hashes[&hash_index]);
            let hashes = [hash, content_hash.map_or(hash, shorten_hash)];
            let shown = ShownRow { name, table, is_direct: row.is_direct, hashes };
            state.columns.entry(hash_index).or_default().has_key |= unclassified_name.is_none();
            match unclassified_name {
                Some(original_name) => self.unclassified.values.push(UnclassifiedValue {
                    row: shown,
                    original_name,
                    position: column_name.map(|name| (hash_position(&hash_index), name)),
                    column: match column_name {
                        Some(RowName::ShortRandomKey(_, column)) => Some(column),
                        _ => None,
                    },
                }),
                None => self.shown_rows.push(shown),
            }
        }
        row.value_hashes.values().map(add_identity).collect()
    }

    /// Returns the hashes that stand for the rows of `table` that are not listed.
    pub fn list_remaining_rows(&mut self, table: ShortHash) -> Vec<ShortHash> {
        let state = self.tables.get(&table).filter(|it| it.row_count > it.listed_count);
        let Some(state) = state else { return Vec::new() };
        for column in state.columns.values() {
            let hashes = [column.digests[0], state.content_digest].map(shorten_hash);
            let copy_name = column.name.flatten().filter(|_| !column.has_original);
            let name = match (copy_name, column.min_length) {
                (Some(name), _) => RowName::UnlistedCopies(name),
                (None, Some(length @ MIN_LONG_KEY_BYTES..)) => {
                    RowName::UnlistedLongKeys(length.try_into().unwrap_or(u32::MAX))
                }
                (None, _) => RowName::UnlistedRandomKeys,
            };
            let shown = ShownRow { name, table, is_direct: false, hashes };
            // The whole column is compared with the other run as one value.
            let name = RowName::RandomKey(column.digests[1]);
            self.unclassified.names.insert(name);
            self.unclassified.needs_other_run |= !column.has_key;
            match column.has_key {
                true => self.shown_rows.push(shown),
                false => self.unclassified.values.push(UnclassifiedValue {
                    row: shown,
                    original_name: name,
                    position: None,
                    column: None,
                }),
            }
        }
        let digests = state.columns.values().map(|column| column.digests[0]);
        digests.chain([state.content_digest]).map(shorten_hash).collect()
    }

    /// Returns the names that are known to be random, and the others.
    pub fn into_names(self) -> (Vec<ShownRow>, UnclassifiedValues) {
        (self.shown_rows, self.unclassified)
    }
}
