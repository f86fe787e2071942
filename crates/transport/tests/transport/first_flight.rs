//! Requests in a connection's first flight, and the hints that make them possible.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::StreamExt;
use lazypage_core::transport::{CallOptions, Transport};
use lazypage_core::wire::{Envelope, Operation, Request};
use lazypage_core::{ErrorKind, Result, error};
use lazypage_sim::link::{Link, LinkProfile};
use lazypage_transport::keys::PeerIdentity;
use lazypage_transport::peer::{PeerClient, PeerServer};
use lazypage_transport::server::{DeviceServer, DeviceServerConfig};
use lazypage_transport::{ClientConfig, NativeTransport, Protocol, find_shard_id};
use parking_lot::Mutex;
use tokio::net::UdpSocket;

use crate::support::*;

/// How long a test waits for something that must not happen.
const QUIET_PERIOD: Duration = Duration::from_millis(1500);

/// Stands between one client socket and a node. Of the client's datagrams it passes only the first
/// flight and its copies, so the node never completes the handshake or learns the address.
#[derive(Default)]
struct Relay {
    /// The index of one datagram to lose, towards the node and towards the client.
    lost_indexes: (Option<usize>, Option<usize>),
    sent_datagrams: Mutex<Vec<Vec<u8>>>,
    reply_bytes: Mutex<usize>,
}

impl Relay {
    async fn start(self: &Arc<Self>, node_address: SocketAddr) -> String {
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let (endpoint, relay) = (socket.local_addr().unwrap().to_string(), self.clone());
        tokio::spawn(async move {
            let (mut buffer, mut client_address) = ([0; 2048], None);
            let (mut flight, mut up_indexes, mut down_indexes) = (Vec::new(), 0.., 0..);
            while let Ok((length, source)) = socket.recv_from(&mut buffer).await {
                let datagram = buffer[..length].to_vec();
                if source == node_address {
                    *relay.reply_bytes.lock() += length;
                    if down_indexes.next() != relay.lost_indexes.1 {
                        let _ = socket.send_to(&datagram, client_address.unwrap()).await;
                    }
                } else if *client_address.get_or_insert(source) == source {
                    // An Initial packet starts the flight, and 0-RTT packets continue it.
                    if flight.is_empty() || datagram[0] & 0xF0 == 0xD0 {
                        flight.push(datagram.clone());
                    }
                    if flight.contains(&datagram) && up_indexes.next() != relay.lost_indexes.0 {
                        relay.sent_datagrams.lock().push(datagram.clone());
                        let _ = socket.send_to(&datagram, node_address).await;
                    }
                }
            }
        });
        endpoint
    }

    fn assert_amplification_limit(&self) {
        let reply_bytes = *self.reply_bytes.lock();
        let request_bytes: usize = self.sent_datagrams.lock().iter().map(Vec::len).sum();
        assert!(reply_bytes <= 3 * request_bytes, "{reply_bytes} bytes for {request_bytes}");
    }

    /// Returns a transport that reaches the node `node_index` through this relay, on a slow link.
    async fn create_transport(
        self: &Arc<Self>,
        cluster: &TestCluster,
        node_index: usize,
        hints: &str,
    ) -> NativeTransport {
        let config = ClientConfig {
            endpoints: vec![self.start(cluster.servers[node_index].get_local_address()).await],
            hints: hints.into(),
            ..cluster.build_config(Protocol::Quic)
        };
        let link = Link::new(LinkProfile { rtt_ms: 600.0, ..LinkProfile::default() }, 1);
        NativeTransport::with_options(&config, build_link_options(&link)).unwrap()
    }
}

async fn run_call(
    transport: &NativeTransport,
    envelope: Envelope,
    reply_bytes: usize,
) -> Result<()> {
    let expected_reply_bytes = if reply_bytes > 2000 { 20_000 } else { 0 };
    let options = CallOptions { expected_reply_bytes, ..CallOptions::new(LONG_TIMEOUT) };
    verify_reply(transport.start_call(envelope, options), reply_bytes).await
}

async fn run_write(transport: &NativeTransport, upload_bytes: usize, reply_bytes: usize) {
    run_call(transport, build_write_envelope(upload_bytes, reply_bytes), reply_bytes).await.unwrap()
}

