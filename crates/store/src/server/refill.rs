//! Decides whether a store that has started is ready.
//!
//! It has missed the puts of its downtime, so it compares its index with the listing of each other
//! store, and waits until repair has sent it its share.
//!
//! A store that started empty may have held one of the only two copies of any object, also outside
//! its share. So it omits no silent store, and waits until each listed object is in two failure
//! domains. Only then may the next disk be replaced (`journal/decisions/store-readiness.md`).

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures::future::join_all;
use lazypage_core::Result;
use tokio::time::sleep;

use super::Store;
use crate::StoreState;
use crate::protocol::{CopyState, MAX_BATCH_LENGTH, ObjectInfo, REFILL_DELAY};
use crate::ranking::{RankedStore, select_placements};
use crate::topology::StoreHandle;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A comparison is repeated after this many times its duration.
const PAUSE_FACTOR: u32 = 4;
/// An empty store cannot tell whether its address is new. It announces it after this time without a copy.
const FIRST_COPY_TIMEOUT: Duration = Duration::from_secs(10);

/// The result of the comparison with one other store.
pub(super) enum RefillState {
    /// `object_count` of that store's objects, including `first_key`, lack a required copy.
    Incomplete {
        object_count: usize,
        first_key: String,
    },
    Complete,
}

impl Store {
    /// Returns why the store is not ready, if it is not.
    pub(super) fn check_readiness(&self) -> Result<(), String> {
        self.disk.stalls.check_progress().map_err(|error| error.message)?;
        if let Some(fault) = self.disk.get_status().write_fault {
            return Err(fault);
        }
        let stores = self.list_uncompared_stores().into_iter();
        let Some(store) = stores.min_by_key(|store| store.is_reachable()) else { return Ok(()) };
        let name = &store.name;
        Err(match self.refill_states.lock().get(name) {
            _ if !store.is_reachable() => format!(
                "it cannot reach store {name}, which may hold the last copy of an object; restore \
                 the connection, or start or remove that store"
            ),
            Some(RefillState::Incomplete { object_count, first_key }) => {
                format!("{object_count} objects of store {name} lack a copy, such as {first_key}")
            }
            _ => format!("it has not compared its objects with those of store {name}"),
        })
    }

    /// Lists the stores whose comparison readiness still requires.
    fn list_uncompared_stores(&self) -> Vec<Arc<StoreHandle>> {
        let mut stores = match self.topology.get_state(&self.name) {
            Some(StoreState::Active | StoreState::Draining) if self.disk.is_refilling() => {
                self.topology.list_stores().into_iter().map(|(store, _)| store).collect()
            }
            Some(StoreState::Active) => self.topology.list_required_stores(),
            _ => Vec::new(),
        };
        let states = self.refill_states.lock();
        stores.retain(|store| {
            store.name != self.name
                && !matches!(states.get(&store.name), Some(RefillState::Complete))
        });
        stores
    }

    pub(super) async fn run_refill_check(self: Arc<Self>) {
        if self.disk.is_refilling() {
            sleep(REFILL_DELAY).await;
        }
        loop {
            let stores = self.list_uncompared_stores();
            // A store that knows no other may yet be contacted by some.
            if stores.is_empty()
                && !self.refill_states.lock().is_empty()
                && self.disk.is_refilling()
                && let Err(error) = self.access_disk(|store| store.disk.finish_refill()).await
            {
                tracing::warn!(%error, "cannot record the end of the refill");
            }
            let live_stores = stores.iter().filter(|store| !self.topology.is_dead(store));
            let comparisons: Vec<_> =
                live_stores.map(|store| self.wait_for_objects(store)).collect();
            join_all(comparisons).await;
            sleep(MIN_POLL_INTERVAL).await;
        }
    }

    /// Returns once each intact object that `source` has now has its required copies.
    async fn wait_for_objects(self: &Arc<Self>, source: &StoreHandle) -> Result<()> {
        // The configuration may list only some stores, and `source` knows the others.
        self.topology.exchange_gossip(source, self.topology.get_membership()).await?;
        // The reply may have named another zone, which replaces the handle.
        let Some(source) = &self.topology.find_store(&source.name) else { return Ok(()) };
        let (mut objects, mut after) = (Vec::new(), String::new());
        loop {
            let page = source.list_objects("", &after).await?;
            let Some(last) = page.last() else { break };
            after.clone_from(&last.key);
            objects.extend(self.select_incomplete_objects(page, source).await);
        }
        let (mut request_time, mut request_delay) = (Instant::now(), self.tuning.repair_interval);
        let first_copy_deadline = Instant::now() + FIRST_COPY_TIMEOUT;
        while let Some(first) = objects.first() {
            if self.disk.is_refilling()
                && Instant::now() >= first_copy_deadline
                && !self.is_address_known.swap(true, Relaxed)
            {
                self.announce_address();
            }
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
                let states = source.check_copies(batch.to_vec(), false).await?;
                let present = batch.iter().zip(states).filter(|it| it.1 == CopyState::Present);
                intact_objects.extend(present.map(|it| it.0.clone()));
            }
            sleep(MIN_POLL_INTERVAL.max(start_time.elapsed() * PAUSE_FACTOR)).await;
            objects = self.select_incomplete_objects(intact_objects, source).await;
        }
        self.delete_unreadable_files(source).await?;
        self.refill_states.lock().insert(source.name.clone(), RefillState::Complete);
        Ok(())
    }

    /// Deletes the files without a readable header whose keys have a tombstone on `source`.
    async fn delete_unreadable_files(self: &Arc<Self>, source: &StoreHandle) -> Result<()> {
        for hashes in self.disk.list_unreadable_files().chunks(MAX_BATCH_LENGTH) {
            let objects = hashes.iter().map(|&put_id| ObjectInfo { put_id, ..Default::default() });
            let states = source.check_copies(Vec::from_iter(objects), false).await?;
            for (&hash, state) in hashes.iter().zip(states) {
                if state == CopyState::Deleted {
                    self.access_disk(move |store| store.disk.delete_unreadable_file(hash)).await?;
                }
            }
        }
        Ok(())
    }

    /// Returns those of `source`'s `objects` that this store should hold, and does not. After an
    /// empty start, it also returns those that are only in the failure domain of `source`.
    async fn select_incomplete_objects(
        &self,
        objects: Vec<ObjectInfo>,
        source: &Arc<StoreHandle>,
    ) -> Vec<ObjectInfo> {
        let stores = self.list_target_stores();
        let (mut incomplete, others): (Vec<_>, Vec<_>) = objects.into_iter().partition(|info| {
            self.disk.get_copy_state(info) == CopyState::Missing
                && select_placements(&info.key, &stores).iter().any(|store| store.name == self.name)
        });
        if self.disk.is_refilling() && !others.is_empty() {
            let mut surveys = self.survey_objects(others, &stores).await;
            surveys.retain(|survey| !self.is_protected(survey, source.get_domain()));
            incomplete.extend(surveys.into_iter().map(|survey| survey.info));
        }
        incomplete
    }
}
