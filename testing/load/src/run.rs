//! One run, phase by phase: setup, load, drain and check.
//!
//! Each machine of a run executes this same sequence on its share of the databases and devices.

mod load;

use std::fs;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use lazypage_history::{Auditor, Recorder, check_history};
use lazypage_transport::{ClientConfig, NativeTransport};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::cluster::OwnCluster;
use crate::database::compute_content_key;
use crate::faults::schedule::list_run_faults;
use crate::framing::{read_message, write_message};
use crate::options::{MachineOptions, RunOptions};
use crate::parallel::{get_core_count, map_parallel};
use crate::plan::Plan;
use crate::rendezvous::Rendezvous;
use crate::report::{Measurements, Report};
use crate::results::Violations;
use crate::setup::{AdminConnection, Catalog, DatabaseContext, UNTIMED_TIMEOUT};
use crate::worker_pool::{WorkerCommand, WorkerPool};

/// Threads for work that only waits for the cluster.
const REQUEST_THREAD_COUNT: usize = 64;

struct Run<'a> {
    options: &'a RunOptions,
    plan: &'a Plan,
    connection: AdminConnection,
    scratch_directory: &'a Path,
    /// This machine's databases, largest first.
    database_indexes: Vec<usize>,
    rendezvous: Rendezvous,
    catalog: Catalog,
    measurements: Measurements,
    phase_start: Instant,
}

fn hash_text(text: &str) -> String {
    blake3::hash(text.as_bytes()).to_hex().to_string()
}

fn connect_machines(options: &RunOptions, plan: &Plan) -> Result<Rendezvous> {
    let MachineOptions { machine_count, machine_index, rendezvous, .. } = &options.machines;
    let Some(address) = rendezvous else { return Ok(Rendezvous::default()) };
    let fingerprint =
        hash_text(&format!("{:?}", (&plan.devices, options.mode, &options.variations)));
    Rendezvous::connect_machines(address, *machine_index, *machine_count, &fingerprint)
}

fn open_recorder(directory: Option<&Path>, own_cluster: Option<&OwnCluster>) -> Result<Recorder> {
    ensure!(
        directory.is_none_or(|it| fs::read_dir(it).map_or(true, |mut it| it.next().is_none())),
        "the directory of --history is not empty"
    );
    let recorder = Recorder::open(directory)?;
    if let Some(own) = own_cluster {
        let node_config = own.cluster.read_node_config(&own.processes[0].name)?;
        recorder.record_min_lease_duration(node_config.tuning.lease);
    }
    Ok(recorder)
}

/// Removes `directory` and exits on SIGINT or SIGTERM. Workers and servers exit with this process.
fn remove_on_interrupt(directory: PathBuf) -> Result<()> {
    /// An attempt fails if a server creates a file during it.
    const MAX_ATTEMPT_COUNT: usize = 5;
    let mut signals = Signals::new([SIGINT, SIGTERM])?;
    std::thread::spawn(move || {
        if let Some(signal) = signals.forever().next() {
            let _ = (0..MAX_ATTEMPT_COUNT).any(|_| fs::remove_dir_all(&directory).is_ok());
            std::process::exit(128 + signal);
        }
    });
    Ok(())
}

