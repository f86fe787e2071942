//! What the hooks do not show of the rows of R*Tree and contentless FTS5 tables.
//!
//! The preupdate hook sees an R*Tree only as ids and opaque nodes. A statement that writes one runs
//! twice: once, rolled back, to learn which ids it touches, and once for good, between two reads
//! of those ids.

use std::rc::Rc;

use lazypage_core::Result;
use lazypage_core::script::Value;
use lazypage_patched_sqlite::{RowObserver, ValueRef, VirtualUpdate};
use lazypage_sqlite_format::quote_identifier;

use crate::row_event::{RowEvent, RowImage};
use crate::schema::Table;
use crate::session::Session;
use crate::statement::Step;

/// The row of an FTS5 table's `_data` that lists its segments, and counts its writes.
pub const STRUCTURE_ROWID: i64 = 10;

/// A row that a statement is about to touch.
pub struct SpatialRow {
    table: Rc<Table>,
    id: i64,
    old_values: Option<Vec<Value>>,
}

/// Returns the R*Tree rows that `step` touches, as they are now. Changes nothing.
pub fn probe_spatial_rows(
    session: &mut Session,
    step: &Step<'_>,
    arguments: &[&Value],
) -> Result<Vec<SpatialRow>> {
    let (Some(schema), accesses) = (&step.schema, &step.prepared.accesses) else {
        return Ok(Vec::new());
    };
    let is_written = |table: &Rc<Table>| accesses.written_tables.contains(&table.name);
    if accesses.changes_schema
        || !schema.spatial_tables.values().any(is_written)
        || !session.tracker.borrow().needs_values()
    {
        return Ok(Vec::new());
    }
    let callbacks = session.handle.callbacks.clone();
    let (random_state, counters) = (callbacks.random_state.get(), session.handle.get_counters());
    let surplus_positions = session.tracker.borrow().rowids.save_surplus_positions();
    let tracker = session.tracker.clone();
    let replace_ids = |ids| {
        let mut tracker = tracker.borrow_mut();
        std::mem::replace(&mut tracker.statement.as_mut()?.spatial_ids, ids)
    };
    session.run_command("SAVEPOINT lazypage_probe")?;
    replace_ids(Some(Default::default()));
    let result = step.prepared.compiled.run(&session.handle, arguments, |_| Ok(()));
    let ids = replace_ids(None).unwrap_or_default();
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
    session.tracker.borrow_mut().rowids.restart_statement(surplus_positions);
    session.handle.set_counters(counters);

    let read_row = |(storage_name, id): (String, i64)| {
        let table = schema.spatial_tables[&storage_name].clone();
        Ok(SpatialRow { old_values: read_values(session, &table, id)?, table, id })
    };
    ids.into_iter().map(read_row).collect()
}

/// Reports those of `rows` that were written. The others only moved between nodes.
pub fn record_spatial_changes(
    session: &mut Session,
    step: &Step<'_>,
    rows: Vec<SpatialRow>,
) -> Result<()> {
    for SpatialRow { table, id, old_values } in rows {
        let new_values = read_values(session, &table, id)?;
        let is_assigned = (session.tracker.borrow().statement.as_ref())
            .is_some_and(|statement| statement.virtual_inputs.has_named_row(&table.name, id));
        if old_values != new_values
            || (is_assigned && old_values.is_some() && !step.uses_version2_rules())
        {
            let [old, new] = [&old_values, &new_values].map(|values| {
                Some(RowImage {
                    rowid: id,
                    values: values.as_ref()?.iter().map(ValueRef::from).collect(),
                })
            });
            let event = RowEvent {
                table: &table,
                old,
                new,
                is_direct: false,
                is_from_outermost_trigger: false,
                assigned_columns: None,
            };
            session.tracker.borrow_mut().record_change(event)?;
        }
    }
    Ok(())
}

/// Compares the version of each contentless table that the running statement gave a command.
///
/// The `delete` command takes a document's old values from the application, and the table cannot
/// tell whether they are current. Any other write to the table is therefore a conflict.
pub fn digest_index_versions(session: &mut Session) -> Result<()> {
    let names = (session.tracker.borrow_mut().statement.as_mut())
        .map(|statement| std::mem::take(&mut statement.unverified_tables));
    for table in names.iter().flatten() {
        let shadow = quote_identifier(&format!("{table}_data"));
        let sql = format!("SELECT block FROM main.{shadow} WHERE id = {STRUCTURE_ROWID}");
        for version in session.handle.query_rows(&sql)?.concat() {
            let arguments = vec![ValueRef::Text(b"(version)"), ValueRef::from(&version)];
            let update = VirtualUpdate { table, arguments, is_direct: false, is_replace: false };
            session.tracker.borrow_mut().observe_virtual_update(update)?;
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
