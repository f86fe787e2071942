//! The RPC between servers.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use lazypage_transport::keys::*;
use lazypage_transport::peer::*;
use parking_lot::Mutex;

use crate::support::{LONG_TIMEOUT, create_key_directory, wait_until};

async fn start_server(key_directory: &Path, handler: impl PeerHandler) -> PeerServer {
    let identity = PeerIdentity::load(key_directory).unwrap();
    let server = PeerServer::bind(([127, 0, 0, 1], 0).into(), &identity).await.unwrap();
    server.register_handler(Service::Raft, Arc::new(handler));
    server
}

fn open_channel(key_directory: &Path, server: &PeerServer, service: Service) -> PeerChannel {
    let client = PeerClient::new(&PeerIdentity::load(key_directory).unwrap());
    client.get_channel(&server.get_local_address().to_string(), service, 0)
}

fn echo_request(request: Bytes, responder: Responder) {
    responder.send_reply(request);
}

#[tokio::test(flavor = "multi_thread")]
async fn requests_arrive_in_order_and_replies_match() {
    let keys = create_key_directory();
    let received = Arc::new(Mutex::new(Vec::new()));
    let handler_received = received.clone();
    let server = start_server(keys.path(), move |request: Bytes, responder| {
        handler_received.lock().push(request.clone());
        tokio::spawn(async { echo_request(request, responder) });
    })
    .await;
    let channel = open_channel(keys.path(), &server, Service::Raft);
    let build_request = |index: usize| {
        Bytes::from(index.to_string().repeat(if index % 500 == 1 { 300_000 } else { index % 7 }))
    };
    let requests: Vec<_> = (0..5000).map(build_request).collect();
    let mut replies = Vec::new();
    for request in &requests {
        replies.push((channel.start_call(request.clone()).unwrap(), request.clone()));
    }
    for (mut reply, expected) in replies {
        assert!(reply.receive_message(LONG_TIMEOUT).await == Ok(Some(expected)));
        assert_eq!(reply.receive_message(LONG_TIMEOUT).await, Ok(None));
    }
    assert!(*received.lock() == requests);
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_stream_is_bounded_blocks_nothing_and_is_cancelled_on_drop() {
    static SENT_COUNT: AtomicUsize = AtomicUsize::new(0);
    static CANCELLED_COUNT: AtomicUsize = AtomicUsize::new(0);
    let keys = create_key_directory();
    let server = start_server(keys.path(), |request: Bytes, mut responder: Responder| {
        if request != "stream" {
            return responder.send_reply(request);
        }
        tokio::spawn(async move {
            while responder.send_message(vec![7; 10_000].into()).await.is_ok() {
                SENT_COUNT.fetch_add(1, SeqCst);
            }
            responder.wait_for_cancellation().await;
            CANCELLED_COUNT.fetch_add(1, SeqCst);
        });
    })
    .await;
    let channel = open_channel(keys.path(), &server, Service::Raft);
    let mut stream = channel.start_call("stream".into()).unwrap();
    for _ in 0..1000 {
        assert_eq!(stream.receive_message(LONG_TIMEOUT).await.unwrap().unwrap(), vec![7; 10_000]);
    }
    for _ in 0..100 {
        assert_eq!(channel.call_unary("echo".into(), LONG_TIMEOUT).await, Ok("echo".into()));
    }
    assert!(SENT_COUNT.load(SeqCst) < 1060);
    drop(stream);
    wait_until(|| CANCELLED_COUNT.load(SeqCst) == 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn each_failure_has_its_error_and_the_channel_reconnects() {
    let keys = create_key_directory();
    let held_responders = Arc::new(Mutex::new(Vec::new()));
    let handler_responders = held_responders.clone();
    let server = start_server(keys.path(), move |request: Bytes, responder| {
        if request == "hold" {
            handler_responders.lock().push(responder);
        }
    })
    .await;
    let unserved = open_channel(keys.path(), &server, Service::Store);
    assert!(matches!(
        unserved.call_unary("".into(), LONG_TIMEOUT).await,
        Err(PeerError::Refused(_))
    ));
    let channel = open_channel(keys.path(), &server, Service::Raft);
    assert_eq!(channel.call_unary("drop".into(), LONG_TIMEOUT).await, Err(PeerError::Aborted));
    let timeout = Duration::from_millis(20);
    assert_eq!(channel.call_unary("hold".into(), timeout).await, Err(PeerError::Timeout(timeout)));

    let mut pending = channel.start_call("hold".into()).unwrap();
    wait_until(|| held_responders.lock().len() == 2).await;
    let address = server.get_local_address();
    drop(server);
    assert!(matches!(pending.receive_message(LONG_TIMEOUT).await, Err(PeerError::Disconnected(_))));
    wait_until(|| held_responders.lock().iter().all(Responder::is_cancelled)).await;

    let server =
        PeerServer::bind(address, &PeerIdentity::load(keys.path()).unwrap()).await.unwrap();
    server.register_handler(Service::Raft, Arc::new(echo_request));
    assert_eq!(channel.call_unary("again".into(), LONG_TIMEOUT).await, Ok("again".into()));
}

#[tokio::test(flavor = "multi_thread")]
async fn device_identity_and_foreign_identity_are_not_peers() {
    let (keys, client_keys) = (create_key_directory(), create_key_directory());
    let server = start_server(keys.path(), echo_request).await;
    let copy_file =
        |from, to| std::fs::copy(keys.path().join(from), client_keys.path().join(to)).unwrap();
    let is_accepted = async || {
        let channel = open_channel(client_keys.path(), &server, Service::Raft);
        channel.call_unary("hello".into(), LONG_TIMEOUT).await.is_ok()
    };
    copy_file(PEER_ROOTS_FILE, PEER_ROOTS_FILE);
    assert!(!is_accepted().await);
    copy_file(DEVICE_SERVER_FILE, PEER_FILE);
    assert!(!is_accepted().await);
    copy_file(PEER_FILE, PEER_FILE);
    assert!(is_accepted().await);
}
