//! Measures three stores on loopback, with TLS and fsync: healthy, and with one of them paused.
//!
//! `cargo run --release -p lazypage-store --example store_throughput -- SCRATCH_DIRECTORY`

use std::net::TcpListener;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{StreamExt, stream};
use lazypage_store::{StoreAddress, StoreClient, StoreConfig, StoreServer};
use lazypage_transport::keys::{PeerIdentity, generate_keys};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use rand::RngCore;
use tokio::runtime::{Builder, Runtime};

const OBJECT_BYTES: usize = 8 << 20;
const OBJECT_COUNT: usize = 48;
const STORE_THREAD_COUNT: usize = 3;

/// Prints the rate and latency of `count` operations of `byte_count` bytes each.
async fn measure_operations(
    label: &str,
    (count, concurrency, byte_count): (usize, usize, usize),
    run_operation: impl AsyncFn(usize),
) {
    let start_time = Instant::now();
    let time_operation = async |index| {
        let start_time = Instant::now();
        run_operation(index).await;
        start_time.elapsed().as_secs_f64() * 1e3
    };
    let mut latencies: Vec<_> =
        stream::iter(0..count).map(time_operation).buffer_unordered(concurrency).collect().await;
    latencies.sort_by(f64::total_cmp);
    let rate = count as f64 / start_time.elapsed().as_secs_f64();
    let [p50, p99, max] = [count / 2, count * 99 / 100, count - 1].map(|index| latencies[index]);
    let megabytes = rate * byte_count as f64 / 1e6;
    println!(
        "| {label}, {concurrency} at once | {rate:.0}/s | {megabytes:.0} MB/s | {p50:.2} | {p99:.2} | {max:.1} |"
    );
}

async fn measure_phase(client: &StoreClient, phase: &str, content: &Bytes) {
    println!("| {phase} | Rate | Throughput | p50 ms | p99 | max |");
    let build_path = |kind, index: usize| Path::from(format!("{phase}/{kind}/{index}"));
    let read_range = async |index: usize, length: usize| {
        let start = rand::random_range(0..=OBJECT_BYTES - length);
        let path = Path::from(format!("healthy/large/{}", index % OBJECT_COUNT));
        let bytes = client.get_range(&path, start as u64..(start + length) as u64).await.unwrap();
        assert!(bytes == content[start..start + length]);
    };
    let put_object = async |kind, index, length| {
        client.put(&build_path(kind, index), content.slice(..length).into()).await.unwrap();
    };
    measure_operations("put 64 KiB", (300, 1, 64 << 10), async |index| {
        put_object("small", index, 64 << 10).await
    })
    .await;
    let put_large = async |index| put_object("large", index, OBJECT_BYTES).await;
    measure_operations("put 8 MiB", (OBJECT_COUNT, 4, OBJECT_BYTES), put_large).await;
    measure_operations("get 4 KiB", (5000, 1, 4096), async |index| read_range(index, 4096).await)
        .await;
    measure_operations("get 4 KiB", (50_000, 64, 4096), async |index| {
        read_range(index, 4096).await
    })
    .await;
    measure_operations("get 1 MiB", (1000, 8, 1 << 20), async |index| {
        read_range(index, 1 << 20).await
    })
    .await;
}

fn main() {
    let scratch_directory =
        std::env::args().nth(1).expect("usage: store_throughput SCRATCH_DIRECTORY");
    let directory = tempfile::tempdir_in(scratch_directory).unwrap();
    let key_dir = directory.path().join("keys");
    generate_keys(&key_dir).unwrap();
    let listeners = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let addresses = listeners.map(|listener| listener.local_addr().unwrap());
    let stores = addresses.map(|address| StoreAddress {
        name: address.port().to_string(),
        address: address.to_string(),
    });
    let build_runtime = || {
        Builder::new_multi_thread().worker_threads(STORE_THREAD_COUNT).enable_all().build().unwrap()
    };
    let start_store = |index: usize| -> (StoreServer, Runtime) {
        let config = StoreConfig {
            zone: None,
            name: stores[index].name.clone(),
            data_dir: directory.path().join(&stores[index].name),
            key_dir: key_dir.clone(),
            listen: addresses[index],
            metrics_listen: None,
            stores: stores.to_vec(),
            tuning: Default::default(),
        };
        let runtime = build_runtime();
        (runtime.block_on(StoreServer::start(config)).unwrap(), runtime)
    };
    let servers = [0, 1, 2].map(start_store);

    let mut content = vec![0; OBJECT_BYTES];
    rand::rng().fill_bytes(&mut content);
    let content = Bytes::from(content);
    build_runtime().block_on(async {
        let client = StoreClient::new(&stores, &PeerIdentity::load(&key_dir).unwrap()).unwrap();
        measure_phase(&client, "healthy", &content).await;
        // Occupying every worker thread has the effect of SIGSTOP: sockets stay open and unread.
        for _ in 0..STORE_THREAD_COUNT {
            servers[0].1.spawn(async { std::thread::sleep(Duration::from_secs(3600)) });
        }
        measure_phase(&client, "paused", &content).await;
    });
    for (_, runtime) in servers {
        runtime.shutdown_background();
    }
}
