//! Finds the placeholders of sequential tables in a COMMIT whose changed rows are not known, as after a
//! schema change.

use std::collections::BTreeSet;

use lazypage_client::{Replica, Value};
use lazypage_core::script::write_set::check_placeholders;
use lazypage_core::{PageIndex, PageSet, Result};
use lazypage_sqlite_format::cells::{Header, TreePage, describe_malformed_page};

use super::schema::Schema;

const SEQUENTIAL_TABLE: &str = "lazypage_sequential_table";

/// Returns the values with a placeholder in those of the pages `indexes` that belong to a b-tree.
fn list_placeholders(
    indexes: impl Iterator<Item = PageIndex>,
    read_page: &dyn Fn(PageIndex) -> Result<Vec<u8>>,
) -> Result<Vec<Value>> {
    let header = Header::parse(&read_page(0)?).ok_or_else(|| describe_malformed_page(1))?;
    let mut placeholders = Vec::new();
    for index in indexes.filter(|index| !header.is_pointer_map(index + 1)) {
        let page = TreePage::new(index + 1, read_page(index)?);
        for cell in page.list_cells(&header).unwrap_or_default() {
            // A free page can have stale cells, whose overflow pages are in other use.
            let values = header.read_values(&cell, |number| read_page(number.wrapping_sub(1)));
            let values = values.into_iter().flatten().chain(cell.rowid.map(Value::Integer));
            placeholders
                .extend(values.filter(|it| check_placeholders("", [it].into_iter()).is_err()));
        }
    }
    Ok(placeholders)
}

/// Fails if the pages `dirty_indexes` have a placeholder that `read_indexes`, the pages of the base that
/// the connection has read, do not have.
pub fn check_pages_for_placeholders(
    replica: &Replica,
    [dirty_indexes, read_indexes]: [&PageSet; 2],
    read_dirty_page: &dyn Fn(PageIndex) -> Result<Option<Vec<u8>>>,
    read_base_page: &dyn Fn(PageIndex) -> Result<Vec<u8>>,
) -> Result<()> {
    if Schema::read(replica)?.find_table(SEQUENTIAL_TABLE).is_none() {
        return Ok(());
    }
    let read_new_page = |index| read_dirty_page(index)?.map_or_else(|| read_base_page(index), Ok);
    let mut placeholders = list_placeholders(dirty_indexes.iter(), &read_new_page)?;
    if !placeholders.is_empty() {
        let old_values = list_placeholders(read_indexes.iter(), read_base_page)?;
        let old_texts = BTreeSet::from_iter(old_values.iter().map(Value::to_string));
        placeholders.retain(|value| !old_texts.contains(&value.to_string()));
    }
    check_placeholders("", placeholders.iter())
}
