//! One simulated device: its link, its application, and the threads that run while it has work.
//!
//! [`state::DeviceState`] decides what to do next, and [`process::Process`] does it with the client
//! library. No thread blocks while it holds the state's lock, so events are never delayed.

mod environment;
mod faults;
mod process;
mod state;
mod warm;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use crate::link::{Link, LinkCounters, LinkProfile};
use anyhow::Result;
use parking_lot::{Mutex, MutexGuard};
use rand::Rng;

pub use self::environment::Environment;
use self::faults::DeviceFaults;
use self::process::{Process, ProcessStart};
use self::state::{DeviceState, Phase, Task};
use crate::faults::messages::CallState;
use crate::plan::DevicePlan;
use crate::random::RandomStream;
use crate::results::LoadResults;
use crate::schedule::create_windows;
use crate::transaction::{DrawnTransaction, TransactionSource};
use crate::workload::DeviceGroup;

/// Keeps a task that fails at once from spinning.
const RETRY_DELAY: Duration = Duration::from_millis(10);

/// Something that happens to a device on schedule.
#[derive(Clone, Copy, Debug)]
pub enum Event {
    /// The link comes up until `end_s`. In the drain, `issues_steps` is false.
    Wake {
        end_s: f64,
        issues_steps: bool,
    },
    /// A `while_awake` step is issued.
    Arrival,
    Sleep,
    Fault,
}

/// A device. It has no thread and no socket while it sleeps.
pub struct Device {
    /// `GROUP-INDEX`.
    pub name: String,
    environment: Arc<Environment>,
    /// An index into the plan's devices.
    plan_index: usize,
    token: String,
    /// Whether the device is killed, restored and cloned.
    has_faults: bool,
    /// Where the replica is, if it is on disk. It is then closed during each sleep.
    replica_directory: Option<PathBuf>,
    link: Link,
    calls: Arc<CallState>,
    inner: Mutex<Inner>,
}

struct Inner {
    state: DeviceState,
    /// Opened by warming, or at the first wake.
    process: Option<Arc<Process>>,
    faults: Option<DeviceFaults>,
    link_counters_at_start: LinkCounters,
    link_counters_at_end: LinkCounters,
}

impl Device {
    /// Creates device `plan_index` of the plan, asleep and cold.
    pub fn new(environment: &Arc<Environment>, plan_index: usize) -> Result<Arc<Self>> {
        let plan = &environment.plan.devices[plan_index];
        let group = environment.plan.get_device_group(plan);
        let create_stream = |purpose| environment.create_device_stream(plan, purpose);
        let link = Link::new(environment.get_link_profile(group), create_stream("link").random())
            .with_blocked_peers(environment.blocked_peers.clone());
        link.set_down();
        // The other devices keep the library's own transaction ids, so that both kinds are tested.
        let has_faults = environment.options.variations.device_fault_interval_s.is_some()
            && plan.index_in_group.is_multiple_of(2);
        let mode = environment.options.get_group_mode(&group.name);
        let name = environment.plan.format_device_name(plan);
        Ok(Arc::new(Self {
            token: environment.issue_token(plan, mode)?,
            calls: Arc::new(environment.create_call_state(create_stream("message faults"))),
            name,
            environment: environment.clone(),
            plan_index,
            has_faults,
            // Only a store in memory can crash at a chosen operation.
            replica_directory: environment.choose_replica_directory(plan).filter(|_| !has_faults),
            link,
            inner: Mutex::new(Inner {
                state: DeviceState::new(mode, has_faults, create_stream("steps")),
                process: None,
                faults: has_faults.then(|| DeviceFaults::new(create_stream("device faults"))),
                link_counters_at_start: LinkCounters::default(),
                link_counters_at_end: LinkCounters::default(),
            }),
        }))
    }

    /// Returns the device's entry in the plan.
    pub fn get_plan(&self) -> &DevicePlan {
        &self.environment.plan.devices[self.plan_index]
    }

    fn get_group(&self) -> &DeviceGroup {
        self.environment.plan.get_device_group(self.get_plan())
    }

    fn format_volume_name(&self) -> String {
        let Environment { catalog, plan, .. } = &*self.environment;
        catalog.format_volume_name(plan, self.get_plan().database_index)
    }

