//! A recorded script, with its changes by statement.
//!
//! Invariant: a list of changes counts as complete only if the recording says so.

use std::collections::BTreeMap;

use lazypage_core::{
    ErrorKind, Result, TransactionId, count_message_bytes,
    script::{
        AssignedRowid, ChangeSource, RowChange, RowChangeKind, Script, Statement, StatementRecord,
        TableExpectation, Value, is_placeholder, tokens::tokenize,
    },
    wire::LARGE_PARAMETER_BYTES,
};
use lazypage_replica::find_native_rowid;

use super::{
    database::Scratch,
    encode_value,
    pinning::{Syntax, build_bind_statement},
};

/// The table name in the expectation of a schema change.
pub(super) const CATALOG_NAME: &str = "sqlite_schema";

/// What one statement did in one run.
pub(super) struct StatementChanges {
    /// In order.
    pub changes: Vec<RowChange>,
    pub record: StatementRecord,
    /// Absent unless it is an INSERT, UPDATE or DELETE.
    pub syntax: Option<Syntax>,
    /// Whether one statement for each of its primary changes can replace it.
    pub is_pinnable: bool,
}

impl StatementChanges {
    pub fn iterate_primary(&self) -> impl Iterator<Item = &RowChange> {
        self.changes.iter().filter(|change| change.source.is_primary())
    }

    /// Returns whether it has changed no row through a view or in a virtual table.
    pub fn is_direct(&self) -> bool {
        self.iterate_primary().all(|change| change.source == ChangeSource::Statement)
    }
}

pub(super) struct Recording {
    pub script: Script,
    /// One for each statement of `script`.
    pub statements: Vec<StatementChanges>,
    /// The index of the statement that creates each table.
    created_tables: BTreeMap<String, usize>,
}

pub(super) fn iterate_tables(statement: &Statement) -> impl Iterator<Item = &TableExpectation> {
    statement.expect.iter().flat_map(|expectation| &expectation.tables)
}

/// Iterates over the expectations of the tables whose rows `statements` change.
pub(super) fn iterate_row_tables(
    statements: &[Statement],
) -> impl Iterator<Item = &TableExpectation> {
    statements.iter().flat_map(|it| iterate_tables(it).take_while(|it| it.table != CATALOG_NAME))
}

/// Iterates over the tables whose rows a schema change has dropped or copied.
pub(super) fn iterate_ddl_tables(statement: &Statement) -> impl Iterator<Item = &TableExpectation> {
    iterate_tables(statement).skip_while(|it| it.table != CATALOG_NAME).skip(1)
}

fn find_created_table(statement: &Statement) -> Option<String> {
    let catalog = iterate_tables(statement).find(|it| it.table == CATALOG_NAME)?;
    let is_creation = tokenize(&statement.sql).next()?.is_keyword("CREATE");
    catalog.sample.as_ref()?.rows.iter().find_map(|row| match &row[..] {
        [_, Value::Text(kind), Value::Text(name), ..] if is_creation && kind == "table" => {
            Some(name.clone())
        }
        _ => None,
    })
}

/// Takes the values of an insert that release 0.2.0 recorded without them from the sample of its
/// `statement`, if that has them whole.
fn restore_inserted_values(change: &mut RowChange, statement: &Statement) -> Option<()> {
    let [(_, key @ Value::Integer(rowid))] = &change.key[..] else { return None };
    let sample = iterate_tables(statement).find(|it| it.table == change.table)?.sample.as_ref()?;
    let row = sample.rows.iter().find(|row| row.starts_with(&["inserted".into(), key.clone()]))?;
    (!row.iter().any(Value::may_be_abbreviated)).then(|| {
        let cells = sample.columns.iter().zip(row).skip(2);
        change.columns = cells.map(|(name, it)| (name.clone(), Value::Null, it.clone())).collect();
        change.assigned_rowid = Some(AssignedRowid { row_index: 0, rowid: *rowid });
    })
}

fn has_name(sql: &str, name: &str) -> bool {
    let mut words = tokenize(sql).map(|it| it.text.trim_matches(['"', '`', '[', ']']));
    words.any(|word| word.eq_ignore_ascii_case(name))
}

/// Removes the unchanged columns that `sql` does not name. A recording also lists those that a
/// trigger assigns.
fn remove_unassigned_columns(change: &mut RowChange, sql: &str) {
    change.columns.retain(|(name, old, new)| old != new || has_name(sql, name));
}

