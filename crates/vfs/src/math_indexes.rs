//! Finds the [`MathLibrary`] with which the indexes of a database were built.
//!
//! A *math index* depends on one of [`MATH_FUNCTIONS`], through an expression, a WHERE clause or a
//! generated column. SQL on its database must use the library that built it.
//!
//! Invariant: the header has the portable marker if, and only if, the database has a math index and
//! the portable library has built all of them.

use lazypage_core::script::Value;
use lazypage_core::script::tokens::tokenize;
use lazypage_core::{PageIndex, PageSet, Result};
use lazypage_sqlite_format::btree::{BtreePage, OVERFLOW_HEADER_BYTES};
use lazypage_sqlite_format::header::{self, read_u32};
use lazypage_sqlite_format::record::decode_record;

use crate::{MATH_FUNCTIONS, MathLibrary};

/// In the patched SQLite, this rebuilds all math indexes with the portable library.
pub const REBUILD_MATH_INDEXES_SQL: &str = "REINDEX EXPRESSIONS";
/// The position of the column `sql` in `sqlite_schema`.
const SQL_COLUMN_INDEX: usize = 4;

/// Fills its second argument with a page.
pub type PageReader<'a> = &'a mut dyn FnMut(PageIndex, &mut [u8]) -> Result<()>;

/// Returns `None` if the pages have no math index, or are no SQLite database.
pub fn find_index_library(
    first_page: &[u8],
    page_count: u32,
    read_page: PageReader<'_>,
) -> Result<Option<MathLibrary>> {
    if !first_page.starts_with(header::MAGIC) {
        return Ok(None);
    }
    if header::has_portable_marker(first_page) {
        return Ok(Some(MathLibrary::Portable));
    }
    Ok(has_math_index(first_page, page_count, read_page)?.then_some(MathLibrary::Platform))
}

/// Searches the rows of `sqlite_schema`. It skips malformed pages, which SQLite reports itself.
pub fn has_math_index(
    first_page: &[u8],
    page_count: u32,
    read_page: PageReader<'_>,
) -> Result<bool> {
    let usable_size = header::read_usable_size(first_page);
    let mut visited_numbers = PageSet::default();
    let mut read_unvisited_page = |number: u32| -> Result<Option<Vec<u8>>> {
        if !(1..=page_count).contains(&number) || !visited_numbers.insert(number) {
            return Ok(None);
        }
        let mut page = first_page.to_vec();
        if number > 1 {
            read_page(number - 1, &mut page)?;
        }
        page.truncate(usable_size);
        Ok(Some(page))
    };
    let mut pending_numbers = vec![1];
    while let Some(number) = pending_numbers.pop() {
        let Some(bytes) = read_unvisited_page(number)? else { continue };
        let Some(page) = BtreePage::parse(number - 1, &bytes) else { continue };
        pending_numbers.extend(page.read_right_child_number());
        for cell in page.iterate_cells().flatten() {
            pending_numbers.extend(cell.child_number);
            let mut record = bytes[cell.local_payload].to_vec();
            let mut next_number = cell.overflow.map_or(0, |(number, _)| number);
            while let Some(page) = read_unvisited_page(next_number)? {
                record.extend(&page[OVERFLOW_HEADER_BYTES..]);
                next_number = read_u32(&page, 0).unwrap_or(0);
            }
            let row = decode_record(&record, |text| Some(header::decode_text(first_page, text)));
            if let (Some(Value::Text(kind)), Some(Value::Text(sql))) =
                (row.first(), row.get(SQL_COLUMN_INDEX))
                && may_define_math_index(kind, sql)
            {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// `kind` and `sql` are a row of `sqlite_schema`. A table counts if a math function follows the start
/// of a generated column, whether or not an index has that column.
fn may_define_math_index(kind: &str, sql: &str) -> bool {
    let first_token = match kind {
        "index" => "(",
        "table" => "as",
        _ => return false,
    };
    let tokens = Vec::from_iter(tokenize(sql).skip_while(|token| !token.is_keyword(first_token)));
    tokens.array_windows().any(|[name, next]| {
        let name = name.text.trim_matches(['"', '`', '[', ']']);
        next.text == "("
            && MATH_FUNCTIONS.iter().any(|function| function.name.eq_ignore_ascii_case(name))
    })
}
