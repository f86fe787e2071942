//! Finds the [`MathLibrary`] with which the indexes of a database were built.
//!
//! A *math index* depends on one of [`MATH_FUNCTIONS`], through an expression, a WHERE clause or a
//! generated column. SQL on its database must use the library that built it.
//!
//! Invariant: the header has the portable marker if, and only if, the database has a math index and
//! the portable library has built all of them.

use lazypage_core::script::Value;
use lazypage_core::script::tokens::{Token, tokenize};
use lazypage_core::{PageIndex, PageSet, Result};
use lazypage_sqlite_format::btree::{BtreePage, OVERFLOW_HEADER_BYTES};
use lazypage_sqlite_format::header::{self, read_u32};
use lazypage_sqlite_format::record::decode_record;

use crate::{MATH_FUNCTIONS, MathLibrary};

/// In the patched SQLite, this rebuilds all math indexes with the portable library.
pub const REBUILD_MATH_INDEXES_SQL: &str = "REINDEX EXPRESSIONS";

/// A row of `sqlite_schema`.
pub struct SchemaRow {
    /// The column `type`.
    pub kind: String,
    pub table_name: String,
    pub root_number: u32,
    /// Empty for the index of a constraint.
    pub sql: String,
}

impl SchemaRow {
    /// A table counts if a math function follows the start of a generated column, whether or not an
    /// index has that column.
    fn may_define_math_index(&self) -> bool {
        let first_token = match &*self.kind {
            "index" => "(",
            "table" => "as",
            _ => return false,
        };
        let start = tokenize(&self.sql).find(|token| token.is_keyword(first_token));
        start.is_some_and(|token| has_math_call(&self.sql[token.offset..]))
    }
}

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

pub fn has_math_index(
    first_page: &[u8],
    page_count: u32,
    read_page: PageReader<'_>,
) -> Result<bool> {
    let rows = read_schema_rows(first_page, page_count, read_page)?;
    Ok(rows.iter().any(SchemaRow::may_define_math_index))
}

/// Skips malformed pages, which SQLite reports itself.
pub fn read_schema_rows(
    first_page: &[u8],
    page_count: u32,
    read_page: PageReader<'_>,
) -> Result<Vec<SchemaRow>> {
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
    let (mut pending_numbers, mut rows) = (vec![1], Vec::new());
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
            if let [Value::Text(kind), _, Value::Text(table_name), Value::Integer(root), sql] =
                &row[..]
            {
                rows.push(SchemaRow {
                    kind: kind.clone(),
                    table_name: table_name.clone(),
                    root_number: u32::try_from(*root).unwrap_or(0),
                    sql: if let Value::Text(sql) = sql { sql.clone() } else { String::new() },
                });
            }
        }
    }
    Ok(rows)
}

/// Returns the one-based root page numbers of the math indexes in `rows`.
pub fn list_math_roots(rows: &[SchemaRow]) -> PageSet {
    let mut root_numbers = PageSet::default();
    let indexes = Vec::from_iter(rows.iter().filter(|row| row.kind == "index"));
    root_numbers.extend(
        indexes.iter().filter(|index| index.may_define_math_index()).map(|index| index.root_number),
    );
    for table in rows.iter().filter(|row| row.kind == "table" && row.may_define_math_index()) {
        let column_names = list_generated_columns(&table.sql);
        for index in
            indexes.iter().filter(|row| row.table_name.eq_ignore_ascii_case(&table.table_name))
        {
            // The index of a constraint has no SQL.
            if index.sql.is_empty() && has_unique_column(&table.sql, &column_names)
                || has_any_name(tokenize(&index.sql), &column_names)
            {
                root_numbers.insert(index.root_number);
            }
        }
    }
    root_numbers
}

/// Returns whether `sql` may call one of [`MATH_FUNCTIONS`].
pub fn has_math_call(sql: &str) -> bool {
    Vec::from_iter(tokenize(sql)).array_windows().any(|[name, next]| {
        next.text == "("
            && (MATH_FUNCTIONS.iter())
                .any(|function| function.name.eq_ignore_ascii_case(remove_quotes(name)))
    })
}

fn remove_quotes<'a>(token: &Token<'a>) -> &'a str {
    token.text.trim_matches(['"', '\'', '`', '[', ']'])
}

fn has_any_name<'a>(mut tokens: impl Iterator<Item = Token<'a>>, names: &[&str]) -> bool {
    tokens.any(|token| names.iter().any(|name| name.eq_ignore_ascii_case(remove_quotes(&token))))
}

/// Splits the SQL of a table into the definitions of its columns and constraints.
fn split_definitions(table_sql: &str) -> Vec<Vec<Token<'_>>> {
    let (mut definitions, mut depth) = (Vec::new(), 0);
    for token in tokenize(table_sql) {
        match (depth, token.text, definitions.last_mut()) {
            (0, "(", _) | (1, ",", _) => definitions.push(Vec::new()),
            (_, _, Some(definition)) => definition.push(token),
            _ => {}
        }
        depth += i32::from(token.text == "(") - i32::from(token.text == ")");
    }
    definitions
}

/// Lists all generated columns, because one can depend on a math function through another.
fn list_generated_columns(table_sql: &str) -> Vec<&str> {
    let is_generated = |tokens: &Vec<Token<'_>>| {
        tokens.array_windows().any(|[first, next]| first.is_keyword("as") && next.text == "(")
    };
    let definitions = split_definitions(table_sql).into_iter().filter(is_generated);
    definitions.map(|tokens| remove_quotes(&tokens[0])).collect()
}

fn has_unique_column(table_sql: &str, column_names: &[&str]) -> bool {
    split_definitions(table_sql).into_iter().any(|tokens| {
        tokens.iter().any(|token| token.is_keyword("unique"))
            && has_any_name(tokens.into_iter(), column_names)
    })
}