/// Removes from the inserts of `script` the columns that have been dropped or renamed since, if the
/// statement has left them NULL or to their defaults.
fn remove_dropped_columns(scratch: &mut Scratch, script: &mut Script) -> Result<()> {
    let (mut tables, mut dropped_names) = (BTreeMap::new(), BTreeMap::new());
    let inserts = script.write_set.row_changes.iter_mut();
    for change in inserts.filter(|change| change.kind == RowChangeKind::Insert) {
        let Some(Statement { sql, .. }) = script.statements.get(change.statement_index as usize)
        else {
            continue;
        };
        if !tables.contains_key(&change.table) {
            let names = match scratch.list_columns(&change.table) {
                Err(error) if error.kind == ErrorKind::NotResident => return Ok(()),
                names => names?,
            };
            tables.insert(change.table.clone(), names);
        }
        let names: &[String] = &tables[&change.table];
        let (dropped, has_column_list) =
            dropped_names.entry(change.statement_index).or_insert_with(|| {
                let is_dropped = |name: &String| {
                    !names.is_empty()
                        && names.iter().all(|it| !it.eq_ignore_ascii_case(name))
                        && !has_name(sql, name)
                };
                let tokens = tokenize(sql).skip_while(|token| !token.is_keyword("INTO"));
                let mut head = tokens.take_while(|it| {
                    !["VALUES", "SELECT", "WITH"].iter().any(|word| it.is_keyword(word))
                });
                let dropped = change.columns.iter().map(|cell| cell.0.clone()).filter(is_dropped);
                (Vec::from_iter(dropped), head.any(|it| it.text == "(" || it.is_keyword("DEFAULT")))
            });
        change.columns.retain(|(name, _, new)| {
            !(dropped.contains(name) && (*has_column_list || *new == Value::Null))
        });
    }
    Ok(())
}

/// Puts the large `parameters` back into `change`. Returns whether it has found all of them.
fn restore_parameters(change: &mut RowChange, parameters: &BTreeMap<Vec<u8>, &Value>) -> bool {
    let mut missing_count = i32::from(std::mem::take(&mut change.abbreviated_parameter_count));
    if missing_count == 0 {
        return true;
    }
    for (_, _, new) in change.columns.iter_mut().filter(|it| it.2.may_be_abbreviated()) {
        if let Some(parameter) = parameters.get(&encode_value(new)) {
            (*new, missing_count) = (Value::clone(parameter), missing_count - 1);
        }
    }
    missing_count == 0
}

/// Appends `change`. A full-text table reports an update as a delete and an insert.
fn append_change(changes: &mut Vec<RowChange>, change: RowChange) {
    let is_same_document = |last: &&mut RowChange| {
        (last.kind, change.kind) == (RowChangeKind::Delete, RowChangeKind::Insert)
            && change.source == ChangeSource::VirtualTable
            && (&last.table, &last.key) == (&change.table, &change.key)
    };
    match changes.last_mut().filter(is_same_document) {
        Some(last) => {
            last.kind = RowChangeKind::Update;
            last.columns.iter_mut().zip(change.columns).for_each(|(cell, new)| cell.2 = new.2);
        }
        None => changes.push(change),
    }
}

/// Release 0.2.0 recorded the integral default of an added REAL column as an integer.
fn apply_real_affinity(scratch: &mut Scratch, script: &mut Script) -> Result<()> {
    let mut real_columns = BTreeMap::new();
    let mut convert_value = |table: &String, column: &String, value: &mut Value| -> Result<()> {
        let Value::Integer(integer) = *value else { return Ok(()) };
        if !real_columns.contains_key(table) {
            real_columns.insert(table.clone(), scratch.list_real_columns(table)?);
        }
        if real_columns[table].contains(column) {
            *value = Value::Real(integer as f64);
        }
        Ok(())
    };
    for RowChange { table, columns, .. } in &mut script.write_set.row_changes {
        columns.iter_mut().try_for_each(|(column, old, _)| convert_value(table, column, old))?;
    }
    let expectations = script.statements.iter_mut().flat_map(|it| &mut it.expect);
    for TableExpectation { table, sample, .. } in expectations.flat_map(|it| &mut it.tables) {
        let Some(sample) = sample.as_deref_mut() else { continue };
        for row in &mut sample.rows {
            let mut cells = sample.columns.iter().zip(row);
            cells.try_for_each(|(column, value)| convert_value(table, column, value))?;
        }
    }
    Ok(())
}

