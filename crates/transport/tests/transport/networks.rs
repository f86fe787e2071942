//! Firewalls, NATs and proxies between a client and its node.

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use lazypage_core::ErrorKind;
use lazypage_core::transport::{CallOptions, Transport};
use lazypage_transport::{NativeTransport, Protocol, TransportOptions};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::sync::Notify;

use crate::support::*;

/// A NAT in front of one node. It forwards TCP unchanged, until an outage.
#[derive(Default)]
struct Middlebox {
    /// Replies beyond this number are dropped, for each client address.
    max_reply_count: Option<usize>,
    /// Incrementing it gives every client a new source port.
    mapping_generation: AtomicUsize,
    /// Notifying it drops all further bytes of the existing TCP connections, without a reset.
    tcp_outage: Notify,
    udp_client_count: AtomicUsize,
    tcp_connection_count: AtomicUsize,
}

struct Mapping {
    client_address: SocketAddr,
    generation: usize,
    socket: Arc<UdpSocket>,
    reply_count: usize,
}

impl Middlebox {
    /// Returns the endpoint that leads to `node_address`.
    async fn start(self: &Arc<Self>, node_address: SocketAddr) -> String {
        let (listener, socket) = bind_shared_port().await;
        let endpoint = listener.local_addr().unwrap().to_string();
        tokio::spawn(self.clone().relay_datagrams(socket, node_address));
        let middlebox = self.clone();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                middlebox.tcp_connection_count.fetch_add(1, SeqCst);
                let middlebox = middlebox.clone();
                tokio::spawn(async move {
                    let mut relay = pin!(relay_stream(client, node_address));
                    tokio::select! {
                        biased;
                        () = middlebox.tcp_outage.notified() => std::future::pending().await,
                        _ = &mut relay => {}
                    }
                });
            }
        });
        endpoint
    }

    async fn relay_datagrams(self: Arc<Self>, socket: UdpSocket, node_address: SocketAddr) {
        let (mut mappings, mut buffer) = (Vec::<Mapping>::new(), [0; 2048]);
        loop {
            let mut readable_indexes: FuturesUnordered<_> = (mappings.iter().enumerate())
                .map(|(index, mapping)| (index, mapping.socket.clone()))
                .map(async |(index, socket)| socket.readable().await.map(|()| index))
                .collect();
            tokio::select! {
                Some(Ok(index)) = readable_indexes.next() => {
                    let mapping = &mut mappings[index];
                    let Ok(length) = mapping.socket.try_recv(&mut buffer) else { continue };
                    mapping.reply_count += 1;
                    if self.max_reply_count.is_none_or(|limit| mapping.reply_count <= limit) {
                        let _ = socket.send_to(&buffer[..length], mapping.client_address).await;
                    }
                }
                Ok((length, client_address)) = socket.recv_from(&mut buffer) => {
                    let generation = self.mapping_generation.load(SeqCst);
                    let is_current = |mapping: &Mapping| {
                        (mapping.client_address, mapping.generation) == (client_address, generation)
                    };
                    if !mappings.iter().any(is_current) {
                        let previous_count = mappings.len();
                        mappings.retain(|mapping| mapping.client_address != client_address);
                        self.udp_client_count.fetch_add((mappings.len() == previous_count).into(), SeqCst);
                        let socket = Arc::new(UdpSocket::bind("127.0.0.1:0").await.unwrap());
                        mappings.push(Mapping { client_address, generation, socket, reply_count: 0 });
                    }
                    let mapping = mappings.iter().find(|mapping| is_current(mapping)).unwrap();
                    let _ = mapping.socket.send_to(&buffer[..length], node_address).await;
                }
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn reply_in_progress_survives_nat_rebindings() {
    let cluster = TestCluster::start_with(1, |config| config.socket_count = 8).await;
    let middlebox = Arc::<Middlebox>::default();
    let mut config = cluster.build_config(Protocol::Quic);
    config.endpoints = vec![middlebox.start(cluster.servers[0].get_local_address()).await];
    let transport = NativeTransport::new(&config).unwrap();
    // A reply cannot move to another connection, and is too long to be buffered.
    let frame_count = 128;
    let options = CallOptions { is_bulk: true, ..CallOptions::new(LONG_TIMEOUT) };
    let mut frames = transport.start_call(build_envelope(1, frame_count * FRAME_BYTES), options);
    for index in 0..frame_count {
        frames.next().await.unwrap().unwrap();
        middlebox.mapping_generation.fetch_add((index % 32 == 0).into(), SeqCst);
    }
    assert!(frames.next().await.is_none());
    assert_eq!(middlebox.udp_client_count.load(SeqCst), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn bulk_https_upload_leaves_a_silent_connection() {
    let (cluster, middlebox) = (TestCluster::start(1).await, Arc::<Middlebox>::default());
    let mut config = cluster.build_config(Protocol::Https);
    config.endpoints = vec![middlebox.start(cluster.servers[0].get_local_address()).await];
    let transport = NativeTransport::new(&config).unwrap();
    run_exchange(&transport, 1, 1).await.unwrap();
    middlebox.tcp_outage.notify_waiters();
    let options = CallOptions { is_bulk: true, ..CallOptions::new(Duration::from_secs(30)) };
    verify_reply(transport.start_call(build_envelope(1 << 20, 1), options), 1).await.unwrap();
    assert!(middlebox.tcp_connection_count.load(SeqCst) > 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn udp_flows_that_are_blocked_or_cut_after_the_handshake_fall_back_to_https() {
    for max_reply_count in [0, 1, 100] {
        let cluster = TestCluster::start(1).await;
        let middlebox =
            Arc::new(Middlebox { max_reply_count: Some(max_reply_count), ..Middlebox::default() });
        let mut config = cluster.build_config(Protocol::Auto);
        config.endpoints = vec![middlebox.start(cluster.servers[0].get_local_address()).await];
        let transport = NativeTransport::new(&config).unwrap();
        let mut failure_count = 0;
        while let Err(error) = run_exchange(&transport, 1, 1 << 20).await {
            failure_count += 1;
            assert!(error.kind == ErrorKind::Unavailable && failure_count <= 2, "{error}");
        }
        assert!(middlebox.tcp_connection_count.load(SeqCst) > 0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn https_goes_through_a_proxy_whose_refusal_is_not_a_token_error() {
    let cluster = TestCluster::start(1).await;
    let node_address = cluster.servers[0].get_local_address();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy_address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let (mut client, mut head) = (BufReader::new(client), String::new());
            while client.read_line(&mut head).await.unwrap_or(0) > 2 {}
            // The credentials are "user:secret".
            if head.starts_with(&format!("CONNECT {node_address} HTTP/1.1\r\n"))
                && head.contains("Basic dXNlcjpzZWNyZXQ=")
            {
                client.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await.unwrap();
                tokio::spawn(relay_stream(client.into_inner(), node_address));
            } else {
                let _ = client.write_all(b"HTTP/1.1 407 No\r\ncontent-length: 0\r\n\r\n").await;
            }
        }
    });
    let create_transport = |credentials| {
        let proxy_url = Some(format!("http://{credentials}@{proxy_address}"));
        let options = TransportOptions { proxy_url, ..TransportOptions::default() };
        NativeTransport::with_options(&cluster.build_config(Protocol::Https), options).unwrap()
    };
    run_exchange(&create_transport("user:secret"), 1000, 100_000).await.unwrap();

    let options = CallOptions::new(Duration::from_secs(5));
    let transport = create_transport("user:wrong");
    let error = verify_reply(transport.start_call(build_envelope(1, 1), options), 1).await;
    let error = error.unwrap_err();
    assert!(error.kind == ErrorKind::Unavailable && error.message.contains("407"), "{error}");
    assert!(!error.message.contains("wrong"), "{error}");
}

async fn relay_stream(mut client: TcpStream, node_address: SocketAddr) {
    let mut node = TcpStream::connect(node_address).await.unwrap();
    let _ = tokio::io::copy_bidirectional(&mut client, &mut node).await;
}

async fn bind_shared_port() -> (TcpListener, UdpSocket) {
    loop {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        if let Ok(socket) = UdpSocket::bind(listener.local_addr().unwrap()).await {
            return (listener, socket);
        }
    }
}
