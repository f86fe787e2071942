//! Measures QUIC, HTTPS and the peer RPC on loopback: latency, throughput and the server's CPU time.
//!
//! `cargo run --release -p lazypage-transport --example loopback`

#[allow(dead_code)]
#[path = "../tests/transport/support.rs"]
mod support;

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use futures::{StreamExt, stream};
use lazypage_transport::keys::PeerIdentity;
use lazypage_transport::peer::{PeerClient, PeerServer, Responder, Service};
use lazypage_transport::{NativeTransport, Protocol};
use support::{LONG_TIMEOUT, TestCluster, run_exchange};
use tokio::runtime::Builder;

const SERVER_THREAD_NAME: &str = "server";

/// Sums the CPU time of the server's threads. Linux only.
fn get_server_cpu_us() -> f64 {
    let read_cpu_ns = |task: std::fs::DirEntry| {
        let read_file = |name| std::fs::read_to_string(task.path().join(name)).ok();
        read_file("comm").filter(|name| name.trim() == SERVER_THREAD_NAME)?;
        read_file("schedstat")?.split(' ').next()?.parse::<f64>().ok()
    };
    std::fs::read_dir("/proc/self/task").unwrap().flatten().filter_map(read_cpu_ns).sum::<f64>()
        / 1e3
}

async fn measure_operations(
    label: String,
    count: usize,
    concurrency: usize,
    run_operation: impl AsyncFn(),
) {
    let (start_time, start_cpu_us) = (Instant::now(), get_server_cpu_us());
    let time_operation = async |_| {
        let start_time = Instant::now();
        run_operation().await;
        start_time.elapsed().as_secs_f64() * 1e3
    };
    let mut latencies: Vec<_> =
        stream::iter(0..count).map(time_operation).buffer_unordered(concurrency).collect().await;
    let rate = count as f64 / start_time.elapsed().as_secs_f64();
    let cpu_us = (get_server_cpu_us() - start_cpu_us) / count as f64;
    latencies.sort_by(f64::total_cmp);
    let [p50, p90, p99] = [50, 90, 99].map(|percent| latencies[count * percent / 100]);
    println!(
        "| {label}, {concurrency} at once | {rate:.0} | {p50:.2} | {p90:.2} | {p99:.2} | {cpu_us:.1} |"
    );
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    let runtime = Builder::new_multi_thread()
        .worker_threads(4)
        .thread_name(SERVER_THREAD_NAME)
        .enable_all()
        .build()
        .unwrap();
    let start_cluster = TestCluster::start_with(1, |config| config.socket_count = 4);
    let cluster = runtime.spawn(start_cluster).await.unwrap();
    println!("| Operation | Per second | p50 ms | p90 | p99 | Server CPU us |");
    for protocol in [Protocol::Quic, Protocol::Https] {
        let config = cluster.build_config(protocol);
        let run_wake = async || {
            let transport = NativeTransport::new(&config).unwrap();
            for (up_bytes, down_bytes) in [(1000, 16_000), (1000, 2000), (1000, 1000)] {
                run_exchange(&transport, up_bytes, down_bytes).await.unwrap();
            }
        };
        measure_operations(format!("{protocol:?} wake"), 2000, 100, run_wake).await;
        let transport = NativeTransport::new(&config).unwrap();
        let cases = [
            (5000, 1, 1000, 1000),
            (50_000, 32, 1000, 1000),
            (100, 2, 0, 10_000_000),
            (100, 2, 10_000_000, 0),
        ];
        for (count, concurrency, up_bytes, down_bytes) in cases {
            let label = format!("{protocol:?} {up_bytes} B up, {down_bytes} B down");
            let run_call = async || run_exchange(&transport, up_bytes, down_bytes).await.unwrap();
            measure_operations(label, count, concurrency, run_call).await;
        }
    }
    let identity = PeerIdentity::load(cluster.key_directory.path()).unwrap();
    let client = PeerClient::new(&identity);
    let bind_server = async move { PeerServer::bind(([127, 0, 0, 1], 0).into(), &identity).await };
    let server = runtime.spawn(bind_server).await.unwrap().unwrap();
    server.register_handler(
        Service::Raft,
        Arc::new(|request, responder: Responder| responder.send_reply(request)),
    );
    let channel = client.get_channel(&server.get_local_address().to_string(), Service::Raft, 0);
    for (count, concurrency, length) in
        [(20_000, 1, 200), (1_000_000, 256, 200), (1000, 4, 1_000_000)]
    {
        let request = Bytes::from(vec![1; length]);
        let run_call = async || {
            assert_eq!(
                channel.call_unary(request.clone(), LONG_TIMEOUT).await.unwrap().len(),
                length
            )
        };
        measure_operations(format!("Peer echo of {length} B"), count, concurrency, run_call).await;
    }
    runtime.shutdown_background();
}
