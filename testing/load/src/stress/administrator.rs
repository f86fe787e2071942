//! Collects garbage without a break, reads old and named snapshots and summaries, and restores the
//! volume.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use lazypage_client::{ErrorKind, Lsn, Result, admin::Admin};
use rand::{Rng, rngs::StdRng};

use crate::stress::{device::LOAD_TIMEOUT, run::Context};

const STEP_INTERVAL: Duration = Duration::from_millis(20);
const MAX_NAMED_SNAPSHOT_COUNT: usize = 4;

pub fn run_administrator(
    context: &Context,
    volume: &str,
    may_restore: bool,
    mut random: StdRng,
    end: Instant,
) -> anyhow::Result<()> {
    let admin = context.create_client()?.with_timeout(LOAD_TIMEOUT).get_admin();
    let mut named_snapshots = VecDeque::new();
    while Instant::now() < end {
        use ErrorKind::*;
        let result = match random.random_range(0..40) {
            0 => rotate_named_snapshots(&admin, volume, &mut named_snapshots),
            1..8 if !named_snapshots.is_empty() => {
                let (name, lsn) = &named_snapshots[random.random_range(0..named_snapshots.len())];
                read_snapshot(&admin, volume, *lsn, &mut random)
                    .map(|()| "named_snapshot_reads")
                    .inspect_err(|error| {
                        if error.kind == SnapshotExpired {
                            context.add_violation(format!("snapshot {name} of {volume}: {error}"));
                        }
                    })
            }
            _ => run_step(&admin, volume, may_restore, &mut random),
        };
        match result {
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
        _ => read_snapshot(admin, volume, recent_lsn, random).map(|()| "old_snapshot_reads"),
    }
}

fn read_snapshot(admin: &Admin, volume: &str, lsn: Lsn, random: &mut StdRng) -> Result<()> {
    let snapshot = admin.get_snapshot_info(volume, Some(lsn))?;
    let start = random.random_range(0..=snapshot.page_count);
    let indexes = start..snapshot.page_count.min(start + 16);
    admin.read_page_range(volume, &snapshot, indexes).map(drop)
}

/// Names the head, and deletes the oldest of `named_snapshots` if there are too many.
fn rotate_named_snapshots(
    admin: &Admin,
    volume: &str,
    named_snapshots: &mut VecDeque<(String, Lsn)>,
) -> Result<&'static str> {
    let name = format!("snapshot-{:016x}", rand::random::<u64>());
    let lsn = admin.create_snapshot(volume, &name, None)?.lsn;
    named_snapshots.push_back((name, lsn));
    if named_snapshots.len() > MAX_NAMED_SNAPSHOT_COUNT
        && let Some((name, _)) = named_snapshots.pop_front()
    {
        admin.delete_snapshot(volume, &name)?;
    }
    Ok("named_snapshots")
}
