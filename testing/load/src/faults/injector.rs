//! Applies process faults to a run's own cluster, and watches its servers meanwhile.
//!
//! A fault that stops a process holds that process's lock, so such faults on one process follow one
//! another, and a process that is not running while its lock is free has crashed by itself.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use parking_lot::Mutex;

use super::schedule::{Action, Direction, Fault, Target};
use crate::clock::LoadClock;
use crate::cluster::OwnCluster;
use crate::report::{FaultReport, ServerReport};
use crate::resources::{ResourceTracker, read_resource_use};
use crate::results::Violations;
use crate::workload::IsolateFrom;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
const SAMPLES_PER_REPORTED_SAMPLE: usize = 20;

/// Traffic that a partition drops.
#[derive(Clone, Copy, PartialEq)]
enum Route {
    Servers { from_index: usize, to_index: usize },
    Devices(SocketAddr),
}

/// Injects the faults of one run.
pub struct Injector<'a> {
    own: &'a OwnCluster,
    faults: &'a [Fault],
    process_locks: Vec<Mutex<()>>,
    /// One entry per partition and route.
    blocked_routes: Mutex<Vec<Route>>,
    find_primary: &'a (dyn Fn() -> Option<String> + Sync),
    block_device_traffic: &'a (dyn Fn(Vec<SocketAddr>) -> Result<()> + Sync),
    last_primary_index: Mutex<usize>,
}

fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    if destination.exists() {
        fs::remove_dir_all(destination)?;
    }
    fs::create_dir_all(destination)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            copy_directory(&entry.path(), &destination.join(entry.file_name()))?;
        } else {
            fs::copy(entry.path(), destination.join(entry.file_name()))?;
        }
    }
    Ok(())
}

impl<'a> Injector<'a> {
    /// `find_primary` returns the name of the first database's leader. `block_device_traffic`
    /// replaces the set of addresses that devices cannot reach.
    ///
    /// Restarts each process that will be rolled back, in order to copy its data.
    pub fn prepare_faults(
        own: &'a OwnCluster,
        faults: &'a [Fault],
        find_primary: &'a (dyn Fn() -> Option<String> + Sync),
        block_device_traffic: &'a (dyn Fn(Vec<SocketAddr>) -> Result<()> + Sync),
    ) -> Result<Self> {
        let injector = Self {
            own,
            faults,
            process_locks: own.processes.iter().map(|_| Mutex::default()).collect(),
            blocked_routes: Mutex::default(),
            find_primary,
            block_device_traffic,
            last_primary_index: Mutex::default(),
        };
        for index in (0..own.processes.len()).filter(|index| injector.has_rollback(*index)) {
            injector.kill_and_save_disk(index)?;
            own.cluster.start_all()?;
        }
        Ok(injector)
    }

    fn has_rollback(&self, index: usize) -> bool {
        let is_rollback = |fault: &&Fault| fault.action == Action::Rollback;
        self.faults.iter().filter(is_rollback).any(|fault| fault.target == Target::Process(index))
    }

    fn get_saved_directory(&self, index: usize) -> PathBuf {
        self.own.cluster.layout().root().join("saved").join(&self.own.processes[index].name)
    }

    fn kill_and_save_disk(&self, index: usize) -> Result<()> {
        let process = &self.own.processes[index];
        self.own.cluster.kill_process(&process.name)?;
        if self.has_rollback(index) {
            copy_directory(&process.data_dir, &self.get_saved_directory(index))?;
        }
        Ok(())
    }

