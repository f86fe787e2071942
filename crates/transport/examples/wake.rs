//! Measures the network part of a wake on an emulated link, with each technique switched off in
//! turn. The servers answer at once, so the result is a lower bound for the whole system.
//!
//! `cargo run --release -p lazypage-transport --example wake -- LINK WAKE DEVICE_COUNT [VARIANT...]`

#[allow(dead_code)]
#[path = "../tests/transport/support.rs"]
mod support;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use futures::StreamExt;
use lazypage_core::transport::{CallOptions, Transport};
use lazypage_sim::link::{BlockedPeers, Link, LinkCounters, LinkProfile};
use lazypage_transport::{ClientConfig, NativeTransport, Protocol, QuicTuning, TransportOptions};
use support::{
    Behavior, LONG_TIMEOUT, ROWS_BYTES, ScriptedHandler, TestCluster, build_link_options,
    build_write_envelope, verify_reply,
};

const WAKE_INTERVAL: Duration = Duration::from_millis(4);
/// IP and UDP headers, and about 30 bytes of QUIC, per 1,200-byte datagram.
const WIRE_OVERHEAD: f64 = 1228.0 / 1170.0;

/// Returns the CPU time of the servers' QUIC threads. Only Linux reports it.
fn read_server_cpu_us() -> f64 {
    let read_time_ns = |task: std::fs::DirEntry| {
        let read_file = |name| std::fs::read_to_string(task.path().join(name)).ok();
        read_file("comm").filter(|name| name.trim() == "lazypage-quic")?;
        read_file("schedstat")?.split(' ').next()?.parse::<f64>().ok()
    };
    let tasks = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    tasks.filter_map(read_time_ns).sum::<f64>() / 1e3
}

fn parse_link(name: &str) -> LinkProfile {
    let bad = LinkProfile::create_bad();
    match name {
        "bad" => bad,
        "lossless" => LinkProfile { loss_percent: 0.0, ..bad },
        "burst" => LinkProfile { loss_burst_packets: 3.0, ..bad },
        "heavy-loss" => LinkProfile { loss_percent: 8.0, ..bad },
        "shallow" => LinkProfile { queue_ms: 100.0, ..bad },
        "slow" => LinkProfile { rtt_ms: 600.0, down_kbit_s: 256.0, up_kbit_s: 64.0, ..bad },
        "good" => LinkProfile {
            rtt_ms: 50.0,
            down_kbit_s: 20e3,
            up_kbit_s: 5e3,
            loss_percent: 0.1,
            ..bad
        },
        _ => panic!(
            "LINK is {name}; expected bad, lossless, burst, heavy-loss, shallow, slow or good"
        ),
    }
}

/// In the wake `rows-first`, a reply starts with a short frame, and the next call waits only for that.
/// Returns the bytes up and down of each sequential exchange.
fn parse_wake(name: &str) -> Vec<(usize, usize)> {
    match name {
        "queued" => vec![(2500, 12_000)],
        "outcomes" => vec![(2500, 500)],
        "short" => vec![(1000, 2000), (500, 2000), (700, 100)],
        "morning" => [&[(1000, 2000), (500, 2000)][..], &[(700, 100); 4]].concat(),
        "rows-first" => vec![(600, 25_000), (500, 10_000), (700, 100)],
        "warm" => vec![(1000, 16_000), (1000, 2000), (1000, 1000)],
        "cold" => vec![(600, 5000), (1000, 60_000), (1000, 8000), (1000, 1000)],
        "download" => vec![(100, 2_000_000)],
        "upload" => vec![(500_000, 100)],
        _ => panic!(
            "WAKE is {name}; expected queued, outcomes, short, morning, rows-first, warm, cold, download or upload"
        ),
    }
}

#[derive(Clone, Default)]
struct Variant {
    tuning: QuicTuning,
    post_quantum: bool,
    has_dead_node: bool,
    /// The stored leader of each device names another one. Its reply costs no forwarding.
    has_moved_leader: bool,
    /// The device has not connected before, so it knows no round-trip time.
    is_new_device: bool,
    /// The device has a key that the nodes do not know.
    has_unknown_key: bool,
    /// The caller does not state the length of a reply.
    omits_reply_bytes: bool,
    connect_hedge_delay: Option<Duration>,
}

