//! Raft for one replica, as a state machine without tasks or I/O.
//!
//! Beyond the paper, it has pre-votes, leaders that step down without a quorum, leadership
//! transfer, and the rules that recovery adds: the log bound, the fence and eras.

mod election;
mod follower;
mod handover;
mod leader;
mod progress;
mod state;
#[cfg(test)]
mod tests;
mod transfer;

pub(crate) use leader::FollowerStatus;
pub(crate) use state::Raft;

use crate::context::Context;
use crate::message::{Reply, Request};
use crate::{Error, NodeId};

impl Raft {
    /// An error means that the replica must stop.
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        request: Request,
    ) -> Result<(), Error> {
        match request {
            Request::Append(append) => self.handle_append(context, sender, append)?,
            Request::InstallSnapshot(id, snapshot) => {
                self.handle_snapshot(context, sender, id, *snapshot)?;
            }
            Request::Vote(request) => self.handle_vote_request(context, sender, request)?,
            Request::Campaign { term } if term == self.vote.term && self.may_campaign(context) => {
                self.start_election(context)?;
            }
            _ => {}
        }
        Ok(())
    }

    /// An error means that the replica must stop.
    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        reply: Reply,
    ) -> Result<(), Error> {
        match reply {
            Reply::Appended { id, synced_end, disk_pressure, health, is_leader_unreachable } => {
                if let Some(progress) = self.handle_acknowledgement(context, sender, id, synced_end)
                {
                    progress.record_condition(disk_pressure, health, is_leader_unreachable);
                }
            }
            Reply::DiskStalled(tick_count) => self.handle_follower_stall(sender, tick_count),
            Reply::Conflict { id, hint } => self.handle_conflict(context, sender, id, hint),
            Reply::VoteGranted(request) => self.handle_granted_vote(context, sender, request)?,
            Reply::Refused(vote) if vote.term > self.vote.term => self.set_vote(context, vote)?,
            Reply::LeadershipOffer { id, is_accepted } => self.handle_offer_reply(id, is_accepted),
            _ => {}
        }
        Ok(())
    }

    /// Acts on the entries that have become durable.
    pub fn handle_sync(&mut self, context: &mut Context) {
        if self.accepted.advance_synced_end(context.synced_sequence) {
            self.leader.iter_mut().for_each(|leader| leader.stalled_ticks = 0);
            self.advance_commit();
            self.send_acknowledgement(context);
        }
    }
}
