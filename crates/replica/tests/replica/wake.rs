//! What the exchanges of a wake carry, and what the replica remembers for the next wake.

use lazypage_core::wire::{Frame, QueryRows};
use lazypage_replica::{MemoryStore, OutboxEntry};

use crate::support::*;

fn create_unrecorded_entry(number: u8) -> OutboxEntry {
    let mut entry = create_entry(number, number.into());
    entry.is_recorded = false;
    entry
}

#[test]
fn write_that_is_recorded_on_a_prelude_carries_a_sync_unless_one_is_running() {
    let mut driver = Driver::create(&MemoryStore::default(), []);
    // After this sync, no read is expected.
    driver.device.request_sync(Vec::new(), None);
    let (id, _) = driver.poll_exchange();
    driver.send_reply(id, [Frame::Snapshot(create_snapshot(2))]);
    let are_syncs_conditional = [1, 2, 3].map(|number| {
        driver.device.state.enqueue_entry(create_unrecorded_entry(number)).unwrap();
        driver.poll_exchange().1.sync.map(|sync| sync.only_if_refused)
    });
    assert_eq!(are_syncs_conditional, [Some(true), Some(false), None]);
}

#[test]
fn expected_reply_follows_the_recent_syncs_also_after_a_restart() {
    let store = MemoryStore::default();
    let read_expected_bytes = || {
        let mut driver = Driver::from_state(open_state(&store));
        driver.device.request_sync(vec![create_script(1)], None);
        driver.poll_call().unwrap().expected_reply_bytes
    };
    let cold_bytes = read_expected_bytes();
    run_sync(&mut open_state(&store), 1, &Vec::from_iter(0..8));
    let warm_bytes = read_expected_bytes();
    // The pages past the limit of the working set are not declared.
    run_sync(&mut open_state(&store), 2, &Vec::from_iter(0..1024));
    let busy_bytes = read_expected_bytes();
    run_sync(&mut open_state(&store), 3, &[0]);
    let expected = [24 << 10, 2 << 10, 256 << 10, 224 << 10];
    assert_eq!([cold_bytes, warm_bytes, busy_bytes, read_expected_bytes()], expected);
}

#[test]
fn connection_hints_survive_a_restart_and_the_first_sync() {
    let store = MemoryStore::default();
    open_state(&store).get_cache().save_connection_hints(vec![1, 2]);
    run_sync(&mut open_state(&store), 1, &[]);
    open_state(&store).get_cache().save_connection_hints(Vec::new());
    assert_eq!(open_state(&store).get_cache().get_connection_hints(), [1, 2]);
}

#[test]
fn rows_end_a_first_sync_unless_another_sync_has_moved_the_replica() {
    for is_overtaken in [false, true] {
        let mut driver = Driver::from_state(open_state(&MemoryStore::default()));
        driver.device.uses_early_rows = true;
        let sync_id = driver.device.request_sync_for_read(create_script(1));
        let (id, exchange) = driver.poll_exchange();
        assert!(exchange.sync.unwrap().prefetch.accepts_rows);
        driver.device.handle_frame(id, Frame::Snapshot(create_snapshot(1)));
        if is_overtaken {
            run_sync(&mut driver.device.state, 2, &[]);
        }
        let rows = QueryRows { pages: [4, 5].into_iter().collect(), ..QueryRows::default() };
        driver.device.handle_frame(id, Frame::Rows(Box::new(rows)));
        driver.device.handle_frame(id, create_pages_frame([4], 1));
        assert_eq!(driver.device.get_sync_result(sync_id).is_none(), is_overtaken);
        assert_eq!(driver.device.list_arriving_pages(1).contains(5), !is_overtaken);
        driver.send_reply(id, [create_pages_frame([5], 1)]);
        let outcome = driver.device.get_sync_result(sync_id).unwrap().as_ref().unwrap();
        let expected = if is_overtaken { (2, false) } else { (1, true) };
        assert_eq!((outcome.snapshot.id.lsn, outcome.rows.is_some()), expected);
        assert!(!driver.device.has_trailing_call());
    }
}
