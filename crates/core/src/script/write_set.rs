//! What a script wrote and built on, for the dependencies and conflicts of queued writes.
//!
//! A *key* is a hash of a cell, a row, a table or a value. A write depends on an earlier one if it
//! uses a key that the earlier one wrote. Keys decide only which writes a refusal blocks: the
//! expectations are compared without them.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::rowids::find_block_and_slot;
use super::tokens::tokenize;
use super::{BoxedChangeDetails, RowChange, RowidSequence, Script, Value, is_placeholder};
use crate::{Result, bail};

/// The key that every write uses.
pub const VOLUME_KEY: u64 = 0;

/// The leading bytes of a text or blob that its key covers.
pub(super) const KEY_PREFIX_BYTES: usize = 64;
/// The lengths of an allocated rowid or a placeholder in decimal.
const ROWID_DIGITS: std::ops::RangeInclusive<usize> = 14..=16;

/// Set by recording, and not uploaded.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WriteSet {
    /// Ascending.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub written_keys: Vec<u64>,
    /// Ascending.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub used_keys: Vec<u64>,
    /// The changes that the statements made to ordinary tables, without those of triggers and
    /// cascades, in order. It has all such changes of a statement, or none.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub row_changes: Vec<RowChange>,
    /// False if `row_changes` exceeded its limit, or if a statement wrote something else.
    pub has_all_row_changes: bool,
    /// Whether a row of a sequential table has received a placeholder, also through a trigger.
    pub has_placeholder: bool,
    pub details: BoxedChangeDetails,
}

/// The keys by which a device finds its own writes that stored the rows which a write or query uses.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReliedKeys {
    /// The last write of such a key stored the row.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub row_keys: Vec<u64>,
    /// Any write of such a key may have stored one of the rows.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub table_keys: Vec<u64>,
}

impl WriteSet {
    /// Iterates over `row_changes`, and then over the changes of triggers, cascades, views and
    /// virtual tables.
    pub fn iterate_changes(&self) -> impl Iterator<Item = &RowChange> {
        self.row_changes.iter().chain(&self.details.indirect_changes)
    }

    /// Returns whether this write uses a key that `earlier` wrote.
    pub fn depends_on(&self, earlier: &Self) -> bool {
        self.used_keys.iter().any(|key| earlier.written_keys.binary_search(key).is_ok())
    }
}

/// Returns the key of `integer`, if it can be an allocated rowid. A block's ids share their key.
pub fn compute_rowid_key(integer: i64) -> Option<u64> {
    find_block_and_slot(integer).map(|bits| xxh3_64_with_seed(&bits.to_le_bytes(), 1))
}

/// Returns the key of a number. An integer and the equal real have the same one.
pub fn compute_number_key(number: f64) -> u64 {
    // Adding zero turns -0.0 into 0.0.
    compute_rowid_key(number as i64)
        .unwrap_or_else(|| xxh3_64_with_seed(&(number + 0.0).to_le_bytes(), 2))
}

/// Returns the key of a text or blob. Values that SQLite can take for equal, under any affinity or
/// built-in collation, have the same one.
pub fn compute_bytes_key(bytes: &[u8]) -> u64 {
    let bytes = bytes.trim_ascii();
    let mut prefix = [0; KEY_PREFIX_BYTES];
    prefix.iter_mut().zip(bytes).for_each(|(target, byte)| *target = byte.to_ascii_lowercase());
    let number =
        (bytes.len() <= KEY_PREFIX_BYTES).then(|| str::from_utf8(bytes).ok()?.parse().ok());
    number.flatten().map_or_else(|| xxh3_64_with_seed(&prefix, 3), compute_number_key)
}

/// Returns the key of `value`, unless it is NULL.
pub fn compute_stated_key(value: &Value) -> Option<u64> {
    match value {
        Value::Null => None,
        Value::Integer(integer) => Some(compute_number_key(*integer as f64)),
        Value::Real(real) => Some(compute_number_key(*real)),
        Value::Text(text) => Some(compute_bytes_key(text.as_bytes())),
        Value::Blob(bytes) | Value::NonUtf8Text(bytes) => Some(compute_bytes_key(bytes)),
    }
}

/// Returns the key which says that the written `value_key` is only one column of a composite key.
pub fn compute_part_key(value_key: u64) -> u64 {
    xxh3_64_with_seed(&value_key.to_le_bytes(), 4)
}

/// Returns the key which says that `other_key` is another column of the composite key of `value_key`.
pub fn compute_pair_key(value_key: u64, other_key: u64) -> u64 {
    xxh3_64_with_seed(&other_key.to_le_bytes(), compute_part_key(value_key))
}

/// Iterates over the decimal numbers in `text` that are as long as a rowid or a placeholder.
pub fn find_long_integers(text: &[u8]) -> impl Iterator<Item = i64> {
    let is_same_number =
        |left: &u8, right: &u8| right.is_ascii_digit() && (left.is_ascii_digit() || *left == b'-');
    text.chunk_by(is_same_number)
        .filter(|number| ROWID_DIGITS.contains(&(number.len() - usize::from(number[0] == b'-'))))
        .filter_map(|number| str::from_utf8(number).ok()?.parse().ok())
}

/// Iterates over the keys of the allocated rowids in `text`.
pub fn find_rowid_keys(text: &[u8]) -> impl Iterator<Item = u64> {
    find_long_integers(text).filter_map(|integer| compute_rowid_key(integer.abs()))
}

