//! The window of dependent writes, and moves while writes are unrecorded.

use std::time::Duration;

use lazypage_client::{ErrorKind, TransactionId, WriteMode, WriteState, parse_script};
use lazypage_core::wire::{Exchange, Operation};

use crate::{link::Fault, support::*};

/// Closes the window of `device`. Afterwards it is at the head, and holds no page of `job`.
fn cause_conflict(volume: &Volume, device: &Device) {
    volume.commit_sql(&format_increment(9));
    let options = create_options(WriteMode::Checked);
    let error = device.execute(&format_increment(9), &[], &options).unwrap_err();
    assert_eq!(error.kind, ErrorKind::Conflict);
    // The next write of a device that reads after its writes carries a sync.
    device.read_value("SELECT 1");
    device.sync().unwrap();
    device.read_value("SELECT 1");
}

fn queue_dependent(device: &Device, sql: &str) -> TransactionId {
    let mut options = create_options(WriteMode::Checked);
    options.requires_earlier_writes = true;
    let pending = device.queue_script(&parse_script(sql, &[]), &options).unwrap();
    pending.get_transaction_id().unwrap()
}

fn take_uploads(device: &Device) -> Vec<Exchange> {
    let find_upload = |operation| match operation {
        Operation::Exchange(exchange) if !exchange.writes.is_empty() => Some(exchange),
        _ => None,
    };
    device.link.take_operations().into_iter().filter_map(find_upload).collect()
}

fn get_lsn(device: &Device) -> u64 {
    device.get_status().snapshot.unwrap().id.lsn
}

/// Queues an increment of each of `job_ids` without its pages, and commits `rival_sql`. Then sends only the
/// first write, and waits for the move that follows it. Returns the ids, and the LSN of their view.
fn move_behind_first_write(
    volume: &Volume,
    device: &Device,
    job_ids: &[u32],
    rival_sql: &str,
) -> (Vec<TransactionId>, u64) {
    cause_conflict(volume, device);
    let view_lsn = get_lsn(device);
    let ids =
        Vec::from_iter(job_ids.iter().map(|id| queue_dependent(device, &format_increment(*id))));
    volume.commit_sql(rival_sql);
    device.link.take_operations();
    let lsn = device.watch_write(ids[0]).unwrap().wait().unwrap().lsn;
    wait_until("the move", || get_lsn(device) == lsn);
    assert_eq!(Vec::from_iter(take_uploads(device).iter().map(|upload| upload.writes.len())), [1]);
    (ids, view_lsn)
}

#[test]
fn unrecorded_write_keeps_its_view_across_a_move_and_a_restart() {
    for expected_kind in [None, Some(ErrorKind::Conflict)] {
        let volume = Volume::create(JOBS_SQL);
        let original = volume.create_device();
        let (ids, view_lsn) =
            move_behind_first_write(&volume, &original, &[2, 2], &format_increment(4));
        if expected_kind.is_some() {
            volume.commit_sql(&format_increment(2));
        }
        let device = volume.copy_device(&original);
        let result = device.watch_write(ids[1]).unwrap().wait();
        assert_eq!(result.err().map(|error| error.kind), expected_kind);
        let uploads = take_uploads(&device);
        assert_eq!((uploads[0].record_lsn, uploads[0].record_prelude.len()), (view_lsn, 1));
        assert_eq!(volume.read_verified(&format_visits_query(2)), 2.into());
    }
}

#[test]
fn change_that_only_the_new_snapshot_has_is_a_conflict() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device();
    let rival_sql = "UPDATE job SET visits = 7 WHERE id IN (2, 4)";
    let (ids, _) = move_behind_first_write(&volume, &device, &[1, 2, 3, 4, 1], rival_sql);
    let error = device.watch_write(ids[1]).unwrap().wait().unwrap_err();
    assert_eq!(error.kind, ErrorKind::Conflict);
    device.sync().unwrap();

    // The window has held back the last two writes, so the device has recorded them in their view.
    ids[1..3].iter().for_each(|id| device.discard_write(*id).unwrap());
    device.retry_write(ids[3]).unwrap();
    let refused = device.sync().unwrap().refused;
    assert_eq!(refused[0].error.as_ref().unwrap().kind, ErrorKind::Conflict);
    device.discard_write(refused[0].transaction_id).unwrap();
    device.retry_write(refused[1].transaction_id).unwrap();
    assert_eq!(device.sync().unwrap().refused, []);
    let visits = volume.read_verified("SELECT group_concat(visits) FROM job WHERE id <= 4");
    assert_eq!(visits, "2,7,0,7".into());
}

#[test]
fn conflict_blocks_the_unsent_backlog_without_a_request_and_commits_widen_the_window() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device();
    cause_conflict(&volume, &device);
    let device = device.download_all();
    let ids = Vec::from_iter((1..=15).map(|id| queue_dependent(&device, &format_increment(id))));
    volume.commit_sql(&format_increment(1));
    device.link.take_operations();
    assert_eq!(device.sync().unwrap().refused.len(), 15);
    assert_eq!(device.list_states()[1..], [WriteState::Blocked; 14]);
    let count_writes =
        || take_uploads(&device).iter().map(|upload| upload.writes.len()).sum::<usize>();
    assert_eq!(count_writes(), 1);

    let copy = volume.copy_device(&device);
    for replica in [&device, &copy] {
        replica.discard_write(ids[0]).unwrap();
        assert_eq!(replica.retry_write(ids[1]).unwrap(), ids[1]);
        assert_eq!(replica.sync().unwrap().refused, []);
    }
    let batch_sizes =
        Vec::from_iter(take_uploads(&device).iter().map(|upload| upload.writes.len()));
    assert_eq!((batch_sizes[0], batch_sizes.iter().sum::<usize>()), (1, 14));
    assert!(batch_sizes.iter().any(|size| *size > 1), "{batch_sizes:?}");
    assert_eq!(
        volume.read_verified("SELECT sum(visits) FROM job WHERE id BETWEEN 2 AND 15"),
        15.into()
    );
}

#[test]
fn retry_after_a_deferral_is_no_larger_and_shrinks_with_a_long_delay() {
    for (delay_ms, expected_count) in [(500, 10), (3125, 8)] {
        let volume = Volume::create(JOBS_SQL);
        let device = volume.create_device().download_all();
        let queue_writes = |job_ids: std::ops::Range<u32>| {
            Vec::from_iter(job_ids.map(|id| queue_dependent(&device, &format_increment(id))))
        };
        let first_write = device.watch_write(queue_writes(1..11)[0]).unwrap();
        device.link.take_operations();
        let (mut faults, (sender, receiver)) =
            (Some(Fault::Defer(Duration::from_millis(delay_ms))), std::sync::mpsc::channel());
        device.link.set_policy(move |_| {
            _ = sender.send(());
            faults.take().unwrap_or(Fault::None)
        });
        std::thread::scope(|scope| {
            scope.spawn(|| first_write.wait().unwrap());
            receiver.recv().unwrap();
            queue_writes(11..31);
        });
        assert_eq!(device.sync().unwrap().refused, []);
        let uploads = take_uploads(&device);
        let get_first_id = |upload: &Exchange| upload.writes[0].reference.id;
        let retry = uploads[1..].iter().find(|it| get_first_id(it) == get_first_id(&uploads[0]));
        assert_eq!((uploads[0].writes.len(), retry.unwrap().writes.len()), (10, expected_count));
        let visits = volume.read_verified("SELECT sum(visits) FROM job WHERE id <= 30");
        assert_eq!(visits, 30.into());
    }
}
