//! Describes a refused write by row and column, with the later edits of the same values merged in.
//!
//! The recording of a write has the old and new value of each cell that it assigned. The caller
//! reads the current values with [`ConflictAnalysis::build_queries`], since that needs SQL.

mod resolution;
mod rewrite;

use std::{fmt, str::FromStr};

use lazypage_core::{
    Digest, Error, Lsn, Result, TransactionId, bail, error,
    script::{
        Conflict, ConflictKind, RowChange, RowChangeKind, Rows, Script, Statement, Value,
        tokens::tokenize,
    },
};
pub use resolution::Resolution;
use serde::Serialize;

use crate::{
    EntryState, OutboxEntry, ReplicaState, dependencies::find_native_rowid,
    entry::is_rowid_collision,
};

/// One value that this device and another one have both changed.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ColumnConflict {
    /// The column's name.
    pub name: String,
    /// What this device saw before its first edit. NULL if it inserted the row.
    pub base: Value,
    /// Its latest edit. NULL if it deleted the row.
    pub mine: Value,
    /// The current value. NULL if the row is deleted.
    pub theirs: Value,
}

/// One row that this device and another one have both changed.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct RowConflict {
    /// The table's name.
    pub table: String,
    /// The primary key, or the rowid, by column name.
    pub key: Vec<(String, Value)>,
    /// Whether this device's latest edit deletes the row.
    pub is_deleted_by_me: bool,
    /// Whether the row no longer exists.
    pub is_deleted_by_them: bool,
    /// The columns that conflict. For a row that no longer exists, all that this device assigned.
    pub columns: Vec<ColumnConflict>,
}

/// Identifies a conflict with the values that it showed. `to_string` and `parse` convert to and
/// from its text form.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ConflictToken {
    transaction_id: TransactionId,
    rows_digest: Digest,
}

impl ConflictToken {
    /// Returns the id of the refused write.
    pub fn get_transaction_id(&self) -> TransactionId {
        self.transaction_id
    }
}

impl fmt::Display for ConflictToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.transaction_id, self.rows_digest)
    }
}

impl FromStr for ConflictToken {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parts = text.trim().split_once('.');
        let parts = parts.and_then(|(id, digest)| Some((id.parse().ok()?, digest.parse().ok()?)));
        let (transaction_id, rows_digest) =
            parts.ok_or_else(|| error!(InvalidArgument, "{text:?} is not a conflict token"))?;
        Ok(Self { transaction_id, rows_digest })
    }
}

/// A refused write, and what it conflicts with.
#[derive(Clone, Debug, PartialEq)]
pub struct WriteConflict {
    /// Pass it to `resolve_conflict`.
    pub token: ConflictToken,
    /// The id of the refused write.
    pub transaction_id: TransactionId,
    /// Why the server refused it.
    pub error: Error,
    /// It is empty if the cause is not a value that the write assigns, but for example a read or
    /// a constraint.
    pub rows: Vec<RowConflict>,
    /// The writes that wait for its resolution, in order.
    pub blocked_ids: Vec<TransactionId>,
}

/// One row that the refused write changes, with every cell that it assigns.
struct EditedRow {
    is_inserted: bool,
    /// `theirs` is not set yet.
    row: RowConflict,
}

/// The edits of one refused write, and of those that it blocks.
pub struct ConflictAnalysis {
    transaction_id: TransactionId,
    error: Error,
    blocked_ids: Vec<TransactionId>,
    rows: Vec<EditedRow>,
    /// Without its expectation, and with the rows that it returned on the device.
    failed_query: Option<Statement>,
    expected_rows: Option<Rows>,
    /// Whether any of the writes deletes a row, which may cascade to rows that are not shown.
    has_delete: bool,
    /// That of the replica's snapshot.
    lsn: Option<Lsn>,
}

fn quote_identifier(name: &str) -> String {
    // Unlike a double-quoted name, this one is an error if the column has been dropped.
    format!("`{}`", name.replace('`', "``"))
}

/// Returns the condition that `columns` have the next parameters, whatever their collations.
fn format_condition<'a>(key: &[(String, Value)], columns: impl Iterator<Item = &'a str>) -> String {
    let key_terms = key.iter().map(|(name, _)| format!("{} = ?", quote_identifier(name)));
    let terms = columns.map(|name| format!("{} IS ? COLLATE BINARY", quote_identifier(name)));
    key_terms.chain(terms).collect::<Vec<_>>().join(" AND ")
}

