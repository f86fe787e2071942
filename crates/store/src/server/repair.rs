//! Background work. A repair round asks the placements of each local copy what they hold, and acts
//! as `plan` decides; the same loop repairs, rebalances and drains. Scrubbing finds corrupt copies.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use futures::{StreamExt, stream};
use lazypage_core::{ErrorKind, Result, bail};
use tokio::time::{sleep, timeout};

use super::Store;
use super::plan::{Action, PlacementState, choose_action};
use crate::StoreState;
use crate::membership::{COPY_COUNT, rank_stores};
use crate::protocol::{ByteRange, CopyState, ObjectInfo, Reply, Request};
use crate::topology::{Lane, StoreHandle};

const MAX_CONCURRENT_COPIES: usize = 2;
/// What the fsyncs of one copy cost, in bytes written. They delay the log of a node on that disk.
const COPY_OVERHEAD_BYTES: u64 = 512 << 10;
/// After a round that found nothing to fix, repair pauses for this many times its duration.
const IDLE_PAUSE_FACTOR: u32 = 200;
/// The same after any other round.
const BUSY_PAUSE_FACTOR: u32 = 20;
/// The scan of all copies reads 350 GB a day. A read verifies its own blocks in any case.
const SCRUB_BYTES_PER_SECOND: f64 = 4e6;
/// What opening a file costs, in bytes read.
const SCRUB_FILE_OVERHEAD_BYTES: u64 = 16 << 10;

type Placements = Vec<Arc<StoreHandle>>;

impl Store {
    pub(super) async fn run_repair(self: Arc<Self>) {
        let mut changes = self.topology.changes.subscribe();
        let (mut membership, mut membership_time) =
            (self.topology.get_membership(), Instant::now());
        loop {
            changes.mark_unchanged();
            let start_time = Instant::now();
            if std::mem::replace(&mut membership, self.topology.get_membership()) != membership {
                membership_time = Instant::now();
            }
            let unconfirmed_count = self.run_repair_round(membership_time).await;
            *self.last_round.lock() = Some((changes.clone(), unconfirmed_count));
            let status = self.disk.get_status();
            metrics::gauge!("lazypage_store_objects").set(status.object_count as f64);
            metrics::gauge!("lazypage_store_stored_bytes").set(status.stored_bytes as f64);
            metrics::gauge!("lazypage_store_corrupt_objects")
                .set(status.corrupt_object_count as f64);

            let factor = match unconfirmed_count {
                0 => IDLE_PAUSE_FACTOR,
                // An operator's command waits for the next count.
                _ if membership.0.values().any(|it| it.state == StoreState::Draining) => 0,
                _ => BUSY_PAUSE_FACTOR,
            };
            let idle_pause = start_time.elapsed() * factor;
            sleep(self.tuning.repair_interval).await;
            let _ = timeout(idle_pause.min(self.tuning.dead_timeout), changes.changed()).await;
        }
    }

    /// Returns the stores among which the placements of each object are chosen.
    pub(super) fn list_target_stores(&self) -> Placements {
        // A dead store is replaced by the next in rank, if there is one.
        let stores = self.topology.list_stores().into_iter();
        let mut stores: Placements =
            stores.filter(|store| store.1 == StoreState::Active).map(|store| store.0).collect();
        stores.sort_by_cached_key(|store| self.topology.is_dead(store));
        let live_count = stores.iter().filter(|store| !self.topology.is_dead(store)).count();
        stores.truncate(live_count.max(COPY_COUNT));
        stores
    }

