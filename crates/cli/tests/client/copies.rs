//! Restored and cloned replicas, and revoked tokens: only the server says that a write is refused.

use std::time::Duration;

use lazypage_client::{
    ErrorKind, MemoryStore, Outcome, TransactionId, WriteMode, WriteState, parse_script,
};
use lazypage_core::{Access, wire::Operation};

use crate::{link::Fault, support::*};

/// Returns a backup in which a stale write is followed by one that requires it, and their ids.
/// The original has since committed the second under the same id.
fn create_backup_with_committed_dependent(volume: &Volume) -> (Device, [TransactionId; 2]) {
    let device = volume.create_device().download_all();
    let first_id = device.queue_sql(&format_increment(1), WriteMode::Strict);
    volume.commit_sql(&format_increment(2));
    let original = volume.copy_device(&device);
    assert_eq!(original.sync().unwrap().refused.len(), 1);
    original.discard_write(first_id).unwrap();

    // The stale write is in flight when the dependent one is queued, so it is answered alone.
    let pending = device.watch_write(first_id).unwrap();
    device.link.set_fault(Fault::CutAfter(0));
    pending.wait().unwrap_err();
    device.link.set_fault(Fault::None);
    let mut options = create_options(WriteMode::Checked);
    (options.transaction_id, options.requires_earlier_writes) = (Some(DEPENDENT_ID), true);
    drop(device.queue_script(&parse_script(&format_increment(3), &[]), &options).unwrap());
    original.execute(&format_increment(3), &[], &options).unwrap();
    (device, [first_id, DEPENDENT_ID])
}

const DEPENDENT_ID: TransactionId = TransactionId([7; 16]);

fn list_committed_ids(device: &Device) -> Vec<TransactionId> {
    device.sync().unwrap().committed.into_iter().map(|(id, _)| id).collect()
}

#[test]
fn unsent_dependent_of_a_refused_write_is_reported_as_committed_by_another_copy() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device().download_all();
    let first_id = device.queue_sql(&format_increment(1), WriteMode::Checked);
    let original = volume.copy_device(&device);
    volume.commit_sql(&format_increment(1));
    original.sync().unwrap();
    // The second write fills a batch, so the dependent one is not sent with the first.
    let large_sql = format!("UPDATE job SET detail = '{}' WHERE id = 2", "x".repeat(300_000));
    device.queue_sql(&large_sql, WriteMode::Script);
    let mut options = create_options(WriteMode::Checked);
    (options.transaction_id, options.requires_earlier_writes) = (Some(DEPENDENT_ID), true);
    drop(device.queue_script(&parse_script(&format_increment(3), &[]), &options).unwrap());
    original.execute(&format_increment(3), &[], &options).unwrap();
    device.link.set_policy(move |operation| match operation {
        Operation::Exchange(exchange) if exchange.writes[0].reference.id == first_id => Fault::None,
        _ => Fault::BlackHole,
    });
    assert_eq!(device.watch_write(first_id).unwrap().wait().unwrap_err().kind, ErrorKind::Conflict);
    device.set_offline(true);
    assert_eq!(device.list_states()[2], WriteState::Queued);

    for action in ["none", "discard", "retry", "force"] {
        let restored = volume.copy_device(&device);
        match action {
            "discard" => restored.discard_write(first_id).unwrap(),
            "retry" => drop(restored.retry_write(first_id).unwrap()),
            "force" => drop(restored.force_write(first_id).unwrap()),
            _ => {}
        }
        let restarted = volume.copy_device(&restored);
        assert!(list_committed_ids(&restarted).contains(&DEPENDENT_ID), "{action}");
    }
    assert_eq!(volume.read_verified(&format_visits_query(3)), 1.into());
}

#[test]
fn sent_dependent_is_reported_as_committed_after_a_restart_and_a_discard() {
    let volume = Volume::create(JOBS_SQL);
    let (device, [first_id, dependent_id]) = create_backup_with_committed_dependent(&volume);
    device.link.set_fault(Fault::CutAfter(1));
    device.sync().unwrap_err();
    let restarted = volume.copy_device(&device);
    restarted.discard_write(first_id).unwrap();
    assert_eq!(restarted.list_states(), [WriteState::Queued]);
    assert_eq!(list_committed_ids(&restarted), [dependent_id]);
    assert_eq!(volume.read_verified(&format_visits_query(3)), 1.into());
}

#[test]
fn offline_discard_reports_the_writes_that_another_copy_has_committed() {
    for mode in MODES {
        let volume = Volume::create(JOBS_SQL);
        let device = volume.create_device().download_all();
        let mut options = create_options(mode);
        options.requires_earlier_writes = true;
        let ids = [(); 2].map(|()| {
            let pending = device.queue_script(&parse_script(&format_increment(1), &[]), &options);
            pending.unwrap().get_transaction_id().unwrap()
        });
        let restored = volume.copy_device(&device);
        device.sync().unwrap();

        restored.set_offline(true);
        restored.discard_write(ids[0]).unwrap();
        assert_eq!(restored.list_states(), [WriteState::Queued], "{mode:?}");
        assert_eq!(restored.read_value(&format_visits_query(1)), 0.into());
        let restarted = volume.copy_device(&restored);
        assert_eq!(list_committed_ids(&restarted), ids, "{mode:?}");
        assert_eq!(restarted.read_value(&format_visits_query(1)), 2.into());
    }
}

