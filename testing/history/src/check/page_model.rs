//! The versions of each page, as far as the history reveals them.
//!
//! A `strict` commit is known from its request. The pages of any other commit are known from the
//! replies that name their version, and the commit is complete once they reproduce its hash.

use std::collections::{BTreeMap, HashMap};

use lazypage_core::{Lsn, PageIndex, PageSet};

use super::{calls::Call, report_violation, snapshots::Snapshots, writes::Writes};
use crate::{
    event::{Event, EventBody, Fingerprint, Reply},
    fingerprint::chain_hash,
    report::Findings,
};

/// One version of one page.
#[derive(Clone, Copy, Default)]
pub struct PageVersion {
    /// Absent if only a summary shows that the version exists.
    pub checksum: Option<u64>,
    /// The page's term in the snapshot hash. A delta does not reveal it.
    digest: Option<u128>,
    /// A reply showed this to be the latest version at this LSN.
    pub current_at: Lsn,
}

/// The page versions of one volume.
#[derive(Default)]
pub struct PageModel {
    pub versions: HashMap<PageIndex, BTreeMap<Lsn, PageVersion>>,
    /// The pages known to have a version at each LSN.
    pub written_pages: BTreeMap<Lsn, Vec<PageIndex>>,
    /// The commits whose pages are all known, in ascending order.
    complete_lsns: Vec<Lsn>,
    page_counts: BTreeMap<Lsn, u32>,
    zero_page: Vec<u8>,
}

impl PageModel {
    pub fn build_model(
        events: &[Event],
        calls: &[Call],
        snapshots: &Snapshots,
        writes: &Writes,
        findings: &mut Findings,
    ) -> Self {
        let zero_page = vec![0; snapshots.first.unwrap_or_default().page_size.as_usize()];
        let mut model =
            Self { zero_page, page_counts: snapshots.page_counts.clone(), ..Self::default() };
        let mut write_sets = model.add_sent_pages(writes, findings);
        model.add_truncations(findings);
        for call in calls {
            let snapshot_lsn = call.find_snapshot().map_or(0, |snapshot| snapshot.id.lsn);
            for (_, reply) in &call.replies {
                match reply {
                    Reply::Pages(pages) => {
                        for &(index, lsn, fingerprint) in pages {
                            model.add_version(index, lsn, fingerprint, snapshot_lsn, findings);
                        }
                    }
                    Reply::Changes(since, until, pages) if since + 1 == *until => {
                        write_sets.entry(*until).or_insert_with(|| pages.clone());
                    }
                    _ => {}
                }
            }
        }
        for (&lsn, pages) in &write_sets {
            let page_count = model.page_counts.get(&lsn).copied().unwrap_or(0);
            pages.range(..page_count).for_each(|index| _ = model.insert_version(index, lsn));
        }
        model.add_read_digests(events);
        for &lsn in writes.ids_by_lsn.keys() {
            if model.check_commit(lsn, write_sets.get(&lsn), snapshots, writes, findings) {
                model.complete_lsns.push(lsn);
            }
        }
        findings.add_coverage("completely_known_commits", model.complete_lsns.len());
        model
    }

    /// Returns the checksum and, if it is known, the digest of a page.
    pub fn resolve_fingerprint(
        &self,
        index: PageIndex,
        fingerprint: Fingerprint,
    ) -> (Option<u64>, Option<u128>) {
        match fingerprint {
            Fingerprint::Zero => {
                self.resolve_fingerprint(index, Fingerprint::from_bytes(index, &self.zero_page))
            }
            Fingerprint::Full(checksum, digest) => (Some(checksum), Some(digest)),
            Fingerprint::Delta(checksum, _) => (Some(checksum), None),
            Fingerprint::Undecodable => (None, None),
        }
    }

    /// Returns the newest known version of a page at `lsn`.
    pub fn find_version(&self, index: PageIndex, lsn: Lsn) -> Option<(Lsn, PageVersion)> {
        self.versions.get(&index)?.range(..=lsn).next_back().map(|(lsn, version)| (*lsn, *version))
    }

    /// Returns whether all pages of all commits in (`since`, `until`] are known.
    pub fn is_complete(&self, since: Lsn, until: Lsn) -> bool {
        let count_up_to = |end| self.complete_lsns.partition_point(|lsn| *lsn <= end) as u64;
        count_up_to(until) + since == count_up_to(since) + until
    }

    fn insert_version(&mut self, index: PageIndex, lsn: Lsn) -> &mut PageVersion {
        self.versions.entry(index).or_default().entry(lsn).or_insert_with(|| {
            self.written_pages.entry(lsn).or_default().push(index);
            PageVersion::default()
        })
    }

