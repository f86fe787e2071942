//! The state machine of one volume, for one term of its shard's leader.
//!
//! A decision is a guess until its entry is applied. Each entry names the head and the outcome count
//! that it was decided on, so a wrong guess is rejected, along with everything chained on it.
//!
//! Invariants:
//! - At most one write has the turn, and it makes at most one entry.
//! - No transaction id gets a second entry while its outcome record exists.
//! - Entries are applied in order, and at most [`MAX_ADMITTED_WRITES`] are pending.
//! - After the first failure no entry is built. So the entries of a replacement sequencer follow all
//!   entries of its predecessor in the log.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use lazypage_core::{
    Error, Lsn, Outcome, OutcomeRecord, Result, SnapshotId, TransactionId, error,
    script::{KeyList, RowidSet, StoredKeyList},
};

use crate::{
    Disposition, Effect, Entry, Head, Notification, PendingKeys, ReservationRequest, Step,
    Submission, Time, Transition, Waiter, recent::RecentWrites, schedule::Schedule,
};

/// The limit on the writes of one volume that are queued or pending.
pub const MAX_ADMITTED_WRITES: usize = 4096;
/// The last quarter of that limit is for devices with fewer queued writes than this.
const FEW_WRITES: usize = 16;
const OVERLOAD_RETRY_DELAY: Duration = Duration::from_millis(250);

pub(crate) type Notifications<W> = VecDeque<(W, Notification)>;

struct Turn {
    submission: Submission,
    started_at: Time,
    has_entry: bool,
}

/// Orders the writes of one volume. `J` is the driver's description of a write.
pub struct Sequencer<J, W> {
    head: Head,
    /// Covers the commits up to `head`.
    keys: PendingKeys,
    /// The applied outcome count, or why the sequencer has failed.
    applied_count: Result<u64>,
    /// The snapshot at the applied outcome count, and then the one after each pending entry.
    snapshots: VecDeque<SnapshotId>,
    schedule: Schedule<J, W>,
    turn: Option<Turn>,
    recent: RecentWrites<W>,
    /// By the awaited outcome count.
    apply_waiters: BTreeMap<u64, Vec<W>>,
    notifications: Notifications<W>,
}

impl<J, W: Waiter> Sequencer<J, W> {
    /// Starts from the applied `head`, and the key catalog at that head.
    pub fn new(head: Head, keys: PendingKeys) -> Self {
        Self {
            head,
            keys,
            applied_count: Ok(head.outcome_count),
            snapshots: VecDeque::from([head.snapshot.id]),
            schedule: Schedule::new(),
            turn: None,
            recent: RecentWrites::new(),
            apply_waiters: BTreeMap::new(),
            notifications: VecDeque::new(),
        }
    }

    /// Returns the head after all decided writes, pending ones included.
    pub fn get_head(&self) -> Head {
        self.head
    }

    /// Returns the catalog at the head, and the key lists of the pending commits.
    pub fn get_keys(&self) -> &PendingKeys {
        &self.keys
    }

    /// Returns the LSN, the key list and the sequential numbers of the write `id`, if it is a pending commit.
    pub fn find_pending_commit(&self, id: TransactionId) -> Option<(Lsn, &KeyList, &RowidSet)> {
        let (lsn, numbers) = self.recent.find_commit(id)?;
        Some((*lsn, self.keys.find_list(*lsn)?, numbers))
    }

    /// Returns the number of applied writes, or why the sequencer has failed and must be replaced.
    pub fn get_applied_count(&self) -> Result<u64> {
        self.applied_count.clone()
    }

    /// Returns whether a write waits for its turn.
    pub fn has_queued_writes(&self) -> bool {
        self.schedule.queue.count_jobs() > 0
    }

    /// Returns whether a write has the turn.
    pub fn has_turn(&self) -> bool {
        self.turn.is_some()
    }

    /// Returns whether the sequencer can be dropped without an effect on any write or ticket.
    pub fn is_quiescent(&mut self, now: Time) -> bool {
        let Ok(applied_count) = self.applied_count else { return true };
        applied_count == self.head.outcome_count
            && self.turn.is_none()
            && !self.has_queued_writes()
            && !self.schedule.has_tickets(now)
    }

    /// Returns the next answer for a waiter.
    pub fn poll_notification(&mut self) -> Option<(W, Notification)> {
        self.notifications.pop_front()
    }

    /// Queues a write. Fails with `Overloaded`, or with the sequencer's failure.
    pub fn push_write(&mut self, submission: Submission, job: J, now: Time) -> Result<()> {
        let pending_count = (self.head.outcome_count - self.get_applied_count()?) as usize;
        let queue = &mut self.schedule.queue;
        let write_count = pending_count + queue.count_jobs() + usize::from(self.turn.is_some());
        if write_count >= MAX_ADMITTED_WRITES
            || (write_count >= MAX_ADMITTED_WRITES * 3 / 4
                && queue.count_device_jobs(&submission.device) >= FEW_WRITES)
        {
            let message = format!("{write_count} writes already wait for this volume");
            return Err(Error::overloaded(message, OVERLOAD_RETRY_DELAY));
        }
        queue.push_job(submission.device.clone(), (submission, job), now);
        Ok(())
    }

