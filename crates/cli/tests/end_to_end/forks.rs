//! Forks on a running cluster, whose names belong to other shards than their pages.

use std::{collections::BTreeMap, thread};

use futures::TryStreamExt;
use lazypage_cluster::Role;
use lazypage_node::find_shard_id;
use lazypage_store::open_object_storage;
use object_store::{ObjectStore, ObjectStoreExt};
use rusqlite::Connection;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::support::{Cli, TestCluster, build_jobs_sql, wait_until};

const SHARD_COUNT: u32 = 4;

/// Returns a name with `prefix` whose home shard is `shard_id`.
fn choose_name(prefix: &str, shard_id: u32) -> String {
    let mut names = (0..).map(|number| format!("{prefix}-{number}"));
    names.find(|name| find_shard_id(name, SHARD_COUNT) == shard_id).unwrap()
}

fn start_cluster() -> TestCluster {
    TestCluster::start_with(|options| options.shard_count = SHARD_COUNT)
}

fn rebuild_cluster(cluster: &TestCluster) {
    cluster.kill_all().unwrap();
    cluster.list_names(Role::Node).iter().for_each(|name| cluster.wipe_process(name).unwrap());
    cluster.bootstrap_lost_nodes().unwrap();
    cluster.start_all().unwrap();
    cluster.cli.run_ok("cluster rebuild --old-cluster-is-stopped");
}

fn list_names(volumes: &Value) -> Vec<&str> {
    let volumes = volumes.as_array().unwrap().iter();
    let mut names = Vec::from_iter(volumes.map(|volume| volume["name"].as_str().unwrap()));
    names.sort_unstable();
    names
}

#[test]
fn a_fork_is_independent_and_survives_its_parent_and_a_rebuild() {
    let cluster = start_cluster();
    let cli = &cluster.cli;
    let [jobs, staging, trial] = [("jobs", 0), ("staging", 1), ("trial", 2)]
        .map(|(prefix, shard_id)| choose_name(prefix, shard_id));
    let expected = Connection::open(cli.import_sql(&jobs, &build_jobs_sql(2000))).unwrap();
    cli.run_sql(&jobs, "office", "", "DELETE FROM job WHERE id > 10").expect_success();
    let token = cli.run_ok(&format!("token create --volume {jobs} --access admin"));
    let command = format!("volume fork {jobs} {staging} --snapshot 1");
    cli.run_with_token(token["token"].as_str().unwrap(), &command)
        .expect_error(7, "PermissionDenied");
    let fork = cli.run_ok(&command);
    assert_eq!(
        (&fork["lsn"], &fork["forked_from"]),
        (&json!(1), &json!({ "name": jobs, "lsn": 1 }))
    );
    cli.run(&command).expect_error(1, "VolumeExists");

    for (mode, sql) in [
        ("strict", "UPDATE job SET counter = 1 WHERE id = 1500"),
        ("checked", "DELETE FROM job WHERE id = 1600"),
        ("script", "UPDATE job SET note = 'staged' WHERE id = 1700"),
    ] {
        cli.run_sql(&staging, "tester", &format!("--mode {mode}"), sql).expect_success();
        expected.execute_batch(sql).unwrap();
    }
    let count = cli.run_sql(&jobs, "office", "", "SELECT count(*) FROM job").expect_success();
    assert_eq!(count["rows"], json!([[10]]));
    assert_eq!(cli.run_ok(&format!("volume fork {staging} {trial} --at 0s"))["lsn"], 4);
    let purged = cli.run_ok(&format!("volume delete {jobs} --purge"));
    assert_eq!(list_names(&purged["forks"]), [&staging, &trial]);
    cli.run_ok(&format!("volume delete {trial}"));
    cli.run_ok(&format!("gc {staging}"));
    cli.assert_content_equals(&staging, &expected);

    rebuild_cluster(&cluster);
    cli.run(&format!("volume create {staging}")).expect_error(1, "VolumeExists");
    cli.assert_content_equals(&staging, &expected);
    let purged = cli.run_ok(&format!("volume delete {staging} --purge"));
    assert_eq!(list_names(&purged["forks"]), [&trial]);
    cli.run_ok(&format!("volume undelete {trial}"));
    cli.assert_content_equals(&trial, &expected);
}

