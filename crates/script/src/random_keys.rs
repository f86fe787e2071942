//! Finds the values that a transaction has made from `random()` or `randomblob()`, and their rows.
//!
//! Random numbers are drawn by position, so a run on other data can give them to other rows. A value
//! is random if it contains a part of such a number, or if a run with another seed does not store it.

use std::collections::{BTreeMap, HashSet};

use lazypage_core::script::random_keys::{
    compute_long_bytes_key, iterate_byte_fragments, iterate_digit_fragments,
};
use lazypage_core::script::{RowName, ShortHash, ShownRow, hash_name};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::changes::RowEvent;
use crate::effects::{add_digests, shorten_hash};
use crate::sqlite::ValueRef;
use crate::write_set::compute_value_key;

/// Beyond this, no further number is recognized, and every value that is long enough counts as random.
const MAX_FRAGMENT_COUNT: usize = 1 << 16;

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

/// The values of a run that only a run with another seed can show to be random.
#[derive(Debug, Default)]
pub struct UnclassifiedValues {
    rows: Vec<ShownRow>,
    /// The names of all examined values, also the recognized ones.
    names: HashSet<RowName>,
}

impl UnclassifiedValues {
    /// Returns whether another run is unnecessary.
    pub fn is_empty(&self) -> bool {
        self.rows.iter().all(|row| row.name == RowName::UnlistedRandomKeys)
    }

    /// Returns those that `other_run`, which had another seed, has not stored. Without that run, all
    /// count as random.
    pub fn select_random_values(self, other_run: Option<&Self>) -> Vec<ShownRow> {
        let mut rows = self.rows;
        rows.retain(|row| other_run.is_none_or(|other| !other.names.contains(&row.name)));
        let listed = rows.iter().filter(|row| row.name != RowName::UnlistedRandomKeys);
        let tables: HashSet<_> = listed.map(|row| row.table).collect();
        rows.retain(|row| tables.contains(&row.table));
        rows
    }
}

/// An insert or update that follows a random number of its transaction.
pub struct RandomRow {
    /// Covers how many numbers its statement has drawn, and how many rows have followed the last.
    position: u64,
    is_direct: bool,
    names: Vec<RowName>,
    unclassified_names: Vec<RowName>,
}

impl RandomRow {
    fn add_position(&self, identity: u64) -> u64 {
        xxh3_64_with_seed(&identity.to_le_bytes(), self.position)
    }
}

#[derive(Default)]
struct TableState {
    row_count: usize,
    listed_count: usize,
    /// The sums of both hashes of all rows.
    digests: [u64; 2],
    has_key: bool,
    /// Its statement's number of draws before its last row, and the rows since then.
    position: [u64; 2],
}

/// The state of one transaction.
#[derive(Default)]
pub struct RandomKeyTracker {
    has_drawn_number: bool,
    /// Of the running statement.
    draw_count: u64,
    fragments: RandomFragments,
    tables: BTreeMap<ShortHash, TableState>,
    shown_rows: Vec<ShownRow>,
    unclassified: UnclassifiedValues,
}

impl RandomKeyTracker {
    pub fn begin_statement(&mut self) {
        self.draw_count = 0;
        self.tables.values_mut().for_each(|table| table.position = [0; 2]);
    }

    pub fn add_number(&mut self, number: u64, is_recording: bool) {
        (self.has_drawn_number, self.draw_count) = (true, self.draw_count + 1);
        if is_recording {
            self.fragments.add_number(number);
        }
    }

    /// Counts a row of `table`, unless it precedes all random numbers. `hashes` cover its identity and
    /// its values.
    pub fn add_row(
        &mut self,
        table: ShortHash,
        hashes: [u64; 2],
        is_direct: bool,
        has_key: bool,
    ) -> Option<RandomRow> {
        let state = self.has_drawn_number.then(|| self.tables.entry(table).or_default())?;
        let row_index = if state.position[0] == self.draw_count { state.position[1] } else { 0 };
        state.position = [self.draw_count, row_index + 1];
        // A statement that draws no number can only copy those of earlier ones.
        let position = if self.draw_count > 0 { self.draw_count << 32 ^ row_index } else { 0 };
        let row = RandomRow { position, is_direct, names: vec![], unclassified_names: vec![] };
        add_digests(&mut state.digests, [row.add_position(hashes[0]), hashes[1]]);
        state.row_count += 1;
        state.has_key |= has_key;
        Some(row)
    }

