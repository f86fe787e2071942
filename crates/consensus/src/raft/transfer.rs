//! Leadership transfer: an offer, a pause of writes until the target has every entry, and an election.
//!
//! A group has no leader while the votes wait for the disk. So the offer and its reply each wait
//! for an fsync, and an offer that takes long expires before writes pause. The leader's own disk may
//! be slower, since a slow disk is a reason for a transfer, and other voters can elect the target.

use super::progress::HEARTBEAT_TICKS;
use super::state::{Raft, Transfer, TransferPhase};
use crate::NodeId;
use crate::context::Context;
use crate::message::{Request, RequestId};

/// The number of entries by which the target may lag. Writes pause while it catches up.
const MAX_TRANSFER_LAG: u64 = 16;
const LEADER_SYNC_TIMEOUT_TICKS: u32 = 15;
const OFFER_TIMEOUT_TICKS: u32 = 5;
/// The number of ticks after which writes resume if the target has not campaigned.
const TRANSFER_TIMEOUT_TICKS: u32 = 10;

impl Raft {
    fn get_transfer(&self) -> Option<&Transfer> {
        self.leader.as_ref()?.transfer.as_ref()
    }

    pub fn has_transfer(&self) -> bool {
        self.get_transfer().is_some()
    }

    /// Returns whether a transfer keeps this leader from appending entries.
    pub fn is_paused(&self) -> bool {
        let phase = self.get_transfer().map(|transfer| &transfer.phase);
        matches!(phase, Some(TransferPhase::Draining | TransferPhase::Requested))
    }

    fn is_up_to_date_voter(&self, node_id: NodeId) -> bool {
        let follower = self.leader.as_ref().and_then(|leader| leader.followers.get(&node_id));
        follower.is_some_and(|progress| {
            !progress.is_probing
                && progress.silent_ticks <= HEARTBEAT_TICKS
                && progress.matched_end + MAX_TRANSFER_LAG >= self.accepted.end
        }) && self.membership.configuration.is_voter(node_id)
    }

    /// Offers leadership to `target`, if it is an up-to-date voter and no transfer is in progress.
    pub fn offer_leadership(&mut self, context: &Context, target: NodeId) {
        let is_ready = !self.has_transfer() && self.is_up_to_date_voter(target);
        if let Some(leader) = self.leader.as_mut().filter(|_| is_ready) {
            let phase = TransferPhase::Syncing(context.wal.get_written_sequence());
            let remaining_ticks = LEADER_SYNC_TIMEOUT_TICKS;
            leader.transfer = Some(Transfer { target, phase, remaining_ticks });
        }
    }

    /// Starts a transfer without an offer, which needs this node's disk and a request to this node.
    /// Returns false unless `target` is an up-to-date voter and writes are not yet paused.
    pub(super) fn start_draining(&mut self, target: NodeId) -> bool {
        let is_ready = !self.is_paused() && self.is_up_to_date_voter(target);
        if let Some(leader) = self.leader.as_mut().filter(|_| is_ready) {
            let (phase, remaining_ticks) = (TransferPhase::Draining, TRANSFER_TIMEOUT_TICKS);
            leader.transfer = Some(Transfer { target, phase, remaining_ticks });
        }
        is_ready
    }

    pub(super) fn handle_offer_reply(&mut self, id: RequestId, is_accepted: bool) {
        if let Some(leader) = self.leader.as_mut().filter(|_| id.term == self.vote.term)
            && let Some(Transfer { target, .. }) =
                leader.transfer.take_if(|it| it.phase == TransferPhase::Offered(id.serial))
        {
            let (phase, remaining_ticks) = (TransferPhase::Draining, TRANSFER_TIMEOUT_TICKS);
            leader.transfer = is_accepted.then_some(Transfer { target, phase, remaining_ticks });
        }
    }

    /// Sends the offer once the log is durable. Tells the target to campaign once it has every
    /// entry, and the outcome of each is known.
    pub fn advance_transfer(&mut self, context: &mut Context) {
        let Some(leader) = &mut self.leader else { return };
        let Some(transfer) = &mut leader.transfer else { return };
        let (term, end) = (self.vote.term, self.accepted.end);
        let matched_end = leader.followers.get(&transfer.target).map(|it| it.matched_end);
        match transfer.phase {
            TransferPhase::Syncing(sequence) if sequence <= context.synced_sequence => {
                let id = RequestId { term, serial: leader.next_serial };
                leader.next_serial += 1;
                transfer.phase = TransferPhase::Offered(id.serial);
                transfer.remaining_ticks = OFFER_TIMEOUT_TICKS;
                context.send_message(transfer.target, Request::OfferLeadership(id));
            }
            TransferPhase::Draining if self.committed_end == end && matched_end == Some(end) => {
                transfer.phase = TransferPhase::Requested;
                context.send_message(transfer.target, Request::Campaign { term });
            }
            _ => {}
        }
    }
}
