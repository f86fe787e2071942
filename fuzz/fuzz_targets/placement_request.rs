//! Placement requests with a valid checksum: the controller and its planner do not panic.
#![no_main]
#![recursion_limit = "256"]

use std::{sync::Arc, time::Duration};

use lazypage_consensus::testing::{MemoryDisk, MemoryNetwork};
use lazypage_consensus::{BoxError, GroupHandle, GroupId, GroupOptions};
use lazypage_fuzz::{FORMAT_VERSION, build_placement_value, open_host, run_async};
use lazypage_placement::{
    Directory, NodeAddress, Placement, PlacementConfig, ShardHost, bootstrap_cluster,
};

/// Runs no shard, so that the metadata group is the only one.
struct EmptyShardHost;

impl ShardHost for EmptyShardHost {
    fn start_shard(&self, _: GroupId, _: GroupOptions) -> Result<GroupHandle, BoxError> {
        Err("this host runs no shard".into())
    }

    fn stop_shard(&self, _: GroupId) {}

    fn read_busy_time(&self) -> Duration {
        Duration::ZERO
    }
}

libfuzzer_sys::fuzz_target!(|payloads: Vec<&[u8]>| {
    run_async(async {
        let host = open_host(&MemoryDisk::new(0)).await.unwrap();
        let (name, peer_address, device_address) = Default::default();
        let nodes = [NodeAddress { id: 1, name, peer_address, device_address, zone: None }];
        let directory = Directory::open(None, &nodes);
        bootstrap_cluster(&host, &directory, &nodes, 1).await.unwrap();
        // The network is in memory, so no address in a request is contacted.
        let network = MemoryNetwork::new(0).create_endpoint(1);
        let config = PlacementConfig::default();
        let planner_interval = config.heartbeat_interval;
        let placement =
            Placement::start(host.clone(), directory, network, Arc::new(EmptyShardHost), config)
                .unwrap();
        // Returns once this node is the controller.
        placement.get_cluster_status().await.unwrap();
        for payload in payloads {
            _ = placement.handle_request(payload.to_vec().into()).await;
            _ = placement
                .handle_request(build_placement_value(FORMAT_VERSION, payload).into())
                .await;
        }
        tokio::time::sleep(2 * planner_interval).await;
        placement.stop();
        host.shutdown().await;
    });
});
