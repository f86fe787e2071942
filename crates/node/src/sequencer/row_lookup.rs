//! Finds the fates of a view's rows at a sequencer's head.

use std::{
    cmp::Reverse,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use lazypage_core::{
    ErrorKind, Lsn, Outcome, OutcomeRecord, Result, TransactionId, count_memory_bytes,
    script::{
        FateMap, KeyCoverage, KeyEntry, KeyList, KeyPrecision, KeyQuery, KeySource, RowFate,
        RowOrigin, RowSource, RowidSet, TableLineage,
    },
    wire::{WriteRef, derive_retry_id},
};

use super::{
    Sequencer,
    row_comparison::{find_differing_rows, find_rows_changed_by_rewrites},
};

/// A lookup yields its thread after this many units of work, each below a microsecond. In a volume's
/// turn, that moves the lookup off the serial path.
const WORK_PER_YIELD: usize = 20_000;
/// A write with more refused attempts counts as not committed.
const MAX_ATTEMPT_COUNT: usize = 256;

/// The key lists of a volume up to its sequencer's head, pending ones included.
pub struct KeyLookup<'a> {
    sequencer: &'a Sequencer,
    work_since_yield: AtomicUsize,
}

impl KeySource for KeyLookup<'_> {
    async fn find_entries(&self, query: KeyQuery<'_>) -> Result<Vec<KeyEntry>> {
        metrics::counter!("lazypage_key_lookups_total").increment(1);
        let mut entries = self.sequencer.machine.lock().get_keys().find_entries(query);
        let volume_id = self.sequencer.get_head().snapshot.volume_id;
        entries.extend(self.sequencer.shard.find_key_entries(volume_id, query).await?);
        self.record_work(query.rowids.count_ranges() + entries.len()).await;
        Ok(entries)
    }
}

impl<'a> KeyLookup<'a> {
    pub fn new(sequencer: &'a Sequencer) -> Self {
        Self { sequencer, work_since_yield: AtomicUsize::new(0) }
    }

    async fn record_work(&self, unit_count: usize) {
        if self.work_since_yield.fetch_add(unit_count, Relaxed) + unit_count >= WORK_PER_YIELD {
            self.work_since_yield.store(0, Relaxed);
            tokio::task::yield_now().await;
        }
    }

    fn trace_lineage(&self, table: &str, view_lsn: Lsn) -> TableLineage {
        self.sequencer.machine.lock().get_keys().trace_lineage(table, view_lsn)
    }

    /// Returns the commit of the write `id`, with the numbers that it has assigned in sequential tables.
    /// One at or before `view_lsn` may be missed.
    async fn find_commit(
        &self,
        id: TransactionId,
        view_lsn: Lsn,
    ) -> Result<Option<(Lsn, KeyList, RowidSet)>> {
        let copy_commit =
            |(lsn, list, numbers): (Lsn, &KeyList, &RowidSet)| (lsn, list.clone(), numbers.clone());
        let mut commit = self.sequencer.machine.lock().find_pending_commit(id).map(copy_commit);
        if commit.is_none() {
            let reference = WriteRef { id, created_lsn: Some(view_lsn), is_supplied: false };
            let volume_id = self.sequencer.get_head().snapshot.volume_id;
            let record = match self.sequencer.shard.find_outcome(volume_id, reference).await {
                Err(error) if error.kind == ErrorKind::OutcomeUnknown => None,
                lookup => lookup?.record,
            };
            if let Some(OutcomeRecord {
                outcome: Outcome::Committed { rows, .. }, lsn, keys, ..
            }) = record
            {
                commit = Some((lsn, keys.decode_list()?, rows.list_sequential_numbers()));
            }
        }
        self.record_work(1 + count_memory_bytes(&commit) / 256).await;
        Ok(commit)
    }

    /// Like [`Self::find_commit`], for the retry or resolution of the refused write `id`.
    async fn find_retry_commit(
        &self,
        mut id: TransactionId,
        view_lsn: Lsn,
    ) -> Result<Option<(Lsn, KeyList, RowidSet)>> {
        let volume_id = self.sequencer.get_head().snapshot.volume_id;
        for _ in 0..MAX_ATTEMPT_COUNT {
            // The refusal may precede `view_lsn`.
            let reference = WriteRef { id, created_lsn: None, is_supplied: false };
            let record = self.sequencer.shard.find_outcome(volume_id, reference).await?.record;
            if !matches!(record, Some(OutcomeRecord { outcome: Outcome::Refused(_), .. })) {
                break;
            }
            id = derive_retry_id(id);
            if let Some(commit) = self.find_commit(id, view_lsn).await? {
                return Ok(Some(commit));
            }
        }
        Ok(None)
    }
}

/// The view in which a write or a query saw its rows.
pub struct RowView {
    /// Absent if the view is not in the volume's history.
    lsn: Option<Lsn>,
    origins: Vec<RowOrigin>,
    /// The view may include the inserts up to this LSN, so only values decide about them.
    uncertain_lsn: Lsn,
    /// Whether a read token has it, which has no values to tell a renumbered row from its own.
    pub is_of_token: bool,
}