impl RowConflict {
    fn is_changed_by(&self, change: &RowChange) -> bool {
        self.table == change.table && self.key == change.key
    }

    fn find_column(&self, name: &str) -> Option<&ColumnConflict> {
        self.columns.iter().find(|column| column.name == name)
    }
}

impl ConflictAnalysis {
    /// Merges `change`. Only the refused write itself adds rows and columns.
    fn add_change(&mut self, change: RowChange, is_refused_write: bool) {
        self.has_delete |= change.kind == RowChangeKind::Delete;
        let position = self.rows.iter().position(|edited| edited.row.is_changed_by(&change));
        if position.is_none() {
            if !is_refused_write {
                return;
            }
            let row = RowConflict {
                table: change.table,
                key: change.key,
                is_deleted_by_me: false,
                is_deleted_by_them: false,
                columns: Vec::new(),
            };
            self.rows.push(EditedRow { is_inserted: change.kind == RowChangeKind::Insert, row });
        }
        let position = position.unwrap_or(self.rows.len() - 1);
        let EditedRow { is_inserted, row } = &mut self.rows[position];
        row.is_deleted_by_me = change.kind == RowChangeKind::Delete;
        for (name, old, new) in change.columns {
            match row.columns.iter_mut().find(|column| column.name == name) {
                Some(column) => column.mine = new,
                None if is_refused_write => {
                    let base = if *is_inserted { Value::Null } else { old };
                    row.columns.push(ColumnConflict { name, base, mine: new, theirs: Value::Null });
                }
                None => {}
            }
        }
    }

    /// Returns one query for each edited row, which returns its current values or no row. The query
    /// whose result has caused the refusal follows them, if there is one.
    pub fn build_queries(&self) -> Vec<Statement> {
        let build_query = |EditedRow { row, .. }: &EditedRow| {
            let columns = row.columns.iter().map(|column| quote_identifier(&column.name));
            let columns = columns.chain(["1".to_owned()]).collect::<Vec<_>>().join(", ");
            let condition = format_condition(&row.key, [].into_iter());
            let sql =
                format!("SELECT {columns} FROM {} WHERE {condition}", quote_identifier(&row.table));
            let parameters = row.key.iter().map(|(_, value)| value.clone()).collect();
            Statement { parameters, ..Statement::new(sql) }
        };
        self.rows.iter().map(build_query).chain(self.failed_query.clone()).collect()
    }

    /// Returns the conflict. `results` are those of [`Self::build_queries`].
    pub fn describe_conflict(self, mut results: Vec<Rows>) -> WriteConflict {
        let Self {
            transaction_id, mut error, blocked_ids, rows, failed_query, expected_rows, ..
        } = self;
        let query_result = results.pop_if(|_| failed_query.is_some());
        let is_replaced = |row: &RowConflict| match (error.conflict.as_deref(), &row.key[..]) {
            (Some(cause), [(_, Value::Integer(rowid))]) => {
                cause.reused_rowids.is_listed(&row.table, *rowid)
            }
            _ => false,
        };
        let rows = rows.into_iter().zip(results).filter_map(|(edited, mut result)| {
            let EditedRow { is_inserted, mut row } = edited;
            let Some(values) = result.rows.pop().filter(|_| is_inserted || !is_replaced(&row))
            else {
                row.is_deleted_by_them = true;
                return (!is_inserted).then_some(row);
            };
            row.columns.iter_mut().zip(values).for_each(|(column, value)| column.theirs = value);
            row.columns.retain(|it| it.theirs != *if is_inserted { &it.mine } else { &it.base });
            (is_inserted || !row.columns.is_empty()).then_some(row)
        });
        let rows: Vec<RowConflict> = rows.collect();
        // The values do not cover what such a resolution changes, so only their snapshot does.
        let needs_snapshot = self.has_delete || (rows.is_empty() && query_result.is_none());
        let lsn = self.lsn.filter(|_| needs_snapshot);
        // The counters of a result depend on the connection that read it.
        let query_rows = query_result.as_ref().map(|result| (&result.columns, &result.rows));
        let shown = postcard::to_stdvec(&(&rows, query_rows, lsn)).unwrap_or_default();
        let rows_digest = Digest::hash_bytes(&shown);
        if let Some((found, cause)) = query_result.zip(error.conflict.as_deref()) {
            let mut cause = Conflict { found, ..cause.clone() };
            cause.set_expected(expected_rows.unwrap_or_default());
            error = Error::from(cause).with_transaction_id(transaction_id);
        }
        let token = ConflictToken { transaction_id, rows_digest };
        WriteConflict { token, transaction_id, error, rows, blocked_ids }
    }
}

