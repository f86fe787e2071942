//! Pre-votes and elections.
//!
//! Every request and grant waits for the fsync of all earlier writes. Votes need that for safety.
//! For pre-votes, it keeps a slow disk from starting the next term before the last one's votes arrive.

use std::collections::BTreeSet;

use tokio::time::Instant;

use super::state::{Ballot, Raft, draw_election_delay, get_leader_lease};
use crate::context::Context;
use crate::entry::{EntryPayload, Vote};
use crate::message::{Reply, Request, VoteRequest};
use crate::wal::GroupLog;
use crate::{Error, NodeId};

impl Raft {
    /// Returns when this replica campaigns unless it hears from a leader.
    pub fn get_election_deadline(&self) -> Option<Instant> {
        self.leader.is_none().then_some(self.election_deadline)
    }

    pub fn check_election_deadline(&mut self, context: &mut Context) -> Result<(), Error> {
        if self.get_election_deadline().is_none_or(|deadline| context.now < deadline) {
            return Ok(());
        }
        self.election_deadline = context.now + draw_election_delay(context);
        self.contact_time = None;
        if !self.may_campaign(context) {
            return Ok(());
        }
        self.pre_election = Some(self.request_votes(context, self.vote.term + 1, true));
        self.count_votes(context)
    }

    /// Lists the nodes whose votes count. Recovery asks only voters, so no other replica may lead,
    /// except one that takes the position of a lost voter.
    fn list_electors(&self) -> BTreeSet<NodeId> {
        let configuration = &self.membership.configuration;
        match self.lost_node.filter(|node_id| configuration.needs_voter(*node_id)) {
            Some(_) => configuration.nodes.clone(),
            None => configuration.list_voters(),
        }
    }

    pub(super) fn may_campaign(&self, context: &Context) -> bool {
        self.leader.is_none()
            && self.list_electors().contains(&context.node_id)
            && context.read_log(|log| log.state.bound.is_none())
    }

    fn request_votes(&self, context: &mut Context, term: u64, is_pre_vote: bool) -> Ballot {
        let last_log_id = context.read_log(GroupLog::get_last_log_id);
        let request = VoteRequest { term, last_log_id, is_pre_vote };
        for node_id in self.list_electors() {
            if node_id != context.node_id {
                context.send_after_sync(node_id, Request::Vote(request));
            }
        }
        Ballot { request, start_time: context.now, supporters: [context.node_id].into() }
    }

    pub(super) fn start_election(&mut self, context: &mut Context) -> Result<(), Error> {
        self.set_vote(context, Vote::new(self.vote.term + 1, context.node_id))?;
        self.election_deadline = context.now + draw_election_delay(context);
        self.campaign_sequence = context.wal.get_written_sequence();
        self.election = Some(self.request_votes(context, self.vote.term, false));
        self.count_votes(context)
    }

    /// Returns the first entry of the term if `ballot` is won.
    fn select_first_entry(&self, context: &Context, ballot: &Ballot) -> Option<EntryPayload> {
        let configuration = &self.membership.configuration;
        let is_supporter = |node_id| ballot.supporters.contains(&node_id);
        if configuration.is_voter(context.node_id) && configuration.is_quorum(is_supporter) {
            return Some(EntryPayload::Blank);
        }
        let lost_node = self.lost_node?;
        let replaced = ballot.supporters.iter().filter_map(|substitute| {
            let replaced = configuration.replace_voter(lost_node, *substitute)?;
            (replaced.is_voter(context.node_id) && replaced.is_quorum(is_supporter))
                .then_some(replaced)
        });
        replaced.map(EntryPayload::Membership).next()
    }

    fn count_votes(&mut self, context: &mut Context) -> Result<(), Error> {
        let select = |ballot: &Option<Ballot>| self.select_first_entry(context, ballot.as_ref()?);
        if let Some(first_entry) = select(&self.election) {
            self.set_vote(context, Vote::new_elected(self.vote.term, context.node_id))?;
            self.start_leading(context, first_entry);
        } else if select(&self.pre_election).is_some() {
            self.start_election(context)?;
        }
        Ok(())
    }

    pub(super) fn handle_granted_vote(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        request: VoteRequest,
    ) -> Result<(), Error> {
        let ballot = if request.is_pre_vote { &mut self.pre_election } else { &mut self.election };
        if let Some(ballot) = ballot.as_mut().filter(|it| it.request.term == request.term) {
            ballot.supporters.insert(sender);
        }
        self.count_votes(context)
    }

    pub(super) fn handle_vote_request(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        request: VoteRequest,
    ) -> Result<(), Error> {
        let vote = Vote::new(request.term, sender);
        let required_log_id = context.read_log(|log| {
            log.get_last_log_id().max(log.state.bound.as_ref().map(|bound| bound.log_id))
        });
        let is_granted = (request.term > self.vote.term || vote == self.vote)
            && request.last_log_id >= required_log_id
            && (!request.is_pre_vote || self.may_grant_pre_vote(context, sender, request));
        if !is_granted {
            context.send_after_sync(sender, Reply::Refused(self.vote));
            return Ok(());
        }
        if !request.is_pre_vote {
            self.set_vote(context, vote)?;
            self.postpone_election(context);
        }
        context.send_after_sync(sender, Reply::VoteGranted(request));
        Ok(())
    }

    fn may_grant_pre_vote(&self, context: &Context, sender: NodeId, request: VoteRequest) -> bool {
        let has_leader = self.leader.is_some()
            || self.contact_time.is_some_and(|it| context.now < it + get_leader_lease(context));
        // Of two simultaneous requests with equal logs, that of the lower node id wins. Otherwise
        // both replicas would vote for themselves.
        let has_priority = self.pre_election.as_ref().is_some_and(|local| {
            context.now < local.start_time + context.heartbeat_interval
                && (local.request.term, local.request.last_log_id)
                    == (request.term, request.last_log_id)
                && context.node_id < sender
        });
        !has_leader && !has_priority
    }
}