impl RowView {
    pub fn new(lsn: Option<Lsn>, origins: Vec<RowOrigin>, uncertain_lsn: Lsn) -> Self {
        Self { lsn, origins, uncertain_lsn, is_of_token: false }
    }

    /// Returns the fate of all rows at the head, if no lookup is needed.
    pub fn find_uniform_fate(&self, sequencer: &Sequencer) -> Option<RowFate> {
        let Some(lsn) = self.lsn else { return Some(RowFate::Rewritten) };
        sequencer.machine.lock().get_keys().keeps_all_rows(lsn).then_some(RowFate::Kept)
    }

    /// Returns rowids of `table` that were deleted after the view: all, or at least
    /// `max_range_count` ranges.
    pub async fn list_deleted_rowids(
        &self,
        keys: &KeyLookup<'_>,
        table: &str,
        max_range_count: usize,
    ) -> Result<RowidSet> {
        let Some(lsn) = self.lsn else { return Ok(RowidSet::default()) };
        keys.trace_lineage(table, lsn).list_deleted_rowids(keys, max_range_count).await
    }

    /// Returns the fates of `rowids` of `table`.
    pub async fn find_fates(
        &self,
        keys: &KeyLookup<'_>,
        table: &str,
        rowids: &RowidSet,
    ) -> Result<FateMap> {
        let Some(view_lsn) = self.lsn else {
            return Ok(rowids.iter_ranges().map(|range| (range, RowFate::Rewritten)).collect());
        };
        let lineage = self.trace_lineage(keys, table, view_lsn).await?;
        let mut fates = self.find_lineage_fates(keys, (table, &lineage), view_lsn, rowids).await?;
        let mut changed = RowidSet::from_iter(fates.iter().map(|(range, _)| range.clone()));
        if changed.is_empty() {
            return Ok(fates);
        }
        let mut later_views = Vec::new();
        for origin in &self.origins {
            let rows = self.resolve_origin(keys, origin, (table, &lineage), &changed).await?;
            later_views.extend(rows.filter(|(lsn, _)| *lsn > view_lsn));
        }
        // The newest origin of a row decides.
        later_views.sort_by_key(|(lsn, _)| Reverse(*lsn));
        for (lsn, rowids) in later_views {
            let rowids = rowids.intersect_set(&changed);
            if rowids.is_empty() {
                continue;
            }
            for range in rowids.iter_ranges() {
                changed.remove_range(range.clone());
                fates.remove(range);
            }
            let lineage = self.trace_lineage(keys, table, lsn).await?;
            fates.extend(self.find_lineage_fates(keys, (table, &lineage), lsn, &rowids).await?);
        }
        let weaken_fate = |(range, fate)| match fate {
            RowFate::Replaced(lsn) if lsn <= self.uncertain_lsn => {
                (range, RowFate::PossiblyReplaced(lsn))
            }
            _ => (range, fate),
        };
        Ok(fates.into_iter().map(weaken_fate).collect())
    }

    /// Like [`TableLineage::find_fates`], for the `lineage` since `view_lsn`. For a token, a row that may be
    /// renumbered counts as replaced unless it still has all its values.
    async fn find_lineage_fates(
        &self,
        keys: &KeyLookup<'_>,
        (table, lineage): (&str, &TableLineage),
        view_lsn: Lsn,
        rowids: &RowidSet,
    ) -> Result<FateMap> {
        let mut fates = lineage.find_fates(keys, rowids).await?;
        if !(self.is_of_token && lineage.may_be_renumbered()) {
            return Ok(fates);
        }
        let undecided = fates.iter().filter(|(_, fate)| !matches!(fate, RowFate::Replaced(_)));
        let mut candidates = RowidSet::from_iter(undecided.map(|(range, _)| range.clone()));
        let head_lsn = keys.sequencer.get_head().snapshot.id.lsn;
        // If key lists decide about all commits after the last rewrite, an update in those is no difference.
        let rewrite_lsn = Some(lineage.get_rewrite_lsn()).filter(|lsn| {
            let later = keys.trace_lineage(table, *lsn);
            (view_lsn < *lsn && *lsn < head_lsn)
                && !later.may_be_renumbered()
                && !later.has_restore()
        });
        for lsn in rewrite_lsn.into_iter().chain([head_lsn]) {
            if !candidates.is_empty() {
                let search =
                    find_differing_rows(keys.sequencer, [view_lsn, lsn], table, candidates);
                candidates = Box::pin(search).await?;
            }
        }
        // An update before a rewrite is no difference either, such as an earlier write with the same token.
        if !candidates.is_empty() && !lineage.has_other_table() && !lineage.has_restore() {
            let lsns = [view_lsn, lineage.get_rewrite_lsn()];
            let search = find_rows_changed_by_rewrites(keys.sequencer, lsns, table, candidates);
            candidates = Box::pin(search).await?;
        }
        fates.extend(candidates.iter_ranges().map(|range| (range, RowFate::Replaced(head_lsn))));
        Ok(fates)
    }