/// Returns the query of `script` whose changed result is the cause of `error`, if it can run by itself.
fn find_failed_query<'a>(script: &'a Script, error: &Error) -> Option<&'a Statement> {
    let cause = error.conflict.as_deref()?;
    let index = cause.statement_index as usize;
    match cause.kind {
        ConflictKind::ReadTokenChanged => {
            Some(&script.based_on.as_ref()?.queries.get(index)?.statement)
        }
        ConflictKind::ResultChanged => {
            let is_independent =
                script.statements.get(..index)?.iter().all(|it| it.bind.is_empty());
            script.statements.get(index).filter(|query| is_independent && is_query(query))
        }
        _ => None,
    }
}

/// Returns whether the recorded `statement` is a SELECT.
fn is_query(statement: &Statement) -> bool {
    let writes = ["INSERT", "UPDATE", "DELETE", "RETURNING"];
    statement.expect.as_ref().is_some_and(|it| it.result.is_some() && it.tables.is_empty())
        && !tokenize(&statement.sql).any(|token| writes.iter().any(|it| token.is_keyword(it)))
}

/// Removes from each update the unchanged columns that its statement does not name. A recording
/// also lists those that a trigger assigns.
fn remove_unassigned_columns(script: &mut Script) {
    let changes = script.write_set.row_changes.iter_mut();
    for change in changes.filter(|change| change.kind == RowChangeKind::Update) {
        let statement = script.statements.get(change.statement_index as usize);
        let sql = statement.map_or("", |statement| &statement.sql);
        let is_named = |name: &str| {
            let mut words = tokenize(sql).map(|it| it.text.trim_matches(['"', '`', '[', ']']));
            words.any(|word| word.eq_ignore_ascii_case(name))
        };
        change.columns.retain(|(name, old, new)| old != new || is_named(name));
    }
}

impl ReplicaState {
    /// Returns the error of `entry` if it is refused, and does not wait for another failed entry.
    fn find_conflict_error<'a>(&self, entry: &'a OutboxEntry) -> Option<&'a Error> {
        let EntryState::Refused { error, .. } = &entry.state else { return None };
        let mut requirements = self.iterate_requirements(entry);
        let is_waiting = entry.is_blocked() && requirements.any(|it| it.get_error().is_some());
        (!is_waiting).then_some(error)
    }

    /// Returns the refused writes that the application can resolve now, in order.
    pub fn list_conflict_ids(&self) -> Vec<TransactionId> {
        let failed = self.iterate_failed_entries();
        failed
            .filter(|it| self.find_conflict_error(it).is_some())
            .map(OutboxEntry::get_id)
            .collect()
    }

    /// Collects the edits of the refused write `id`.
    pub fn analyze_conflict(&self, id: TransactionId) -> Result<ConflictAnalysis> {
        let Some(error) = self.find_conflict_error(self.get_entry(id)?) else {
            bail!(InvalidArgument, "write {id} has no conflict");
        };
        let blocked_ids = self.list_blocked_ids(id);
        let mut analysis = ConflictAnalysis {
            transaction_id: id,
            error: error.clone(),
            blocked_ids: blocked_ids.clone(),
            rows: Vec::new(),
            failed_query: None,
            expected_rows: None,
            has_delete: false,
            lsn: self.get_lsn(),
        };
        // The row that has taken a rowid is not another version of this device's row.
        for write_id in [id].into_iter().chain(blocked_ids).filter(|_| !is_rowid_collision(error)) {
            let script = self.load_script_skeleton(self.get_entry(write_id)?)?;
            let mut script = script.unwrap_or_default();
            remove_unassigned_columns(&mut script);
            if let Some(query) = find_failed_query(&script, error).filter(|_| write_id == id) {
                let result = query.expect.as_ref().and_then(|it| it.result.as_ref());
                analysis.expected_rows = result.and_then(|it| it.sample.as_deref()).cloned();
                let mut query = Statement { expect: None, bind: Vec::new(), ..query.clone() };
                query.named_parameters.extend_from_slice(&script.parameters);
                analysis.failed_query = Some(query);
            }
            let changes = script.write_set.row_changes.iter();
            for change in changes.filter(|change| find_native_rowid(&script, change).is_none()) {
                analysis.add_change(change.clone(), write_id == id);
            }
        }
        Ok(analysis)
    }
}
