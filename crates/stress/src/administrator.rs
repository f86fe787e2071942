//! Collects garbage without a break, reads old snapshots and summaries, and restores the volume.

use std::time::{Duration, Instant};

use lazypage_client::{ErrorKind, Result, admin::Admin};
use rand::{Rng, rngs::StdRng};

use crate::{device::LOAD_TIMEOUT, run::Context};

const STEP_INTERVAL: Duration = Duration::from_millis(20);

pub fn run_administrator(
    context: &Context,
    volume: &str,
    may_restore: bool,
    mut random: StdRng,
    end: Instant,
) -> anyhow::Result<()> {
    let admin = context.create_client()?.with_timeout(LOAD_TIMEOUT).get_admin();
    while Instant::now() < end {
        use ErrorKind::*;
        match run_step(&admin, volume, may_restore, &mut random) {
            Ok(name) => context.increment_count(name),
            Err(error)
                if matches!(
                    error.kind,
                    Unavailable | Overloaded | SnapshotExpired | StaleSnapshot
                ) => {}
            Err(error) => context.add_violation(format!("administrator of {volume}: {error}")),
        }
        std::thread::sleep(STEP_INTERVAL);
    }
    Ok(())
}

/// Returns the name of the operation. The history checker verifies its reply.
fn run_step(
    admin: &Admin,
    volume: &str,
    may_restore: bool,
    random: &mut StdRng,
) -> Result<&'static str> {
    let head_lsn = admin.get_volume_info(volume)?.head.id.lsn;
    let recent_lsn = head_lsn.saturating_sub(random.random_range(0..50));
    match random.random_range(0..20) {
        0..3 => admin.collect_garbage(volume).map(|_| "garbage_collections"),
        3 if may_restore => {
            admin.restore_volume(volume, recent_lsn, head_lsn, None).map(|_| "volume_restores")
        }
        3..12 => {
            let distance = recent_lsn >> random.random_range(0..10);
            let since = recent_lsn - random.random_range(0..=distance);
            admin.get_changes(volume, since, Some(recent_lsn)).map(|_| "summaries")
        }
        _ => {
            let snapshot = admin.get_snapshot_info(volume, Some(recent_lsn))?;
            let start = random.random_range(0..=snapshot.page_count);
            let indexes = start..snapshot.page_count.min(start + 16);
            admin.read_page_range(volume, &snapshot, indexes).map(|_| "old_snapshot_reads")
        }
    }
}