    /// Returns the fates of those `rowids` of `table` that the view may have from an own write without
    /// a commit, and that another commit has inserted. They are replaced without a removal.
    pub async fn find_uncommitted_row_fates(
        &self,
        keys: &KeyLookup<'_>,
        table: &str,
        rowids: &RowidSet,
    ) -> Result<FateMap> {
        let is_write = |origin: &RowOrigin| matches!(origin.source, RowSource::Write(_));
        let Some(view_lsn) = self.lsn.filter(|_| self.origins.iter().any(is_write)) else {
            return Ok(FateMap::new());
        };
        let lineage = keys.trace_lineage(table, view_lsn);
        let mut insert_lsns = lineage.find_insert_lsns(keys, rowids, view_lsn).await?;
        let mut has_uncommitted_write = false;
        for origin in &self.origins {
            if insert_lsns.is_empty() {
                break;
            }
            let (origin_lsn, origin_rowids) = match origin.source {
                RowSource::Snapshot(_) => {
                    let resolved = self.resolve_origin(keys, origin, (table, &lineage), rowids);
                    let Some(accepted) = resolved.await? else { continue };
                    accepted
                }
                RowSource::Write(id) => {
                    let mut commit = keys.find_commit(id, view_lsn).await?;
                    if commit.is_none() {
                        has_uncommitted_write = true;
                        commit = keys.find_retry_commit(id, view_lsn).await?;
                    }
                    let Some((lsn, list, _)) = commit else { continue };
                    // A resolution with `mine` updates the row that has the rowid of its insert.
                    let tables = list.iter_existing_tables().filter(|it| lineage.has_table(it.id));
                    let sets = tables.flat_map(|it| [&it.inserted, &it.rewritten, &it.updated]);
                    (lsn, sets.flat_map(|set| set.rowids.iter_ranges()).collect())
                }
            };
            for range in origin_rowids.intersect_set(rowids).iter_ranges() {
                let inserts = insert_lsns.overlapping(range.clone());
                let known = inserts.filter(|(_, lsn)| **lsn <= origin_lsn);
                let known = RowidSet::from_iter(known.map(|(inserted, _)| inserted.clone()));
                known.intersect_range(range).for_each(|range| insert_lsns.remove(range));
            }
        }
        // The origins may omit an own insert, so an insert alone is no evidence.
        let inserts = insert_lsns.into_iter().filter(|_| has_uncommitted_write);
        Ok(inserts.map(|(range, lsn)| (range, lineage.create_replaced_fate(lsn))).collect())
    }

    /// Like [`KeyLookup::trace_lineage`], but the view includes the renames of its own writes.
    async fn trace_lineage(
        &self,
        keys: &KeyLookup<'_>,
        table: &str,
        view_lsn: Lsn,
    ) -> Result<TableLineage> {
        let mut lineage = keys.trace_lineage(table, view_lsn);
        for origin in &self.origins {
            if let RowSource::Write(id) = origin.source
                && lineage.has_foreign_table()
                && let Some((lsn, ..)) = keys.find_commit(id, view_lsn).await?
            {
                lineage.add_own_commit(lsn);
            }
        }
        Ok(lineage)
    }

    /// Returns the LSN of `origin`, and those of `candidates` that the view has from there.
    async fn resolve_origin(
        &self,
        keys: &KeyLookup<'_>,
        origin: &RowOrigin,
        (table, lineage): (&str, &TableLineage),
        candidates: &RowidSet,
    ) -> Result<Option<(Lsn, RowidSet)>> {
        let stated_rowids = origin.rowids.as_ref().map(|tables| {
            let tables = tables.iter().filter(|(name, _)| name.eq_ignore_ascii_case(table));
            let ranges = tables.flat_map(|(_, rowids)| rowids.iter_ranges());
            RowidSet::from_iter(ranges.flat_map(|range| candidates.intersect_range(range)))
        });
        let is_stated = stated_rowids.is_some();
        let candidates = stated_rowids.as_ref().unwrap_or(candidates);
        let id = match origin.source {
            _ if candidates.is_empty() => return Ok(None),
            RowSource::Snapshot(lsn) => return Ok(Some((lsn, candidates.clone()))),
            RowSource::Write(id) => id,
        };
        let Some((lsn, list, numbers)) = keys.find_commit(id, self.lsn.unwrap_or(0)).await? else {
            return Ok(None);
        };
        if is_stated && list.coverage != KeyCoverage::Complete {
            return Ok(Some((lsn, candidates.clone())));
        }
        let tables = list.iter_existing_tables().filter(|keys| lineage.has_table(keys.id));
        // A superset may have a row that another device stored.
        let stored = (tables.flat_map(|keys| [&keys.inserted, &keys.rewritten]))
            .filter(|set| is_stated || set.precision == KeyPrecision::Exact);
        let mut rowids = RowidSet::default();
        stored.for_each(|set| rowids.extend(candidates.intersect_set(&set.rowids).iter_ranges()));
        // A view without the outcome has placeholders for these rows. It can have other rows under
        // their numbers, also in a table that takes its keys from the sequential one.
        if !is_stated {
            numbers.iter_ranges().for_each(|range| rowids.remove_range(range));
        }
        Ok(Some((lsn, rowids)))
    }
}
