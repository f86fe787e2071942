//! The named consumers of the change feed, and the snapshots that they hold.
//!
//! A volume has a position for a consumer only while that has unread commits. The first of them
//! creates the position, at the snapshot that it supersedes. So a position holds only snapshots that
//! were retained already, and a volume without commits costs nothing.

use std::{collections::BTreeMap, sync::Arc};

use lazypage_core::{Lsn, Result, VolumeId, error, limits::check_limit, wire::FeedOperation};
use serde::{Deserialize, Serialize};

use super::{ShardState, Volume, floor::Floor};

const MAX_CONSUMER_COUNT: usize = 16;
/// A consumer with more unread purges than this is deleted.
const MAX_PURGE_COUNT: usize = 65_536;

/// A consumer's part in one shard.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Consumer {
    pub retention_ms: u64,
    /// The name, the head and the Unix time of each volume that was purged with unread commits.
    pub purges: BTreeMap<VolumeId, (Arc<str>, Lsn, u64)>,
}

pub(crate) type Consumers = Arc<BTreeMap<Arc<str>, Consumer>>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Position {
    /// The next commit to read. It is the first snapshot of a fork until that is acknowledged.
    next_lsn: Lsn,
    /// Rises once the commits have been unread for the consumer's retention.
    floor: Floor,
    /// Present while `next_lsn` is the head with which a rebuild or a restore has adopted the volume.
    adoption_time_ms: Option<u64>,
}

/// The positions of the consumers that have unread commits of one volume.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct FeedPositions(BTreeMap<Arc<str>, Position>);

impl FeedPositions {
    /// Makes the snapshot `lsn` unread for all `consumers`. `first_lsn` is the oldest one to hold.
    pub fn record_snapshot(
        &mut self,
        consumers: &Consumers,
        lsn: Lsn,
        first_lsn: Lsn,
        now_ms: u64,
    ) {
        for (name, consumer) in consumers.iter() {
            let create_position = || Position {
                next_lsn: lsn,
                floor: Floor::starting_at(first_lsn),
                adoption_time_ms: None,
            };
            let position = self.0.entry(name.clone()).or_insert_with(create_position);
            position.floor.schedule_step(lsn, now_ms, consumer.retention_ms);
        }
    }

    /// Returns the first commit that `consumer` has not acknowledged, if there is one.
    pub fn get_next_lsn(&self, consumer: &str) -> Option<Lsn> {
        self.0.get(consumer).map(|position| position.next_lsn)
    }

    /// Returns the Unix time of the volume's adoption, if `consumer` has not acknowledged that.
    pub fn get_adoption_time_ms(&self, consumer: &str) -> Option<u64> {
        self.0.get(consumer)?.adoption_time_ms
    }

    /// Returns the LSN from which the consumers need every snapshot.
    pub fn get_floor(&self) -> Lsn {
        let get_floor =
            |position: &Position| position.next_lsn.saturating_sub(1).max(position.floor.get_lsn());
        self.0.values().map(get_floor).min().unwrap_or(Lsn::MAX)
    }

    /// Releases the commits up to `lsn`, which is at most `head_lsn`.
    pub fn acknowledge_commits(&mut self, consumer: &str, lsn: Lsn, head_lsn: Lsn) {
        if lsn == head_lsn {
            self.0.remove(consumer);
        } else if let Some(position) = self.0.get_mut(consumer).filter(|it| it.next_lsn <= lsn) {
            (position.next_lsn, position.adoption_time_ms) = (lsn + 1, None);
        }
    }

    pub fn get_next_deadline(&self) -> Option<u64> {
        self.0.values().filter_map(|position| position.floor.get_next_deadline()).min()
    }

    pub fn apply_expiry(&mut self, now_ms: u64) {
        self.0.values_mut().for_each(|position| position.floor.apply_expiry(now_ms));
    }
}

impl ShardState {
    pub fn get_consumer(&self, name: &str) -> Result<&Consumer> {
        self.header.consumers.get(name).ok_or_else(|| {
            error!(
                InvalidArgument,
                "no consumer is named {name:?}; a rebuild, a restore or a forced recovery deletes all"
            )
        })
    }

    pub(super) fn apply_feed_operation(&mut self, operation: FeedOperation) -> Result<()> {
        match operation {
            FeedOperation::Create {
                transaction_id,
                consumer,
                retention_ms,
                extends_unread_commits,
            } => self.apply_once(transaction_id, |state| {
                if extends_unread_commits {
                    state.extend_unread_commits(&consumer, retention_ms);
                }
                state.create_consumer(&consumer, retention_ms)
            }),
            FeedOperation::Delete { transaction_id, consumer } => {
                self.apply_once(transaction_id, |state| {
                    state.delete_consumer(&consumer);
                    Ok(())
                })
            }
            FeedOperation::Acknowledge { consumer, positions } => {
                self.get_consumer(&consumer)?;
                (positions.into_iter())
                    .try_for_each(|(id, lsn)| self.acknowledge_commits(&consumer, id, lsn))
            }
            FeedOperation::Read { .. } | FeedOperation::List => Ok(()),
        }
    }

