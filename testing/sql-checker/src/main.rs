//! Runs the SQL checker and the history checker on a cluster, while you inject the faults.

use std::{path::PathBuf, process::ExitCode, time::Duration};

use clap::Parser;
use lazypage_client::ClientConfig;
use lazypage_history::{Recorder, check_history};
use lazypage_sql_checker::{ClusterRun, check_volumes};

/// Runs generated SQL on five on-disk replicas of each of several new volumes, and checks every
/// result against plain SQLite. It leaves its `sql-check-*` volumes in the cluster.
#[derive(Parser)]
struct Arguments {
    /// A client configuration with an admin token.
    #[arg(long)]
    config: PathBuf,
    /// The number of volumes, which all run at once.
    #[arg(long, default_value_t = 8)]
    volume_count: usize,
    /// The number of writes of each device.
    #[arg(long, default_value_t = 200)]
    step_count: usize,
    /// The time over which the writes are spread. The faults must end with it.
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The seed of the first volume's schema and statements.
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
}

fn main() -> anyhow::Result<ExitCode> {
    let Arguments { config, volume_count, step_count, duration, first_seed } = Arguments::parse();
    let directory = tempfile::tempdir()?;
    let history_directory = directory.path().join("history");
    let run = ClusterRun {
        config: ClientConfig::load(&config)?,
        recorder: Recorder::open(Some(&history_directory))?,
        replica_directory: Some(directory.path().into()),
        has_faults: true,
        step_count,
        duration,
    };
    let name_prefix = format!("sql-check-{:08x}-", rand::random::<u32>());
    let seeds = first_seed..first_seed + volume_count as u64;
    let (coverage, failed_seeds) = check_volumes(&run, &name_prefix, seeds, volume_count);
    run.recorder.flush()?;
    let report = check_history(&history_directory)?;
    coverage.iter().chain(&report.coverage).for_each(|(name, count)| println!("{name} {count}"));
    report.violations.iter().for_each(|violation| println!("{violation}"));
    let violation_count = report.violation_count;
    println!("{violation_count} violations in the history; failed seeds: {failed_seeds:?}");
    let is_clean = violation_count == 0 && failed_seeds.is_empty();
    Ok(if is_clean { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
