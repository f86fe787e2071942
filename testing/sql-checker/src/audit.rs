//! Compares each commit of a volume with its write's local run, and with plain SQLite.

mod dependencies;
#[cfg(test)]
mod fixtures;
mod resolutions;
mod serial_run;
mod supersessions;
mod views;

use std::collections::BTreeMap;

use lazypage_client::{Lsn, Outcome};
use serial_run::{collect_inserted_rowids, compare_with_serial_run};

use crate::{
    content::{Changes, Content, mask_unchanged_columns},
    observer::Observer,
    plain::PlainDatabase,
    statements::SINGLE_ROW_TAG_PREFIX,
    workload::{Coverage, INITIAL_LSN, Log, Query, Workload, Write, WriteIndex},
};

/// What the servers have committed.
struct Audit<'a> {
    log: &'a Log,
    /// The write of each commit.
    commits: BTreeMap<Lsn, WriteIndex>,
    commit_lsns: BTreeMap<WriteIndex, Lsn>,
    /// It lacks the snapshots that expired before the observer could copy them.
    contents: BTreeMap<Lsn, Content>,
    changes: BTreeMap<Lsn, Changes>,
    coverage: Coverage,
}

/// Checks a finished workload: every outbox is empty, the outcomes are collected, and `observer`
/// has reached the head.
pub fn audit_workload(workload: &Workload, observer: &Observer) {
    run_audit(workload, observer, true);
}

/// Checks the commits that `observer` saw before their shard halted. Every application has stopped.
pub fn audit_observed_commits(workload: &Workload, observer: &Observer) {
    run_audit(workload, observer, false);
}

fn run_audit(workload: &Workload, observer: &Observer, has_reached_head: bool) {
    let mut log = workload.log.lock();
    let (commits, commit_lsns, contents, changes) = Default::default();
    let coverage = log.coverage.clone();
    let mut audit = Audit { log: &log, commits, commit_lsns, contents, changes, coverage };
    let logged_lsn = audit.check_log(observer);
    if has_reached_head {
        assert!(observer.snapshots.keys().last() == Some(&logged_lsn), "P1: the log has a gap");
    }
    let mut previous = None::<PlainDatabase>;
    for (&lsn, pages) in observer.snapshots.range(..=logged_lsn) {
        let database = PlainDatabase::open(pages);
        database.check_integrity(lsn);
        audit.contents.insert(lsn, database.read_content());
        audit.check_queries(lsn, &database);
        if let Some(previous) = previous.filter(|_| audit.contents.contains_key(&(lsn - 1))) {
            previous.replace_triggers(&workload.schema);
            audit.check_commit(lsn, &previous);
        }
        previous = Some(database);
    }
    // A view can show a commit that the observer has missed.
    if has_reached_head {
        audit.check_outcomes();
        audit.check_dependencies();
        audit.check_views();
    }
    audit.check_listed_conflicts();
    let coverage = audit.coverage;
    log.coverage = coverage;
}

