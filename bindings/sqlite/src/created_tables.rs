//! The statements that have created and filled the tables which the server lacks.
//!
//! Those are a connection's temporary tables, and the tables of its open transaction. The server runs these
//! statements before one that names such a table, in order to find its pages. The log is only a hint: it
//! ignores failures and rollbacks, and a wrong one costs round trips.

use std::collections::BTreeMap;

use lazypage_core::script::tokens::tokenize;

use crate::bound_sql::{BoundSql, normalize_sql};
use crate::host_connection::RunningStatement;
use crate::running_query::{MAX_EARLIER_BYTES, MAX_PARAMETER_BYTES};
use crate::words::{Names, has_keyword, split_before, split_words, strip_keyword};
use crate::write_statement::{Verb, WriteStatement};

struct TableStatement {
    /// Ascends over the life of the connection, from 1.
    number: u64,
    /// The number of statements that precede it in the [`crate::row_log::RowLog`] of its transaction.
    log_index: usize,
    text: BoundSql,
}

struct CreatedTable {
    is_temporary: bool,
    /// The CREATE, and the writes of a temporary table. The row log has those of the others.
    statements: Vec<TableStatement>,
}

#[derive(Default)]
pub struct CreatedTables {
    /// By name in lowercase. It includes views.
    tables: BTreeMap<String, CreatedTable>,
    byte_count: usize,
    last_number: u64,
    /// The value of `last_number` at the start of the transaction.
    transaction_start: u64,
    /// The address of statement `last_number`, while it is running.
    running_address: Option<usize>,
}

/// The start of a CREATE or DROP of a table or view.
struct Definition {
    name: String,
    is_temporary: bool,
}

impl Definition {
    /// `sql` has no comment.
    fn parse(sql: &str) -> Option<Self> {
        let (prefix, rest) = split_before(sql, &["table", "view", "index", "trigger", "virtual"]);
        let rest = strip_keyword(rest, "table").or(strip_keyword(rest, "view"))?;
        let rest = match strip_keyword(rest, "if") {
            Some(condition) => strip_keyword(split_before(condition, &["exists"]).1, "exists")?,
            None => rest,
        };
        let words = split_words(&split_before(rest, &["(", "as"]).0.to_ascii_lowercase());
        let is_temporary = has_keyword(prefix, &["temp", "temporary"])
            || matches!(&words[..], [(schema, _), _, _] if schema == "temp");
        Some(Self { name: words.last()?.0.clone(), is_temporary })
    }
}

impl TableStatement {
    fn count_bytes(&self) -> usize {
        size_of::<Self>() + self.text.sql.len() + self.text.count_parameter_bytes()
    }
}

impl CreatedTables {
    pub fn start_transaction(&mut self) {
        self.transaction_start = self.last_number;
        for (_, table) in self.tables.extract_if(.., |_, table| !table.is_temporary) {
            self.byte_count -= count_bytes(&table.statements);
        }
    }

    /// Handles the start of `statement`, whose first token is `verb`. `log_index` is as in [`TableStatement`].
    pub fn handle_start(&mut self, statement: RunningStatement, verb: &str, log_index: usize) {
        let is_definition = has_keyword(verb, &["create", "drop"]);
        if statement.is_read_only() || (self.tables.is_empty() && !is_definition) {
            return;
        }
        let sql = normalize_sql(&statement.read_sql());
        let name = match is_definition {
            true => self.apply_definition(&sql),
            false => self.apply_write(&sql),
        };
        let Some(name) = name else { return };
        self.last_number += 1;
        let text = statement.read_bound_sql(MAX_PARAMETER_BYTES);
        let logged = TableStatement { number: self.last_number, log_index, text };
        self.running_address = Some(statement.get_address());
        self.byte_count += logged.count_bytes();
        self.tables.entry(name.clone()).and_modify(|table| table.statements.push(logged));
        if self.byte_count > MAX_EARLIER_BYTES {
            self.remove_table(&name);
        }
    }

    pub fn handle_end(&mut self, statement: RunningStatement) {
        self.running_address.take_if(|address| *address == statement.get_address());
    }