    /// Applies and undoes every fault on time, and returns those applied.
    pub fn inject_faults(&self, clock: LoadClock) -> Result<Vec<FaultReport>> {
        std::thread::scope(|scope| {
            let start_fault = |fault: &'a Fault| {
                clock.sleep_until(fault.at_s);
                scope.spawn(move || self.inject_fault(fault, clock))
            };
            let threads: Vec<_> = self.faults.iter().map(start_fault).collect();
            let results = threads.into_iter().map(|thread| thread.join());
            let results = results.map(|it| it.unwrap_or_else(|_| Err(anyhow!("a fault panicked"))));
            results.filter_map(Result::transpose).collect()
        })
    }

    fn resolve_target(&self, target: Target) -> usize {
        if let Target::Process(index) = target {
            return index % self.own.processes.len();
        }
        let name = (self.find_primary)();
        let index = self.own.processes.iter().position(|it| Some(&it.name) == name.as_ref());
        // While no leader answers, the last one is the best estimate.
        let mut last_index = self.last_primary_index.lock();
        *last_index = index.unwrap_or(*last_index);
        *last_index
    }

    /// Applies `fault` now, and undoes it after its duration. Returns `None` if it affects nothing.
    pub fn inject_fault(&self, fault: &Fault, clock: LoadClock) -> Result<Option<FaultReport>> {
        let index = self.resolve_target(fault.target);
        let (cluster, process) = (&self.own.cluster, &self.own.processes[index]);
        let routes = self.list_routes(index, fault.action)?;
        let is_partition =
            matches!(fault.action, Action::Partition { .. } | Action::PartitionPair { .. });
        if is_partition && routes.is_empty() {
            return Ok(None);
        }
        let locked_indexes = match fault.action {
            _ if is_partition => Vec::new(),
            Action::KillAll => Vec::from_iter(0..self.process_locks.len()),
            Action::KillZone | Action::PauseZone => self.own.list_zone_processes(index)?,
            _ => vec![index],
        };
        let _locks: Vec<_> =
            locked_indexes.iter().map(|index| self.process_locks[*index].lock()).collect();
        if !is_partition && cluster.get_process(&process.name)?.pid.is_none() {
            // It has crashed, which `watch_servers` reports.
            return Ok(None);
        }
        let at_s = clock.get_time_s();
        let wait_for_end = || clock.sleep_until(at_s + fault.duration_s);
        let restart_at_end = || {
            wait_for_end();
            cluster.start_process(&process.name).map(drop)
        };
        let names = Vec::from_iter(
            locked_indexes.iter().map(|index| self.own.processes[*index].name.clone()),
        );
        let apply_and_undo = || match fault.action {
            Action::Kill => self.kill_and_save_disk(index).and_then(|()| restart_at_end()),
            Action::KillAll => {
                cluster.kill_all()?;
                wait_for_end();
                cluster.start_all()
            }
            Action::KillZone => {
                cluster.kill_processes(&names)?;
                wait_for_end();
                names.iter().try_for_each(|name| cluster.start_process(name).map(drop))
            }
            Action::Wipe => cluster.wipe_process(&process.name).and_then(|()| restart_at_end()),
            Action::Rollback => {
                cluster.kill_process(&process.name)?;
                copy_directory(&self.get_saved_directory(index), &process.data_dir)?;
                restart_at_end()
            }
            Action::Pause | Action::PauseZone => {
                names.iter().try_for_each(|name| cluster.pause_process(name))?;
                wait_for_end();
                names.iter().try_for_each(|name| cluster.resume_process(name))
            }
            Action::ClockJump { offset_s } => {
                self.own.set_clock_offset(index, offset_s)?;
                wait_for_end();
                self.own.set_clock_offset(index, 0)
            }
            Action::Partition { .. } | Action::PartitionPair { .. } => {
                self.change_routes(|blocked| blocked.extend(&routes))?;
                wait_for_end();
                self.change_routes(|blocked| {
                    for route in &routes {
                        blocked.iter().position(|it| it == route).map(|it| blocked.swap_remove(it));
                    }
                })
            }
        };
        apply_and_undo().with_context(|| format!("cannot inject {fault:?}"))?;
        Ok(Some(FaultReport {
            at_s,
            duration_s: fault.duration_s,
            action: format!("{:?}", fault.action),
            process: process.name.clone(),
            max_commit_gap_ms: f32::NAN,
        }))
    }

    fn list_routes(&self, index: usize, action: Action) -> Result<Vec<Route>> {
        let (other_indexes, direction, includes_devices) = match action {
            Action::Partition { isolate_from: IsolateFrom::Devices, direction } => {
                (0..0, direction, true)
            }
            Action::Partition { isolate_from, direction } => {
                (0..self.own.processes.len(), direction, isolate_from == IsolateFrom::All)
            }
            Action::PartitionPair { other_index, direction } => {
                (other_index..other_index + 1, direction, false)
            }
            _ => return Ok(Vec::new()),
        };
        let mut routes = Vec::new();
        for other_index in other_indexes.filter(|other_index| *other_index != index) {
            if direction != Direction::Inbound {
                routes.push(Route::Servers { from_index: index, to_index: other_index });
            }
            if direction != Direction::Outbound {
                routes.push(Route::Servers { from_index: other_index, to_index: index });
            }
        }
        if includes_devices {
            routes.extend(self.own.get_device_address(index)?.map(Route::Devices));
        }
        Ok(routes)
    }

    fn change_routes(&self, change: impl FnOnce(&mut Vec<Route>)) -> Result<()> {
        let mut blocked_routes = self.blocked_routes.lock();
        change(&mut blocked_routes);
        for (from_index, gates) in self.own.gates.iter().enumerate() {
            for (to_index, gate) in gates.iter().enumerate() {
                gate.send_replace(
                    !blocked_routes.contains(&Route::Servers { from_index, to_index }),
                );
            }
        }
        let addresses = blocked_routes.iter().filter_map(|route| match route {
            Route::Devices(address) => Some(*address),
            Route::Servers { .. } => None,
        });
        (self.block_device_traffic)(addresses.collect())
    }

    /// Samples the servers' resource use until `stop` is closed. A server that has crashed is a
    /// violation, and is started again.
    pub fn watch_servers(&self, stop: Receiver<()>) -> (Vec<ServerReport>, Violations) {
        let cluster = &self.own.cluster;
        let mut trackers = vec![ResourceTracker::default(); self.own.processes.len()];
        let mut violations = Violations::default();
        let mut is_running = true;
        while is_running {
            for (index, process) in self.own.processes.iter().enumerate() {
                let lock = self.process_locks[index].try_lock();
                match cluster.get_process(&process.name).ok().and_then(|process| process.pid) {
                    Some(pid) => {
                        read_resource_use(pid).inspect(|it| trackers[index].add_sample(pid, *it));
                    }
                    None if lock.is_some() => {
                        let (name, log_tail) =
                            (&process.name, cluster.read_log_tail(&process.name));
                        violations
                            .add_violation(format!("{name} exited; its log ends:\n{log_tail}"));
                        // If it fails to start, the next sample reports that.
                        let _ = cluster.start_process(name);
                    }
                    None => {}
                }
            }
            is_running = stop.recv_timeout(SAMPLE_INTERVAL) == Err(RecvTimeoutError::Timeout);
        }
        let reports = self.own.processes.iter().zip(trackers).map(|(process, tracker)| {
            let series = tracker.resident_bytes_series.into_iter();
            ServerReport {
                name: process.name.clone(),
                cpu_s: tracker.total.cpu_s,
                peak_resident_bytes: tracker.total.peak_resident_bytes,
                resident_bytes_series: series.step_by(SAMPLES_PER_REPORTED_SAMPLE).collect(),
            }
        });
        (reports.collect(), violations)
    }
}
