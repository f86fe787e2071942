//! The wakes of one busy volume. No I/O or clock.
//!
//! A wake is a series of dependent requests, which is useless unless all of them finish before the
//! device sleeps. So a volume refuses a wake at its first request, or admits all of its requests.
//!
//! Invariant: however often a device connects, its wakes cost at most [`MAX_WAKE_COST`] in each
//! [`MIN_WAKE_INTERVAL`].

use std::{collections::HashMap, time::Duration};

use tokio::time::Instant;

use super::volume_limiter::DeviceKey;

/// A wake ends this long after its admission, or when its requests have had this cost.
const WAKE_DURATION: Duration = Duration::from_secs(10);
pub const MAX_WAKE_COST: usize = 32;
/// The least time between the starts of two wakes of a device.
pub const MIN_WAKE_INTERVAL: Duration = Duration::from_secs(30);
/// A refused wake is retried after this delay, plus up to as much again.
const RETRY_DELAY: Duration = Duration::from_millis(1500);
/// After this long, the device of a refused wake is treated as one that stays awake.
const MAX_REFUSAL_DURATION: Duration = Duration::from_secs(4);
/// A retry has less time left than a first attempt, and is admitted only below this load.
const MAX_RETRY_LOAD: f64 = 0.5;
/// A request that arrives at this load ends its wake, so that the other wakes can finish.
const MAX_LOAD: f64 = 3.0;
/// Further connections start no wake.
const MAX_WAKE_COUNT: usize = 1 << 14;

/// The decision on a request.
#[derive(Debug, PartialEq, Eq)]
pub enum WakeStatus {
    Admitted,
    /// Its wake is refused until this time.
    Refused(Instant),
    /// It belongs to no wake.
    Absent,
}

struct Wake {
    start_time: Instant,
    admission_time: Option<Instant>,
    remaining_cost: usize,
}

/// The wakes that have started in the last [`MIN_WAKE_INTERVAL`].
#[derive(Default)]
pub struct VolumeWakes {
    wakes: HashMap<DeviceKey, Wake>,
}

impl VolumeWakes {
    /// Records that `device` has connected. It has no effect if the device has a recent wake.
    pub fn start_wake(&mut self, device: DeviceKey, now: Instant) {
        if self.wakes.len() < MAX_WAKE_COUNT {
            let wake =
                Wake { start_time: now, admission_time: None, remaining_cost: MAX_WAKE_COST };
            self.wakes.entry(device).or_insert(wake);
        }
    }

    /// Decides on a request of `device`. `load` is the backlog of wakes, as a fraction of its limit.
    pub fn admit_request(
        &mut self,
        device: DeviceKey,
        cost: usize,
        load: f64,
        now: Instant,
    ) -> WakeStatus {
        let Some(wake) = self.wakes.get_mut(&device).filter(|wake| cost <= wake.remaining_cost)
        else {
            return WakeStatus::Absent;
        };
        let max_load = if now == wake.start_time { 1.0 } else { MAX_RETRY_LOAD };
        match wake.admission_time {
            Some(time) if now < time + WAKE_DURATION && load < MAX_LOAD => {}
            Some(_) => {
                wake.remaining_cost = 0;
                return WakeStatus::Absent;
            }
            None if now >= wake.start_time + MAX_REFUSAL_DURATION => return WakeStatus::Absent,
            None if load < max_load => wake.admission_time = Some(now),
            None => {
                let spread = RETRY_DELAY * (device % 256) as u32 / 256;
                return WakeStatus::Refused(now + RETRY_DELAY + spread);
            }
        }
        wake.remaining_cost -= cost;
        WakeStatus::Admitted
    }

    /// Lets the devices whose wake started [`MIN_WAKE_INTERVAL`] before `now` start another one.
    pub fn remove_expired_wakes(&mut self, now: Instant) {
        self.wakes.retain(|_, wake| now < wake.start_time + MIN_WAKE_INTERVAL);
    }

    pub fn is_empty(&self) -> bool {
        self.wakes.is_empty()
    }
}
