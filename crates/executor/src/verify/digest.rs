//! Digests of query results, and what they share with digests of changes.
//!
//! Queued scripts and read tokens depend on these digests: they must never change.

use lazypage_core::script::{ColumnTag, ResultExpectation, Rows, Value};
use lazypage_patched_sqlite::ValueRef;

const MAX_SAMPLE_ROW_COUNT: usize = 100;
/// An outcome record stores the sample of a conflict.
const MAX_SAMPLE_BYTES: usize = 10 << 10;
/// A large sample has this many times as many rows and bytes.
const LARGE_SAMPLE_FACTOR: usize = 50;
/// Longer text and blobs are cut to this length in a sample.
const MAX_SAMPLE_VALUE_BYTES: usize = 1 << 10;

/// Stands for a recorded column that no longer exists. It differs from the hash of NULL.
const MISSING_COLUMN_SEED: u64 = 0x6D69_7373_696E_6721;

/// For each recorded column, its index among the present ones.
pub enum Projection {
    /// The columns are the same.
    Identity(usize),
    Matched(Vec<Option<usize>>),
}

impl Projection {
    /// Matches columns by name. The n-th recorded column of a name matches the n-th present one.
    pub fn match_columns(
        recorded: Option<&[ColumnTag]>,
        present: impl ExactSizeIterator<Item = ColumnTag> + Clone,
    ) -> Self {
        let Some(recorded) = recorded.filter(|it| !present.clone().eq(it.iter().copied())) else {
            return Self::Identity(present.len());
        };
        let mut unmatched: Vec<Option<ColumnTag>> = present.map(Some).collect();
        let find_column = |tag: &ColumnTag| {
            let index = unmatched.iter().position(|candidate| candidate.as_ref() == Some(tag))?;
            unmatched[index] = None;
            Some(index)
        };
        Self::Matched(recorded.iter().map(find_column).collect())
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = Option<usize>> {
        let (count, indexes) = match self {
            Self::Identity(count) => (*count, &[][..]),
            Self::Matched(indexes) => (indexes.len(), &indexes[..]),
        };
        (0..count).map(|position| indexes.get(position).map_or(Some(position), |index| *index))
    }
}

pub fn hash_column(column: Option<usize>, row: &[ValueRef<'_>], seed: u64) -> u64 {
    match column {
        Some(index) => row[index].compute_hash(seed),
        None => ValueRef::Null.compute_hash(seed ^ MISSING_COLUMN_SEED),
    }
}

pub fn hash_row(projection: &Projection, row: &[ValueRef<'_>], seed: u64) -> u64 {
    projection.iter().fold(seed, |hash, column| hash_column(column, row, hash))
}

/// Returns at most `limit` bytes of `text`, without splitting a character.
fn cut_text(text: &[u8], limit: usize) -> &[u8] {
    let is_boundary = |end: &usize| text.get(*end).is_none_or(|byte| byte & 0xC0 != 0x80);
    &text[..(0..=text.len().min(limit)).rfind(is_boundary).unwrap_or(0)]
}

/// Returns `value`, with text or a blob cut to about `limit` bytes. A cut value ends with the hash
/// of the whole, so that two samples differ wherever their values do.
fn abbreviate_value(value: ValueRef<'_>, limit: usize) -> Value {
    const SUFFIX_BYTES: usize = 19;
    let (ValueRef::Text(bytes) | ValueRef::Blob(bytes)) = value else { return value.to_value() };
    if bytes.len() <= limit.max(SUFFIX_BYTES) {
        return value.to_value();
    }
    let suffix = format!("...{:016x}", value.compute_hash(0));
    let bytes = [cut_text(bytes, limit.saturating_sub(SUFFIX_BYTES)), suffix.as_bytes()].concat();
    match value {
        ValueRef::Text(_) => ValueRef::Text(&bytes).to_value(),
        _ => ValueRef::Blob(&bytes).to_value(),
    }
}

/// The first rows of a result, in bounded memory.
pub struct Sample {
    /// `None` keeps nothing.
    rows: Option<Vec<Vec<Value>>>,
    /// The factor of its limits.
    factor: usize,
    byte_count: usize,
    is_truncated: bool,
}

impl Sample {
    pub fn new(is_kept: bool, is_large: bool) -> Self {
        let factor = if is_large { LARGE_SAMPLE_FACTOR } else { 1 };
        Self { rows: is_kept.then(Vec::new), factor, byte_count: 0, is_truncated: false }
    }

    pub fn add_row<'a>(&mut self, values: impl Iterator<Item = ValueRef<'a>>) {
        let Some(rows) = &mut self.rows else { return };
        let max_bytes = self.factor * MAX_SAMPLE_BYTES;
        if rows.len() >= self.factor * MAX_SAMPLE_ROW_COUNT || self.byte_count >= max_bytes {
            self.is_truncated = true;
            return;
        }
        let copy_value = |value: ValueRef<'a>| {
            let limit = MAX_SAMPLE_VALUE_BYTES.min(max_bytes.saturating_sub(self.byte_count));
            let value = abbreviate_value(value, limit);
            self.byte_count += ValueRef::from(&value).get_byte_count();
            value
        };
        rows.push(values.map(copy_value).collect());
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn into_rows<'a>(self, names: impl Iterator<Item = &'a str>) -> Option<Box<Rows>> {
        let rows = self.rows?;
        Some(Box::new(Rows {
            columns: names.map(str::to_owned).collect(),
            rows,
            is_truncated: self.is_truncated,
            ..Rows::default()
        }))
    }
}

/// Matches the columns of a result, in which an added one can precede another of its name. Such an
/// ambiguous column counts as missing.
fn match_result_columns(recorded: Option<&[ColumnTag]>, present: &[ColumnTag]) -> Projection {
    let mut projection = Projection::match_columns(recorded, present.iter().copied());
    if let (Projection::Matched(indexes), Some(recorded)) = (&mut projection, recorded) {
        for (index, tag) in indexes.iter_mut().zip(recorded) {
            let count_uses = |tags: &[ColumnTag]| tags.iter().filter(|other| *other == tag).count();
            *index = index.filter(|_| count_uses(present) == count_uses(recorded));
        }
    }
    projection
}

/// Hashes the rows of one statement.
pub struct ResultDigest {
    projection: Projection,
    /// Otherwise the rows are a multiset, so that a new index, which can change an unspecified
    /// order, causes no conflict.
    is_ordered: bool,
    digest: u64,
    /// Of the present columns, unless they are all equal.
    origins: Vec<ColumnTag>,
    /// See [`ResultExpectation::sequential_tables`].
    pub sequential_tables: Vec<Option<ColumnTag>>,
    pub sample: Sample,
}

impl ResultDigest {
    /// Covers the `recorded` columns, or else all `present` ones.
    pub fn new(
        present: &[ColumnTag],
        recorded: Option<&ResultExpectation>,
        is_ordered: bool,
        keeps_sample: bool,
    ) -> Self {
        let sequential_tables = recorded.map(|it| it.sequential_tables.clone()).unwrap_or_default();
        let recorded = recorded.map(|recorded| &recorded.columns[..]);
        let (projection, sample) =
            (match_result_columns(recorded, present), Sample::new(keeps_sample, false));
        Self { projection, is_ordered, digest: 0, origins: Vec::new(), sequential_tables, sample }
    }

