//! The traffic of `peak.toml` on one of 24 shards: the one that also holds the hot volume.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
    path::Path,
    time::Duration,
};

use anyhow::Result;
use lazypage_core::LeaseId;
use lazypage_shard::{Pending, Shard};
use lazypage_sim::plan::Plan;
use rand::Rng;

use crate::{
    harness::VolumeWriter,
    trace::{PageBatch, TracedDatabase, load_plan},
};

const SHARD_COUNT: usize = 24;
/// The hot volume is cut from 20 GB to 0.8 GB. A smaller volume is rewritten more often.
const HOT_ROW_COUNT: u64 = 500_000;

pub fn load_peak_plan() -> Result<Plan> {
    let mut plan = load_plan("peak")?;
    plan.databases[0].row_count = HOT_ROW_COUNT;
    Ok(plan)
}

/// A commit, after which its device takes a new lease and releases its previous one.
#[derive(Clone)]
pub struct Event {
    pub time: Duration,
    pub database_index: usize,
    pub batch: PageBatch,
    pub device: usize,
    pub commit_number: u64,
}

pub struct Traffic<'a> {
    plan: &'a Plan,
    pub databases: BTreeMap<usize, TracedDatabase<'a>>,
    /// The time, device and number of each device's next commit.
    schedule: BinaryHeap<Reverse<(Duration, usize, u64)>>,
}

impl<'a> Traffic<'a> {
    pub fn generate_databases(plan: &'a Plan, directory: &Path) -> Result<Self> {
        let mut databases = BTreeMap::new();
        for index in (0..plan.databases.len()).step_by(SHARD_COUNT) {
            databases.insert(index, TracedDatabase::generate_file(plan, index, directory)?);
        }
        let mut schedule = BinaryHeap::new();
        for (index, device) in plan.devices.iter().enumerate() {
            if databases.contains_key(&device.database_index) {
                let [earliest_s, latest_s] = plan.get_device_group(device).first_wake_s;
                let time = Duration::from_secs_f64(rand::rng().random_range(earliest_s..latest_s));
                schedule.push(Reverse((time, index, 0)));
            }
        }
        Ok(Self { plan, databases, schedule })
    }

    /// Runs the next transaction. A periodic device commits twice in a wake, one second apart.
    pub fn generate_event(&mut self) -> Result<Event> {
        let Reverse((time, device, commit_number)) = self.schedule.pop().expect("a device");
        let device_plan = &self.plan.devices[device];
        let group = self.plan.get_device_group(device_plan);
        let delay_s = match (group.rate_per_s, group.wake_period_s) {
            (Some(rate_per_s), _) => 1.0 / rate_per_s,
            (None, Some(period_s)) if commit_number % 2 == 1 => period_s - 1.0,
            _ => 1.0,
        };
        self.schedule.push(Reverse((
            time + Duration::from_secs_f64(delay_s),
            device,
            commit_number + 1,
        )));
        let database_index = device_plan.database_index;
        let database = self.databases.get_mut(&database_index).expect("a database of the shard");
        let batch = database.run_transaction(device_plan.device_index)?;
        Ok(Event { time, database_index, batch, device, commit_number })
    }
}

impl Event {
    /// Enqueues the commit and the lease. The result is that of the commit.
    pub fn propose_commands(self, shard: &Shard, writer: &mut VolumeWriter) -> Result<Pending<()>> {
        let commit = writer.propose_commit(shard, self.batch)?;
        let lease_id = (self.device as LeaseId) << 32 | (self.commit_number + 1);
        let device = format!("tablet-{}", self.device);
        drop(shard.take_lease(writer.id, &device, lease_id, vec![lease_id - 1]));
        Ok(commit)
    }
}
