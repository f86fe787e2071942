//! What devices measure, and how it is summed up. Times are seconds since the start of the load.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::resources::ResourceUse;

/// Further violations are only counted.
const MAX_LISTED_VIOLATIONS: usize = 200;

/// The result of an issued step.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum StepResult {
    Pending,
    Succeeded {
        finish_s: f64,
    },
    Skipped,
    /// It caused a violation.
    Failed,
}

/// One issued step.
#[derive(Clone, Debug)]
pub struct StepRecord {
    pub wake_index: usize,
    pub is_write: bool,
    pub issue_s: f64,
    pub result: StepResult,
}

/// One wake that began during the load.
#[derive(Clone, Debug, Default)]
pub struct WakeRecord {
    pub start_s: f64,
    pub end_s: f64,
    /// When the sync and all of `queued` and `on_wake` had finished.
    pub complete_s: Option<f64>,
    /// The number of `on_wake` steps that were never issued.
    pub unissued_step_count: usize,
    /// Whether one of those is certain to be a write.
    pub has_unissued_write: bool,
}

/// Declares a struct of counters that can be added.
macro_rules! define_counters {
    ($(#[$attribute:meta])* $name:ident { $($(#[$field_attribute:meta])* $field:ident,)* }) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
        pub struct $name { $($(#[$field_attribute])* pub $field: u64,)* }

        impl $name {
            /// Adds each counter of `other`.
            pub fn add_counters(&mut self, other: &Self) { $(self.$field += other.$field;)* }
        }
    };
}

define_counters! {
    /// The counts of one device or group.
    Counters {
        device_count,
        wake_count,
        /// Wakes that count towards the completion ratio: all but those cut short by the end of the load.
        evaluated_wake_count,
        completed_wake_count,
        /// Without skipped writes.
        issued_write_count,
        /// Acknowledged within the load's duration.
        acknowledged_write_count,
        /// Acknowledged during the drain.
        drained_write_count,
        unresolved_write_count,
        skipped_count,
        read_count,
        /// Outcomes that the cluster sent, the library's own retries included.
        write_attempt_count,
        /// Attempts refused as stale.
        stale_count,
        /// Attempts refused with a conflict.
        conflict_count,
        /// Attempts refused only because an earlier write of the device was.
        blocked_count,
        /// Writes with at least one conflict.
        conflicted_write_count,
        /// Writes that were committed before an earlier one of the same device.
        reordered_write_count,
        reset_count,
        /// With IP and UDP headers, handshakes and lost packets.
        bytes_down,
        bytes_up,
        datagrams_down,
        datagrams_up,
        request_count,
        device_fault_count,
        message_fault_count,
    }
}

/// Where a wake spent the time until its first acknowledgement. A part that did not end is infinite.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WakePhases {
    /// The connection, the sync and the first read, if a read precedes the first write.
    pub first_read_ms: f32,
    /// From then until the first write is issued: further reads, or the wait for an arrival.
    pub before_write_ms: f32,
    pub write_ms: f32,
    /// Whether any write of the wake was refused.
    pub has_refusal: bool,
}

impl WakePhases {
    fn measure(log: &DeviceLog, wake_index: usize, first_ack_s: Option<f64>) -> Self {
        let is_included =
            |it: &&StepRecord| it.wake_index == wake_index && it.result != StepResult::Skipped;
        let mut steps = log.steps.iter().filter(is_included).peekable();
        let start_s = log.wakes[wake_index].start_s;
        let read_s =
            steps.next_if(|step| !step.is_write).map_or(Some(start_s), |it| match it.result {
                StepResult::Succeeded { finish_s } => Some(finish_s),
                _ => None,
            });
        let write_s = steps.find(|step| step.is_write).map(|step| step.issue_s);
        // An arrival can be issued before the read has finished.
        let write_s = write_s.zip(read_s).map(|(write_s, read_s)| write_s.max(read_s));
        Self {
            first_read_ms: compute_latency_ms(start_s, read_s),
            before_write_ms: compute_latency_ms(read_s.unwrap_or(0.0), write_s),
            write_ms: compute_latency_ms(write_s.unwrap_or(0.0), write_s.and(first_ack_s)),
            has_refusal: log.refused_wake_indexes.contains(&wake_index),
        }
    }
}

/// The measurements of one device group. An unfinished operation has an infinite latency.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GroupResults {
    pub counters: Counters,
    pub wake_to_first_ack_ms: Vec<f32>,
    /// The start of the wake of each value in `wake_to_first_ack_ms`.
    pub wake_start_times_s: Vec<f32>,
    /// The parts of each value in `wake_to_first_ack_ms`.
    pub wake_phases: Vec<WakePhases>,
    pub wake_to_complete_ms: Vec<f32>,
    /// The start of the wake of each value in `wake_to_complete_ms`.
    pub evaluated_wake_start_times_s: Vec<f32>,
    /// `wake_to_first_ack_ms` of the wakes in which no write was refused.
    pub unrefused_wake_to_first_ack_ms: Vec<f32>,
    pub commit_latency_ms: Vec<f32>,
    /// The issue time of the write of each value in `commit_latency_ms`.
    pub write_issue_times_s: Vec<f32>,
    pub read_latency_ms: Vec<f32>,
    /// One per device that issued a write.
    pub device_completion_ratios: Vec<f32>,
    /// For each of those devices, the longest time in which it had an unfinished write and got no
    /// acknowledgement. A time that lasts beyond the load is counted until the load's end.
    pub device_stall_ms: Vec<f32>,
}

/// Everything that one device recorded.
#[derive(Clone, Debug, Default)]
pub struct DeviceLog {
    pub wakes: Vec<WakeRecord>,
    pub steps: Vec<StepRecord>,
    /// The indexes of the wakes in which a write was refused.
    pub refused_wake_indexes: std::collections::BTreeSet<usize>,
    /// Those that cannot be derived from `wakes` and `steps`.
    pub counters: Counters,
}

fn compute_latency_ms(start_s: f64, finish_s: Option<f64>) -> f32 {
    finish_s.map_or(f32::INFINITY, |finish_s| ((finish_s - start_s) * 1000.0) as f32)
}

/// See [`GroupResults::device_stall_ms`].
fn compute_stall_ms(steps: &[StepRecord], duration_s: f64) -> f32 {
    let (mut previous_s, mut stall_ms) = (0.0_f64, 0.0_f32);
    for step in steps.iter().filter(|step| step.is_write) {
        let end_s = match step.result {
            StepResult::Succeeded { finish_s } => finish_s.min(duration_s),
            StepResult::Pending => duration_s,
            StepResult::Skipped | StepResult::Failed => continue,
        };
        stall_ms = stall_ms.max(compute_latency_ms(step.issue_s.max(previous_s), Some(end_s)));
        previous_s = previous_s.max(end_s);
    }
    stall_ms
}

impl GroupResults {
    /// Adds one device, for a load of `duration_s`.
    pub fn add_device(&mut self, log: &DeviceLog, duration_s: f64) {
        let mut counters = Counters { device_count: 1, ..log.counters };
        // Per wake: whether it issued a write that was not skipped, and the first acknowledgement.
        let mut first_acks = vec![(false, None::<f64>); log.wakes.len()];
        for step in &log.steps {
            let finish_s = match step.result {
                StepResult::Skipped => {
                    counters.skipped_count += 1;
                    continue;
                }
                StepResult::Succeeded { finish_s } => Some(finish_s),
                StepResult::Pending | StepResult::Failed => None,
            };
            let latency_ms = compute_latency_ms(step.issue_s, finish_s);
            if !step.is_write {
                counters.read_count += 1;
                self.read_latency_ms.push(latency_ms);
                continue;
            }
            self.commit_latency_ms.push(latency_ms);
            self.write_issue_times_s.push(step.issue_s as f32);
            counters.issued_write_count += 1;
            match finish_s {
                Some(finish_s) if finish_s <= duration_s => counters.acknowledged_write_count += 1,
                Some(_) => counters.drained_write_count += 1,
                None => counters.unresolved_write_count += 1,
            }
            let (has_write, first_ack_s) = &mut first_acks[step.wake_index];
            *has_write = true;
            *first_ack_s = finish_s.into_iter().chain(*first_ack_s).reduce(f64::min);
        }
        for (index, (wake, (has_write, first_ack_s))) in
            log.wakes.iter().zip(first_acks).enumerate()
        {
            counters.wake_count += 1;
            let measure_ms = |time_s: Option<f64>| {
                compute_latency_ms(wake.start_s, time_s.filter(|time_s| *time_s <= wake.end_s))
            };
            // A step that was not issued counts against a wake that had its whole window.
            let is_cut_short = wake.end_s > duration_s && wake.unissued_step_count > 0;
            if has_write || (wake.has_unissued_write && !is_cut_short) {
                self.wake_to_first_ack_ms.push(measure_ms(first_ack_s));
                self.wake_phases.push(WakePhases::measure(log, index, first_ack_s));
                self.wake_start_times_s.push(wake.start_s as f32);
                if !log.refused_wake_indexes.contains(&index) {
                    self.unrefused_wake_to_first_ack_ms.push(measure_ms(first_ack_s));
                }
            }
            if !is_cut_short {
                let latency_ms = measure_ms(wake.complete_s);
                counters.evaluated_wake_count += 1;
                counters.completed_wake_count += u64::from(latency_ms.is_finite());
                self.wake_to_complete_ms.push(latency_ms);
                self.evaluated_wake_start_times_s.push(wake.start_s as f32);
            }
        }
        if counters.issued_write_count > 0 {
            let ratio =
                counters.acknowledged_write_count as f32 / counters.issued_write_count as f32;
            self.device_completion_ratios.push(ratio);
            self.device_stall_ms.push(compute_stall_ms(&log.steps, duration_s));
        }
        self.counters.add_counters(&counters);
    }

    /// Adds the devices of `other`.
    pub fn merge_results(&mut self, other: Self) {
        self.counters.add_counters(&other.counters);
        self.wake_to_first_ack_ms.extend(other.wake_to_first_ack_ms);
        self.wake_start_times_s.extend(other.wake_start_times_s);
        self.wake_phases.extend(other.wake_phases);
        self.wake_to_complete_ms.extend(other.wake_to_complete_ms);
        self.evaluated_wake_start_times_s.extend(other.evaluated_wake_start_times_s);
        self.unrefused_wake_to_first_ack_ms.extend(other.unrefused_wake_to_first_ack_ms);
        self.commit_latency_ms.extend(other.commit_latency_ms);
        self.write_issue_times_s.extend(other.write_issue_times_s);
        self.read_latency_ms.extend(other.read_latency_ms);
        self.device_completion_ratios.extend(other.device_completion_ratios);
        self.device_stall_ms.extend(other.device_stall_ms);
    }
}

/// The number of commits per database index and transaction name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CommitCounts(BTreeMap<usize, BTreeMap<String, u64>>);

impl CommitCounts {
    /// Adds `count` commits of the transaction `name`.
    pub fn add_commits(&mut self, database_index: usize, name: &str, count: u64) {
        *self.0.entry(database_index).or_default().entry(name.to_owned()).or_default() += count;
    }

    /// Returns the commits of the transaction `name`.
    pub fn get_count(&self, database_index: usize, name: &str) -> u64 {
        self.0.get(&database_index).and_then(|counts| counts.get(name)).copied().unwrap_or(0)
    }

    /// Adds all commits of `other`.
    pub fn merge_counts(&mut self, other: &Self) {
        for (database_index, counts) in &other.0 {
            for (name, count) in counts {
                self.add_commits(*database_index, name, *count);
            }
        }
    }
}

/// A bounded list of violations.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Violations {
    pub messages: Vec<String>,
    pub total_count: u64,
}

impl Violations {
    /// Records one violation.
    pub fn add_violation(&mut self, message: String) {
        self.merge_violations(Self { messages: vec![message], total_count: 1 });
    }

    /// Records all violations of `other`.
    pub fn merge_violations(&mut self, other: Self) {
        self.total_count += other.total_count;
        self.messages.extend(other.messages);
        self.messages.truncate(MAX_LISTED_VIOLATIONS);
    }
}

/// The measurements of any number of worker processes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LoadResults {
    /// By device group index.
    pub groups: BTreeMap<usize, GroupResults>,
    pub commit_counts: CommitCounts,
    /// The time of each acknowledgement, with the index of its database.
    pub acknowledgements: Vec<(f32, u32)>,
    /// The time of each wake's completion within its window.
    pub wake_completion_times_s: Vec<f32>,
    pub violations: Violations,
    /// How late each wake and arrival was started.
    pub scheduling_lag_ms: Vec<f32>,
    /// One per worker process.
    pub workers: Vec<ResourceUse>,
}

