//! Row images of R*Tree tables, which the preupdate hook sees only as ids and opaque nodes.
//!
//! A statement that writes such a table runs twice: once, rolled back, to learn which ids it
//! touches, and once for good, between two reads of those ids.

use std::rc::Rc;

use lazypage_core::Result;
use lazypage_core::script::Value;

use crate::changes::{ChangeTracker, RowImage, TransactionWrites};
use crate::schema::{Schema, Table, quote_identifier};
use crate::session::{PreparedStatement, Session};
use crate::sqlite::ValueRef;

/// A row that a statement is about to touch.
pub struct SpatialRow {
    table: Rc<Table>,
    id: i64,
    old_values: Option<Vec<Value>>,
}

/// Returns the R*Tree rows that `statement` touches, as they are now. Changes nothing.
pub fn probe_spatial_rows(
    session: &mut Session,
    schema: &Rc<Schema>,
    statement: &PreparedStatement,
    arguments: &[&Value],
) -> Result<Vec<SpatialRow>> {
    let is_written = |table: &Rc<Table>| statement.accesses.written_tables.contains(&table.name);
    if statement.accesses.changes_schema || !schema.spatial_tables.values().any(is_written) {
        return Ok(Vec::new());
    }
    let callbacks = session.handle.callbacks.clone();
    let (random_state, rowid) =
        (callbacks.random_state.get(), session.handle.get_last_insert_rowid());
    session.run_command("SAVEPOINT lazypage_probe")?;
    let mut tracker = ChangeTracker::new(Some(schema.clone()), TransactionWrites::default());
    tracker.needs_spatial_rows = true;
    callbacks.tracker.replace(tracker);
    let result = statement.compiled.run(&session.handle, arguments, |_| Ok(()));
    let ids = callbacks.tracker.take().spatial_ids;
    match result {
        // An error of the SQL itself recurs in the second run.
        Err(failure) if failure.sql_code.is_none() || !session.handle.is_in_transaction() => {
            return Err(failure.into());
        }
        _ => {}
    }
    session.run_command("ROLLBACK TO lazypage_probe")?;
    session.run_command("RELEASE lazypage_probe")?;
    callbacks.random_state.set(random_state);
    session.handle.set_last_insert_rowid(rowid);

    let read_row = |(storage_name, id): (String, i64)| {
        let table = schema.spatial_tables[&storage_name].clone();
        Ok(SpatialRow { old_values: read_values(session, &table, id)?, table, id })
    };
    ids.into_iter().map(read_row).collect()
}

/// Reports to `tracker` those of `rows` that have changed. The others only moved between nodes.
pub fn record_spatial_changes(
    session: &mut Session,
    rows: Vec<SpatialRow>,
    tracker: &mut ChangeTracker,
) -> Result<()> {
    for SpatialRow { table, id, old_values } in rows {
        let new_values = read_values(session, &table, id)?;
        if old_values != new_values {
            let [old, new] = [&old_values, &new_values].map(|values| {
                Some(RowImage {
                    rowid: id,
                    values: values.as_ref()?.iter().map(ValueRef::from).collect(),
                })
            });
            tracker.record_change(&table, old.as_ref(), new.as_ref());
        }
    }
    Ok(())
}

/// Returns the columns after the id.
fn read_values(session: &mut Session, table: &Table, id: i64) -> Result<Option<Vec<Value>>> {
    let id_column = quote_identifier(table.rowid_alias.as_deref().unwrap_or("rowid"));
    let sql = format!("SELECT * FROM main.{} WHERE {id_column} = ?", quote_identifier(&table.name));
    let mut values = None;
    session.prepare_statement(&sql)?.compiled.run(
        &session.handle,
        &[&Value::Integer(id)],
        |row| {
            values = Some(row.iter().skip(1).map(|value| value.to_value()).collect());
            Ok(())
        },
    )?;
    Ok(values)
}
