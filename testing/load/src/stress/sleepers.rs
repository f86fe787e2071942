//! Devices that sync once and then keep reading that snapshot, which only their lease retains (P6).

use std::time::{Duration, Instant};

use lazypage_client::{Replica, Result};
use rand::{Rng, rngs::StdRng, seq::IndexedRandom};

use crate::driver::{DeviceDriver, DriverOptions};
use crate::stress::{device::LOAD_TIMEOUT, run::Context};

const SLEEPER_COUNT: usize = 24;
/// So small that nearly every read reaches a node.
const CACHE_BYTES: u64 = 8 << 10;
const READS_PER_STEP: u32 = 4;
const STEP_INTERVAL: Duration = Duration::from_millis(20);
const WAKE_PROBABILITY: f64 = 0.1;

pub fn run_sleepers(
    context: &Context,
    volume: &str,
    mut random: StdRng,
    end: Instant,
) -> anyhow::Result<()> {
    let client = context.create_client()?.with_timeout(LOAD_TIMEOUT);
    let open_sleeper = |_| {
        let options =
            DriverOptions { volume, cache_bytes: Some(CACHE_BYTES), ..Default::default() };
        DeviceDriver::open_replica(&client, &context.recorder, options).map(|driver| driver.replica)
    };
    let sleepers: Vec<_> = (0..SLEEPER_COUNT).map(open_sleeper).collect::<Result<_>>()?;
    while Instant::now() < end {
        let sleeper = sleepers.choose(&mut random).expect("there are sleepers");
        match run_step(sleeper, &mut random) {
            Ok(()) => context.increment_count("sleeper_reads"),
            Err(error) if error.kind.is_transient() => {}
            Err(error) => context.add_violation(format!("a sleeper of {volume}: {error}")),
        }
        std::thread::sleep(STEP_INTERVAL);
    }
    Ok(())
}

fn run_step(sleeper: &Replica, random: &mut StdRng) -> Result<()> {
    if random.random_bool(WAKE_PROBABILITY) {
        sleeper.sync()?;
    }
    let mut transaction = sleeper.begin_pages()?;
    let page_count = transaction.get_page_count();
    for _ in 0..READS_PER_STEP.min(page_count) {
        transaction.read_page(random.random_range(0..page_count))?;
    }
    Ok(())
}
