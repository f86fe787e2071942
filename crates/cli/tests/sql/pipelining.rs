//! Strict writes of one exchange that are built on each other.

use std::{collections::BTreeMap, time::Duration};

use futures::executor::block_on_stream;
use lazypage_core::{
    CompressedPage, ContentDigest, Digest, ErrorKind, Outcome, PageContent, SnapshotId,
    TransactionId,
    transport::{CallOptions, Transport},
    wire::{
        Envelope, Exchange, Frame, Operation, PageCommit, Request, VolumeRef, Write, WriteBody,
        WriteRef,
    },
};
use lazypage_transport::NativeTransport;

use crate::command_line::wait_until;
use crate::support::Volume;

/// Appends `write_count` writes of page 0 to `writes`: the first on `base`, each other on the last.
fn append_chain(writes: &mut Vec<Write>, mut base: SnapshotId, write_count: usize) {
    for _ in 0..write_count {
        let number = writes.len() as u8 + 1;
        let (id, page, mut content) =
            (TransactionId([number; 16]), [number; 4096], ContentDigest::default());
        content.add_page(0, &page);
        let body = WriteBody::Pages(PageCommit {
            base_lsn: base.lsn,
            base_hash: Some(base.hash),
            page_count: Some(2),
            pages: vec![(0, PageContent::Full(CompressedPage::compress(&page)))],
            ..PageCommit::default()
        });
        let reference = WriteRef { id, ..WriteRef::default() };
        writes.push(Write {
            reference,
            digest: Digest::default(),
            after: None,
            requires: Vec::new(),
            body,
        });
        base = base.derive_next(id, 2, content);
    }
}

#[test]
fn only_the_writes_that_are_built_on_a_stale_one_are_stale() {
    let volume = Volume::create("CREATE TABLE job (name)");
    let get_head = || volume.admin.get_snapshot_info(&volume.name, None).unwrap().id;
    let (stale_base, mut writes) = (get_head(), Vec::new());
    volume.commit_sql("INSERT INTO job VALUES (1)");
    append_chain(&mut writes, stale_base, 3);
    append_chain(&mut writes, get_head(), 8);

    let config = volume.cluster.get_client_config().unwrap();
    let request = Request::Volume {
        volume: VolumeRef { name: volume.name.clone(), id: None },
        operation: Operation::Exchange(Exchange { writes, ..Exchange::default() }),
    };
    let options = CallOptions { timeout: Duration::from_secs(60), ..CallOptions::default() };
    let transport = NativeTransport::new(&config).unwrap();
    let envelope = Envelope { token: config.token, request };
    // A change of leader leaves writes undecided. Each write's first outcome counts.
    let mut refusals = BTreeMap::new();
    wait_until("every write has an outcome", || {
        for frame in block_on_stream(transport.start_call(envelope.clone(), options.clone())) {
            if let Ok(Frame::Outcome { id, outcome }) = frame {
                let kind =
                    if let Outcome::Refused(error) = outcome { Some(error.kind) } else { None };
                refusals.entry(id).or_insert(kind);
            }
        }
        refusals.len() == 11
    });
    let expected = [&[Some(ErrorKind::StaleSnapshot); 3][..], &[None; 8]].concat();
    assert_eq!(refusals.into_values().collect::<Vec<_>>(), expected);
}