impl LoadResults {
    /// Adds the `log` of one device, for a load of `duration_s`.
    pub fn add_device(
        &mut self,
        group_index: usize,
        database_index: usize,
        log: &DeviceLog,
        duration_s: f64,
    ) {
        self.groups.entry(group_index).or_default().add_device(log, duration_s);
        for step in log.steps.iter().filter(|step| step.is_write) {
            if let StepResult::Succeeded { finish_s } = step.result {
                self.acknowledgements.push((finish_s as f32, database_index as u32));
            }
        }
        let times_s = log.wakes.iter().filter_map(|it| it.complete_s.filter(|s| *s <= it.end_s));
        self.wake_completion_times_s.extend(times_s.map(|time_s| time_s as f32));
    }

    /// Adds the measurements of `other`.
    pub fn merge_results(&mut self, other: Self) {
        for (group_index, group) in other.groups {
            self.groups.entry(group_index).or_default().merge_results(group);
        }
        self.commit_counts.merge_counts(&other.commit_counts);
        self.acknowledgements.extend(other.acknowledgements);
        self.wake_completion_times_s.extend(other.wake_completion_times_s);
        self.violations.merge_violations(other.violations);
        self.scheduling_lag_ms.extend(other.scheduling_lag_ms);
        self.workers.extend(other.workers);
    }
}
