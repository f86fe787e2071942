//! The `lazypage-stress` command. It prints a JSON report, and exits with 0 only if the run passed.

use std::process::ExitCode;

use clap::Parser;
use lazypage_sim::stress::{Options, run_stress};

fn main() -> anyhow::Result<ExitCode> {
    let report = run_stress(&Options::parse())?;
    println!("{}", serde_json::to_string_pretty(&report)?);
    Ok(if report.passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
