//! The timed phase of a run: the load and the drain, with the faults and audits beside them.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, anyhow};
use lazypage_history::Auditor;

use super::Run;
use crate::clock::LoadClock;
use crate::cluster::OwnCluster;
use crate::faults::injector::Injector;
use crate::faults::schedule::Fault;
use crate::results::LoadResults;
use crate::worker_pool::{WorkerCommand, WorkerPool};

/// Time for all workers to receive the start time of the load.
const START_DELAY: Duration = Duration::from_millis(500);
const START_FILE_POLL_INTERVAL: Duration = Duration::from_millis(50);
const PRIMARY_LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);
const CONSTANT_GC_TIMEOUT: Duration = Duration::from_secs(5);
const CONSTANT_GC_PAUSE: Duration = Duration::from_millis(20);
const AUDIT_INTERVAL: Duration = Duration::from_millis(100);

impl Run<'_> {
    pub(super) fn run_load(
        &mut self,
        workers: WorkerPool,
        own: Option<&OwnCluster>,
        faults: &[Fault],
        auditor: Option<&mut Auditor>,
    ) -> Result<()> {
        let variations = &self.options.variations;
        if let Some(own) = own
            && (variations.cold_caches || variations.object_storage_delay_ms.is_some())
        {
            let delay_ms = variations.object_storage_delay_ms.unwrap_or(0);
            own.restart_nodes(delay_ms, variations.cold_caches)?;
        }
        let first_volume = self.catalog.format_volume_name(self.plan, 0);
        let admin = self.connection.create_admin(PRIMARY_LOOKUP_TIMEOUT);
        let find_primary = || admin.get_volume_info(&first_volume).ok().map(|info| info.leader);
        let block_peers = |addresses| workers.send_command(&WorkerCommand::BlockPeers(addresses));
        let injector =
            own.map(|own| Injector::prepare_faults(own, faults, &find_primary, &block_peers));
        let injector = injector.transpose()?;

        self.rendezvous.gather_all(())?;
        self.wait_for_start_file()?;
        let requested_start_s = self.options.machines.start_at_unix_s.unwrap_or(0);
        let requested_start = UNIX_EPOCH + Duration::from_secs(requested_start_s.into());
        let start_time = requested_start.max(SystemTime::now() + START_DELAY);
        let clock = LoadClock::new(start_time);
        self.measurements.load_start_unix_s = start_time.duration_since(UNIX_EPOCH)?.as_secs_f64();
        let (watch_sender, watch_receiver) = mpsc::channel();
        let (gc_sender, gc_receiver) = mpsc::channel();
        let (audit_sender, audit_receiver) = mpsc::channel::<()>();
        let run = &*self;
        let (results, faults, servers) = std::thread::scope(|scope| {
            let injector = injector.as_ref();
            let watcher = injector.map(|it| scope.spawn(|| it.watch_servers(watch_receiver)));
            let injection = injector.map(|it| scope.spawn(move || it.inject_faults(clock)));
            if variations.constant_gc {
                scope.spawn(move || run.collect_garbage_until(gc_receiver));
            }
            if let Some(auditor) = auditor {
                scope.spawn(move || {
                    while audit_receiver.recv_timeout(AUDIT_INTERVAL)
                        == Err(RecvTimeoutError::Timeout)
                    {
                        auditor.audit_new_commits();
                    }
                });
            }
            let load_result = workers.run_command::<()>(&WorkerCommand::RunLoad { start_time });
            drop((gc_sender, audit_sender));
            let faults = injection.map(|thread| thread.join());
            let results = load_result
                .and_then(|_| workers.run_command::<LoadResults>(&WorkerCommand::CollectResults));
            drop(watch_sender);
            (results, faults, watcher.map(|thread| thread.join()))
        });
        let faults = faults.transpose().map_err(|_| anyhow!("the fault injector panicked"))?;
        let servers = servers.transpose().map_err(|_| anyhow!("the server watcher panicked"))?;
        let (servers, violations) = servers.unwrap_or_default();
        self.measurements.faults = faults.transpose()?.unwrap_or_default();
        self.measurements.servers = servers;
        self.measurements.load.violations = violations;
        for results in self.rendezvous.gather_all(results?)?.into_iter().flatten() {
            self.measurements.load.merge_results(results);
        }
        self.catalog.commit_counts.merge_counts(&self.measurements.load.commit_counts);
        self.finish_phase("load and drain");
        Ok(())
    }

    /// Returns on all machines once each `--start-file` exists.
    fn wait_for_start_file(&mut self) -> Result<()> {
        if let Some(path) = &self.options.machines.start_file {
            eprintln!("waiting for {}", path.display());
            while !path.try_exists()? {
                std::thread::sleep(START_FILE_POLL_INTERVAL);
            }
            self.finish_phase("wait");
        }
        self.rendezvous.gather_all(()).map(drop)
    }

    fn collect_garbage_until(&self, stop: mpsc::Receiver<()>) {
        let admin = self.connection.create_admin(CONSTANT_GC_TIMEOUT);
        for &database_index in self.database_indexes.iter().cycle() {
            // Faults make it fail; the check shows whether it did any harm.
            let _ =
                admin.collect_garbage(&self.catalog.format_volume_name(self.plan, database_index));
            if stop.recv_timeout(CONSTANT_GC_PAUSE) != Err(RecvTimeoutError::Timeout) {
                return;
            }
        }
    }
}