    /// Returns the name of the table that `sql` adds to the log.
    fn apply_definition(&mut self, sql: &str) -> Option<String> {
        let Definition { name, is_temporary } = Definition::parse(sql)?;
        if strip_keyword(sql, "drop").is_some() {
            self.remove_table(&name);
            return None;
        }
        // The statement fails, or has IF NOT EXISTS.
        if self.tables.contains_key(&name) {
            return None;
        }
        self.tables.insert(name.clone(), CreatedTable { is_temporary, statements: Vec::new() });
        Some(name)
    }

    /// Returns the name of the temporary table that `sql` writes.
    fn apply_write(&mut self, sql: &str) -> Option<String> {
        let write = self.parse_temporary_write(sql)?;
        if write.verb == Verb::Delete && write.condition.is_empty() && write.limit_clause.is_empty()
        {
            let statements = &mut self.tables.get_mut(&write.table)?.statements;
            self.byte_count -= count_bytes(&statements.split_off(1));
        }
        Some(write.table)
    }

    fn remove_table(&mut self, name: &str) {
        self.byte_count -=
            self.tables.remove(name).map_or(0, |table| count_bytes(&table.statements));
    }

    fn is_temporary(&self, name: &str) -> bool {
        self.tables.get(name).is_some_and(|table| table.is_temporary)
    }

    /// Converts `sql` to SQL in which each temporary table is an ordinary one. The server has none.
    pub fn remove_temporary_keywords(&self, sql: &str) -> String {
        let tokens = Vec::from_iter(tokenize(sql));
        let unquote =
            |text: &str| split_words(&text.to_ascii_lowercase()).pop().unwrap_or_default().0;
        let (mut text, mut end) = (String::new(), 0);
        for (index, [token, next, name]) in tokens.array_windows().enumerate() {
            let is_modifier = index == 1
                && tokens[0].is_keyword("create")
                && has_keyword(token.text, &["temp", "temporary"]);
            // An alias can be named `temp` too.
            let is_schema = next.text == "."
                && unquote(token.text) == "temp"
                && self.is_temporary(&unquote(name.text));
            if is_modifier || is_schema {
                text += &sql[end..token.offset];
                end = if is_schema { name.offset } else { next.offset };
            }
        }
        text + &sql[end..]
    }

    /// Returns `None` unless `sql` writes one of the temporary tables.
    pub fn parse_temporary_write<'a>(&self, sql: &'a str) -> Option<WriteStatement<'a>> {
        self.tables.values().find(|table| table.is_temporary)?;
        WriteStatement::parse(sql).filter(|write| {
            write.schema.as_ref().is_none_or(|schema| schema == "temp")
                && self.is_temporary(&write.table)
        })
    }

    /// Returns the finished statements that SQL with `names` depends on, in order. Each has the number of
    /// statements that precede it in the current row log. `reported_numbers` has the last one that was
    /// returned for each table.
    pub fn list_new_statements(
        &self,
        mut names: Names,
        reported_numbers: &mut BTreeMap<String, u64>,
    ) -> Vec<(usize, &BoundSql)> {
        let end_number = self.last_number + u64::from(self.running_address.is_none());
        let (mut unvisited, mut selected) = (Vec::from_iter(&self.tables), Vec::new());
        while let Some(index) = unvisited.iter().position(|(name, _)| names.has_name(name)) {
            let (name, table) = unvisited.swap_remove(index);
            let reported_number = reported_numbers.entry(name.clone()).or_default();
            for statement in &table.statements {
                if (*reported_number + 1..end_number).contains(&statement.number) {
                    *reported_number = statement.number;
                    names.add_sql(&statement.text.sql);
                    selected.push(statement);
                }
            }
        }
        selected.sort_by_key(|statement| statement.number);
        let get_log_index = |statement: &TableStatement| {
            if statement.number > self.transaction_start { statement.log_index } else { 0 }
        };
        selected.into_iter().map(|statement| (get_log_index(statement), &statement.text)).collect()
    }
}

fn count_bytes(statements: &[TableStatement]) -> usize {
    statements.iter().map(TableStatement::count_bytes).sum()
}
