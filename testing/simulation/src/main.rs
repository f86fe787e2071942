//! A seeded simulation of consensus, placement and shards under faults.
//!
//! The real code runs on one thread with a simulated clock, network, disks and object storage.
//! Each seed runs in its own process, whose only source of randomness is the seed, so a failing
//! seed reproduces with the same binary. A violation is a panic.

#![recursion_limit = "256"]

mod client;
mod entropy;
mod faults;
mod model;
mod node;
mod world;

use std::collections::BTreeMap;
use std::process::{Command, ExitCode};
use std::sync::atomic::{AtomicU64, Ordering};

use clap::{Parser, ValueEnum};
use parking_lot::Mutex;

use crate::faults::FaultModel;

static START_TIME: std::sync::OnceLock<tokio::time::Instant> = std::sync::OnceLock::new();

/// Runs lazypage's replication and storage logic under simulated faults, and checks its promises.
#[derive(Parser)]
struct Arguments {
    /// Runs one seed in this process. Set RUST_LOG=info to see its events.
    #[arg(long, conflicts_with_all = ["seed_count", "first_seed"])]
    seed: Option<u64>,
    /// The number of seeds to run.
    #[arg(long, default_value_t = 100)]
    seed_count: u64,
    /// The first seed to run.
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// The number of seeds to run at once. By default, the number of cores.
    #[arg(long)]
    jobs: Option<std::num::NonZeroUsize>,
    /// When a disk may go bad. By default, each seed draws a model.
    #[arg(long)]
    fault_model: Option<FaultModel>,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    match arguments.seed {
        Some(seed) => run_seed(seed, arguments.fault_model),
        None => run_seeds(&arguments),
    }
}

/// Prints one `name value` line per counter.
fn run_seed(seed: u64, fault_model: Option<FaultModel>) -> ExitCode {
    initialize_logging();
    entropy::set_seed(seed);
    // Tokio would otherwise catch the panic of a background task.
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |info| {
        report_panic(info);
        std::process::exit(1);
    }));
    let counters = std::thread::spawn(move || {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_time().start_paused(true).build().expect("runtime");
        let counters = runtime.block_on(async {
            START_TIME.get_or_init(tokio::time::Instant::now);
            world::run_world(fault_model).await
        });
        std::mem::forget(runtime);
        counters
    });
    for (name, value) in counters.join().expect("a panic exits the process") {
        println!("{name} {value}");
    }
    ExitCode::SUCCESS
}

/// Logs with the simulated time. It creates no hash map on the simulation's thread, since that
/// would consume randomness and change the run.
fn initialize_logging() {
    use tracing_subscriber::fmt::{self, format::Writer};
    use tracing_subscriber::{filter::Targets, prelude::*};

    fn format_time(writer: &mut Writer<'_>) -> std::fmt::Result {
        let start_time = *START_TIME.get().ok_or(std::fmt::Error)?;
        write!(writer, "{:8.3}", start_time.elapsed().as_secs_f64())
    }
    let filter = std::env::var("RUST_LOG").ok().and_then(|text| text.parse::<Targets>().ok());
    let layer = fmt::layer().with_timer(format_time as fn(&mut Writer<'_>) -> _).with_ansi(false);
    tracing_subscriber::registry()
        .with(filter.unwrap_or_default())
        .with(layer.with_writer(std::io::stderr))
        .init();
}

fn run_seeds(arguments: &Arguments) -> ExitCode {
    let program = std::env::current_exe().expect("the path of this program");
    let job_count = arguments.jobs.or(std::thread::available_parallelism().ok());
    let (started_count, failure_count) = (AtomicU64::new(0), AtomicU64::new(0));
    let totals = Mutex::new(BTreeMap::<String, u64>::new());
    let run_worker = || {
        while let offset = started_count.fetch_add(1, Ordering::Relaxed)
            && offset < arguments.seed_count
        {
            let seed = arguments.first_seed.wrapping_add(offset).to_string();
            let mut command = Command::new(&program);
            command.args(["--seed", &seed]).env("RUST_BACKTRACE", "0").env_remove("RUST_LOG");
            if let Some(model) = arguments.fault_model.and_then(|it| it.to_possible_value()) {
                command.args(["--fault-model", model.get_name()]);
            }
            let output = command.output().expect("a child process");
            if !output.status.success() {
                failure_count.fetch_add(1, Ordering::Relaxed);
                let message = String::from_utf8_lossy(&output.stderr);
                let lines: Vec<_> = message.trim().lines().take(2).collect();
                println!("--seed {seed} failed: {}", lines.join(" "));
            }
            for line in String::from_utf8_lossy(&output.stdout).lines() {
                if let Some((name, value)) = line.split_once(' ')
                    && name != world::HISTORY_HASH
                {
                    *totals.lock().entry(name.into()).or_default() += value.parse().unwrap_or(0);
                }
            }
        }
    };
    std::thread::scope(|scope| {
        (0..job_count.map_or(1, usize::from)).for_each(|_| _ = scope.spawn(run_worker));
    });
    for (name, value) in totals.into_inner() {
        println!("{name} {value}");
    }
    let failure_count = failure_count.into_inner();
    println!("{failure_count} of {} seeds failed", arguments.seed_count);
    if failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
