//! A follower's handling of entries and snapshots.
//!
//! Every request is answered at once with the durable prefix, and again when that prefix grows. So
//! a slow disk delays commits, but causes no election.

use super::state::Raft;
use crate::context::Context;
use crate::entry::{Snapshot, Vote};
use crate::message::{Append, Reply, RequestId};
use crate::wal::{GroupLog, Record};
use crate::{Error, NodeId};

/// A disk that is merely slow keeps no learner from being promoted.
const MIN_REPORTED_STALL_TICKS: u32 = 30;

impl Raft {
    /// Follows `sender` and returns true, unless `term` has ended.
    fn follow_leader(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        term: u64,
    ) -> Result<bool, Error> {
        if term < self.vote.term {
            context.send_message(sender, Reply::Refused(self.vote));
            return Ok(false);
        }
        self.set_vote(context, Vote::new_elected(term, sender))?;
        (self.contact_time, self.pre_election) = (Some(context.now), None);
        self.postpone_election(context);
        Ok(true)
    }

    pub(super) fn handle_append(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        append: Append,
    ) -> Result<(), Error> {
        let Append { id, previous, mut entries, committed_end } = append;
        let start = previous.map_or(0, |log_id| log_id.get_end());
        let is_consecutive = (entries.iter().zip(0..))
            .all(|(entry, offset)| start.checked_add(offset) == Some(entry.log_id.index));
        if !is_consecutive || !self.follow_leader(context, sender, id.term)? {
            return Ok(());
        }
        let known_count = context.read_log(|log| {
            // A purged entry is committed, so it equals the leader's.
            let is_known = |log_id| log.contains_log_id(log_id) || log.is_purged(log_id);
            match previous.filter(|log_id| !is_known(*log_id)) {
                Some(missing) => Err(log.find_last_candidate(missing)),
                None => Ok(entries.iter().take_while(|entry| is_known(entry.log_id)).count()),
            }
        });
        match known_count {
            Ok(known_count) => {
                let end = start + entries.len() as u64;
                entries.drain(..known_count);
                self.write_entries(context, entries);
                self.accept_prefix(context, id, end, committed_end);
            }
            Err(hint) => context.send_message(sender, Reply::Conflict { id, hint }),
        }
        Ok(())
    }

    pub(super) fn handle_snapshot(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        id: RequestId,
        snapshot: Snapshot,
    ) -> Result<(), Error> {
        if !self.follow_leader(context, sender, id.term)? {
            return Ok(());
        }
        // The leader repeats the request until this replica has the snapshot's prefix.
        let end = if self.lacks_prefix(context, &snapshot) {
            self.offered_snapshot = Some(snapshot);
            0
        } else {
            snapshot.log_id.get_end()
        };
        self.accept_prefix(context, id, end, end);
        Ok(())
    }

    fn lacks_prefix(&self, context: &Context, snapshot: &Snapshot) -> bool {
        snapshot.log_id.get_end() > self.committed_end
            && !context.read_log(|log| log.contains_log_id(snapshot.log_id))
    }

    /// Replaces the log with `snapshot`, which has been loaded. Returns false if the log has
    /// meanwhile received the snapshot's entries.
    pub fn install_snapshot(&mut self, context: &Context, snapshot: &Snapshot) -> bool {
        if !self.lacks_prefix(context, snapshot) {
            return false;
        }
        context.write_records([
            Record::TruncateFrom(0),
            Record::Snapshot(Box::new(snapshot.clone())),
            Record::Purge(snapshot.log_id),
        ]);
        self.committed_end = snapshot.log_id.get_end();
        self.membership = context.read_log(GroupLog::get_membership);
        true
    }

    /// Records that the log equals the leader's up to `end`, and answers the request `id`.
    fn accept_prefix(
        &mut self,
        context: &mut Context,
        id: RequestId,
        end: u64,
        committed_end: u64,
    ) {
        self.accepted.extend_to(context, end);
        self.accepted.advance_synced_end(context.synced_sequence);
        self.accepted.serial = self.accepted.serial.max(id.serial);
        self.committed_end = self.committed_end.max(committed_end.min(self.accepted.end));
        self.send_acknowledgement(context);
    }

    pub(super) fn send_acknowledgement(&self, context: &mut Context) {
        if let Some((leader, _)) = self.get_followed_leader() {
            let id = RequestId { term: self.vote.term, serial: self.accepted.serial };
            let synced_end = self.accepted.synced_end;
            let reply = Reply::Appended {
                id,
                synced_end,
                disk_pressure: context.wal.get_disk_pressure(),
                health: self.compute_reported_health(context),
                is_leader_unreachable: context.outbox.get_peer(leader).is_unreachable,
            };
            context.send_message(leader, reply);
            if let tick_count @ MIN_REPORTED_STALL_TICKS.. = context.count_stalled_ticks() {
                context.send_message(leader, Reply::DiskStalled(tick_count));
            }
        }
    }
}
