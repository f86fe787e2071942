//! TLS, token scopes, revocation and key rotation.

use std::{fs, time::Duration};

use futures::executor::block_on_stream;
use lazypage_client::{Client, ClientConfig, ErrorKind};
use lazypage_core::{
    PageSet,
    transport::{CallOptions, Transport},
    wire::{Envelope, HeldPages, Operation, Prefetch, Request, VolumeRef},
};
use lazypage_transport::{NativeTransport, Protocol};
use serde_json::json;

use crate::support::{Cli, TestCluster, build_jobs_sql, wait_until};

fn create_token(cli: &Cli, flags: &str) -> String {
    cli.run_ok(&format!("token create {flags}"))["token"].as_str().unwrap().to_owned()
}

#[test]
fn each_access_level_permits_its_own_commands_and_no_higher_ones() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    cli.import_sql("v", &build_jobs_sql(10));
    cli.import_sql("other", &build_jobs_sql(10));
    let levels = ["read", "submit", "write", "admin"];
    for (level_index, level) in levels.into_iter().enumerate() {
        let token = create_token(cli, &format!("--volume v --access {level}"));
        let update = "'UPDATE job SET counter = counter + 1 WHERE id = 1'";
        let never = levels.len();
        for (required_index, command) in [
            (0, "volume info v".to_owned()),
            (0, "page read v 0".to_owned()),
            (0, "export v copy.db".to_owned()),
            (0, format!("sql v --replica {level} 'SELECT 1 FROM job'")),
            (1, format!("sql v --replica {level} --mode checked {update}")),
            (1, format!("sql v --replica {level} --mode script {update}")),
            (2, format!("sql v --replica {level} --mode strict {update}")),
            (2, format!("sql v --replica {level} --mode script 'CREATE TABLE {level}_table (x)'")),
            (3, format!("snapshot create v {level}")),
            (3, "gc v".to_owned()),
            (never, "volume info other".to_owned()),
            (never, "volume info missing".to_owned()),
            (never, "volume create new".to_owned()),
            (never, "volume delete other".to_owned()),
            (never, format!("sql other --replica other-{level} 'SELECT 1 FROM job'")),
            (never, "device revoke admin".to_owned()),
            (never, "token create --volume other --access read".to_owned()),
        ] {
            let output = cli.run_with_token(&token, &command);
            if level_index >= required_index {
                output.expect_success();
            } else {
                output.expect_error(7, "PermissionDenied");
            }
        }
    }
    let result = cli.run_sql("v", "new", "", "SELECT counter FROM job WHERE id = 1");
    assert_eq!(result.expect_success()["rows"], json!([[8]]));
}

#[test]
fn expired_altered_and_revoked_tokens_are_refused() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    cli.import_sql("v", &build_jobs_sql(10));
    let expired_token = create_token(cli, "--volume v --access read --expires 0s");
    cli.run_with_token(&expired_token, "volume info v").expect_error(7, "TokenExpired");
    let token = create_token(cli, "--volume v --access read --device tablet-7");
    for altered_token in ["text", &token[..token.len() - 4]] {
        cli.run_with_token(altered_token, "volume info v").expect_error(7, "PermissionDenied");
    }

    cli.run_with_token(&format!("{token}\r\n"), "sync v --replica tablet").expect_success();
    assert_eq!(cli.run_ok("lease list v")["leases"][0]["device"], "tablet-7");
    cli.run_ok("device revoke tablet-7");
    wait_until("the lease is freed", || cli.run_ok("lease list v")["leases"] == json!([]));
    wait_until("the token is refused", || {
        cli.run_with_token(&token, "sync v --replica tablet").exit_code == 7
    });
    cli.run_ok("volume info v");
}

#[test]
fn request_with_an_invalid_token_is_refused_before_it_is_decoded() {
    let cluster = TestCluster::create_with(|options| options.node_count = 1);
    cluster.start_all().unwrap();
    let config = cluster.get_client_config().unwrap();
    let revoked_token = create_token(&cluster.cli, "--volume v --access read --device stolen");
    cluster.cli.run_ok("device revoke stolen");
    let expired_token = create_token(&cluster.cli, "--volume v --access read --expires 0s");
    // Decoding fails with `LimitExceeded`, because the sets exceed `MAX_PAGE_SET_BLOCKS`.
    let mut pages = PageSet::default();
    pages.insert_range(..);
    let prefetch = Prefetch { held: vec![HeldPages { lsn: 1, pages }; 6], ..Prefetch::default() };
    let volume = VolumeRef { name: "v".into(), id: None };
    let request = Request::Volume { volume, operation: Operation::Fetch { lsn: None, prefetch } };
    for protocol in [Protocol::Quic, Protocol::Https] {
        let transport = NativeTransport::new(&ClientConfig { protocol, ..config.clone() }).unwrap();
        for (token, expected_kind) in [
            ("text", ErrorKind::PermissionDenied),
            (&expired_token, ErrorKind::TokenExpired),
            (&revoked_token, ErrorKind::PermissionDenied),
            (&config.token, ErrorKind::LimitExceeded),
        ] {
            let envelope = Envelope { token: token.to_owned(), request: request.clone() };
            let options = CallOptions::new(Duration::from_secs(60));
            let reply = block_on_stream(transport.start_call(envelope, options)).next();
            assert_eq!(reply.unwrap().unwrap_err().kind, expected_kind, "{protocol:?}");
        }
    }
}

