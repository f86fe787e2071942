//! A device's wakes and arrivals. They are fixed before the load starts, so the load is open loop.
//!
//! All times are seconds since the start of the load.

use rand::Rng;

use crate::random::{RandomStream, draw_interarrival_s};
use crate::workload::DeviceGroup;

/// One period in which a device's link is up.
#[derive(Clone, Debug, PartialEq)]
pub struct Window {
    pub start_s: f64,
    pub end_s: f64,
    /// Whether it begins during the load. A window of the drain only continues pending work.
    pub issues_steps: bool,
    /// The issue times of `while_awake`, in ascending order.
    pub arrival_times_s: Vec<f64>,
}

/// Returns the windows of one device in order. Windows may touch, and the drain's window of a
/// device that is not periodic starts no earlier than the end of its wake.
pub fn create_windows(
    group: &DeviceGroup,
    duration_s: f64,
    drain_s: f64,
    random: &mut RandomStream,
) -> Vec<Window> {
    let [from_s, to_s] = group.first_wake_s;
    let quantile: f64 = random.random();
    let fraction = if group.has_ramp { quantile.sqrt() } else { quantile };
    let first_wake_s = from_s + (to_s - from_s) * fraction;
    let end_of_drain_s = duration_s + drain_s;
    let mut create_window = |start_s: f64, end_s: f64| {
        let mut arrival_times_s = Vec::new();
        let mut time_s = start_s;
        while let Some(rate_per_s) = group.rate_per_s {
            time_s += draw_interarrival_s(random, rate_per_s);
            if time_s >= end_s.min(duration_s) {
                break;
            }
            arrival_times_s.push(time_s);
        }
        Window { start_s, end_s, issues_steps: start_s < duration_s, arrival_times_s }
    };
    match group.wake_period_s {
        Some(period_s) => (0..)
            .map(|index| first_wake_s + period_s * f64::from(index))
            .take_while(|start_s| *start_s < end_of_drain_s)
            .map(|start_s| create_window(start_s, start_s + group.awake_s))
            .collect(),
        None if first_wake_s >= duration_s => Vec::new(),
        None => {
            let end_s = first_wake_s + group.awake_s;
            let drain_start_s = end_s.max(duration_s);
            vec![create_window(first_wake_s, end_s), create_window(drain_start_s, end_of_drain_s)]
        }
    }
}
