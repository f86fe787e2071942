//! P3 and P7 to P9 as a seeded property test on a running cluster: five devices for each generated
//! schema. `testing/sql-checker` has the generator and the checks.
//!
//! `LAZYPAGE_FIRST_SEED` and `LAZYPAGE_SEED_COUNT` select the seeds.

use std::time::Duration;

use lazypage_cluster::{ClusterOptions, LocalCluster};
use lazypage_history::Recorder;
use lazypage_sql_checker::{ClusterRun, check_volumes};

const THREAD_COUNT: usize = 4;
const STEP_COUNT: usize = 50;
const MAX_EXTRA_BATCH_COUNT: usize = 24;

fn read_variable(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().unwrap())
}

#[test]
fn accepted_writes_equal_their_local_runs_and_a_serial_run() {
    let first_seed = read_variable("LAZYPAGE_FIRST_SEED", 0);
    let seeds = first_seed..first_seed + read_variable("LAZYPAGE_SEED_COUNT", 32);
    let binary = Some(env!("CARGO_BIN_EXE_lazypage").into());
    let mut options = ClusterOptions { binary, ..ClusterOptions::for_tests() };
    options.tuning.placement.balance_load = false;
    let cluster = LocalCluster::start_temporary(options).unwrap();
    let run = ClusterRun {
        config: cluster.get_client_config().unwrap(),
        recorder: Recorder::default(),
        replica_directory: None,
        has_faults: false,
        step_count: STEP_COUNT,
        duration: Duration::ZERO,
    };
    let check_seeds = |seeds| {
        let (coverage, failed_seeds) = check_volumes(&run, "volume", seeds, THREAD_COUNT);
        eprintln!("{coverage:#?}");
        assert!(failed_seeds.is_empty(), "these seeds failed: {failed_seeds:?}");
        // Refusals or missing pages must not have made the checks vacuous.
        assert_eq!(coverage["audited_commits"], coverage["sql_commits"]);
        coverage
    };
    let coverage = check_seeds(seeds.clone());
    if seeds.clone().count() >= 32 {
        // Timing decides how often a rare situation occurs, so further seeds run until each has.
        let mut missing_names = Vec::from_iter(coverage.keys().filter(|it| coverage[*it] == 0));
        for first_seed in (seeds.end..).step_by(THREAD_COUNT).take(MAX_EXTRA_BATCH_COUNT) {
            if missing_names.is_empty() {
                break;
            }
            let extra_coverage = check_seeds(first_seed..first_seed + THREAD_COUNT as u64);
            missing_names.retain(|it| extra_coverage.get(*it).is_none_or(|count| *count == 0));
        }
        assert!(missing_names.is_empty(), "these counters are 0: {missing_names:?}");
        assert!(coverage["sql_commits"] > coverage["writes"] / 2);
        for name in ["local_runs_compared_on_whole_volumes", "local_runs_compared_on_pinned_tables"]
        {
            assert!(coverage[name] > coverage["writes"] / 12);
        }
    }
}