    fn add_version(
        &mut self,
        index: PageIndex,
        lsn: Lsn,
        fingerprint: Fingerprint,
        current_at: Lsn,
        findings: &mut Findings,
    ) {
        if lsn == 0 && fingerprint != Fingerprint::Zero {
            self.add_version(index, 0, Fingerprint::Zero, 0, findings);
        }
        let (checksum, digest) = self.resolve_fingerprint(index, fingerprint);
        let version = self.insert_version(index, lsn);
        version.current_at = version.current_at.max(current_at);
        version.checksum = version.checksum.or(checksum);
        if checksum.is_some() && version.checksum == checksum {
            version.digest = version.digest.or(digest);
        } else {
            let expected = version.checksum;
            report_violation!(
                findings,
                WrongPage,
                "version {lsn} of page {index}, read at LSN {current_at}, has the checksum {checksum:x?}, expected {expected:x?}"
            );
        }
    }

    /// Adds the pages of `strict` commits, and returns their indexes by LSN.
    fn add_sent_pages(
        &mut self,
        writes: &Writes,
        findings: &mut Findings,
    ) -> BTreeMap<Lsn, PageSet> {
        let mut write_sets = BTreeMap::new();
        for &lsn in writes.ids_by_lsn.keys() {
            let Some((commit, pages)) = writes.find_sent_pages(lsn) else { continue };
            let end = pages.iter().map(|(index, _)| index + 1).max().unwrap_or(0);
            let base_page_count = self.page_counts.get(&commit.base_lsn);
            if let Some(expected) =
                commit.page_count.or(base_page_count.map(|count| end.max(*count)))
            {
                let page_count = *self.page_counts.entry(lsn).or_insert(expected);
                if page_count != expected {
                    report_violation!(
                        findings,
                        ForkedSnapshot,
                        "LSN {lsn} has {page_count} pages, expected {expected}"
                    );
                }
            }
            for &(index, fingerprint) in &pages {
                self.add_version(index, lsn, fingerprint, lsn, findings);
            }
            write_sets.insert(lsn, pages.iter().map(|(index, _)| *index).collect());
        }
        write_sets
    }

    /// A truncation is a zero version of each page that it removes.
    fn add_truncations(&mut self, findings: &mut Findings) {
        for (lsn, page_count) in self.page_counts.clone() {
            let previous = lsn.checked_sub(1).and_then(|previous| self.page_counts.get(&previous));
            for index in page_count..previous.copied().unwrap_or(0) {
                self.add_version(index, lsn, Fingerprint::Zero, lsn, findings);
            }
        }
    }

    /// Takes the digests of pages that travelled as deltas from the replicas that decoded them.
    fn add_read_digests(&mut self, events: &[Event]) {
        for event in events {
            if let EventBody::PageRead(snapshot, index, Fingerprint::Full(checksum, digest)) =
                event.body
                && let Some(versions) = self.versions.get_mut(&index)
                && let Some((_, version)) = versions.range_mut(..=snapshot.id.lsn).next_back()
                && version.checksum == Some(checksum)
            {
                version.digest = Some(digest);
            }
        }
    }

    /// Checks the commit `lsn` against its hash, and returns whether all its pages are known.
    /// `write_set` comes from its request or its summary.
    fn check_commit(
        &self,
        lsn: Lsn,
        write_set: Option<&PageSet>,
        snapshots: &Snapshots,
        writes: &Writes,
        findings: &mut Findings,
    ) -> bool {
        let Some(&page_count) = self.page_counts.get(&lsn) else { return false };
        let written =
            self.written_pages.get(&lsn).into_iter().flatten().filter(|it| **it < page_count);
        if let Some(index) =
            written.clone().find(|it| write_set.is_some_and(|set| !set.contains(**it)))
        {
            report_violation!(
                findings,
                WrongPage,
                "page {index} has version {lsn}, but that commit did not write it"
            );
        }
        let mut digests = written.map(|index| self.versions[index][&lsn].digest);
        let content = digests.try_fold(0u128, |sum, digest| Some(sum.wrapping_add(digest?)));
        let base_lsn = lsn.saturating_sub(1);
        let hashes = snapshots.hashes.get(&base_lsn).zip(snapshots.hashes.get(&lsn));
        let matches_hash = content.zip(hashes).map(|(content, (base_hash, hash))| {
            chain_hash(*base_hash, writes.ids_by_lsn[&lsn], page_count, content) == *hash
        });
        match matches_hash {
            Some(true) => findings.add_coverage("hash_verified_commits", 1),
            Some(false) if write_set.is_some() => {
                report_violation!(
                    findings,
                    BrokenHashChain,
                    "the pages of commit {lsn} and the hash of snapshot {base_lsn} do not give its hash"
                );
            }
            _ => {}
        }
        // Without the base's page count, a truncation would be missed.
        self.page_counts.contains_key(&base_lsn)
            && (write_set.is_some() || matches_hash == Some(true))
    }
}
