//! Where wakes spend the time until their first acknowledgement.

use serde::Serialize;

use super::Distribution;
use crate::results::{GroupResults, WakePhases};

/// The distribution of each part of [`WakePhases`], over some wakes of a group.
#[derive(Clone, Debug, Serialize)]
pub struct PhaseReport {
    pub first_read_ms: Distribution,
    pub before_write_ms: Distribution,
    pub write_ms: Distribution,
    /// The wakes in which a write was refused.
    pub refused_wake_count: usize,
}

impl PhaseReport {
    /// Summarizes the wakes whose `wake_to_first_ack` is at least `min_latency_ms`.
    pub fn new(results: &GroupResults, min_latency_ms: f32) -> Self {
        let wakes = results.wake_phases.iter().zip(&results.wake_to_first_ack_ms);
        let wakes = wakes.filter(|(_, latency_ms)| **latency_ms >= min_latency_ms).map(|it| it.0);
        let summarize = |select: fn(&WakePhases) -> f32| {
            Distribution::from_samples(&Vec::from_iter(wakes.clone().map(select)))
        };
        Self {
            first_read_ms: summarize(|it| it.first_read_ms),
            before_write_ms: summarize(|it| it.before_write_ms),
            write_ms: summarize(|it| it.write_ms),
            refused_wake_count: wakes.filter(|it| it.has_refusal).count(),
        }
    }
}
