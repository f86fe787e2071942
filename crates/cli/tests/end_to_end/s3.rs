//! Clusters on a mock of S3: a shared prefix, takeovers, damaged objects and storage faults.

use lazypage_cluster::Role;
use lazypage_store::testing::{S3Fault, S3Mock};
use serde_json::{Value, json};

use crate::{
    monitoring::{list_field, send_get_request},
    support::{TestCluster, build_jobs_sql, wait_until},
};

fn start_cluster(mock: &S3Mock) -> TestCluster {
    TestCluster::start_with(|options| {
        (options.s3, options.store_count) = (Some(mock.get_config()), Some(0));
    })
}

fn count_jobs(cluster: &TestCluster, volume: &str) -> Value {
    let output = cluster.cli.run_sql(volume, volume, "", "SELECT count(note) FROM job");
    output.expect_success()["rows"].clone()
}

fn find_ready_node(cluster: &TestCluster) -> Option<String> {
    let mut names = cluster.list_names(Role::Node).into_iter();
    names.find(|name| send_get_request(cluster, name, "/health/ready").0 == 200)
}

#[test]
fn a_second_cluster_on_a_prefix_takes_it_over_only_by_force() {
    let mock = S3Mock::start();
    let owner = start_cluster(&mock);
    owner.cli.import_sql("jobs", &build_jobs_sql(500));
    owner.cli.run_ok("gc jobs");

    let newcomer = start_cluster(&mock);
    let error = newcomer.cli.run("volume create jobs").expect_error(1, "InvalidArgument");
    assert!(error["message"].as_str().unwrap().contains("another cluster"));
    assert_eq!(newcomer.cli.run_ok("cluster rebuild --dry-run")["volumes"][0]["name"], "jobs");
    newcomer.cli.run("cluster rebuild --old-cluster-is-stopped").expect_error(1, "InvalidArgument");
    owner.kill_all().unwrap();
    owner.start_all().unwrap();
    assert_eq!(count_jobs(&owner, "jobs"), json!([[500]]));

    newcomer.cli.run_ok("cluster rebuild --force");
    wait_until("no node of the old cluster is ready", || find_ready_node(&owner).is_none());
    owner
        .cli
        .commit_pages("jobs", "--base 1 --timeout 2s", &[(9, 1)])
        .expect_error(6, "Unavailable");
    let status = owner.cli.run_ok("cluster status");
    assert!(list_field(&status, "storage_faults", "step").contains(&&json!("ownership")));
    owner.cli.run("cluster rebuild --force").expect_error(1, "InvalidArgument");
    assert_eq!(count_jobs(&newcomer, "jobs"), json!([[500]]));
}

#[test]
fn a_rebuild_names_the_volume_whose_object_is_missing_and_recovers_the_others() {
    let mock = S3Mock::start();
    let lost = start_cluster(&mock);
    for (volume, row_count) in [("small", 100), ("large", 2000)] {
        lost.cli.import_sql(volume, &build_jobs_sql(row_count));
        lost.cli.run_ok(&format!("gc {volume}"));
    }
    lost.kill_all().unwrap();
    let objects = mock.lock_state().objects.clone();
    let (key, content) = objects.into_iter().max_by_key(|(_, content)| content.len()).unwrap();
    mock.lock_state().objects.remove(&key);

    let cluster = start_cluster(&mock);
    let report =
        cluster.cli.run("cluster rebuild --old-cluster-is-stopped").expect_error(1, "Corrupt");
    assert_eq!(list_field(&report, "failures", "volume"), ["large"]);
    assert_eq!(count_jobs(&cluster, "small"), json!([[100]]));
    cluster.cli.run("volume info large").expect_error(1, "VolumeNotFound");
    mock.lock_state().objects.insert(key, content);
    assert_eq!(
        cluster.cli.run_ok("cluster rebuild --old-cluster-is-stopped")["failures"],
        json!([])
    );
    assert_eq!(count_jobs(&cluster, "large"), json!([[2000]]));
}

#[test]
fn a_refusing_bucket_shows_in_readiness_and_status_until_it_recovers() {
    let mock = S3Mock::start();
    let cluster = start_cluster(&mock);
    let cli = &cluster.cli;
    let leader = cli.run_ok("volume create jobs")["leader"].as_str().unwrap().to_owned();
    let faults = [
        (S3Fault::Forbidden, "AccessDenied"),
        (S3Fault::ReadOnly, "AccessDenied"),
        (S3Fault::MissingBucket, "NoSuchBucket"),
    ];
    for (lsn, (fault, code)) in faults.into_iter().enumerate() {
        mock.set_fault(Some(fault));
        cli.commit_pages("jobs", &format!("--base {lsn}"), &[(0, 7)]).expect_success();
        wait_until("readiness and status name the fault", || {
            let leader = cli.run_ok("volume info jobs")["leader"].as_str().unwrap().to_owned();
            let (status_code, response) = send_get_request(&cluster, &leader, "/health/ready");
            let faults = cli.run_ok("cluster status")["storage_faults"].to_string();
            status_code == 503 && response.contains(code) && faults.contains(code)
        });
        mock.set_fault(None);
        wait_until("the fault is gone", || {
            send_get_request(&cluster, &leader, "/health/ready").0 == 200
                && cli.run_ok("cluster status")["storage_faults"].is_null()
        });
    }

    // The mock has no `DeleteObjects`.
    cli.run_ok("volume delete jobs --purge");
    wait_until("the layers are collected", || {
        !mock.lock_state().objects.keys().any(|key| key.contains("/layers/"))
    });
}
