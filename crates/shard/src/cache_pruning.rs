//! Erases from a node's disk cache the objects that its replicas no longer refer to.
//!
//! Only a shard's leader sweeps, and a node that is down misses the purges meanwhile. So each node
//! compares its cache with the applied state of its replicas.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;

use lazypage_layers::{LayerStore, StoredObject};
use tokio::time::{Instant, sleep};

use crate::Shard;

const PRUNING_INTERVAL: Duration = Duration::from_secs(5);
/// An object above the watermark may be the output of a running compaction, and is kept this long.
const UNCOMMITTED_OBJECT_TIMEOUT: Duration = Duration::from_secs(600);
/// The objects of a shard that has no replica on the node are kept this long, since it may be starting.
const ABSENT_REPLICA_TIMEOUT: Duration = Duration::from_secs(30);

/// Runs until it is dropped. `list_shards` returns the node's replicas.
pub async fn run_cache_pruning(store: &LayerStore, list_shards: impl Fn() -> Vec<Shard>) {
    // When each object was first seen to be unreferenced.
    let mut start_times = HashMap::<StoredObject, Instant>::new();
    loop {
        sleep(PRUNING_INTERVAL).await;
        let mut objects_by_shard = BTreeMap::<u32, HashSet<StoredObject>>::new();
        for object in store.list_disk_objects() {
            objects_by_shard.entry(object.id.shard).or_default().insert(object);
        }
        let (shards, previous_times) = (list_shards(), std::mem::take(&mut start_times));
        for (shard_id, mut objects) in objects_by_shard {
            let (mut watermark, mut timeout) = (None, ABSENT_REPLICA_TIMEOUT);
            if let Some(shard) = shards.iter().find(|shard| shard.id == shard_id) {
                let state = shard.lock_state();
                for extent in state.iter_volumes().flat_map(|volume| volume.iter_extents()) {
                    objects.remove(&extent.get_stored_object());
                }
                (watermark, timeout) = (state.header.watermark, UNCOMMITTED_OBJECT_TIMEOUT);
            }
            for object in objects {
                let start_time = previous_times.get(&object).copied().unwrap_or_else(Instant::now);
                if Some(object.id) <= watermark || start_time.elapsed() >= timeout {
                    store.evict_disk_object(object);
                } else {
                    start_times.insert(object, start_time);
                }
            }
            tokio::task::yield_now().await;
        }
    }
}
