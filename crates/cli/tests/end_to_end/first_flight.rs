//! A first flight that reaches several nodes.

use std::net::UdpSocket;
use std::time::Duration;

use futures::executor::block_on;
use lazypage_client::ClientConfig;
use lazypage_core::transport::{CallOptions, Transport};
use lazypage_core::wire::{
    Envelope, Exchange, Operation, PageCommit, Request, SyncRequest, VolumeRef, Write, WriteBody,
    WriteRef,
};
use lazypage_core::{Digest, TransactionId};
use lazypage_transport::{NativeTransport, Protocol};

use crate::support::{TestCluster, wait_until};

/// Returns the first flight of an exchange that commits on LSN 1 and takes a lease. No node sees it.
fn record_first_flight(config: &ClientConfig) -> Vec<u8> {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let transport = NativeTransport::new(&ClientConfig {
        hints: block_on(NativeTransport::new(config).unwrap().fetch_hints()).unwrap(),
        endpoints: vec![socket.local_addr().unwrap().to_string()],
        protocol: Protocol::Quic,
        ..config.clone()
    });
    let write = Write {
        reference: WriteRef { id: TransactionId([1; 16]), ..WriteRef::default() },
        digest: Digest::default(),
        after: None,
        requires: Vec::new(),
        body: WriteBody::Pages(PageCommit {
            base_lsn: 1,
            page_count: Some(2),
            ..Default::default()
        }),
    };
    let sync = Some(SyncRequest { lease_id: 7, ..SyncRequest::default() });
    let operation =
        Operation::Exchange(Exchange { writes: vec![write], sync, ..Default::default() });
    let request = Request::Volume { volume: VolumeRef { name: "v".into(), id: None }, operation };
    let (transport, envelope) =
        (transport.unwrap(), Envelope { token: config.token.clone(), request });
    let _frames = transport.start_call(envelope, CallOptions::new(Duration::from_secs(60)));
    let mut buffer = [0; 2048];
    let length = socket.recv(&mut buffer).unwrap();
    buffer[..length].to_vec()
}

#[test]
fn flight_that_is_replayed_to_every_node_commits_once_and_takes_one_lease() {
    let cluster = TestCluster::start();
    let (cli, config) = (&cluster.cli, cluster.get_client_config().unwrap());
    cli.run_ok("volume create v");
    cluster.cli.commit_pages("v", "--base 0", &[(0, 1)]).expect_success();
    let list_lease_lsns = || {
        let leases = cli.run_ok("lease list v")["leases"].take();
        leases.as_array().unwrap().iter().map(|lease| lease["lsn"].clone()).collect::<Vec<_>>()
    };
    // A node that has not copied the key yet refuses a flight, and may accept it from another port.
    let send_flight = |flight: &[u8], endpoint: &str| {
        UdpSocket::bind("127.0.0.1:0").unwrap().send_to(flight, endpoint).unwrap();
    };
    let mut flight = Vec::new();
    wait_until("the first flight alone commits and takes its lease", || {
        flight = record_first_flight(&config);
        send_flight(&flight, &config.endpoints[0]);
        !list_lease_lsns().is_empty()
    });
    cli.commit_pages("v", "--base 2", &[(0, 3)]).expect_success();

    for _ in 0..5 {
        config.endpoints.iter().for_each(|endpoint| send_flight(&flight, endpoint));
        std::thread::sleep(Duration::from_millis(500));
    }
    assert_eq!(cli.run_ok("volume info v")["lsn"], 3);
    assert_eq!(list_lease_lsns(), [2]);
}
