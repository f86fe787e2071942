//! Raw pages: the history checker knows every byte of every snapshot.

use std::time::Duration;

use lazypage_client::{PageTransaction, Replica, Result};
use rand::{Rng, rngs::StdRng};

use crate::stress::{
    device::{Device, Workload, open_new_replica},
    run::Context,
};

const MAX_PAGE_COUNT: u32 = 400;
/// Most accesses go to these first pages, so that cached versions are superseded.
const HOT_PAGE_COUNT: u32 = 24;
/// Enough incompressible bytes for a commit to be staged in chunks.
const STAGED_BYTES: usize = 150 << 10;
/// Longer than the retention of the run's own cluster.
const LONG_READ_PAUSE: Duration = Duration::from_millis(2500);

pub struct Pages;

fn draw_index(random: &mut StdRng, page_count: u32) -> u32 {
    let end = if random.random_bool(0.6) { page_count.min(HOT_PAGE_COUNT) } else { page_count };
    random.random_range(0..end)
}

fn read_pages(transaction: &mut PageTransaction, random: &mut StdRng) -> Result<()> {
    let page_count = transaction.get_page_count();
    for _ in 0..random.random_range(1..12).min(page_count) {
        transaction.read_page(draw_index(random, page_count))?;
    }
    Ok(())
}

/// Writes zeros, random bytes, or a small edit that travels as a delta.
fn write_page(transaction: &mut PageTransaction, random: &mut StdRng) -> Result<()> {
    let index = draw_index(random, MAX_PAGE_COUNT);
    let mut page = vec![0; transaction.get_page_size()];
    match random.random_range(0..10) {
        0 => {}
        4.. if index < transaction.get_page_count() => {
            transaction.read_page_into(index, &mut page)?;
            let offset = random.random_range(0..page.len() - 8);
            random.fill(&mut page[offset..][..8]);
        }
        _ => random.fill(&mut page[..]),
    }
    transaction.write_page(index, &page)
}

fn change_pages(transaction: &mut PageTransaction, random: &mut StdRng) -> Result<()> {
    match random.random_range(0..40) {
        0..3 => transaction.set_page_count(random.random_range(0..MAX_PAGE_COUNT)),
        3 => {
            let mut page = vec![0; transaction.get_page_size()];
            let first_index = random.random_range(0..100);
            for index in (first_index..).take(STAGED_BYTES / page.len()) {
                random.fill(&mut page[..]);
                transaction.write_page(index, &page)?;
            }
        }
        _ => {}
    }
    (0..random.random_range(0..5)).try_for_each(|_| write_page(transaction, random))
}

impl Workload for Pages {
    fn prepare_volume(&self, _: &Context, _: &str) -> anyhow::Result<()> {
        Ok(())
    }

    fn run_step(&self, device: &mut Device) -> Result<()> {
        let mut transaction = device.driver.replica.begin_pages()?;
        match device.random.random_range(0..400) {
            0 if device.has_lease() => {
                // Only the transaction's hold keeps the lease of its snapshot from being released.
                device.context.increment_count("long_reads");
                (0..3).try_for_each(|_| device.sync_replica())?;
                std::thread::sleep(LONG_READ_PAUSE);
                (0..transaction.get_page_count())
                    .try_for_each(|index| transaction.read_page(index).map(drop))
            }
            0..200 => read_pages(&mut transaction, &mut device.random),
            _ => {
                change_pages(&mut transaction, &mut device.random)?;
                let write = transaction.submit(&device.draw_write_options());
                device.track_write(None, write)
            }
        }
    }

    fn check_read(&self, replica: &Replica, random: &mut StdRng) -> Result<()> {
        read_pages(&mut replica.begin_pages()?, random)
    }

    fn permits_restore(&self) -> bool {
        true
    }

    fn check_volume(&self, context: &Context, volume: &str) -> anyhow::Result<Vec<i64>> {
        let mut transaction = open_new_replica(context, volume)?.begin_pages()?;
        (0..transaction.get_page_count())
            .try_for_each(|index| transaction.read_page(index).map(drop))?;
        Ok(Vec::new())
    }
}