#[test]
fn a_rebuild_to_two_instants_leaves_one_volume_with_the_name_and_loses_neither() {
    let cluster = start_cluster();
    let (cli, jobs, staging) = (&cluster.cli, choose_name("jobs", 0), choose_name("staging", 1));
    let expected = Connection::open(cli.import_sql(&jobs, &build_jobs_sql(100))).unwrap();
    let (runtime, config) = (Runtime::new().unwrap(), cluster.read_node_config("node1").unwrap());
    let open_store =
        async { open_object_storage(&config.object_storage, &cluster.layout().keys_directory()) };
    let store = runtime.block_on(open_store).unwrap();
    let read_home_checkpoint = || {
        runtime.block_on(async {
            let objects: Vec<_> =
                store.list(Some(&"checkpoints/00000001".into())).try_collect().await?;
            let path = objects.into_iter().map(|meta| meta.location).max().expect("a checkpoint");
            Ok::<_, object_store::Error>((store.get(&path).await?.bytes().await?, path))
        })
    };
    cli.run_ok(&format!("volume create {staging}"));
    cli.run_ok(&format!("gc {staging}"));
    let mut checkpoint = None;
    wait_until("a checkpoint is read before its sweep", || {
        checkpoint = read_home_checkpoint().ok();
        checkpoint.is_some()
    });
    cli.run_ok(&format!("volume delete {staging} --purge"));
    cli.run_ok(&format!("volume fork {jobs} {staging}"));
    cli.run_ok(&format!("gc {staging}"));

    // The home shard's last checkpoint is now from before the purge.
    cluster.kill_processes(&cluster.list_names(Role::Node)).unwrap();
    let (old_bytes, last_path) = (checkpoint.unwrap().0, read_home_checkpoint().unwrap().1);
    let path = format!("{}-{:016x}", last_path.as_ref().rsplit_once('-').unwrap().0, u32::MAX);
    runtime.block_on(store.put(&path.into(), old_bytes.into())).unwrap();
    rebuild_cluster(&cluster);
    assert_eq!(list_names(&cli.run_ok("volume list")["volumes"]), [&jobs, &staging]);
    cli.assert_content_equals(&staging, &expected);
    assert_eq!(
        cli.run_ok("volume list --deleted")["volumes"][0]["deleted_by"],
        "lazypage-recovery"
    );
    cli.run(&format!("volume undelete {staging}")).expect_error(1, "VolumeExists");
    cli.run_ok(&format!("volume delete {staging} --purge"));
    cli.run_ok(&format!("volume undelete {staging}"));
    assert_eq!(cli.run_ok(&format!("volume info {staging}"))["lsn"], 0);
}

/// Returns the id of the volume that `command` gave the name, unless another volume has it.
fn try_take_name(cli: &Cli, command: &str) -> Option<Value> {
    let output = cli.run(&format!("{command} --timeout 120s"));
    if output.json["error"] == "VolumeExists" {
        return None;
    }
    Some(output.expect_success()["volume_id"].clone())
}

#[test]
fn one_volume_gets_a_name_that_several_shards_claim_while_nodes_restart() {
    let cluster = start_cluster();
    let cli = &cluster.cli;
    let name = choose_name("staging", 0);
    let mut commands = vec![format!("volume create {name}")];
    for shard_id in 0..SHARD_COUNT {
        let parent = choose_name("jobs", shard_id);
        cli.import_sql(&parent, &build_jobs_sql(10 + shard_id));
        commands.push(format!("volume fork {parent} {name}"));
    }
    let (node_names, mut deleted_ids) = (cluster.list_names(Role::Node), BTreeMap::new());
    for round in 0..6 {
        let ids: Vec<_> = thread::scope(|scope| {
            let undelete =
                deleted_ids.values().next().map(|id| format!("volume undelete {name} --id {id}"));
            let commands = commands.iter().skip(round % 3).cloned().chain(undelete);
            let claims: Vec<_> =
                commands.map(|command| scope.spawn(move || try_take_name(cli, &command))).collect();
            if round % 2 == 1 {
                let node_name = &node_names[round / 2];
                cluster.kill_process(node_name).unwrap();
                cluster.start_process(node_name).unwrap();
            }
            claims.into_iter().filter_map(|claim| claim.join().unwrap()).collect()
        });
        assert_eq!(ids, [cli.run_ok(&format!("volume info {name}"))["volume_id"].clone()]);
        let volumes = cli.run_ok("volume list");
        assert_eq!(
            list_names(&volumes["volumes"]).iter().filter(|other| **other == name).count(),
            1
        );
        cli.run_ok(&format!("volume delete {name}"));
        cli.run(&format!("volume info {name}")).expect_error(1, "VolumeNotFound");
        let id = ids[0].as_str().unwrap().to_owned();
        deleted_ids.retain(|_, other| *other != id);
        deleted_ids.insert(round, id);
    }
    // Each purge takes the last deleted volume, whichever shard has it.
    for id in deleted_ids.values().rev() {
        assert_eq!(cli.run_ok(&format!("volume delete {name} --purge"))["volume_id"], *id);
    }
    cli.run(&format!("volume delete {name} --purge")).expect_error(1, "VolumeNotFound");
}
