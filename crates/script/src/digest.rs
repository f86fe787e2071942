//! Digests of query results, and what they share with digests of changes.
//!
//! Queued scripts and read tokens depend on these digests: they must never change.

use lazypage_core::script::{ColumnTag, ResultExpectation, Rows};

use crate::sqlite::ValueRef;

const MAX_SAMPLE_ROW_COUNT: usize = 100;
/// An outcome record stores the sample of a conflict.
const MAX_SAMPLE_BYTES: usize = 10 << 10;
/// Longer text and blobs are cut to this length in a sample.
const MAX_SAMPLE_VALUE_BYTES: usize = 1 << 10;

/// Stands for a recorded column that no longer exists. It differs from the hash of NULL.
const MISSING_COLUMN_SEED: u64 = 0x6D69_7373_696E_6721;

/// For each recorded column, its index among the present ones.
pub type Projection = Vec<Option<usize>>;

/// Matches columns by name. The n-th recorded column of a name matches the n-th present one.
pub fn match_columns(
    recorded: &[ColumnTag],
    present: impl Iterator<Item = ColumnTag>,
) -> Projection {
    let mut unmatched: Vec<Option<ColumnTag>> = present.map(Some).collect();
    let find_column = |tag: &ColumnTag| {
        let index = unmatched.iter().position(|candidate| candidate.as_ref() == Some(tag))?;
        unmatched[index] = None;
        Some(index)
    };
    recorded.iter().map(find_column).collect()
}

pub fn hash_column(column: Option<usize>, row: &[ValueRef<'_>], seed: u64) -> u64 {
    match column {
        Some(index) => row[index].compute_hash(seed),
        None => ValueRef::Null.compute_hash(seed ^ MISSING_COLUMN_SEED),
    }
}

pub fn hash_row(projection: &Projection, row: &[ValueRef<'_>], seed: u64) -> u64 {
    projection.iter().fold(seed, |hash, &column| hash_column(column, row, hash))
}

/// Returns at most `limit` bytes of `text`, without splitting a character.
fn cut_text(text: &[u8], limit: usize) -> &[u8] {
    let is_boundary = |end: &usize| text.get(*end).is_none_or(|byte| byte & 0xC0 != 0x80);
    &text[..(0..=text.len().min(limit)).rfind(is_boundary).unwrap_or(0)]
}

/// The first rows of a result, in bounded memory.
#[derive(Default)]
pub struct Sample {
    rows: Rows,
    byte_count: usize,
}

impl Sample {
    pub fn add_row<'a>(&mut self, values: impl Iterator<Item = ValueRef<'a>>) {
        if self.rows.rows.len() >= MAX_SAMPLE_ROW_COUNT || self.byte_count >= MAX_SAMPLE_BYTES {
            return;
        }
        let copy_value = |value: ValueRef<'a>| {
            let limit =
                MAX_SAMPLE_VALUE_BYTES.min(MAX_SAMPLE_BYTES.saturating_sub(self.byte_count));
            let value = match value {
                ValueRef::Text(text) => ValueRef::Text(cut_text(text, limit)),
                ValueRef::Blob(bytes) => ValueRef::Blob(&bytes[..bytes.len().min(limit)]),
                other => other,
            };
            self.byte_count += value.get_byte_count();
            value.to_value()
        };
        self.rows.rows.push(values.map(copy_value).collect());
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn into_rows(self, columns: Vec<String>) -> Rows {
        Rows { columns, ..self.rows }
    }
}

/// Hashes the rows of one statement.
pub struct ResultDigest {
    tags: Vec<ColumnTag>,
    projection: Projection,
    /// Otherwise the rows are a multiset, so that a new index, which can change an unspecified
    /// order, causes no conflict.
    is_ordered: bool,
    digest: u64,
    pub sample: Sample,
}

impl ResultDigest {
    /// Covers the `recorded` columns, or else all `present` ones.
    pub fn new(
        present: &[ColumnTag],
        recorded: Option<&ResultExpectation>,
        is_ordered: bool,
    ) -> Self {
        let tags = recorded.map_or(present, |recorded| &recorded.columns).to_vec();
        let projection = match_columns(&tags, present.iter().copied());
        Self { tags, projection, is_ordered, digest: 0, sample: Sample::default() }
    }

    /// Covers a multiset of rows with the columns `names`.
    pub fn for_columns(names: &[&str]) -> Self {
        let tags: Vec<_> = names.iter().map(|name| ColumnTag::from_name(name)).collect();
        Self::new(&tags, None, false)
    }

    /// Leaves out the present columns at `indexes`. Call it before the first row.
    pub fn exclude_columns(&mut self, indexes: &[usize]) {
        let pairs = self.tags.iter().copied().zip(self.projection.iter().copied());
        let is_kept =
            |(_, column): &(_, Option<usize>)| column.is_none_or(|it| !indexes.contains(&it));
        (self.tags, self.projection) = pairs.filter(is_kept).unzip();
    }

    pub fn add_row(&mut self, row: &[ValueRef<'_>]) {
        let seed = if self.is_ordered { self.digest } else { 0 };
        // Without a column to compare, the rows are still counted.
        let hash =
            if self.projection.is_empty() { 1 } else { hash_row(&self.projection, row, seed) };
        self.digest = self.digest.wrapping_add(hash);
        self.sample.add_row(self.projection.iter().flatten().map(|&index| row[index]));
    }

    pub fn get_digest(&self) -> u64 {
        self.digest
    }

    /// `names` are those of the present columns.
    pub fn into_expectation(self, names: &[String]) -> ResultExpectation {
        let columns = self.projection.iter().flatten().map(|&index| names[index].clone()).collect();
        let sample = Some(Box::new(self.sample.into_rows(columns)));
        ResultExpectation { columns: self.tags, digest: self.digest, sample }
    }
}
