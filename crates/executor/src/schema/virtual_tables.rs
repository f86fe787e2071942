//! Finds where a virtual table keeps its rows.

use std::collections::HashMap;
use std::rc::Rc;

use lazypage_core::Result;
use lazypage_core::script::tokens::tokenize;
use lazypage_patched_sqlite::Handle;
use lazypage_sqlite_format::{quote_identifier, unquote_token};

use super::Schema;
use super::definition::{CatalogEntry, load_table};
use super::table::{Column, FullTextTable, Table};

pub struct Loader<'a> {
    pub handle: &'a Handle,
    pub entries: &'a HashMap<String, CatalogEntry>,
}

impl Loader<'_> {
    fn find_shadow(&self, name: &str, suffix: &str) -> Option<String> {
        let shadow = format!("{name}_{suffix}");
        self.entries.get(&shadow).is_some_and(|entry| entry.kind == "shadow").then_some(shadow)
    }

    fn load_table(&self, name: &str) -> Result<Table> {
        load_table(self.handle, name, &self.entries[name])
    }
}

impl Schema {
    pub(super) fn add_virtual_table(&mut self, loader: &Loader<'_>, name: &str) -> Result<()> {
        if let Some(shadow) = loader.find_shadow(name, "rowid") {
            let mut table = loader.load_table(name)?;
            let id_column = (!table.columns.is_empty()).then(|| table.columns.remove(0));
            table.rowid_alias = id_column.map(|column| column.name);
            table.root_page = loader.entries[&shadow].root_page;
            let table = Rc::new(table);
            self.internal_tables_by_root.insert(table.root_page, table.clone());
            self.spatial_tables.insert(shadow, table);
        } else if ["data", "segdir"].iter().any(|suffix| loader.find_shadow(name, suffix).is_some())
        {
            self.add_full_text_table(loader, name)?;
        }
        Ok(())
    }

    fn add_full_text_table(&mut self, loader: &Loader<'_>, name: &str) -> Result<()> {
        let declared_columns = loader.load_table(name)?.columns;
        let mut stores_all_columns = false;
        for suffix in ["content", "docsize", "config"] {
            let Some(shadow) = loader.find_shadow(name, suffix) else { continue };
            let mut table =
                Table { owner: name.to_owned(), is_virtual: true, ..loader.load_table(&shadow)? };
            match suffix {
                // Its columns are `c0`, `c1`, ... in FTS5, and `c0name`, `c1name`, ... in FTS4.
                "content"
                    if table.columns.len() >= declared_columns.len()
                        && !is_contentless(&loader.entries[name].sql) =>
                {
                    stores_all_columns = true;
                    for (column, declared) in table.columns.iter_mut().zip(&declared_columns) {
                        (column.name, column.tag) = (declared.name.clone(), declared.tag);
                    }
                    (table.name, table.rowid_alias) = (name.to_owned(), Some("docid".to_owned()));
                }
                "docsize" if stores_all_columns => continue,
                "docsize" => {
                    table.version_column = table.columns.iter().position(|it| it.name == "origin")
                }
                _ => {}
            }
            self.add_internal_table(&shadow, Rc::new(table));
        }
        let declared_names = declared_columns.iter().map(|column| column.name.as_str());
        let names = ["(old rowid)", "(new rowid)"].into_iter().chain(declared_names);
        // FTS5 has two hidden columns, and FTS4 has three.
        let names = names.chain(["(command)", "(argument)", "(language)"]);
        let argument_table = Table {
            name: name.to_owned(),
            owner: name.to_owned(),
            is_virtual: true,
            columns: names.map(|name| Column::new(name, 0)).collect(),
            ..Table::default()
        };
        let sql = &loader.entries[name].sql;
        let content_name = find_option(sql, "content").filter(|it| !it.is_empty());
        let content_query = content_name.as_ref().map(|content| {
            let key =
                quote_identifier(find_option(sql, "content_rowid").as_deref().unwrap_or("rowid"));
            let columns =
                declared_columns.iter().map(|it| format!(", {}", quote_identifier(&it.name)));
            let (columns, content) = (String::from_iter(columns), quote_identifier(content));
            format!("SELECT {key}{columns} FROM main.{content} WHERE {key} = ?")
        });
        let table = FullTextTable {
            content_name,
            content_query,
            data_root_page: loader
                .find_shadow(name, "data")
                .map_or(0, |it| loader.entries[&it].root_page),
            command_index: 2 + declared_columns.len(),
            argument_table: (!stores_all_columns).then(|| Rc::new(argument_table)),
            is_contentless: loader.find_shadow(name, "data").is_some()
                && is_contentless(&loader.entries[name].sql),
        };
        self.full_text_tables.insert(name.to_owned(), table);
        Ok(())
    }
}

/// Returns whether the definition `sql` has the option `content=''`.
fn is_contentless(sql: &str) -> bool {
    find_option(sql, "content").is_some_and(|value| value.is_empty())
}

/// Returns the value of the option `name` in the definition of a full-text table.
pub fn find_option(sql: &str, name: &str) -> Option<String> {
    let tokens: Vec<_> = tokenize(sql).collect();
    let option = tokens.windows(3).find(|it| it[0].is_keyword(name) && it[1].text == "=")?;
    Some(if [",", ")"].contains(&option[2].text) {
        String::new()
    } else {
        unquote_token(option[2].text)
    })
}
