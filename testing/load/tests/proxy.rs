//! The proxy that partitions servers.

use std::time::Duration;

use lazypage_sim::faults::proxy::Proxy;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::watch;

#[tokio::test]
async fn holds_one_direction_until_its_gate_opens() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let [forward_gate, reverse_gate] = [true; 2].map(watch::Sender::new);
    let target = listener.local_addr().unwrap();
    let proxy = Proxy::start_proxy(
        &Handle::current(),
        target,
        forward_gate.subscribe(),
        reverse_gate.subscribe(),
    )
    .unwrap();
    let mut client = TcpStream::connect(proxy.address).await.unwrap();
    let (mut server, _) = listener.accept().await.unwrap();

    forward_gate.send_replace(false);
    client.write_u8(1).await.unwrap();
    server.write_u8(2).await.unwrap();
    assert_eq!(client.read_u8().await.unwrap(), 2);
    assert!(tokio::time::timeout(Duration::from_millis(100), server.read_u8()).await.is_err());
    forward_gate.send_replace(true);
    assert_eq!(server.read_u8().await.unwrap(), 1);
}
