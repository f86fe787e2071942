//! Turns stored records into changes of rows.

use std::{collections::HashMap, sync::Arc};

use lazypage_core::{
    Lsn, Result, TransactionId, VolumeId, error,
    format::encode_value,
    script::Value,
    wire::{
        CommitInfo, CommitKind, FeedBatch, Omission, SchemaChange, StoredCommit, StoredRecords,
        TableRecords,
    },
};

use super::layout::TableLayout;

/// The cache of layouts is emptied at this size.
const MAX_LAYOUT_COUNT: usize = 4096;

/// Column names and values, in the order of the table's definition.
pub type Row = Vec<(Arc<str>, Value)>;

/// One commit of the feed.
#[derive(Clone, Debug, PartialEq)]
pub struct FeedCommit {
    /// The name of the volume.
    pub volume: String,
    /// Differs between volumes that have had the same name.
    pub volume_id: VolumeId,
    /// The snapshot that the commit made.
    pub lsn: Lsn,
    /// Unix time on the leader.
    pub time_ms: u64,
    /// The device named in the writer's token.
    pub device: String,
    /// The id of the write.
    pub transaction_id: TransactionId,
    /// How the snapshot was made.
    pub kind: CommitKind,
    /// If it is present, no change is listed. Export the snapshot instead.
    pub omission: Option<Omission>,
    /// Apply these first, in order. The rows of a dropped table are not listed as deleted.
    pub schema_changes: Vec<SchemaChange>,
    /// `PRAGMA user_version`, if the commit has changed it.
    pub user_version: Option<i32>,
    /// The net effect, by table. In each table the deletes come first, then the updates.
    pub changes: Vec<RowChange>,
}

/// What happened to a row. A row whose key changes is deleted and inserted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ChangeOperation {
    /// Only `old` is present.
    Delete,
    /// `old` and `new` are present.
    Update,
    /// Only `new` is present.
    Insert,
}

impl ChangeOperation {
    /// Returns `delete`, `update` or `insert`.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Delete => "delete",
            Self::Update => "update",
            Self::Insert => "insert",
        }
    }
}

/// One row that a commit has changed. Generated columns that are not stored are absent.
#[derive(Clone, Debug, PartialEq)]
pub struct RowChange {
    /// The name of the table after the commit.
    pub table: Arc<str>,
    /// Whether the row was deleted, updated or inserted.
    pub operation: ChangeOperation,
    /// The primary key. It is `rowid` if the table has none, or if it contains a NULL.
    pub key: Row,
    /// The rowid after the commit, or that of a deleted row. A WITHOUT ROWID table has none.
    pub rowid: Option<i64>,
    /// The row before the commit, with the columns that the table had then.
    pub old: Option<Row>,
    /// The row after the commit.
    pub new: Option<Row>,
}

/// Keeps the layout of each table definition that it has seen.
#[derive(Default)]
pub(super) struct CommitDecoder {
    layouts: HashMap<Vec<u8>, Option<Arc<TableLayout>>>,
}

impl CommitDecoder {
    pub fn decode_commits(&mut self, batches: Vec<FeedBatch>) -> Result<Vec<FeedCommit>> {
        let mut commits = Vec::new();
        for FeedBatch { definitions, non_utf8_definitions, volumes, .. } in batches {
            let mut definitions = Vec::from_iter(definitions.into_iter().map(String::into_bytes));
            for (index, sql) in non_utf8_definitions {
                if let Some(definition) = definitions.get_mut(index) {
                    *definition = sql;
                }
            }
            for volume in volumes {
                for stored in volume.commits {
                    let StoredCommit { info, kind, omission, schema_changes, user_version, tables } =
                        stored;
                    let CommitInfo { lsn, time_ms, device, transaction_id, .. } = info;
                    let mut commit = FeedCommit {
                        volume: volume.name.clone(),
                        volume_id: volume.id,
                        lsn,
                        time_ms,
                        device,
                        transaction_id,
                        kind,
                        omission,
                        schema_changes,
                        user_version,
                        changes: Vec::new(),
                    };
                    for table in tables {
                        let Some(changes) = self.pair_records(table, &definitions)? else {
                            (commit.omission, commit.user_version) =
                                (Some(Omission::Malformed), None);
                            (commit.changes, commit.schema_changes) = Default::default();
                            break;
                        };
                        commit.changes.extend(changes);
                    }
                    commits.push(commit);
                }
            }
        }
        Ok(commits)
    }