/// Runs a workload. An error means that it could not be run; violations are in the report.
pub fn run_workload(options: &RunOptions) -> Result<Report> {
    let phase_start = Instant::now();
    let plan = &options.load_plan()?;
    let faults = &list_run_faults(&plan.workload, &options.variations);
    ensure!(
        options.config.is_none() || faults.is_empty(),
        "the workload has faults, which cannot be injected into the cluster of --config"
    );
    let temporary_directory = tempfile::TempDir::with_prefix("lazypage-sim-")?;
    remove_on_interrupt(temporary_directory.path().to_owned())?;
    let work_directory = options.work_directory.as_deref().unwrap_or(temporary_directory.path());
    let scratch_directory = options.setup.scratch_directory.as_deref().unwrap_or(work_directory);
    let cache_directory = options.setup.cache_directory.as_deref();
    for directory in [work_directory, scratch_directory].into_iter().chain(cache_directory) {
        fs::create_dir_all(directory).with_context(|| format!("cannot create {directory:?}"))?;
    }
    let (own_cluster, config_file) = match &options.config {
        Some(config_file) => (None, config_file.clone()),
        None => {
            let has_proxies = faults.iter().any(|fault| fault.action.needs_proxies());
            let own =
                OwnCluster::start_cluster(&work_directory.join("cluster"), options, has_proxies)?;
            let config_file = own.cluster.layout().client_config_file();
            (Some(own), config_file)
        }
    };
    let config = ClientConfig::load(&config_file)?;
    let machines = &options.machines;
    let mut database_indexes: Vec<usize> =
        (machines.machine_index..plan.databases.len()).step_by(machines.machine_count).collect();
    database_indexes.sort_by_key(|index| std::cmp::Reverse(plan.databases[*index].row_count));
    let rendezvous = connect_machines(options, plan)?;
    let history_directory = options.history_directory.as_deref();
    let recorder = open_recorder(history_directory, own_cluster.as_ref())?;
    let transport = recorder.wrap_transport(Arc::new(NativeTransport::new(&config)?));
    let mut run = Run {
        options,
        plan,
        connection: AdminConnection { transport, token: config.token },
        scratch_directory,
        database_indexes,
        rendezvous,
        catalog: Catalog::default(),
        measurements: Measurements::default(),
        phase_start,
    };
    run.finish_phase("start");

    let catalog_file = work_directory.join("catalog");
    run.load_databases(&catalog_file)?;
    let workers = run.prepare_devices(config_file)?;
    let mut auditor = history_directory.map(|_| run.create_auditor());
    run.run_load(workers, own_cluster.as_ref(), faults, auditor.as_mut())?;
    run.check_databases()?;
    if let Some((directory, mut auditor)) = history_directory.zip(auditor) {
        if let Err(error) = auditor.finish_audit() {
            run.measurements.load.violations.add_violation(format!("cannot audit: {error}"));
        }
        recorder.flush()?;
        run.check_history(directory)?;
    }

    let report = Report::new(options, plan, &run.measurements);
    if let Some(path) = &options.commit_times_file {
        run.write_commit_times(path).with_context(|| format!("cannot write {path:?}"))?;
    }
    if let Some(path) = &options.wake_times_file {
        run.write_wake_times(path).with_context(|| format!("cannot write {path:?}"))?;
    }
    match own_cluster {
        // Without a violation the outcome of every write is known, also of the unresolved ones.
        _ if options.setup.reuse_databases && report.violation_count == 0 => {
            run.catalog.run_index += 1;
            write_message(&mut fs::File::create(catalog_file)?, &run.catalog)?;
        }
        // The cluster's data and logs stay, for diagnosis.
        _ if !report.passed => {}
        Some(own) => {
            drop(own);
            fs::remove_dir_all(work_directory.join("cluster"))?;
        }
        None => run.delete_databases()?,
    }
    Ok(report)
}

