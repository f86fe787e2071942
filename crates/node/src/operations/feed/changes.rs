//! Finds the rows and the schema objects that one commit has changed.
//!
//! The commit's key list names the rowids to compare. Without one, and after DDL, whole trees are
//! compared. So are those of WITHOUT ROWID tables, and of shadow tables, which no list covers.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use bytes::Bytes;
use lazypage_core::{
    OutcomeRecord, PageIndex, Result,
    script::{KeyCoverage, KeyList, RowidSet, TableChange, TableKeys},
    wire::{CommitInfo, CommitKind, Omission, StoredCommit, StoredRecords, TableRecords},
};
use lazypage_shard::SnapshotView;
use lazypage_sqlite_format::snapshots::{
    Database, Failure, PageSource, RecordChanges, Schema, SnapshotComparison, TablePair,
};
use parking_lot::Mutex;
use quick_cache::{Weighter, sync::Cache};

use super::{BATCH_BYTES, BatchBuilder, Context, create_event};

const SCHEMA_CACHE_BYTES: u64 = 128 << 20;
/// Cached pages would otherwise let a long comparison keep its thread.
const PAGES_PER_YIELD: usize = 64;

#[derive(Clone)]
struct SchemaWeighter;

impl Weighter<u128, Arc<Schema>> for SchemaWeighter {
    fn weight(&self, _: &u128, schema: &Arc<Schema>) -> u64 {
        let sizes = schema.entries.iter().map(|entry| {
            entry.object.sql.len() + entry.non_utf8_sql.as_ref().map_or(0, Vec::len) + 192
        });
        sizes.sum::<usize>() as u64 + 128
    }
}

/// Parsed schemas by the hash of their pages. Volumes from one template share an entry.
pub struct SchemaCache(Cache<u128, Arc<Schema>, SchemaWeighter>);

impl Default for SchemaCache {
    fn default() -> Self {
        Self(Cache::with_weighter(64, SCHEMA_CACHE_BYTES, SchemaWeighter))
    }
}

impl SchemaCache {
    async fn load_schema(&self, database: &Database<Snapshot<'_>>) -> Result<Arc<Schema>, Failure> {
        let pages = database.find_schema_pages().await?;
        if let Some(schema) = self.0.get(&pages.hash)
            && database.has_schema(&schema).await?
        {
            return Ok(schema);
        }
        let schema = Arc::new(database.read_schema(&pages).await?);
        self.0.insert(pages.hash, schema.clone());
        Ok(schema)
    }
}

struct Snapshot<'a> {
    view: &'a SnapshotView,
    pages_since_yield: AtomicUsize,
}

impl PageSource for Snapshot<'_> {
    fn get_page_count(&self) -> u32 {
        self.view.get_info().page_count
    }

    async fn read_pages(&self, indexes: &[PageIndex]) -> Result<Vec<Bytes>> {
        if indexes.is_empty() {
            return Ok(Vec::new());
        }
        // `consume_budget` would leave no budget to the other futures of this task, which send the
        // keep-alive frames, enforce timeouts and read other volumes.
        if self.pages_since_yield.fetch_add(indexes.len(), Relaxed) >= PAGES_PER_YIELD {
            self.pages_since_yield.store(0, Relaxed);
            tokio::task::yield_now().await;
        }
        Ok(self.view.read_raw_pages(indexes).await?.into_iter().map(|page| page.bytes).collect())
    }
}

/// Describes the commit of `record`, which led from the first of `views` to the second.
pub(super) async fn compare_snapshots(
    context: &Context<'_>,
    builder: &Mutex<BatchBuilder>,
    record: &OutcomeRecord,
    views: [SnapshotView; 2],
    max_bytes: usize,
) -> Result<StoredCommit> {
    let keys = record.keys.decode_list()?;
    let kind = match keys.coverage {
        KeyCoverage::Complete => CommitKind::Sql,
        KeyCoverage::Unknown => CommitKind::Pages,
        KeyCoverage::Restore { to_lsn } => CommitKind::Restore { to_lsn },
    };
    let info = CommitInfo { is_retained: true, ..CommitInfo::from(record) };
    let mut commit = create_event(info, kind, None);
    let mut result = add_changes(context, builder, &keys, &views, BATCH_BYTES, &mut commit).await;
    if matches!(result, Err(Failure::TooLarge)) && max_bytes > BATCH_BYTES {
        let mut memory = context.memory.create_portion();
        memory.add_bytes(max_bytes)?;
        result = add_changes(context, builder, &keys, &views, max_bytes, &mut commit).await;
    }
    let omission = match result {
        Ok(()) => return Ok(commit),
        Err(Failure::Malformed) => Omission::Malformed,
        Err(Failure::TooLarge) => Omission::TooLarge,
        Err(Failure::Source(error)) => return Err(error),
    };
    Ok(create_event(commit.info, kind, Some(omission)))
}

