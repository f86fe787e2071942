//! Interleavings that random load is unlikely to reach.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use futures::{FutureExt, StreamExt, stream};
use lazypage_client::{
    Client, ClientConfig, ErrorKind, MemoryStore, Replica, ReplicaOptions, TransactionId,
    WriteOptions, parse_script,
};
use lazypage_cluster::{ClusterOptions, LocalCluster};
use lazypage_core::{
    PageSize, error,
    transport::{CallOptions, FrameStream, Interceptor, Transport},
    wire::{Envelope, Operation, Request},
};
use lazypage_transport::NativeTransport;
use parking_lot::Mutex;
use rand::Rng;

const VOLUME: &str = "jobs";
const TIMEOUT: Duration = Duration::from_secs(120);
/// Enough for a commit to be staged in several chunks.
const STAGED_PAGE_COUNT: u32 = 48;

fn start_cluster() -> (LocalCluster, ClientConfig, Client) {
    let mut options = ClusterOptions::for_tests();
    options.tuning.retention = Duration::from_millis(100);
    let cluster = LocalCluster::create_temporary(options).unwrap();
    cluster.start_all().unwrap();
    let config = ClientConfig::load(&cluster.layout().client_config_file()).unwrap();
    let client = Client::connect(&config).unwrap().with_timeout(TIMEOUT);
    client.get_admin().create_volume(VOLUME, PageSize::default()).unwrap();
    (cluster, config, client)
}

fn open_replica(client: &Client, store: &MemoryStore) -> Replica {
    client.open_replica_in(VOLUME, Arc::new(store.clone()), ReplicaOptions::default()).unwrap()
}

/// Holds back the first chunk, fails its call, and delivers it just before the first commit.
struct LateChunkTransport {
    inner: Arc<NativeTransport>,
    /// `None` until a chunk is held back, and `Some(None)` once it is delivered.
    late_chunk: Mutex<Option<Option<Envelope>>>,
}

impl Interceptor for LateChunkTransport {
    fn get_inner(&self) -> &dyn Transport {
        &*self.inner
    }

    fn intercept_call(&self, envelope: Envelope, options: CallOptions) -> FrameStream {
        let Request::Volume { operation, .. } = &envelope.request else { unreachable!() };
        let mut late_chunk = self.late_chunk.lock();
        if matches!(operation, Operation::Stage(_)) && late_chunk.is_none() {
            *late_chunk = Some(Some(envelope));
            return stream::iter([Err(error!(Io, "the device was killed"))]).boxed();
        }
        if matches!(operation, Operation::Exchange(exchange) if !exchange.writes.is_empty())
            && let Some(chunk) = late_chunk.as_mut().and_then(Option::take)
        {
            let inner = self.inner.clone();
            let delivery = inner.start_call(chunk, options.clone()).count();
            return delivery
                .map(move |_| inner.start_call(envelope, options))
                .flatten_stream()
                .boxed();
        }
        self.inner.start_call(envelope, options)
    }
}

#[test]
fn late_chunk_of_an_earlier_attempt_is_not_committed() {
    let (_cluster, config, client) = start_cluster();
    let inner = Arc::new(NativeTransport::new(&config).unwrap());
    let transport = Arc::new(LateChunkTransport { inner, late_chunk: Mutex::new(None) });
    let device = Client::new(transport, &config.token).with_timeout(TIMEOUT);
    let options =
        WriteOptions { transaction_id: Some(TransactionId([1; 16])), ..Default::default() };
    let run_attempt = || {
        let mut pages = vec![0; STAGED_PAGE_COUNT as usize * 4096];
        rand::rng().fill(&mut pages[..]);
        let mut transaction = open_replica(&device, &MemoryStore::default()).begin_pages().unwrap();
        for (page, index) in pages.chunks(4096).zip(0..) {
            transaction.write_page(index, page).unwrap();
        }
        transaction.commit(&options).map(|_| pages)
    };
    assert_eq!(run_attempt().unwrap_err().kind, ErrorKind::Io);
    let expected = run_attempt().unwrap();

    let admin = client.get_admin();
    let head = admin.get_snapshot_info(VOLUME, None).unwrap();
    let committed = admin.read_page_range(VOLUME, &head, 0..STAGED_PAGE_COUNT).unwrap();
    assert!(committed == expected, "the commit has pages of both attempts");
}

#[test]
fn restored_device_does_not_report_an_applied_write_as_refused() {
    let (_cluster, _, client) = start_cluster();
    let schema = "CREATE TABLE job (visit_count); INSERT INTO job VALUES (0)";
    let dispatcher = open_replica(&client, &MemoryStore::default());
    dispatcher.execute(schema, &[], &WriteOptions::default()).unwrap();
    let store = MemoryStore::default();
    let tablet = open_replica(&client, &store);
    let backup_lsn = tablet.sync().unwrap().snapshot.id.lsn;
    // No page is resident, so the server must derive the write's expectations.
    let script = parse_script("UPDATE job SET visit_count = visit_count + 1", &[]);
    let write = tablet.queue_script(&script, &WriteOptions::default()).unwrap();
    let backup = MemoryStore::from_files(store.copy_files());
    write.wait().unwrap();

    let (admin, deadline) = (client.get_admin(), Instant::now() + TIMEOUT);
    while admin.get_snapshot_info(VOLUME, Some(backup_lsn)).is_ok() {
        assert!(Instant::now() < deadline, "snapshot {backup_lsn} has not expired");
        tablet.sync().unwrap();
        dispatcher.sync().unwrap();
        admin.collect_garbage(VOLUME).unwrap();
    }

    let report = open_replica(&client, &backup).sync().unwrap();
    assert_eq!(report.refused, []);
}
