//! A short run of the simulation. `docs/replication.md` gives the command for a long one.

use std::process::Command;

fn run_simulation(arguments: &[&str], log_filter: &str) -> String {
    let program = env!("CARGO_BIN_EXE_lazypage-simulation");
    let output =
        Command::new(program).args(arguments).env("RUST_LOG", log_filter).output().unwrap();
    let report = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{report}{}", String::from_utf8_lossy(&output.stderr));
    report
}

#[test]
fn seeds_show_no_violation_and_exercise_every_fault() {
    let report = run_simulation(&["--seed-count", "60"], "off");
    for name in [
        "commits",
        "syncs",
        "compactions",
        "deleted_objects",
        "membership_changes",
        "demotions",
        "bad_disks_in_joint_memberships",
        "bad_disks_with_two_voters",
        "recoveries_without_a_node",
        "partitions",
        "power_losses",
        "wipes",
        "rollbacks",
        "corruptions",
        "disk_failures",
        "overlapping_restarts",
        "final_checks",
    ] {
        let value = report.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok());
        assert!(value > Some(0u64), "no {name} in:\n{report}");
    }
}

#[test]
#[cfg(target_os = "linux")]
fn seed_determines_the_history() {
    let reports = [("1", "off"), ("2", "off"), ("1", "off"), ("2", "info")]
        .map(|(seed, log_filter)| run_simulation(&["--seed", seed], log_filter));
    assert_ne!(reports[0], reports[1]);
    assert_eq!(reports[..2], reports[2..]);
}
