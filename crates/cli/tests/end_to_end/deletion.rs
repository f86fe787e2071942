//! `volume delete`, `volume undelete` and purging.

use lazypage_cluster::Role;
use serde_json::json;

use crate::{
    monitoring::list_field,
    support::{TestCluster, build_jobs_sql},
};

#[test]
fn a_device_continues_on_an_undeleted_volume_also_after_a_rebuild() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    cli.import_sql("jobs", &build_jobs_sql(100));
    cli.run_ok("snapshot create jobs audit");
    let increment = "UPDATE job SET counter = counter + 1 WHERE id = 1";
    cli.run_sql("jobs", "tablet", "--mode checked", increment).expect_success();
    for (counter, is_rebuilt) in [(2, false), (3, true)] {
        cli.run_sql("jobs", "tablet", "--offline", increment).expect_success();
        let (info, leases) = (cli.run_ok("volume info jobs"), cli.run_ok("lease list jobs"));
        cli.run_ok("volume delete jobs");
        cli.run("sync jobs --replica tablet").expect_error(1, "VolumeNotFound");
        if is_rebuilt {
            cluster.kill_all().unwrap();
            cluster
                .list_names(Role::Node)
                .iter()
                .for_each(|name| cluster.wipe_process(name).unwrap());
            cli.run_ok(&format!(
                "cluster rebuild --old-cluster-is-stopped --data-dir {:?}",
                cluster.layout().root()
            ));
        }
        let has_same_id = cli.run_ok("volume undelete jobs")["volume_id"] == info["volume_id"];
        assert_eq!(has_same_id, !is_rebuilt);
        assert_eq!(
            list_field(&cli.run_ok("lease list jobs"), "leases", "lease_id"),
            list_field(&leases, "leases", "lease_id")
        );
        assert_eq!(cli.run_ok("snapshot list jobs")["snapshots"][0]["name"], "audit");
        cli.run_ok("sync jobs --replica tablet");
        let read = cli.run_sql("jobs", "office", "", "SELECT counter FROM job WHERE id = 1");
        assert_eq!(read.expect_success()["rows"], json!([[counter]]));
    }
}

#[test]
fn volumes_with_one_name_are_undeleted_and_purged_one_by_one() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    let create_and_delete = || {
        let id = cli.run_ok("volume create jobs")["volume_id"].as_str().unwrap().to_owned();
        cli.run_ok("volume delete jobs");
        id
    };
    let ids = [create_and_delete(), create_and_delete(), create_and_delete()];
    assert_eq!(cli.run_ok("volume list")["volumes"], json!([]));
    assert_eq!(
        list_field(&cli.run_ok("volume list --deleted"), "volumes", "volume_id"),
        ids.each_ref()
    );

    assert_eq!(cli.run_ok("volume undelete jobs")["volume_id"], ids[2]);
    cli.run("volume undelete jobs").expect_error(1, "VolumeExists");
    for id in [&ids[2], &ids[1]] {
        assert_eq!(cli.run_ok("volume delete jobs --purge")["volume_id"], *id);
        cli.run(&format!("volume undelete jobs --id {id}")).expect_error(1, "VolumeNotFound");
    }
    assert_eq!(cli.run_ok(&format!("volume undelete jobs --id {}", ids[0]))["volume_id"], ids[0]);
    let logs = cluster
        .list_names(Role::Node)
        .into_iter()
        .map(|name| std::fs::read_to_string(cluster.layout().log_file(&name)).unwrap());
    assert!(logs.collect::<String>().contains("purged a volume"));
}
