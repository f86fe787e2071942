//! Management requests that are delivered more than once.

use std::{sync::Arc, time::Duration};

use futures::TryStreamExt;
use lazypage_client::{ErrorKind, TransactionId, admin::Admin};
use lazypage_core::{
    transport::{CallOptions, Transport},
    wire::{ClusterOperation, Envelope, Operation, Request, VolumeAdminOperation, VolumeRef},
};
use lazypage_placement::ClusterStatus;

use crate::{
    link::{Fault, Link},
    support::*,
};

const TIMEOUT: Duration = Duration::from_secs(120);

#[test]
fn snapshot_calls_succeed_when_their_first_reply_is_lost() {
    let volume = Arc::new(Volume::create(JOBS_SQL));
    let link = volume.create_device().link;
    let admin =
        Admin::new(link.clone(), volume.cluster.get_client_config().unwrap().token, TIMEOUT);
    let (writer, mut is_retry) = (volume.clone(), true);
    link.set_policy(move |operation| {
        use VolumeAdminOperation::{CreateSnapshot, DeleteSnapshot};
        if !matches!(operation, Operation::Admin(CreateSnapshot { .. } | DeleteSnapshot { .. })) {
            return Fault::None;
        }
        is_retry = !is_retry;
        if !is_retry {
            return Fault::ReplaceReply(ErrorKind::Unavailable);
        }
        writer.commit_sql(&format_increment(1));
        Fault::None
    });
    let create_snapshot = || admin.create_snapshot(&volume.name, "before", None);
    assert_eq!(create_snapshot().unwrap().lsn, 1);
    assert_eq!(create_snapshot().unwrap_err().kind, ErrorKind::InvalidArgument);
    let delete_snapshot = || admin.delete_snapshot(&volume.name, "before");
    delete_snapshot().unwrap();
    assert_eq!(delete_snapshot().unwrap_err().kind, ErrorKind::SnapshotNotFound);
}

/// An administrator whose requests can be delivered a second time.
struct RecordedAdmin {
    volume: Volume,
    admin: Admin,
    link: Arc<Link>,
}

impl RecordedAdmin {
    fn create() -> Self {
        let volume = Volume::create(JOBS_SQL);
        let link = volume.create_device().link;
        let token = volume.cluster.get_client_config().unwrap().token;
        Self { admin: Admin::new(link.clone(), token, TIMEOUT), volume, link }
    }

    fn take_last_request(&self) -> VolumeAdminOperation {
        match self.link.take_operations().pop() {
            Some(Operation::Admin(operation)) => operation,
            other => panic!("expected an admin operation, found {other:?}"),
        }
    }

    fn send_duplicate(&self, operation: VolumeAdminOperation) -> Result<(), ErrorKind> {
        let volume = VolumeRef { name: self.volume.name.clone(), id: None };
        self.send_request(Request::Volume { volume, operation: Operation::Admin(operation) })
    }

    fn send_request(&self, request: Request) -> Result<(), ErrorKind> {
        let token = self.volume.cluster.get_client_config().unwrap().token;
        let envelope = Envelope { token, request };
        let options = CallOptions::new(TIMEOUT);
        let frames = self.link.start_call(envelope, options).try_collect::<Vec<_>>();
        futures::executor::block_on(frames).map(drop).map_err(|error| error.kind)
    }
}

#[test]
fn delayed_deletion_keeps_a_new_snapshot_of_the_same_name() {
    let recorded @ RecordedAdmin { volume, admin, .. } = &RecordedAdmin::create();
    admin.create_snapshot(&volume.name, "nightly", None).unwrap();
    admin.delete_snapshot(&volume.name, "nightly").unwrap();
    let deletion = recorded.take_last_request();
    let successor = admin.create_snapshot(&volume.name, "nightly", None).unwrap();

    assert_eq!(recorded.send_duplicate(deletion), Err(ErrorKind::SnapshotNotFound));
    assert!(admin.list_snapshots(&volume.name).unwrap().contains(&successor));
}

