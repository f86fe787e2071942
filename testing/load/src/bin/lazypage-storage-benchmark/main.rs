//! Benchmarks of one shard with three replicas in one process, over an in-memory object store.
//!
//! Commits are the pages that plain SQLite writes for the workloads' transactions. `history`,
//! `soak` and `state` run on simulated time with the default settings, so that their byte and
//! request counts do not depend on the machine; durations that they print are real.
//!
//! ```text
//! cargo run --release --bin lazypage-storage-benchmark --features storage-benchmark -- history
//! ```

mod cpu;
mod harness;
mod history;
mod latency;
mod memory;
mod peak;
mod soak;
mod state;
mod trace;

use std::path::PathBuf;

use anyhow::Result;
use clap::{Parser, Subcommand};

#[derive(Parser)]
struct Arguments {
    /// Where SQLite files and write-ahead logs are written. Defaults to the temporary directory.
    #[arg(long, global = true)]
    work_directory: Option<PathBuf>,
    #[command(subcommand)]
    benchmark: Benchmark,
}

#[derive(Subcommand)]
enum Benchmark {
    /// The volume of sleeper.toml with 300 leases: summaries, leased reads and stored bytes. At
    /// scale 1 it needs 21 GB in the work directory and 20 GB of memory.
    History {
        /// Multiplies the row count and the commit count.
        #[arg(long, default_value_t = 1.0)]
        scale: f64,
    },
    /// The busiest of 24 shards under peak.toml: memory, log, layers and object requests over time.
    Soak {
        #[arg(long, default_value_t = 30)]
        minutes: u64,
    },
    /// The same shard: processor time per commit for reads, deltas, syncs and background work.
    Cpu {
        #[arg(long, default_value_t = 5)]
        minutes: u64,
    },
    /// Commit latency at 3,000 commits/s with real fsync, alternately with and without compaction.
    Latency {
        #[arg(long, default_value_t = 40)]
        seconds: u64,
    },
    /// Memory, checkpoints and throughput with many volumes and leases in one shard.
    State {
        #[arg(long, default_value_t = 60_000)]
        volume_count: u64,
        #[arg(long, default_value_t = 400_000)]
        lease_count: u64,
    },
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir_in(arguments.work_directory.unwrap_or(std::env::temp_dir()))?;
    let directory = directory.path();
    let simulated =
        tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build()?;
    match arguments.benchmark {
        Benchmark::History { scale } => {
            simulated.block_on(history::run_benchmark(directory, scale))
        }
        Benchmark::Soak { minutes } => simulated.block_on(soak::run_benchmark(directory, minutes)),
        Benchmark::Cpu { minutes } => simulated.block_on(cpu::run_benchmark(directory, minutes)),
        Benchmark::Latency { seconds } => latency::run_benchmark(directory, seconds),
        Benchmark::State { volume_count, lease_count } => {
            simulated.block_on(state::run_benchmark(volume_count, lease_count))
        }
    }
}
