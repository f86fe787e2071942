//! Proposing writes, and looking up their outcomes.

use lazypage_consensus::DiskPressure;
use lazypage_core::{
    Outcome, OutcomeRecord, Result, SnapshotId, VolumeId, bail,
    limits::{MAX_PAGE_COUNT, check_limit},
    wire::WriteRef,
};
use tokio::time::Instant;

use crate::{
    OutcomeLookup, PageChange, Pending, Shard, WriteProposal,
    command::{Operation, RetentionPeriods, TailCommit, TailEntry, VolumeOperation, Write},
    records::bound_outcome,
    shard::convert_to_millis,
    snapshot_times::TIME_ORDER_CLUSTER_VERSION,
};

/// Refuses pages that are out of order, repeated or past the end of the new snapshot.
fn check_change(change: &PageChange) -> Result<()> {
    let PageChange { page_count, pages, deltas, staged, .. } = change;
    check_limit("the page count", *page_count, MAX_PAGE_COUNT)?;
    let staged_pages = staged.as_ref().map(|staged| staged.get_page_set());
    let is_staged = |index| staged_pages.is_some_and(|staged| staged.contains(index));
    if !pages.is_sorted_by(|left, right| left.0 < right.0) || pages.iter().any(|p| is_staged(p.0)) {
        bail!(InvalidArgument, "the pages of a commit are repeated or not in ascending order");
    }
    let is_whole = |index| pages.binary_search_by_key(&index, |page| page.0).is_ok();
    if !deltas.is_sorted_by(|left, right| left.0 < right.0)
        || deltas.iter().any(|delta| staged.is_some() || is_whole(delta.0))
    {
        bail!(InvalidArgument, "the deltas of a commit are repeated, unordered or beside chunks");
    }
    let last_index = pages.last().map(|page| page.0).max(deltas.last().map(|delta| delta.0));
    let last_index = last_index.max(staged_pages.and_then(|set| set.max()));
    if let Some(index) = last_index.filter(|index| index >= page_count) {
        bail!(PageOutOfRange, "page {index} is not below the commit's page count {page_count}");
    }
    Ok(())
}

/// Refuses a record that does not describe the head `id` that its write leaves.
fn check_record(record: &OutcomeRecord, id: SnapshotId, is_commit: bool) -> Result<()> {
    let committed = match record.outcome {
        Outcome::Committed { snapshot, .. } => Some(snapshot),
        _ => None,
    };
    if record.lsn != id.lsn || committed != is_commit.then_some(id) {
        let (lsn, transaction_id) = (record.lsn, record.transaction_id);
        bail!(
            Internal,
            "the record of {transaction_id} at LSN {lsn} does not match the head {id:?}"
        );
    }
    Ok(())
}

impl Shard {
    /// Enqueues a write, in call order.
    ///
    /// After an immediate error nothing was enqueued. After a later error the write is undecided:
    /// drop everything that was chained on it. A base that is not the head gives `Unavailable`.
    pub fn propose_write(&self, proposal: WriteProposal) -> Result<Pending<()>> {
        let WriteProposal {
            term,
            volume_id,
            base,
            base_outcome_count,
            user_version,
            mut record,
            change,
            catalog_changes,
            is_undated,
        } = proposal;
        let (unflushed_bytes, table) = {
            let state = self.lock_state();
            if state.get_volume(volume_id).is_ok_and(|it| it.is_outdated(user_version)) {
                bail!(SchemaOutdated, "the write's user_version is below the volume's minimum");
            }
            let table =
                state.get_volume(volume_id).ok().and_then(|it| it.page_table.get().cloned());
            (state.get_unflushed_bytes(), table)
        };
        if unflushed_bytes >= self.config.flush_bytes {
            self.background.flush_signal.notify_one();
        }
        self.check_flushable(volume_id)?;
        self.check_backlog("unflushed tail", unflushed_bytes, self.config.max_backlog_bytes)?;
        self.check_log_size()?;
        self.check_disk_pressure(DiskPressure::None)?;
        self.check_fence()?;
        self.check_second_voter()?;

        let (mut commit, mut reservation) = (None, None);
        if let Some(change) = change {
            check_change(&change)?;
            let PageChange { page_count, content, pages, deltas, staged, .. } = change;
            let id = base.derive_next(record.transaction_id, page_count, content);
            if let Some(table) = table.filter(|_| !change.uncompressed.is_empty()) {
                table.propose_commit(id, change.uncompressed);
            }
            let layer;
            (layer, reservation) = staged.map(|staged| (staged.layer, staged.reservation)).unzip();
            commit = Some(TailCommit {
                id,
                page_count,
                pages,
                deltas,
                staged: layer,
                ..TailCommit::default()
            });
        }
        check_record(&record, commit.as_ref().map_or(base, |commit| commit.id), commit.is_some())?;

        bound_outcome(&mut record.outcome);
        let periods = self.get_retention_periods();
        let write = Write {
            base,
            base_outcome_count,
            periods,
            catalog_changes: commit.is_some().then_some(catalog_changes),
            is_undated,
            keeps_time_order: commit.is_some()
                && self.has_cluster_version(TIME_ORDER_CLUSTER_VERSION),
            entry: TailEntry { record, commit },
            user_version,
            rowid_changes: Default::default(),
        };
        let operation = Operation::Volume(volume_id, VolumeOperation::Write(Box::new(write)));
        let pending = self.propose_in_term(term, operation);
        drop(reservation);
        let start_time = Instant::now();
        Ok(Box::pin(async move {
            pending.await?;
            metrics::histogram!("lazypage_commit_seconds").record(start_time.elapsed());
            Ok(())
        }))
    }