    /// Returns the count of local objects that are not confirmed on all of their placements. It
    /// covers every object from before `membership_time`, when the membership last changed.
    async fn run_repair_round(self: &Arc<Self>, membership_time: Instant) -> u64 {
        let is_active = match self.topology.get_state(&self.name) {
            Some(StoreState::Removed) => return 0,
            state => state == Some(StoreState::Active),
        };
        if is_active {
            *self.verified_copies.lock() = Default::default();
        }
        let stores = self.list_target_stores();
        let mut unconfirmed_count = 0;
        let mut after = String::new();
        loop {
            let mut objects = self.disk.list_objects("", &after);
            let Some(last) = objects.last() else { return unconfirmed_count };
            after.clone_from(&last.key);
            // The writer of a new object may still be sending its third copy.
            let min_age = self.tuning.repair_interval;
            objects.retain(|info| {
                let write_time = self.disk.get_write_time(&info.key).filter(|_| is_active);
                write_time.is_none_or(|time| time <= membership_time || time.elapsed() >= min_age)
            });
            unconfirmed_count += self.repair_objects(objects, &stores, is_active).await;
        }
    }

    async fn repair_objects(
        self: &Arc<Self>,
        objects: Vec<ObjectInfo>,
        stores: &Placements,
        is_active: bool,
    ) -> u64 {
        let placements: Vec<_> =
            objects.iter().map(|info| select_placements(info, stores)).collect();
        let check_store = async |store: &Arc<StoreHandle>| {
            let is_placed =
                |index: &usize| placements[*index].iter().any(|other| Arc::ptr_eq(other, store));
            let indexes: Vec<_> = (0..objects.len()).filter(is_placed).collect();
            let selected = indexes.iter().map(|&index| objects[index].clone()).collect();
            let states = check_copies(store, selected, false).await.unwrap_or_default();
            let name = store.name.clone();
            indexes
                .into_iter()
                .zip(states)
                .map(move |(index, state)| ((index, name.clone()), state))
        };
        let remote_stores =
            stores.iter().filter(|store| store.name != self.name && store.is_reachable());
        let checks: Vec<_> = remote_stores.map(check_store).collect();
        let states: HashMap<_, _> = join_all(checks).await.into_iter().flatten().collect();

        let mut actions = Vec::new();
        for (index, (info, placements)) in objects.into_iter().zip(placements).enumerate() {
            let get_state =
                |store: &Arc<StoreHandle>| match states.get(&(index, store.name.clone())) {
                    Some(state) => PlacementState::Remote(*state),
                    None if store.name == self.name => PlacementState::Local,
                    None => PlacementState::Unknown,
                };
            let action =
                choose_action(&placements.iter().map(get_state).collect::<Vec<_>>(), is_active);
            if action != Action::Keep || !is_active {
                actions.push(self.clone().perform_action(action, info, placements));
            }
        }
        let results = stream::iter(actions).buffer_unordered(MAX_CONCURRENT_COPIES);
        results.filter(|is_confirmed| std::future::ready(!is_confirmed)).count().await as u64
    }

    /// Returns whether the object needs no further attention from this store.
    async fn perform_action(
        self: Arc<Self>,
        action: Action,
        info: ObjectInfo,
        placements: Placements,
    ) -> bool {
        let key = info.key.clone();
        let is_final = matches!(action, Action::Keep | Action::Delete | Action::RemoveSurplus);
        let result = match action {
            Action::Keep => self.verify_drained_object(&info, &placements).await,
            Action::Wait => Ok(()),
            Action::Copy(indexes) => {
                let byte_count = (info.size + COPY_OVERHEAD_BYTES) * indexes.len() as u64;
                let rate = self.tuning.repair_bytes_per_second.get() as f64;
                let min_duration_s = byte_count as f64 * MAX_CONCURRENT_COPIES as f64 / rate;
                let destinations = indexes.iter().map(|&index| &placements[index]).collect();
                let pause = sleep(Duration::from_secs_f64(min_duration_s));
                tokio::join!(self.send_copies(info, destinations), pause).0
            }
            Action::Delete => {
                self.access_disk(move |store| {
                    store.disk.delete_object(&info.key, Some(info.put_id))
                })
                .await
            }
            Action::RemoveSurplus => self.remove_surplus(info, &placements).await,
        };
        if let Err(error) = &result {
            tracing::warn!(key, %error, "cannot repair an object");
        }
        is_final && result.is_ok()
    }

