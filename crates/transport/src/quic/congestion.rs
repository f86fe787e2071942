//! CUBIC, adapted to radio links: it ignores loss that shows no sign of congestion, and stops
//! growing while the bottleneck queue is long, so that bulk transfers do not delay small requests.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn_proto::RttEstimator;
use quinn_proto::congestion::{Controller, ControllerFactory, CubicConfig};

use super::flight::MIN_PROTECTED_RTT;

/// Queueing delay below this is scheduling noise.
const DELAY_NOISE: Duration = Duration::from_millis(10);
/// A higher loss ratio is congestion even without queueing delay, as behind a policer.
const MAX_RANDOM_LOSS_RATIO: f64 = 0.1;
/// The loss ratio is a moving average over about this many bytes.
const LOSS_AVERAGE_BYTES: f64 = 100_000.0;

/// A window that shrinks to drain a queue keeps at least this.
const MIN_DRAINED_WINDOW_BYTES: u64 = 8 * 1200;

pub(super) struct LossTolerantFactory {
    pub cubic: Arc<CubicConfig>,
    /// Also shrinks the window while the queue is long. What a device has in its uplink's queue
    /// at the end of a wake is sent again at the next.
    pub drains_queue: bool,
}

impl ControllerFactory for LossTolerantFactory {
    fn build(self: Arc<Self>, now: Instant, current_mtu: u16) -> Box<dyn Controller> {
        let cubic = self.cubic.clone().build(now, current_mtu);
        let drains_queue = self.drains_queue;
        Box::new(LossTolerant {
            cubic,
            drains_queue,
            window_limit: u64::MAX,
            has_queue: false,
            loss_ratio: 0.0,
        })
    }
}

struct LossTolerant {
    cubic: Box<dyn Controller>,
    drains_queue: bool,
    window_limit: u64,
    /// Whether the latest acknowledged packet waited in a queue for over half the minimum RTT.
    has_queue: bool,
    loss_ratio: f64,
}

impl LossTolerant {
    fn update_loss_ratio(&mut self, byte_count: u64, sample: f64) {
        let weight = (byte_count as f64 / LOSS_AVERAGE_BYTES).min(1.0);
        self.loss_ratio += weight * (sample - self.loss_ratio);
    }
}

impl Controller for LossTolerant {
    fn on_ack(
        &mut self,
        now: Instant,
        sent: Instant,
        bytes: u64,
        app_limited: bool,
        rtt: &RttEstimator,
    ) {
        self.has_queue = now.saturating_duration_since(sent) > rtt.min() * 3 / 2 + DELAY_NOISE;
        self.update_loss_ratio(bytes, 0.0);
        self.cubic.on_ack(now, sent, bytes, app_limited || self.has_queue, rtt);
        // On a short path, the delay is more likely the peer's than that of a slow link.
        let is_draining = self.drains_queue && self.has_queue && rtt.min() >= MIN_PROTECTED_RTT;
        self.window_limit = if is_draining {
            self.window().saturating_sub(bytes / 3).max(MIN_DRAINED_WINDOW_BYTES)
        } else {
            self.window_limit.saturating_add(bytes / 4)
        };
    }

    fn on_congestion_event(
        &mut self,
        now: Instant,
        sent: Instant,
        is_persistent_congestion: bool,
        lost_bytes: u64,
    ) {
        self.update_loss_ratio(lost_bytes, 1.0);
        let is_explicit_notification = lost_bytes == 0;
        if is_persistent_congestion
            || is_explicit_notification
            || self.has_queue
            || self.loss_ratio > MAX_RANDOM_LOSS_RATIO
        {
            self.cubic.on_congestion_event(now, sent, is_persistent_congestion, lost_bytes);
        }
    }

    fn on_mtu_update(&mut self, new_mtu: u16) {
        self.cubic.on_mtu_update(new_mtu);
    }

    fn window(&self) -> u64 {
        self.cubic.window().min(self.window_limit)
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Self { cubic: self.cubic.clone_box(), ..*self })
    }

    fn initial_window(&self) -> u64 {
        self.cubic.initial_window()
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