impl Recording {
    /// Returns the recording of the outbox entry `id`.
    pub fn load(scratch: &mut Scratch, id: TransactionId) -> Result<Self> {
        let mut script = scratch.database.load_script(id)?;
        if script.write_set.details.statements.is_empty() {
            apply_real_affinity(scratch, &mut script)?;
        }
        // A write that changes the schema itself may add a column before its insert.
        if script.write_set.has_all_row_changes {
            remove_dropped_columns(scratch, &mut script)?;
        }
        Ok(Self::new(script))
    }

    pub fn new(script: Script) -> Self {
        let is_large = |value: &&Value| 2 * count_message_bytes(value) >= LARGE_PARAMETER_BYTES;
        let parameters = script.iterate_parameters().filter(is_large);
        let parameters = parameters.map(|it| (encode_value(&it.to_abbreviated()), it)).collect();
        let mut changes: Vec<_> = script.write_set.iterate_changes().cloned().collect();
        changes.sort_by_key(|change| (change.statement_index, change.ordinal));
        let changes = (0..).zip(changes).map(|(ordinal, change)| RowChange { ordinal, ..change });
        let (mut all_changes, mut statements) = (changes.peekable(), Vec::new());
        for (index, statement) in script.statements.iter().enumerate() {
            let stored_record = script.write_set.details.statements.get(index);
            let (mut changes, mut is_pinnable) = (Vec::new(), true);
            while let Some(mut change) =
                all_changes.next_if(|it| it.statement_index as usize == index)
            {
                is_pinnable &= restore_parameters(&mut change, &parameters);
                if (change.kind, change.source) == (RowChangeKind::Update, ChangeSource::Statement)
                {
                    remove_unassigned_columns(&mut change, &statement.sql);
                }
                if stored_record.is_none()
                    && change.kind == RowChangeKind::Insert
                    && change.columns.is_empty()
                {
                    restore_inserted_values(&mut change, statement);
                }
                // Release 0.2.0 did not record whether SQLite or the statement chose this rowid.
                if let (None, Some(rowid)) = (stored_record, find_native_rowid(&script, &change)) {
                    change.assigned_rowid = Some(AssignedRowid { row_index: 0, rowid });
                    is_pinnable = false;
                }
                // No statement may name a placeholder.
                is_pinnable &= change.kind == RowChangeKind::Insert
                    || !matches!(change.key[..], [(_, Value::Integer(it))] if is_placeholder(it));
                append_change(&mut changes, change);
            }
            let mut record = stored_record.copied().unwrap_or_else(|| {
                let has_values =
                    |it: &RowChange| it.kind != RowChangeKind::Insert || !it.columns.is_empty();
                let has_primary_changes = !changes.is_empty() && changes.iter().all(has_values);
                StatementRecord { has_primary_changes, ..StatementRecord::default() }
            });
            if statement.expect.as_ref().is_some_and(|it| it.tables.is_empty() && !it.is_partial) {
                (record.has_primary_changes, record.has_secondary_changes) = (true, true);
            }
            let syntax = Syntax::parse_sql(&statement.sql);
            is_pinnable &= record.has_primary_changes
                && syntax.is_some()
                && (statement.bind.is_empty()
                    || build_bind_statement(statement, &script).is_some());
            statements.push(StatementChanges { changes, record, syntax, is_pinnable });
        }
        let created_tables = script.statements.iter().enumerate().rev();
        let created_tables = created_tables
            .filter_map(|(index, it)| Some((find_created_table(it)?, index)))
            .collect();
        Self { script, statements, created_tables }
    }

    /// Returns whether a statement before `index` has created `table`.
    pub fn has_created_table(&self, table: &str, index: usize) -> bool {
        self.created_tables.get(table).is_some_and(|created_index| *created_index < index)
    }

    pub fn has_all_changes(&self) -> bool {
        self.statements
            .iter()
            .all(|it| it.record.has_primary_changes && it.record.has_secondary_changes)
    }

    pub fn iterate_changes(&self) -> impl Iterator<Item = &RowChange> {
        self.statements.iter().flat_map(|statement| &statement.changes)
    }
}

/// Returns whether the recorded `statement` is a SELECT.
pub(super) fn is_query(statement: &Statement) -> bool {
    let first = tokenize(&statement.sql).next();
    first.is_some_and(|first| ["SELECT", "WITH", "VALUES"].iter().any(|it| first.is_keyword(it)))
        && Syntax::parse_sql(&statement.sql).is_none()
}