    async fn send_copies(
        self: &Arc<Self>,
        info: ObjectInfo,
        destinations: Vec<&Arc<StoreHandle>>,
    ) -> Result<()> {
        let key = info.key.clone();
        let encode_put = move |store: &Store| {
            let found = store.disk.read_object(&key, &ByteRange::Suffix(u64::MAX))?;
            Ok(found.map(|(info, content)| {
                store.topology.encode_request(&Request::Put { info, is_repair: true }, [&content])
            }))
        };
        let request = match self.access_disk(encode_put.clone()).await {
            Err(error) if error.kind == ErrorKind::Corrupt => {
                self.reassemble_object(info).await?;
                self.access_disk(encode_put).await
            }
            result => result,
        };
        let Some(request) = request? else { return Ok(()) };
        let puts: Vec<_> = destinations
            .iter()
            .map(|store| store.send_request(Lane::Upload, request.clone()))
            .collect();
        join_all(puts).await.into_iter().try_for_each(|result| {
            result.map(|_| metrics::counter!("lazypage_store_repaired_copies_total").increment(1))
        })
    }

    /// A draining store is about to give up its copy, so each placement verifies its content, once.
    async fn verify_drained_object(
        &self,
        info: &ObjectInfo,
        placements: &Placements,
    ) -> Result<()> {
        for store in placements {
            let copy = (info.put_id, store.name.clone());
            if !self.verified_copies.lock().contains(&copy) {
                verify_remote_copy(store, info).await?;
                self.verified_copies.lock().insert(copy);
            }
        }
        Ok(())
    }

    /// The index of a placement is not enough to give up a copy: each must verify its content.
    async fn remove_surplus(
        self: &Arc<Self>,
        info: ObjectInfo,
        placements: &Placements,
    ) -> Result<()> {
        // A store that has taken itself for dead is not ranked by the rule that makes this safe.
        let mut ranking: Vec<_> =
            placements.iter().map(|store| &store.name).chain([&self.name]).collect();
        rank_stores(&info.key, &mut ranking, |name| name);
        if ranking.last() != Some(&&self.name) {
            return Ok(());
        }
        for store in placements {
            verify_remote_copy(store, &info).await?;
        }
        self.access_disk(move |store| store.disk.remove_surplus_copy(&info)).await
    }

    pub(super) async fn run_scrub(self: Arc<Self>) {
        loop {
            let mut after = String::new();
            while let objects = self.disk.list_objects("", &after)
                && !objects.is_empty()
            {
                for info in objects {
                    after.clone_from(&info.key);
                    let byte_count = info.size + SCRUB_FILE_OVERHEAD_BYTES;
                    // `verify_object` logs and marks a corrupt copy.
                    let _ =
                        self.access_disk(move |store| store.disk.verify_object(&info.key)).await;
                    sleep(Duration::from_secs_f64(byte_count as f64 / SCRUB_BYTES_PER_SECOND))
                        .await;
                }
            }
            sleep(self.tuning.scrub_interval).await;
        }
    }
}

/// Returns those of `stores` that should hold the object, in rank order.
pub(super) fn select_placements(info: &ObjectInfo, stores: &Placements) -> Placements {
    let mut placements = stores.clone();
    rank_stores(&info.key, &mut placements, |store| &store.name);
    placements.truncate(COPY_COUNT);
    placements
}

async fn verify_remote_copy(store: &StoreHandle, info: &ObjectInfo) -> Result<()> {
    if check_copies(store, vec![info.clone()], true).await? != [CopyState::Present] {
        bail!(Unavailable, "store {} no longer has an intact copy", store.name);
    }
    Ok(())
}

pub(super) async fn check_copies(
    store: &StoreHandle,
    objects: Vec<ObjectInfo>,
    verify_content: bool,
) -> Result<Vec<CopyState>> {
    let request = store.encode_request(&Request::Check { objects, verify_content });
    match store.send_request(Lane::Download, request).await? {
        (Reply::CopyStates(states), _) => Ok(states),
        _ => Err(store.build_reply_error()),
    }
}
