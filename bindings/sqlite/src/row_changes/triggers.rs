//! Keeps a retry from skipping a trigger that was created after the COMMIT.
//!
//! If the COMMIT can have fired no trigger, its script runs with triggers. Otherwise its rows include
//! their effects, so it runs without them, and a guard refuses it if it would skip another one.

use lazypage_client::{Replica, Statement, Value};
use lazypage_core::Result;
use serde_json::json;

/// Selects the triggers that may fire for `?1`, a JSON array of tables, each with a keyword.
const TRIGGERS_SQL: &str = "FROM sqlite_schema AS item, json_each(?1) AS change \
    WHERE item.type = 'trigger' AND item.tbl_name = (change.value ->> 0) COLLATE NOCASE \
    AND instr(upper(item.sql), change.value ->> 1)";

/// Returns the guard for a script without triggers, or `None` if the script can run with them.
/// `changes` has a table's name with INSERT, UPDATE or DELETE for each way in which it has changed.
pub fn build_trigger_guard(
    replica: &Replica,
    changes: &[(&str, &str)],
) -> Result<Option<Statement>> {
    let changes = Value::from(json!(changes).to_string());
    let sql =
        format!("SELECT json_group_array(DISTINCT hex(item.sql)) {TRIGGERS_SQL} HAVING count(*)");
    let known_triggers = replica.query(&sql, std::slice::from_ref(&changes))?.rows.rows;
    let sql = format!(
        "SELECT 1 WHERE NOT EXISTS (SELECT 1 {TRIGGERS_SQL} \
         AND hex(item.sql) NOT IN (SELECT value FROM json_each(?2)))"
    );
    Ok(known_triggers.concat().pop().map(|known_triggers| Statement {
        parameters: vec![changes, known_triggers],
        bind: vec!["has_no_new_trigger".into()],
        ..Statement::new(sql)
    }))
}