#[test]
fn a_revocation_ends_a_subscription_and_holds_on_every_node_until_it_is_undone() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    cli.import_sql("v", &build_jobs_sql(10));
    let token = create_token(cli, "--volume v --access read --device tablet-7");
    let config = ClientConfig { token, ..cluster.get_client_config().unwrap() };
    let read_from_every_node = || {
        let read_page = |endpoint: &String| {
            let config = ClientConfig { endpoints: vec![endpoint.clone()], ..config.clone() };
            let admin = Client::connect(&config).unwrap().get_admin();
            admin.read_page("v", 0, Some(1)).err().map(|error| error.kind)
        };
        config.endpoints.iter().map(read_page).collect::<Vec<_>>()
    };
    assert_eq!(read_from_every_node(), [None; 3]);
    let replica = Client::connect(&config).unwrap().open_replica("v", cli.get_path("tablet"));
    let mut subscription = replica.unwrap().subscribe();
    let mut poll_subscription = || subscription.wait_for_snapshot(Duration::from_secs(60));
    assert!(poll_subscription().unwrap().is_some());

    cli.run_ok("device revoke tablet-7");
    assert_eq!(poll_subscription().unwrap_err().kind, ErrorKind::PermissionDenied);
    let refusals = [Some(ErrorKind::PermissionDenied); 3];
    wait_until("every node refuses the token", || read_from_every_node() == refusals);
    cluster.stop_all().unwrap();
    cluster.start_all().unwrap();
    assert_eq!(read_from_every_node(), refusals);

    cli.run_ok("device restore tablet-7");
    wait_until("every node accepts the token", || read_from_every_node() == [None; 3]);
}

#[test]
fn the_keys_of_another_cluster_are_not_trusted() {
    let (cluster, other_cluster) = (TestCluster::start(), TestCluster::create_with(|_| {}));
    let cli = &cluster.cli;
    let other_config = other_cluster.get_client_config().unwrap();
    cli.run_with_token(&other_config.token, "volume list").expect_error(7, "PermissionDenied");

    let mut config = cluster.get_client_config().unwrap();
    config.ca = other_config.ca;
    fs::write(cli.get_path("other-roots.toml"), config.encode_toml().unwrap()).unwrap();
    let output = cli.run("volume list --config other-roots.toml --timeout 5s");
    assert_eq!(output.exit_code, 6);
    assert!(output.json["message"].as_str().unwrap().contains("certificate"), "{output:?}");
}

#[test]
fn a_backend_key_issues_tokens_up_to_its_level_until_it_is_removed() {
    let cluster = TestCluster::create_with(|_| {});
    let cli = &cluster.cli;
    let keys = format!("keys --key-dir {:?}", cluster.layout().keys_directory());
    let issuer = cli.run_ok(&format!("{keys} add-issuer --max-access submit --output backend.pem"));
    cluster.start_all().unwrap();
    cli.run_ok("volume create v");
    let flags = "--issuer-key backend.pem --volume v";
    create_token(cli, &format!("{flags} --access submit --write-config device.toml"));
    cli.run_ok("volume info v --config device.toml");
    cli.run("token create --volume v --access read --config device.toml")
        .expect_error(7, "PermissionDenied");
    let admin_token = create_token(cli, &format!("{flags} --access admin"));
    cli.run_with_token(&admin_token, "volume info v").expect_error(7, "PermissionDenied");

    let is_refused_by_every_node = |token: &str| {
        let config = ClientConfig { token: token.into(), ..cluster.get_client_config().unwrap() };
        config.endpoints.iter().all(|endpoint| {
            let config = ClientConfig { endpoints: vec![endpoint.clone()], ..config.clone() };
            let result = Client::connect(&config).unwrap().get_admin().read_page("v", 0, None);
            result.is_err_and(|error| error.kind == ErrorKind::PermissionDenied)
        })
    };
    let token = create_token(cli, &format!("{flags} --access read"));
    cli.run_ok(&format!("{keys} set-audience {} sync", issuer["id"]));
    wait_until("a token without `aud` is refused", || is_refused_by_every_node(&token));
    let token = create_token(cli, &format!("{flags} --access read --audience sync"));
    cli.run_with_token(&token, "volume info v").expect_success();
    cli.run_ok(&format!("{keys} remove-issuer {}", issuer["id"]));
    wait_until("the key's tokens are refused", || is_refused_by_every_node(&token));
}

#[test]
fn certificates_are_rotated_by_rolling_restarts() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    cli.run_ok("volume create v");
    fs::copy(cluster.layout().client_config_file(), cli.get_path("old.toml")).unwrap();
    let keys = format!("keys --key-dir {:?}", cluster.layout().keys_directory());
    let mut lsn = 0;
    for step in ["stage", "activate", "retire"] {
        cli.run_ok(&format!("{keys} rotate peer {step}"));
        cli.run_ok(&format!("{keys} rotate device {step}"));
        cluster.write_client_config().unwrap();
        for process in cluster.list_processes() {
            cluster.stop_process(&process.name).unwrap();
            cluster.start_all().unwrap();
            cli.commit_pages("v", &format!("--base {lsn}"), &[(0, 1)]).expect_success();
            lsn += 1;
        }
    }
    assert_ne!(cli.run("volume info v --config old.toml --timeout 2s").exit_code, 0);
}
