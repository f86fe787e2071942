//! Publishes the node's gauges, and the counters that other crates keep.

use metrics::{counter, gauge};

use crate::node::Node;

/// Copies the current values to the metrics recorder.
pub fn update_gauges(node: &Node) {
    gauge!("lazypage_requests_running").set(node.count_requests() as f64);
    gauge!("lazypage_request_memory_bytes").set(node.memory.get_used_bytes() as f64);
    let (running_count, waiting_count) = node.workers.count_scripts();
    gauge!("lazypage_worker_scripts_running").set(running_count as f64);
    gauge!("lazypage_worker_scripts_waiting").set(waiting_count as f64);
    // This exports the gauge before the first watcher.
    gauge!("lazypage_watchers").increment(0);
    for cause in ["outdated_leader", "standby", "other"] {
        counter!(format!("lazypage_{cause}_forwards_total")).increment(0);
    }
    gauge!("lazypage_active_volumes").set(node.sequencers.count_sequencers() as f64);

    let storage = node.layer_store.get_statistics();
    counter!("lazypage_object_get_requests_total").absolute(storage.get_requests);
    counter!("lazypage_object_get_bytes_total").absolute(storage.get_bytes);
    counter!("lazypage_object_put_requests_total").absolute(storage.put_requests);
    counter!("lazypage_object_put_bytes_total").absolute(storage.put_bytes);
    counter!("lazypage_object_local_reads_total").absolute(storage.local_reads);
    gauge!("lazypage_disk_cache_bytes").set(storage.disk_bytes as f64);
    counter!("lazypage_disk_cache_hits_total").absolute(storage.disk_hits);
    counter!("lazypage_page_lookups_total").absolute(storage.page_lookups);
    counter!("lazypage_probed_layers_total").absolute(storage.probed_layers);
    gauge!("lazypage_memory_cache_bytes").set(storage.memory_bytes as f64);

    for shard in node.topology.list_shards() {
        let labels = [("shard", shard.get_group().get_group_id().to_string())];
        gauge!("lazypage_shard_is_leader", &labels).set(u8::from(shard.get_status().is_serving));
        gauge!("lazypage_shard_request_cpu_seconds", &labels).set(shard.get_cpu_time());
        let statistics = serde_json::json!(shard.get_recent_statistics());
        for (name, value) in statistics.as_object().into_iter().flatten() {
            gauge!(format!("lazypage_shard_{name}"), &labels).set(value.as_f64().unwrap_or(0.0));
        }
    }
}
