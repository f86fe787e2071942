//! The error of a write or management call says whether it may have been applied.

use std::{sync::Arc, time::Duration};

use lazypage_client::{Client, Error, ErrorKind, WriteMode, WriteOptions, parse_script};
use lazypage_core::wire::{Operation, VolumeAdminOperation};
use lazypage_transport::NativeTransport;

use crate::{
    link::{Fault, Link},
    support::*,
};

const COUNTER_SQL: &str = "CREATE TABLE counter (value); INSERT INTO counter VALUES (0)";
const INCREMENT_SQL: &str = "UPDATE counter SET value = value + 1";
const COUNTER_QUERY: &str = "SELECT value FROM counter";

fn connect_through_link(volume: &Volume) -> (Client, Arc<Link>) {
    let config = volume.cluster.get_client_config().unwrap();
    let link = Arc::new(Link::new(Arc::new(NativeTransport::new(&config).unwrap())));
    (Client::new(link.clone(), &config.token).with_timeout(Duration::from_secs(3)), link)
}

/// Replaces the reply of each change by the next of `kinds`, and repeats the last one.
fn replace_replies(link: &Link, kinds: &'static [ErrorKind]) {
    let mut kinds = kinds.iter().chain(std::iter::repeat(kinds.last().unwrap()));
    link.set_policy(move |operation| match operation {
        Operation::Admin(VolumeAdminOperation::Info) => Fault::None,
        _ => Fault::ReplaceReply(*kinds.next().unwrap()),
    });
}

const LOST_REPLIES: [&[ErrorKind]; 4] = [
    &[ErrorKind::Unavailable],
    &[ErrorKind::Overloaded],
    &[ErrorKind::Internal],
    &[ErrorKind::Unavailable, ErrorKind::TokenExpired],
];

#[test]
fn remote_write_without_a_reply_is_repeated_with_its_id() {
    let (volume, script) = (Volume::create(COUNTER_SQL), parse_script(INCREMENT_SQL, &[]));
    let (client, link) = connect_through_link(&volume);
    for (write_count, kinds) in (1i64..).zip(LOST_REPLIES) {
        replace_replies(&link, kinds);
        let error = client.execute_remote(&volume.name, &script, &Default::default()).unwrap_err();
        assert!(
            error.may_be_applied && !error.is_queued && !error.kind.is_transient(),
            "{error:?}"
        );
        link.set_fault(Fault::None);
        let options = WriteOptions { transaction_id: error.transaction_id, ..Default::default() };
        let client = client.clone().with_timeout(Duration::from_secs(60));
        client.execute_remote(&volume.name, &script, &options).unwrap();
        assert_eq!(volume.read_verified(COUNTER_QUERY), write_count.into());
    }
}

#[test]
fn recorded_refusal_after_a_lost_reply_is_not_applied() {
    let volume = Volume::create(COUNTER_SQL);
    let (client, link) = connect_through_link(&volume);
    let mut faults = [Fault::ReplaceReply(ErrorKind::Unavailable)].into_iter();
    link.set_policy(move |_| faults.next().unwrap_or(Fault::None));
    let script = parse_script("DELETE FROM counter WHERE value = 7", &[]);
    let client = client.with_timeout(Duration::from_secs(60));
    let result = client.execute_remote(&volume.name, &script, &create_options(WriteMode::Script));
    let Error { kind, may_be_applied, .. } = result.unwrap_err();
    assert_eq!((kind, may_be_applied), (ErrorKind::Conflict, false));
}

#[test]
fn management_change_without_a_reply_may_be_applied_and_a_read_is_not() {
    let volume = Volume::create(COUNTER_SQL);
    let (client, link) = connect_through_link(&volume);
    for (index, kinds) in LOST_REPLIES.into_iter().enumerate() {
        replace_replies(&link, kinds);
        let result = client.get_admin().create_snapshot(&volume.name, &format!("s{index}"), None);
        assert!(result.unwrap_err().may_be_applied, "{kinds:?}");
        assert_eq!(volume.admin.list_snapshots(&volume.name).unwrap().len(), index + 1);
    }
    replace_replies(&link, LOST_REPLIES[2]);
    assert!(!client.get_admin().list_snapshots(&volume.name).unwrap_err().may_be_applied);
}

#[test]
fn sent_write_of_a_replica_may_be_applied_also_after_a_reset() {
    let volume = Volume::create(COUNTER_SQL);
    let device = volume.create_device();
    device.link.set_fault(Fault::CutAfter(0));
    let error = device.execute(INCREMENT_SQL, &[], &create_options(WriteMode::Script)).unwrap_err();
    assert!(error.may_be_applied && error.is_queued, "{error:?}");
    device.link.set_fault(Fault::None);
    let pending = device.watch_write(error.transaction_id.unwrap()).unwrap();

    volume.admin.delete_volume(&volume.name).unwrap();
    volume.import_database(COUNTER_SQL);
    assert_eq!(device.sync().unwrap_err().kind, ErrorKind::VolumeRecreated);
    let listed_error = device.sync().unwrap().refused.remove(0).error.unwrap();
    for error in [listed_error, pending.wait().unwrap_err()] {
        assert!(error.may_be_applied && !error.is_queued, "{error:?}");
    }
}
