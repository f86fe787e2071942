//! A volume's history: leases, named snapshots and the commit log.

use std::collections::{BTreeMap, BTreeSet};

use futures::FutureExt;
use lazypage_core::{
    ErrorKind, LeaseId, Lsn, Result, TransactionId, VolumeId, error,
    limits::{MAX_RELEASED_LEASES, check_limit, check_name},
    wire::{CommitInfo, LeaseInfo, NamedSnapshot},
};

use crate::{
    LeaseRequest, Pending, Shard, SnapshotView,
    command::{Operation, VolumeOperation},
    shard::convert_to_millis,
};

/// The limit on the commits in one page of the log.
const MAX_LISTED_COMMITS: usize = 65_536;
/// The limit on the summaries that one lease listing computes.
const MAX_MEASURED_LSNS: usize = 128;

impl Shard {
    /// Enqueues a lease on the head, behind all earlier proposals, and releases `released`.
    ///
    /// The result is linearizable: it includes every commit acknowledged before the call.
    pub fn take_lease(
        &self,
        volume_id: VolumeId,
        device: &str,
        lease_id: LeaseId,
        released: Vec<LeaseId>,
    ) -> Pending<SnapshotView> {
        let request = LeaseRequest { device, lease_id, released, ..LeaseRequest::default() };
        self.request_lease(volume_id, request).map(|result| result.map(|(view, _)| view)).boxed()
    }

    /// Like [`Self::take_lease`], and returns the rowid slot of the request's `slot_owner`.
    pub fn request_lease(
        &self,
        volume_id: VolumeId,
        request: LeaseRequest<'_>,
    ) -> Pending<(SnapshotView, Option<u32>)> {
        let LeaseRequest { device, lease_id, released, slot_owner, is_replayable } = request;
        let duration_ms = convert_to_millis(self.config.lease_duration);
        let proposal = check_released(&released).map(|()| {
            let device = device.to_owned();
            let operation =
                VolumeOperation::TakeLease { lease_id, device, duration_ms, released, slot_owner };
            self.propose_operation(match is_replayable {
                true => Operation::ReplayableLease(volume_id, operation),
                false => Operation::Volume(volume_id, operation),
            })
        });
        let shard = self.clone();
        Box::pin(async move {
            let info =
                proposal?.await?.ok_or_else(|| error!(Internal, "a lease has no snapshot"))?;
            let state = shard.lock_state();
            let volume = state.get_stored_volume(volume_id)?;
            let slot = slot_owner.and_then(|owner| volume.slots.get_slot(owner));
            Ok((shard.create_view(volume, info), slot))
        })
    }

    /// Enqueues the release or revocation of leases. Unknown ids are ignored.
    pub fn release_leases(&self, volume_id: VolumeId, lease_ids: Vec<LeaseId>) -> Pending<()> {
        let proposal = check_released(&lease_ids)
            .map(|()| self.propose_to_volume(volume_id, VolumeOperation::ReleaseLeases(lease_ids)));
        async move { proposal?.await }.boxed()
    }

    /// Releases a device's leases on every volume of the shard, once for each `id`.
    pub async fn revoke_device_leases(&self, id: TransactionId, device: &str) -> Result<()> {
        self.propose_operation(Operation::RevokeDevice(id, device.to_owned())).await.map(drop)
    }

    /// Lists leases, oldest snapshot first, with an estimate of the space that each holds.
    pub async fn list_leases(&self, volume_id: VolumeId) -> Result<Vec<LeaseInfo>> {
        let clock_ms = self.read_clock(self.get_serving_term()?);
        let wall_ms = (self.config.wall_clock.0)();
        let volume = self.lock_state().get_volume(volume_id)?.clone();
        let mut leases: Vec<_> = (volume.retention.get_leases().iter())
            .map(|(&(lease_id, lsn), lease)| LeaseInfo {
                lease_id,
                device: lease.device.to_string(),
                lsn,
                expires_at_ms: wall_ms.saturating_add(lease.deadline_ms.saturating_sub(clock_ms)),
                held_bytes: 0,
            })
            .collect();
        leases.sort_by_key(|lease| lease.lsn);

        let head = volume.head.snapshot;
        let mean_page_bytes = (volume.get_info().stored_bytes / u64::from(head.page_count.max(1)))
            .min(head.page_size.as_usize() as u64);
        let lsns: BTreeSet<_> = leases.iter().map(|lease| lease.lsn).collect();
        // With many distinct LSNs, a lease gets the figure of a measured one just below it.
        let mut superseded_counts = BTreeMap::from([(head.id.lsn, 0)]);
        for &lsn in lsns.iter().step_by(lsns.len().div_ceil(MAX_MEASURED_LSNS).max(1)) {
            let page_count = volume.find_snapshot(lsn).map_or(0, |snapshot| snapshot.page_count);
            let count = self.count_superseded_pages(volume_id, lsn, page_count).await?;
            superseded_counts.insert(lsn, count);
        }
        for lease in &mut leases {
            let measured = superseded_counts.range(..=lease.lsn).next_back();
            lease.held_bytes = measured.map_or(0, |(_, count)| count * mean_page_bytes);
        }
        Ok(leases)
    }

