//! The long fault campaign: seeded runs with every kind of fault, on several clusters at once.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result};
use clap::Args;
use parking_lot::Mutex;
use serde::Serialize;

use crate::options::Mode;
use crate::parallel::{get_core_count, map_parallel};

/// The faults of every run. Retention is minimal, so garbage collection always has work.
const FAULT_ARGUMENTS: &str = "--process-fault-interval-s 2 --device-fault-interval-s 15 \
    --message-fault-percent 3 --constant-gc --shards 4 --tuning retention=1s \
    --tuning hourly_retention=0s --tuning flush_interval=1s --tuning checkpoint_interval=2s";
/// Every second run has caches that hold almost nothing.
const SMALL_CACHE_ARGUMENTS: &str =
    "--tuning memory_cache_bytes=1000000 --tuning disk_cache_bytes=1000000";

/// What `lazypage-sim campaign` does.
#[derive(Clone, Debug, Args)]
pub struct CampaignOptions {
    /// The workload of each run.
    #[arg(default_value = "benchmarks/workloads/faults.toml")]
    pub workload: PathBuf,
    /// Holds a directory per run. Those of failed runs are kept.
    #[arg(long = "work-dir", value_name = "DIR")]
    pub work_directory: PathBuf,
    /// Runs are started until this many process faults have been injected...
    #[arg(long = "min-faults", value_name = "COUNT", default_value_t = 1000)]
    pub min_fault_count: u64,
    /// ...and this many transactions have been issued, or until a run fails.
    #[arg(long = "min-operations", value_name = "COUNT", default_value_t = 1_000_000)]
    pub min_operation_count: u64,
    /// The number of clusters at a time. By default, one per four cores.
    #[arg(long = "parallel", value_name = "COUNT")]
    pub cluster_count: Option<usize>,
    /// The seed of the first run. The mode and the cache size follow from a run's seed.
    #[arg(long, default_value_t = 1)]
    pub first_seed: u64,
    /// Further arguments for each run.
    #[arg(last = true)]
    pub run_arguments: Vec<String>,
}

/// The totals of a campaign.
#[derive(Clone, Debug, Default, Serialize)]
pub struct CampaignReport {
    pub run_count: u64,
    pub operation_count: u64,
    pub commit_count: u64,
    pub process_fault_count: u64,
    pub device_fault_count: u64,
    pub message_fault_count: u64,
    pub failed_seeds: Vec<u64>,
}

/// Runs the campaign, and prints a line per run.
pub fn run_campaign(options: &CampaignOptions) -> Result<CampaignReport> {
    let totals = Mutex::new(CampaignReport::default());
    let cluster_count = options.cluster_count.unwrap_or(get_core_count() / 4).max(1);
    let take_next_seed = || {
        let mut totals = totals.lock();
        let is_finished = !totals.failed_seeds.is_empty()
            || (totals.process_fault_count >= options.min_fault_count
                && totals.operation_count >= options.min_operation_count);
        (!is_finished).then(|| {
            totals.run_count += 1;
            options.first_seed + totals.run_count - 1
        })
    };
    map_parallel(&vec![(); cluster_count], cluster_count, |()| {
        std::iter::from_fn(take_next_seed).try_for_each(|seed| {
            run_seed(options, seed, &totals).inspect_err(|_| totals.lock().failed_seeds.push(seed))
        })
    })?;
    Ok(totals.into_inner())
}

fn run_seed(options: &CampaignOptions, seed: u64, totals: &Mutex<CampaignReport>) -> Result<()> {
    let directory = options.work_directory.join(format!("seed-{seed}"));
    fs::create_dir_all(&options.work_directory)?;
    fs::create_dir(&directory).with_context(|| format!("cannot create {}", directory.display()))?;
    let mode = [Mode::Strict, Mode::Script, Mode::Checked][(seed % 3) as usize].get_name();
    let report_file = options.work_directory.join(format!("seed-{seed}.json"));
    let mut command = Command::new(std::env::current_exe()?);
    command.arg("run").arg(&options.workload).args(["--mode", &mode, "--seed", &seed.to_string()]);
    command.args(FAULT_ARGUMENTS.split_whitespace());
    if mode == Mode::Checked.get_name() {
        // The faults can leave contended writers too little time.
        command.arg("--overload-test");
    }
    if seed.is_multiple_of(2) {
        command.args(SMALL_CACHE_ARGUMENTS.split_whitespace());
    }
    command.arg("--work-dir").arg(&directory).arg("--report").arg(&report_file);
    command.arg("--history").arg(directory.join("history")).args(&options.run_arguments);
    let log_file = directory.join("run.log");
    fs::write(&log_file, format!("{command:?}\n"))?;
    let log = File::options().append(true).open(&log_file)?;
    let has_passed = command.stdout(log.try_clone()?).stderr(log).status()?.success();

    // A run that could not finish has no report.
    let report_bytes = fs::read(&report_file).unwrap_or_default();
    let report: serde_json::Value = serde_json::from_slice(&report_bytes).unwrap_or_default();
    let get_total = |name: &str| report["total"][name].as_u64().unwrap_or(0);
    let operation_count = report["operation_count"].as_u64().unwrap_or(0);
    let fault_count = report["faults"].as_array().map_or(0, Vec::len) as u64;
    let mut totals = totals.lock();
    totals.operation_count += operation_count;
    totals.process_fault_count += fault_count;
    totals.commit_count += get_total("acknowledged_write_count") + get_total("drained_write_count");
    totals.device_fault_count += get_total("device_fault_count");
    totals.message_fault_count += get_total("message_fault_count");
    let summary =
        format!("seed {seed} ({mode}): {operation_count} operations, {fault_count} faults");
    if has_passed {
        eprintln!("{summary}, passed");
        fs::remove_dir_all(&directory)?;
    } else {
        eprintln!("{summary}, FAILED: see {}", log_file.display());
        totals.failed_seeds.push(seed);
    }
    Ok(())
}
