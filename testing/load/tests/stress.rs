//! A short run of all workloads, with process faults.

use clap::Parser;
use lazypage_sim::stress::{Options, run_stress};

#[test]
fn workloads_keep_every_promise_under_faults() {
    let arguments = ["lazypage-stress", "--duration=10s", "--volume-count=2", "--device-count=3"];
    let report = run_stress(&Options::parse_from(arguments)).unwrap();
    assert!(report.passed, "{report:#?}");
    assert!(report.counts.keys().any(|name| name.starts_with("fault_")), "{report:#?}");
    assert!(report.history.coverage["hash_verified_commits"] > 0, "{report:#?}");
}