#[test]
fn delayed_creations_repeat_their_results_and_do_not_restore_a_deleted_snapshot() {
    let recorded @ RecordedAdmin { volume, admin, .. } = &RecordedAdmin::create();
    admin.create_snapshot(&volume.name, "nightly", Some(0)).unwrap();
    let accepted = recorded.take_last_request();
    admin.create_snapshot(&volume.name, "nightly", Some(1)).unwrap_err();
    let refused = recorded.take_last_request();
    admin.delete_snapshot(&volume.name, "nightly").unwrap();

    assert_eq!(recorded.send_duplicate(refused), Err(ErrorKind::InvalidArgument));
    assert_eq!(recorded.send_duplicate(accepted), Err(ErrorKind::SnapshotNotFound));
    assert_eq!(admin.list_snapshots(&volume.name).unwrap(), []);
}

#[test]
fn delayed_duplicate_does_not_lower_the_minimum_user_version() {
    let recorded @ RecordedAdmin { volume, admin, .. } = &RecordedAdmin::create();
    admin.set_minimum_user_version(&volume.name, Some(2)).unwrap();
    let first_change = recorded.take_last_request();
    admin.set_minimum_user_version(&volume.name, Some(3)).unwrap();

    recorded.send_duplicate(first_change).unwrap();
    assert_eq!(admin.get_volume_info(&volume.name).unwrap().minimum_user_version, Some(3));
}

#[test]
fn delayed_duplicates_neither_revoke_a_restored_device_nor_restore_a_revoked_one() {
    let recorded @ RecordedAdmin { volume, admin, .. } = &RecordedAdmin::create();
    let name = format!("{}-stolen", volume.name);
    let is_revoked = || {
        let status: ClusterStatus =
            serde_json::from_str(&admin.get_cluster_status().unwrap()).unwrap();
        status.topology.revoked_devices.contains(&name)
    };
    let revocation = Request::Cluster(ClusterOperation::RevokeDevice {
        transaction_id: TransactionId([1; 16]),
        device: name.clone(),
    });
    let restoration = Request::Cluster(ClusterOperation::ChangeTopology {
        transaction_id: TransactionId([2; 16]),
        json: serde_json::json!({ "restore_device": name }).to_string(),
    });
    for request in [&revocation, &restoration, &revocation] {
        recorded.send_request(request.clone()).unwrap();
    }
    assert!(!is_revoked());

    admin.revoke_device(&name).unwrap();
    recorded.send_request(restoration).unwrap();
    assert!(is_revoked());
}

#[test]
fn retry_does_not_change_a_successor_of_its_volume() {
    use VolumeAdminOperation::{CreateSnapshot, Restore, SetMinimumUserVersion};
    let RecordedAdmin { volume, admin, link } = RecordedAdmin::create();
    let token = volume.cluster.get_client_config().unwrap().token;
    let other_admin = Admin::new(volume.create_device().link, token, TIMEOUT);
    let (name, mut is_retry) = (volume.name.clone(), true);
    link.set_policy(move |operation| {
        let Operation::Admin(CreateSnapshot { .. } | Restore { .. } | SetMinimumUserVersion { .. }) = operation else {
            return Fault::None;
        };
        is_retry = !is_retry;
        if !is_retry {
            return Fault::ReplaceReply(ErrorKind::Unavailable);
        }
        other_admin.delete_volume(&name).unwrap();
        other_admin.create_volume(&name, Default::default()).unwrap();
        Fault::None
    });
    let results = [
        admin.set_minimum_user_version(&volume.name, Some(2)),
        admin.create_snapshot(&volume.name, "nightly", None).map(drop),
        admin.restore_volume(&volume.name, 0, 0, None).map(drop),
    ];
    assert_eq!(results.map(|it| it.map_err(|it| it.kind)), [Err(ErrorKind::VolumeRecreated); 3]);
}
