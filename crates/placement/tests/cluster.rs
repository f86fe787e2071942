//! Changes of nodes under load, on real groups with a simulated network, disks and clock.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use lazypage_consensus::testing::{DiskImage, TestCluster};
use lazypage_consensus::{
    BoxError, Group, GroupHandle, GroupId, GroupOptions, Host, LogPosition, Network, NodeId,
    ProposeError, SnapshotFuture, StateMachine,
};
use lazypage_placement::{
    Change, ClusterStatus, Directory, Error, MAX_CLUSTER_VERSION, NodeAddress, Placement,
    RequestCpuTimes, ShardHost, Update, bootstrap_cluster,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

const SHARD_COUNT: u32 = 12;

#[derive(Default)]
struct Counter(AtomicU64);

#[async_trait]
impl StateMachine for Counter {
    type Response = u64;
    type LoadedSnapshot = u64;

    fn apply(&self, _: Bytes, _: LogPosition) -> u64 {
        self.0.fetch_add(1, Ordering::Relaxed) + 1
    }

    fn build_snapshot(&self, _: LogPosition) -> SnapshotFuture {
        Box::pin(std::future::ready(Ok(self.0.load(Ordering::Relaxed).to_string().into())))
    }

    async fn load_snapshot(&self, snapshot: Bytes) -> Result<u64, BoxError> {
        Ok(str::from_utf8(&snapshot)?.parse()?)
    }

    fn install_snapshot(&self, value: u64, _: LogPosition) {
        self.0.store(value, Ordering::Relaxed);
    }
}

/// The host, its replicas and its busy time.
struct Shards(Host, Mutex<BTreeMap<GroupId, Group<Counter>>>, Mutex<Duration>);

impl ShardHost for Shards {
    fn start_shard(&self, id: GroupId, options: GroupOptions) -> Result<GroupHandle, BoxError> {
        let group = self.0.start_group(id, Arc::default(), options)?;
        self.1.lock().insert(id, group.clone());
        Ok(group.get_handle())
    }

    fn stop_shard(&self, id: GroupId) {
        self.1.lock().remove(&id);
    }

    fn read_busy_time(&self) -> Duration {
        *self.2.lock()
    }

    fn read_request_cpu_times(&self) -> RequestCpuTimes {
        // The load meter divides the busy time equally among the shards that this node leads.
        let (busy_time, groups) = (*self.2.lock(), self.1.lock());
        let led_groups = groups.iter().filter(|(_, group)| group.get_status().is_serving);
        let by_shard = led_groups.map(|(shard_id, _)| (*shard_id, busy_time)).collect();
        RequestCpuTimes { by_shard, processor_count: 1, ..Default::default() }
    }
}

#[derive(Clone)]
struct Node {
    placement: Placement,
    directory: Arc<Directory>,
    shards: Arc<Shards>,
}

/// The running nodes, and the load on them.
#[derive(Default)]
struct Registry {
    nodes: Mutex<BTreeMap<NodeId, Node>>,
    commit_count: AtomicU64,
    unknown_count: AtomicU64,
    longest_commit: Mutex<Duration>,
}

#[async_trait]
impl Network for Registry {
    async fn send_request(&self, target: NodeId, request: Bytes) -> Result<Bytes, BoxError> {
        let node = self.nodes.lock().get(&target).cloned().ok_or("the node is down")?;
        Ok(node.placement.handle_request(request).await?)
    }
}

impl Registry {
    /// Increments a shard's counter for ever, and panics if an acknowledged increment is lost.
    async fn generate_load(self: Arc<Self>, shard_id: GroupId) {
        let (mut last_value, mut last_time) = (0, Instant::now());
        loop {
            sleep(Duration::from_millis(20)).await;
            let nodes = self.nodes.lock().clone();
            let mut groups =
                nodes.values().filter_map(|it| it.shards.1.lock().get(&shard_id).cloned());
            let Some(leader) = groups.find(|group| group.get_status().is_serving) else { continue };
            match leader.propose(Bytes::new()).await {
                Ok(value) => {
                    assert!(value > last_value, "shard {shard_id}: {value} after {last_value}");
                    let elapsed = std::mem::replace(&mut last_time, Instant::now()).elapsed();
                    let longest_commit = elapsed.max(*self.longest_commit.lock());
                    *self.longest_commit.lock() = longest_commit;
                    self.commit_count.fetch_add(1, Ordering::Relaxed);
                    last_value = value;
                    if value % 100 == 0 {
                        let _ = leader.create_snapshot().await;
                    }
                }
                Err(ProposeError::Unknown) => {
                    _ = self.unknown_count.fetch_add(1, Ordering::Relaxed)
                }
                Err(_) => {}
            }
        }
    }
}

struct Fixture {
    cluster: TestCluster,
    registry: Arc<Registry>,
    initial_nodes: Vec<NodeAddress>,
    load: tokio::task::JoinSet<()>,
}

fn build_address(id: NodeId) -> NodeAddress {
    NodeAddress {
        id,
        name: format!("node{id}"),
        peer_address: format!("peer{id}"),
        device_address: String::new(),
        zone: None,
    }
}

impl Fixture {
    async fn bootstrap_nodes(node_count: u64) -> Self {
        Self::bootstrap_addresses((1..=node_count).map(build_address).collect()).await
    }

    async fn bootstrap_addresses(initial_nodes: Vec<NodeAddress>) -> Self {
        let (cluster, node_count) = (TestCluster::start(8).await, initial_nodes.len() as u64);
        let fixture =
            Self { cluster, registry: Arc::default(), initial_nodes, load: Default::default() };
        for node_id in 1..=node_count {
            let directory = Directory::open(None, &fixture.initial_nodes);
            let host = fixture.cluster.get_host(node_id);
            bootstrap_cluster(&host, &directory, &fixture.initial_nodes, SHARD_COUNT)
                .await
                .unwrap();
            fixture.cluster.get_disk(node_id).set_max_sync_delay(Duration::from_millis(5));
            fixture.start_service(host, directory);
        }
        fixture
    }

    async fn start(node_count: u64) -> Self {
        let mut fixture = Self::bootstrap_nodes(node_count).await;
        // The counts can be equal by chance while the first leaders still move to the preferred nodes.
        let has_preferred_leaders = |status: ClusterStatus| {
            status.topology.groups.iter().all(|(id, assignment)| {
                let leader = status.find_leader(*id).map(|(node_id, _)| node_id);
                assignment.get_preferred_leader().is_none_or(|preferred| Some(preferred) == leader)
            })
        };
        let deadline = Instant::now() + Duration::from_secs(60);
        while !has_preferred_leaders(fixture.wait_for_balance((1..=node_count).collect()).await) {
            assert!(Instant::now() < deadline, "the preferred leaders do not lead");
        }
        for shard_id in 0..SHARD_COUNT {
            fixture.load.spawn(fixture.registry.clone().generate_load(shard_id));
        }
        fixture
    }

    fn start_service(&self, host: Host, directory: Arc<Directory>) {
        let shards = Arc::new(Shards(host.clone(), Mutex::default(), Mutex::default()));
        let (node_id, network) = (host.get_node_id(), self.registry.clone());
        let placement =
            Placement::start(host, directory.clone(), network, shards.clone(), Default::default());
        self.registry
            .nodes
            .lock()
            .insert(node_id, Node { placement: placement.unwrap(), directory, shards });
    }

    async fn crash_node(&self, node_id: NodeId) {
        self.registry.nodes.lock().remove(&node_id).inspect(|node| node.placement.stop());
        self.cluster.crash_node(node_id).await;
    }

    /// Starts a node without a stored topology.
    async fn start_node(&self, node_id: NodeId) {
        self.start_node_with_max_version(node_id, MAX_CLUSTER_VERSION).await;
    }

    async fn start_node_with_max_version(&self, node_id: NodeId, max_version: u32) {
        self.crash_node(node_id).await;
        let mut addresses = self.initial_nodes.clone();
        addresses.extend((node_id > addresses.len() as u64).then(|| build_address(node_id)));
        self.start_service(
            self.cluster.restart_node(node_id).await,
            Directory::open_with_max_version(None, &addresses, max_version),
        );
    }

    fn get_node(&self, node_id: NodeId) -> Node {
        self.registry.nodes.lock()[&node_id].clone()
    }

    /// Waits until exactly `node_ids` hold and lead equal shares of the shards.
    async fn wait_for_balance(&self, node_ids: BTreeSet<NodeId>) -> ClusterStatus {
        let leader_count = SHARD_COUNT as usize / node_ids.len();
        let mut last_counts = BTreeMap::new();
        for _ in 0..600 {
            sleep(Duration::from_millis(200)).await;
            let nodes = self.registry.nodes.lock().clone();
            let count_replicas = |node: &Node| {
                let shards = node.shards.1.lock();
                (shards.len(), shards.values().filter(|it| it.get_status().is_serving).count())
            };
            last_counts = nodes.iter().map(|(id, node)| (*id, count_replicas(node))).collect();
            let is_balanced = last_counts.iter().all(|(id, counts)| match node_ids.contains(id) {
                true => {
                    *counts == (3 * leader_count, leader_count) && nodes[id].placement.is_ready()
                }
                false => *counts == (0, 0),
            });
            if is_balanced
                && let Ok(status) =
                    self.get_node(*node_ids.first().unwrap()).placement.get_cluster_status().await
                && status.topology.is_settled()
            {
                return status;
            }
        }
        panic!("expected balance over {node_ids:?}; (replicas, leaders): {last_counts:?}");
    }

    /// Checks that no increment was lost, and returns the longest interval without a commit.
    async fn finish_load(mut self) -> Duration {
        sleep(Duration::from_secs(2)).await;
        assert!(self.load.try_join_next().is_none(), "a load task panicked");
        assert!(self.registry.commit_count.load(Ordering::Relaxed) > 500);
        *self.registry.longest_commit.lock()
    }
}

#[tokio::test(start_paused = true)]
async fn nodes_are_added_drained_and_removed_without_an_unknown_outcome() {
    let fixture = Fixture::start(3).await;
    for node_id in 4..=6 {
        fixture.start_node(node_id).await;
    }
    fixture.wait_for_balance((1..=6).collect()).await;
    let placement = fixture.get_node(6).placement;
    let changes = [Change::DrainNode(1), Change::RemoveNode(2), Change::RemoveNode(3)];
    for (change_id, change) in (1..).zip(changes) {
        placement.submit_change(change_id, change).await.unwrap();
    }
    assert!(matches!(
        placement.submit_change(4, Change::DrainNode(4)).await,
        Err(Error::Refused(_))
    ));
    let status = fixture.wait_for_balance((4..=6).collect()).await;
    assert_eq!(status.topology.removed_nodes, [2, 3].into());
    placement.submit_change(5, Change::ActivateNode(1)).await.unwrap();
    // A delayed duplicate of the first change has no effect.
    placement.submit_change(1, Change::DrainNode(1)).await.unwrap();
    fixture.wait_for_balance([1, 4, 5, 6].into()).await;
    assert_eq!(fixture.registry.unknown_count.load(Ordering::Relaxed), 0);
    assert!(fixture.finish_load().await < Duration::from_millis(500));
}

#[tokio::test(start_paused = true)]
async fn dead_node_is_replaced_and_rejoins_when_it_returns() {
    let fixture = Fixture::start(4).await;
    fixture.crash_node(1).await;
    fixture.wait_for_balance((2..=4).collect()).await;
    // A restart needs all other voters, so this proves that node 1 is no longer one.
    fixture.start_node(2).await;
    fixture.wait_for_balance((2..=4).collect()).await;
    fixture.start_node(1).await;
    fixture.wait_for_balance((1..=4).collect()).await;
    assert!(fixture.finish_load().await < Duration::from_secs(2));
}

#[tokio::test(start_paused = true)]
async fn first_node_of_a_returning_zone_waits_for_the_second_and_then_replaces_it() {
    let add_zone =
        |id: NodeId| NodeAddress { zone: Some((id % 3).to_string()), ..build_address(id) };
    let fixture = Fixture::bootstrap_addresses((1..=6).map(add_zone).collect()).await;
    fixture.wait_for_balance((1..=6).collect()).await;
    let list_shards = || {
        let topology = fixture.get_node(1).directory.get_topology();
        let shards = topology.groups.range(..SHARD_COUNT);
        Vec::from_iter(shards.map(|(_, it)| (it.replicas.clone(), it.default_leader)))
    };
    let initial_shards = list_shards();
    for does_second_return in [true, false] {
        fixture.crash_node(2).await;
        fixture.crash_node(5).await;
        sleep(Duration::from_secs(40)).await;
        let outage_shards = list_shards();
        fixture.start_node(2).await;
        sleep(Duration::from_secs(25)).await;
        assert_eq!(list_shards(), outage_shards);
        if does_second_return {
            fixture.start_node(5).await;
            sleep(Duration::from_secs(3)).await;
            assert_eq!(list_shards(), initial_shards);
            fixture.wait_for_balance((1..=6).collect()).await;
        }
    }
    sleep(Duration::from_secs(30)).await;
    assert!(list_shards().iter().all(|(replicas, _)| replicas.contains(&2)));
}

#[tokio::test(start_paused = true)]
async fn dead_voter_is_demoted_and_is_not_ready_until_it_is_promoted() {
    let fixture = Fixture::start(3).await;
    let count_votes = |node_id| {
        let replicas = fixture.get_node(node_id).placement.list_local_replicas().into_values();
        replicas.filter(|it| it.status.membership.voters.contains(&node_id)).count() as u32
    };
    fixture.crash_node(1).await;
    sleep(Duration::from_secs(15)).await;
    fixture.start_node(2).await;
    sleep(Duration::from_secs(5)).await;
    assert!(fixture.get_node(2).placement.is_ready());
    // The metadata group serves too.
    let change = Change::RevokeDevice("stolen".into());
    fixture.get_node(2).placement.submit_change(1, change).await.unwrap();

    fixture.start_node(1).await;
    while !fixture.get_node(1).placement.is_ready() {
        sleep(Duration::from_millis(1)).await;
    }
    assert_eq!(count_votes(1), SHARD_COUNT + 1);
    assert!(fixture.finish_load().await < Duration::from_secs(5));
}

#[tokio::test(start_paused = true)]
async fn standbys_share_the_shards_of_a_dead_node_and_keep_them() {
    for dead_id in 1..=3 {
        let fixture = Fixture::start(3).await;
        let topology = fixture.get_node(dead_id).directory.get_topology();
        let mut expected_leaders = BTreeMap::<NodeId, Vec<GroupId>>::new();
        for shard_id in 0..SHARD_COUNT {
            let leader = topology.find_standby(shard_id, dead_id).unwrap();
            expected_leaders.entry(leader).or_default().push(shard_id);
        }
        assert_eq!(Vec::from_iter(expected_leaders.values().map(Vec::len)), [6, 6]);
        fixture.crash_node(dead_id).await;
        sleep(Duration::from_secs(2)).await;
        // This spans the demotion of the dead node, and the choice of new default leaders.
        for second in 2..45 {
            for (node_id, expected_ids) in &expected_leaders {
                let groups = fixture.get_node(*node_id).shards.1.lock().clone();
                let led_ids = groups.iter().filter(|(_, it)| it.get_status().is_serving);
                let led_ids = Vec::from_iter(led_ids.map(|(id, _)| *id));
                assert_eq!(led_ids, *expected_ids, "node {node_id} after {second} s");
            }
            sleep(Duration::from_secs(1)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn busy_nodes_repair_one_shard_at_a_time_and_finish() {
    for (busy_ms, expected_move_count) in [(10, 4), (90, 1)] {
        let fixture = Fixture::start(4).await;
        fixture.crash_node(1).await;
        let (deadline, mut max_move_count) = (Instant::now() + Duration::from_secs(120), 0);
        loop {
            sleep(Duration::from_millis(100)).await;
            for node_id in 2..=4 {
                *fixture.get_node(node_id).shards.2.lock() += Duration::from_millis(busy_ms);
            }
            let topology = fixture.get_node(2).directory.get_topology();
            let shards = topology.groups.range(..SHARD_COUNT).map(|(_, assignment)| assignment);
            let move_count = shards.filter(|it| it.moving_since.is_some()).count();
            max_move_count = max_move_count.max(move_count);
            if !topology.groups.values().any(|assignment| assignment.has_host(1)) {
                break;
            }
            assert!(Instant::now() < deadline, "the repair has not finished");
        }
        assert_eq!(max_move_count, expected_move_count);
        fixture.finish_load().await;
    }
}

#[tokio::test(start_paused = true)]
async fn slow_node_gives_up_leaderships_until_it_has_capacity_again() {
    let fixture = Fixture::start(3).await;
    let shards = [1, 2, 3].map(|node_id| fixture.get_node(node_id).shards);
    let count_leaderships =
        |it: &Shards| it.1.lock().values().filter(|it| it.get_status().is_serving).count() as u32;
    fixture.get_node(1).placement.set_saturated(true);
    // With four leaderships each, node 1 is 96% busy and the others 32%.
    for _ in 0..100 {
        sleep(Duration::from_millis(100)).await;
        for (shards, busy_ms) in shards.iter().zip([24, 8, 8]) {
            *shards.2.lock() += Duration::from_millis(busy_ms) * count_leaderships(shards);
        }
    }
    assert!(count_leaderships(&shards[0]) <= 2);
    fixture.wait_for_balance((1..=3).collect()).await;
    assert_eq!(fixture.registry.unknown_count.load(Ordering::Relaxed), 0);
    assert!(fixture.finish_load().await < Duration::from_millis(500));
}

#[tokio::test(start_paused = true)]
async fn node_with_a_slow_disk_gives_up_all_leaderships_until_it_is_fast_again() {
    let fixture = Fixture::start(3).await;
    let count_leaderships = |node_id| {
        let shards = fixture.get_node(node_id).shards;
        shards.1.lock().values().filter(|it| it.get_status().is_serving).count()
    };
    fixture.cluster.get_disk(2).set_max_sync_delay(Duration::from_millis(900));
    for _ in 0..6 {
        sleep(Duration::from_secs(10)).await;
        assert_eq!([1, 2, 3].map(count_leaderships), [6, 0, 6]);
    }
    fixture.cluster.get_disk(2).set_max_sync_delay(Duration::from_millis(5));
    fixture.wait_for_balance((1..=3).collect()).await;
    assert_eq!(fixture.registry.unknown_count.load(Ordering::Relaxed), 0);
    assert!(fixture.finish_load().await < Duration::from_millis(500));
}

#[tokio::test(start_paused = true)]
async fn wiped_node_learns_its_shards_from_peers() {
    let fixture = Fixture::start(4).await;
    fixture.crash_node(2).await;
    fixture.cluster.get_disk(2).set_image(DiskImage::new());
    fixture.start_node(2).await;
    fixture.wait_for_balance((1..=4).collect()).await;
    fixture.finish_load().await;
}

#[tokio::test(start_paused = true)]
async fn recovery_without_a_node_fails_if_another_disk_is_lost() {
    let fixture = Fixture::start(3).await;
    fixture.crash_node(1).await;
    fixture.crash_node(2).await;
    let placement = fixture.get_node(3).placement;
    let error = placement.recover_without_nodes([1].into()).await.unwrap_err();
    assert!(error.to_string().contains("node 2 shares a group"), "{error}");
    fixture.cluster.get_disk(2).set_image(DiskImage::new());
    fixture.start_node(2).await;
    let error = placement.recover_without_nodes([1].into()).await.unwrap_err();
    assert!(error.to_string().contains("cluster force"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn rolling_restart_leaves_no_outcome_unknown() {
    let fixture = Fixture::start(3).await;
    for node_id in 1..=3 {
        fixture.cluster.get_host(node_id).release_leadership().await;
        fixture.start_node(node_id).await;
        while !fixture.get_node(node_id).placement.is_ready() {
            sleep(Duration::from_millis(10)).await;
        }
    }
    fixture.wait_for_balance((1..=3).collect()).await;
    assert_eq!(fixture.registry.unknown_count.load(Ordering::Relaxed), 0);
    assert!(fixture.finish_load().await < Duration::from_millis(500));
}

#[tokio::test(start_paused = true)]
async fn revocation_reaches_every_node_and_survives_a_restart_of_all() {
    let fixture = Fixture::start(4).await;
    let count_refusing_nodes =
        || (1..=4).filter(|id| fixture.get_node(*id).directory.is_device_revoked("stolen")).count();
    fixture
        .get_node(4)
        .placement
        .submit_change(1, Change::RevokeDevice("stolen".into()))
        .await
        .unwrap();
    sleep(Duration::from_secs(1)).await;
    assert_eq!(count_refusing_nodes(), 4);
    for node_id in 1..=4 {
        fixture.crash_node(node_id).await;
    }
    for node_id in 1..=4 {
        fixture.start_node(node_id).await;
    }
    fixture.wait_for_balance((1..=4).collect()).await;
    assert_eq!(count_refusing_nodes(), 4);
}

#[tokio::test(start_paused = true)]
async fn node_can_be_rolled_back_until_the_cluster_version_is_raised() {
    let (old_version, new_version) = (MAX_CLUSTER_VERSION, MAX_CLUSTER_VERSION + 1);
    let fixture = Fixture::start(3).await;
    let restart_node = async |node_id, max_version| {
        fixture.start_node_with_max_version(node_id, max_version).await;
        fixture.wait_for_balance((1..=3).collect()).await;
        sleep(Duration::from_secs(5)).await;
    };
    let raise_version = async |change_id, version| {
        let placement = fixture.get_node(1).placement;
        let result = placement.submit_change(change_id, Change::RaiseClusterVersion(version)).await;
        let topology = placement.get_cluster_status().await.unwrap().topology;
        (result.map_err(|error| error.to_string()), topology.cluster_version)
    };
    let check_refusal = async |change_id, expected_cause| {
        let (result, version) = raise_version(change_id, new_version).await;
        assert!(result.as_ref().is_err_and(|error| error.contains(expected_cause)), "{result:?}");
        assert_eq!(version, old_version);
    };
    for node_id in 1..=3 {
        restart_node(node_id, new_version).await;
    }
    fixture.crash_node(3).await;
    sleep(Duration::from_secs(20)).await;
    check_refusal(1, "node 3 is not live").await;
    restart_node(3, old_version).await;
    check_refusal(2, "node 3 supports only").await;
    restart_node(3, new_version).await;
    // A delayed duplicate of a refused change has no effect.
    check_refusal(2, "node 3 supports only").await;
    assert_eq!(raise_version(3, new_version).await, (Ok(()), new_version));
    assert_eq!(raise_version(4, old_version).await, (Ok(()), new_version));

    // Node 3 is a member, and node 4 tries to join.
    for node_id in [4, 3] {
        fixture.start_node_with_max_version(node_id, old_version).await;
        let placement = fixture.get_node(node_id).placement;
        let failure = tokio::time::timeout(Duration::from_secs(5), placement.wait_for_failure());
        let error = failure.await.unwrap().to_string();
        assert!(error.contains(&format!("the cluster version is {new_version}")), "{error}");
        fixture.crash_node(node_id).await;
    }
    assert_eq!(fixture.get_node(1).directory.list_nodes(), [1, 2, 3]);
    restart_node(3, new_version).await;
    fixture.finish_load().await;
}

#[tokio::test]
async fn stored_topology_is_read_back_and_prevents_a_second_bootstrap() {
    let data_directory = tempfile::tempdir().unwrap();
    let path = data_directory.path().join("topology");
    let nodes = [build_address(1)];
    for is_first in [true, false] {
        let directory = Directory::open(Some(path.clone()), &[]);
        assert_eq!(directory.get_address(1).is_none(), is_first);
        let host = TestCluster::start(1).await.get_host(1);
        assert_eq!(bootstrap_cluster(&host, &directory, &nodes, 2).await.is_ok(), is_first);
    }
}

#[tokio::test(start_paused = true)]
async fn first_heartbeat_confirms_addresses_also_after_the_claim() {
    let fixture = Fixture::bootstrap_nodes(3).await;
    // This ends the heartbeats, but not the replicas.
    (1..=3).for_each(|node_id| fixture.get_node(node_id).placement.stop());
    for node_id in 1..=3 {
        let vote = Update::VoteForClaim(node_id, "claim".into());
        fixture.get_node(1).placement.submit_update(vote).await.unwrap();
    }
    for node_id in 1..=3 {
        fixture.start_node(node_id).await;
    }
    let status = fixture.wait_for_balance([1, 2, 3].into()).await;
    assert_eq!(status.topology.storage.confirmed_addresses.len(), 3);
}
