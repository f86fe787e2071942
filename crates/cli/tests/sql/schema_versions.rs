//! A volume that refuses scripts of an outdated `user_version`.

use lazypage_client::{ErrorKind, WriteMode, WriteState};
use lazypage_cluster::ClusterOptions;

use crate::support::{
    JOBS_SQL, Volume, create_options, format_increment, format_visits_query, start_cluster,
};

#[test]
fn outdated_writes_are_refused_and_stay_in_the_outbox() {
    let volume = Volume::create_on(start_cluster(ClusterOptions::for_tests()), JOBS_SQL);
    let device = volume.create_device();
    device.read_value(&format_visits_query(1));
    device.set_offline(true);
    // The pages of jobs 1000 and 2000 are not resident.
    let writes = [
        (1, WriteMode::Checked),
        (2, WriteMode::Script),
        (1000, WriteMode::Checked),
        (2000, WriteMode::Script),
    ];
    let ids = writes.map(|(job_id, mode)| device.queue_sql(&format_increment(job_id), mode));
    volume.commit_sql("PRAGMA user_version = 2");
    volume.admin.set_minimum_user_version(&volume.name, Some(2)).unwrap();
    volume.cluster.stop_all().unwrap();
    volume.cluster.start_all().unwrap();
    volume.cluster.wait_until_ready().unwrap();

    device.set_offline(false);
    for _ in 0..2 {
        device.sync().unwrap();
        assert_eq!(device.list_states(), [WriteState::Refused; 4]);
        let mut statements = Vec::new();
        for write in device.list_outbox() {
            assert_eq!(write.error.unwrap().kind, ErrorKind::SchemaOutdated);
            statements.push(write.script.unwrap().statements[0].sql.clone());
        }
        assert!(writes.iter().all(|(job_id, _)| statements.contains(&format_increment(*job_id))));
        // Both keep the version that the write was made for, so the next sync refuses them again.
        if device.list_outbox().iter().any(|write| write.transaction_id == ids[0]) {
            device.retry_write(ids[0]).unwrap();
            device.force_write(ids[1]).unwrap();
        }
    }
    for mode in [WriteMode::Checked, WriteMode::Script] {
        device.execute(&format_increment(500), &[], &create_options(mode)).unwrap();
    }
    assert_eq!(volume.read_verified("SELECT sum(visits) FROM job"), 2.into());
}