/// Adds the keys of the allocated rowids in `sql` and `values` to `keys`.
pub fn add_rowid_keys<'a>(keys: &mut Vec<u64>, sql: &str, values: impl Iterator<Item = &'a Value>) {
    keys.extend(find_rowid_keys(sql.as_bytes()));
    for value in values {
        match value {
            Value::Integer(integer) => keys.extend(compute_rowid_key(*integer)),
            Value::Real(real) => keys.extend(compute_rowid_key(*real as i64)),
            Value::Text(text) => keys.extend(find_rowid_keys(text.as_bytes())),
            _ => {}
        }
    }
}

/// A literal or a parameter, without the distinctions that no key makes.
pub(super) enum StatedValue<'a> {
    Integer(i128),
    Real(f64),
    Bytes(&'a [u8]),
}

/// Calls `visit` with each string, blob or integer literal in `sql`.
fn visit_literals(sql: &str, visit: &mut impl FnMut(StatedValue<'_>)) {
    let mut tokens = tokenize(sql).peekable();
    while let Some(token) = tokens.next() {
        let mut end = token.offset + token.text.len();
        if token.text.starts_with('\'') {
            // A doubled quote splits a literal into adjacent tokens.
            while let Some(next) =
                tokens.next_if(|it| it.offset == end && it.text.starts_with('\''))
            {
                end += next.text.len();
            }
            let literal = &sql[token.offset + 1..end];
            let text = literal.strip_suffix('\'').unwrap_or(literal).replace("''", "'");
            visit(StatedValue::Bytes(text.as_bytes()));
        } else if token.is_keyword("x")
            && let Some(digits) = tokens.next_if(|it| it.offset == end && it.text.starts_with('\''))
        {
            if let Ok(bytes) = hex::decode(digits.text.trim_matches('\'')) {
                visit(StatedValue::Bytes(&bytes));
            }
        } else if let Ok(number) = token.text.parse::<u64>() {
            visit(StatedValue::Integer(number.into()));
            visit(StatedValue::Integer(-i128::from(number)));
        }
    }
}

/// Refuses a statement whose `sql` or `values` contain the placeholder of a sequential table.
pub fn check_placeholders<'a>(sql: &str, values: impl Iterator<Item = &'a Value>) -> Result<()> {
    let find_in_text = |text: &str| {
        // Placeholders start with these characters, and a substring search is faster than parsing.
        let mut integers = text.contains("-8999").then(|| find_long_integers(text.as_bytes()))?;
        integers.find(|integer| is_placeholder(*integer))
    };
    let mut integers = values.filter_map(|value| match value {
        Value::Integer(integer) => Some(*integer),
        Value::Real(real) => Some(*real as i64),
        Value::Text(text) => find_in_text(text),
        _ => None,
    });
    if let Some(placeholder) = integers.find(|it| is_placeholder(*it)).or_else(|| find_in_text(sql))
    {
        bail!(
            SqlError,
            "{placeholder} is a placeholder for a row of a sequential table: sync, and read its rowid again"
        );
    }
    Ok(())
}

impl Script {
    /// Iterates over the values of the script's and its statements' parameters.
    pub fn iterate_parameters(&self) -> impl Iterator<Item = &Value> {
        let values = self.statements.iter().flat_map(|statement| {
            let named = statement.named_parameters.iter().map(|(_, value)| value);
            statement.parameters.iter().chain(named)
        });
        values.chain(self.parameters.iter().map(|(_, value)| value))
    }

    /// Refuses a script that contains a placeholder. The runner does so for a script that it runs.
    pub fn check_placeholders(&self) -> Result<()> {
        let mut statements = self.statements.iter();
        statements.try_for_each(|statement| check_placeholders(&statement.sql, [].iter()))?;
        check_placeholders("", self.iterate_parameters())
    }

    /// Returns the used keys that are known without running the script, ascending.
    pub fn list_named_keys(&self) -> Vec<u64> {
        let mut keys = vec![VOLUME_KEY];
        for statement in &self.statements {
            add_rowid_keys(&mut keys, &statement.sql, [].iter());
        }
        add_rowid_keys(&mut keys, "", self.iterate_parameters());
        self.visit_stated_values(|value| {
            keys.push(match value {
                StatedValue::Integer(integer) => compute_number_key(integer as f64),
                StatedValue::Real(real) => compute_number_key(real),
                StatedValue::Bytes(bytes) => compute_bytes_key(bytes),
            })
        });
        sort_keys(keys)
    }

    /// Calls `visit` with each literal and parameter that is not NULL.
    pub(super) fn visit_stated_values(&self, mut visit: impl FnMut(StatedValue<'_>)) {
        self.statements.iter().for_each(|statement| visit_literals(&statement.sql, &mut visit));
        for value in self.iterate_parameters() {
            visit(match value {
                Value::Null => continue,
                Value::Integer(integer) => StatedValue::Integer((*integer).into()),
                Value::Real(real) => StatedValue::Real(*real),
                Value::Text(text) => StatedValue::Bytes(text.as_bytes()),
                Value::Blob(bytes) | Value::NonUtf8Text(bytes) => StatedValue::Bytes(bytes),
            });
        }
    }

    /// Returns the written keys that are known without running the script, ascending.
    pub fn list_reserved_keys(&self) -> Vec<u64> {
        let sequence = RowidSequence::from_script(self).unwrap_or_default();
        sort_keys(sequence.iterate_block_rowids().filter_map(compute_rowid_key).collect())
    }
}

/// Sorts `keys`, and removes duplicates.
pub fn sort_keys(mut keys: Vec<u64>) -> Vec<u64> {
    keys.sort_unstable();
    keys.dedup();
    keys
}