impl Audit<'_> {
    fn count_event(&mut self, name: &'static str, count: impl Into<u64>) {
        *self.coverage.entry(name).or_default() += count.into();
    }

    /// P2 across the retries of a write. Returns the last LSN in the log.
    fn check_log(&mut self, observer: &Observer) -> Lsn {
        let logged_lsn = observer.transaction_ids.len() as Lsn;
        assert!(
            observer.transaction_ids.keys().copied().eq(1..=logged_lsn),
            "P1: the log has a gap"
        );
        for (&lsn, &id) in observer.transaction_ids.range(INITIAL_LSN + 1..) {
            let index = self.log.find_write_index(id);
            self.commits.insert(lsn, index);
            if let Some(earlier_lsn) = self.commit_lsns.insert(index, lsn) {
                panic!("P7: LSN {earlier_lsn} and {lsn} are both {:?}", self.log.writes[index]);
            }
        }
        for (index, write) in self.log.writes.iter().enumerate() {
            let mut lsns = write.fate.reported_lsns.iter().filter(|lsn| **lsn <= logged_lsn);
            let lsn = self.commit_lsns.get(&index);
            assert!(lsns.all(|it| Some(it) == lsn), "P7: the log has LSN {lsn:?} for {write:?}");
        }
        logged_lsn
    }

    /// P7.
    fn check_outcomes(&mut self) {
        for (index, write) in self.log.writes.iter().enumerate() {
            let (fate, lsn) = (&write.fate, self.commit_lsns.get(&index).copied());
            let is_unchanged = matches!(fate.outcome, Some(Outcome::Unchanged { .. }));
            let found_lsn = match &fate.outcome {
                Some(Outcome::Committed { snapshot, .. }) => Some(snapshot.lsn),
                _ => None,
            };
            assert!(
                found_lsn == lsn && fate.reported_lsns.iter().all(|it| Some(*it) == lsn),
                "P7: the log has LSN {lsn:?} for {write:?}"
            );
            // A resolution keeps what the local run changed, which may be nothing.
            let is_empty = !fate.resolutions.is_empty()
                && write.local_changes.as_ref().is_some_and(Changes::is_empty);
            match lsn.is_some() || is_unchanged {
                true => assert!(!fate.is_abandoned || fate.is_shared, "P7: applied: {write:?}"),
                false => {
                    let needs_newer_write = !(fate.is_abandoned || fate.may_be_dropped || is_empty);
                    let is_explained = !needs_newer_write || self.is_superseded(write);
                    assert!(is_explained, "P7: dropped: {write:?}");
                    // A count of 0 would require every workload to use this exemption.
                    if needs_newer_write {
                        self.count_event("superseded_writes", true);
                    }
                }
            }
            if is_unchanged {
                compare_with_local_run(write, &Changes::new());
            }
            self.count_event("writes", true);
            self.count_event("abandoned_writes", fate.is_abandoned);
        }
        self.count_event("sql_commits", self.commits.len() as u64);
    }

    fn check_queries(&mut self, lsn: Lsn, database: &PlainDatabase) {
        for Query { sql, rows } in self.log.queries.get(&lsn).into_iter().flatten() {
            let expected = database.query_rows(sql).unwrap().1;
            assert!(*rows == expected, "P3: {sql} at LSN {lsn} gave {rows:?}, not {expected:?}");
            self.count_event("compared_queries", true);
        }
    }

    /// `previous` is the snapshot before `lsn`.
    fn check_commit(&mut self, lsn: Lsn, previous: &PlainDatabase) {
        let write = &self.log.writes[self.commits[&lsn]];
        let changes = self.contents[&(lsn - 1)].list_changes(&self.contents[&lsn]);
        let is_resolved = !write.fate.resolutions.is_empty();
        let based_on = write.based_on.as_ref().filter(|_| !is_resolved && !write.fate.was_forced);
        if let Some(Query { sql, rows }) = based_on {
            let found = previous.query_rows(sql).unwrap().1;
            assert!(*rows == found, "P8: before LSN {lsn}, the read gives {found:?}: {write:?}");
        }
        compare_with_local_run(write, &changes);
        self.check_named_rows(lsn, write);
        if is_resolved {
            self.check_resolved_commit(lsn, write, &changes);
        } else {
            let differences =
                compare_with_serial_run(previous, write, &changes, &self.contents[&lsn]);
            assert!(
                differences.is_empty(),
                "P9: (serial, committed) at LSN {lsn}: {differences:?}, after {write:?}"
            );
        }
        self.changes.insert(lsn, changes);
        let is_compared = write.is_checked() && write.local_changes.is_some();
        let comparison_name = match write.device_index % 4 {
            0 => "local_runs_compared_on_whole_volumes",
            1 => "local_runs_compared_on_pinned_tables",
            _ => "local_runs_compared_on_partial_caches",
        };
        self.count_event(comparison_name, is_compared);
        self.count_event("audited_commits", true);
        self.count_event("commits_with_read_tokens", based_on.is_some());
        self.count_event("retried_commits", write.is_checked() && write.fate.repetition_count > 0);
        let has_large_value = write.statements.iter().any(|it| !it.list_parameters().is_empty());
        self.count_event("commits_with_large_values", has_large_value);
        self.count_event("forced_commits", write.fate.was_forced);
        self.count_event("resolved_commits", is_resolved);
        self.count_event("commits_of_copied_writes", write.fate.is_shared);
        self.count_event("strict_commits", write.mode == lazypage_client::WriteMode::Strict);
        self.count_event("script_commits", write.mode == lazypage_client::WriteMode::Script);
    }
}

fn mask_changes(changes: &Changes) -> Changes {
    changes.iter().map(|(key, it)| (key.clone(), mask_unchanged_columns(it))).collect()
}

fn compare_with_local_run(write: &Write, changes: &Changes) {
    let Some(local_changes) = &write.local_changes else { return };
    if write.is_checked() {
        let (local, committed) = (mask_changes(local_changes), mask_changes(changes));
        assert!(local == committed, "P8, P9: {committed:?} was committed for {write:?}");
    }
    // Even a write that overwrites keeps the rowids that the device showed.
    let committed_rowids = collect_inserted_rowids(changes);
    for (key, rowids) in collect_inserted_rowids(local_changes) {
        if key.1.starts_with(SINGLE_ROW_TAG_PREFIX) && key.0 != "bonus" {
            let committed = committed_rowids.get(&key).unwrap_or(&rowids);
            assert!(*committed == rowids, "P9: {key:?} got rowid {committed:?} in {write:?}");
        }
    }
}
