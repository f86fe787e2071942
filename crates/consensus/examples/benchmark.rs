//! Measures CPU per command, commit latency and failover time of three hosts in one process, with
//! real fsync and mutual TLS on loopback. The load is open loop, and the state machine is empty.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bytes::Bytes;
use clap::Parser;
use futures::FutureExt;
use futures::future::join_all;
use lazypage_consensus::testing::wait_for_leader;
use lazypage_consensus::{
    BoxError, ConsensusThread, Disk, FileDisk, Group, GroupOptions, Host, HostConfig, LogPosition,
    Network, NodeId, SnapshotFuture, StateMachine,
};
use lazypage_transport::keys::{PeerIdentity, generate_keys};
use lazypage_transport::peer::{PeerChannel, PeerClient, PeerServer, Responder, Service};
use tokio::runtime::{Handle, Runtime};
use tokio::time::sleep;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const WARM_UP_SECONDS: u64 = 3;

/// These counts over all hosts do not depend on the machine's load as much as CPU time does.
static SYNC_COUNT: AtomicU64 = AtomicU64::new(0);
static BATCH_COUNT: AtomicU64 = AtomicU64::new(0);

#[derive(Parser)]
struct Arguments {
    /// A directory on the disk to measure.
    #[arg(long)]
    data_dir: PathBuf,
    #[arg(long, default_value_t = 24)]
    group_count: u32,
    /// Commands per second, over all groups.
    #[arg(long, default_value_t = 3000)]
    rate: u64,
    #[arg(long, default_value_t = 4096)]
    command_bytes: usize,
    #[arg(long, default_value_t = 5)]
    seconds: u64,
    /// The threads of each host that serve inbound connections.
    #[arg(long, default_value_t = 1)]
    thread_count: usize,
    /// Run the groups on those workers, and not on a thread of their own.
    #[arg(long)]
    shared_runtime: bool,
    /// Pace entries as on a machine that is short of CPU.
    #[arg(long)]
    busy: bool,
    /// Afterwards, cut off a node this many times and report when commits resume.
    #[arg(long, default_value_t = 0)]
    failover_count: u64,
}

struct EmptyMachine;

#[async_trait]
impl StateMachine for EmptyMachine {
    type Response = ();
    type LoadedSnapshot = ();

    fn apply(&self, _: Bytes, _: LogPosition) {}

    fn build_snapshot(&self, _: LogPosition) -> SnapshotFuture {
        Box::pin(std::future::ready(Ok(Bytes::new())))
    }

    async fn load_snapshot(&self, _: Bytes) -> Result<(), BoxError> {
        Ok(())
    }

    fn install_snapshot(&self, (): (), _: LogPosition) {}
}

struct CountingDisk(FileDisk);

#[async_trait]
impl Disk for CountingDisk {
    async fn list_segments(&self) -> io::Result<Vec<u64>> {
        self.0.list_segments().await
    }

    async fn read_segment(&self, segment: u64) -> io::Result<Vec<u8>> {
        self.0.read_segment(segment).await
    }

    async fn append_and_sync(&self, segment: u64, data: Vec<u8>) -> io::Result<()> {
        SYNC_COUNT.fetch_add(1, Ordering::Relaxed);
        self.0.append_and_sync(segment, data).await
    }

    async fn rewrite_tail(&self, segment: u64, offset: u64, data: Vec<u8>) -> io::Result<()> {
        self.0.rewrite_tail(segment, offset, data).await
    }

    async fn delete_segment(&self, segment: u64) -> io::Result<()> {
        self.0.delete_segment(segment).await
    }

    async fn quarantine_segment(&self, segment: u64) -> io::Result<()> {
        self.0.quarantine_segment(segment).await
    }
}

struct TlsNetwork {
    channels: BTreeMap<NodeId, PeerChannel>,
    is_cut_off: Arc<AtomicBool>,
}

#[async_trait]
impl Network for TlsNetwork {
    async fn send_request(&self, target: NodeId, request: Bytes) -> Result<Bytes, BoxError> {
        if self.is_cut_off.load(Ordering::Relaxed) {
            return std::future::pending().await;
        }
        BATCH_COUNT.fetch_add(1, Ordering::Relaxed);
        Ok(self.channels[&target].call_unary(request, Duration::from_secs(60)).await?)
    }
}