/// Returns whether the virtual table `owner` may keep its data in the table `name`.
fn is_shadow_name(name: &str, owner: &str) -> bool {
    name.split_at_checked(owner.len()).is_some_and(|(prefix, suffix)| {
        prefix.eq_ignore_ascii_case(owner) && suffix.starts_with('_')
    })
}

fn collect_rowids(keys: &TableKeys) -> RowidSet {
    let sets = [&keys.inserted, &keys.updated, &keys.deleted, &keys.rewritten];
    sets.into_iter().flat_map(|set| set.rowids.iter_ranges()).collect()
}

async fn add_changes(
    context: &Context<'_>,
    builder: &Mutex<BatchBuilder>,
    keys: &KeyList,
    views: &[SnapshotView; 2],
    max_bytes: usize,
    commit: &mut StoredCommit,
) -> Result<(), Failure> {
    let open_database = |view| Database::open(Snapshot { view, pages_since_yield: 0.into() });
    let databases = [open_database(&views[0]).await?, open_database(&views[1]).await?];
    let ([old, new], cache) = (&databases, &context.node.feed_schemas);
    let (old_schema, new_schema) = (cache.load_schema(old).await?, cache.load_schema(new).await?);
    commit.user_version =
        Some(new.get_user_version()).filter(|version| *version != old.get_user_version());

    // DDL can rewrite rows and leave an equal schema, as when it drops a column and adds it again.
    let has_exact_keys = keys.coverage == KeyCoverage::Complete
        && old.get_schema_cookie() == new.get_schema_cookie()
        && keys.tables.iter().all(|table| table.change == TableChange::None)
        && (Arc::ptr_eq(&old_schema, &new_schema) || old_schema.entries == new_schema.entries);
    let mut comparison = SnapshotComparison::new(&databases, max_bytes);
    let (mut changes, mut whole_tables) = (Vec::<(TablePair, RecordChanges)>::new(), Vec::new());
    if has_exact_keys {
        let virtual_tables = new_schema.entries.iter().filter(|entry| entry.is_virtual_table());
        let virtual_names = Vec::from_iter(virtual_tables.map(|entry| &entry.object.name));
        for table in new_schema.entries.iter().filter(|entry| entry.is_stored_table()) {
            let name = &table.object.name;
            // The key list cannot have a name that is not UTF-8.
            let has_replaced_bytes = table.non_utf8_sql.is_some() && name.contains('\u{FFFD}');
            if has_replaced_bytes || virtual_names.iter().any(|owner| is_shadow_name(name, owner)) {
                whole_tables.push((Some(table), table));
                continue;
            }
            let Some(table_keys) = keys.find_table(name) else { continue };
            if new.has_rowids(table.root).await? {
                let records =
                    comparison.compare_rows([table.root; 2], &collect_rowids(table_keys)).await?;
                changes.push(((Some(table), table), records));
            } else {
                whole_tables.push((Some(table), table));
            }
        }
    } else {
        let is_replaced = |name: &str| {
            matches!(keys.coverage, KeyCoverage::Restore { .. })
                || keys.find_table(name).is_some_and(|table| table.change == TableChange::Created)
        };
        (commit.schema_changes, whole_tables) =
            old_schema.compare_entries(&new_schema, is_replaced)?;
    }
    if !whole_tables.is_empty() {
        let changed_pages = views[1].summarize_changes(views[0].get_info().id.lsn).await?;
        let get_roots = |(old, new): &TablePair| [old.map_or(0, |old| old.root), new.root];
        let roots = Vec::from_iter(whole_tables.iter().map(get_roots));
        changes.extend(
            whole_tables.into_iter().zip(comparison.compare_tables(&roots, &changed_pages).await?),
        );
    }

    let mut builder = builder.lock();
    for ((old, new), [old_records, new_records]) in changes {
        if !old_records.is_empty() || !new_records.is_empty() {
            let [old_part, new_part] =
                [(old.unwrap_or(new), old_records), (new, new_records)].map(|(table, records)| {
                    StoredRecords { definition_index: builder.add_definition(table), records }
                });
            commit.tables.push(TableRecords {
                name: new.object.name.clone(),
                old: old_part,
                new: new_part,
            });
        }
    }
    Ok(())
}
