//! A seeded simulation of devices, nodes, consensus, placement and shards under faults.
//!
//! The real code runs on one thread at a time, with a simulated clock, network, disks and object
//! storage. Each seed runs in its own process, whose only source of randomness is the seed, so a
//! failing seed reproduces with the same binary. A violation is a panic.

#![recursion_limit = "256"]

mod backlog_workload;
mod clock;
mod device;
mod entropy;
mod faults;
mod keys;
mod node;
mod operations;
mod page_workload;
mod recorder;
mod run;
mod scheduler;
mod sql_workload;
mod world;

use std::collections::BTreeMap;
use std::process::{Command, ExitCode};
use std::sync::atomic::{AtomicU64, Ordering};

use clap::{Parser, ValueEnum};
use parking_lot::Mutex;

use crate::faults::FaultModel;
use crate::run::WorkloadKind;

/// A seed takes seconds of CPU time, or minutes with tiny caches. One that takes this many is in a
/// loop, and is killed. Unlike elapsed time, that does not depend on the machine's load.
const SEED_CPU_LIMIT_S: libc::rlim_t = 300;
/// A seed that takes this long is in a deadlock, and is killed by `SIGALRM`.
const SEED_TIMEOUT_S: u32 = 1800;

/// Runs lazypage's clients and servers under simulated faults, and checks its promises.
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
    /// What the clients do. By default, each seed draws a workload.
    #[arg(long)]
    workload: Option<WorkloadKind>,
    /// Puts the nodes in three or four zones, and also injects faults of a whole zone.
    #[arg(long = "zones")]
    has_zones: bool,
    /// Makes the leaders offload every prefetch to a follower, as only a loaded leader does.
    #[arg(long = "force-offload")]
    forces_offload: bool,
}

fn main() -> ExitCode {
    if std::env::args_os().nth(1).is_some_and(|it| it == lazypage_node::WORKER_COMMAND) {
        clock::remove_cpu_limits();
        let Err(_) = lazypage_node::run_sql_worker();
        return ExitCode::FAILURE;
    }
    let arguments = Arguments::parse();
    match arguments.seed {
        Some(seed) => run_seed(seed, &arguments),
        None => run_seeds(&arguments),
    }
}

/// Prints one `name value` line per counter.
fn run_seed(seed: u64, arguments: &Arguments) -> ExitCode {
    let &Arguments { workload, fault_model, has_zones, forces_offload, .. } = arguments;
    // SAFETY: the call only sets a timer of this process.
    unsafe { libc::alarm(SEED_TIMEOUT_S) };
    let cpu_limit = libc::rlimit { rlim_cur: SEED_CPU_LIMIT_S, rlim_max: SEED_CPU_LIMIT_S };
    // SAFETY: the call only reads `cpu_limit`.
    unsafe { libc::setrlimit(libc::RLIMIT_CPU, &cpu_limit) };
    initialize_logging();
    let temporary_directory = tempfile::tempdir().expect("a temporary directory");
    let directory = temporary_directory.path().to_owned();
    // Temporary names follow the simulated clock, so they would collide with those of other runs,
    // and `tempfile` then consumes the seed's randomness.
    // SAFETY: no other thread exists yet.
    unsafe { std::env::set_var("TMPDIR", &directory) };
    keys::create_token_key(&directory);
    entropy::set_seed(seed);
    // Tokio would otherwise catch the panic of a background task.
    let (report_panic, removed_directory) = (std::panic::take_hook(), directory.clone());
    std::panic::set_hook(Box::new(move |info| {
        report_panic(info);
        let _ = std::fs::remove_dir_all(&removed_directory);
        std::process::exit(1);
    }));
    let counters = std::thread::Builder::new().stack_size(16 << 20).spawn(move || {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        // Only SQL workers need I/O.
        builder.enable_all().start_paused(true).on_thread_unpark(clock::follow_runtime_clock);
        let runtime = builder.build().expect("a runtime");
        let counters = runtime.block_on(async {
            clock::start_clock();
            run::run_simulation(directory, workload, fault_model, has_zones, forces_offload).await
        });
        std::mem::forget(runtime);
        counters
    });
    for (name, value) in counters.expect("a new thread").join().expect("a panic exits the process")
    {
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
        write!(writer, "{:8.3}", clock::get_elapsed_time().as_secs_f64())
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
            if let Some(workload) = arguments.workload.and_then(|it| it.to_possible_value()) {
                command.args(["--workload", workload.get_name()]);
            }
            command.args(arguments.has_zones.then_some("--zones"));
            command.args(arguments.forces_offload.then_some("--force-offload"));
            let output = command.output().expect("a child process");
            if !output.status.success() {
                failure_count.fetch_add(1, Ordering::Relaxed);
                let message = String::from_utf8_lossy(&output.stderr);
                let lines: Vec<_> = message.trim().lines().take(2).collect();
                println!("--seed {seed} failed ({}): {:.600}", output.status, lines.join(" "));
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