/// `changes` is a comma-separated list of departures from the defaults.
fn parse_variant(changes: &str) -> Variant {
    let mut variant = Variant::default();
    for change in changes.split(',') {
        let (name, value) = change.split_once('=').unwrap_or((change, "1"));
        let value: u64 = value.parse().expect("a variant's value must be an integer");
        match name {
            "default" => {}
            "stock" => {
                variant.post_quantum = true;
                variant.tuning = QuicTuning {
                    send_parity: false,
                    protect_client_hello: false,
                    send_early_request: false,
                    send_tail_probe: false,
                    coalesce_first_request: false,
                    delay_acknowledgements: false,
                    tolerate_random_loss: false,
                    client_window_bytes: 12_000,
                    server_window_bytes: 12_000,
                    initial_rtt: Duration::from_millis(333),
                    repeat_short_flights: false,
                    ..QuicTuning::default()
                };
            }
            "parity" => variant.tuning.send_parity = value > 0,
            "repeat" => variant.tuning.repeat_short_flights = value > 0,
            "client-hello" => variant.tuning.protect_client_hello = value > 0,
            "probe" => variant.tuning.send_tail_probe = value > 0,
            "coalesce" => variant.tuning.coalesce_first_request = value > 0,
            "ack-delay" => variant.tuning.delay_acknowledgements = value > 0,
            "loss-tolerance" => variant.tuning.tolerate_random_loss = value > 0,
            "client-window" => variant.tuning.client_window_bytes = value,
            "server-window" => variant.tuning.server_window_bytes = value,
            "initial-rtt-ms" => variant.tuning.initial_rtt = Duration::from_millis(value),
            "hedge-ms" => variant.connect_hedge_delay = Some(Duration::from_millis(value)),
            "post-quantum" => variant.post_quantum = value > 0,
            "head" => variant.tuning.protect_reply_head = value > 0,
            "first-flight" => variant.tuning.send_early_request = value > 0,
            "new-device" => variant.is_new_device = value > 0,
            "unknown-key" => variant.has_unknown_key = value > 0,
            "credit" => variant.omits_reply_bytes = value == 0,
            "moved-leader" => variant.has_moved_leader = value > 0,
            "dead-node" => variant.has_dead_node = value > 0,
            _ => panic!("unknown variant {name}"),
        }
    }
    variant
}

/// Propagation and transmission time with no loss, if the first request waits for a handshake.
fn compute_limit_ms(link: &LinkProfile, exchanges: &[(usize, usize)]) -> f64 {
    let compute_duration = |&(up_bytes, down_bytes): &(usize, usize)| {
        let transmission = up_bytes as f64 / link.up_kbit_s + down_bytes as f64 / link.down_kbit_s;
        link.rtt_ms + 8.0 * WIRE_OVERHEAD * transmission
    };
    [(1170, 1170)].iter().chain(exchanges).map(compute_duration).sum()
}