    fn get_time_s(&self) -> f64 {
        self.environment.clock.get().map_or(0.0, |clock| clock.get_time_s())
    }

    fn draw_transaction(
        &self,
        step: &str,
        time_s: f64,
        random: &mut RandomStream,
    ) -> Result<DrawnTransaction> {
        let DevicePlan { database_index, device_index, .. } = *self.get_plan();
        let schema = self.environment.plan.get_schema(database_index);
        let constants = &self.environment.catalog.constants[&database_index];
        TransactionSource { schema, constants, device_index }.draw_transaction(step, time_s, random)
    }

    /// Returns the device's schedule. Simultaneous events are in order.
    pub fn list_events(&self) -> Vec<(f64, Event)> {
        let workload = &self.environment.plan.workload;
        let random = &mut self.environment.create_device_stream(self.get_plan(), "schedule");
        let mut events = Vec::new();
        for window in
            create_windows(self.get_group(), workload.duration_s, workload.drain_s, random)
        {
            // A device that is awake when the drain begins stays awake.
            if !window.issues_steps {
                events.pop_if(|(time_s, _)| *time_s >= window.start_s);
            }
            let (end_s, issues_steps) = (window.end_s, window.issues_steps);
            events.push((window.start_s, Event::Wake { end_s, issues_steps }));
            events.extend(window.arrival_times_s.iter().map(|time_s| (*time_s, Event::Arrival)));
            events.push((window.end_s, Event::Sleep));
        }
        let interval_s = self.environment.options.variations.device_fault_interval_s;
        if let (Some(faults), Some(interval_s)) = (&mut self.inner.lock().faults, interval_s) {
            let times_s = faults.draw_times(interval_s, workload.duration_s);
            events.extend(times_s.into_iter().map(|time_s| (time_s, Event::Fault)));
        }
        events
    }

    /// Applies `event`, which was scheduled for `time_s`. Does not block.
    pub fn handle_event(self: &Arc<Self>, time_s: f64, event: Event) {
        let mut inner = self.inner.lock();
        let group = self.get_group();
        let draw =
            |step: &str, random: &mut RandomStream| self.draw_transaction(step, time_s, random);
        match event {
            Event::Wake { issues_steps: false, .. } if inner.state.is_idle() => return,
            Event::Wake { end_s, issues_steps } => {
                self.link.set_up();
                inner.state.begin_window(!group.queued.is_empty() && issues_steps);
                if issues_steps {
                    inner.state.begin_wake(time_s, end_s, &group.queued, &draw);
                }
            }
            Event::Arrival => {
                group
                    .while_awake
                    .iter()
                    .for_each(|step| inner.state.issue_arrival(step, time_s, &draw));
            }
            Event::Sleep => {
                self.link.set_down();
                inner.state.end_window();
                if inner.state.is_idle() && inner.state.is_settled() {
                    self.close_process_on_disk(&mut inner);
                }
            }
            Event::Fault => self.inject_fault(&mut inner),
        }
        self.start_tasks(inner, false);
    }

    /// Ends the process if its replica is on disk and no thread uses it.
    fn close_process_on_disk(&self, inner: &mut Inner) {
        let is_on_disk = self.replica_directory.is_some();
        let process = inner.process.take_if(|it| is_on_disk && Arc::strong_count(it) == 1);
        process.iter().for_each(|process| process.set_online(false));
    }

    /// Starts every task that can start. If `keeps_one`, returns one for the calling thread.
    fn start_tasks(
        self: &Arc<Self>,
        mut inner: MutexGuard<Inner>,
        keeps_one: bool,
    ) -> Option<Task> {
        let time_s = self.get_time_s();
        let draw =
            |step: &str, random: &mut RandomStream| self.draw_transaction(step, time_s, random);
        let may_issue = time_s < self.environment.plan.workload.duration_s;
        let on_wake = &self.get_group().on_wake;
        if may_issue && !self.environment.options.variations.separate_sync {
            inner.state.issue_first_read(time_s, on_wake, &draw);
        }
        inner.state.advance_wakes(time_s, on_wake, may_issue, &draw);
        let needs_restart = inner.process.as_ref().is_none_or(|process| process.has_crashed());
        let mut tasks = inner.state.take_tasks(needs_restart).into_iter();
        if let Some(process) = &inner.process {
            process.set_online(inner.state.is_online() && !needs_restart);
        }
        drop(inner);
        let kept_task = if keeps_one { tasks.next() } else { None };
        for task in tasks {
            let device = self.clone();
            self.environment.spawn_task(move || {
                let mut next_task = Some(task);
                while let Some(task) = next_task {
                    next_task = device.run_task(task);
                }
            });
        }
        kept_task
    }

