//! Large parameters: resumed uploads, lost values and background writes.

use std::collections::BTreeMap;

use lazypage_core::{ErrorKind, wire::VALUE_CHUNK_BYTES};
use lazypage_replica::{MemoryStore, Overlay, PageWrite};

use crate::{server::Server, support::*};

/// The calls that list and stage a value of 20,000 bytes.
const STAGING_CALL_COUNT: usize = 1 + 20_000usize.div_ceil(VALUE_CHUNK_BYTES);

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
fn strict_write_names_its_photo_and_its_pages_are_rebuilt_exactly() {
    let mut driver = Driver::create(&MemoryStore::default(), []);
    let photo: Vec<u8> = (0..300).flat_map(|index| create_content(index, index.into())).collect();
    let snapshot = create_snapshot(1);
    let spill_file = driver.device.state.get_spill_file();
    let (mut overlay, mut expected) =
        (Overlay::new(snapshot.page_size, 0, spill_file), BTreeMap::new());
    // As in SQLite, the first bytes are in the row's page, and free pages are reused in any order.
    for (index, slice) in (0..400u32).rev().zip(photo[77..].chunks(PAGE_BYTES - 4)) {
        let mut page = [&index.to_be_bytes(), slice].concat();
        page.resize(PAGE_BYTES, 0);
        overlay.write_page(index, &page).unwrap();
        expected.insert(index, page);
    }
    let mut script = create_script(1);
    script.statements[0].parameters.push(photo.clone().into());
    let mut entry = create_script_entry(1, script);
    entry.pages = Some(PageWrite::build(snapshot.id, &overlay, |_, _| false).unwrap().into());
    driver.device.state.enqueue_entry(entry).unwrap();

    let mut server = Server::default();
    server.serve_calls(&mut driver, 100);
    assert_eq!((server.list_commit_numbers(), &server.pages), (vec![1], &expected));
    assert!(server.received_bytes < photo.len() + 2 * PAGE_BYTES);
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
    server.serve_calls(&mut driver, STAGING_CALL_COUNT);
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
    Server::default().serve_calls(&mut driver, STAGING_CALL_COUNT + 1);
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