    /// Returns what to do next. Call it after every other change, until it returns [`Step::Idle`].
    pub fn take_step(&mut self, now: Time) -> Step<J> {
        if self.turn.is_some() {
            return Step::Idle(None);
        }
        if let Err(error) = &self.applied_count {
            let write = self.schedule.queue.remove_job(|_| true);
            return write.map_or(Step::Idle(None), |(_, job)| Step::Fail(job, error.clone()));
        }
        let (submission, job) = match self.schedule.pop_write(now, &mut self.notifications) {
            Ok(write) => write,
            Err(time) => return Step::Idle(time),
        };
        let outcome_count = self.head.outcome_count;
        let unsearched_count = outcome_count.saturating_sub(submission.searched_count);
        if !self.recent.excludes_write(&submission, unsearched_count) {
            self.schedule.finish_write(&submission, now);
            return Step::LookUpAgain { job, outcome_count };
        }
        self.turn = Some(Turn { submission, started_at: now, has_entry: false });
        Step::Run(job)
    }

    /// Returns the entry of the write that has the turn. Fails if the sequencer has failed.
    ///
    /// `time_ms` is the current Unix time. The write may have waited for others that arrived later.
    pub fn build_entry(&self, effect: Effect, time_ms: u64) -> Result<Entry> {
        let turn = self.turn.as_ref().expect("a write has the turn");
        assert!(!turn.has_entry, "a turn makes one entry");
        self.get_applied_count()?;
        let Submission { transaction_id, digest, ref device, .. } = turn.submission;
        let (base, mut snapshot) = (self.head.snapshot.id, self.head.snapshot);
        let (mut key_list, mut catalog_changes) = (None, Vec::new());
        let mut numbers = RowidSet::default();
        let outcome = match effect {
            Effect::Commit { page_count, content, mut keys, rows } => {
                catalog_changes = self.keys.assign_ids(&mut keys);
                (key_list, numbers) = (Some(keys), rows.list_sequential_numbers());
                snapshot.id = base.derive_next(transaction_id, page_count, content);
                snapshot.page_count = page_count;
                Outcome::Committed { snapshot: snapshot.id, rows }
            }
            Effect::Unchanged(rows) => Outcome::Unchanged { lsn: base.lsn, rows },
            Effect::Refusal(error) => Outcome::Refused(error),
        };
        let (device, lsn) = (device.clone(), snapshot.id.lsn);
        let head = Head { snapshot, outcome_count: self.head.outcome_count + 1 };
        let disposition = Disposition::from(&outcome);
        let keys = key_list.as_ref().map(StoredKeyList::encode_list).unwrap_or_default();
        Ok(Entry {
            base,
            base_outcome_count: self.head.outcome_count,
            user_version: turn
                .submission
                .user_version
                .filter(|_| disposition == Disposition::Success),
            is_undated: turn.submission.is_undated,
            record: OutcomeRecord { transaction_id, digest, device, time_ms, lsn, outcome, keys },
            transition: Transition {
                head,
                transaction_id,
                disposition,
                keys: key_list,
                numbers,
                catalog_changes,
            },
        })
    }

    /// Advances the head, because the shard has enqueued the entry that was just built.
    pub fn handle_proposed(&mut self, transition: Transition) {
        let Transition { head, transaction_id, disposition, keys, numbers, catalog_changes } =
            transition;
        let turn = self.turn.as_mut().expect("a write has the turn");
        assert!(!std::mem::replace(&mut turn.has_entry, true), "a turn makes one entry");
        assert_eq!(transaction_id, turn.submission.transaction_id);
        assert_eq!(head.outcome_count, self.head.outcome_count + 1);
        let applied_count = self.get_applied_count().expect("no entry follows a failure");
        assert!(head.outcome_count - applied_count <= MAX_ADMITTED_WRITES as u64);
        self.head = head;
        self.snapshots.push_back(head.snapshot.id);
        let commit = keys.is_some().then_some((head.snapshot.id.lsn, numbers));
        if let Some(keys) = keys {
            self.keys.push_commit(head.snapshot.id.lsn, keys, &catalog_changes);
        }
        self.recent.push_decision(transaction_id, disposition, commit, &mut self.notifications);
    }

    /// Ends the turn, and counts its duration towards the device's share. With `will_return`, the
    /// write is going to be pushed again, so its ticket keeps the reservation.
    pub fn finish_turn(&mut self, will_return: bool, now: Time) {
        let Turn { submission, started_at, .. } = self.turn.take().expect("a write has the turn");
        if !will_return {
            self.schedule.finish_write(&submission, now);
        }
        self.schedule.queue.charge_time(&submission.device, now - started_at, now);
    }