async fn measure_variant(
    profile: &LinkProfile,
    exchanges: &[(usize, usize)],
    device_count: u32,
    changes: &str,
    is_rows_first: bool,
) {
    let variant = parse_variant(changes);
    let cluster = TestCluster::start_with(3, |config| {
        (config.tuning, config.socket_count) = (variant.tuning.clone(), 1);
    })
    .await;
    if is_rows_first {
        cluster.handlers.iter().for_each(|it| *it.behavior.lock() = Behavior::SendRowsFirst);
    }
    let key_owner = if variant.has_unknown_key { &TestCluster::start(1).await } else { &cluster };
    let mut stored_hints = Vec::new();
    for endpoint in &cluster.endpoints {
        let endpoints = vec![endpoint.clone()];
        let config = ClientConfig { endpoints, ..cluster.build_config(Protocol::Quic) };
        let link = Link::new(LinkProfile { loss_percent: 0.0, ..profile.clone() }, 1);
        let transport = NativeTransport::with_options(&config, build_link_options(&link)).unwrap();
        transport
            .start_call(build_write_envelope(1, 1), CallOptions::new(LONG_TIMEOUT))
            .count()
            .await;
        stored_hints.push(if variant.is_new_device {
            Vec::new()
        } else {
            transport.export_hints()
        });
    }
    // Of two keys, a device prefers the later one.
    let config = Arc::new(ClientConfig {
        hints: key_owner.fetch_hints().await,
        post_quantum: variant.post_quantum,
        ..cluster.build_config(Protocol::Quic)
    });
    let blocked_peers = BlockedPeers::default();
    if variant.has_dead_node {
        blocked_peers.set_addresses(vec![cluster.servers[0].get_local_address()]);
    }
    if variant.has_moved_leader {
        stored_hints.truncate(1);
        *cluster.handlers[0].behavior.lock() = Behavior::Route(cluster.endpoints[1].clone());
    }
    let initial_cpu_us = read_server_cpu_us();
    let first_wake_time = Instant::now() + Duration::from_millis(200);
    let start_device = |index: u32| {
        let link =
            Link::new(profile.clone(), rand::random()).with_blocked_peers(blocked_peers.clone());
        let (config, variant, exchanges) = (config.clone(), variant.clone(), exchanges.to_vec());
        let hints = stored_hints[index as usize % stored_hints.len()].clone();
        let wake_time = first_wake_time + WAKE_INTERVAL * index;
        tokio::spawn(async move {
            tokio::time::sleep_until(wake_time.into()).await;
            let mut options =
                TransportOptions { tuning: variant.tuning, ..build_link_options(&link) };
            options.connect_hedge_delay =
                variant.connect_hedge_delay.unwrap_or(options.connect_hedge_delay);
            let transport = NativeTransport::with_options(&config, options).unwrap();
            transport.import_hints(&hints);
            for (up_bytes, down_bytes) in exchanges {
                let expected_reply_bytes =
                    if variant.omits_reply_bytes { 0 } else { down_bytes as u32 };
                let options =
                    CallOptions { expected_reply_bytes, ..CallOptions::new(LONG_TIMEOUT) };
                let mut frames =
                    transport.start_call(build_write_envelope(up_bytes, down_bytes), options);
                if is_rows_first
                    && down_bytes > ROWS_BYTES
                    && let Some(Ok(_)) = frames.next().await
                {
                    tokio::spawn(verify_reply(frames, down_bytes));
                } else if verify_reply(frames, down_bytes).await.is_err() {
                    return (f64::INFINITY, link.get_counters());
                }
            }
            let duration_ms = wake_time.elapsed().as_secs_f64() * 1e3;
            // The last parity datagrams are still on their way.
            transport.sleep(Duration::from_millis(500)).await;
            (duration_ms, link.get_counters())
        })
    };
    let mut results =
        futures::future::try_join_all((0..device_count).map(start_device)).await.unwrap();
    let cpu_us = (read_server_cpu_us() - initial_cpu_us) / f64::from(device_count);
    results.sort_by(|left, right| left.0.total_cmp(&right.0));
    let quantiles = [0.5, 0.9, 0.99, 0.999]
        .map(|quantile| results[(quantile * results.len() as f64) as usize].0);
    let compute_mean = |get_count: fn(&LinkCounters) -> u64| {
        let total_count: u64 = results.iter().map(|(_, counters)| get_count(counters)).sum();
        total_count as f64 / f64::from(device_count)
    };
    let down_kb = compute_mean(|counters| counters.down.byte_count) / 1e3;
    let up_kb = compute_mean(|counters| counters.up.byte_count) / 1e3;
    let down_count = compute_mean(|counters| counters.down.packet_count);
    let up_count = compute_mean(|counters| counters.up.packet_count);
    let [p50, p90, p99, p999] = quantiles;
    let count_per_wake = |get_count: fn(&ScriptedHandler) -> &AtomicUsize| {
        let total_count: usize = cluster.handlers.iter().map(|it| get_count(it).load(SeqCst)).sum();
        total_count as f64 / f64::from(device_count)
    };
    let handshake_count = count_per_wake(|handler| &handler.connection_count);
    let request_count = count_per_wake(|handler| &handler.started_count);
    println!(
        "| {changes} | {p50:.0} | {p90:.0} | {p99:.0} | {p999:.0} | {down_kb:.1} | {up_kb:.1} | \
         {down_count:.1} | {up_count:.1} | {handshake_count:.2} | {request_count:.2} | {cpu_us:.0} |"
    );
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [link, wake, device_count, variants @ ..] = &arguments[..] else {
        panic!("usage: wake LINK WAKE DEVICE_COUNT [VARIANT...]")
    };
    let (profile, exchanges) = (parse_link(link), parse_wake(wake));
    println!(
        "{link} link, {wake} wake: the limit is {:.0} ms",
        compute_limit_ms(&profile, &exchanges)
    );
    println!(
        "| Variant | p50 ms | p90 | p99 | p99.9 | KB down | KB up | Datagrams down | Up | Handshakes | Requests | Server CPU us |"
    );
    for changes in variants {
        measure_variant(
            &profile,
            &exchanges,
            device_count.parse().expect("DEVICE_COUNT"),
            changes,
            wake == "rows-first",
        )
        .await;
    }
}
