//! Background work. A repair round asks the placements of each local copy what they hold, and acts
//! as `plan` decides; the same loop repairs, rebalances and drains. Scrubbing finds corrupt copies.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use futures::{StreamExt, stream};
use lazypage_core::zones::FailureDomain;
use lazypage_core::{ErrorKind, Result, bail};
use tokio::time::{sleep, timeout};

use super::Store;
use super::plan::{Action, PlacementState, choose_action};
use crate::StoreState;
use crate::protocol::{ByteRange, CopyState, ObjectInfo, Request};
use crate::ranking::{RankedStore, is_surplus, select_placements, select_targets};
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

/// The local objects that need attention, as one repair round found them.
#[derive(Clone, Copy, Default)]
pub(super) struct RoundCounts {
    /// Those that are not confirmed on all of their placements.
    pub unconfirmed_count: u64,
    /// Those that are confirmed in no other failure domain.
    pub unprotected_count: u64,
}

/// The placements of one object in rank order, and what each has of it.
pub(super) struct ObjectSurvey {
    pub info: ObjectInfo,
    placements: Placements,
    states: Vec<PlacementState>,
}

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
            let counts = self.run_repair_round(membership_time).await;
            *self.last_round.lock() = Some((changes.clone(), counts));
            if counts.unprotected_count == 0 {
                self.announce_verified_zone();
            }
            let status = self.disk.get_status();
            metrics::gauge!("lazypage_store_objects").set(status.object_count as f64);
            metrics::gauge!("lazypage_store_stored_bytes").set(status.stored_bytes as f64);
            metrics::gauge!("lazypage_store_corrupt_objects")
                .set(status.corrupt_object_count as f64);

            let factor = match counts.unconfirmed_count {
                0 => IDLE_PAUSE_FACTOR,
                // An operator's command waits for the next count.
                _ if self.is_any_draining() => 0,
                _ => BUSY_PAUSE_FACTOR,
            };
            let idle_pause = start_time.elapsed() * factor;
            sleep(self.tuning.repair_interval).await;
            let _ = timeout(idle_pause.min(self.tuning.dead_timeout), changes.changed()).await;
        }
    }

    fn is_any_draining(&self) -> bool {
        self.topology.get_membership().members.values().any(|it| it.state == StoreState::Draining)
    }

    /// Returns the stores among which the placements of each object are chosen.
    pub(super) fn list_target_stores(&self) -> Placements {
        select_targets(self.topology.list_active_stores(), |store| self.topology.is_dead(store))
    }

    /// Repairs and counts every local object from before `membership_time`, when the membership
    /// last changed, and the later ones that are no longer being written.
    async fn run_repair_round(self: &Arc<Self>, membership_time: Instant) -> RoundCounts {
        let mut counts = RoundCounts::default();
        let is_active = match self.topology.get_state(&self.name) {
            Some(StoreState::Removed) => return counts,
            state => state == Some(StoreState::Active),
        };
        if is_active {
            *self.verified_copies.lock() = Default::default();
        }
        let stores = self.list_target_stores();
        let mut after = String::new();
        loop {
            let mut objects = self.disk.list_objects("", &after);
            let Some(last) = objects.last() else { return counts };
            after.clone_from(&last.key);
            // The writer of a new object may still be sending its third copy.
            let min_age = self.tuning.repair_interval;
            objects.retain(|info| {
                let write_time = self.disk.get_write_time(&info.key).filter(|_| is_active);
                write_time.is_none_or(|time| time <= membership_time || time.elapsed() >= min_age)
            });
            let surveys = self.survey_objects(objects, &stores).await;
            let unprotected =
                surveys.iter().filter(|survey| !self.is_protected(survey, self.get_domain()));
            counts.unprotected_count += unprotected.count() as u64;
            counts.unconfirmed_count += self.repair_objects(surveys, is_active).await;
        }
    }

    /// Returns whether a placement outside `domain` has the object's key, or knows of its deletion.
    pub(super) fn is_protected(
        &self,
        survey: &ObjectSurvey,
        domain: FailureDomain<&str, &str>,
    ) -> bool {
        survey.placements.iter().zip(&survey.states).any(|(store, state)| match state {
            PlacementState::Local => {
                self.get_domain() != domain
                    && self.disk.get_copy_state(&survey.info) != CopyState::Missing
            }
            PlacementState::Remote(state) => {
                store.get_domain() != domain && *state != CopyState::Missing
            }
            PlacementState::Unknown => false,
        })
    }

    /// Asks the placements of each of `objects`, among `stores`, for the states of their copies.
    pub(super) async fn survey_objects(
        &self,
        objects: Vec<ObjectInfo>,
        stores: &Placements,
    ) -> Vec<ObjectSurvey> {
        let placements: Vec<_> =
            objects.iter().map(|info| select_placements(&info.key, stores)).collect();
        let check_store = async |store: &Arc<StoreHandle>| {
            let is_placed =
                |index: &usize| placements[*index].iter().any(|other| Arc::ptr_eq(other, store));
            let indexes: Vec<_> = (0..objects.len()).filter(is_placed).collect();
            let selected = indexes.iter().map(|&index| objects[index].clone()).collect();
            let states = store.check_copies(selected, false).await.unwrap_or_default();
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

        let surveys = objects.into_iter().zip(placements).enumerate();
        Vec::from_iter(surveys.map(|(index, (info, placements))| {
            let get_state =
                |store: &Arc<StoreHandle>| match states.get(&(index, store.name.clone())) {
                    Some(state) => PlacementState::Remote(*state),
                    None if store.name == self.name => PlacementState::Local,
                    None => PlacementState::Unknown,
                };
            ObjectSurvey { info, states: placements.iter().map(get_state).collect(), placements }
        }))
    }

    /// Returns the count of objects that are not confirmed on all of their placements.
    async fn repair_objects(self: &Arc<Self>, surveys: Vec<ObjectSurvey>, is_active: bool) -> u64 {
        let mut actions = Vec::new();
        for ObjectSurvey { info, placements, states } in surveys {
            let action = choose_action(&states, is_active);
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
        let mut is_final = matches!(action, Action::Keep | Action::Delete | Action::RemoveSurplus);
        let result = match action {
            Action::Keep => self.verify_drained_object(&info, &placements).await,
            Action::Wait => Ok(()),
            Action::Copy(indexes) => {
                let byte_count = (info.size + COPY_OVERHEAD_BYTES) * indexes.len() as u64;
                let rate = self.tuning.repair_bytes_per_second.get() as f64;
                let min_duration_s = byte_count as f64 * MAX_CONCURRENT_COPIES as f64 / rate;
                let destinations = indexes.iter().map(|&index| &placements[index]).collect();
                let pause = sleep(Duration::from_secs_f64(min_duration_s));
                match tokio::join!(self.send_copies(info, destinations), pause).0 {
                    // No repair can complete it, so it must not block the drain.
                    Err(error) if error.kind == ErrorKind::Corrupt && self.is_any_draining() => {
                        is_final = true;
                        self.send_intact_blocks(key.clone(), &placements).await
                    }
                    result => result,
                }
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
        if !is_surplus(&info.key, (&self.name, self.zone.as_deref()), placements) {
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

async fn verify_remote_copy(store: &StoreHandle, info: &ObjectInfo) -> Result<()> {
    if store.check_copies(vec![info.clone()], true).await? != [CopyState::Present] {
        bail!(Unavailable, "store {} no longer has an intact copy", store.name);
    }
    Ok(())
}