    /// Returns whether a commit on the applied head, or on inline commits after it, may have deltas.
    pub fn accepts_deltas(&self, volume_id: VolumeId) -> bool {
        self.lock_state().get_volume(volume_id).is_ok_and(|volume| volume.accepts_deltas())
    }

    /// Returns the age up to which the volume has all outcome records, also after a shorter setting.
    pub fn get_complete_outcome_age(&self, volume_id: VolumeId) -> Result<std::time::Duration> {
        let record_ms = self.lock_state().get_volume(volume_id)?.retention.get_shortest_record_ms();
        let shortest = std::time::Duration::from_millis(record_ms.unwrap_or(u64::MAX));
        Ok(self.get_outcome_retention().min(shortest))
    }

    /// Returns how long the outcome records of new commits are kept.
    pub(crate) fn get_outcome_retention(&self) -> std::time::Duration {
        self.config.min_outcome_retention.max(self.config.lease_duration)
    }

    fn get_retention_periods(&self) -> RetentionPeriods {
        let config = &self.config;
        RetentionPeriods {
            snapshot_ms: convert_to_millis(config.snapshot_retention),
            record_ms: convert_to_millis(self.get_outcome_retention()),
            hourly_ms: 0,
            periodic: Some(self.get_periodic_retention()),
        }
    }

    /// Looks up an outcome record in the applied state.
    ///
    /// Gives `OutcomeUnknown` if there is none, and either `created_lsn` is below the record floor, or a
    /// supplied id may be in the volume's first snapshot. The future is ready at once unless a layer must
    /// be fetched.
    pub async fn find_outcome(
        &self,
        volume_id: VolumeId,
        reference: WriteRef,
    ) -> Result<OutcomeLookup> {
        let WriteRef { id, created_lsn, is_supplied } = reference;
        let (lookup, record_floor, is_replacement) = self
            .read_volume(volume_id, |volume| {
                let mut record = volume.tail.find_record(id).cloned();
                let (manifest, outcome_count) =
                    (volume.manifest.clone(), volume.head.outcome_count);
                let record_floor = volume.get_outcome_floor();
                let is_replacement = volume.is_replacement() || volume.fork_origin.is_some();
                Ok(async move {
                    if record.is_none() {
                        let from_lsn = created_lsn.filter(|_| !is_supplied).unwrap_or(0);
                        record = self.layer_store.find_outcome(&manifest, id, from_lsn).await?;
                    }
                    Ok((OutcomeLookup { record, outcome_count }, record_floor, is_replacement))
                })
            })
            .await?;
        if is_supplied && is_replacement && lookup.record.is_none() {
            Box::pin(self.check_inherited_commit(volume_id, id)).await?;
        }
        match created_lsn.filter(|&lsn| lsn < record_floor && lookup.record.is_none()) {
            Some(lsn) => Err(lazypage_core::error!(
                OutcomeUnknown,
                "the write was created at LSN {lsn}, and outcome records start at {record_floor}"
            )
            .with_transaction_id(id)),
            None => Ok(lookup),
        }
    }
}
