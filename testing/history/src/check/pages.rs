//! Pages, revalidations and summaries agree with the model (P3).

use std::ops::Bound::{Excluded, Included};

use lazypage_core::{
    Lsn, PageIndex, PageSet,
    wire::{HeldPages, SnapshotInfo},
};

use super::{calls::Call, page_model::PageModel, report_violation, snapshots::Snapshots};
use crate::{
    event::{Event, EventBody, Fingerprint, Reply},
    report::Findings,
};

pub fn check_pages(
    events: &[Event],
    calls: &[Call],
    snapshots: &Snapshots,
    model: &PageModel,
    findings: &mut Findings,
) {
    for call in calls {
        let (snapshot, held) = (call.find_snapshot(), &call.request.held);
        for (_, reply) in &call.replies {
            match (reply, snapshot) {
                (Reply::Pages(pages), Some(snapshot)) => {
                    findings.add_coverage("fetched_pages", pages.len());
                    pages
                        .iter()
                        .for_each(|page| model.check_fetched_page(snapshot, held, *page, findings));
                }
                (Reply::Revalidated(changed), Some(snapshot)) => {
                    held.iter().for_each(|held| {
                        model.check_revalidation(snapshot, held, changed, findings)
                    });
                }
                (Reply::Changes(since, until, pages), _) => {
                    let page_count = snapshots.page_counts.get(until).copied();
                    model.check_summary(*since, *until, pages, page_count, findings);
                }
                _ => {}
            }
        }
    }
    let mut read_count = 0;
    for event in events {
        if let EventBody::PageRead(snapshot, index, fingerprint) = &event.body {
            read_count += 1;
            model.check_replica_page(snapshot.id.lsn, *index, *fingerprint, findings);
        }
    }
    findings.add_coverage("replica_page_reads", read_count);
}

impl PageModel {
    fn find_version_lsn(&self, index: PageIndex, lsn: Lsn) -> Lsn {
        self.find_version(index, lsn).map_or(0, |(version_lsn, _)| version_lsn)
    }

    /// The bytes were compared with those of the same version when the model was built.
    fn check_fetched_page(
        &self,
        snapshot: &SnapshotInfo,
        held: &[HeldPages],
        (index, version, fingerprint): (PageIndex, Lsn, Fingerprint),
        findings: &mut Findings,
    ) {
        let (lsn, page_count) = (snapshot.id.lsn, snapshot.page_count);
        let expected = self.find_version_lsn(index, lsn);
        if version != expected || index >= page_count {
            report_violation!(
                findings,
                WrongPage,
                "page {index} of {page_count} at LSN {lsn} has version {version}, expected {expected}"
            );
        }
        if let Fingerprint::Delta(_, base_lsn) = fingerprint {
            findings.add_coverage("fetched_deltas", 1);
            if !held.iter().any(|held| held.lsn == base_lsn && held.pages.contains(index)) {
                report_violation!(
                    findings,
                    WrongDeltaBase,
                    "page {index} is not held as of LSN {base_lsn}"
                );
            }
        }
    }

    fn check_revalidation(
        &self,
        snapshot: &SnapshotInfo,
        held: &HeldPages,
        changed: &PageSet,
        findings: &mut Findings,
    ) {
        findings.add_coverage("revalidated_pages", held.pages.len() as usize);
        let (lsn, held_lsn) = (snapshot.id.lsn, held.lsn);
        for index in &held.pages.0 - &changed.0 {
            let version = self.find_version_lsn(index, lsn.max(held_lsn));
            if version > lsn.min(held_lsn) || index >= snapshot.page_count {
                report_violation!(
                    findings,
                    WrongRevalidation,
                    "page {index} as of LSN {held_lsn} was confirmed at LSN {lsn}, but has version {version} or is past the end"
                );
            }
        }
    }

    /// Pages past the end are not compared. If `page_count` is unknown, neither are pages above the
    /// last one that `pages` lists.
    fn check_summary(
        &self,
        since: Lsn,
        until: Lsn,
        pages: &PageSet,
        page_count: Option<u32>,
        findings: &mut Findings,
    ) {
        findings.add_coverage("summaries", 1);
        if since > until {
            return report_violation!(findings, WrongSummary, "({since}, {until}] is not a range");
        }
        let end = page_count.unwrap_or(pages.max().unwrap_or(0));
        let is_missing = |index: &&PageIndex| **index < end && !pages.contains(**index);
        let missing = if until - since < self.versions.len() as u64 {
            let commits = self.written_pages.range((Excluded(since), Included(until)));
            commits.flat_map(|(_, indexes)| indexes).find(is_missing)
        } else {
            (self.versions.keys().filter(is_missing))
                .find(|index| self.find_version_lsn(**index, until) > since)
        };
        if let Some(index) = missing {
            report_violation!(
                findings,
                WrongSummary,
                "the summary of ({since}, {until}] lacks page {index}"
            );
        }
        let is_complete = self.is_complete(since, until);
        let is_unchanged = |index: &PageIndex| {
            let (version_lsn, version) = self.find_version(*index, until).unwrap_or_default();
            version_lsn <= since && (is_complete || version.current_at >= until)
        };
        if let Some(index) = pages.range(..end).find(is_unchanged) {
            report_violation!(
                findings,
                WrongSummary,
                "the summary of ({since}, {until}] has the unchanged page {index}"
            );
        }
    }

    /// A replica got the right version from a recorded reply or write, so the model has it, and
    /// it is the newest known one.
    fn check_replica_page(
        &self,
        lsn: Lsn,
        index: PageIndex,
        fingerprint: Fingerprint,
        findings: &mut Findings,
    ) {
        let (version_lsn, expected) = match self.find_version(index, lsn) {
            Some((version_lsn, version)) => (version_lsn, version.checksum),
            None => (0, self.resolve_fingerprint(index, Fingerprint::Zero).0),
        };
        let checksum = self.resolve_fingerprint(index, fingerprint).0;
        if checksum != expected {
            report_violation!(
                findings,
                WrongReplicaPage,
                "page {index} at LSN {lsn} has the checksum {checksum:x?}, expected {expected:x?} of version {version_lsn}"
            );
        }
    }
}
