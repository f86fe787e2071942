//! A short run of the simulation. `docs/internals/replication.md` gives the command for a long one.

use std::process::Command;

fn run_simulation(arguments: &[&str], log_filter: &str) -> String {
    let program = env!("CARGO_BIN_EXE_lazypage-simulation");
    let output =
        Command::new(program).args(arguments).env("RUST_LOG", log_filter).output().unwrap();
    let report = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{report}{}", String::from_utf8_lossy(&output.stderr));
    report
}

fn assert_counters(report: &str, names: &[&str]) {
    for name in names {
        let value = report.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok());
        assert!(value > Some(0u64), "no {name} in:\n{report}");
    }
}

#[test]
fn seeds_show_no_violation_and_exercise_every_fault() {
    let report = run_simulation(&["--workload", "pages", "--seed-count", "60"], "off");
    let names = [
        "commits",
        "syncs",
        "compactions",
        "deleted_objects",
        "membership_changes",
        "demotions",
        "bad_disks_in_joint_memberships",
        "bad_disks_with_two_voters",
        "recoveries_without_a_node",
        "resumptions",
        "restored_machine_snapshots",
        "partitions",
        "power_losses",
        "wipes",
        "rollbacks",
        "corruptions",
        "disk_failures",
        "stalled_disks",
        "overlapping_restarts",
        "final_checks",
        "syncs_on_deposed_leaders",
    ];
    assert_counters(&report, &names);
}

#[test]
fn zone_faults_lose_no_commit_and_halt_no_group_of_three_voters() {
    let report = run_simulation(&["--workload", "pages", "--zones", "--seed-count", "24"], "off");
    let names =
        ["zone_partitions", "zone_crashes", "zone_losses", "zone_faults_in_joint_memberships"];
    assert_counters(&report, &names);
}

#[test]
fn forces_rebuilds_and_purges_show_no_violation() {
    let report = run_simulation(&["--workload", "operations", "--seed-count", "24"], "off");
    let names = [
        "forces",
        "rebuilds",
        "checked_successors",
        "restored_markers",
        "purged_pages",
        "purges_on_full_storage",
    ];
    assert_counters(&report, &names);
}

#[test]
fn sql_seeds_show_no_violation_and_exercise_every_device_fault() {
    let report = run_simulation(&["--workload", "sql", "--seed-count", "24"], "off");
    let names = [
        "audited_commits",
        "hash_verified_commits",
        "strict_commits",
        "script_commits",
        "forced_commits",
        "resolved_commits",
        "abandoned_writes",
        "commits_with_read_tokens",
        "commits_of_copied_writes",
        "compared_queries",
        "compared_dependencies",
        "compared_named_rows",
        "compared_views_with_own_writes",
        "compared_conflict_rows",
        "compared_resolved_rows",
        "local_runs_compared_on_partial_caches",
        "device_crashes",
        "device_restores",
        "lost_device_messages",
        "duplicated_requests",
        "replayed_first_flights",
        "checked_lease_lists",
        "concurrent_syncs",
        "commits_with_large_values",
        "early_results",
        "leased_reads",
        "power_losses",
        "demotions",
        "final_checks",
    ];
    assert_counters(&report, &names);
}

#[test]
fn prefetches_that_followers_answer_show_no_violation() {
    let arguments = ["--workload", "sql", "--force-offload", "--seed-count", "12"];
    let names = ["served_offloads", "failed_offloads", "leader_changes", "early_results"];
    assert_counters(&run_simulation(&arguments, "off"), &names);
}

#[test]
fn contended_rows_and_reservations_show_no_violation() {
    let report = run_simulation(&["--workload", "contention", "--seed-count", "16"], "off");
    assert_counters(&report, &["reserved_writes", "resolved_commits", "compared_named_rows"]);
}

#[test]
fn single_writer_has_no_conflict_and_the_results_of_plain_sqlite() {
    let report = run_simulation(&["--workload", "single-writer", "--seed-count", "12"], "off");
    let names = [
        "serial_heads",
        "serial_results",
        "serial_reads_with_own_writes",
        "serial_background_writes",
        "serial_writes_with_read_tokens",
        "serial_repeated_ids",
        "serial_connection_writes",
        "serial_crashes",
        "serial_full_disks",
        "serial_refused_tokens",
    ];
    assert_counters(&report, &names);
}

#[test]
fn writes_on_one_read_token_have_no_conflict() {
    run_simulation(&["--workload", "shared-tokens", "--seed-count", "48"], "off");
}

#[test]
fn resolutions_store_the_merge_of_both_devices_in_every_cell() {
    let report = run_simulation(&["--workload", "resolutions", "--seed-count", "24"], "off");
    assert_counters(
        &report,
        &["merged_conflicts", "merged_blocked_writes", "merged_cells", "vacuums"],
    );
}

#[test]
fn sql_runs_per_commit_stay_bounded_after_a_long_pause() {
    let report = run_simulation(&["--workload", "backlog", "--seed-count", "4"], "off");
    assert_counters(&report, &["backlog_commits", "backlog_sql_runs"]);
}

#[test]
#[cfg(target_os = "linux")]
fn seed_determines_the_history() {
    for workload in ["pages", "sql"] {
        let reports =
            [("1", "off"), ("2", "off"), ("1", "off"), ("2", "debug")].map(|(seed, filter)| {
                run_simulation(&["--workload", workload, "--seed", seed], filter)
            });
        assert_ne!(reports[0], reports[1]);
        assert_eq!(reports[..2], reports[2..]);
    }
}
