//! Writes: each has one final outcome, is applied at most once, on its base and in order (P2).

use std::collections::{BTreeMap, HashMap, HashSet};

use lazypage_core::{Digest, ErrorKind, Lsn, PageIndex, TransactionId};

use super::{calls::Call, report_violation, snapshots::Snapshots};
use crate::{
    event::{ChunkKey, Fingerprint, Outcome, PageCommit, Reply, Timestamp, Write},
    report::Findings,
};

/// Everything that is known about one transaction id.
#[derive(Default)]
pub struct Transaction<'a> {
    /// In the order of their start, without cancellations.
    pub attempts: Vec<(Timestamp, &'a Write)>,
    /// Those of its attempts and cancellations.
    digests: HashSet<Digest>,
    /// The recorded outcome, and when it was first seen.
    pub outcome: Option<(Timestamp, Outcome)>,
    /// The snapshot that it made, according to an outcome or the log.
    pub lsn: Option<Lsn>,
}

impl Transaction<'_> {
    pub fn has_succeeded(&self) -> bool {
        self.lsn.is_some() || matches!(self.outcome, Some((_, Outcome::Unchanged(..))))
    }

    /// Returns the attempts that can have made the snapshot `lsn`.
    pub fn list_candidates(&self, lsn: Lsn) -> impl Iterator<Item = (Timestamp, &Write)> {
        let is_possible = move |commit: &PageCommit| commit.base_lsn + 1 == lsn;
        self.attempts
            .iter()
            .copied()
            .filter(move |(_, write)| write.commit.as_ref().is_none_or(is_possible))
    }
}

/// The writes of one volume.
#[derive(Default)]
pub struct Writes<'a> {
    pub transactions: HashMap<TransactionId, Transaction<'a>>,
    pub ids_by_lsn: BTreeMap<Lsn, TransactionId>,
    chunks: HashMap<ChunkKey, &'a [(PageIndex, Fingerprint)]>,
}

