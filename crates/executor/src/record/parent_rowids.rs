//! Collects the rowids that a statement stores in foreign keys. `run/parents.rs` compares their rows.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use lazypage_core::script::{ColumnTag, Value};
use lazypage_patched_sqlite::ValueRef;

use crate::row_event::RowEvent;
use crate::schema::{RowidColumn, Table};

/// A `ParentExpectation::reference` and the parent's root page.
pub type ReferenceKey = ([u8; 2], u32);

/// The rowids that one statement has stored in foreign keys.
#[derive(Default)]
pub struct ParentRowids {
    pub rowids: BTreeMap<ReferenceKey, BTreeSet<i64>>,
    /// The root pages and rowids that `Parents::StoredBytes` covers.
    pub direct_rows: BTreeSet<(u32, i64)>,
    /// The keys of the changed rows whose foreign keys are generated, which the hook cannot read.
    pub generated_rows: Vec<(Rc<Table>, Vec<Value>)>,
    /// Values of generated parent keys, each with its key in `rowids` and the query for its rowids.
    pub generated_keys: Vec<(ReferenceKey, Rc<str>, Value)>,
}

impl ParentRowids {
    pub fn add_change(&mut self, event: &RowEvent<'_>) {
        let table = event.table;
        let find_new_value = |column| {
            let [old, new] =
                [&event.old, &event.new].map(|it| Some(it.as_ref()?.get_value(column)));
            new.filter(|_| new != old)
        };
        for reference in &table.references {
            let rowid = find_new_value(reference.column).and_then(ValueRef::convert_to_rowid);
            self.direct_rows.extend(reference.parent_root_page.zip(rowid));
        }
        for column in &table.rowid_columns {
            let Some(index) = column.stored_column else { continue };
            // A key with a rowid identifies its row only as long as that rowid identifies its own.
            let is_key = index.is_none_or(|index| table.columns[index].is_primary_key);
            let old_key = event.old.as_ref().filter(|_| is_key).map(|old| old.get_value(index));
            for value in old_key.into_iter().chain(find_new_value(index)) {
                self.add_value(table, column, value);
            }
        }
        if let Some(new) = &event.new
            && table.rowid_columns.iter().any(|column| column.stored_column.is_none())
        {
            let key = match table.has_rowid {
                true => vec![Value::Integer(new.rowid)],
                false => table.iterate_key(&new.values).map(|(_, it)| it.to_value()).collect(),
            };
            self.generated_rows.push((table.clone(), key));
        }
    }

    pub fn add_value(&mut self, child: &Table, column: &RowidColumn, value: ValueRef<'_>) {
        let create_key = || {
            (ColumnTag::from_name(&format!("{}.{}", child.name, column.name)).0, column.root_page)
        };
        if let Some(query) = column.rowid_query.clone().filter(|_| value != ValueRef::Null) {
            self.generated_keys.push((create_key(), query, value.to_value()));
        } else if let Some(rowid) = value.convert_to_rowid() {
            self.rowids.entry(create_key()).or_default().insert(rowid);
        }
    }
}