    /// Returns the rowid, the primary key and the columns of each record, unless the definition is malformed.
    #[allow(clippy::type_complexity, reason = "only `pair_records` uses the tuple")]
    fn decode_rows(
        &mut self,
        StoredRecords { definition_index, records }: StoredRecords,
        definitions: &[Vec<u8>],
    ) -> Result<Option<Vec<(Option<i64>, (Option<Row>, Row))>>> {
        let Some(first) = records.first() else { return Ok(Some(Vec::new())) };
        let sql = definitions.get(definition_index);
        let sql =
            sql.ok_or_else(|| error!(Internal, "the feed lacks definition {definition_index}"))?;
        if !self.layouts.contains_key(sql) {
            if self.layouts.len() >= MAX_LAYOUT_COUNT {
                self.layouts.clear();
            }
            let layout = TableLayout::parse(sql, first.rowid.is_some());
            self.layouts.insert(sql.clone(), layout.ok().map(Arc::new));
        }
        let decode_records = |layout: &Arc<TableLayout>| {
            records.into_iter().map(|record| (record.rowid, layout.decode_row(record))).collect()
        };
        Ok(self.layouts[sql].as_ref().map(decode_records))
    }

    fn pair_records(
        &mut self,
        table: TableRecords,
        definitions: &[Vec<u8>],
    ) -> Result<Option<Vec<RowChange>>> {
        let (Some(old_rows), Some(new_rows)) =
            (self.decode_rows(table.old, definitions)?, self.decode_rows(table.new, definitions)?)
        else {
            return Ok(None);
        };
        let (table, operation) = (Arc::<str>::from(table.name), ChangeOperation::Delete);
        // Returns the identity of a row and its key. A rowid never equals a primary key with that value.
        let identify_row = |primary_key: Option<Row>, rowid: Option<i64>| {
            let is_rowid = primary_key.is_none();
            let key = primary_key.unwrap_or_else(|| vec![("rowid".into(), rowid.into())]);
            let values = encode_value(&Vec::from_iter(key.iter().map(|(_, value)| value)));
            ((is_rowid, values), key)
        };
        let (mut changes, mut indexes) = (Vec::new(), HashMap::new());
        for (rowid, (key, row)) in old_rows {
            let (identity, key) = identify_row(key, rowid);
            indexes.insert(identity, changes.len());
            changes.push(RowChange {
                table: table.clone(),
                operation,
                key,
                rowid,
                old: Some(row),
                new: None,
            });
        }
        for (rowid, (key, row)) in new_rows {
            let (identity, key) = identify_row(key, rowid);
            let (index, operation) = (indexes.remove(&identity), ChangeOperation::Insert);
            let change = RowChange {
                table: table.clone(),
                operation,
                key,
                rowid,
                old: None,
                new: Some(row),
            };
            match index {
                Some(index) => {
                    let (old, operation) = (changes[index].old.take(), ChangeOperation::Update);
                    changes[index] = RowChange { operation, old, ..change };
                }
                None => changes.push(change),
            }
        }
        changes.sort_by_key(|change| change.operation);
        Ok(Some(changes))
    }
}

impl FeedCommit {
    /// Names what the commit did besides changing rows: `pages`, `restore`, `fork`, `recovery`, `purge`,
    /// `schema`, and `too_large` or `malformed` if its changes are omitted for that reason.
    pub fn list_events(&self) -> Vec<&'static str> {
        let kind = match self.kind {
            CommitKind::Sql => None,
            CommitKind::Pages if self.omission == Some(Omission::NoBase) => Some("recovery"),
            CommitKind::Pages => Some("pages"),
            CommitKind::Restore { .. } => Some("restore"),
            CommitKind::Fork => Some("fork"),
            CommitKind::Purge => Some("purge"),
        };
        let has_changed_schema = !self.schema_changes.is_empty() || self.user_version.is_some();
        let omission = match self.omission {
            Some(Omission::TooLarge) => Some("too_large"),
            Some(Omission::Malformed) => Some("malformed"),
            Some(Omission::NoBase) | None => None,
        };
        [kind, has_changed_schema.then_some("schema"), omission].into_iter().flatten().collect()
    }

    /// Returns the snapshot whose content a restore has.
    pub fn get_restored_lsn(&self) -> Option<Lsn> {
        let CommitKind::Restore { to_lsn } = self.kind else { return None };
        Some(to_lsn)
    }
}
