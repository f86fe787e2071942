//! The link model: when, and whether, each packet arrives. Time is an argument.
//!
//! Each direction is a drop-tail queue in front of a transmitter of fixed bandwidth, followed by
//! random loss and a propagation delay. A lost packet has used its bandwidth. Arrival times in one
//! direction never decrease, so packets are not reordered.

use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::link::LinkProfile;

/// IPv4 and UDP headers, counted for every packet.
const HEADER_BYTES: usize = 28;
/// Larger packets, headers included, are dropped.
const MTU_BYTES: usize = 1500;

/// The direction of a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// From the device to the server.
    Up,
    /// From the server to the device.
    Down,
}

/// Totals of one direction since the link was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DirectionCounters {
    /// Packets that entered the queue, including those lost afterwards.
    pub packet_count: u64,
    /// Bytes of those packets, headers included.
    pub byte_count: u64,
    /// Packets that were transmitted and lost at random.
    pub lost_packet_count: u64,
    /// Packets dropped because the queue was full.
    pub overflow_packet_count: u64,
}

/// Totals of both directions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkCounters {
    /// From the device to the server.
    pub up: DirectionCounters,
    /// From the server to the device.
    pub down: DirectionCounters,
}

/// The schedule of a packet that was neither dropped nor lost.
#[derive(Clone, Copy, Debug)]
pub struct Delivery {
    /// When the packet reaches the other end.
    pub arrival_time: Instant,
    /// How many copies arrive: 1, or 2 if it was duplicated.
    pub copy_count: usize,
    /// The link must stay up until this time for the packet to arrive.
    required_until: Instant,
    epoch: u64,
}

#[derive(Debug, Default)]
struct DirectionState {
    busy_until: Option<Instant>,
    last_arrival_time: Option<Instant>,
    in_loss_burst: bool,
    counters: DirectionCounters,
}

/// The state of one link. It starts up, with no connect delay.
#[derive(Debug)]
pub struct LinkModel {
    profile: LinkProfile,
    random: SmallRng,
    is_up: bool,
    /// When the connect delay ends.
    ready_time: Option<Instant>,
    /// Counts the transitions from up to down.
    epoch: u64,
    last_down_time: Option<Instant>,
    directions: [DirectionState; 2],
}

fn convert_milliseconds(milliseconds: f64) -> Duration {
    Duration::try_from_secs_f64(milliseconds / 1000.0).unwrap_or_default()
}

impl LinkModel {
    /// Creates a link whose random choices depend only on `seed` and the packets offered.
    pub fn new(profile: LinkProfile, seed: u64) -> Self {
        Self {
            profile,
            random: SmallRng::seed_from_u64(seed),
            is_up: true,
            ready_time: None,
            epoch: 0,
            last_down_time: None,
            directions: Default::default(),
        }
    }

    /// Replaces the parameters for the packets offered from now on.
    pub fn set_profile(&mut self, profile: LinkProfile) {
        self.profile = profile;
    }

    /// Brings the link up with empty queues and starts the connect delay. No effect if it is up.
    pub fn set_up(&mut self, now: Instant) {
        if !self.is_up {
            self.is_up = true;
            self.ready_time = Some(now + convert_milliseconds(self.profile.connect_delay_ms));
            for state in &mut self.directions {
                *state = DirectionState { counters: state.counters, ..Default::default() };
            }
        }
    }

    /// Takes the link down. Only packets that have already left the device still arrive.
    pub fn set_down(&mut self, now: Instant) {
        if self.is_up {
            self.is_up = false;
            self.epoch += 1;
            self.last_down_time = Some(now);
        }
    }

    /// Returns the totals since the link was created.
    pub fn get_counters(&self) -> LinkCounters {
        LinkCounters { up: self.directions[0].counters, down: self.directions[1].counters }
    }

    /// Offers a UDP datagram of `payload_bytes` at `now`. Returns `None` if it is dropped or lost.
    pub fn offer_packet(
        &mut self,
        direction: Direction,
        payload_bytes: usize,
        now: Instant,
    ) -> Option<Delivery> {
        let packet_bytes = payload_bytes + HEADER_BYTES;
        if !self.is_up || packet_bytes > MTU_BYTES {
            return None;
        }
        let profile = &self.profile;
        let state = &mut self.directions[direction as usize];
        let earliest_time = self.ready_time.map_or(now, |ready_time| ready_time.max(now));
        let start_time = state.busy_until.map_or(earliest_time, |time| time.max(earliest_time));
        if start_time - earliest_time > convert_milliseconds(profile.queue_ms) {
            state.counters.overflow_packet_count += 1;
            return None;
        }
        // One direction carries all the jitter, so that the addition to a round trip is uniform.
        let (kbit_s, jitter_ms) = match direction {
            Direction::Up => (profile.up_kbit_s, 0.0),
            Direction::Down => (profile.down_kbit_s, profile.jitter_ms),
        };
        let departure_time = start_time + convert_milliseconds(packet_bytes as f64 * 8.0 / kbit_s);
        state.busy_until = Some(departure_time);
        state.counters.packet_count += 1;
        state.counters.byte_count += packet_bytes as u64;

        let loss_probability = compute_loss_probability(profile, state.in_loss_burst);
        state.in_loss_burst = self.random.random::<f64>() < loss_probability;
        if state.in_loss_burst {
            state.counters.lost_packet_count += 1;
            return None;
        }
        let delay_ms = profile.rtt_ms / 2.0 + jitter_ms * self.random.random::<f64>();
        let arrival_time = departure_time + convert_milliseconds(delay_ms);
        let arrival_time = state.last_arrival_time.map_or(arrival_time, |t| t.max(arrival_time));
        state.last_arrival_time = Some(arrival_time);
        let is_duplicated = self.random.random::<f64>() * 100.0 < profile.duplicate_percent;
        Some(Delivery {
            arrival_time,
            copy_count: 1 + usize::from(is_duplicated),
            required_until: if direction == Direction::Up { departure_time } else { arrival_time },
            epoch: self.epoch,
        })
    }

    /// Returns whether the link stayed up for as long as `delivery` needed it.
    pub fn is_deliverable(&self, delivery: &Delivery) -> bool {
        delivery.epoch == self.epoch
            || (delivery.epoch + 1 == self.epoch
                && self.last_down_time.is_some_and(|time| delivery.required_until <= time))
    }
}

/// A two-state Markov chain (Gilbert) whose stationary loss rate is `loss_percent`, and whose runs
/// of losses have the mean length `loss_burst_packets`.
fn compute_loss_probability(profile: &LinkProfile, in_loss_burst: bool) -> f64 {
    let loss_rate = profile.loss_percent / 100.0;
    let burst_length = profile.loss_burst_packets;
    if burst_length * (1.0 - loss_rate) <= 1.0 {
        // Independent losses already have runs of at least that mean length.
        loss_rate
    } else if in_loss_burst {
        1.0 - 1.0 / burst_length
    } else {
        loss_rate / (burst_length * (1.0 - loss_rate))
    }
}
