//! Calls to one healthy node, over each protocol.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::StreamExt;
use futures::future::try_join_all;
use lazypage_core::transport::{CallOptions, Transport};
use lazypage_core::wire::Envelope;
use lazypage_core::{ErrorKind, error};
use lazypage_sim::link::{Link, LinkProfile};
use lazypage_transport::{ClientConfig, NativeTransport, Protocol};

use crate::support::*;

const PROTOCOLS: [Protocol; 2] = [Protocol::Quic, Protocol::Https];
const BULK: CallOptions = CallOptions { is_bulk: true, ..CallOptions::new(LONG_TIMEOUT) };

async fn start_single_node(protocol: Protocol) -> (TestCluster, NativeTransport) {
    let cluster = TestCluster::start(1).await;
    let transport = NativeTransport::new(&cluster.build_config(protocol)).unwrap();
    (cluster, transport)
}

#[tokio::test(flavor = "multi_thread")]
async fn requests_and_replies_of_all_sizes_arrive_intact() {
    for protocol in PROTOCOLS {
        let (_cluster, transport) = start_single_node(protocol).await;
        for size in [0, 1, 1200, 70_000, 20 << 20] {
            run_exchange(&transport, size, size).await.unwrap();
        }
        let counters = transport.get_counters();
        assert_eq!(counters.round_trips, 5);
        assert!(counters.bytes_down > 20 << 20 && counters.bytes_up > 20 << 20, "{counters:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_beyond_the_stream_limit_wait_and_complete() {
    for protocol in PROTOCOLS {
        let (_cluster, transport) = start_single_node(protocol).await;
        try_join_all((0..1000).map(|index| run_exchange(&transport, index, 10 * index)))
            .await
            .unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_bulk_replies_are_bounded_and_do_not_block_other_calls() {
    for protocol in PROTOCOLS {
        let (cluster, transport) = start_single_node(protocol).await;
        let handler = &cluster.handlers[0];
        let replies: Vec<_> =
            (0..4).map(|_| transport.start_call(build_envelope(0, 1 << 30), BULK)).collect();
        wait_until(|| handler.sent_bytes.load(SeqCst) > 8 << 20).await;
        for _ in 0..200 {
            run_exchange(&transport, 100, 100).await.unwrap();
        }
        assert!(handler.sent_bytes.load(SeqCst) < 32 << 20);

        drop(replies);
        wait_until(|| handler.finished_count.load(SeqCst) == handler.started_count.load(SeqCst))
            .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn cancelled_calls_release_their_streams() {
    for protocol in PROTOCOLS {
        let (cluster, transport) = start_single_node(protocol).await;
        let handler = &cluster.handlers[0];
        *handler.behavior.lock() = Behavior::Ignore;
        for call_count in 1..=150 {
            let reply = transport.start_call(build_envelope(10, 10), BULK);
            wait_until(|| handler.started_count.load(SeqCst) == call_count).await;
            drop(reply);
        }
        wait_until(|| handler.finished_count.load(SeqCst) == 150).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn error_frames_and_truncated_replies_are_errors() {
    for protocol in PROTOCOLS {
        let (cluster, transport) = start_single_node(protocol).await;
        let expected = error!(VolumeNotFound, "no such volume");
        *cluster.handlers[0].behavior.lock() = Behavior::Fail(expected.clone());
        assert_eq!(run_exchange(&transport, 1, 1).await, Err(expected));
        *cluster.handlers[0].behavior.lock() = Behavior::Truncate;
        assert_eq!(run_exchange(&transport, 1, 1).await.unwrap_err().kind, ErrorKind::Unavailable);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn silent_or_unavailable_node_causes_a_timeout() {
    for behavior in [Behavior::Ignore, Behavior::Fail(error!(Unavailable, "no leader"))] {
        let (cluster, transport) = start_single_node(Protocol::Auto).await;
        *cluster.handlers[0].behavior.lock() = behavior;
        let options = CallOptions::new(Duration::from_millis(300));
        let reply = verify_reply(transport.start_call(build_envelope(1, 1), options), 1).await;
        assert_eq!(reply.unwrap_err().kind, ErrorKind::Unavailable);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn disconnect_fails_calls_and_the_next_call_reconnects() {
    for protocol in PROTOCOLS {
        let (cluster, transport) = start_single_node(protocol).await;
        let handler = &cluster.handlers[0];
        *handler.behavior.lock() = Behavior::Stall;
        let mut reply = transport.start_call(build_envelope(1, 1), BULK);
        wait_until(|| handler.started_count.load(SeqCst) == 1).await;
        transport.disconnect();
        assert_eq!(reply.next().await.unwrap().unwrap_err().kind, ErrorKind::Unavailable);
        wait_until(|| handler.finished_count.load(SeqCst) == 1).await;
        *handler.behavior.lock() = Behavior::Answer;
        run_exchange(&transport, 1, 1).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn request_above_the_byte_budget_is_refused_as_overload() {
    for protocol in PROTOCOLS {
        let cluster = TestCluster::start_with(1, |config| config.max_request_bytes = 1 << 20).await;
        let transport = NativeTransport::new(&cluster.build_config(protocol)).unwrap();
        let error = run_exchange(&transport, 8 << 20, 1).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Overloaded, "{protocol:?}: {error}");
        run_exchange(&transport, 100_000, 1).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn connection_limit_refuses_a_second_client_until_the_first_leaves() {
    let cluster = TestCluster::start_with(1, |config| config.max_connections = 1).await;
    let [first, second] =
        [(); 2].map(|()| NativeTransport::new(&cluster.build_config(Protocol::Quic)).unwrap());
    run_exchange(&first, 1, 1).await.unwrap();
    let error = run_exchange(&second, 1, 1).await.unwrap_err();
    assert!(error.kind == ErrorKind::Overloaded && error.retry_after_ms.is_some(), "{error}");
    first.disconnect();
    run_with_retries(&second, 1, 1).await.unwrap();
}

/// Retries after `Overloaded`, as a client does.
async fn run_with_retries(
    transport: &NativeTransport,
    upload_bytes: usize,
    reply_bytes: usize,
) -> lazypage_core::Result<()> {
    for _ in 0..20 {
        match run_exchange(transport, upload_bytes, reply_bytes).await {
            Err(lazypage_core::Error { retry_after_ms: Some(delay), .. }) => {
                transport.sleep(Duration::from_millis(delay.into())).await
            }
            result => return result,
        }
    }
    panic!("the node refused 20 attempts")
}

#[tokio::test(flavor = "multi_thread")]
async fn all_devices_complete_on_a_link_that_loses_and_duplicates() {
    // With so few handshake permits, many devices also go through address validation.
    let cluster = TestCluster::start_with(2, |config| config.max_handshakes = 64).await;
    let profile = LinkProfile {
        rtt_ms: 60.0,
        loss_percent: 10.0,
        duplicate_percent: 5.0,
        ..LinkProfile::default()
    };
    let run_device = async |seed| {
        let config =
            ClientConfig { post_quantum: seed % 2 == 0, ..cluster.build_config(Protocol::Auto) };
        let options = build_link_options(&Link::new(profile.clone(), seed));
        let transport = NativeTransport::with_options(&config, options)?;
        run_with_retries(&transport, 3000, 100_000).await?;
        run_with_retries(&transport, 50_000, 10).await
    };
    try_join_all((0..100).map(run_device)).await.unwrap();
}

#[test]
fn transport_works_without_a_runtime_on_the_calling_thread() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let cluster = runtime.block_on(TestCluster::start(1));
    let transport = NativeTransport::new(&cluster.build_config(Protocol::Auto)).unwrap();
    futures::executor::block_on(transport.sleep(Duration::from_millis(1)));
    assert_eq!(futures::executor::block_on(run_exchange(&transport, 10, 1 << 20)), Ok(()));
}

#[tokio::test(flavor = "multi_thread")]
async fn handler_gets_each_request_token_although_a_repeated_one_is_not_sent() {
    let (cluster, transport) = start_single_node(Protocol::Quic).await;
    let tokens =
        [(); 2].map(|()| (0..6000).map(|_| rand::random_range('!'..'~')).collect::<String>());
    let send_token = async |token: &String| {
        let envelope = Envelope { token: token.clone(), ..build_envelope(1, 1) };
        verify_reply(transport.start_call(envelope, BULK), 1).await.unwrap();
        assert!(cluster.handlers[0].latest_request.lock().0 == *token);
    };
    for index in [0, 1, 0, 1, 1] {
        send_token(&tokens[index]).await;
    }
    let initial_bytes = transport.get_counters().bytes_up;
    for _ in 0..100 {
        send_token(&tokens[0]).await;
    }
    assert!(transport.get_counters().bytes_up - initial_bytes < 100 * 2000);
}

#[tokio::test(flavor = "multi_thread")]
async fn request_is_the_first_until_one_has_been_served() {
    for protocol in PROTOCOLS {
        let (cluster, transport) = start_single_node(protocol).await;
        let handler = &cluster.handlers[0];
        let refusal = Behavior::Fail(error!(Overloaded, "refused"));
        for (behavior, expected) in
            [(refusal, true), (Behavior::Answer, true), (Behavior::Answer, false)]
        {
            *handler.behavior.lock() = behavior;
            // A bulk call is never hedged onto a new connection.
            let _ = verify_reply(transport.start_call(build_envelope(1, 1), BULK), 1).await;
            assert_eq!(handler.latest_request.lock().1, expected);
        }
    }
}
