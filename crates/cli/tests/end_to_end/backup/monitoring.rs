//! The metrics of `backup run`, during an outage of the target and after it.

use std::net::{TcpListener, TcpStream};

use lazypage_store::testing::{S3Fault, S3Mock};

use super::{Target, start_small_cluster};
use crate::support::{send_get_request_to, wait_until};

const MANUAL: &str = include_str!("../../../../../docs/operating/backup.md");

#[test]
fn lag_rises_while_the_target_refuses_puts_and_falls_afterwards() {
    let (cluster, bucket) = (start_small_cluster(), S3Mock::start());
    let target = Target::from_bucket(bucket.get_config());
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let _backup =
        target.start_backup(&cluster, &format!("--interval 200ms --metrics-listen {address}"));
    wait_until("the backup listens", || TcpStream::connect(address).is_ok());
    let read_metric = |name: &str| {
        let (_, response) = send_get_request_to(address, "/metrics");
        response.lines().find_map(|line| line.strip_prefix(name)?.trim().parse::<f64>().ok())
    };
    let read_lag_s = || read_metric("lazypage_backup_lag_seconds").unwrap();
    for name in MANUAL.split('`').filter(|word| word.starts_with("lazypage_")) {
        wait_until(name, || read_metric(name).is_some());
    }
    wait_until("the first point is added", || read_lag_s() < 3.0);

    bucket.set_fault(Some(S3Fault::ReadOnly));
    cluster.cli.run_ok("volume create jobs");
    wait_until("the lag rises", || read_lag_s() > 3.0);
    wait_until("a step fails", || read_metric("lazypage_backup_errors_total") > Some(0.0));
    assert!(target.run(&cluster, "status").expect_success()["lag_s"].as_f64() > Some(3.0));
    bucket.set_fault(None);
    wait_until("the volume is backed up", || {
        target.run(&cluster, "status").json["volume_count"] == 1
    });
    wait_until("the lag falls", || read_lag_s() < 3.0);
}