impl Run<'_> {
    fn finish_phase(&mut self, name: &str) {
        let elapsed_s =
            std::mem::replace(&mut self.phase_start, Instant::now()).elapsed().as_secs_f64();
        eprintln!("{name}: {elapsed_s:.1} s");
        self.measurements.phases_s.push((name.to_owned(), elapsed_s));
    }

    /// Applies `function` to each database of this machine.
    fn map_databases<R: Send>(
        &self,
        thread_count: usize,
        function: impl Fn(&DatabaseContext) -> Result<R> + Sync,
    ) -> Result<Vec<R>> {
        let Self { plan, catalog, connection, scratch_directory, .. } = self;
        map_parallel(&self.database_indexes, thread_count, |&database_index| {
            let context =
                DatabaseContext { plan, catalog, connection, scratch_directory, database_index };
            function(&context).with_context(|| format!("volume {}", context.format_volume_name()))
        })
    }

    fn load_databases(&mut self, catalog_file: &Path) -> Result<()> {
        let indexes = 0..self.plan.databases.len();
        let content_key =
            hash_text(&indexes.map(|it| compute_content_key(self.plan, it)).collect::<String>());
        let can_reuse = self.options.setup.reuse_databases && catalog_file.exists();
        if self.rendezvous.gather_all(can_reuse)?.into_iter().all(|can_reuse| can_reuse) {
            self.catalog = read_message(&mut fs::File::open(catalog_file)?)?;
            ensure!(
                self.catalog.content_key == content_key,
                "the databases in the work directory are of another workload, scale or seed"
            );
            // If this run has a violation or an error, the counts of its commits are unknown.
            fs::remove_file(catalog_file)?;
            self.measurements.earlier_run_count = self.catalog.run_index;
            return Ok(());
        }
        let run_id = self.rendezvous.gather_all(rand::random::<u32>())?[0];
        let volume_prefix = format!("sim-{run_id:08x}-");
        self.catalog = Catalog { content_key, volume_prefix, ..Catalog::default() };
        let cache_directory = self.options.setup.cache_directory.as_deref();
        let constants = self.map_databases(get_core_count(), |context| {
            Ok((context.database_index, context.import_database(cache_directory)?))
        })?;
        self.catalog.constants =
            self.rendezvous.gather_all(constants)?.into_iter().flatten().collect();
        self.finish_phase("import");
        Ok(())
    }

    /// Commits the backlogs, and warms each device when its database reaches its snapshot.
    fn prepare_devices(&mut self, config_file: PathBuf) -> Result<WorkerPool> {
        let workers =
            WorkerPool::start_workers(self.plan, self.options, config_file, &self.catalog)?;
        let mut previous_commits_behind = u64::MAX;
        for commits_behind in self.plan.list_warm_stages() {
            let counts = self.map_databases(REQUEST_THREAD_COUNT, |context| {
                let backlog_count = context.plan.databases[context.database_index].backlog_count;
                let [first_index, end_index] = [previous_commits_behind, commits_behind]
                    .map(|it| backlog_count.saturating_sub(it));
                context.commit_backlog(first_index, end_index)
            })?;
            for counts in self.rendezvous.gather_all(counts)?.iter().flatten() {
                self.catalog.commit_counts.merge_counts(counts);
            }
            if previous_commits_behind != u64::MAX {
                self.finish_phase("backlog");
            }
            workers.run_command::<()>(&WorkerCommand::WarmDevices { commits_behind })?;
            self.rendezvous.gather_all(())?;
            self.finish_phase("warm");
            previous_commits_behind = commits_behind;
        }
        self.map_databases(REQUEST_THREAD_COUNT, |context| context.collect_garbage())?;
        self.finish_phase("gc");
        Ok(workers)
    }

    fn write_commit_times(&self, path: &Path) -> Result<()> {
        let mut writer = BufWriter::new(fs::File::create(path)?);
        writeln!(writer, "time_s,volume")?;
        for (time_s, database_index) in &self.measurements.load.acknowledgements {
            let volume = self.catalog.format_volume_name(self.plan, *database_index as usize);
            writeln!(writer, "{time_s:.3},{volume}")?;
        }
        Ok(writer.flush()?)
    }

    fn write_wake_times(&self, path: &Path) -> Result<()> {
        let mut writer = BufWriter::new(fs::File::create(path)?);
        writeln!(writer, "start_s,group,event,latency_ms")?;
        for (group_index, group) in &self.measurements.load.groups {
            let name = &self.plan.workload.devices[*group_index].name;
            for (event, start_times_s, latencies_ms) in [
                ("first_ack", &group.wake_start_times_s, &group.wake_to_first_ack_ms),
                ("complete", &group.evaluated_wake_start_times_s, &group.wake_to_complete_ms),
            ] {
                for (start_s, latency_ms) in start_times_s.iter().zip(latencies_ms) {
                    writeln!(writer, "{start_s:.3},{name},{event},{latency_ms:.1}")?;
                }
            }
        }
        Ok(writer.flush()?)
    }

    fn delete_databases(&self) -> Result<()> {
        let admin = self.connection.create_admin(UNTIMED_TIMEOUT);
        self.map_databases(REQUEST_THREAD_COUNT, |context| {
            Ok(admin.purge_volume(&context.format_volume_name(), None)?)
        })
        .map(drop)
    }

    fn create_auditor(&self) -> Auditor {
        let names =
            self.database_indexes.iter().map(|it| self.catalog.format_volume_name(self.plan, *it));
        Auditor::new(self.connection.transport.clone(), &self.connection.token, names)
    }

    fn check_history(&mut self, directory: &Path) -> Result<()> {
        let report = check_history(directory)?;
        self.measurements.load.violations.merge_violations(Violations {
            messages: report.violations.iter().map(ToString::to_string).collect(),
            total_count: report.violation_count,
        });
        self.measurements.history = Some(serde_json::to_value(&report.coverage)?);
        self.finish_phase("history");
        Ok(())
    }

    fn check_databases(&mut self) -> Result<()> {
        let skips_integrity_check = self.options.variations.skip_integrity_check;
        let mut violations = Violations::default();
        let results = self.map_databases(get_core_count(), |context| {
            if skips_integrity_check { context.check_replica() } else { context.check_export() }
        });
        match results {
            Ok(results) => results.into_iter().for_each(|it| violations.merge_violations(it)),
            Err(error) => violations.add_violation(format!("cannot read {error:#}")),
        }
        for violations in self.rendezvous.gather_all(violations)? {
            self.measurements.load.violations.merge_violations(violations);
        }
        self.finish_phase("check");
        Ok(())
    }
}