struct Node {
    groups: Vec<Group<EmptyMachine>>,
    is_cut_off: Arc<AtomicBool>,
    _server: PeerServer,
    _thread: ConsensusThread,
}

fn start_nodes(arguments: &Arguments, directory: &std::path::Path) -> Result<Vec<Node>, BoxError> {
    generate_keys(&directory.join("keys"))?;
    let identity = PeerIdentity::load(&directory.join("keys"))?;
    let mut servers = Vec::new();
    for node_id in 1..=3 {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(arguments.thread_count).enable_all().build()?;
        let runtime: &Runtime = Box::leak(Box::new(runtime));
        let server = runtime.block_on(PeerServer::bind("127.0.0.1:0".parse()?, &identity))?;
        servers.push((node_id, runtime, server));
    }
    let addresses: Vec<_> =
        servers.iter().map(|(id, _, it)| (*id, it.get_local_address().to_string())).collect();
    let start_node = async |node_id: NodeId, server: PeerServer| {
        let thread = ConsensusThread::start()?;
        let runtime =
            if arguments.shared_runtime { Handle::current() } else { thread.get_runtime() };
        let client = {
            let _guard = runtime.enter();
            PeerClient::new(&identity)
        };
        let is_cut_off = Arc::new(AtomicBool::new(false));
        let channels =
            addresses.iter().map(|(id, it)| (*id, client.get_channel(it, Service::Raft, 0)));
        let network = TlsNetwork { channels: channels.collect(), is_cut_off: is_cut_off.clone() };
        let disk = Arc::new(CountingDisk(FileDisk::open(directory.join(node_id.to_string()))?));
        let config = HostConfig { runtime: Some(runtime.clone()), ..Default::default() };
        let host = Host::open(node_id, config, disk, Arc::new(network)).await?;
        host.set_busy(arguments.busy);
        let mut groups = Vec::new();
        for group_id in 0..arguments.group_count {
            host.bootstrap_group(group_id, [1, 2, 3].into()).await?;
            groups.push(host.start_group(
                group_id,
                Arc::new(EmptyMachine),
                GroupOptions::default(),
            )?);
        }
        let handler = move |request, responder: Responder| {
            let host = host.clone();
            let mut response = Box::pin(async move {
                host.handle_request(request).await.map(|reply| responder.send_reply(reply))
            });
            if (&mut response).now_or_never().is_none() {
                tokio::spawn(response);
            }
        };
        server.register_handler(Service::Raft, Arc::new(handler));
        Ok(Node { groups, is_cut_off, _server: server, _thread: thread })
    };
    servers
        .into_iter()
        .map(|(id, runtime, server)| runtime.block_on(start_node(id, server)))
        .collect()
}

/// Returns the user and system CPU time of this process, without the load generator's thread.
fn get_cpu_time() -> Duration {
    let read_clock = |clock_id| {
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: `time` is a valid destination.
        unsafe { libc::clock_gettime(clock_id, &mut time) };
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
    };
    let generator_time = read_clock(libc::CLOCK_THREAD_CPUTIME_ID);
    read_clock(libc::CLOCK_PROCESS_CPUTIME_ID) - generator_time
}

async fn wait_for_preferred_leaders(nodes: &[Node]) {
    for index in 0..nodes[0].groups.len() {
        wait_for_leader(&nodes[index % 3].groups[index..=index]).await;
    }
}

fn sum_terms_and_entries(nodes: &[Node]) -> (u64, u64) {
    let groups = || nodes[0].groups.iter();
    (
        groups().map(|it| it.get_status().term).sum(),
        groups().map(|it| it.get_metrics().last_log_index).sum(),
    )
}