fn count_requests(cluster: &TestCluster) -> Vec<usize> {
    cluster.handlers.iter().map(|handler| handler.started_count.load(SeqCst)).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn reply_needs_only_the_first_flight_whichever_datagram_is_lost() {
    let cluster = TestCluster::start(1).await;
    let hints = cluster.fetch_hints().await;
    let losses = (0..4).flat_map(|index| [(Some(index), None), (None, Some(index))]);
    let cases = losses.flat_map(|loss| [(loss, 100, 2000), (loss, 2500, 2000), (loss, 900, 8000)]);
    let run_case = async |(lost_indexes, upload_bytes, reply_bytes)| {
        let relay = Arc::new(Relay { lost_indexes, ..Relay::default() });
        let transport = relay.create_transport(&cluster, 0, &hints).await;
        let envelope = build_write_envelope(upload_bytes, reply_bytes);
        let call = run_call(&transport, envelope, reply_bytes);
        let result = tokio::time::timeout(Duration::from_secs(20), call).await;
        relay.assert_amplification_limit();
        (!matches!(result, Ok(Ok(())))).then_some((lost_indexes, upload_bytes, reply_bytes))
    };
    let failures = futures::future::join_all(cases.map(run_case)).await;
    assert_eq!(failures.into_iter().flatten().collect::<Vec<_>>(), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn long_reply_to_an_unproven_address_stays_within_three_times_the_request() {
    let cluster = TestCluster::start(1).await;
    let relay = Arc::<Relay>::default();
    let transport = relay.create_transport(&cluster, 0, &cluster.fetch_hints().await).await;
    let _frames =
        transport.start_call(build_write_envelope(1, 1 << 20), CallOptions::new(LONG_TIMEOUT));
    wait_until(|| *relay.reply_bytes.lock() > 3 * 1200).await;
    tokio::time::sleep(2 * QUIET_PERIOD).await;
    relay.assert_amplification_limit();
}

#[tokio::test(flavor = "multi_thread")]
async fn start_of_a_long_reply_needs_only_the_first_flight_whichever_datagram_is_lost() {
    let cluster = TestCluster::start(1).await;
    *cluster.handlers[0].behavior.lock() = Behavior::SendRowsFirst;
    let hints = cluster.fetch_hints().await;
    let run_case = async |index| {
        let relay = Arc::new(Relay { lost_indexes: (None, Some(index)), ..Relay::default() });
        let transport = relay.create_transport(&cluster, 0, &hints).await;
        let envelope = build_write_envelope(1, 100_000);
        let mut frames = transport.start_call(envelope, CallOptions::new(LONG_TIMEOUT));
        frames.next().await.unwrap().unwrap();
    };
    futures::future::join_all((0..4).map(run_case)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn exported_hints_serve_a_new_transport_on_another_node_and_are_stable() {
    let cluster = TestCluster::start(2).await;
    let mut config = cluster.build_config(Protocol::Quic);
    config.endpoints.truncate(1);
    let old_transport = NativeTransport::new(&config).unwrap();
    run_write(&old_transport, 1, 1).await;
    let hints = old_transport.export_hints();

    let transport = Arc::<Relay>::default().create_transport(&cluster, 1, "").await;
    transport.import_hints(&hints);
    run_write(&transport, 1, 1).await;
    assert_eq!(count_requests(&cluster), [1, 1]);

    let transport = NativeTransport::new(&config).unwrap();
    transport.import_hints(&hints);
    assert_eq!(transport.export_hints(), hints);
    config.ca += "\n";
    let transport = NativeTransport::new(&config).unwrap();
    let empty_hints = transport.export_hints();
    for invalid_hints in [&hints[..], &hints[..hints.len() / 2], b""] {
        transport.import_hints(invalid_hints);
        assert_eq!(transport.export_hints(), empty_hints);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn replayed_flight_runs_at_most_once_per_node_and_shows_no_plaintext() {
    let cluster = TestCluster::start_with(2, |config| config.socket_count = 8).await;
    let relay = Arc::<Relay>::default();
    let transport = relay.create_transport(&cluster, 0, &cluster.fetch_hints().await).await;
    let token = "the token of this test";
    let envelope = Envelope { token: token.into(), ..build_write_envelope(1, 1) };
    run_call(&transport, envelope, 1).await.unwrap();
    let flight = relay.sent_datagrams.lock().clone();
    assert!(!flight.concat().windows(token.len()).any(|bytes| bytes == token.as_bytes()));

    // Another source port selects another of the node's endpoints, to which the connection is new.
    for server in cluster.servers.iter().cycle().take(40) {
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        for datagram in &flight {
            socket.send_to(datagram, server.get_local_address()).await.unwrap();
        }
    }
    wait_until(|| cluster.handlers.iter().all(|it| it.connection_count.load(SeqCst) > 2)).await;
    tokio::time::sleep(QUIET_PERIOD).await;
    assert_eq!(count_requests(&cluster), [1, 1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn request_with_a_ticket_or_a_chunk_waits_for_the_handshake() {
    let cluster = TestCluster::start(1).await;
    let hints = cluster.fetch_hints().await;
    let mut with_ticket = build_write_envelope(1, 1);
    let Request::Volume { operation: Operation::Exchange(exchange), .. } = &mut with_ticket.request
    else {
        unreachable!()
    };
    exchange.ticket = Some(1);
    for envelope in [with_ticket, build_envelope(1, 1)] {
        let transport = Arc::<Relay>::default().create_transport(&cluster, 0, &hints).await;
        let frames = transport.start_call(envelope, CallOptions::new(QUIET_PERIOD));
        assert_eq!(verify_reply(frames, 1).await.unwrap_err().kind, ErrorKind::Unavailable);
    }
    assert_eq!(count_requests(&cluster), [0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn flight_survives_an_unknown_key_and_a_retry_packet_on_one_connection() {
    let other_hints = TestCluster::start(1).await.fetch_hints().await;
    let cluster = TestCluster::start(1).await;
    let config = ClientConfig { hints: other_hints, ..cluster.build_config(Protocol::Quic) };
    let transport = NativeTransport::new(&config).unwrap();
    for upload_bytes in [3000, 1000, 1000] {
        run_write(&transport, upload_bytes, 50_000).await;
    }
    assert_eq!(count_requests(&cluster), [3]);
    // The handshake has replaced the key.
    let next_transport = Arc::<Relay>::default().create_transport(&cluster, 0, "").await;
    next_transport.import_hints(&transport.export_hints());
    run_write(&next_transport, 1, 1).await;

    // Three unfinished handshakes out of four make the node send Retry packets.
    let cluster = TestCluster::start_with(1, |config| config.max_handshakes = 4).await;
    let hints = cluster.fetch_hints().await;
    let mut transports = Vec::new();
    for _ in 0..3 {
        transports.push(Arc::<Relay>::default().create_transport(&cluster, 0, &hints).await);
        run_write(transports.last().unwrap(), 1, 1).await;
    }
    let config = ClientConfig { hints, ..cluster.build_config(Protocol::Quic) };
    run_write(&NativeTransport::new(&config).unwrap(), 3000, 50_000).await;
    assert_eq!(count_requests(&cluster), [4]);
}

#[tokio::test(flavor = "multi_thread")]
async fn new_device_goes_to_the_leader_that_its_hints_name_and_then_to_its_successor() {
    let cluster = TestCluster::start(3).await;
    let list_leaders =
        |id: usize| [id, id + 2].map(|index| cluster.endpoints[index % 3].clone()).to_vec();
    let leaders: Vec<_> = (0..6).map(list_leaders).collect();
    cluster.handlers.iter().for_each(|handler| handler.shard_leaders.lock().clone_from(&leaders));
    let hints = cluster.fetch_hints().await + "\r\n";
    let config = ClientConfig { hints, ..cluster.build_config(Protocol::Quic) };
    let options = lazypage_transport::TransportOptions {
        connect_hedge_delay: LONG_TIMEOUT,
        ..Default::default()
    };
    let leader_index = find_shard_id("volume", 6) as usize % 3;
    let mut interactive_counts = [0; 2];
    for index in 0..40 {
        if index == 20 {
            *cluster.handlers[leader_index].behavior.lock() =
                Behavior::Fail(error!(Unavailable, "no quorum"));
        }
        let mut expected_counts = count_requests(&cluster);
        expected_counts[leader_index] += 1;
        expected_counts[(leader_index + 2) % 3] += usize::from(index >= 20);
        let call_options =
            CallOptions { is_bulk: index % 2 == 1, ..CallOptions::new(LONG_TIMEOUT) };
        let transport = NativeTransport::with_options(&config, options.clone()).unwrap();
        let start_time = std::time::Instant::now();
        verify_reply(transport.start_call(build_write_envelope(1, 1), call_options.clone()), 1)
            .await
            .unwrap();
        if call_options.is_bulk || start_time.elapsed() < Duration::from_millis(300) {
            assert_eq!(count_requests(&cluster), expected_counts);
            interactive_counts[index / 20] += usize::from(!call_options.is_bulk);
        } else {
            // An interactive call is hedged after such a stall, and that request may arrive late.
            tokio::time::sleep(Duration::from_secs(2)).await;
        }
    }
    assert!(!interactive_counts.contains(&0), "every interactive call of a half stalled");
    let error =
        NativeTransport::new(&ClientConfig { hints: "<html>".into(), ..config }).err().unwrap();
    assert!(error.message.contains("`hints` is invalid"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn node_that_starts_later_accepts_the_keys_of_another() {
    let mut cluster = TestCluster::start(1).await;
    let (directory, address) = (cluster.key_directory.path(), ([127, 0, 0, 1], 0).into());
    let identity = PeerIdentity::load(directory).unwrap();
    let config = DeviceServerConfig::new(address, directory);
    let hints = cluster.fetch_hints().await;
    let mut peer_addresses = Vec::new();
    for keys in [cluster.first_flight_keys.clone(), config.first_flight_keys.clone()] {
        let server = PeerServer::bind(address, &identity).await.unwrap();
        let (peers, other_addresses) = (PeerClient::new(&identity), peer_addresses.clone());
        peer_addresses.push(server.get_local_address().to_string());
        tokio::spawn(async move {
            keys.run_exchange(&server, &peers, || other_addresses.clone()).await
        });
    }
    cluster.servers = vec![DeviceServer::bind(config, cluster.handlers[0].clone()).await.unwrap()];
    let run_attempts = async {
        loop {
            let transport = Arc::<Relay>::default().create_transport(&cluster, 0, &hints).await;
            let frames =
                transport.start_call(build_write_envelope(1, 1), CallOptions::new(QUIET_PERIOD));
            if verify_reply(frames, 1).await.is_ok() {
                break;
            }
        }
    };
    tokio::time::timeout(LONG_TIMEOUT, run_attempts).await.expect("the key was not copied");
}

/// Returns a transport whose only call so far has gone to node 0, which has named `leader_endpoint`.
async fn create_forwarded_transport(
    cluster: &TestCluster,
    leader_endpoint: String,
) -> NativeTransport {
    for handler in &cluster.handlers {
        *handler.shard_leaders.lock() = vec![vec![cluster.endpoints[0].clone()]];
    }
    *cluster.handlers[0].behavior.lock() = Behavior::Route(leader_endpoint.clone());
    let config = ClientConfig {
        endpoints: vec![cluster.endpoints[0].clone(), leader_endpoint],
        hints: cluster.fetch_hints().await,
        ..cluster.build_config(Protocol::Quic)
    };
    let link = Link::new(LinkProfile { rtt_ms: 600.0, ..LinkProfile::default() }, 1);
    let mut options = build_link_options(&link);
    options.connect_hedge_delay = LONG_TIMEOUT;
    let transport = NativeTransport::with_options(&config, options).unwrap();
    run_write(&transport, 100, 100).await;
    assert_eq!(count_requests(cluster), [1, 0]);
    assert_eq!(cluster.handlers[1].continuation_count.load(SeqCst), 0);
    transport
}

#[tokio::test(flavor = "multi_thread")]
async fn write_after_a_forwarded_call_reaches_the_leader_without_a_handshake() {
    let (cluster, relay) = (TestCluster::start(2).await, Arc::<Relay>::default());
    let leader_endpoint = relay.start(cluster.servers[1].get_local_address()).await;
    let transport = create_forwarded_transport(&cluster, leader_endpoint).await;
    run_write(&transport, 900, 100).await;
    wait_until(|| count_requests(&cluster)[1] == 1).await;
    assert_eq!(cluster.handlers[1].continuation_count.load(SeqCst), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn call_with_a_long_reply_keeps_its_connection_while_the_leader_is_connected() {
    let cluster = TestCluster::start(2).await;
    let transport = create_forwarded_transport(&cluster, cluster.endpoints[1].clone()).await;
    run_write(&transport, 100, 8000).await;
    assert_eq!(count_requests(&cluster), [2, 0]);
    wait_until(|| cluster.handlers[1].continuation_count.load(SeqCst) == 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn wake_continues_on_its_connection_if_the_leader_refuses_the_handshake() {
    let cluster = TestCluster::start(2).await;
    let transport = create_forwarded_transport(&cluster, cluster.endpoints[1].clone()).await;
    cluster.handlers[1].refuses_connections.store(true, SeqCst);
    for _ in 0..3 {
        run_write(&transport, 100, 100).await;
    }
    assert_eq!(count_requests(&cluster), [4, 0]);
    wait_until(|| cluster.handlers[1].continuation_count.load(SeqCst) > 0).await;
}
