//! Benchmarks of layers over an in-memory object store.
//!
//! ```text
//! cargo run --release -p lazypage-layers --example layers_benchmark -- deltas
//! cargo run --release -p lazypage-layers --example layers_benchmark -- large [PAGES] [COMMITS]
//! cargo run --release -p lazypage-layers --example layers_benchmark -- fleet [VOLUMES] [COMMITS_PER_SECOND]
//! cargo run --release -p lazypage-layers --example layers_benchmark -- retention [JOBS] [COMMITS_PER_MINUTE]
//! ```
//!
//! `large` needs about 2 KB of memory a page: 15 GB at its default of 5 million pages.

mod deltas;
mod fleet;
mod jobs;
mod large;
mod pages;
mod retention;
#[path = "../../tests/support/mod.rs"]
mod support;

#[tokio::main(worker_threads = 4)]
async fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let parse_count = |index: usize, default: u32| {
        arguments.get(index).map_or(default, |text| text.parse().expect("a count"))
    };
    match arguments.first().map(String::as_str) {
        Some("deltas") => deltas::run_benchmark().await,
        Some("large") => {
            large::run_benchmark(parse_count(1, 5_000_000), parse_count(2, 500_000)).await
        }
        Some("fleet") => fleet::run_benchmark(parse_count(1, 400), parse_count(2, 200)).await,
        Some("retention") => {
            retention::run_benchmark(parse_count(1, 100_000), parse_count(2, 2)).await
        }
        _ => {
            eprintln!("usage: layers_benchmark deltas|large|fleet|retention");
            std::process::exit(2);
        }
    }
}
