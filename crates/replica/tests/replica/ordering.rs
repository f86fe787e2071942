//! The order of writes and syncs, if their requests reach the server in another order.

use lazypage_core::{
    ErrorKind, error,
    wire::{Frame, Operation},
};
use lazypage_replica::{Call, MemoryStore, Task};

use crate::{server::Server, support::*};

/// Answers each call at once, except for the exchanges, which it returns in the order of their start.
fn collect_exchanges(driver: &mut Driver, server: &mut Server) -> Vec<Call> {
    let mut exchanges = Vec::new();
    while let Some(call) = driver.poll_call() {
        match call.operation {
            Operation::Exchange(_) => exchanges.push(call),
            operation => driver.send_reply(call.id, server.build_reply(operation)),
        }
    }
    exchanges
}

#[test]
fn dependent_of_a_background_write_follows_it_while_an_overtaking_write_is_in_flight() {
    let mut photo = create_photo_entry(1, 100_000);
    photo.is_background = true;
    let entries = [photo, create_entry(2, 2), create_entry(3, 3)];
    let [photo, independent, mut dependent] = entries;
    dependent.accesses = lazypage_core::script::ScriptAccesses::AnyRows;
    let mut driver = Driver::create(&MemoryStore::default(), [photo, independent, dependent]);
    let mut server = Server::default();
    let mut exchanges = collect_exchanges(&mut driver, &mut server);
    // The second exchange carries the background write.
    exchanges[1..].rotate_left(1);
    for call in exchanges {
        driver.send_reply(call.id, server.build_reply(call.operation));
    }
    server.serve_calls(&mut driver, 100);
    assert_eq!(server.list_commit_numbers(), [2, 1, 3]);
}

#[test]
fn sync_includes_a_write_that_was_in_flight_when_it_was_requested() {
    let mut driver = Driver::create(&MemoryStore::default(), [create_entry(1, 1)]);
    let mut server = Server::default();
    let write_call = driver.poll_call().unwrap();
    let sync_id = driver.device.request_sync(Vec::new(), None);
    for call in collect_exchanges(&mut driver, &mut server).into_iter().chain([write_call]) {
        driver.send_reply(call.id, server.build_reply(call.operation));
    }
    server.serve_calls(&mut driver, 100);
    let outcome = driver.device.get_sync_result(sync_id).unwrap().as_ref().unwrap();
    assert_eq!((outcome.snapshot.id.lsn, list_ids(&driver.device.state)), (3, Vec::new()));
}

#[test]
fn write_behind_a_lost_reply_and_a_later_commit_is_recorded_on_the_device() {
    let mut driver = Driver::create(&MemoryStore::default(), [create_entry(1, 1)]);
    let mut server = Server::default();
    let first_call = driver.poll_call().unwrap();
    server.build_reply(first_call.operation);
    driver.device.state.enqueue_entry(create_entry(2, 2)).unwrap();
    server.serve_calls(&mut driver, 1);
    driver.fail_call(first_call.id, ErrorKind::Io);
    let mut unrecorded = create_entry(3, 2);
    unrecorded.is_recorded = false;
    driver.device.state.enqueue_entry(unrecorded).unwrap();
    assert_eq!(server.list_commit_numbers(), [1, 2]);
    assert!(driver.poll_call().is_none(), "the server would record write 3 without write 2");
    assert!(matches!(driver.device.poll_task(), Some(Task::RecordWrites)));
}

#[test]
fn failed_guard_delays_its_write_while_the_earlier_outcome_is_missing() {
    let mut driver = Driver::create(&MemoryStore::default(), [create_entry(1, 1)]);
    driver.poll_exchange();
    driver.device.state.enqueue_entry(create_entry(2, 2)).unwrap();
    let (call_id, _) = driver.poll_exchange();
    driver.send_reply(
        call_id,
        [Frame::Undecided { id: create_id(2), error: error!(Blocked, "guard") }],
    );
    assert!(driver.device.poll_call(&driver.platform, None).is_none());
    assert_eq!(list_write_numbers(&driver.poll_exchange().1), [2]);
}

/// K364: the server holds the later exchanges until the undecided write has arrived again.
#[test]
fn undecided_write_is_resent_while_later_writes_fill_the_upload_window() {
    for kind in [ErrorKind::Blocked, ErrorKind::Unavailable] {
        let mut driver = Driver::create(&MemoryStore::default(), []);
        let call_ids = [1, 2, 3, 4, 5].map(|number| {
            driver.device.state.enqueue_entry(create_entry(number, number.into())).unwrap();
            if number == 5 {
                assert!(driver.poll_call().is_none());
                driver.device.request_sync(Vec::new(), None);
            }
            driver.poll_exchange().0
        });
        let error = lazypage_core::Error::new(kind, "a test fault");
        driver.send_reply(call_ids[0], [Frame::Undecided { id: create_id(1), error }]);
        assert_eq!(list_write_numbers(&driver.poll_exchange().1), [1]);
    }
}
