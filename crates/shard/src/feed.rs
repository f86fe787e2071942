//! The commits that the change feed reads, and its named consumers.

use std::ops::RangeInclusive;

use lazypage_core::{
    Lsn, Outcome, OutcomeRecord, Result, VolumeId, bail, error,
    limits::check_name,
    wire::{CommitInfo, ConsumerInfo, FeedOperation, SnapshotInfo},
};

use crate::{Shard, SnapshotView, command::Operation, state::Volume};

const MAX_CONSUMER_RETENTION_DAYS: u64 = 30;

/// The commits of one volume that a consumer has not acknowledged.
#[derive(Clone, Debug)]
pub struct UnreadCommits {
    /// The name that the volume has or had.
    pub name: String,
    /// The volume, which may be deleted.
    pub volume_id: VolumeId,
    /// It ends at the head.
    pub lsns: RangeInclusive<Lsn>,
    /// The first snapshot of a fork, if `lsns` starts with that.
    pub fork: Option<CommitInfo>,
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
    /// Logs an operation that creates or deletes a consumer, or acknowledges commits.
    pub async fn apply_feed_operation(&self, mut operation: FeedOperation) -> Result<()> {
        match &mut operation {
            FeedOperation::Create { consumer, retention_ms, .. } => {
                check_name(consumer)?;
                if *retention_ms > MAX_CONSUMER_RETENTION_DAYS * 24 * 60 * 60 * 1000 {
                    bail!(
                        LimitExceeded,
                        "the retention is above the limit of {MAX_CONSUMER_RETENTION_DAYS} days"
                    );
                }
            }
            FeedOperation::Acknowledge { consumer, positions } => {
                let state = self.lock_state();
                let purges = &state.get_consumer(consumer)?.purges;
                positions.retain(|(id, _)| {
                    state.get_stored_volume(*id).is_ok() || purges.contains_key(id)
                });
                if positions.is_empty() {
                    return Ok(());
                }
            }
            _ => {}
        }
        self.propose_operation(Operation::Feed(operation)).await.map(drop)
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
                        fork: None,
                    },
                    *time_ms,
                )
            },
        );
        let volumes = state.iter_volumes().filter_map(|volume| {
            let (next_lsn, head) = (volume.get_unread_lsn(consumer)?, volume.head.snapshot);
            let origin =
                volume.fork_origin.as_ref().filter(|origin| origin.snapshot.lsn == next_lsn);
            Some(UnreadCommits {
                name: volume.name.to_string(),
                volume_id: head.volume_id,
                lsns: next_lsn..=head.id.lsn,
                fork: origin.map(|origin| origin.describe_commit()),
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
