//! A replicated list of commands on an in-memory cluster.

#![allow(dead_code, reason = "each test binary uses a subset of these functions")]

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use lazypage_consensus::testing::{DiskImage, TestCluster, wait_for_leader};
use lazypage_consensus::{
    BoxError, Group, GroupId, LogPosition, NodeId, SnapshotFuture, StateMachine,
};
use parking_lot::Mutex;
use tokio::sync::RwLock;
use tokio::time::{Instant, sleep};

pub const GROUP_ID: GroupId = 0;

/// Checkpoints by the index of their last entry.
pub type Checkpoints = Arc<Mutex<BTreeMap<u64, Vec<Bytes>>>>;

#[derive(Default)]
pub struct CommandList {
    pub commands: Mutex<Vec<Bytes>>,
    pub checkpoints: Checkpoints,
    /// A write guard delays every load of a checkpoint.
    pub checkpoint_loads: Arc<RwLock<()>>,
}

#[async_trait]
impl StateMachine for CommandList {
    /// The number of commands applied.
    type Response = usize;
    type LoadedSnapshot = Vec<Bytes>;

    fn apply(&self, command: Bytes, _: LogPosition) -> usize {
        assert_ne!(command, "panic");
        let mut commands = self.commands.lock();
        commands.push(command);
        commands.len()
    }

    fn build_snapshot(&self, position: LogPosition) -> SnapshotFuture {
        self.checkpoints.lock().insert(position.index, self.commands.lock().clone());
        Box::pin(async move { Ok(position.index.to_string().into()) })
    }

    async fn load_snapshot(&self, snapshot: Bytes) -> Result<Vec<Bytes>, BoxError> {
        let _guard = self.checkpoint_loads.read().await;
        let index = str::from_utf8(&snapshot)?.parse()?;
        Ok(self.checkpoints.lock().get(&index).ok_or("the checkpoint was deleted")?.clone())
    }

    fn install_snapshot(&self, snapshot: Vec<Bytes>, _: LogPosition) {
        *self.commands.lock() = snapshot;
    }
}

/// One group whose initial voters are nodes 1 to 3, and whose leader is node 1.
pub struct Fixture {
    pub cluster: TestCluster,
    pub replicas: BTreeMap<NodeId, Group<CommandList>>,
    pub checkpoints: Checkpoints,
    /// A write guard delays every load of a checkpoint.
    pub checkpoint_loads: Arc<RwLock<()>>,
}

impl Fixture {
    pub async fn start(node_count: u64) -> Self {
        let cluster = TestCluster::start(node_count).await;
        let mut fixture = Self {
            cluster,
            replicas: BTreeMap::new(),
            checkpoints: Arc::default(),
            checkpoint_loads: Arc::default(),
        };
        for node_id in 1..=3 {
            let host = fixture.cluster.get_host(node_id);
            host.bootstrap_group(GROUP_ID, [1, 2, 3].into()).await.unwrap();
            fixture.start_replica(node_id);
        }
        wait_until(|| fixture.replicas[&1].get_status().is_serving).await;
        fixture
    }

    pub fn start_replica(&mut self, node_id: NodeId) {
        let machine = CommandList {
            checkpoints: self.checkpoints.clone(),
            checkpoint_loads: self.checkpoint_loads.clone(),
            ..Default::default()
        };
        self.replicas
            .insert(node_id, self.cluster.start_replica(node_id, GROUP_ID, machine.into()));
    }

    pub async fn restart_node(&mut self, node_id: NodeId) {
        self.cluster.crash_node(node_id).await;
        self.cluster.restart_node(node_id).await;
        self.start_replica(node_id);
    }

    /// Restarts the process of `node_id` on a machine that keeps running.
    pub async fn restart_process(&mut self, node_id: NodeId) {
        self.cluster.kill_process(node_id).await;
        self.cluster.restart_node(node_id).await;
        self.start_replica(node_id);
    }

    pub async fn restart_with_image(&mut self, node_id: NodeId, image: DiskImage) {
        self.cluster.crash_node(node_id).await;
        self.cluster.get_disk(node_id).set_image(image);
        self.restart_node(node_id).await;
    }

    pub async fn wait_for_leader(&self, node_ids: &[NodeId]) -> Group<CommandList> {
        let replicas: Vec<_> = node_ids.iter().map(|id| self.replicas[id].clone()).collect();
        wait_for_leader(&replicas).await
    }

    pub async fn commit_on(&self, node_id: NodeId, command: &'static str) {
        self.replicas[&node_id].propose(command.into()).await.unwrap();
    }

    pub async fn wait_for_commands(&self, node_ids: &[NodeId], expected: &[&str]) {
        for node_id in node_ids {
            wait_until(|| *self.replicas[node_id].get_state_machine().commands.lock() == expected)
                .await;
        }
    }

    /// Asserts that none of `node_ids` serves during a minute.
    pub async fn assert_halted(&self, node_ids: &[NodeId]) {
        for _ in 0..1200 {
            sleep(Duration::from_millis(50)).await;
            for node_id in node_ids {
                assert!(!self.replicas[node_id].get_status().is_serving, "node {node_id} serves");
            }
        }
    }
}

/// Polls `condition` for up to a minute of the paused clock.
pub async fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(Instant::now() < deadline, "the condition did not become true");
        sleep(Duration::from_millis(10)).await;
    }
}
