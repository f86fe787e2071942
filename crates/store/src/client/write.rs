//! Puts and deletes: sent to three stores, and complete when two have confirmed.

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lazypage_core::limits::check_limit;
use lazypage_core::{Result, UploadPriority, bail, error};
use object_store::PutPayload;
use tokio::sync::{Semaphore, SemaphorePermit};
use xxhash_rust::xxh3::Xxh3;

use super::StoreClient;
use crate::membership::{ACKNOWLEDGED_COPY_COUNT, COPY_COUNT};
use crate::protocol::{ObjectInfo, Reply, Request};
use crate::topology::{Lane, StoreHandle, Topology};
use crate::{MAX_KEY_BYTES, MAX_OBJECT_BYTES, StoreState};

/// A put that is not complete after this long goes to one more store.
const PUT_HEDGE_DELAY: Duration = Duration::from_secs(2);
/// Further low-priority puts wait before they start, so that pacing does not cause hedging.
pub(super) const MAX_PACED_PUT_COUNT: usize = 2;
/// A low-priority put that has waited this long is sent without pacing, so compaction keeps up.
const PACED_PUT_QUEUE_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a delete waits for stores beyond the two that it needs.
const DELETE_STRAGGLER_TIMEOUT: Duration = Duration::from_millis(100);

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

        let mut stores = self.topology.rank_stores(key);
        // Draining stores count, because concurrent drains can leave only one store active.
        let required_count = ACKNOWLEDGED_COPY_COUNT.min(stores.len()).max(1);
        stores.retain(|store| store.1 == StoreState::Active);
        stores.sort_by_cached_key(|store| !store.0.is_reachable());
        let reachable_count = stores.iter().filter(|store| store.0.is_reachable()).count();
        let mut stores = stores.into_iter();
        // Each copy is a task, so that the third completes after the acknowledgement.
        let mut start_copy = || {
            let ((store, _), request) = (stores.next()?, request.clone());
            Some(tokio::spawn(async move { store.send_request(lane, request).await }))
        };
        let initial_count = reachable_count.clamp(required_count, COPY_COUNT);
        let mut copies: FuturesUnordered<_> =
            (0..initial_count).filter_map(|_| start_copy()).collect();
        let (mut stored_count, mut conflict_count) = (0, 0);
        let mut last_failure = "no store is active".to_owned();
        while stored_count < required_count {
            match tokio::time::timeout(PUT_HEDGE_DELAY, copies.next()).await {
                Ok(Some(Ok(Ok((Reply::Stored, _))))) => stored_count += 1,
                // Further stores lack the key, and would accept a second content for it.
                Ok(Some(Ok(Ok((Reply::Conflict, _))))) => conflict_count += 1,
                Ok(None) if conflict_count > 0 => return Ok(None),
                Ok(None) => bail!(
                    Unavailable,
                    "{stored_count} of {required_count} copies of {key} are stored: {last_failure}"
                ),
                outcome => {
                    if let Ok(Some(Ok(Err(error)))) = outcome {
                        last_failure = error.message;
                    }
                    copies.extend((conflict_count == 0).then(&mut start_copy).flatten());
                }
            }
        }
        Ok(Some(info))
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
        let _ = tokio::time::timeout(DELETE_STRAGGLER_TIMEOUT, wait_for_stragglers).await;
        Ok(())
    }
}

/// Returns the lane of a put, and the permit to hold until it completes.
async fn select_lane(
    permits: &Semaphore,
    priority: UploadPriority,
) -> (Lane, Option<SemaphorePermit<'_>>) {
    if priority == UploadPriority::Low
        && let Ok(Ok(permit)) =
            tokio::time::timeout(PACED_PUT_QUEUE_TIMEOUT, permits.acquire()).await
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
