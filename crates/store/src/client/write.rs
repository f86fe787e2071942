//! Puts and deletes: a put is sent to three failure domains, and complete when two have confirmed.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use lazypage_core::limits::check_limit;
use lazypage_core::zones::FailureDomain;
use lazypage_core::{Result, UploadPriority, bail, error};
use object_store::PutPayload;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;
use xxhash_rust::xxh3::Xxh3;

use super::StoreClient;
use crate::protocol::{CopyState, ObjectInfo, REFILL_DELAY, Reply, Request};
use crate::ranking::{ACKNOWLEDGED_COPY_COUNT, COPY_COUNT, RankedStore, rank_stores};
use crate::topology::{Lane, StoreHandle, Topology};
use crate::{MAX_KEY_BYTES, MAX_OBJECT_BYTES};

/// A put that is not complete after this long goes to one more store.
const PUT_HEDGE_DELAY: Duration = Duration::from_secs(2);
/// Further low-priority puts wait before they start, so that pacing does not cause hedging.
pub(super) const MAX_PACED_PUT_COUNT: usize = 2;
/// A low-priority put that has waited this long is sent without pacing, so compaction keeps up.
const PACED_PUT_QUEUE_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a delete waits for stores beyond the two that it needs.
const DELETE_STRAGGLER_TIMEOUT: Duration = Duration::from_millis(100);
/// A put is sent again if a store does not confirm its copy within this time.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_PUT_ATTEMPT_COUNT: usize = 3;

/// The stores of one attempt of a put.
#[derive(Default)]
struct PutProgress {
    /// The active stores that have not been sent the put. The reachable ones are first.
    candidates: Vec<Arc<StoreHandle>>,
    pending_stores: Vec<Arc<StoreHandle>>,
    /// One store of each failure domain with a durable copy, and the zone in its reply.
    holders: Vec<(Arc<StoreHandle>, Option<String>)>,
}

impl PutProgress {
    fn has_copy_in(&self, domain: FailureDomain<&str, &str>) -> bool {
        let mut holders = self.holders.iter();
        holders.any(|(store, zone)| FailureDomain::new(zone.as_deref(), store.get_name()) == domain)
    }

    fn record_copy(&mut self, store: Arc<StoreHandle>, zone: Option<String>) {
        if !self.has_copy_in(FailureDomain::new(zone.as_deref(), &store.name)) {
            self.holders.push((store, zone));
        }
    }

    /// Returns the index of the first candidate in a failure domain without a copy or a pending put.
    /// If there is none, a hedge may go to a domain with a pending put.
    fn find_candidate(&self, is_hedge: bool) -> Option<usize> {
        let lacks_copy = |store: &Arc<StoreHandle>| !self.has_copy_in(store.get_domain());
        let is_unused = |store: &Arc<StoreHandle>| {
            lacks_copy(store)
                && self.pending_stores.iter().all(|other| other.get_domain() != store.get_domain())
        };
        let find_hedge = || self.candidates.iter().position(lacks_copy).filter(|_| is_hedge);
        self.candidates.iter().position(is_unused).or_else(find_hedge)
    }

    /// Returns whether too few copies are stored or pending. An unreachable store is sent only one
    /// of the first `required_count`.
    fn needs_candidate(&self, index: usize, required_count: usize) -> bool {
        let limit = if self.candidates[index].is_reachable() { COPY_COUNT } else { required_count };
        self.holders.len() + self.pending_stores.len() < limit
    }

    fn take_candidate(&mut self, index: usize) -> Arc<StoreHandle> {
        let store = self.candidates.remove(index);
        self.pending_stores.push(store.clone());
        store
    }
}

impl StoreClient {
    /// Returns `None` if `key` already has other content.
    pub(super) async fn put_object(
        &self,
        key: &str,
        payload: PutPayload,
        priority: UploadPriority,
    ) -> Result<Option<ObjectInfo>> {
        check_limit("the object name's length in bytes", key.len(), MAX_KEY_BYTES)?;
        check_limit("the object size in bytes", payload.content_length(), MAX_OBJECT_BYTES)?;
        self.topology.wait_for_membership().await?;
        let (lane, _permit) = select_lane(&self.paced_put_permits, priority).await;
        let (topology, owned_key) = (self.topology.clone(), key.to_owned());
        let (info, request) =
            tokio::task::spawn_blocking(move || encode_put(&topology, owned_key, &payload))
                .await
                .map_err(|cause| error!(Internal, "cannot encode a put: {cause}"))?;

        for _ in 0..MAX_PUT_ATTEMPT_COUNT {
            let start_time = Instant::now();
            let Some(holders) = self.send_copies(key, lane, &request).await? else {
                return Ok(None);
            };
            // During a longer put, the first holder's disk may have been replaced, and refilled
            // before the second copy existed.
            let confirmations = holders.iter().map(|store| confirm_copy(store, &info));
            if start_time.elapsed() < REFILL_DELAY
                || !join_all(confirmations).await.contains(&false)
            {
                return Ok(Some(info));
            }
        }
        bail!(Unavailable, "the stores have not confirmed their copies of {key}")
    }