/// Proposes to the leaders of random groups, and returns the latency of each commit.
async fn generate_load(arguments: &Arguments, nodes: &[Node], seconds: u64) -> Vec<Duration> {
    let (start_time, mut due_time, mut tasks) = (Instant::now(), Duration::ZERO, Vec::new());
    let command = Bytes::from(vec![7; arguments.command_bytes]);
    while due_time.as_secs() < seconds {
        let interval = -(1.0 - rand::random::<f64>()).ln() / arguments.rate as f64;
        due_time += Duration::from_secs_f64(interval);
        if due_time > start_time.elapsed() {
            tokio::time::sleep_until((start_time + due_time).into()).await;
        }
        let group_index = rand::random_range(0..arguments.group_count as usize);
        let group = nodes[group_index % 3].groups[group_index].clone();
        let (proposal_time, proposal) = (Instant::now(), group.propose(command.clone()));
        let needs_snapshot = rand::random_ratio(command.len() as u32, 1 << 20);
        tasks.push(tokio::spawn(async move {
            let latency = proposal.await.ok().map(|()| proposal_time.elapsed());
            if needs_snapshot {
                let _ = group.create_snapshot().await;
            }
            latency
        }));
    }
    let mut latencies = Vec::new();
    for task in tasks {
        latencies.push(task.await.ok().flatten());
    }
    let failure_count = latencies.iter().filter(|latency| latency.is_none()).count();
    if failure_count > 0 {
        println!("{failure_count} proposals failed");
    }
    latencies.into_iter().flatten().collect()
}

async fn measure_load(arguments: &Arguments, nodes: &[Node]) {
    wait_for_preferred_leaders(nodes).await;
    let idle_start = get_cpu_time();
    sleep(Duration::from_secs(2)).await;
    let idle_percent = (get_cpu_time() - idle_start).as_secs_f64() / 2.0 / 3.0 * 100.0;

    // Until the logs have reached their usual size, page faults cost more than the replication.
    generate_load(arguments, nodes, WARM_UP_SECONDS).await;
    let (cpu_start, (term_sum, entry_sum)) = (get_cpu_time(), sum_terms_and_entries(nodes));
    let take_rates = || {
        [&SYNC_COUNT, &BATCH_COUNT].map(|it| it.swap(0, Ordering::Relaxed) / 3 / arguments.seconds)
    };
    take_rates();
    let mut latencies = generate_load(arguments, nodes, arguments.seconds).await;
    let [sync_rate, batch_rate] = take_rates();
    let (cpu_time, (last_term_sum, last_entry_sum)) =
        (get_cpu_time() - cpu_start, sum_terms_and_entries(nodes));
    latencies.sort_unstable();
    let count = latencies.len();
    println!(
        "idle {idle_percent:.1}% of a core per node; {count} commands in {} entries; {sync_rate} fsyncs and {batch_rate} batches per node and second; CPU of three nodes {} us per command; p50 {:.2?}, p99 {:.2?}; {} elections",
        last_entry_sum - entry_sum,
        cpu_time.as_micros() / count as u128,
        latencies[count / 2],
        latencies[count * 99 / 100],
        last_term_sum - term_sum,
    );
}

/// Cuts off one node at a time, and reports when each of its groups commits again.
async fn measure_failover(nodes: &[Node], failover_count: u64) {
    let mut durations = Vec::new();
    for node_index in (0..3).cycle().take(failover_count as usize) {
        wait_for_preferred_leaders(nodes).await;
        sleep(Duration::from_millis(rand::random_range(500..600))).await;
        nodes[node_index].is_cut_off.store(true, Ordering::Relaxed);
        let start_time = Instant::now();
        let group_indexes = (node_index..nodes[0].groups.len()).step_by(3);
        let failovers = group_indexes.map(async |group_index| {
            let others =
                [1, 2].map(|offset| nodes[(node_index + offset) % 3].groups[group_index].clone());
            while wait_for_leader(&others).await.propose(Bytes::new()).await.is_err() {}
            start_time.elapsed()
        });
        durations.extend(join_all(failovers).await);
        nodes[node_index].is_cut_off.store(false, Ordering::Relaxed);
    }
    durations.sort_unstable();
    if let Some(longest) = durations.last() {
        let (count, median) = (durations.len(), durations[durations.len() / 2]);
        println!("{count} group failovers: median {median:.2?}, longest {longest:.2?}");
    }
}

fn main() -> Result<(), BoxError> {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir_in(&arguments.data_dir)?;
    let nodes = start_nodes(&arguments, directory.path())?;
    tokio::runtime::Builder::new_current_thread().enable_time().build()?.block_on(async {
        measure_load(&arguments, &nodes).await;
        measure_failover(&nodes, arguments.failover_count).await;
    });
    Ok(())
}
