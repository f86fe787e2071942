//! Large parameters: resumed uploads, lost values and background writes.

use std::collections::BTreeMap;

use lazypage_core::{
    Digest, ErrorKind, PageSet, error,
    script::Script,
    wire::{Frame, Operation, VALUE_CHUNK_BYTES, WriteBody},
};
use lazypage_replica::{Call, MemoryStore};

use crate::support::*;

/// Stores chunks, and commits each write whose values are complete.
#[derive(Default)]
struct Server {
    chunks: BTreeMap<(Digest, u32), Vec<u8>>,
    received_bytes: usize,
    commits: Vec<(u8, Option<Script>)>,
}

impl Server {
    fn read_value(&self, digest: Digest) -> Option<Vec<u8>> {
        let chunks = self.chunks.range((digest, 0)..=(digest, u32::MAX));
        let content: Vec<u8> = chunks.flat_map(|(_, bytes)| bytes).copied().collect();
        (Digest::hash_bytes(&content) == digest).then_some(content)
    }

    fn build_reply(&mut self, operation: Operation) -> Vec<Frame> {
        match operation {
            Operation::ListStagedValues(digests) => {
                let list_chunks = |digest: &Digest| -> PageSet {
                    self.chunks.keys().filter(|key| key.0 == *digest).map(|key| key.1).collect()
                };
                vec![Frame::StagedValues(digests.iter().map(list_chunks).collect())]
            }
            Operation::StageValue(chunk) => {
                self.received_bytes += chunk.bytes.len();
                for (index, bytes) in
                    (chunk.first_index..).zip(chunk.bytes.chunks(VALUE_CHUNK_BYTES))
                {
                    self.chunks.insert((chunk.digest, index), bytes.to_vec());
                }
                Vec::new()
            }
            Operation::Exchange(exchange) => {
                let mut frames = Vec::new();
                for write in exchange.writes {
                    let id = write.reference.id;
                    let script = match write.body {
                        WriteBody::StagedScript(staged) => {
                            let contents =
                                staged.values.iter().map(|it| self.read_value(it.digest));
                            let Some(contents) = contents.collect() else {
                                return vec![Frame::Undecided {
                                    id,
                                    error: error!(NotResident, "lost"),
                                }];
                            };
                            Some(staged.assemble_script(contents).unwrap())
                        }
                        _ => None,
                    };
                    self.commits.push((id.0[0], script));
                    frames.push(Frame::Outcome { id, outcome: create_commit(2) });
                }
                frames.extend(exchange.sync.map(|_| Frame::Snapshot(create_snapshot(2))));
                frames
            }
            other => panic!("unexpected operation {other:?}"),
        }
    }

    /// Answers up to `call_count` calls, one at a time.
    fn serve_calls(&mut self, driver: &mut Driver, call_count: usize) {
        for _ in 0..call_count {
            let Some(Call { id, operation, .. }) = driver.poll_call() else { return };
            let frames = self.build_reply(operation);
            driver.send_reply(id, frames);
        }
    }

    fn list_commit_numbers(&self) -> Vec<u8> {
        self.commits.iter().map(|(number, _)| *number).collect()
    }
}

#[test]
fn upload_resumes_after_every_restart_and_sends_no_chunk_twice() {
    const PHOTO_BYTES: usize = 1_000_000;
    let (store, mut server) = (MemoryStore::default(), Server::default());
    let driver = Driver::create(&store, [create_photo_entry(1, PHOTO_BYTES)]);
    let state = &driver.device.state;
    let expected = state.load_script(state.find_entry(create_id(1)).unwrap()).unwrap().unwrap();
    drop(driver);
    let mut sent_bytes = Vec::new();
    while server.commits.is_empty() {
        let mut driver = Driver::from_state(open_state(&store));
        sent_bytes.push(driver.device.state.get_upload_progress().sent_bytes);
        server.serve_calls(&mut driver, 5);
        assert!(sent_bytes.len() < 100, "the upload makes no progress");
    }
    assert!(sent_bytes.len() > 10 && sent_bytes.is_sorted_by(|left, right| left < right));
    assert!(server.received_bytes < PHOTO_BYTES + 10);
    assert_eq!(server.commits, [(1, Some(expected.to_wire()))]);
}

#[test]
fn long_script_without_a_large_parameter_is_staged_too() {
    let mut script = create_script(1);
    script.statements[0].parameters = (0..50_000).map(Into::into).collect();
    let entries = [create_script_entry(1, script.clone())];
    let mut server = Server::default();
    server.serve_calls(&mut Driver::create(&MemoryStore::default(), entries), 100);
    assert_eq!(server.commits, [(1, Some(script.to_wire()))]);
}

#[test]
fn value_that_the_server_has_lost_is_staged_again() {
    let mut driver = Driver::create(&MemoryStore::default(), [create_photo_entry(1, 20_000)]);
    let mut server = Server::default();
    server.serve_calls(&mut driver, 3);
    server.chunks.pop_last().unwrap();
    server.serve_calls(&mut driver, 100);
    assert_eq!(server.list_commit_numbers(), [1]);
    assert!(server.received_bytes < 25_000);
}

#[test]
fn value_that_is_damaged_on_the_device_cancels_only_its_write() {
    let store = MemoryStore::default();
    drop(Driver::create(&store, [create_photo_entry(1, 20_000), create_entry(2, 2)]));
    let mut files = store.copy_files();
    files.get_mut("outbox").unwrap()[100] ^= 1;
    let mut driver = Driver::from_state(open_state(&MemoryStore::from_files(files)));
    Server::default().serve_calls(&mut driver, 4);
    assert_eq!(driver.list_next_cancellations(), [Some(ErrorKind::Corrupt), None]);
}

#[test]
fn only_a_background_write_is_overtaken_and_only_by_independent_ones() {
    for (is_background, expected) in [(false, [1, 2, 3, 4]), (true, [2, 1, 3, 4])] {
        let mut photo = create_photo_entry(1, 100_000);
        photo.is_background = is_background;
        let entries = [photo, create_entry(2, 2), create_entry(3, 1), create_entry(4, 4)];
        let mut server = Server::default();
        server.serve_calls(&mut Driver::create(&MemoryStore::default(), entries), 100);
        assert_eq!(server.list_commit_numbers(), expected);
    }
}

#[test]
fn sync_does_not_wait_for_a_long_upload() {
    let mut driver = Driver::create(&MemoryStore::default(), [create_photo_entry(1, 1_000_000)]);
    let sync_id = driver.device.request_sync(Vec::new(), None);
    let mut server = Server::default();
    server.serve_calls(&mut driver, 1);
    assert_eq!(driver.device.state.get_lsn(), Some(2));
    assert!(driver.device.get_sync_result(sync_id).is_none());
    server.serve_calls(&mut driver, 100);
    assert!(driver.device.get_sync_result(sync_id).unwrap().is_ok());
    assert_eq!(server.list_commit_numbers(), [1]);
}