    /// Sends the put `request` until two failure domains have a copy, and returns a store of each.
    /// Returns `None` if `key` already has other content.
    async fn send_copies(
        &self,
        key: &str,
        lane: Lane,
        request: &Bytes,
    ) -> Result<Option<Vec<Arc<StoreHandle>>>> {
        // Draining stores count, because concurrent drains can leave only one store active.
        let required_count = self.topology.list_stores().len().clamp(1, ACKNOWLEDGED_COPY_COUNT);
        let mut progress = PutProgress::default();
        let active_stores = self.topology.list_active_stores();
        progress.candidates.extend(rank_stores(key, &active_stores).into_iter().cloned());
        progress.candidates.sort_by_cached_key(|store| !store.is_reachable());
        // Each copy is a task, so that the third completes after the acknowledgement.
        let start_copy = |store: Arc<StoreHandle>| {
            let request = request.clone();
            tokio::spawn(async move { (store.send_request(lane, request).await, store) })
        };
        let mut copies = FuturesUnordered::new();
        while let Some(index) = progress.find_candidate(false)
            && progress.needs_candidate(index, required_count)
        {
            copies.push(start_copy(progress.take_candidate(index)));
        }
        let mut has_conflict = false;
        let mut last_failure = "no further zone or store is active".to_owned();
        while progress.holders.len() < required_count {
            let finished = timeout(PUT_HEDGE_DELAY, copies.next()).await;
            let is_hedge = finished.is_err();
            match finished {
                Ok(Some(Ok((result, store)))) => {
                    progress.pending_stores.retain(|pending| !Arc::ptr_eq(pending, &store));
                    match result {
                        Ok((Reply::Stored { zone }, _)) => progress.record_copy(store, zone),
                        Ok((Reply::Conflict, _)) => has_conflict = true,
                        Ok(_) => last_failure = store.build_reply_error().message,
                        Err(error) => last_failure = error.message,
                    }
                }
                Ok(None) if has_conflict => return Ok(None),
                Ok(None) => bail!(
                    Unavailable,
                    "{} of {required_count} copies of {key} are stored: {last_failure}",
                    progress.holders.len()
                ),
                Ok(Some(Err(_))) | Err(_) => {}
            }
            // After a conflict, further stores lack the key, and would accept a second content for it.
            if !has_conflict
                && progress.holders.len() < required_count
                && let Some(index) = progress.find_candidate(is_hedge)
                && (is_hedge || progress.needs_candidate(index, required_count))
            {
                copies.push(start_copy(progress.take_candidate(index)));
            }
        }
        Ok(Some(progress.holders.into_iter().map(|(store, _)| store).collect()))
    }

    /// Sends `keys` to every reachable store. A store that misses the delete learns of it from the
    /// others' tombstones.
    pub(super) async fn delete_objects(&self, keys: Vec<String>) -> Result<()> {
        self.topology.wait_for_membership().await?;
        let request = self.topology.encode_request(&Request::Delete { keys }, []);
        let stores = self.topology.list_stores();
        let store_count = stores.len();
        let send_delete = |store: Arc<StoreHandle>| {
            let request = request.clone();
            async move { (store.send_request(Lane::Small, request).await, store.name.clone()) }
        };
        let mut pending_names: Vec<_> = stores
            .iter()
            .filter(|store| store.0.is_reachable())
            .map(|store| store.0.name.clone())
            .collect();
        let mut replies: FuturesUnordered<_> =
            stores.into_iter().map(|store| send_delete(store.0)).collect();
        let mut confirmed_count = 0;
        let mut last_error = error!(Unavailable, "every store has been removed");
        while confirmed_count < ACKNOWLEDGED_COPY_COUNT.min(store_count).max(1) {
            let Some((reply, name)) = replies.next().await else { return Err(last_error) };
            pending_names.retain(|pending_name| *pending_name != name);
            match reply {
                Ok(_) => confirmed_count += 1,
                Err(error) => last_error = error,
            }
        }
        let wait_for_stragglers = async {
            while !pending_names.is_empty()
                && let Some((_, name)) = replies.next().await
            {
                pending_names.retain(|pending_name| *pending_name != name);
            }
        };
        let _ = timeout(DELETE_STRAGGLER_TIMEOUT, wait_for_stragglers).await;
        Ok(())
    }
}

/// Returns whether `store` answers in time, and has not lost its copy of `info`.
async fn confirm_copy(store: &StoreHandle, info: &ObjectInfo) -> bool {
    let states = timeout(CONFIRMATION_TIMEOUT, store.check_copies(vec![info.clone()], false)).await;
    matches!(states, Ok(Ok(states)) if states != [CopyState::Missing])
}

/// Returns the lane of a put, and the permit to hold until it completes.
async fn select_lane(
    permits: &Semaphore,
    priority: UploadPriority,
) -> (Lane, Option<SemaphorePermit<'_>>) {
    if priority == UploadPriority::Low
        && let Ok(Ok(permit)) = timeout(PACED_PUT_QUEUE_TIMEOUT, permits.acquire()).await
    {
        return (Lane::PacedUpload, Some(permit));
    }
    (Lane::Upload, None)
}

fn encode_put(topology: &Topology, key: String, payload: &PutPayload) -> (ObjectInfo, Bytes) {
    let mut hasher = Xxh3::new();
    payload.iter().for_each(|part| hasher.update(part));
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    let info = ObjectInfo {
        key,
        put_id: rand::random(),
        size: payload.content_length() as u64,
        checksum: hasher.digest128(),
        creation_unix_ms: now.as_millis() as i64,
    };
    (info.clone(), topology.encode_request(&Request::Put { info, is_repair: false }, payload))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_low_priority_put_is_not_paced_after_the_queue_timeout() {
        let (permits, start_time) = (Semaphore::new(1), tokio::time::Instant::now());
        let first = select_lane(&permits, UploadPriority::Low).await;
        assert!(matches!(first, (Lane::PacedUpload, Some(_))));
        for (priority, expected_delay) in [
            (UploadPriority::Normal, Duration::ZERO),
            (UploadPriority::Low, PACED_PUT_QUEUE_TIMEOUT),
        ] {
            assert!(matches!(select_lane(&permits, priority).await, (Lane::Upload, None)));
            assert_eq!(start_time.elapsed(), expected_delay);
        }
    }
}
