//! A socket behind a link, against a plain loopback socket.

use std::future::poll_fn;
use std::io::IoSliceMut;
use std::time::{Duration, Instant};

use lazypage_sim::link::{BlockedPeers, Link, LinkProfile};
use quinn::udp::{RecvMeta, Transmit};

#[tokio::test]
async fn delays_both_directions_and_delivers_after_close() {
    let server = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let destination = server.local_addr().unwrap();
    let link = Link::new(LinkProfile { rtt_ms: 60.0, ..Default::default() }, 1);
    let blocked_peers = BlockedPeers::default();
    let link = link.with_blocked_peers(blocked_peers.clone());
    let socket = link.bind_socket("127.0.0.1:0".parse().unwrap()).unwrap();
    let create_transmit =
        |contents| Transmit { destination, ecn: None, contents, segment_size: None, src_ip: None };

    let start_time = Instant::now();
    socket.try_send(&create_transmit(b"request")).unwrap();
    let mut buffer = [0; 64];
    let (length, client_address) = server.recv_from(&mut buffer).await.unwrap();
    assert_eq!(&buffer[..length], b"request");
    server.send_to(b"reply", client_address).await.unwrap();
    let mut metadata = [RecvMeta::default()];
    poll_fn(|cx| socket.poll_recv(cx, &mut [IoSliceMut::new(&mut buffer)], &mut metadata))
        .await
        .unwrap();
    assert_eq!((&buffer[..metadata[0].len], metadata[0].addr), (&b"reply"[..], destination));
    assert!(start_time.elapsed() >= Duration::from_millis(60));
    assert_eq!(link.get_counters().down.byte_count, 33);

    link.set_down();
    socket.try_send(&create_transmit(b"dropped")).unwrap();
    link.set_up();
    blocked_peers.set_addresses(vec![destination]);
    socket.try_send(&create_transmit(b"blocked")).unwrap();
    blocked_peers.set_addresses(Vec::new());
    socket.try_send(&create_transmit(b"close")).unwrap();
    drop(socket);
    let (length, _) = server.recv_from(&mut buffer).await.unwrap();
    assert_eq!(&buffer[..length], b"close");
}
