//! `checked` writes whose expectations the server derives, with and without a separate recording.

use futures::{TryStreamExt, executor::block_on};
use lazypage_client::ErrorKind;
use lazypage_core::{
    Outcome,
    wire::{Exchange, Frame, Operation, Write, WriteBody},
};

use super::requests::{Connection, create_write};
use crate::support::{JOBS_SQL, Volume, format_increment, format_visits_query};

fn create_checked_write(sql: &str) -> Write {
    let Operation::Exchange(mut exchange) = create_write(sql) else { unreachable!() };
    exchange.writes.remove(0)
}

/// Sends `writes`, which were queued on the snapshot `lsn` behind the undecided `earlier` ones.
/// Returns for each decided one why it was refused, if it was. A guard may leave the last ones undecided.
fn send_writes(
    connection: &Connection,
    lsn: u64,
    earlier: &[Write],
    writes: &[Write],
) -> Vec<Option<ErrorKind>> {
    let record_prelude = Vec::from_iter(earlier.iter().map(|write| match &write.body {
        WriteBody::Script(script) => (Some(write.reference), (**script).clone()),
        _ => unreachable!(),
    }));
    let (writes, record_indexes) = (writes.to_vec(), (0..writes.len() as u16).collect());
    let exchange =
        Exchange { writes, record_indexes, record_lsn: lsn, record_prelude, ..Exchange::default() };
    let frames = connection.start_call(Operation::Exchange(exchange)).try_collect::<Vec<_>>();
    let mut has_recording = false;
    let get_refusal = |frame| match frame {
        Frame::Recorded(_) => {
            has_recording = true;
            None
        }
        Frame::Outcome { outcome: Outcome::Refused(error), .. } => {
            assert!(std::mem::take(&mut has_recording), "no recording precedes {error}");
            Some(Some(error.kind))
        }
        Frame::Outcome { .. } => Some(None),
        Frame::Undecided { error, .. } if error.kind == ErrorKind::Blocked => None,
        frame => panic!("unexpected frame {frame:?}"),
    };
    block_on(frames).unwrap().into_iter().filter_map(get_refusal).collect()
}

#[test]
fn write_conflicts_exactly_if_another_commit_has_changed_its_row() {
    let volume = Volume::create(JOBS_SQL);
    let connection = Connection::open(&volume);
    // The other commit comes before the device's first write, between its writes, or not at all.
    for (job_id, other_index, expected) in [
        (1, None, [None, None]),
        (2, Some(0), [Some(ErrorKind::Conflict), Some(ErrorKind::Blocked)]),
        (3, Some(1), [None, Some(ErrorKind::Conflict)]),
    ] {
        let lsn = volume.admin.get_volume_info(&volume.name).unwrap().head.id.lsn;
        let writes = [(); 2].map(|()| create_checked_write(&format_increment(job_id)));
        let refusals = [0, 1].map(|index| {
            if other_index == Some(index) {
                connection.decide_script(&format_increment(job_id));
            }
            send_writes(&connection, lsn, &writes[..index], &writes[index..=index])[0]
        });
        assert_eq!(refusals, expected, "job {job_id}");
        let commit_count =
            expected.iter().filter(|it| it.is_none()).count() + other_index.iter().len();
        assert_eq!(
            volume.read_verified(&format_visits_query(job_id)),
            (commit_count as i64).into()
        );
    }
}

#[test]
fn outbox_on_the_head_accepts_an_update_of_no_row_and_continues_after_an_error() {
    let volume = Volume::create(JOBS_SQL);
    let lsn = volume.admin.get_volume_info(&volume.name).unwrap().head.id.lsn;
    let scripts =
        [format_increment(1), format_increment(9999), "SELECT missing".into(), format_increment(1)];
    let writes = scripts.map(|sql| create_checked_write(&sql));
    // The second upload is a duplicate.
    for _ in 0..2 {
        let refusals = send_writes(&Connection::open(&volume), lsn, &[], &writes);
        assert_eq!(refusals, [None, None, Some(ErrorKind::SqlError)]);
    }
    // Only the device can tell that the last write does not depend on the failed one.
    assert_eq!(volume.read_verified(&format_visits_query(1)), 1.into());
    for _ in 0..2 {
        assert_eq!(
            send_writes(&Connection::open(&volume), lsn, &writes[..2], &writes[3..]),
            [None]
        );
    }
    assert_eq!(volume.read_verified(&format_visits_query(1)), 2.into());
}
