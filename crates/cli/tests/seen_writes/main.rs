//! P8 and P9 as a seeded property test: three devices, generated schemas and statements, on a
//! running cluster.
//!
//! - Each accepted `checked` write changes exactly the rows and values that it changed on its device.
//! - After each commit, the volume equals a serial run of the accepted writes in plain SQLite.
//! - Each write is committed once, or was reported as refused.
//!
//! `LAZYPAGE_FIRST_SEED` and `LAZYPAGE_SEED_COUNT` select the seeds.

#[path = "../client/link.rs"]
#[allow(dead_code, reason = "shared with the client's tests")]
mod link;
#[path = "../client/support.rs"]
#[allow(dead_code, reason = "shared with the client's tests")]
mod support;

mod audit;
mod content;
mod devices;
mod schema;
mod statements;

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use lazypage_cluster::ClusterOptions;
use rand::{SeedableRng, rngs::StdRng};

use audit::Coverage;
use support::{Volume, start_cluster};

const THREAD_COUNT: usize = 8;

fn read_variable(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().unwrap())
}

#[test]
fn accepted_writes_equal_their_local_runs_and_a_serial_run() {
    let first_seed = read_variable("LAZYPAGE_FIRST_SEED", 0);
    let seeds = first_seed..first_seed + read_variable("LAZYPAGE_SEED_COUNT", 32);
    let cluster = start_cluster(ClusterOptions::for_tests());
    let (next_seed, results) =
        (AtomicU64::new(first_seed), Mutex::new((Coverage::default(), vec![])));
    let run_seed = |seed| {
        let mut random = StdRng::seed_from_u64(seed);
        let schema = schema::generate_schema(&mut random);
        let volume = Volume::create_on(cluster.clone(), &schema.render_for_device());
        let history = devices::run_devices(&volume, &mut random);
        audit::audit_history(&volume, &schema, &history)
    };
    std::thread::scope(|scope| {
        for _ in 0..THREAD_COUNT {
            scope.spawn(|| {
                let next_seeds = std::iter::repeat_with(|| next_seed.fetch_add(1, Relaxed));
                for seed in next_seeds.take_while(|seed| seeds.contains(seed)) {
                    match catch_unwind(AssertUnwindSafe(|| run_seed(seed))) {
                        Ok(coverage) => results.lock().unwrap().0.add_coverage(&coverage),
                        Err(_) => {
                            eprintln!("seed {seed} failed");
                            results.lock().unwrap().1.push(seed);
                        }
                    }
                }
            });
        }
    });
    let (coverage, failed_seeds) = results.into_inner().unwrap();
    eprintln!("{coverage:#?}");
    assert!(failed_seeds.is_empty(), "these seeds failed: {failed_seeds:?}");
    if seeds.count() >= 32 {
        coverage.assert_complete();
    }
}