    /// Returns the applied outcome count if the head is `applied_head` with pending entries on top.
    /// Otherwise another sequencer has written the volume, and this one fails.
    ///
    /// `applied_head` must be read from the shard after the latest [`Self::handle_applied`].
    pub fn check_applied_head(&mut self, applied_head: SnapshotId) -> Result<u64> {
        let index = self.snapshots.partition_point(|id| id.lsn < applied_head.lsn);
        if self.applied_count.is_ok() && self.snapshots.get(index) != Some(&applied_head) {
            let lsn = applied_head.lsn;
            self.handle_failure(error!(Unavailable, "another leader has made snapshot {lsn}"));
        }
        self.get_applied_count()
    }

    /// Records that the oldest pending entry is applied. After a failure, it has no effect.
    pub fn handle_applied(&mut self) {
        let Ok(applied_count) = &mut self.applied_count else { return };
        *applied_count += 1;
        self.snapshots.pop_front();
        assert!(*applied_count <= self.head.outcome_count, "no entry is pending");
        self.keys.remove_applied(self.snapshots[0].lsn);
        let waiters = self.apply_waiters.remove(applied_count).into_iter().flatten();
        self.notifications.extend(waiters.map(|waiter| (waiter, Notification::Applied)));
    }

    /// Records that the oldest pending entry was rejected, or that its fate is unknown, or that the
    /// term has ended. All pending and queued writes stay undecided, and every waiter fails.
    pub fn handle_failure(&mut self, error: Error) {
        let waiters = std::mem::take(&mut self.apply_waiters).into_values().flatten();
        let waiters =
            waiters.chain(self.schedule.cancel_tickets()).chain(self.recent.take_waiters());
        self.notifications.extend(waiters.map(|it| (it, Notification::Failed(error.clone()))));
        self.applied_count = Err(error);
    }

    /// Notifies `waiter` when the first `outcome_count` writes, which are decided, are applied.
    pub fn watch_applied(&mut self, outcome_count: u64, waiter: W) {
        assert!(outcome_count <= self.head.outcome_count, "write {outcome_count} is not decided");
        let notification = match &self.applied_count {
            Ok(applied_count) if *applied_count < outcome_count => {
                return self.apply_waiters.entry(outcome_count).or_default().push(waiter);
            }
            Ok(_) => Notification::Applied,
            Err(error) => Notification::Failed(error.clone()),
        };
        self.notifications.push_back((waiter, notification));
    }

    /// Returns the disposition of the write `id`, if it was decided here recently. The answer may be
    /// used only for a write that is pushed to this sequencer, and so is chained on it.
    pub fn find_decision(&self, id: TransactionId) -> Option<Disposition> {
        self.recent.find_decision(id)
    }

    /// Returns the head's LSN if the head is the snapshot `base_lsn` with exactly the writes `ids`
    /// applied, in order.
    pub fn match_head(
        &self,
        base_lsn: Lsn,
        ids: impl IntoIterator<Item = TransactionId>,
    ) -> Option<Lsn> {
        let follow = |lsn: Lsn, id| {
            self.recent.find_commit(id).map(|it| it.0).filter(|next| *next == lsn + 1)
        };
        ids.into_iter().try_fold(base_lsn, follow).filter(|lsn| *lsn == self.head.snapshot.id.lsn)
    }

    /// Notifies `waiter` when [`Self::find_decision`] has an answer. Drops it if too many wait.
    pub fn watch_decision(&mut self, id: TransactionId, waiter: W) {
        self.recent.watch_decision(id, waiter, &mut self.notifications);
    }

    /// Records that a request with the write `id` is running, until [`Self::remove_arrival`].
    pub fn add_arrival(&mut self, id: TransactionId) {
        self.recent.add_arrival(id);
    }

    /// Records that a request with the write `id` has ended.
    pub fn remove_arrival(&mut self, id: TransactionId) {
        self.recent.remove_arrival(id);
    }

    /// Returns whether a running request carries the write `id`.
    pub fn has_arrived(&self, id: TransactionId) -> bool {
        self.recent.has_arrived(id)
    }

    /// Queues a ticket, or rejoins it. `waiter` is notified of the grant.
    pub fn request_reservation(
        &mut self,
        request: ReservationRequest,
        waiter: W,
        now: Time,
    ) -> Result<()> {
        self.get_applied_count()?;
        self.schedule.request_reservation(request, waiter, now, &mut self.notifications)
    }

    /// Returns whether a ticket holds the reservation.
    pub fn is_reserved(&self) -> bool {
        self.schedule.is_reserved()
    }

    /// Gives up a ticket, whether it is queued or holds the reservation.
    pub fn release_ticket(&mut self, ticket: u64, now: Time) {
        self.schedule.release_ticket(ticket, now);
    }
}
