//! Compares whole rows of two snapshots. A read token has only the columns that its query returned.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use lazypage_core::{
    ErrorKind, Lsn, PageIndex, Result, bail,
    script::{KeyCoverage, RowidSet, TableChange},
};
use lazypage_shard::SnapshotView;
use lazypage_sqlite_format::snapshots::{Database, Failure, PageSource, SnapshotComparison};

use super::Sequencer;

/// The limit on the bytes that one comparison reads from each snapshot, since it may hold the volume's turn.
const MAX_READ_BYTES: usize = 32 << 20;
/// Beyond this many bytes, each read yields its thread. In a volume's turn, that moves the comparison off
/// the serial path.
const MAX_INLINE_BYTES: usize = 256 << 10;
/// The limits on the commits that are searched for rewrites, on one batch of those, and on the rewrites.
const MAX_SEARCHED_COMMIT_COUNT: u64 = 4096;
const COMMITS_PER_BATCH: u64 = 64;
const MAX_REWRITE_COUNT: usize = 32;

struct LimitedSnapshot {
    view: SnapshotView,
    read_bytes: AtomicUsize,
}

impl PageSource for LimitedSnapshot {
    fn get_page_count(&self) -> u32 {
        self.view.get_info().page_count
    }

    async fn read_pages(&self, indexes: &[PageIndex]) -> Result<Vec<Bytes>> {
        if indexes.is_empty() {
            return Ok(Vec::new());
        }
        let byte_count = indexes.len() * self.view.get_info().page_size.as_usize();
        let read_bytes = self.read_bytes.fetch_add(byte_count, Relaxed) + byte_count;
        if read_bytes > MAX_READ_BYTES {
            bail!(LimitExceeded, "the comparison reads more than {MAX_READ_BYTES} bytes");
        }
        if read_bytes > MAX_INLINE_BYTES {
            tokio::task::yield_now().await;
        }
        Ok(self.view.read_raw_pages(indexes).await?.into_iter().map(|page| page.bytes).collect())
    }
}

/// Returns those `rowids` of `table` whose records differ between the snapshots `lsns`, which are decided.
/// It returns all if a snapshot has expired, is malformed, or needs more than [`MAX_READ_BYTES`].
pub(super) async fn find_differing_rows(
    sequencer: &Sequencer,
    lsns: [Lsn; 2],
    table: &str,
    rowids: RowidSet,
) -> Result<RowidSet> {
    match compare_rows(sequencer, lsns, table, &rowids).await {
        Ok(differing_rowids) => Ok(differing_rowids),
        Err(Failure::Malformed | Failure::TooLarge) => Ok(rowids),
        Err(Failure::Source(error)) => match error.kind {
            ErrorKind::SnapshotExpired | ErrorKind::SnapshotNotFound | ErrorKind::LimitExceeded => {
                Ok(rowids)
            }
            _ => Err(error),
        },
    }
}

/// Returns those `rowids` of `table` that differ across one of its rewrites after `since`, up to `until`.
/// Key lists decide about the other commits. It returns all if [`list_rewrites`] has no result.
pub(super) async fn find_rows_changed_by_rewrites(
    sequencer: &Sequencer,
    [since, until]: [Lsn; 2],
    table: &str,
    rowids: RowidSet,
) -> Result<RowidSet> {
    let lsns = match list_rewrites(sequencer, [since, until], table).await {
        Err(error) if error.kind == ErrorKind::SnapshotExpired => None,
        lsns => lsns?,
    };
    let Some(lsns) = lsns else { return Ok(rowids) };
    let (mut kept, mut changed) = (rowids, RowidSet::default());
    for lsn in lsns {
        if !kept.is_empty() {
            let differing =
                find_differing_rows(sequencer, [lsn - 1, lsn], table, kept.clone()).await?;
            differing.iter_ranges().for_each(|range| kept.remove_range(range));
            changed.extend(differing.iter_ranges());
        }
    }
    Ok(changed)
}

/// Returns the commits after `since`, up to `until`, that have no key list or rewrite `table` as a whole.
/// It returns `None` above the limits, if a commit is not retained, or if one gives the name to another table.
async fn list_rewrites(
    sequencer: &Sequencer,
    [since, until]: [Lsn; 2],
    table: &str,
) -> Result<Option<Vec<Lsn>>> {
    if until > since + MAX_SEARCHED_COMMIT_COUNT {
        return Ok(None);
    }
    let (volume_id, mut lsns) = (sequencer.get_head().snapshot.volume_id, Vec::new());
    for start_lsn in (since..until).step_by(COMMITS_PER_BATCH as usize) {
        if start_lsn > since {
            tokio::task::yield_now().await;
        }
        let end_lsn = until.min(start_lsn + COMMITS_PER_BATCH);
        let (_, commits) = sequencer.shard.open_commits(volume_id, start_lsn, end_lsn).await?;
        if (commits.len() as u64) < end_lsn - start_lsn {
            return Ok(None);
        }
        for (record, _) in commits {
            let keys = record.keys.decode_list()?;
            match (keys.coverage, keys.find_table(table).map(|it| &it.change)) {
                (KeyCoverage::Complete, None | Some(TableChange::None)) => {}
                (KeyCoverage::Unknown, _)
                | (KeyCoverage::Complete, Some(TableChange::Rewritten)) => lsns.push(record.lsn),
                _ => return Ok(None),
            }
        }
    }
    Ok((lsns.len() <= MAX_REWRITE_COUNT).then_some(lsns))
}

async fn compare_rows(
    sequencer: &Sequencer,
    [old_lsn, new_lsn]: [Lsn; 2],
    table: &str,
    rowids: &RowidSet,
) -> Result<RowidSet, Failure> {
    let (old, old_root) = open_table(sequencer, old_lsn, table).await?;
    let (new, new_root) = open_table(sequencer, new_lsn, table).await?;
    let databases = [old, new];
    let mut comparison = SnapshotComparison::new(&databases, MAX_READ_BYTES);
    let changes = comparison.compare_rows([old_root, new_root], rowids).await?;
    let mut differing_rowids = RowidSet::default();
    for record in changes.iter().flatten() {
        differing_rowids.insert(record.rowid.ok_or(Failure::Malformed)?);
    }
    Ok(differing_rowids)
}

/// Returns the snapshot `lsn`, and the root page of `table`. That is 0 unless it has rows with rowids.
async fn open_table(
    sequencer: &Sequencer,
    lsn: Lsn,
    table: &str,
) -> Result<(Database<LimitedSnapshot>, u32), Failure> {
    let head = sequencer.get_head();
    let (shard, volume_id) = (&sequencer.shard, head.snapshot.volume_id);
    if shard.get_head(volume_id)?.snapshot.id.lsn < lsn {
        sequencer.wait_until_applied(head.outcome_count).await?;
    }
    let view = shard.open_snapshot(volume_id, lsn).await?;
    let database = Database::open(LimitedSnapshot { view, read_bytes: 0.into() }).await?;
    let schema = database.read_schema(&database.find_schema_pages().await?).await?;
    let mut tables = schema.entries.iter().filter(|entry| entry.is_stored_table());
    let root = match tables.find(|entry| entry.object.name.eq_ignore_ascii_case(table)) {
        Some(entry) if database.has_rowids(entry.root).await? => entry.root,
        _ => 0,
    };
    Ok((database, root))
}
