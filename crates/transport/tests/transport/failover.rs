//! Calls while nodes are dead or stuck.

use std::net::SocketAddr;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use futures::StreamExt;
use lazypage_core::transport::{CallOptions, Transport};
use lazypage_core::wire::Frame;
use lazypage_core::{ErrorKind, error};
use lazypage_sim::link::{BlockedPeers, Link, LinkProfile};
use lazypage_transport::quinn::AsyncUdpSocket;
use lazypage_transport::{NativeTransport, Protocol, SocketFactory, TransportOptions};
use parking_lot::Mutex;

use crate::support::*;

/// Makes one call, and returns the index of the node that answered it first.
async fn find_current_node(cluster: &TestCluster, transport: &NativeTransport) -> usize {
    run_exchange(transport, 1, 1).await.unwrap();
    cluster.handlers.iter().position(|handler| handler.started_count.load(SeqCst) > 0).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn call_reaches_the_only_healthy_node() {
    let behaviors =
        [Behavior::Fail(error!(Unavailable, "no quorum")), Behavior::Stall, Behavior::Ignore];
    for behavior in behaviors {
        let cluster = TestCluster::start(3).await;
        let transport = NativeTransport::new(&cluster.build_config(Protocol::Auto)).unwrap();
        let current_index = find_current_node(&cluster, &transport).await;
        for offset in [0, 1] {
            *cluster.handlers[(current_index + offset) % 3].behavior.lock() = behavior.clone();
        }
        run_exchange(&transport, 1, 1000).await.unwrap();
        // The attempts that lost are cancelled.
        for handler in &cluster.handlers {
            wait_until(|| {
                handler.finished_count.load(SeqCst) == handler.started_count.load(SeqCst)
            })
            .await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn next_call_avoids_a_node_that_became_unavailable_during_its_reply() {
    let error = error!(Unavailable, "no quorum");
    let undecided = Frame::Undecided { id: Default::default(), error: error.clone() };
    for frames in [[undecided, Frame::Done], [Frame::Pages(Vec::new()), Frame::Error(error)]] {
        let cluster = TestCluster::start(2).await;
        let transport = NativeTransport::new(&cluster.build_config(Protocol::Auto)).unwrap();
        let leader_index = find_current_node(&cluster, &transport).await;
        let hint =
            Frame::Route { endpoint: cluster.endpoints[leader_index].clone(), successor_hash: 0 };
        *cluster.handlers[leader_index].behavior.lock() =
            Behavior::SendFrames([&[hint], &frames[..]].concat());
        // Two calls suffice, unless a slow handshake with the other node is hedged to the leader.
        let mut frame_counts = Vec::new();
        for _ in 0..10 {
            let options = CallOptions::new(LONG_TIMEOUT);
            frame_counts.push(transport.start_call(build_envelope(1, 0), options).count().await);
        }
        assert!(frame_counts.contains(&0), "the unavailable node answered every call");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn call_that_times_out_before_its_hedge_makes_later_ones_avoid_its_node() {
    for protocol in [Protocol::Quic, Protocol::Https] {
        let cluster = TestCluster::start(2).await;
        let transport = NativeTransport::new(&cluster.build_config(protocol)).unwrap();
        let current_index = find_current_node(&cluster, &transport).await;
        *cluster.handlers[current_index].behavior.lock() = Behavior::Stall;
        let options = || CallOptions::new(Duration::from_millis(300));
        let mut call_count = 0;
        while verify_reply(transport.start_call(build_envelope(1, 1), options()), 1).await.is_err()
        {
            call_count += 1;
            assert!(call_count < 50, "{protocol:?}: the stalled node got every call");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn overloaded_attempt_does_not_cancel_an_admitted_one() {
    let error = error!(Overloaded, "no memory");
    let undecided = Frame::Undecided { id: Default::default(), error: error.clone() };
    let unavailable =
        Frame::Undecided { id: Default::default(), error: error!(Unavailable, "no leader") };
    for frames in
        [vec![undecided, Frame::Done], vec![Frame::Error(error)], vec![unavailable, Frame::Done]]
    {
        let cluster = TestCluster::start(2).await;
        let transport = NativeTransport::new(&cluster.build_config(Protocol::Quic)).unwrap();
        let handlers = &cluster.handlers;
        handlers.iter().for_each(|handler| *handler.behavior.lock() = Behavior::Defer);
        let reply = transport.start_call(build_envelope(1, 1), CallOptions::new(LONG_TIMEOUT));
        wait_until(|| handlers.iter().all(|handler| handler.started_count.load(SeqCst) > 0)).await;
        *handlers[0].behavior.lock() = Behavior::SendFrames(frames);
        wait_until(|| handlers[0].finished_count.load(SeqCst) > 0).await;
        // Lets the refusal arrive first. The other order must give the same reply.
        tokio::time::sleep(Duration::from_millis(200)).await;
        *handlers[1].behavior.lock() = Behavior::Answer;
        verify_reply(reply, 1).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn call_survives_a_stopped_node() {
    for protocol in [Protocol::Quic, Protocol::Https] {
        let mut cluster = TestCluster::start(2).await;
        let transport = NativeTransport::new(&cluster.build_config(protocol)).unwrap();
        let current_index = find_current_node(&cluster, &transport).await;
        drop(cluster.servers.remove(current_index));
        run_exchange(&transport, 1, 1000).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn call_survives_a_black_hole_before_and_after_the_handshake() {
    let cluster = TestCluster::start(2).await;
    let blocked_peers = BlockedPeers::default();
    let link = Link::new(LinkProfile::default(), 1).with_blocked_peers(blocked_peers.clone());
    let config = cluster.build_config(Protocol::Auto);
    let transport = NativeTransport::with_options(&config, build_link_options(&link)).unwrap();
    let current_index = find_current_node(&cluster, &transport).await;
    for blocked_index in [current_index, 1 - current_index] {
        blocked_peers.set_addresses(vec![cluster.servers[blocked_index].get_local_address()]);
        run_exchange(&transport, 1, 1000).await.unwrap();
        transport.disconnect();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn reply_from_a_silent_node_fails_once_another_node_answers() {
    let cluster = TestCluster::start(2).await;
    let blocked_peers = BlockedPeers::default();
    let link = Link::new(LinkProfile::default(), 1).with_blocked_peers(blocked_peers.clone());
    let options =
        TransportOptions { connect_hedge_delay: LONG_TIMEOUT, ..build_link_options(&link) };
    let transport =
        NativeTransport::with_options(&cluster.build_config(Protocol::Quic), options).unwrap();
    // This reply is too long to be buffered.
    let mut frames =
        transport.start_call(build_envelope(1, 16 << 20), CallOptions::new(LONG_TIMEOUT));
    frames.next().await.unwrap().unwrap();
    let started_index = cluster.handlers.iter().position(|it| it.started_count.load(SeqCst) > 0);
    let block_time = Instant::now();
    blocked_peers.set_addresses(vec![cluster.servers[started_index.unwrap()].get_local_address()]);
    run_exchange(&transport, 1, 1).await.unwrap();
    let is_before_silence_timeout = block_time.elapsed() < Duration::from_secs(3);
    let error = frames.collect::<Vec<_>>().await.pop().unwrap().unwrap_err();
    assert_eq!(error.kind, ErrorKind::Unavailable);
    assert!(error.message.ends_with("closed") || !is_before_silence_timeout, "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn routing_hint_is_followed_only_to_a_configured_endpoint() {
    let cluster = TestCluster::start(2).await;
    *cluster.handlers[0].behavior.lock() = Behavior::Route(cluster.endpoints[1].clone());
    let mut config = cluster.build_config(Protocol::Quic);
    let get_leader_count = || cluster.handlers[1].started_count.load(SeqCst);
    // Without hints, half of these clients would stay with the other node. A hedge may delay one.
    for _ in 0..10 {
        let (transport, initial_count) =
            (NativeTransport::new(&config).unwrap(), get_leader_count());
        let run_wakes = async {
            while get_leader_count() == initial_count {
                run_exchange(&transport, 1, 1).await.unwrap();
                transport.disconnect();
            }
        };
        tokio::time::timeout(LONG_TIMEOUT, run_wakes).await.expect("the hint was not followed");
    }

    let unlisted = TestCluster::start(1).await;
    *cluster.handlers[0].behavior.lock() = Behavior::Route(unlisted.endpoints[0].clone());
    config.endpoints.truncate(1);
    config.ca += &unlisted.build_config(Protocol::Quic).ca;
    let transport = NativeTransport::new(&config).unwrap();
    for _ in 0..3 {
        run_exchange(&transport, 1, 1).await.unwrap();
        transport.disconnect();
    }
    assert_eq!(unlisted.handlers[0].started_count.load(SeqCst), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn client_that_stays_connected_moves_to_the_hinted_node() {
    let cluster = TestCluster::start(2).await;
    let link = Link::new(LinkProfile { rtt_ms: 20.0, ..LinkProfile::default() }, 1);
    let config = cluster.build_config(Protocol::Quic);
    let transport = NativeTransport::with_options(&config, build_link_options(&link)).unwrap();
    let current_index = find_current_node(&cluster, &transport).await;
    let leader_index = 1 - current_index;
    *cluster.handlers[current_index].behavior.lock() =
        Behavior::Route(cluster.endpoints[leader_index].clone());
    let run_calls = async {
        while cluster.handlers[leader_index].started_count.load(SeqCst) < 5 {
            run_exchange(&transport, 1, 1).await.unwrap();
        }
    };
    tokio::time::timeout(LONG_TIMEOUT, run_calls).await.expect("the hint was not followed");
}

#[tokio::test(flavor = "multi_thread")]
async fn refused_connection_is_overloaded_and_its_retry_goes_to_the_same_node() {
    for protocol in [Protocol::Quic, Protocol::Https] {
        let cluster = TestCluster::start(3).await;
        let set_refusal = |is_refusing| {
            cluster.handlers.iter().for_each(|it| it.refuses_connections.store(is_refusing, SeqCst))
        };
        set_refusal(true);
        let options = TransportOptions { connect_hedge_delay: LONG_TIMEOUT, ..Default::default() };
        let transport =
            NativeTransport::with_options(&cluster.build_config(protocol), options).unwrap();
        let error = run_exchange(&transport, 1, 1).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Overloaded, "{error}");
        let retry_delay = Duration::from_millis(error.retry_after_ms.unwrap().into());
        // The alert of HTTPS states no delay.
        assert_eq!(retry_delay > REFUSAL_DELAY / 2, protocol == Protocol::Quic);
        set_refusal(false);
        tokio::time::sleep(retry_delay).await;
        run_exchange(&transport, 1, 1).await.unwrap();
        let mut counts: Vec<_> =
            cluster.handlers.iter().map(|it| it.connection_count.load(SeqCst)).collect();
        counts.sort();
        assert_eq!(counts, [0, 0, 2]);
    }
}

struct RecordingFactory {
    inner: Arc<dyn SocketFactory>,
    sockets: Mutex<Vec<Weak<dyn AsyncUdpSocket>>>,
}

impl SocketFactory for RecordingFactory {
    fn create_socket(&self, address: SocketAddr) -> std::io::Result<Arc<dyn AsyncUdpSocket>> {
        let socket = self.inner.create_socket(address)?;
        self.sockets.lock().push(Arc::downgrade(&socket));
        Ok(socket)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_socket_is_held_while_disconnected() {
    let cluster = TestCluster::start(3).await;
    let options = build_link_options(&Link::new(LinkProfile::default(), 1));
    let inner = options.socket_factory.clone().unwrap();
    let factory = Arc::new(RecordingFactory { inner, sockets: Mutex::default() });
    let options = TransportOptions { socket_factory: Some(factory.clone()), ..options };
    let transport =
        NativeTransport::with_options(&cluster.build_config(Protocol::Auto), options).unwrap();
    assert!(factory.sockets.lock().is_empty());
    run_exchange(&transport, 1, 1).await.unwrap();
    assert!(factory.sockets.lock().iter().any(|socket| socket.strong_count() > 0));
    transport.disconnect();
    wait_until(|| factory.sockets.lock().iter().all(|socket| socket.strong_count() == 0)).await;
}
