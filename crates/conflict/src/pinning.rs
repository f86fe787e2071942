//! Builds the statements that make recorded changes literally.

use lazypage_core::script::{
    ChangeSource, RowChange, RowChangeKind, Script, Statement, Value, tokens::tokenize,
};

use super::database::quote_identifier;

/// What the replacements of an INSERT, UPDATE or DELETE keep of its SQL.
#[derive(Clone, Copy)]
pub(super) struct Syntax {
    pub kind: RowChangeKind,
    /// The keyword after OR. It also applies to the statement's triggers.
    pub conflict_action: Option<&'static str>,
    pub is_upsert: bool,
    /// Whether it has DO UPDATE.
    pub updates_on_conflict: bool,
}

impl Syntax {
    pub fn parse_sql(sql: &str) -> Option<Self> {
        let mut depth = 0;
        let outer_tokens = tokenize(sql).filter(|token| {
            depth += i32::from(token.text == "(") - i32::from(token.text == ")");
            depth == 0 && token.text != ";"
        });
        let tokens: Vec<_> = outer_tokens.collect();
        let is_keyword =
            |index: usize, word| tokens.get(index).is_some_and(|it| it.is_keyword(word));
        // The verb follows the body of the last common table expression.
        let follows_body = |index: &usize| {
            is_keyword(index - 1, ")") && !is_keyword(*index, ",") && !is_keyword(*index, "AS")
        };
        let start = if is_keyword(0, "WITH") { (1..tokens.len()).find(follows_body)? } else { 0 };
        let verbs = [
            ("INSERT", RowChangeKind::Insert),
            ("REPLACE", RowChangeKind::Insert),
            ("UPDATE", RowChangeKind::Update),
            ("DELETE", RowChangeKind::Delete),
        ];
        let (_, kind) = verbs.into_iter().find(|(verb, _)| is_keyword(start, verb))?;
        let action_index = if is_keyword(start + 1, "OR") { start + 2 } else { start };
        let mut actions = ["REPLACE", "IGNORE", "ABORT", "FAIL", "ROLLBACK"].into_iter();
        let has_action =
            |word| (0..tokens.len()).any(|it| is_keyword(it, "DO") && is_keyword(it + 1, word));
        Some(Self {
            kind,
            conflict_action: actions.find(|action| is_keyword(action_index, action)),
            is_upsert: has_action("UPDATE") || has_action("NOTHING"),
            updates_on_conflict: has_action("UPDATE"),
        })
    }

    /// Returns whether `change` is of a row that REPLACE has deleted.
    pub fn is_replaced_row(self, change: &RowChange) -> bool {
        (change.kind, change.source) == (RowChangeKind::Delete, ChangeSource::Statement)
            && self.kind != RowChangeKind::Delete
    }

    /// Returns the statement that makes `change`. It leaves an assigned rowid to the database,
    /// unless `supplies_rowid`. `condition` selects a row by its key.
    pub fn build_statement(
        self,
        change: &RowChange,
        condition: &str,
        supplies_rowid: bool,
    ) -> Statement {
        let table = quote_identifier(&change.table);
        // The row that has taken a supplied rowid is unrelated, and must not be replaced.
        let action = if supplies_rowid { Some("ABORT") } else { self.conflict_action };
        let action = action.map_or(String::new(), |action| format!(" OR {action}"));
        let key_cells = change.key.iter().map(|(name, value)| (name, value));
        let mut cells: Vec<_> = change.columns.iter().map(|(name, _, new)| (name, new)).collect();
        let sql = match change.kind {
            RowChangeKind::Update => {
                let assignments: Vec<_> =
                    cells.iter().map(|it| quote_identifier(it.0) + " = ?").collect();
                cells.extend(key_cells);
                format!("UPDATE{action} {table} SET {} WHERE {condition}", assignments.join(", "))
            }
            RowChangeKind::Delete => {
                cells = key_cells.collect();
                format!("DELETE FROM {table} WHERE {condition}")
            }
            RowChangeKind::Insert => {
                if supplies_rowid || change.assigned_rowid.is_none() {
                    cells.extend(
                        key_cells.filter(|key| change.columns.iter().all(|it| it.0 != *key.0)),
                    );
                }
                let names: Vec<_> = cells.iter().map(|(name, _)| quote_identifier(name)).collect();
                let (columns, markers) = (names.join(", "), vec!["?"; names.len()].join(", "));
                let upsert =
                    if self.is_upsert && !supplies_rowid { " ON CONFLICT DO NOTHING" } else { "" };
                match names.is_empty() {
                    true => format!("INSERT{action} INTO {table} DEFAULT VALUES"),
                    false => format!(
                        "INSERT{action} INTO {table} ({columns}) VALUES ({markers}){upsert}"
                    ),
                }
            }
        };
        let parameters = cells.into_iter().map(|(_, value)| value.clone()).collect();
        Statement { parameters, ..Statement::new(sql) }
    }
}

/// Returns a query that binds the values that `statement` of `script` bound, if they are known.
pub(super) fn build_bind_statement(statement: &Statement, script: &Script) -> Option<Statement> {
    let sample = statement.expect.as_ref()?.result.as_ref()?.sample.as_ref()?;
    let count = statement.bind.len();
    let parameters = match sample.rows.first() {
        Some(row) => row.get(..count)?.to_vec(),
        None => vec![Value::Null; count],
    };
    // A sample lacks the columns that have placeholders.
    if count == 0
        || script.write_set.has_placeholder
        || parameters.iter().any(Value::may_be_abbreviated)
    {
        return None;
    }
    let sql = format!("SELECT {}", vec!["?"; count].join(", "));
    Some(Statement { parameters, bind: statement.bind.clone(), ..Statement::new(sql) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn verb_and_conflict_clauses_are_found_outside_parentheses() {
        use RowChangeKind::*;
        for (sql, expected) in [
            ("replace into t values (1)", Some((Insert, Some("REPLACE"), false))),
            ("UPDATE OR IGNORE t SET a = replace(a, 1, 2)", Some((Update, Some("IGNORE"), false))),
            ("WITH a(n) AS (SELECT 1), b AS (SELECT 2) DELETE FROM t", Some((Delete, None, false))),
            (
                "INSERT INTO t VALUES (1) ON CONFLICT (a) DO UPDATE SET a = 2",
                Some((Insert, None, true)),
            ),
            ("WITH a AS (SELECT 1) SELECT replace(1, 2, 3)", None),
            ("DROP TABLE t", None),
        ] {
            let syntax = Syntax::parse_sql(sql);
            assert_eq!(
                syntax.map(|it| (it.kind, it.conflict_action, it.is_upsert)),
                expected,
                "{sql}"
            );
        }
    }
}
