//! Lets a replica whose process has restarted rejoin with a majority, if its log is current.
//!
//! The sync record shows that the log holds all that its last incarnation acknowledged. The replica
//! first asks for reports under that incarnation, so a voter that knows a later one refuses it.
//! - If all voters answer, or one refuses, it draws an incarnation and runs a full recovery.
//! - Otherwise it *resumes*: it continues as if the previous process had only been paused.
//!
//! A snapshot of a virtual machine restores the sync record together with the disk, and a resumption
//! tells only a majority. So object storage grants each incarnation one resumption.

use tokio::time::Instant;

use crate::context::Context;
use crate::markers::{MarkerRequest, Markers};

/// The number of heartbeat intervals for which a replica waits for all voters before it resumes.
const RESUMPTION_DELAY_INTERVALS: u32 = 10;

pub(super) struct Resumption {
    earliest_time: Instant,
    claim: Option<MarkerRequest<bool>>,
}

impl Resumption {
    /// Returns `None` unless the replica's log is current.
    pub fn start(context: &Context) -> Option<Self> {
        let earliest_time = context.now + context.heartbeat_interval * RESUMPTION_DELAY_INTERVALS;
        context.has_current_log().then_some(Self { earliest_time, claim: None })
    }

    /// Returns whether the replica may resume, once that is known. Call it only while a quorum answers.
    pub fn poll_claim(&mut self, context: &Context, markers: &Markers) -> Option<bool> {
        if context.now < self.earliest_time {
            return None;
        }
        let start_claim = || {
            let term = context.read_log(|log| log.state.vote.map_or(0, |vote| vote.term));
            markers.start_claim(context.node_id, context.get_incarnation(context.node_id), term)
        };
        self.claim.get_or_insert_with(start_claim).get_result().copied()
    }
}