    /// Runs `task`, and returns the next one for this thread.
    fn run_task(self: &Arc<Self>, task: Task) -> Option<Task> {
        let process = self.inner.lock().process.clone();
        let (Some(process), Task::Call(call)) = (process, task) else {
            let result = self.restart_process();
            let mut inner = self.inner.lock();
            inner.state.finish_restart(result);
            return self.start_tasks(inner, true);
        };
        let reply = process.execute_call(&call);
        let time_s = self.get_time_s();
        if reply.is_transient_failure() && process.is_online() {
            std::thread::sleep(RETRY_DELAY);
        }
        let mut inner = self.inner.lock();
        inner.state.finish_call(&call, reply, time_s, process.has_crashed());
        self.start_tasks(inner, true)
    }

    /// Opens a process on what the previous one left. Returns whether writes may have been lost.
    fn restart_process(&self) -> Result<bool> {
        let mut inner = self.inner.lock();
        let previous = inner.process.take();
        let start = match (&mut inner.faults, previous) {
            (Some(faults), Some(previous)) => faults.recover_store(&previous),
            _ => ProcessStart::default(),
        };
        drop(inner);
        let was_restored = start.is_restored;
        let process = Process::open_process(self, &self.link, start)?;
        self.inner.lock().process = Some(Arc::new(process));
        Ok(was_restored)
    }

    /// Returns whether no issued step is unfinished.
    pub fn is_idle(&self) -> bool {
        self.inner.lock().state.is_idle()
    }

    /// Stops measuring.
    pub fn end_drain(&self) {
        let mut inner = self.inner.lock();
        inner.state.set_phase(Phase::Settling);
        inner.link_counters_at_end = self.link.get_counters();
        let counters = *self.calls.counters.lock();
        inner.state.log.counters.add_counters(&counters);
    }

    /// Lets the device learn the outcome of its writes in flight, over a perfect link.
    pub fn begin_settling(self: &Arc<Self>) {
        let mut inner = self.inner.lock();
        if !inner.state.is_settled() {
            self.link.set_profile(LinkProfile::default());
            self.link.set_up();
            inner.state.begin_window(false);
            self.start_tasks(inner, false);
        }
    }

    /// Returns whether every write is known to be applied or not.
    pub fn is_settled(&self) -> bool {
        self.inner.lock().state.is_settled()
    }

    /// Adds what the device has measured to `results`.
    pub fn add_results(&self, results: &mut LoadResults) {
        let inner = &mut *self.inner.lock();
        let (plan, on_wake) = (self.get_plan(), &self.get_group().on_wake);
        let schema = self.environment.plan.get_schema(plan.database_index);
        let summary = inner.state.summarize_run(on_wake, |step| schema.is_write_only(step));
        if let Some(process) = inner.process.as_ref().filter(|it| it.driver.history.is_enabled()) {
            let outbox = process.driver.replica.list_outbox();
            process.driver.history.record_outbox(outbox.iter().map(|write| write.transaction_id));
        }
        let (start, end) = (inner.link_counters_at_start, inner.link_counters_at_end);
        let log = &mut inner.state.log;
        log.counters.bytes_down = end.down.byte_count - start.down.byte_count;
        log.counters.bytes_up = end.up.byte_count - start.up.byte_count;
        log.counters.datagrams_down = end.down.packet_count - start.down.packet_count;
        log.counters.datagrams_up = end.up.packet_count - start.up.packet_count;
        results.add_device(
            plan.group_index,
            plan.database_index,
            log,
            self.environment.plan.workload.duration_s,
        );
        for (name, count) in &summary.commit_counts {
            results.commit_counts.add_commits(plan.database_index, name, *count);
        }
        for message in summary.violations {
            results.violations.add_violation(format!("device {}: {message}", self.name));
        }
    }
}
