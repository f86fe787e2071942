//! What one device's token can take from the other devices of its volume.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, executor::block_on};
use lazypage_client::ErrorKind;
use lazypage_core::{
    Access, Outcome, PageSet,
    wire::{Frame, Operation, Prefetch},
};

use super::requests::{Connection, create_write, wait_for_outcome};
use crate::support::{JOBS_SQL, Volume, format_increment};

fn connect_device(volume: &Volume, device: &str, access: Access) -> Connection {
    let mut connection = Connection::open(volume);
    let lifetime = Duration::from_secs(3600);
    connection.token =
        volume.cluster.issue_token(device, &[&volume.name], access, lifetime).unwrap();
    connection
}

#[test]
fn new_device_reads_no_earlier_snapshot_and_no_rows_of_another_device() {
    let volume = Volume::create(JOBS_SQL);
    let write = create_write("DELETE FROM job WHERE id = 7 RETURNING status");
    let writer = connect_device(&volume, "writer", Access::Submit);
    let outcome = wait_for_outcome(writer.start_call(write.clone())).unwrap();
    let Outcome::Committed { snapshot, rows } = outcome else { panic!("{outcome:?}") };
    assert_eq!(rows.rows, [["open".into()]]);

    let reader = connect_device(&volume, "reader", Access::Submit);
    let fetch_page = |lsn| {
        let prefetch = Prefetch { pages: PageSet::from_iter([0]), ..Prefetch::default() };
        let frames = reader.start_call(Operation::Fetch { lsn, prefetch });
        block_on(frames.try_collect::<Vec<_>>()).map(drop).map_err(|error| error.kind)
    };
    assert_eq!(fetch_page(None), Ok(()));
    writer.decide_script(&format_increment(1));
    assert_eq!(fetch_page(Some(snapshot.lsn)), Ok(()));
    assert_eq!(fetch_page(Some(snapshot.lsn - 1)), Err(ErrorKind::SnapshotExpired));

    let Operation::Exchange(exchange) = &write else { unreachable!() };
    for operation in [Operation::FindOutcome(exchange.writes[0].reference, None, None), write] {
        let has_write = matches!(operation, Operation::Exchange(_));
        let frame = block_on(reader.start_call(operation).next()).unwrap().unwrap();
        let Frame::Outcome { outcome, .. } = frame else { panic!("{frame:?}") };
        let Outcome::Committed { snapshot: found, mut rows } = outcome else {
            panic!("{outcome:?}")
        };
        assert_eq!(rows.effects.take().is_some(), has_write);
        assert_eq!((found, rows), (snapshot, lazypage_core::script::Rows::create_unknown()));
    }
}

#[test]
fn slow_scripts_of_one_device_leave_the_volume_to_another() {
    let volume = Volume::create(JOBS_SQL);
    let [slow, other] = ["slow", "other"].map(|it| connect_device(&volume, it, Access::Submit));
    let slow_sql = format!("{}; SELECT count(*) FROM job, job AS second", format_increment(1));
    let calls = Vec::from_iter((0..60).map(|_| slow.start_call(create_write(&slow_sql))));
    let get_lsn = |outcome| match outcome {
        Outcome::Committed { snapshot, .. } => snapshot.lsn,
        outcome => panic!("{outcome:?}"),
    };
    let other_lsns = [(); 10].map(|()| get_lsn(other.decide_script(&format_increment(2))));
    let slow_lsns = calls.into_iter().map(|call| get_lsn(wait_for_outcome(call).unwrap()));
    // In the order of arrival, the other device's first write would follow all 60.
    assert!(other_lsns[9] < slow_lsns.max().unwrap(), "{other_lsns:?}");
}
