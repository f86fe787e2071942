//! Access tokens and feed positions, when a name passes to another volume or commits are lost.

use std::time::{Duration, SystemTime};

use lazypage_cluster::Role;
use lazypage_core::Access;
use lazypage_transport::token::{Claims, TokenIssuer};

use crate::support::{Cli, TestCluster, build_jobs_sql};

fn create_token(cli: &Cli, volume: &str, access: &str) -> String {
    let report = cli.run_ok(&format!("token create --volume {volume} --access {access}"));
    report["token"].as_str().unwrap().to_owned()
}

/// Returns whether each of `tokens` can read `volume`.
fn probe_tokens<const COUNT: usize>(
    cli: &Cli,
    volume: &str,
    tokens: [&str; COUNT],
) -> [bool; COUNT] {
    tokens.map(|token| {
        let output = cli.run_with_token(token, &format!("sql {volume} --remote 'SELECT 1'"));
        let is_accepted = output.exit_code == 0;
        assert!(is_accepted || output.json["error"] == "PermissionDenied", "{}", output.json);
        is_accepted
    })
}

fn rebuild_cluster(cluster: &TestCluster) {
    cluster.kill_all().unwrap();
    cluster.list_names(Role::Node).iter().for_each(|name| cluster.wipe_process(name).unwrap());
    cluster.bootstrap_lost_nodes().unwrap();
    cluster.start_all().unwrap();
    cluster.cli.run_ok("cluster rebuild --force");
}

#[test]
fn token_opens_no_later_volume_of_its_name_on_any_shard() {
    let cluster = TestCluster::start_with(|options| options.node_count = 1);
    let cli = &cluster.cli;
    let mut parents = Vec::new();
    for shard_id in 0..4 {
        let mut names = (0..).map(|index| format!("parent{index}"));
        parents.extend(names.find(|name| lazypage_transport::find_shard_id(name, 4) == shard_id));
    }
    let paths = Vec::from_iter(parents.iter().map(|it| cli.import_sql(it, &build_jobs_sql(1))));
    let forks = parents.iter().map(|parent| format!("volume fork {parent} NAME"));
    let others = ["volume create NAME".to_owned(), format!("import '{}' NAME", paths[0].display())];
    let commands = Vec::from_iter(forks.chain(others));
    let pairs = commands.iter().flat_map(|first| commands.iter().map(move |next| (first, next)));
    for (index, (first, next)) in pairs.enumerate() {
        let name = &format!("tenant{index}");
        // The first volume of a name accepts a token from before its creation.
        let old_token = create_token(cli, name, "admin");
        cli.run_ok(&first.replace("NAME", name));
        assert_eq!(probe_tokens(cli, name, [&old_token]), [true], "{first}");
        cli.run_ok(&format!("volume delete {name} --purge"));
        cli.run_ok(&next.replace("NAME", name));
        let new_token = create_token(cli, name, "read");
        assert_eq!(
            probe_tokens(cli, name, [&old_token, &new_token]),
            [false, true],
            "{first}; {next}"
        );
        let deletion = cli.run_with_token(&old_token, &format!("volume delete {name}"));
        deletion.expect_error(7, "PermissionDenied");
    }
}

