//! The calls of a [`Connection`] that serve a device's local database.

mod accesses;
mod duplicates;
mod pins;

use lazypage_core::script::{Script, Setting};
use lazypage_core::{PageSet, Result};
use lazypage_vfs::{DirtyPages, PageSource, PartialState};

pub use self::accesses::may_change_schema;
use super::Connection;
use crate::run::full_text_inputs::iterate_external_index_tables;
use crate::{CellTrace, RunOptions, UserDefinitions, Verb, find_verb, may_write};

impl<S: PageSource + 'static> Connection<S> {
    /// Registers the application's functions and collations until the connection closes.
    pub fn install_definitions(&mut self, definitions: &UserDefinitions) -> Result<()> {
        self.run_in_environment(|connection| {
            connection.session.handle.install_definitions(definitions)
        })
    }

    /// Like [`Self::start_page_trace`], and also traces the parts of those pages that are used.
    pub fn start_read_trace(&mut self) {
        self.start_page_trace();
        self.session.handle.start_cell_trace();
    }

    /// Ends the trace of [`Self::start_read_trace`], and returns its pages and their parts.
    pub fn take_read_trace(&mut self) -> (PageSet, CellTrace) {
        (self.take_page_trace(), self.session.handle.take_cell_trace().unwrap_or_default())
    }

    /// Makes a statement fail if it reads a pragma whose name `is_owner_pragma` selects, also through
    /// a table-valued function or a view.
    pub fn hide_pragmas(&mut self, is_owner_pragma: impl Fn(&str) -> bool + Send + 'static) {
        self.get_database().is_owner_pragma = Box::new(is_owner_pragma);
    }

    /// Returns the table and the column that each result column of `sql` is read from, if it is no
    /// expression.
    pub fn list_column_origins(&mut self, sql: &str) -> Result<Vec<Option<(String, String)>>> {
        self.begin_transaction(&Script::default(), &RunOptions::default())?;
        let origins = self.run_in_environment(|connection| {
            Ok(connection.session.prepare_statement(sql)?.compiled.list_column_origins())
        });
        self.rollback_transaction();
        origins
    }

    /// Returns the tables under which a recording lists the changes of the full-text indexes with
    /// external content.
    pub fn list_external_index_tables(&mut self) -> Result<Vec<String>> {
        self.begin_transaction(&Script::default(), &RunOptions::default())?;
        let tables = self.run_in_environment(|connection| {
            let schema = connection.session.load_schema()?;
            Ok(iterate_external_index_tables(&schema).map(|(_, table)| table).collect())
        });
        self.rollback_transaction();
        tables
    }

    /// Returns a built-in function or collation that one of `statements` uses and that `definitions`
    /// replace. A statement that cannot be compiled is skipped.
    pub fn find_replaced_builtin<'a>(
        &mut self,
        statements: impl Iterator<Item = &'a str>,
        definitions: &UserDefinitions,
    ) -> Result<Option<String>> {
        if self.begin_transaction(&Script::default(), &RunOptions::default()).is_err() {
            return Ok(None);
        }
        let name = self.run_in_environment(|connection| {
            // A pragma can take effect while it is compiled.
            let statements = statements.filter(|sql| find_verb(sql) != Verb::Pragma);
            let prepared =
                statements.filter_map(|sql| connection.session.prepare_statement(sql).ok());
            let mut names = prepared.flat_map(|it| it.compiled.list_used_names());
            Ok(names.find(|(name, is_collation)| definitions.contains_name(name, *is_collation)))
        });
        self.rollback_transaction();
        Ok(name?.map(|(name, _)| name))
    }

    /// Returns the settings and results of partial writes.
    pub fn get_partial_state(&mut self) -> &mut PartialState {
        &mut self.get_database().partial
    }

    /// Returns the changes that make every table that `script` can write unknown, in place of a
    /// run that lacks pages. Fails if it changes the schema, or cannot be compiled.
    pub fn forget_written_tables(&mut self, script: &Script) -> Result<Option<DirtyPages>> {
        assert!(self.get_partial_state().allows_partial_writes);
        let mut settings = script.settings;
        // The pragmas are not run, so everything that they could enable is.
        if script.statements.iter().any(|statement| find_verb(&statement.sql) == Verb::Pragma) {
            settings =
                settings.with(Setting::ForeignKeys, true).with(Setting::RecursiveTriggers, true);
        }
        self.begin_transaction(&Script { settings, ..Script::default() }, &RunOptions::default())?;
        let result = self.run_in_environment(|connection| {
            for sql in script.statements.iter().map(|it| &it.sql).filter(|sql| may_write(sql)) {
                connection.session.handle.forget_written_trees(sql)?;
            }
            Ok(())
        });
        result.inspect_err(|_| self.rollback_transaction())?;
        Ok(self.commit_transaction()?.changes)
    }
}