    fn create_consumer(&mut self, name: &str, retention_ms: u64) -> Result<()> {
        let consumers = Arc::make_mut(&mut self.header.consumers);
        let consumer_count = consumers.len() + usize::from(!consumers.contains_key(name));
        check_limit("the number of consumers", consumer_count, MAX_CONSUMER_COUNT)?;
        consumers.entry(name.into()).or_default().retention_ms = retention_ms;
        Ok(())
    }

    /// Keeps the unread commits of the consumer `name` for `new_ms`, if its retention is shorter.
    fn extend_unread_commits(&mut self, name: &str, new_ms: u64) {
        let old_ms = self.header.consumers.get(name).map(|consumer| consumer.retention_ms);
        let Some(old_ms) = old_ms.filter(|&old_ms| old_ms < new_ms) else { return };
        let now_ms = self.header.time.clock_ms;
        let extend_position = |positions: &mut FeedPositions| {
            if let Some(position) = positions.0.get_mut(name) {
                position.floor.extend_retention(old_ms, new_ms, now_ms);
            }
        };
        let unread = self.iter_volumes().filter(|volume| volume.get_unread_lsn(name).is_some());
        for id in Vec::from_iter(unread.map(|volume| volume.head.snapshot.volume_id)) {
            _ = self.update_volume(id, |it| it.retention.update_feed_positions(extend_position));
        }
    }

    fn delete_consumer(&mut self, name: &str) {
        Arc::make_mut(&mut self.header.consumers).remove(name);
        let unread = self.iter_volumes().filter(|volume| volume.get_unread_lsn(name).is_some());
        for head in Vec::from_iter(unread.map(|volume| volume.head.snapshot)) {
            _ = self.acknowledge_commits(name, head.volume_id, head.id.lsn);
        }
    }

    fn acknowledge_commits(&mut self, consumer: &str, id: VolumeId, lsn: Lsn) -> Result<()> {
        let Some(head_lsn) = self.volumes.get(&id).map(|volume| volume.head.snapshot.id.lsn) else {
            let purge =
                self.header.consumers.get(consumer).and_then(|consumer| consumer.purges.get(&id));
            if purge.is_some_and(|(_, head_lsn, _)| *head_lsn <= lsn) {
                let consumer = Arc::make_mut(&mut self.header.consumers).get_mut(consumer);
                consumer.map(|consumer| consumer.purges.remove(&id));
            }
            return Ok(());
        };
        if lsn > head_lsn {
            return self.volumes[&id].check_readable(lsn);
        }
        self.update_volume(id, |volume| {
            volume.retention.update_feed_positions(|positions| {
                positions.acknowledge_commits(consumer, lsn, head_lsn)
            });
        })
    }

    /// Makes the head of an adopted volume unread for the consumers, which have none of its rows.
    pub(super) fn record_adoption(&self, volume: &mut Arc<Volume>) {
        let (lsn, time) = (volume.head.snapshot.id.lsn, self.header.time);
        if lsn == 0 || self.header.consumers.is_empty() {
            return;
        }
        Arc::make_mut(volume).retention.update_feed_positions(|positions| {
            positions.record_snapshot(&self.header.consumers, lsn, lsn, time.clock_ms);
            positions.0.values_mut().for_each(|it| it.adoption_time_ms = Some(time.wall_ms));
        });
    }

    /// Tells the consumers that will never read some commits of `volume`.
    pub(super) fn record_unread_purge(&mut self, volume: &Volume) {
        let (head, time_ms) = (volume.head.snapshot, self.header.time.wall_ms);
        for name in Vec::from_iter(self.header.consumers.keys().cloned()) {
            if volume.get_unread_lsn(&name).is_some() {
                let consumer =
                    Arc::make_mut(&mut self.header.consumers).entry(name.clone()).or_default();
                consumer.purges.insert(head.volume_id, (volume.name.clone(), head.id.lsn, time_ms));
                if consumer.purges.len() > MAX_PURGE_COUNT {
                    self.delete_consumer(&name);
                }
            }
        }
    }
}

impl Volume {
    /// Returns the first commit that `consumer` has not acknowledged, if there is one.
    pub fn get_unread_lsn(&self, consumer: &str) -> Option<Lsn> {
        self.retention.get_feed_positions().get_next_lsn(consumer)
    }
}