    /// Tells columns of one name apart by the tables `origins` that the `present` ones are read from.
    pub fn set_origins(
        &mut self,
        present: &[ColumnTag],
        origins: &[ColumnTag],
        recorded: Option<&ResultExpectation>,
    ) {
        let qualify_tags = |names: &[ColumnTag], origins: &[ColumnTag]| -> Vec<_> {
            let pairs = names.iter().zip(origins);
            pairs
                .map(|(name, origin)| ColumnTag([name.0[0] ^ origin.0[1], name.0[1] ^ origin.0[0]]))
                .collect()
        };
        if let Some(recorded) =
            recorded.filter(|it| it.columns != present && it.origins.len() == it.columns.len())
            // After a rename of a table, only the names remain.
            && recorded.origins.iter().all(|origin| origins.contains(origin))
        {
            let recorded = qualify_tags(&recorded.columns, &recorded.origins);
            self.projection =
                match_result_columns(Some(&recorded), &qualify_tags(present, origins));
        }
        if origins.iter().any(|origin| *origin != origins[0]) {
            self.origins = origins.to_vec();
        }
    }

    /// Covers a multiset of rows with the columns `names`.
    pub fn for_columns(names: &[&str]) -> Self {
        let tags: Vec<_> = names.iter().map(|name| ColumnTag::from_name(name)).collect();
        Self::new(&tags, None, false, true)
    }

    /// Iterates over the present columns that have keys of new rows, each with its sequential table.
    pub fn iterate_sequential_columns(&self) -> impl Iterator<Item = (usize, ColumnTag)> {
        self.projection
            .iter()
            .zip(&self.sequential_tables)
            .filter_map(|(index, table)| index.zip(*table))
    }

    pub fn add_row(&mut self, row: &[ValueRef<'_>]) {
        let seed = if self.is_ordered { self.digest } else { 0 };
        // Without a column to compare, the rows are still counted.
        let hash = if self.projection.iter().len() == 0 {
            1
        } else {
            hash_row(&self.projection, row, seed)
        };
        self.digest = self.digest.wrapping_add(hash);
        self.sample.add_row(self.projection.iter().flatten().map(|index| row[index]));
    }

    pub fn get_digest(&self) -> u64 {
        self.digest
    }

    /// `names` are those of the present columns.
    pub fn into_expectation(self, names: &[String]) -> ResultExpectation {
        let iterate_names = || self.projection.iter().flatten().map(|index| names[index].as_str());
        let columns = iterate_names().map(ColumnTag::from_name).collect();
        ResultExpectation {
            origins: self
                .projection
                .iter()
                .filter_map(|index| self.origins.get(index?).copied())
                .collect(),
            sequential_tables: self.sequential_tables,
            columns,
            digest: self.digest,
            sample: self.sample.into_rows(iterate_names()),
        }
    }
}
