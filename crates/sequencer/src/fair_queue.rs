//! Shares a volume's time between devices, however many writes each of them queues.
//!
//! Devices take turns. One that has used the volume for some time is due again after the same time.
//! While other devices are active it waits for that, even if the queue has nothing else: their next
//! writes are a round trip away. So no device takes more than half of a contended volume's time.
//!
//! Invariant: `turns` has exactly one entry for each key of `queues`, and no queue is empty.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use crate::Time;

/// A shorter delay is ignored, since it would cost more than it shares.
const MIN_DELAY: Duration = Duration::from_millis(20);
/// A device is active for this long after its last request.
const ACTIVITY_PERIOD: Duration = Duration::from_secs(10);

/// The queued writes, of type `J`, by device.
pub struct FairQueue<J> {
    queues: BTreeMap<String, VecDeque<J>>,
    /// The devices of `queues`, by the time at which they are due and a serial number.
    turns: BTreeMap<(Time, u64), String>,
    turn_count: u64,
    job_count: usize,
    /// The devices that are delayed, and when each is due.
    due_times: BTreeMap<String, Time>,
    /// The two devices with the latest requests and their times, latest first.
    latest_requests: [Option<(String, Time)>; 2],
}

impl<J> Default for FairQueue<J> {
    fn default() -> Self {
        let (queues, turns, due_times, latest_requests) = Default::default();
        Self { queues, turns, turn_count: 0, job_count: 0, due_times, latest_requests }
    }
}

impl<J> FairQueue<J> {
    pub fn count_jobs(&self) -> usize {
        self.job_count
    }

    pub fn count_device_jobs(&self, device: &str) -> usize {
        self.queues.get(device).map_or(0, VecDeque::len)
    }

    /// Marks `device` as active.
    pub fn record_request(&mut self, device: &str, now: Time) {
        match &mut self.latest_requests {
            [Some((latest, time)), _] if latest == device => *time = now,
            [latest, earlier] => *earlier = latest.replace((device.to_owned(), now)),
        }
    }

    pub fn push_job(&mut self, device: String, job: J, now: Time) {
        self.record_request(&device, now);
        self.job_count += 1;
        if let Some(queue) = self.queues.get_mut(&device) {
            return queue.push_back(job);
        }
        self.push_turn(device.clone(), now);
        self.queues.insert(device, VecDeque::from([job]));
    }

    fn push_turn(&mut self, device: String, time: Time) {
        self.turn_count += 1;
        self.turns.insert((time, self.turn_count), device);
    }

    /// Delays `device`, which has used the volume for `duration` until `now`.
    pub fn charge_time(&mut self, device: &str, duration: Duration, now: Time) {
        if duration >= MIN_DELAY {
            self.due_times.retain(|_, due_time| *due_time > now);
            self.due_times.insert(device.to_owned(), now + duration);
        }
    }

    /// Returns the time until which `device` must leave the volume to others.
    pub fn find_delay(&self, device: &str, now: Time) -> Option<Time> {
        let due_time = *self.due_times.get(device)?;
        let (_, request_time) =
            self.latest_requests.iter().flatten().find(|(other, _)| other != device)?;
        (now < due_time && now < *request_time + ACTIVITY_PERIOD).then_some(due_time)
    }

    /// Returns the next job, or the time at which one is due.
    pub fn pop_job(&mut self, now: Time) -> Result<J, Option<Time>> {
        loop {
            let (&(turn_time, _), device) = self.turns.first_key_value().ok_or(None)?;
            let delay = self.find_delay(device, now);
            if delay.is_some_and(|due_time| due_time <= turn_time) {
                return Err(delay);
            }
            let (_, device) = self.turns.pop_first().expect("the first turn exists");
            if let Some(due_time) = delay {
                self.push_turn(device, due_time);
                continue;
            }
            let queue = self.queues.get_mut(&device).expect("each turn has a queue");
            let job = queue.pop_front().expect("no queue is empty");
            if queue.is_empty() {
                self.queues.remove(&device);
            } else {
                self.push_turn(device, now);
            }
            self.job_count -= 1;
            assert_eq!(self.turns.len(), self.queues.len());
            return Ok(job);
        }
    }

    /// Removes the first job that satisfies `predicate`, out of turn.
    pub fn remove_job(&mut self, predicate: impl Fn(&J) -> bool) -> Option<J> {
        let (device, queue, index) = self.queues.iter_mut().find_map(|(device, queue)| {
            queue.iter().position(&predicate).map(|index| (device, queue, index))
        })?;
        let job = queue.remove(index);
        if queue.is_empty() {
            let device = device.clone();
            self.queues.remove(&device);
            self.turns.retain(|_, other| *other != device);
        }
        self.job_count -= 1;
        job
    }
}
