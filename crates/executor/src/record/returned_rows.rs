//! Names the table rows from which a query has computed its result, for its read token.

use lazypage_core::Result;
use lazypage_core::script::{RowBasis, TableRowids};
use lazypage_patched_sqlite::SourceTable;

use crate::schema::find_option;
use crate::session::Session;

/// A token has at most this many rowid ranges of a table for each returned row. So the token of an
/// aggregate stays small, however many rows it has read.
const RANGE_COUNT_PER_ROW: usize = 8;

#[derive(Default)]
pub struct ReturnedRows {
    pub row_count: usize,
    pub source_tables: Vec<SourceTable>,
}

impl ReturnedRows {
    /// Returns the rows of the tables whose only key is the rowid. The caller sets their view.
    pub fn into_basis(self, session: &mut Session) -> Result<Option<Box<RowBasis>>> {
        if self.row_count == 0 || self.source_tables.is_empty() {
            return Ok(None);
        }
        let mut rowids = TableRowids::new();
        for mut table in self.source_tables {
            let name = std::mem::take(&mut table.name);
            let names = if table.is_virtual { list_key_tables(session, name)? } else { vec![name] };
            let set = table.into_rowids(self.row_count.saturating_mul(RANGE_COUNT_PER_ROW));
            for name in names {
                rowids.entry(name).or_default().extend(set.iter_ranges());
            }
        }
        Ok(Some(Box::new(RowBasis { rowids, ..RowBasis::default() })))
    }
}

/// Returns the names under which key lists have the rows of the virtual table `name`.
///
/// A full-text table with the option `content` stores no rows. Key lists have the rows of its `docsize`
/// table, and those of the content table, whose rowids it shares.
fn list_key_tables(session: &mut Session, name: String) -> Result<Vec<String>> {
    let definitions = session.list_definitions("type = 'table' AND rootpage = 0")?;
    let sql = definitions.iter().find(|(table, _)| *table == name).map_or("", |(_, sql)| sql);
    let Some(content) = find_option(sql, "content") else { return Ok(vec![name]) };
    let key = find_option(sql, "content_rowid").unwrap_or_else(|| "rowid".to_owned());
    let content_table = session.handle.find_table_with_rowid(&content, &key);
    Ok([format!("{name}_docsize")].into_iter().chain(content_table).collect())
}