    /// Gives `row` the names of the values that `event` stores. A copy of an earlier value names the
    /// earlier row. `unique_columns` has a bit for each position, and `chosen_rowid` is a new rowid that
    /// the SQL has computed. No other run gives the values of a row that `is_fixed` to another.
    pub fn name_values(
        &mut self,
        row: &mut RandomRow,
        event: &RowEvent<'_>,
        unique_columns: u64,
        chosen_rowid: Option<i64>,
        is_fixed: bool,
    ) {
        let (table, Some(new)) = (event.table, &event.new) else { return };
        let is_changed = |index: &usize| {
            event.old.as_ref().is_none_or(|old| old.values[*index] != new.values[*index])
        };
        let values = (0..new.values.len()).filter(is_changed).map(|index| {
            let column = &table.columns[index];
            let is_unique = column.position < 64 && unique_columns >> column.position & 1 == 1;
            let is_key = event.old.is_none()
                && (column.is_primary_key || is_unique)
                && !table.references.iter().any(|it| it.column == Some(index));
            (new.values[index], Some(&column.name), is_key)
        });
        for (value, column, is_key) in
            values.chain(chosen_rowid.map(|rowid| (ValueRef::Integer(rowid), None, false)))
        {
            let key = match value {
                ValueRef::Text(bytes) | ValueRef::Blob(bytes) => compute_long_bytes_key(bytes),
                _ => match compute_value_key(value) {
                    Some(key) => key,
                    None => continue,
                },
            };
            let (is_random, fragment) = self.fragments.find_fragment(value);
            let name = match column.filter(|_| !is_key && is_short(value)) {
                Some(column) => RowName::ShortRandomKey(key, hash_name(column)),
                None => RowName::RandomKey(key),
            };
            let mut names = std::iter::once(name)
                .chain(fragment.map(RowName::RandomFragment))
                .filter(|name| self.unclassified.names.insert(*name));
            match (is_random || (is_key && is_fixed), is_fixed) {
                (true, _) => row.names.extend(names),
                (false, false) => row.unclassified_names.extend(names),
                (false, true) => _ = names.next(),
            }
        }
    }

    /// Lists `row` of `table`, and returns its [`ShownRow::hashes`].
    pub fn list_row(
        &mut self,
        table: ShortHash,
        row: RandomRow,
        identity: u64,
        value_hash: Option<u64>,
    ) -> [ShortHash; 2] {
        let identity = row.add_position(identity);
        let hashes = [identity, value_hash.unwrap_or(identity)].map(shorten_hash);
        let describe_row = |name| ShownRow { name, table, is_direct: row.is_direct, hashes };
        let state = self.tables.entry(table).or_default();
        state.listed_count += 1;
        state.has_key |= !row.names.is_empty();
        self.shown_rows.extend(row.names.iter().copied().map(describe_row));
        self.unclassified.rows.extend(row.unclassified_names.iter().copied().map(describe_row));
        hashes
    }

    /// Returns the hashes that stand for the rows of `table` that are not listed, if it has any.
    pub fn list_remaining_rows(&mut self, table: ShortHash) -> Option<[ShortHash; 2]> {
        let state = self.tables.get(&table).filter(|it| it.row_count > it.listed_count)?;
        let (name, hashes) = (RowName::UnlistedRandomKeys, state.digests.map(shorten_hash));
        let rows = if state.has_key { &mut self.shown_rows } else { &mut self.unclassified.rows };
        rows.push(ShownRow { name, table, is_direct: false, hashes });
        Some(hashes)
    }

    /// Returns the names that are known to be random, and the others.
    pub fn into_names(self) -> (Vec<ShownRow>, UnclassifiedValues) {
        (self.shown_rows, self.unclassified)
    }
}
