//! The parameters of a link.

use serde::{Deserialize, Serialize};

/// The parameters of one device's link. The field names are those of `workloads/FORMAT.md`, plus
/// `duplicate_percent` and `queue_ms`. The default is a link with no delay, limit or loss.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkProfile {
    /// Round-trip propagation delay; each direction has half.
    pub rtt_ms: f64,
    /// Bandwidth towards the device, IP and UDP headers included.
    pub down_kbit_s: f64,
    /// Bandwidth from the device, IP and UDP headers included.
    pub up_kbit_s: f64,
    /// Share of packets lost, in each direction.
    pub loss_percent: f64,
    /// Mean length of a run of losses. At 1, losses are independent.
    pub loss_burst_packets: f64,
    /// Upper bound of a uniform addition to the round trip. It never reorders packets.
    pub jitter_ms: f64,
    /// Time after the link comes up during which packets wait in its queue.
    pub connect_delay_ms: f64,
    /// Share of delivered packets that arrive twice.
    pub duplicate_percent: f64,
    /// A packet is dropped if the queue before it needs longer than this to transmit.
    pub queue_ms: f64,
}

impl Default for LinkProfile {
    fn default() -> Self {
        Self {
            rtt_ms: 0.0,
            down_kbit_s: 1e9,
            up_kbit_s: 1e9,
            loss_percent: 0.0,
            loss_burst_packets: 1.0,
            jitter_ms: 0.0,
            connect_delay_ms: 0.0,
            duplicate_percent: 0.0,
            queue_ms: 1000.0,
        }
    }
}

impl LinkProfile {
    /// Returns the bad link: 300 ms round trip, 1 Mbit/s down, 256 kbit/s up and 2% loss.
    pub fn create_bad() -> Self {
        Self {
            rtt_ms: 300.0,
            down_kbit_s: 1000.0,
            up_kbit_s: 256.0,
            loss_percent: 2.0,
            ..Self::default()
        }
    }

    /// Checks that every field is in its range. The error names the first one that is not.
    pub fn validate_ranges(&self) -> Result<(), String> {
        const HOUR_MS: f64 = 3_600_000.0;
        let fields = [
            ("rtt_ms", self.rtt_ms, 0.0..=HOUR_MS),
            ("down_kbit_s", self.down_kbit_s, 0.001..=1e12),
            ("up_kbit_s", self.up_kbit_s, 0.001..=1e12),
            ("loss_percent", self.loss_percent, 0.0..=100.0),
            ("loss_burst_packets", self.loss_burst_packets, 1.0..=1e9),
            ("jitter_ms", self.jitter_ms, 0.0..=HOUR_MS),
            ("connect_delay_ms", self.connect_delay_ms, 0.0..=HOUR_MS),
            ("duplicate_percent", self.duplicate_percent, 0.0..=100.0),
            ("queue_ms", self.queue_ms, 0.0..=HOUR_MS),
        ];
        match fields.into_iter().find(|(_, value, range)| !range.contains(value)) {
            Some((name, value, range)) => Err(format!("{name} = {value} is outside {range:?}")),
            None => Ok(()),
        }
    }
}
