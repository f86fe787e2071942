//! Builds histories by hand.

use lazypage_core::{
    ContentDigest, Lsn, PageIndex, SnapshotId, TransactionId,
    wire::{HeldPages, SnapshotInfo},
};
use lazypage_history::{
    Report, ViolationKind, check_events,
    event::{
        Event, EventBody, Fingerprint, Outcome, PageCommit, ReplicaEvent, Reply, Request, Target,
        Write,
    },
};

const PAGE_COUNT: u32 = 4;

pub fn create_id(number: u8) -> TransactionId {
    TransactionId([number; 16])
}

/// Returns the fingerprint of a page that is filled with `byte`.
pub fn create_page(index: PageIndex, byte: u8) -> Fingerprint {
    Fingerprint::from_bytes(index, &[byte; 4096])
}

pub fn create_script(number: u8) -> Write {
    Write { id: create_id(number), ..Write::default() }
}

pub fn create_strict_write(number: u8, base_lsn: Lsn, index: PageIndex) -> Write {
    let (page_count, pages) = (Some(PAGE_COUNT), vec![(index, create_page(index, number))]);
    let commit = PageCommit { base_lsn, page_count, pages, ..PageCommit::default() };
    Write { commit: Some(commit), ..create_script(number) }
}

pub fn create_read(target: Target) -> Request {
    Request { target, ..Request::default() }
}

pub fn create_revalidation(held_lsn: Lsn, index: PageIndex) -> Request {
    let held = vec![HeldPages { lsn: held_lsn, pages: [index].into_iter().collect() }];
    Request { held, ..create_read(Target::Head) }
}

/// A history of sequential calls on one volume.
pub struct Builder {
    events: Vec<Event>,
    pub snapshots: Vec<SnapshotInfo>,
}

impl Builder {
    /// Starts with three commits. Commit N has the id N and fills one page with the byte N:
    /// `strict` commits 1 and 2 write pages 0 and 1, and the script 3 writes page 0.
    pub fn create_history() -> Self {
        let mut builder = Self { events: Vec::new(), snapshots: vec![SnapshotInfo::default()] };
        builder.add_call(create_read(Target::Head), [builder.describe_snapshot(0)]);
        builder.add_commit(create_strict_write(1, 0, 0), 0);
        builder.add_commit(create_strict_write(2, 1, 1), 1);
        builder.add_commit(create_script(3), 0);
        builder.add_fetch(3, (0, 3, create_page(0, 3)));
        builder
    }

    pub fn add_event(&mut self, body: EventBody) {
        self.events.push(Event { volume: "jobs".into(), time: self.get_time(), body });
    }

    pub fn get_time(&self) -> u64 {
        self.events.len() as u64
    }

    pub fn add_replica_event(&mut self, event: ReplicaEvent) {
        self.add_event(EventBody::Replica("tablet".into(), event));
    }

    pub fn add_call(&mut self, request: Request, replies: impl IntoIterator<Item = Reply>) {
        let call_id = self.get_time().into();
        self.add_event(EventBody::Request(call_id, Box::new(request)));
        replies.into_iter().for_each(|reply| self.add_event(EventBody::Reply(call_id, reply)));
    }

    pub fn add_write(&mut self, write: Write, outcome: Outcome) {
        let reply = Reply::Outcome(write.id, outcome);
        self.add_call(Request { writes: vec![write], ..Request::default() }, [reply]);
    }

    /// Appends the snapshot in which `id` has written the page `index`, without any event.
    pub fn derive_snapshot(&mut self, id: TransactionId, index: PageIndex) -> SnapshotId {
        let mut content = ContentDigest::default();
        content.add_page(index, &[id.0[0]; 4096]);
        let base = self.snapshots[self.snapshots.len() - 1];
        let id = base.id.derive_next(id, PAGE_COUNT, content);
        self.snapshots.push(SnapshotInfo { id, page_count: PAGE_COUNT, ..base });
        id
    }

    /// Commits `write`, which fills the page `index`, and reads the new head.
    pub fn add_commit(&mut self, write: Write, index: PageIndex) {
        let snapshot = self.derive_snapshot(write.id, index);
        self.add_write(write, Outcome::Committed(snapshot, 0));
        self.add_call(create_read(Target::Head), [self.describe_snapshot(snapshot.lsn)]);
    }

    pub fn add_fetch(&mut self, lsn: Lsn, page: (PageIndex, Lsn, Fingerprint)) {
        let replies = [self.describe_snapshot(lsn), Reply::Pages(vec![page])];
        self.add_call(create_read(Target::Snapshot(lsn)), replies);
    }

    pub fn add_summary(&mut self, since: Lsn, until: Lsn, indexes: &[PageIndex]) {
        let reply = Reply::Changes(since, until, indexes.iter().copied().collect());
        self.add_call(create_read(Target::Snapshot(until)), [reply]);
    }

    pub fn describe_snapshot(&self, lsn: Lsn) -> Reply {
        Reply::Snapshot(self.snapshots[lsn as usize])
    }

    pub fn check_events(self) -> Report {
        check_events(self.events)
    }
}

/// Extends the initial history, and asserts that exactly the `expected` kinds are found.
#[track_caller]
pub fn assert_violations(expected: &[ViolationKind], extend_history: impl FnOnce(&mut Builder)) {
    let mut builder = Builder::create_history();
    extend_history(&mut builder);
    let report = builder.check_events();
    let kinds: Vec<_> = report.counts_by_kind.keys().copied().collect();
    assert_eq!(kinds, expected, "{:#?}", report.violations);
}