#[test]
fn tokens_follow_their_volume_through_an_undelete_a_restore_and_a_rebuild() {
    let cluster = TestCluster::start_with(|options| options.node_count = 1);
    let cli = &cluster.cli;
    let path = cli.import_sql("jobs", &build_jobs_sql(1));
    let first_id = cli.run_ok("volume info jobs")["volume_id"].as_str().unwrap().to_owned();
    let first = &create_token(cli, "jobs", "read");
    cli.run_ok("volume delete jobs");
    let refreshed = &create_token(cli, "jobs", "read");
    cli.run_ok("volume undelete jobs");
    assert_eq!(probe_tokens(cli, "jobs", [first, refreshed]), [true, true]);

    let creator = &create_token(cli, "jobs", "admin");
    cli.run_with_token(creator, "volume delete jobs").expect_success();
    cli.run_with_token(creator, "volume create jobs").expect_success();
    let second = &create_token(cli, "jobs", "read");
    assert_eq!(probe_tokens(cli, "jobs", [first, creator, second]), [false, true, true]);

    cli.run_ok("volume delete jobs");
    cli.run_ok(&format!("import '{}' jobs --restore", path.display()));
    assert_eq!(probe_tokens(cli, "jobs", [first, second]), [false, true]);

    cli.run_ok("volume delete jobs");
    cli.run_ok(&format!("volume undelete jobs --id {first_id}"));
    let third = &create_token(cli, "jobs", "read");
    assert_eq!(probe_tokens(cli, "jobs", [first, second, third]), [true, false, true]);

    let empty = &create_token(cli, "empty", "read");
    cli.run_ok("volume create empty");
    cli.run_ok("volume delete empty");
    cli.run_ok("gc jobs");
    rebuild_cluster(&cluster);
    assert_eq!(probe_tokens(cli, "jobs", [first, second, third]), [true, false, true]);
    cli.run_ok("volume create empty");
    assert_eq!(probe_tokens(cli, "empty", [empty]), [false]);
}

#[test]
fn token_of_a_backend_needs_an_issue_time_only_for_a_reused_name() {
    let cluster = TestCluster::start_with(|options| options.node_count = 1);
    let (cli, issuer) =
        (&cluster.cli, TokenIssuer::load(&cluster.layout().root().join("keys")).unwrap());
    let issue_token = |has_issue_time: bool| {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap();
        let expiry = (now + Duration::from_secs(3600)).as_secs();
        let claims = Claims::new("tablet", vec!["jobs".into()], Access::Read, expiry);
        let issue_time_ms = has_issue_time.then_some(now.as_secs() * 1000);
        issuer.issue_token(&Claims { issue_time_ms, ..claims }).unwrap()
    };
    cli.run_ok("volume create jobs");
    assert_eq!(probe_tokens(cli, "jobs", [&issue_token(false)]), [true]);
    cli.run_ok("volume delete jobs --purge");
    cli.run_ok("volume create jobs");
    assert_eq!(probe_tokens(cli, "jobs", [&issue_token(true), &issue_token(false)]), [true, false]);
}

#[test]
fn position_continues_only_in_a_history_that_has_its_commit() {
    let cluster = TestCluster::start_with(|options| options.node_count = 1);
    let cli = &cluster.cli;
    let commit = || cli.run_ok("sql jobs --remote 'UPDATE job SET counter = counter + 1'");
    let read_id = || format!("--id {}", cli.run_ok("volume info jobs")["volume_id"]);
    let is_continued = |since: u64, id_flag: &str| {
        let [feed, changes] = ["feed read", "changes"].map(|command| {
            let command_line = format!("{command} jobs --since {since} {id_flag}");
            let output = cli.build_command(&command_line).output().unwrap();
            assert!(matches!(output.status.code(), Some(0 | 4)), "{command_line}: {output:?}");
            output.status.success()
        });
        assert_eq!(feed, changes);
        feed
    };
    cli.import_sql("jobs", &build_jobs_sql(1));
    commit();
    let first_id = read_id();
    assert!(is_continued(2, ""));
    cli.run_ok("gc jobs");
    rebuild_cluster(&cluster);
    commit();
    let second_id = read_id();
    assert!(is_continued(2, "") && is_continued(2, &first_id) && is_continued(3, &second_id));
    assert!(!is_continued(3, "") && !is_continued(3, &first_id));

    cli.run_ok("volume fork jobs copy");
    cli.run_ok("volume delete jobs");
    cli.run_ok("volume fork copy jobs");
    commit();
    assert!(is_continued(3, &second_id) && is_continued(4, &read_id()));
    assert!(!is_continued(3, "") && !is_continued(4, &second_id));
}
