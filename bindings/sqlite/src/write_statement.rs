//! The clauses of an INSERT, UPDATE or DELETE.

use lazypage_core::script::tokens::tokenize;

use crate::words::{
    Names, has_keyword, split_before, split_list, split_words, strip_keyword, strip_parentheses,
};

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Verb {
    #[default]
    Insert,
    Update,
    Delete,
}

/// Names are in lowercase. An absent clause is empty, and each lacks its keyword unless noted.
#[derive(Default)]
pub struct WriteStatement<'a> {
    pub verb: Verb,
    pub table: String,
    pub schema: Option<String>,
    /// Whether it is an INSERT with `may_replace`.
    pub is_replace: bool,
    /// Whether it has OR REPLACE, or is a REPLACE.
    pub may_replace: bool,
    /// Whether it has OR IGNORE.
    pub is_ignoring: bool,
    /// With its keyword.
    pub with_clause: &'a str,
    /// The table with its schema, alias and INDEXED BY.
    pub target: &'a str,
    /// The name or alias of the table in the other clauses.
    pub alias: String,
    /// Of an UPDATE or upsert: each column with its expression, or with the subquery of its row.
    pub assignments: Vec<(String, &'a str)>,
    pub joined_tables: &'a str,
    pub condition: &'a str,
    pub result_columns: &'a str,
    /// ORDER BY and LIMIT, with their keywords.
    pub limit_clause: &'a str,
    pub inserted_columns: Vec<String>,
    /// The VALUES or SELECT of an INSERT, with its keyword.
    pub source: &'a str,
    /// The ON CONFLICT clauses, with their keywords.
    pub upsert_clauses: &'a str,
    /// Includes the columns that it reads from each row that it updates.
    pub read_names: Names,
}

fn parse_names(sql: &str) -> Vec<String> {
    let words = split_words(&sql.to_ascii_lowercase()).into_iter();
    words.filter(|(text, is_quoted)| *is_quoted || !"(),.".contains(text)).map(|it| it.0).collect()
}

fn parse_assignments(sql: &str) -> Vec<(String, &str)> {
    let mut assignments = Vec::new();
    for assignment in split_list(sql, ",") {
        let (names, value) = split_before(assignment, &["="]);
        let (names, value) = (parse_names(names), value.trim_start_matches('=').trim());
        let row = strip_parentheses(value)
            .filter(|row| split_before(row, &["select", "values"]).1.is_empty());
        let values = row.map_or_else(|| vec![value; names.len()], |row| split_list(row, ","));
        assignments.extend(names.into_iter().zip(values));
    }
    assignments
}

/// Removes the clause `keyword` and the rest from the end of `sql`, and returns its content.
fn take_last_clause<'a>(sql: &mut &'a str, keyword: &str) -> &'a str {
    let clause;
    (*sql, clause) = split_before(sql, &[keyword]);
    strip_keyword(clause, keyword).unwrap_or_default()
}

impl<'a> WriteStatement<'a> {
    /// `sql` is valid, and has no comment. Returns `None` for any other kind of statement.
    pub fn parse(sql: &'a str) -> Option<Self> {
        let first = tokenize(sql).next()?.text;
        let (with_clause, rest) = split_before(sql, &["insert", "into", "update", "delete"]);
        if !has_keyword(first, &["with", "insert", "replace", "update", "delete"]) {
            return None;
        }
        let mut statement = Self { with_clause, ..Self::default() };
        let keyword = tokenize(rest).next()?.text.to_ascii_lowercase();
        let mut rest = strip_keyword(rest, &keyword)?;
        match &*keyword {
            "update" => statement.verb = Verb::Update,
            "delete" => statement.verb = Verb::Delete,
            "into" => {
                statement.with_clause = &sql[..tokenize(with_clause).last()?.offset];
                (statement.is_replace, statement.may_replace) = (true, true);
            }
            _ => {}
        }
        if let Some(clause) = strip_keyword(rest, "or") {
            statement.may_replace = strip_keyword(clause, "replace").is_some();
            statement.is_replace = keyword == "insert" && statement.may_replace;
            statement.is_ignoring = strip_keyword(clause, "ignore").is_some();
            rest = strip_keyword(clause, tokenize(clause).next()?.text)?;
        }
        rest = strip_keyword(rest, "into").or(strip_keyword(rest, "from")).unwrap_or(rest);
        if statement.verb != Verb::Insert {
            (rest, statement.limit_clause) = split_before(rest, &["order", "limit"]);
        }
        statement.result_columns = take_last_clause(&mut rest, "returning");
        if statement.verb == Verb::Insert {
            statement.parse_insert(rest);
        } else {
            statement.condition = take_last_clause(&mut rest, "where");
            statement.joined_tables = take_last_clause(&mut rest, "from");
            statement.assignments = parse_assignments(take_last_clause(&mut rest, "set"));
            statement.target = rest;
        }
        let (aliased_table, _) = split_before(statement.target, &["indexed", "not"]);
        statement.alias = parse_names(aliased_table).pop()?;
        let mut names = parse_names(split_before(aliased_table, &["as"]).0);
        (statement.table, statement.schema) = (names.pop()?, names.pop());
        let values = statement.assignments.iter().map(|(_, value)| *value);
        for clause in values.chain([statement.condition, statement.result_columns]) {
            statement.read_names.add_sql(clause);
        }
        Some(statement)
    }

    /// Parses `sql`, which is between INTO and RETURNING.
    fn parse_insert(&mut self, sql: &'a str) {
        let (header, body) = split_before(sql, &["values", "select", "with", "default"]);
        let (target, columns) = split_before(header, &["("]);
        (self.target, self.inserted_columns) = (target, parse_names(columns));
        let mut clauses = split_before(body, &["on"]).1;
        while let Some(join_condition) =
            strip_keyword(clauses, "on").filter(|it| strip_keyword(it, "conflict").is_none())
        {
            clauses = split_before(join_condition, &["on"]).1;
        }
        (self.source, self.upsert_clauses) = body.split_at(body.len() - clauses.len());
        for mut clause in split_list(clauses, "on") {
            let mut assignments = take_last_clause(&mut clause, "set");
            self.read_names.add_sql(take_last_clause(&mut assignments, "where"));
            self.assignments.extend(parse_assignments(assignments));
        }
    }

    /// Returns the expressions of each row of an INSERT whose source is only a VALUES clause.
    pub fn list_value_rows(&self) -> Option<Vec<Vec<&'a str>>> {
        let rows = split_list(strip_keyword(self.source, "values")?, ",").into_iter();
        rows.map(|row| Some(split_list(strip_parentheses(row)?, ","))).collect()
    }

    /// Returns the position in each inserted row of `column`, which has `index` in its table.
    pub fn find_position(&self, index: usize, column: &str) -> Option<usize> {
        match &self.inserted_columns[..] {
            [] => strip_keyword(self.source, "default").is_none().then_some(index),
            names => names.iter().position(|name| name.eq_ignore_ascii_case(column)),
        }
    }
}
