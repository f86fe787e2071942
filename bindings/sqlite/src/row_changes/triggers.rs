//! Keeps a retry from skipping a trigger that was created after the COMMIT.
//!
//! If the COMMIT can have fired no trigger, its script runs with triggers. Otherwise its rows include
//! their effects, so it runs without them, and a guard refuses it if it would skip another one.

use lazypage_client::{Replica, Statement, Value};
use lazypage_core::Result;
use lazypage_core::script::RowChangeKind;
use lazypage_core::script::tokens::tokenize;
use serde_json::json;

use super::Commit;
use crate::bound_sql::normalize_sql;
use crate::words::{Names, has_keyword, split_before, split_list, strip_keyword};
use crate::write_statement::{Verb, WriteStatement};

/// Selects the triggers that may fire for `?1`, a JSON array of tables, each with a keyword.
const TRIGGERS_SQL: &str = "FROM sqlite_schema AS item, json_each(?1) AS change \
    WHERE item.type = 'trigger' AND item.tbl_name = (change.value ->> 0) COLLATE NOCASE \
    AND instr(upper(item.sql), change.value ->> 1)";

/// Returns a guard against new triggers of `changes`, and whether those have a trigger now.
/// `changes` has a table's name with INSERT, UPDATE or DELETE for each way in which it has changed.
pub fn build_trigger_guard(
    replica: &Replica,
    changes: &[(&str, &str)],
) -> Result<(Statement, bool)> {
    let changes = Value::from(json!(changes).to_string());
    let sql =
        format!("SELECT json_group_array(DISTINCT hex(item.sql)) {TRIGGERS_SQL} HAVING count(*)");
    let known_triggers = replica.query_catalog(&sql, std::slice::from_ref(&changes))?;
    let sql = format!(
        "SELECT 1 WHERE NOT EXISTS (SELECT 1 {TRIGGERS_SQL} \
         AND hex(item.sql) NOT IN (SELECT value FROM json_each(?2)))"
    );
    let guard = Statement {
        parameters: vec![changes, known_triggers.concat().pop().unwrap_or_else(|| "[]".into())],
        bind: vec!["has_no_new_trigger".into()],
        ..Statement::new(sql)
    };
    Ok((guard, !known_triggers.is_empty()))
}

pub fn may_have_fired_temporary_trigger(commit: &Commit) -> bool {
    let is_temporary = |name: &str| {
        !commit.schema.trigger_names.iter().any(|other| other == name)
            || commit.temporary_view_names.contains(name)
    };
    commit.log.may_have_untraced_trigger
        || commit.log.trigger_names.iter().any(|name| is_temporary(name))
}

pub fn get_keyword(kind: RowChangeKind) -> &'static str {
    match kind {
        RowChangeKind::Insert => "INSERT",
        RowChangeKind::Update => "UPDATE",
        RowChangeKind::Delete => "DELETE",
    }
}

/// Iterates over the table of `write`, with the keyword of each way in which it can change that.
pub fn iterate_change_kinds<'a>(
    write: &'a WriteStatement<'a>,
) -> impl Iterator<Item = (&'a str, &'static str)> {
    let kinds = [
        ("INSERT", write.verb == Verb::Insert),
        ("UPDATE", !write.assignments.is_empty()),
        ("DELETE", write.verb == Verb::Delete),
    ];
    kinds.into_iter().filter(|it| it.1).map(|it| (&*write.table, it.0))
}

/// Returns whether a statement with `keyword` can fire the trigger that `sql` creates.
pub fn is_fired_by(sql: &str, keyword: &str) -> bool {
    has_keyword(split_before(sql, &["on"]).0, &[keyword])
}

/// Returns the columns of `old` and `new` that the trigger `sql` names. Also returns its WHEN clause
/// and its statements, with a parameter for each such column.
pub fn split_trigger(sql: &str) -> (Names, Vec<String>) {
    let (mut names, mut text, mut end) = (Names::default(), String::new(), 0);
    for [row, dot, column] in Vec::from_iter(tokenize(sql)).array_windows() {
        if has_keyword(row.text, &["old", "new"]) && dot.text == "." && row.offset >= end {
            names.add_sql(column.text);
            text.extend([&sql[end..row.offset], "?"]);
            end = column.offset + column.text.len();
        }
    }
    text += &sql[end..];
    let (header, body) = split_before(&text, &["begin"]);
    let statements = split_list(strip_keyword(body, "begin").unwrap_or_default(), ";");
    let condition = split_before(header, &["when"]).1;
    (names, statements.into_iter().chain([condition]).map(normalize_sql).collect())
}
