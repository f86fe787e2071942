//! The ordinary tables of a schema. Each gets its foreign keys at its first use, so the tables that
//! no statement uses cost almost nothing.

use std::cell::OnceCell;
use std::collections::HashSet;
use std::rc::Rc;

use lazypage_sqlite_format::quote_identifier;

use super::definition::{TableDefinition, hash_lowercase_name};
use super::table::{Reference, RowidColumn, Table};

/// The names of a table and of its column, in lowercase.
type ColumnPath = [String; 2];

#[derive(Debug, Default)]
pub struct OrdinaryTables {
    /// The result of [`hash_lowercase_name`] for each of `tables`. A search reads only this list.
    name_hashes: Vec<u32>,
    /// Sorted by that hash.
    tables: Vec<(Rc<TableDefinition>, OnceCell<Rc<Table>>)>,
    /// The root page and the index in `tables` of each table that has rowids, ascending.
    root_pages: Vec<(u32, usize)>,
}

impl OrdinaryTables {
    pub fn new(mut definitions: Vec<Rc<TableDefinition>>) -> Self {
        definitions.sort_unstable_by_key(|definition| definition.name_hash);
        let name_hashes = definitions.iter().map(|definition| definition.name_hash).collect();
        let rowid_tables = definitions.iter().enumerate().filter(|entry| entry.1.table.has_rowid);
        let mut root_pages =
            Vec::from_iter(rowid_tables.map(|(index, entry)| (entry.table.root_page, index)));
        root_pages.sort_unstable();
        let tables = definitions.into_iter().map(|definition| (definition, OnceCell::new()));
        Self { name_hashes, tables: tables.collect(), root_pages }
    }

    /// Ignores the case of `name`.
    fn find_index(&self, name: &str) -> Option<usize> {
        let hash = hash_lowercase_name(name);
        (self.name_hashes.partition_point(|other| *other < hash)..self.tables.len())
            .take_while(|index| self.name_hashes[*index] == hash)
            .find(|index| self.tables[*index].0.table.name.eq_ignore_ascii_case(name))
    }

    /// Ignores the case of `name`.
    pub fn find_definition(&self, name: &str) -> Option<&TableDefinition> {
        Some(&self.tables[self.find_index(name)?].0)
    }

    /// `name` has the spelling of the definition.
    pub fn find_table(&self, name: &str) -> Option<&Rc<Table>> {
        let index = self.find_index(name).filter(|index| self.tables[*index].0.table.name == name);
        index.map(|index| self.get_table(index))
    }

    pub fn find_table_by_root(&self, root_page: u32) -> Option<&Rc<Table>> {
        let position = self.root_pages.binary_search_by_key(&root_page, |entry| entry.0).ok()?;
        Some(self.get_table(self.root_pages[position].1))
    }

    pub fn iterate_definitions(&self) -> impl Iterator<Item = &TableDefinition> {
        self.tables.iter().map(|(definition, _)| &**definition)
    }

    fn get_table(&self, index: usize) -> &Rc<Table> {
        let (definition, table) = &self.tables[index];
        table.get_or_init(|| Rc::new(self.resolve_foreign_keys(definition)))
    }

    /// Returns the table of `definition` with both sides of its foreign keys.
    fn resolve_foreign_keys(&self, definition: &TableDefinition) -> Table {
        let mut table = definition.table.clone();
        for key in self.iterate_definitions().flat_map(|child| &child.foreign_keys) {
            if key.parent_name.eq_ignore_ascii_case(&definition.lowercase_name) {
                table.mark_referenced(key.target.as_deref());
            }
        }
        for key in &definition.foreign_keys {
            let Some(column) = table.find_stored_column(&key.name) else { continue };
            let parent = self.find_definition(&key.parent_name).map(|parent| &parent.table);
            let parent = parent.filter(|parent| parent.is_rowid_target(key.target.as_deref()));
            table.references.push(Reference {
                column,
                parent_name: key.parent_name.clone(),
                parent_root_page: parent.map(|parent| parent.root_page),
            });
        }
        for name in definition.foreign_key_indexes.keys() {
            table.rowid_columns.extend(self.find_rowid_columns(definition, name));
        }
        table
    }

    /// Iterates over the columns that the column `name` of `child` references.
    fn iterate_targets<'a>(
        &'a self,
        child: &'a TableDefinition,
        name: &str,
    ) -> impl Iterator<Item = ColumnPath> + use<'a> {
        child.foreign_key_indexes.get(name).into_iter().flatten().filter_map(|index| {
            let key = &child.foreign_keys[*index];
            let find_key_name =
                || self.find_definition(&key.parent_name)?.table.find_key_name(key.index);
            let column = key.target.as_ref().or_else(find_key_name)?;
            Some([&key.parent_name, column].map(|name| name.to_ascii_lowercase()))
        })
    }

    /// Returns an entry for each rowid that the column `name` of `child` reaches, through foreign keys
    /// and through the expressions of generated parent columns.
    fn find_rowid_columns(&self, child: &TableDefinition, name: &str) -> Vec<RowidColumn> {
        // Each column has the query for its values, unless they are those of `name`.
        let mut pending =
            Vec::from_iter(self.iterate_targets(child, name).map(|path| (path, None)));
        let mut visited = HashSet::from([[child.lowercase_name.clone(), name.to_owned()]]);
        let mut columns = Vec::new();
        while let Some((ref target @ [ref parent_name, ref column], query)) = pending.pop() {
            let parent = self.find_definition(parent_name);
            let Some(parent) = parent.filter(|_| visited.insert(target.clone())) else { continue };
            pending.extend(self.iterate_targets(parent, column).map(|path| (path, query.clone())));
            if parent.table.is_rowid_alias(column) {
                columns.push(RowidColumn {
                    name: name.to_owned(),
                    stored_column: child.table.find_stored_column(name),
                    root_page: parent.table.root_page,
                    rowid_query: query,
                });
            } else if parent.table.find_stored_column(column).is_none() {
                let values = query.as_deref().unwrap_or("?");
                for input in list_stored_inputs(parent, column) {
                    let [selected, table, key] =
                        [&input, parent_name, column].map(|name| quote_identifier(name));
                    let sql =
                        format!("SELECT {selected} FROM main.{table} WHERE {key} IN ({values})");
                    pending.push(([parent_name.clone(), input], Some(sql.into())));
                }
            }
        }
        columns
    }
}

/// Returns the stored columns from which `definition` generates `column`.
fn list_stored_inputs(definition: &TableDefinition, column: &str) -> Vec<String> {
    let (mut pending, mut visited, mut inputs) = (vec![column], HashSet::new(), Vec::new());
    while let Some(name) = pending.pop() {
        let expression = definition.generated_columns.get(name).filter(|_| visited.insert(name));
        pending.extend(expression.into_iter().flatten().map(String::as_str));
        inputs.extend(definition.table.find_stored_column(name).map(|_| name.to_owned()));
    }
    inputs
}
