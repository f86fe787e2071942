//! The commits that the change feed reads, and its named consumers.

use std::ops::RangeInclusive;

use lazypage_core::{
    Lsn, Outcome, OutcomeRecord, Result, TransactionId, VolumeId, bail, error,
    limits::check_name,
    wire::{CommitInfo, CommitKind, ConsumerInfo, FeedOperation, SnapshotInfo},
};

use crate::{Shard, SnapshotView, command::Operation, state::Volume};

const MAX_CONSUMER_RETENTION_DAYS: u64 = 30;
/// The cluster version from which commands have `extends_unread_commits` and `notifies_consumers`.
pub(crate) const FEED_CLUSTER_VERSION: u32 = 5;

/// The commits of one volume that a consumer has not acknowledged.
#[derive(Clone, Debug)]
pub struct UnreadCommits {
    /// The name that the volume has or had.
    pub name: String,
    /// The volume, which may be deleted.
    pub volume_id: VolumeId,
    /// It ends at the head.
    pub lsns: RangeInclusive<Lsn>,
    /// The first snapshot of a fork or of an adopted volume, if `lsns` starts with that.
    pub first_snapshot: Option<(CommitInfo, CommitKind)>,
}

/// What a consumer has not acknowledged on one shard.
#[derive(Clone, Debug, Default)]
pub struct FeedBacklog {
    /// The volumes that exist.
    pub volumes: Vec<UnreadCommits>,
    /// The purged volumes, each with the Unix time of its purge.
    pub purges: Vec<(UnreadCommits, u64)>,
}

impl Shard {
    async fn propose_feed_operation(&self, operation: FeedOperation) -> Result<()> {
        self.propose_operation(Operation::Feed(operation)).await.map(drop)
    }

    /// Creates a consumer, or changes its retention.
    pub async fn create_consumer(
        &self,
        transaction_id: TransactionId,
        consumer: &str,
        retention_ms: u64,
    ) -> Result<()> {
        check_name(consumer)?;
        if retention_ms > MAX_CONSUMER_RETENTION_DAYS * 24 * 60 * 60 * 1000 {
            bail!(
                LimitExceeded,
                "the retention is above the limit of {MAX_CONSUMER_RETENTION_DAYS} days"
            );
        }
        let extends_unread_commits = self.has_cluster_version(FEED_CLUSTER_VERSION);
        let consumer = consumer.to_owned();
        self.propose_feed_operation(FeedOperation::Create {
            transaction_id,
            consumer,
            retention_ms,
            extends_unread_commits,
        })
        .await
    }

    /// Deletes a consumer, if it exists.
    pub async fn delete_consumer(
        &self,
        transaction_id: TransactionId,
        consumer: &str,
    ) -> Result<()> {
        let consumer = consumer.to_owned();
        self.propose_feed_operation(FeedOperation::Delete { transaction_id, consumer }).await
    }

    /// Releases the commits up to those of `positions` that are of this shard, and returns their number.
    pub async fn acknowledge_commits(
        &self,
        consumer: &str,
        positions: &[(VolumeId, Lsn)],
    ) -> Result<usize> {
        let positions = {
            let state = self.lock_state();
            let purges = &state.get_consumer(consumer)?.purges;
            let is_local = |id| state.get_stored_volume(id).is_ok() || purges.contains_key(&id);
            Vec::from_iter(positions.iter().copied().filter(|&(id, _)| is_local(id)))
        };
        let (consumer, count) = (consumer.to_owned(), positions.len());
        if count > 0 {
            self.propose_feed_operation(FeedOperation::Acknowledge { consumer, positions }).await?;
        }
        Ok(count)
    }

    /// Returns the first commit of a volume that `consumer` has not acknowledged, if there is one.
    pub fn get_unread_lsn(&self, consumer: &str, volume_id: VolumeId) -> Option<Lsn> {
        self.lock_state().get_stored_volume(volume_id).ok()?.get_unread_lsn(consumer)
    }

