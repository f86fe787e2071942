//! The result of checking a history.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;

/// At most this many violations of each kind are listed.
const MAX_LISTED_PER_KIND: u64 = 20;

/// A way to break a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum ViolationKind {
    /// One LSN has two hashes, page counts, transactions or volume ids.
    ForkedSnapshot,
    /// A snapshot, volume or outcome that had been seen was later denied.
    LostCommit,
    /// A commit does not directly follow the base that its request named.
    WrongBase,
    /// A snapshot's hash does not follow from the previous one and the commit's pages.
    BrokenHashChain,
    /// A write made two snapshots.
    DuplicateCommit,
    /// A snapshot was made by no write that a client sent.
    UnexplainedCommit,
    /// A write has two different final outcomes, or was applied after it was refused.
    OutcomeNotFinal,
    /// A write was refused for reusing an id that no other write has, or as stale on the head.
    UnfoundedRefusal,
    /// A write was applied before its predecessor, or without a write that it requires.
    WrongOrder,
    /// A node returned bytes or a version that the page did not have in the snapshot.
    WrongPage,
    /// A reply describes another snapshot than the requested one.
    WrongSnapshot,
    /// A delta is based on a version that the request did not declare as held.
    WrongDeltaBase,
    /// A node confirmed a held page that had changed.
    WrongRevalidation,
    /// A summary lacks a changed page, or lists an unchanged one.
    WrongSummary,
    /// A replica served bytes that the page did not have in the snapshot.
    WrongReplicaPage,
    /// A sync or a read of the head lacks a commit that was seen before it began.
    StaleRead,
    /// A replica moved to an older snapshot.
    SnapshotRegression,
    /// A node reported corruption or a broken invariant.
    ServerError,
    /// A snapshot expired under a live lease.
    LeasedSnapshotExpired,
    /// A queued write was neither reported nor kept.
    DroppedWrite,
    /// The application was told another outcome than the write had.
    MisreportedOutcome,
}

impl ViolationKind {
    /// Returns the promise of `docs/reference/guarantees.md` that is broken.
    pub fn get_promise(self) -> &'static str {
        use ViolationKind::*;
        match self {
            ForkedSnapshot | LostCommit => "P1",
            WrongBase | BrokenHashChain | DuplicateCommit | UnexplainedCommit | OutcomeNotFinal => {
                "P2"
            }
            WrongPage | WrongSnapshot | WrongDeltaBase | WrongRevalidation | WrongSummary
            | WrongReplicaPage => "P3",
            StaleRead | SnapshotRegression => "P4",
            UnfoundedRefusal | ServerError => "P5",
            LeasedSnapshotExpired => "P6",
            DroppedWrite | MisreportedOutcome | WrongOrder => "P7",
        }
    }
}

/// One broken promise.
#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    /// What kind.
    pub kind: ViolationKind,
    /// The name of the volume.
    pub volume: String,
    /// The values involved.
    pub message: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { kind, volume, message } = self;
        write!(formatter, "{} {kind:?} on {volume}: {message}", kind.get_promise())
    }
}

/// How many things of each sort were checked, by name.
pub type Coverage = BTreeMap<&'static str, u64>;

/// What a history shows.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// The first violations of each kind.
    pub violations: Vec<Violation>,
    /// The number of all violations.
    pub violation_count: u64,
    /// The number of violations of each kind.
    pub counts_by_kind: BTreeMap<ViolationKind, u64>,
    /// What was checked.
    pub coverage: Coverage,
}

impl Report {
    pub(crate) fn add_violation(&mut self, violation: Violation) {
        self.violation_count += 1;
        let count = self.counts_by_kind.entry(violation.kind).or_default();
        *count += 1;
        if *count <= MAX_LISTED_PER_KIND {
            self.violations.push(violation);
        }
    }
}

/// Collects the findings of one volume.
pub(crate) struct Findings<'a> {
    pub volume: &'a str,
    pub report: &'a mut Report,
}

impl Findings<'_> {
    pub fn add_violation(&mut self, kind: ViolationKind, message: String) {
        self.report.add_violation(Violation { kind, volume: self.volume.to_owned(), message });
    }

    pub fn add_coverage(&mut self, name: &'static str, count: usize) {
        *self.report.coverage.entry(name).or_default() += count as u64;
    }
}