#[test]
fn no_copy_commits_a_write_after_it_was_reported_as_blocked() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device().download_all();
    let ids = [(); 2].map(|()| device.queue_sql(&format_increment(1), WriteMode::Checked));
    let clone = volume.copy_device(&device);
    device.discard_write(ids[0]).unwrap();
    device.sync().unwrap();
    assert_eq!(device.list_states(), [WriteState::Blocked]);
    assert_eq!(list_committed_ids(&clone), []);
    assert_eq!(volume.read_verified(&format_visits_query(1)), 0.into());
}

#[test]
fn write_with_the_id_of_a_discarded_one_is_refused() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device().download_all();
    let mut options = create_options(WriteMode::Checked);
    options.transaction_id = Some(device.queue_sql(&format_increment(1), WriteMode::Checked));
    device.discard_write(options.transaction_id.unwrap()).unwrap();
    for expected_kind in [ErrorKind::TransactionIdReused, ErrorKind::Blocked] {
        let error = device.execute(&format_increment(1), &[], &options).unwrap_err();
        assert_eq!(error.kind, expected_kind);
        assert_eq!(device.sync().unwrap().refused, []);
    }
    assert_eq!(volume.read_verified(&format_visits_query(1)), 0.into());
}

#[test]
fn lookup_finds_the_retry_of_a_write_that_a_backup_lists_as_refused() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device().download_all();
    let id = device.queue_sql(&format_increment(1), WriteMode::Strict);
    volume.commit_sql(&format_increment(2));
    device.sync().unwrap();
    let restored = volume.copy_device(&device);
    device.retry_write(id).unwrap();
    device.sync().unwrap();
    assert!(matches!(restored.find_outcome(id).unwrap(), Some(Outcome::Committed { .. })));
}

#[test]
fn read_token_can_sync_after_a_discard() {
    let volume = Volume::create(JOBS_SQL);
    let device = open_device_as(&volume, "reader", Access::Read);
    let id = device.queue_sql(&format_increment(1), WriteMode::Script);
    device.discard_write(id).unwrap();
    assert_eq!(device.sync().unwrap().refused, []);
}

fn open_device_as(volume: &Volume, name: &str, access: Access) -> Device {
    let lifetime = Duration::from_secs(3600);
    let token = volume.cluster.issue_token(name, &[&volume.name], access, lifetime).unwrap();
    let device = volume.open_device(MemoryStore::default(), |client| {
        client.set_token(&token);
        client
    });
    device.sync().unwrap();
    device
}

/// The transport repeats a request whose connection fails, and the repetition may be denied.
#[test]
fn write_stays_undecided_if_its_token_is_refused_after_it_was_sent() {
    for (mode, kind) in MODES
        .into_iter()
        .flat_map(|mode| [(mode, ErrorKind::PermissionDenied), (mode, ErrorKind::TokenExpired)])
    {
        let volume = Volume::create(JOBS_SQL);
        let device = volume.create_device().download_all();
        device.link.set_fault(Fault::ReplaceReply(kind));
        let error = device.execute(&format_increment(1), &[], &create_options(mode)).unwrap_err();
        assert_eq!((error.kind, device.list_states()), (kind, vec![WriteState::Queued]));
        device.link.set_fault(Fault::None);
        assert_eq!(list_committed_ids(&device), [error.transaction_id.unwrap()]);
        assert_eq!(volume.read_verified(&format_visits_query(1)), 1.into());
    }
}

#[test]
fn write_of_a_revoked_device_stays_queued_until_it_has_another_token() {
    let volume = Volume::create(JOBS_SQL);
    let name = format!("{}-revoked", volume.name);
    let device = open_device_as(&volume, &name, Access::Write).download_all();
    volume.admin.revoke_device(&name).unwrap();
    let options = create_options(WriteMode::Script);
    // Each node learns of the revocation by itself, so some writes may still commit.
    let mut results =
        (0..).map(|count| (count, device.execute(&format_increment(1), &[], &options)));
    let (commit_count, error) =
        results.find_map(|(count, result)| Some((count, result.err()?))).unwrap();
    assert_eq!(error.kind, ErrorKind::PermissionDenied);
    assert_eq!(device.list_states(), [WriteState::Queued]);
    assert!(
        list_committed_ids(&volume.copy_device(&device)).contains(&error.transaction_id.unwrap())
    );
    assert_eq!(volume.read_verified(&format_visits_query(1)), (commit_count + 1).into());
}
