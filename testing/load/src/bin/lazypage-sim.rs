//! The `lazypage-sim` command.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{Parser, Subcommand};
use lazypage_sim::campaign::{CampaignOptions, run_campaign};
use lazypage_sim::options::RunOptions;
use lazypage_sim::run::run_workload;
use lazypage_sim::worker::serve_commands;

/// Runs a fleet of simulated devices against a real lazypage cluster.
#[derive(Parser)]
#[command(name = "lazypage-sim", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Runs one workload, and exits with 0 only if it passed.
    Run(Box<RunOptions>),
    /// Checks a recorded history against the promises, and exits with 0 only if it keeps them.
    Check {
        /// The directory that `run --history` wrote.
        history: PathBuf,
    },
    /// Runs seeded workloads with random faults until enough have been injected.
    Campaign(CampaignOptions),
    /// Hosts devices for `run`.
    #[command(hide = true)]
    Worker,
}

/// Returns whether the checks passed.
fn run_command(command: Command) -> Result<bool> {
    match command {
        Command::Run(options) => {
            let report = run_workload(&options)?;
            print!("{}", report.format_table());
            if let Some(path) = &options.report {
                std::fs::write(path, serde_json::to_string_pretty(&report)? + "\n")
                    .with_context(|| format!("cannot write {}", path.display()))?;
            }
            Ok(report.passed)
        }
        Command::Check { history } => {
            let report = lazypage_history::check_history(&history)?;
            println!("{}", serde_json::to_string_pretty(&report)?);
            Ok(report.violation_count == 0)
        }
        Command::Campaign(options) => {
            let report = run_campaign(&options)?;
            println!("{}", serde_json::to_string_pretty(&report)?);
            Ok(report.failed_seeds.is_empty())
        }
        Command::Worker => serve_commands().map(|()| true),
    }
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    // Each awake device has a socket. If the limit stays too low, opening one reports that.
    let _ = rlimit::increase_nofile_limit(u64::MAX);
    match run_command(arguments.command) {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