    /// Returns what `consumer` has not acknowledged in the applied state.
    pub fn get_feed_backlog(&self, consumer: &str) -> Result<FeedBacklog> {
        let state = self.lock_state();
        let purges = state.get_consumer(consumer)?.purges.iter().map(
            |(&volume_id, (name, lsn, time_ms))| {
                (
                    UnreadCommits {
                        name: name.to_string(),
                        volume_id,
                        lsns: *lsn..=*lsn,
                        first_snapshot: None,
                    },
                    *time_ms,
                )
            },
        );
        let volumes = state.iter_volumes().filter_map(|volume| {
            let (next_lsn, head) = (volume.get_unread_lsn(consumer)?, volume.head.snapshot);
            let origin =
                volume.fork_origin.as_ref().filter(|origin| origin.snapshot.lsn == next_lsn);
            let adoption = (volume.retention.get_feed_positions().get_adoption_time_ms(consumer))
                .map(|time_ms| CommitInfo { lsn: next_lsn, time_ms, ..CommitInfo::default() });
            let fork = origin.map(|origin| (origin.describe_commit(), CommitKind::Fork));
            Some(UnreadCommits {
                name: volume.name.to_string(),
                volume_id: head.volume_id,
                lsns: next_lsn..=head.id.lsn,
                first_snapshot: adoption.map(|info| (info, CommitKind::Pages)).or(fork),
            })
        });
        Ok(FeedBacklog { volumes: volumes.collect(), purges: purges.collect() })
    }

    /// Describes the consumers in the applied state.
    pub fn list_consumers(&self) -> Vec<ConsumerInfo> {
        let state = self.lock_state();
        let consumers = state.header.consumers.iter().map(|(name, consumer)| {
            let count_unread = |volume: &Volume| {
                Some(volume.head.snapshot.id.lsn + 1 - volume.get_unread_lsn(name)?)
            };
            let unread_counts = state.iter_volumes().filter_map(|volume| count_unread(volume));
            ConsumerInfo {
                name: name.to_string(),
                retention_ms: consumer.retention_ms,
                unread_commit_count: unread_counts.sum::<u64>() + consumer.purges.len() as u64,
            }
        });
        consumers.collect()
    }

    /// Opens the snapshot `since`, and each later one up to `until` with the record of its commit. The
    /// volume may be deleted. Fails with `SnapshotExpired` unless the first two snapshots are retained.
    pub async fn open_commits(
        &self,
        volume_id: VolumeId,
        since: Lsn,
        until: Lsn,
    ) -> Result<(SnapshotView, Vec<(OutcomeRecord, SnapshotView)>)> {
        let base =
            self.find_snapshot(volume_id, since, |volume| volume.check_readable(since)).await?;
        let base =
            base.ok_or_else(|| error!(Corrupt, "retained snapshot {since} has no commit record"))?;
        let read = self.read_volume(volume_id, |volume| {
            let until = until.min(volume.head.snapshot.id.lsn);
            if since < until {
                volume.check_readable(since + 1)?;
            }
            let in_tail = volume.tail.iter_commits(since, until);
            let in_tail =
                Vec::from_iter(in_tail.map(|(record, commit)| (record.clone(), commit.page_count)));
            let manifest = volume.manifest.clone();
            Ok(async move {
                let mut commits =
                    self.layer_store.list_commit_records(&manifest, since, until).await?;
                commits.extend(in_tail);
                Ok((commits, until))
            })
        });
        let (records, until) = read.await?;
        let state = self.lock_state();
        let volume = state.get_stored_volume(volume_id)?;
        let mut commits = Vec::new();
        for ((record, page_count), lsn) in records.into_iter().zip(since + 1..) {
            let Outcome::Committed { snapshot: id, .. } = record.outcome else { break };
            if id.lsn != lsn || !volume.retention.is_retained(lsn) {
                break;
            }
            commits
                .push((record, self.create_view(volume, SnapshotInfo { id, page_count, ..base })));
        }
        if commits.is_empty() && since < until {
            bail!(SnapshotExpired, "commit {} of volume {:?} has expired", since + 1, volume.name);
        }
        Ok((self.create_view(volume, base), commits))
    }
}
