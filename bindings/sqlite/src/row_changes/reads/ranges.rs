//! Converts accessed pages into key ranges of the base, and those into queries.
//!
//! The range of a leaf reaches to the dividers in its ancestors, so it includes the keys that the leaf
//! lacks. For example, a leaf with the rowids 12 and 15 between the dividers 10 and 20 has the range 11
//! to 20. An index also keeps entries in its interior pages, where a lookup can end. Each of those is a
//! range of one key.

use lazypage_client::{Statement, Value, params};
use lazypage_core::{PageSet, Result, bail, error};
use lazypage_sqlite_format::cells::{Cell, Header, PageNumber, TreePage, describe_malformed_page};
use lazypage_sqlite_format::quote_identifier;

use crate::row_changes::Commit;
use crate::row_changes::table::Table;

/// SQLite's own limit.
const MAX_TREE_DEPTH: usize = 20;
/// The queries of more pages would exceed their limits.
const MAX_TREE_BYTES: usize = 64 << 20;
/// Limits the work on a later snapshot. One added entry suffices to change the result.
pub const MAX_ADDED_ENTRY_COUNT: i64 = 1000;
const MAX_PARAMETER_COUNT: usize = 2000;

/// An absent bound is the end of the b-tree.
pub struct KeyRange {
    /// Exclusive in a table with rowids, and otherwise inclusive.
    low: Option<Cell>,
    high: Option<Cell>,
    /// Exact in a table with rowids, and otherwise an upper limit.
    pub entry_count: i64,
}

/// The ranges of one b-tree, in its order. Adjacent ones are merged.
pub struct TreeRanges<'a> {
    commit: &'a Commit<'a>,
    header: Header,
    byte_count: usize,
    pub ranges: Vec<KeyRange>,
}

fn read_page(commit: &Commit, number: PageNumber) -> Result<Vec<u8>> {
    let index = number.checked_sub(1).ok_or_else(|| describe_malformed_page(number))?;
    commit.base.borrow_mut().read_page(index)
}

impl<'a> TreeRanges<'a> {
    /// Returns the ranges of those of `pages` that belong to the b-tree `root` in the base.
    pub fn find_ranges(commit: &'a Commit<'a>, root: PageNumber, pages: &PageSet) -> Result<Self> {
        let header = Header::parse(&read_page(commit, 1)?).ok_or(describe_malformed_page(1))?;
        let mut tree = Self { commit, header, byte_count: 0, ranges: Vec::new() };
        tree.visit_page(pages, root, [None, None], 0)?;
        Ok(tree)
    }

    pub fn covers_whole_tree(&self) -> bool {
        matches!(self.ranges[..], [KeyRange { low: None, high: None, .. }])
    }

    fn add_range(&mut self, [low, high]: [Option<&Cell>; 2], entry_count: usize) {
        let (high, entry_count) = (high.cloned(), entry_count as i64);
        match self.ranges.last_mut() {
            Some(last) if last.high.as_ref() == low => {
                last.high = high;
                last.entry_count += entry_count;
            }
            _ => self.ranges.push(KeyRange { low: low.cloned(), high, entry_count }),
        }
    }

    fn visit_page(
        &mut self,
        pages: &PageSet,
        number: PageNumber,
        [mut low, high]: [Option<&Cell>; 2],
        depth: usize,
    ) -> Result<()> {
        if !pages.contains(number.wrapping_sub(1)) {
            return Ok(());
        }
        self.byte_count += self.header.usable_bytes;
        if depth > MAX_TREE_DEPTH || self.byte_count > MAX_TREE_BYTES {
            bail!(LimitExceeded, "the accessed part of the b-tree of page {number} is too large");
        }
        let page = TreePage::new(number, read_page(self.commit, number)?);
        if page.is_leaf() {
            self.add_range([low, high], page.count_cells());
            return Ok(());
        }
        let (children, dividers) = (page.list_children().zip(page.list_dividers(&self.header)))
            .ok_or_else(|| describe_malformed_page(number))?;
        for (index, child) in children.into_iter().enumerate() {
            let divider = dividers.get(index);
            self.visit_page(pages, child, [low, divider.or(high)], depth + 1)?;
            if divider.is_some_and(|cell| cell.rowid.is_none()) {
                self.add_range([divider, divider], 1);
            }
            low = divider;
        }
        Ok(())
    }

    /// Returns the queries of the ranges of `tree_name`, which is an index of `table`, or `table` itself
    /// if that has no rowid.
    pub fn build_index_queries(&self, table: &Table, tree_name: &str) -> Result<Vec<Statement>> {
        const KEY_SQL: &str = "SELECT 1 FROM pragma_index_xinfo(?1) WHERE key OR ?1 <> ?2";
        let key_columns =
            self.commit.replica.query_catalog(KEY_SQL, params![tree_name, &*table.name])?;
        let key_length = key_columns.len();
        let read_key = |bound: &Option<Cell>| {
            let Some(cell) = bound else { return Ok(vec![Value::Null; key_length]) };
            let values = self.header.read_values(cell, |number| read_page(self.commit, number))?;
            let key = values.get(..key_length).map(<[_]>::to_vec);
            key.ok_or_else(|| error!(Corrupt, "a key of {tree_name:?} is too short"))
        };
        let argument_count = 3 + 2 * key_length;
        let arguments =
            Vec::from_iter((1..=argument_count).map(|number| format!("column{number}")));
        let (arguments, row) = (arguments.join(", "), vec!["?"; argument_count].join(", "));
        // The subquery names the table for the listing of a conflict, and for the order of queued writes.
        let (key_name, table_name) =
            (&table.list_quoted_key_names()[0], quote_identifier(&table.name));
        let build_query = |ranges: &[KeyRange]| {
            let mut parameters = vec![Value::from(tree_name)];
            for KeyRange { low, high, entry_count } in ranges {
                parameters.push((entry_count + MAX_ADDED_ENTRY_COUNT).into());
                parameters.extend([low, high].map(|bound| Value::from(bound.is_some())));
                parameters.extend([read_key(low)?, read_key(high)?].concat());
            }
            let rows = vec![&*row; ranges.len()].join("), (");
            let sql = format!(
                "SELECT (SELECT {key_name} FROM {table_name} LIMIT 0), \
                 lazypage_read_index(?, {arguments}) FROM (VALUES ({rows}))"
            );
            Ok(Statement { parameters, ..Statement::new(sql) })
        };
        self.ranges.chunks(MAX_PARAMETER_COUNT.div_ceil(argument_count)).map(build_query).collect()
    }
}

impl KeyRange {
    /// Returns the query of `columns` in this range of `table`. Its last parameter is its LIMIT, which
    /// keeps it from reading the next leaf. The caller raises that for later snapshots.
    pub fn build_rowid_query(&self, table: &Table, columns: &str) -> Statement {
        let [name, rowid] =
            [&table.name, table.get_rowid_name().unwrap_or("")].map(quote_identifier);
        let [low, high] = [&self.low, &self.high].map(|bound| bound.as_ref()?.rowid);
        let low = low.map_or(i64::MIN, |divider| divider.saturating_add(1));
        let sql = format!(
            "SELECT {columns} FROM {name} NOT INDEXED WHERE {rowid} BETWEEN ? AND ? \
             ORDER BY {rowid} LIMIT ?"
        );
        let parameters = [low, high.unwrap_or(i64::MAX), self.entry_count].map(Value::from);
        Statement { parameters: parameters.into(), ..Statement::new(sql) }
    }
}
