//! A prefetch that a follower answers obeys every rule of the leader.

use std::time::Duration;

use futures::executor::block_on_stream;
use lazypage_client::{ClientConfig, ErrorKind, parse_script};
use lazypage_cluster::{ClusterOptions, LocalCluster, Role, TestHooks};
use lazypage_core::{
    Lsn, PageContent, Result,
    transport::{CallOptions, Transport},
    wire::{Envelope, Frame, HeldPages, Operation, Prefetch, Request, VolumeRef},
};
use lazypage_transport::NativeTransport;

use crate::support::{BINARY, Cli, build_jobs_sql, send_get_request_to, wait_until};

const SQL: &str = "SELECT counter FROM job WHERE id = 1";

/// One shard whose leader offloads every prefetch, and the volume `v` at LSN 1.
struct Fixture {
    cluster: LocalCluster,
    cli: Cli,
}

impl Fixture {
    fn start() -> Self {
        let binary = Some(BINARY.into());
        let mut options = ClusterOptions { binary, shard_count: 1, ..ClusterOptions::for_tests() };
        options.tuning.placement.balance_load = false;
        let mut cluster = LocalCluster::create_temporary(options).unwrap();
        let hooks = TestHooks::new(cluster.layout().root().join("hooks"));
        hooks.force_offload().unwrap();
        cluster.test_hooks = Some(hooks);
        cluster.start_all().unwrap();
        let cli = Cli::new(cluster.layout().client_config_file());
        cli.import_sql("v", &build_jobs_sql(100));
        Self { cluster, cli }
    }

    fn create_token(&self, device: &str, access: &str) -> String {
        let command = format!("token create --device {device} --volume v --access {access}");
        self.cli.run_ok(&command)["token"].as_str().unwrap().to_owned()
    }

    fn increment_counter(&self) {
        self.cli.run_ok("sql v --remote 'UPDATE job SET counter = counter + 1 WHERE id = 1'");
    }

    fn find_leader(&self) -> String {
        self.cli.run_ok("volume info v")["leader"].as_str().unwrap().to_owned()
    }

    fn count_offloads(&self, node_name: &str) -> u64 {
        let address = self.cluster.get_process(node_name).unwrap().metrics_address;
        let prefix = "lazypage_offloaded_prefetches_total{result=\"served\"} ";
        let (_, text) = send_get_request_to(address, "/metrics");
        text.lines().find_map(|line| line.strip_prefix(prefix)?.parse().ok()).unwrap_or(0)
    }

    /// Sends a fetch of [`SQL`] to `node_name`, from a device that holds all pages at `held_lsn`.
    fn fetch_pages(
        &self,
        node_name: &str,
        token: &str,
        lsn: Option<Lsn>,
        held_lsn: Lsn,
    ) -> Result<Vec<Frame>> {
        let config = self.cluster.get_client_config().unwrap();
        let index = self.cluster.list_names(Role::Node).iter().position(|name| name == node_name);
        let endpoints = vec![config.endpoints[index.unwrap()].clone()];
        let transport = NativeTransport::new(&ClientConfig { endpoints, ..config }).unwrap();
        let prefetch = Prefetch {
            held: vec![HeldPages { lsn: held_lsn, pages: (0..100).collect() }],
            scripts: vec![parse_script(SQL, &[])],
            ..Prefetch::default()
        };
        let volume = VolumeRef { name: "v".into(), id: None };
        let request = Request::Volume { volume, operation: Operation::Fetch { lsn, prefetch } };
        let envelope = Envelope { token: token.to_owned(), request };
        block_on_stream(transport.start_call(envelope, CallOptions::new(Duration::from_secs(60))))
            .collect()
    }

    /// Repeats a fetch of the head until a follower has answered it. Returns the bases of its deltas.
    fn list_delta_bases(&self, token: &str, held_lsn: Lsn) -> Vec<Lsn> {
        let mut frames = Vec::new();
        wait_until("a follower answers the fetch", || {
            let leader = self.find_leader();
            let initial_count = self.count_offloads(&leader);
            frames = self.fetch_pages(&leader, token, None, held_lsn).unwrap();
            self.count_offloads(&leader) > initial_count
        });
        let mut pages = Vec::new();
        for frame in frames {
            if let Frame::Pages(frame_pages) = frame {
                pages.extend(frame_pages);
            }
        }
        assert!(!pages.is_empty(), "the page of the counter has changed since LSN {held_lsn}");
        let mut base_lsns = Vec::from_iter(pages.iter().filter_map(|page| match page.content {
            PageContent::Delta { base_lsn, .. } => Some(base_lsn),
            PageContent::Full(_) => None,
        }));
        base_lsns.dedup();
        base_lsns
    }

    fn get_fetch_error(&self, token: &str, lsn: Option<Lsn>) -> Option<ErrorKind> {
        self.fetch_pages(&self.find_leader(), token, lsn, 1).err().map(|error| error.kind)
    }

    fn read_counter(&self) -> i64 {
        let output = self.cli.run_sql("v", "tablet", "", SQL).expect_success();
        output["rows"][0][0].as_i64().unwrap()
    }
}

#[test]
fn offloaded_prefetch_obeys_history_access_revocation_and_name_reuse() {
    let fixture = Fixture::start();
    let cli = &fixture.cli;
    let [reader, writer] = ["read", "write"].map(|access| fixture.create_token(access, access));
    fixture.increment_counter();
    // This registers the reader at LSN 2.
    assert!(fixture.list_delta_bases(&reader, 1).is_empty());
    fixture.increment_counter();
    assert!(fixture.list_delta_bases(&reader, 1).is_empty());
    assert_eq!(fixture.list_delta_bases(&reader, 2), [2]);
    assert_eq!(fixture.list_delta_bases(&writer, 1), [1]);
    assert_eq!(fixture.get_fetch_error(&reader, Some(1)), Some(ErrorKind::SnapshotExpired));

    cli.run_ok("device revoke read");
    wait_until("the reader is refused", || {
        fixture.get_fetch_error(&reader, Some(3)) == Some(ErrorKind::PermissionDenied)
    });
    cli.run_ok("volume delete v --purge");
    cli.run_ok("import v.db v");
    assert_eq!(fixture.get_fetch_error(&writer, Some(1)), Some(ErrorKind::PermissionDenied));
    fixture.increment_counter();
    assert_eq!(fixture.list_delta_bases(&fixture.create_token("next", "write"), 1), [1]);
    assert_eq!(fixture.read_counter(), 1);
}

#[test]
fn sync_has_the_latest_commit_beside_a_paused_or_lagging_follower_and_after_a_restore() {
    let fixture = Fixture::start();
    let mut expected = 0;
    let mut commit_and_read = || {
        fixture.increment_counter();
        expected += 1;
        assert_eq!(fixture.read_counter(), expected);
    };
    let names = fixture.cluster.list_names(Role::Node);
    let count_offloads = || names.iter().map(|name| fixture.count_offloads(name)).sum::<u64>();
    for name in &names {
        fixture.cluster.pause_process(name).unwrap();
        (0..3).for_each(|_| commit_and_read());
        fixture.cluster.resume_process(name).unwrap();
        let initial_count = count_offloads();
        wait_until("a follower answers a sync", || {
            commit_and_read();
            count_offloads() > initial_count
        });
        fixture.cluster.wait_until_ready().unwrap();
    }
    let head_lsn = &fixture.cli.run_ok("volume info v")["lsn"];
    fixture.cli.run_ok(&format!("volume restore v --to 2 --base {head_lsn}"));
    assert_eq!(fixture.read_counter(), 1);
}
