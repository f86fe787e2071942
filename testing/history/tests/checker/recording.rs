//! From wire messages, through the files of several recorders, to the report.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, executor::block_on, future::BoxFuture, stream};
use lazypage_core::{
    CompressedPage, PageContent,
    transport::{CallOptions, FrameStream, TrafficCounters, Transport},
    wire::{Envelope, FetchedPage, Frame, Operation, Prefetch, Request, SnapshotInfo, VolumeRef},
};
use lazypage_history::{Recorder, Report, ViolationKind, check_history};

/// Answers every call with the same frames.
struct FixedTransport(Vec<Frame>);

impl Transport for FixedTransport {
    fn start_call(&self, _: Envelope, _: CallOptions) -> FrameStream {
        stream::iter(self.0.clone()).map(Ok).boxed()
    }

    fn sleep(&self, _: Duration) -> BoxFuture<'static, ()> {
        async {}.boxed()
    }

    fn disconnect(&self) {}

    fn get_counters(&self) -> TrafficCounters {
        TrafficCounters::default()
    }
}

/// One recorder fetches `fetched_page`, and another sees a replica serve `served_page`.
fn record_and_check(fetched_page: &[u8], served_page: &[u8]) -> Report {
    let directory = tempfile::tempdir().unwrap();
    let recorders = [(); 2].map(|()| Recorder::open(Some(directory.path())).unwrap());
    let mut snapshot = SnapshotInfo { page_count: 1, ..SnapshotInfo::default() };
    snapshot.id.lsn = 5;
    let content = PageContent::Full(CompressedPage::compress(fetched_page));
    let pages = Frame::Pages(vec![FetchedPage { index: 0, version: 4, content }]);
    let frames = vec![Frame::Snapshot(snapshot), pages];
    let transport = recorders[0].wrap_transport(Arc::new(FixedTransport(frames.clone())));
    let request = Request::Volume {
        volume: VolumeRef { name: "jobs".into(), id: None },
        operation: Operation::Fetch { lsn: None, prefetch: Prefetch::default() },
    };
    let reply =
        transport.start_call(Envelope { token: String::new(), request }, CallOptions::default());
    assert_eq!(block_on(reply.map(Result::unwrap).collect::<Vec<_>>()), frames);
    let observer = recorders[1].create_replica_recorder("jobs", "tablet").create_page_observer();
    observer.unwrap()(&snapshot, 0, served_page);
    recorders.iter().for_each(|recorder| recorder.flush().unwrap());
    check_history(directory.path()).unwrap()
}

#[test]
fn every_page_encoding_is_compared_by_its_bytes() {
    let mut incompressible_page = [0; 4096];
    blake3::Hasher::new().finalize_xof().fill(&mut incompressible_page);
    for page in [[0; 4096], [7; 4096], incompressible_page] {
        let report = record_and_check(&page, &page);
        assert_eq!((report.violation_count, report.coverage["replica_page_reads"]), (0, 1));
        let mut other_page = page;
        other_page[4095] ^= 1;
        let report = record_and_check(&page, &other_page);
        assert_eq!(report.violations[0].kind, ViolationKind::WrongReplicaPage);
    }
}

#[test]
fn empty_directory_is_not_a_passing_history() {
    assert!(check_history(tempfile::tempdir().unwrap().path()).is_err());
}