    /// Counts the pages below `page_count` that changed after `lsn`.
    async fn count_superseded_pages(
        &self,
        volume_id: VolumeId,
        lsn: Lsn,
        page_count: u32,
    ) -> Result<u64> {
        loop {
            match self.open_head(volume_id)?.summarize_changes(lsn).await {
                // The head was superseded and expired between the two calls.
                Err(error) if error.kind == ErrorKind::SnapshotExpired => {}
                summary => return Ok(summary?.range_cardinality(..page_count)),
            }
        }
    }

    /// Names a retained snapshot, by default the head. A name cannot be moved to another LSN.
    pub async fn create_named_snapshot(
        &self,
        volume_id: VolumeId,
        transaction_id: TransactionId,
        name: &str,
        lsn: Option<Lsn>,
    ) -> Result<NamedSnapshot> {
        check_name(name)?;
        let snapshot = match lsn {
            Some(lsn) => Some(self.open_snapshot(volume_id, lsn).await?.get_info()),
            None => None,
        };
        let operation = VolumeOperation::CreateName { name: name.to_owned(), snapshot };
        self.propose_operation(Operation::Deduplicated(transaction_id, volume_id, operation))
            .await?;
        let snapshots = self.list_named_snapshots(volume_id)?;
        let created = snapshots.into_iter().find(|snapshot| snapshot.name == name);
        created.ok_or_else(|| error!(SnapshotNotFound, "snapshot {name:?} was deleted meanwhile"))
    }

    /// Deletes a named or hourly snapshot, unless its name has been given anew.
    pub async fn delete_named_snapshot(
        &self,
        volume_id: VolumeId,
        snapshot: NamedSnapshot,
    ) -> Result<()> {
        check_name(&snapshot.name)?;
        self.propose_to_volume(volume_id, VolumeOperation::DeleteName(snapshot)).await
    }

    /// Lists named and hourly snapshots, ascending by LSN.
    pub fn list_named_snapshots(&self, volume_id: VolumeId) -> Result<Vec<NamedSnapshot>> {
        Ok(self.lock_state().get_volume(volume_id)?.retention.list_named_snapshots())
    }

    /// Lists up to `limit` commits at or before `until`, newest first. It ends at the record floor.
    pub async fn list_commits(
        &self,
        volume_id: VolumeId,
        until: Option<Lsn>,
        limit: u32,
    ) -> Result<Vec<CommitInfo>> {
        let (until, limit) = (until.unwrap_or(Lsn::MAX), MAX_LISTED_COMMITS.min(limit as usize));
        let read = self.read_volume(volume_id, |volume| {
            let mut commits: Vec<_> = (volume.tail.iter_commits(0, until).rev().take(limit))
                .map(|(record, _)| CommitInfo::from(record))
                .collect();
            let (manifest, record_floor) =
                (volume.manifest.clone(), volume.retention.get_log_floor());
            let first_commit = volume.fork_origin.as_ref().map(|origin| origin.describe_commit());
            Ok(async move {
                let remaining_count = limit - commits.len();
                if remaining_count > 0 {
                    let older = self.layer_store.list_commits(&manifest, until, remaining_count);
                    commits.extend(older.await?);
                }
                let is_listed = |commit: &CommitInfo| (1..=until).contains(&commit.lsn);
                commits.extend(first_commit.filter(is_listed));
                commits.truncate(limit);
                // Compaction drops expired records from some layers before others.
                commits.retain(|commit| commit.lsn >= record_floor);
                Ok(commits)
            })
        });
        let mut commits = read.await?;
        let state = self.lock_state();
        let retention = &state.get_stored_volume(volume_id)?.retention;
        commits
            .iter_mut()
            .for_each(|commit| commit.is_retained = retention.is_retained(commit.lsn));
        Ok(commits)
    }
}

fn check_released(lease_ids: &[LeaseId]) -> Result<()> {
    check_limit("the number of released leases", lease_ids.len(), MAX_RELEASED_LEASES)
}