impl<'a> Writes<'a> {
    pub fn collect_writes(calls: &[Call<'a>], findings: &mut Findings) -> Self {
        let mut writes = Self::default();
        for call in calls {
            for write in &call.request.writes {
                let transaction = writes.transactions.entry(write.id).or_default();
                transaction.digests.insert(write.digest);
                transaction
                    .attempts
                    .extend((!write.is_cancellation).then_some((call.start, write)));
            }
            if let Some(chunk) = &call.request.chunk {
                writes.chunks.insert(chunk.key, &chunk.pages);
            }
            for &(time, reply) in &call.replies {
                match reply {
                    Reply::Outcome(id, outcome) => {
                        writes.add_outcome(*id, time, *outcome, findings)
                    }
                    Reply::Log(commits) => {
                        commits.iter().for_each(|(lsn, id)| writes.add_commit(*id, *lsn, findings));
                    }
                    _ => {}
                }
            }
        }
        writes
    }

    fn add_outcome(
        &mut self,
        id: TransactionId,
        time: Timestamp,
        outcome: Outcome,
        findings: &mut Findings,
    ) {
        findings.add_coverage("outcomes", 1);
        match outcome {
            // These two answer one attempt, and are not recorded.
            Outcome::Refused(ErrorKind::StaleSnapshot | ErrorKind::TransactionIdReused) => return,
            Outcome::Committed(snapshot, _) => self.add_commit(id, snapshot.lsn, findings),
            _ => {}
        }
        let transaction = self.transactions.entry(id).or_default();
        let (first_time, known) = transaction.outcome.get_or_insert((time, outcome));
        *first_time = time.min(*first_time);
        if *known != outcome {
            report_violation!(
                findings,
                OutcomeNotFinal,
                "write {id} got {known:?} and {outcome:?}"
            );
        }
    }

    fn add_commit(&mut self, id: TransactionId, lsn: Lsn, findings: &mut Findings) {
        let known_id = *self.ids_by_lsn.entry(lsn).or_insert(id);
        if known_id != id {
            report_violation!(
                findings,
                ForkedSnapshot,
                "writes {known_id} and {id} made LSN {lsn}"
            );
        }
        let known_lsn = *self.transactions.entry(id).or_default().lsn.get_or_insert(lsn);
        if known_lsn != lsn {
            report_violation!(
                findings,
                DuplicateCommit,
                "write {id} made LSNs {known_lsn} and {lsn}"
            );
        }
    }

    /// Returns the request that made the snapshot `lsn` and all its pages, if a client sent them
    /// and no attempt with other pages can have made it.
    pub fn find_sent_pages(
        &self,
        lsn: Lsn,
    ) -> Option<(&PageCommit, Vec<(PageIndex, Fingerprint)>)> {
        let id = *self.ids_by_lsn.get(&lsn)?;
        let mut commits =
            self.transactions[&id].list_candidates(lsn).map(|(_, it)| it.commit.as_ref());
        let commit = commits.next()??;
        if commits.any(|other| other != Some(commit)) {
            return None;
        }
        let mut pages = commit.pages.clone();
        for index in 0..commit.chunk_count {
            pages.extend_from_slice(self.chunks.get(&(id, commit.base_lsn, index))?);
        }
        Some((commit, pages))
    }

    pub fn check_writes(&self, calls: &[Call], snapshots: &Snapshots, findings: &mut Findings) {
        findings.add_coverage("writes", self.transactions.len());
        findings.add_coverage("commits", self.ids_by_lsn.len());
        let first_lsn = snapshots.first.map_or(0, |first| first.id.lsn);
        for (&lsn, id) in self.ids_by_lsn.range(first_lsn + 1..) {
            check_commit(*id, &self.transactions[id], lsn, snapshots, findings);
            self.check_order(*id, lsn, findings);
        }
        self.check_commit_count(first_lsn, snapshots.get_last_lsn(), findings);
        for call in calls {
            for &(time, reply) in &call.replies {
                self.check_denial(call, (time, reply), snapshots, findings);
            }
        }
    }

    /// A write that is applied twice may leave a snapshot that no reply attributes to it. Each
    /// such snapshot needs a write of its own whose outcome is not known.
    fn check_commit_count(&self, first_lsn: Lsn, last_lsn: Lsn, findings: &mut Findings) {
        let attributed_count = self.ids_by_lsn.range(first_lsn + 1..).count() as u64;
        let unattributed_count = last_lsn.saturating_sub(first_lsn + attributed_count);
        let undecided =
            self.transactions.values().filter(|it| it.outcome.is_none() && it.lsn.is_none());
        let undecided_count = undecided.count() as u64;
        findings.add_coverage("unattributed_commits", unattributed_count as usize);
        if unattributed_count > undecided_count {
            report_violation!(
                findings,
                UnexplainedCommit,
                "{unattributed_count} commits have no known write, and {undecided_count} writes have no known outcome"
            );
        }
    }

    fn check_order(&self, id: TransactionId, lsn: Lsn, findings: &mut Findings) {
        let attempts = &self.transactions[&id].attempts;
        let Some((_, first_attempt)) = attempts.first() else { return };
        let required = first_attempt.requires.iter().map(|required_id| (*required_id, true));
        for (earlier_id, is_required) in
            required.chain(first_attempt.predecessor.map(|it| (it, false)))
        {
            let Some(earlier) = self.transactions.get(&earlier_id) else { continue };
            let names_earlier = |write: &Write| match is_required {
                true => write.requires.contains(&earlier_id),
                false => write.predecessor == Some(earlier_id),
            };
            let follows_commit = |start| {
                earlier.lsn.is_some() && earlier.outcome.is_some_and(|(time, _)| time < start)
            };
            // A stale `strict` write is decided without a record, and may commit later on a new base.
            let is_binding = (is_required
                || earlier.attempts.iter().all(|(_, it)| it.commit.is_none()))
                && attempts
                    .iter()
                    .all(|(start, write)| names_earlier(write) || follows_commit(*start));
            let is_refused = matches!(earlier.outcome, Some((_, Outcome::Refused(_))));
            if is_binding && (earlier.lsn > Some(lsn) || (is_required && is_refused)) {
                let outcome = earlier.outcome.map(|(_, outcome)| outcome);
                report_violation!(
                    findings,
                    WrongOrder,
                    "write {id} made LSN {lsn}, but the earlier write {earlier_id} got {outcome:?}"
                );
            }
        }
    }

    /// Checks a reply that says that a write has not been applied.
    fn check_denial(
        &self,
        call: &Call,
        (reply_time, reply): (Timestamp, &Reply),
        snapshots: &Snapshots,
        findings: &mut Findings,
    ) {
        match *reply {
            Reply::NoOutcome => {
                let Some(id) = call.request.lookup_id else { return };
                if let Some((time, outcome)) = self.transactions.get(&id).and_then(|it| it.outcome)
                    && time < call.start
                {
                    report_violation!(
                        findings,
                        LostCommit,
                        "write {id} has no outcome after {outcome:?}"
                    );
                }
            }
            Reply::Outcome(id, Outcome::Refused(ErrorKind::TransactionIdReused))
                if self.transactions.get(&id).is_none_or(|it| it.digests.len() < 2) =>
            {
                report_violation!(findings, UnfoundedRefusal, "the id {id} has only one digest");
            }
            Reply::Outcome(id, Outcome::Refused(ErrorKind::StaleSnapshot)) => {
                let write = call.request.writes.iter().find(|write| write.id == id);
                if let Some(commit) = write.and_then(|write| write.commit.as_ref()) {
                    self.check_stale_refusal(id, commit, reply_time, snapshots, findings);
                }
            }
            _ => {}
        }
    }

    fn check_stale_refusal(
        &self,
        id: TransactionId,
        commit: &PageCommit,
        reply_time: Timestamp,
        snapshots: &Snapshots,
        findings: &mut Findings,
    ) {
        findings.add_coverage("stale_refusals", 1);
        let base_lsn = commit.base_lsn;
        if commit.base_hash.is_some_and(|hash| snapshots.hashes.get(&base_lsn) != Some(&hash)) {
            return;
        }
        if snapshots.head_read_times.get(&base_lsn).is_some_and(|start| *start > reply_time) {
            report_violation!(
                findings,
                UnfoundedRefusal,
                "write {id} was stale on LSN {base_lsn}, which was the head afterwards"
            );
        }
        if self.ids_by_lsn.get(&(base_lsn + 1)) == Some(&id) {
            report_violation!(
                findings,
                OutcomeNotFinal,
                "write {id} was stale on LSN {base_lsn}, and made the next one"
            );
        }
    }
}

fn check_commit(
    id: TransactionId,
    transaction: &Transaction,
    lsn: Lsn,
    snapshots: &Snapshots,
    findings: &mut Findings,
) {
    let Some(&(first_start, _)) = transaction.attempts.first() else {
        return report_violation!(
            findings,
            UnexplainedCommit,
            "LSN {lsn} was made by {id}, which was never sent"
        );
    };
    if let Some((_, outcome @ (Outcome::Refused(_) | Outcome::Unchanged(..)))) = transaction.outcome
    {
        report_violation!(
            findings,
            OutcomeNotFinal,
            "write {id} got {outcome:?}, and made LSN {lsn}"
        );
    }
    if snapshots.seen.find_maximum_before(first_start) >= Some(lsn) {
        report_violation!(
            findings,
            ForkedSnapshot,
            "write {id} made LSN {lsn}, which existed before it was sent"
        );
    }
    let base_hash = snapshots.hashes.get(&(lsn - 1));
    let has_right_hash = |commit: &PageCommit| {
        commit.base_hash.zip(base_hash).is_none_or(|(sent, known)| sent == *known)
    };
    if !transaction
        .list_candidates(lsn)
        .any(|(_, write)| write.commit.as_ref().is_none_or(has_right_hash))
    {
        report_violation!(
            findings,
            WrongBase,
            "write {id} made LSN {lsn}, but was never based on the snapshot before it"
        );
    }
}
