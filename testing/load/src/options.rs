//! The options of `lazypage-sim run`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::{ArgGroup, Args, ValueEnum};
use serde::{Deserialize, Serialize};

use crate::plan::Plan;
use crate::workload::Workload;

/// How devices write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
pub enum Mode {
    Strict,
    Checked,
    Script,
}

impl Mode {
    /// Returns the name on the command line.
    pub fn get_name(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

/// What `lazypage-sim run` does.
#[derive(Clone, Debug, Args, Serialize, Deserialize)]
pub struct RunOptions {
    /// The workload file.
    pub workload: PathBuf,
    /// Multiplies the number of devices and databases, and the data.
    #[arg(long, default_value_t = 1.0)]
    pub scale: f64,
    /// The write mode of all devices.
    #[arg(long, value_enum, default_value_t = Mode::Script)]
    pub mode: Mode,
    /// Where to write the JSON report.
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    /// Where to write the time and volume of each acknowledged commit, as CSV.
    #[arg(long = "commit-times", value_name = "FILE")]
    pub commit_times_file: Option<PathBuf>,
    /// Where to write the start time, group and latencies of each wake, as CSV.
    #[arg(long = "wake-times", value_name = "FILE")]
    pub wake_times_file: Option<PathBuf>,
    /// Holds the cluster, its logs and temporary files. By default, a temporary directory.
    #[arg(long = "work-dir", value_name = "DIR")]
    pub work_directory: Option<PathBuf>,
    /// The client configuration, with an admin token, of a running cluster to use.
    #[arg(long, value_name = "FILE")]
    pub config: Option<PathBuf>,
    /// Devices per worker process. By default they are spread over one process per core.
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    pub devices_per_process: Option<u32>,
    /// Records every request, reply and page read into this directory, and checks the record.
    #[arg(long = "history", value_name = "DIR", conflicts_with_all = ["rendezvous", "reuse_databases"])]
    pub history_directory: Option<PathBuf>,
    #[command(flatten, next_help_heading = "Variations of the workload")]
    pub variations: Variations,
    #[command(flatten, next_help_heading = "Setup")]
    pub setup: SetupOptions,
    #[command(flatten, next_help_heading = "Several machines")]
    pub machines: MachineOptions,
}

/// Changes to the workload or the cluster's defaults. The report lists those in use.
#[derive(Clone, Debug, Default, Args, Serialize, Deserialize)]
#[command(group = ArgGroup::new("zone_fault").requires("zone_count").conflicts_with("config"))]
pub struct Variations {
    /// Replaces the workload's seed.
    #[arg(long)]
    pub seed: Option<u64>,
    /// Replaces the workload's duration_s.
    #[arg(long)]
    pub duration_s: Option<f64>,
    /// Replaces the workload's drain_s.
    #[arg(long)]
    pub drain_s: Option<f64>,
    /// This device group writes in script mode, whatever --mode says. May be repeated.
    #[arg(long = "script-group", value_name = "NAME")]
    pub script_groups: Vec<String>,
    /// The devices of this group have no valid first-flight key, as after a sleep of more than five
    /// days, so each wake begins with a whole handshake. May be repeated.
    #[arg(long = "keyless-group", value_name = "NAME")]
    pub keyless_groups: Vec<String>,
    /// A stale strict write waits a random time, up to a bound that doubles until this limit, in
    /// place of a reservation. It is slower and unfair, and only for comparison
    /// (journal/decisions/hot-volume.md).
    #[arg(long, value_name = "MS")]
    pub max_backoff_ms: Option<u32>,
    /// A wake's sync ends before its first read is issued. By default they share one exchange,
    /// which saves a cold device a round trip (journal/decisions/wake-round-trips.md).
    #[arg(long)]
    pub separate_sync: bool,
    /// A read returns only once its pages have arrived, as with `EarlyRows::Never`. It is slower,
    /// and only for comparison (journal/decisions/early-rows.md).
    #[arg(long)]
    pub pages_first: bool,
    /// The read of one row of a list does not fetch the other rows. It is slower, and only for
    /// comparison (journal/decisions/read-prediction.md).
    #[arg(long)]
    pub no_read_prediction: bool,
    /// This share of the devices keeps its replica in a directory, and starts a new client and opens
    /// the replica at each wake. The others stay in memory, as a suspended application does.
    /// [default: 5, or 0 with --resident-percent]
    #[arg(long, value_name = "PERCENT", conflicts_with = "resident_percent")]
    pub on_disk_percent: Option<f64>,
    /// Multiplies rate_per_s, and divides first_wake_s and wake_period_s.
    #[arg(long, value_name = "FACTOR")]
    pub load_multiplier: Option<f64>,
    /// The rate of first wakes rises linearly over first_wake_s, from 0 to twice its mean, so that
    /// one run shows the highest load that the cluster serves.
    #[arg(long)]
    pub ramp: bool,
    /// Warm devices also hold this share of their database's pages.
    #[arg(long, value_name = "PERCENT")]
    pub resident_percent: Option<f64>,
    /// Restarts the nodes with empty caches before the load.
    #[arg(long, conflicts_with = "config")]
    pub cold_caches: bool,
    /// Adds this delay to each object storage request of the nodes, after the setup.
    #[arg(long, value_name = "MS", conflicts_with = "config")]
    pub object_storage_delay_ms: Option<u64>,
    /// Sets a key of the nodes' [tuning] table, such as retention=1s. May be repeated.
    #[arg(long, value_name = "KEY=VALUE", conflicts_with = "config")]
    pub tuning: Vec<String>,
    /// The number of nodes, and of stores. [default: 3]
    #[arg(long = "nodes", value_name = "COUNT", conflicts_with = "config")]
    pub node_count: Option<usize>,
    /// The number of shards.
    #[arg(long = "shards", value_name = "COUNT", conflicts_with = "config")]
    pub shard_count: Option<u32>,
    /// The number of zones, at least 3. Machine N is in zone N % COUNT.
    #[arg(long = "zones", value_name = "COUNT", conflicts_with = "config")]
    pub zone_count: Option<std::num::NonZeroU64>,
    /// Kills the nodes and stores in the zone of the first database's leader at this time.
    #[arg(long, value_name = "SECONDS", group = "zone_fault")]
    pub kill_zone_at_s: Option<f64>,
    /// Pauses those processes at this time, so that they neither answer nor refuse connections.
    #[arg(long, value_name = "SECONDS", group = "zone_fault")]
    pub pause_zone_at_s: Option<f64>,
    /// The zone returns after this long. By default, it returns at the end of the load.
    #[arg(long, value_name = "SECONDS", requires = "zone_fault")]
    pub zone_outage_s: Option<f64>,
    /// Kills the node that leads the first database at this time, for the rest of the load.
    #[arg(long, value_name = "SECONDS", conflicts_with = "config")]
    pub kill_primary_at_s: Option<f64>,
    /// Injects seeded random faults into nodes and stores, at this mean interval.
    #[arg(long, value_name = "SECONDS", conflicts_with = "config")]
    pub process_fault_interval_s: Option<f64>,
    /// Kills each device, restores it from a backup or clones it, at this mean interval.
    #[arg(long, value_name = "SECONDS")]
    pub device_fault_interval_s: Option<f64>,
    /// Loses, delays or duplicates this share of the devices' requests and replies.
    #[arg(long, value_name = "PERCENT")]
    pub message_fault_percent: Option<f64>,
    /// Asks for garbage collection of one database after another throughout the load.
    #[arg(long)]
    pub constant_gc: bool,
    /// Runs the invariants on a new replica that fetches pages as needed, and omits the export and
    /// integrity_check, which read every page.
    #[arg(long)]
    pub skip_integrity_check: bool,
    /// Unresolved writes do not fail the run, since the load exceeds the cluster's capacity.
    #[arg(long)]
    pub overload_test: bool,
}

/// Where the setup keeps its files.
#[derive(Clone, Debug, Default, Args, Serialize, Deserialize)]
pub struct SetupOptions {
    /// Holds generated and exported databases while they are in use. By default, the work directory.
    #[arg(long = "scratch-dir", value_name = "DIR")]
    pub scratch_directory: Option<PathBuf>,
    /// Keeps generated databases of at least 1,000,000 rows here, for later runs.
    #[arg(long = "cache-dir", value_name = "DIR")]
    pub cache_directory: Option<PathBuf>,
    /// Keeps the databases after the run, and continues on those that an earlier run kept in the
    /// same work directory. The backlog and the devices are new in each run.
    #[arg(long, requires = "work_directory")]
    pub reuse_databases: bool,
    /// The lazypage program. By default, the one beside this program.
    #[arg(long, value_name = "FILE")]
    pub lazypage_binary: Option<PathBuf>,
}

/// The same command runs on every machine, with another index.
#[derive(Clone, Debug, Args, Serialize, Deserialize)]
pub struct MachineOptions {
    /// The number of machines that share the databases and devices.
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    pub machine_count: usize,
    /// This machine's index, from 0.
    #[arg(long, value_name = "INDEX", default_value_t = 0)]
    pub machine_index: usize,
    /// The address on which machine 0 listens for the others.
    #[arg(long, value_name = "HOST:PORT", requires = "config")]
    pub rendezvous: Option<String>,
    /// Starts the load no earlier than this time, so that faults and profiles can be scheduled.
    #[arg(long, value_name = "SECONDS")]
    pub start_at_unix_s: Option<u32>,
    /// After the setup, waits until this file exists, so that the servers can be restarted before
    /// the load. It is needed on one machine only.
    #[arg(long, value_name = "FILE")]
    pub start_file: Option<PathBuf>,
}

impl Variations {
    /// Returns each option in use, as `name=value`.
    pub fn list_in_use(&self) -> Vec<String> {
        let [values, defaults] =
            [self, &Self::default()].map(|it| serde_json::to_value(it).unwrap_or_default());
        let fields = values.as_object().into_iter().flatten();
        let changed_fields = fields.filter(|(name, value)| defaults[name] != **value);
        changed_fields.map(|(name, value)| format!("{name}={value}")).collect()
    }

    fn validate_ranges(&self) -> Result<()> {
        let ranges = [
            ("--duration-s", self.duration_s, 0.001..=1e9),
            ("--drain-s", self.drain_s, 0.0..=1e9),
            ("--load-multiplier", self.load_multiplier, 0.001..=1e6),
            ("--resident-percent", self.resident_percent, 0.0..=100.0),
            ("--on-disk-percent", self.on_disk_percent, 0.0..=100.0),
            ("--kill-primary-at-s", self.kill_primary_at_s, 0.0..=1e9),
            ("--kill-zone-at-s", self.kill_zone_at_s, 0.0..=1e9),
            ("--pause-zone-at-s", self.pause_zone_at_s, 0.0..=1e9),
            ("--zone-outage-s", self.zone_outage_s, 0.0..=1e9),
            ("--process-fault-interval-s", self.process_fault_interval_s, 0.01..=1e9),
            ("--device-fault-interval-s", self.device_fault_interval_s, 0.01..=1e9),
            ("--message-fault-percent", self.message_fault_percent, 0.0..=100.0),
        ];
        for (name, value, range) in ranges {
            ensure!(value.is_none_or(|it| range.contains(&it)), "{name} is outside {range:?}");
        }
        ensure!(self.node_count != Some(0), "--nodes is 0");
        Ok(())
    }

    fn apply_to_workload(&self, workload: &mut Workload) {
        workload.seed = self.seed.unwrap_or(workload.seed);
        workload.duration_s = self.duration_s.unwrap_or(workload.duration_s);
        workload.drain_s = self.drain_s.unwrap_or(workload.drain_s);
        let factor = self.load_multiplier.unwrap_or(1.0);
        for group in &mut workload.devices {
            group.rate_per_s = group.rate_per_s.map(|rate_per_s| rate_per_s * factor);
            group.first_wake_s = group.first_wake_s.map(|time_s| time_s / factor);
            group.has_ramp = self.ramp;
            group.wake_period_s = group.wake_period_s.map(|period_s| period_s / factor);
            group.awake_s = group.awake_s.min(group.wake_period_s.unwrap_or(f64::INFINITY));
        }
    }
}

impl RunOptions {
    /// Returns the write mode of the device group `group_name`.
    pub fn get_group_mode(&self, group_name: &str) -> Mode {
        let is_script_group = self.variations.script_groups.iter().any(|name| name == group_name);
        if is_script_group { Mode::Script } else { self.mode }
    }

    /// Validates the options, and expands the workload with them.
    pub fn load_plan(&self) -> Result<Plan> {
        self.variations.validate_ranges()?;
        let MachineOptions { machine_count, machine_index, rendezvous, .. } = &self.machines;
        ensure!(machine_index < machine_count, "--machine-index is not below --machine-count");
        ensure!(*machine_count == 1 || rendezvous.is_some(), "--machine-count needs --rendezvous");
        let mut workload = Workload::load_file(&self.workload)?;
        let Variations { script_groups, keyless_groups, .. } = &self.variations;
        for name in script_groups.iter().chain(keyless_groups) {
            let is_defined = workload.devices.iter().any(|group| group.name == *name);
            ensure!(is_defined, "{name:?} is not a device group of the workload");
        }
        self.variations.apply_to_workload(&mut workload);
        Plan::new(workload, self.scale)
    }
}
