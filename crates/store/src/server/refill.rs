//! Decides whether a store that has started holds its share of the objects.
//!
//! Its disk may be empty or an older copy, and it has missed the puts of its downtime. So it
//! compares its index with the listing of each other store. Repair sends the missing copies.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use lazypage_core::Result;
use tokio::time::sleep;

use super::Store;
use super::repair::{check_copies, select_placements};
use crate::StoreState;
use crate::protocol::{CopyState, MAX_BATCH_LENGTH, ObjectInfo};
use crate::topology::StoreHandle;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A comparison is repeated after this many times its duration.
const PAUSE_FACTOR: u32 = 4;

/// The result of the comparison with one other store.
pub(super) enum RefillState {
    /// This store lacks `object_count` of that store's objects, including `first_key`.
    Incomplete {
        object_count: usize,
        first_key: String,
    },
    Complete,
}

impl Store {
    /// Returns why the store is not ready, if it is not.
    pub(super) fn check_readiness(&self) -> Result<(), String> {
        if let Some(fault) = self.disk.get_status().write_fault {
            return Err(fault);
        }
        // A dead store's objects are rebuilt from their other copies.
        let mut stores = self.list_uncompared_stores().into_iter();
        let Some(store) = stores.find(|store| !self.topology.is_dead(store)) else { return Ok(()) };
        let name = &store.name;
        Err(match self.refill_states.lock().get(name) {
            Some(RefillState::Incomplete { object_count, first_key }) => {
                format!("it lacks {object_count} objects of store {name}, such as {first_key}")
            }
            _ => format!("it has not compared its objects with those of store {name}"),
        })
    }

    fn list_uncompared_stores(&self) -> Vec<Arc<StoreHandle>> {
        if self.topology.get_state(&self.name) != Some(StoreState::Active) {
            return Vec::new();
        }
        let stores = self.topology.list_stores().into_iter().map(|store| store.0);
        let is_complete =
            |name| matches!(self.refill_states.lock().get(&name), Some(RefillState::Complete));
        stores.filter(|store| store.name != self.name && !is_complete(store.name.clone())).collect()
    }

    pub(super) async fn run_refill_check(self: Arc<Self>) {
        loop {
            let stores = self.list_uncompared_stores();
            let live_stores = stores.iter().filter(|store| !self.topology.is_dead(store));
            let comparisons: Vec<_> =
                live_stores.map(|store| self.wait_for_objects(store)).collect();
            join_all(comparisons).await;
            sleep(MIN_POLL_INTERVAL).await;
        }
    }

    /// Returns once this store has its share of the intact objects that `source` has now.
    async fn wait_for_objects(self: &Arc<Self>, source: &StoreHandle) -> Result<()> {
        // The configuration may list only some stores, and `source` knows the others.
        self.topology.exchange_gossip(source, self.topology.get_membership()).await?;
        let (mut objects, mut after) = (Vec::new(), String::new());
        loop {
            let page = source.list_objects("", &after).await?;
            let Some(last) = page.last() else { break };
            after.clone_from(&last.key);
            objects.extend(self.select_missing_objects(page));
        }
        let (mut request_time, mut request_delay) = (Instant::now(), self.tuning.repair_interval);
        while let Some(first) = objects.first() {
            // A repair round skips new objects and does not repeat a failed copy, and a long pause
            // follows it.
            if request_time.elapsed() >= request_delay {
                self.disk.request_repair_round();
                (request_time, request_delay) = (Instant::now(), request_delay.saturating_mul(2));
            }
            let (object_count, first_key) = (objects.len(), first.key.clone());
            let state = RefillState::Incomplete { object_count, first_key };
            self.refill_states.lock().insert(source.name.clone(), state);
            let (start_time, mut intact_objects) = (Instant::now(), Vec::new());
            for batch in objects.chunks(MAX_BATCH_LENGTH) {
                let states = check_copies(source, batch.to_vec(), false).await?;
                let present = batch.iter().zip(states).filter(|it| it.1 == CopyState::Present);
                intact_objects.extend(present.map(|it| it.0.clone()));
            }
            sleep(MIN_POLL_INTERVAL.max(start_time.elapsed() * PAUSE_FACTOR)).await;
            objects = self.select_missing_objects(intact_objects);
        }
        self.delete_unreadable_files(source).await?;
        self.refill_states.lock().insert(source.name.clone(), RefillState::Complete);
        Ok(())
    }

    /// Deletes the files without a readable header whose keys have a tombstone on `source`.
    async fn delete_unreadable_files(self: &Arc<Self>, source: &StoreHandle) -> Result<()> {
        for hashes in self.disk.list_unreadable_files().chunks(MAX_BATCH_LENGTH) {
            let objects = hashes.iter().map(|&put_id| ObjectInfo { put_id, ..Default::default() });
            let states = check_copies(source, Vec::from_iter(objects), false).await?;
            for (&hash, state) in hashes.iter().zip(states) {
                if state == CopyState::Deleted {
                    self.access_disk(move |store| store.disk.delete_unreadable_file(hash)).await?;
                }
            }
        }
        Ok(())
    }

    /// Returns those of `objects` that this store should hold, and does not.
    fn select_missing_objects(&self, mut objects: Vec<ObjectInfo>) -> Vec<ObjectInfo> {
        let stores = self.list_target_stores();
        objects.retain(|info| {
            self.disk.get_copy_state(info) == CopyState::Missing
                && select_placements(info, &stores).iter().any(|store| store.name == self.name)
        });
        objects
    }
}
