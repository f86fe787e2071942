//! What one transaction reads: a snapshot, with the device's own unconfirmed writes on top.
//!
//! The pages of leading `strict` writes are applied as they are. Every later write is replayed as
//! SQL (`sql/replay.rs`). A view never changes under its transaction, and holds its snapshot's lease
//! and pages.
//!
//! Invariant: whatever a view can read includes each live entry up to its last sequence, unless
//! that is a queued `script` write whose guard fails on the view.

mod replayed;
mod unknown_page;

use std::sync::Arc;

use lazypage_core::{
    Error, PageIndex, Result, SnapshotId, bail, page::compute_checksum, script::Script,
    wire::SnapshotInfo,
};
use lazypage_replica::{OutboxEntry, Overlay, ReplicaState, SnapshotHold, VolumeIdentity};

pub(crate) use self::replayed::ReplayedPages;
#[cfg(feature = "sql")]
pub(crate) use self::replayed::ViewFile;
use crate::engine::{Engine, Retry, Shared};

/// Says what a read saw.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ViewInfo {
    /// The confirmed snapshot.
    pub snapshot: SnapshotInfo,
    /// The device's own writes that were applied on top of it.
    pub included_write_count: usize,
    /// The device's own writes that were not. Such a write either changes no table that the read
    /// used, is a `Script` write whose guard fails on this snapshot, or is listed as `Queued` with an
    /// error. Refused writes are in neither count.
    pub missing_write_count: usize,
    /// The included writes that have left a constraint check or a trigger to the server, because a
    /// page was missing. The server may refuse such a write even if no other device has written.
    pub assumed_write_count: usize,
    /// Whether one of those writes has run without some page, so that the pages fail an integrity check.
    pub is_partial: bool,
}

/// The live entries that a view has considered, and what came of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Progress {
    pub last_sequence: u64,
    /// A chained hash of the ids and sequences of the entries.
    pub entry_digest: u64,
    pub included_count: u32,
    pub missing_count: u32,
    /// See [`ViewInfo::assumed_write_count`].
    pub assumed_count: u32,
    /// The size of the cache before the first entry was considered.
    pub resident_page_count: u32,
    /// Some key ranges are unknown, or some pages are leaked.
    pub is_partial: bool,
    /// A missing entry may have changed any page.
    pub is_unreadable: bool,
    /// The view is wrong if some entry commits with another effect than it had here.
    pub has_assumed_outcome: bool,
}

impl Progress {
    pub fn add_entry(&mut self, entry: &OutboxEntry, is_included: bool) {
        let (digest, sequence) = (self.entry_digest.to_le_bytes(), entry.sequence.to_le_bytes());
        self.entry_digest = compute_checksum(&[&digest, &sequence, &entry.get_id().0[..]].concat());
        self.last_sequence = entry.sequence;
        self.has_assumed_outcome |= entry.reference.is_supplied || !entry.has_exact_local_run();
        self.included_count += u32::from(is_included);
        self.missing_count += u32::from(!is_included);
    }

    pub fn get_entry_count(&self) -> usize {
        (self.included_count + self.missing_count) as usize
    }
}

#[derive(Clone)]
pub(crate) struct View {
    pub snapshot: SnapshotInfo,
    pub identity: Option<VolumeIdentity>,
    /// The pages of the leading `strict` writes.
    pub overlay: Arc<Overlay>,
    /// The pages of all later writes.
    pub replayed: Option<ReplayedPages>,
    /// Equal versions mean equal content.
    pub version: u128,
    /// The snapshot that has exactly this content if all included writes commit. Only `strict`
    /// writes preserve it.
    pub base: Option<SnapshotId>,
    pub progress: Progress,
    /// It considers no entry with a higher sequence, also when it is completed.
    pub max_sequence: u64,
    /// The network failure because of which it is partial, for the transaction that opened it.
    pub completion_error: Option<Error>,
    /// An earlier entry without a recording was made on an earlier snapshot, so it cannot run here.
    #[cfg_attr(not(feature = "sql"), expect(dead_code))]
    pub first_recordable_sequence: u64,
    /// The replica's count of foreign moves when the view was created.
    pub foreign_move_count: u64,
    /// The replica's count of fetched pages when the view was created.
    fetched_page_count: u64,
    /// Whether the last page stands for all unknown ones: see `unknown_page.rs`.
    has_unknown_page: bool,
    outbox_version: u64,
    /// The result of `count_inexact_commits` before the view first assumed an outcome.
    inexact_commit_count: usize,
    _hold: SnapshotHold,
}

impl View {
    /// Returns the confirmed snapshot alone.
    pub fn create_confirmed(shared: &mut Shared) -> Result<Self> {
        let Some(snapshot) = shared.state.get_snapshot() else {
            bail!(NotResident, "the replica has no snapshot yet: sync it first");
        };
        Ok(Self::create_at(shared, snapshot))
    }

    /// Returns `snapshot` alone, which the replica need not have moved to.
    pub fn create_at(shared: &mut Shared, snapshot: SnapshotInfo) -> Self {
        let spill_file = shared.state.get_spill_file();
        let resident_page_count = shared.state.get_cache().get_page_count() as u32;
        Self {
            snapshot,
            identity: shared.state.get_identity(),
            overlay: Arc::new(Overlay::new(snapshot.page_size, snapshot.page_count, spill_file)),
            replayed: None,
            version: u128::from_le_bytes(snapshot.id.hash.0),
            base: Some(snapshot.id),
            progress: Progress { resident_page_count, ..Progress::default() },
            max_sequence: u64::MAX,
            completion_error: None,
            first_recordable_sequence: shared.state.get_first_recordable_sequence(),
            foreign_move_count: shared.state.get_foreign_move_count(),
            fetched_page_count: shared.fetched_page_count,
            has_unknown_page: false,
            outbox_version: shared.state.get_outbox_version(),
            inexact_commit_count: shared.state.count_inexact_commits(),
            _hold: shared.state.hold_snapshot(snapshot.id.lsn),
        }
    }

    pub fn get_info(&self) -> ViewInfo {
        ViewInfo {
            snapshot: self.snapshot,
            included_write_count: self.progress.included_count as usize,
            missing_write_count: self.progress.missing_count as usize,
            assumed_write_count: self.progress.assumed_count as usize,
            is_partial: self.progress.is_partial,
        }
    }

    pub fn get_page_count(&self) -> u32 {
        let page_count = self.replayed.as_ref().map(ReplayedPages::get_page_count);
        let page_count = page_count.unwrap_or(self.overlay.get_page_count());
        match self.has_unknown_page {
            true => unknown_page::choose_page_number(page_count, self.snapshot.page_size),
            false => page_count,
        }
    }

    /// Returns an overlay without changes on this view.
    pub fn create_changes(&self) -> Overlay {
        self.overlay.create_sibling(self.get_page_count())
    }

    /// Reads the page into `page`. Returns `false` if it is that of the snapshot.
    pub fn read_page(&self, index: PageIndex, page: &mut [u8]) -> Result<bool> {
        let unknown_page = self.has_unknown_page.then(|| self.get_page_count());
        match &self.replayed {
            _ if unknown_page == Some(index + 1) => Err(unknown_page::describe_unknown_page()),
            Some(replayed) if replayed.read_page(index, page)? => {
                unknown_page.map_or(Ok(()), |it| unknown_page::redirect_pointers(page, it))?;
                Ok(true)
            }
            _ => self.overlay.read_page(index, page),
        }
    }

    /// Adapts the database header in `first_page` to the view's page count.
    pub fn complete_header(&self, first_page: &mut [u8]) {
        if self.has_unknown_page {
            unknown_page::write_page_count(first_page, self.get_page_count());
        }
    }

    /// Returns whether the view lacks nothing but the entries after its last sequence.
    pub fn is_current(&self, state: &ReplicaState) -> bool {
        state.get_snapshot() == Some(self.snapshot)
            && state.get_identity() == self.identity
            && state.get_outbox_version() == self.outbox_version
            && !self.replayed.as_ref().is_some_and(ReplayedPages::is_damaged)
            && (!self.progress.has_assumed_outcome
                || state.count_inexact_commits() == self.inexact_commit_count)
    }

    /// Returns the number of leading live entries that a server runs to reproduce this view.
    pub fn count_prelude_entries(&self, state: &ReplicaState) -> usize {
        if self.is_current(state) { self.progress.get_entry_count() } else { 0 }
    }

    /// Returns whether pages have arrived since the view was created, in this process or another.
    pub fn has_new_pages(&self, shared: &mut Shared) -> bool {
        shared.fetched_page_count != self.fetched_page_count
            || shared.state.get_cache().get_page_count()
                > self.progress.resident_page_count as usize
    }

    /// Applies the next entries, as long as they are pages that were built on this content. Call it before
    /// each replay that continues the view.
    pub fn apply_page_writes(&mut self, state: &ReplicaState) {
        // The entries that follow are applied with the current outcomes, and the earlier ones depend on none.
        if !self.progress.has_assumed_outcome {
            self.inexact_commit_count = state.count_inexact_commits();
        }
        for entry in state.iterate_live_entries_after(self.progress.last_sequence) {
            if entry.sequence > self.max_sequence || !self.apply_page_write(entry) {
                return;
            }
        }
    }

    /// Applies the next `entry` if it is pages that were built on this content. Returns whether it is.
    pub fn apply_page_write(&mut self, entry: &OutboxEntry) -> bool {
        // An id that the application supplied may have been committed with other pages.
        let pages = entry.pages.as_ref().filter(|_| entry.has_exact_local_run());
        let Some(pages) = pages.filter(|pages| Some(pages.base) == self.base) else { return false };
        let next = pages.derive_snapshot(entry.get_id());
        pages.apply_to(Arc::make_mut(&mut self.overlay));
        (self.base, self.version) = (Some(next), u128::from_le_bytes(next.hash.0));
        self.progress.add_entry(entry, true);
        true
    }
}

impl Engine {
    /// Returns a view with the live entries up to `max_sequence`, whose pages any SQLite can read.
    pub(crate) fn open_page_view(self: &Arc<Self>, max_sequence: u64) -> Result<View> {
        self.lock().record_read();
        #[cfg(feature = "sql")]
        let view = {
            let mut view =
                self.hide_duplicate_keys(self.open_complete_view_up_to(max_sequence)?)?;
            view.has_unknown_page = view.progress.is_partial;
            let is_too_large = view.get_page_count() >= unknown_page::MAX_PAGE_COUNT;
            let is_unusable = view.progress.is_unreadable || view.has_unknown_page && is_too_large;
            if let Some(error) = view.completion_error.take_if(|_| is_unusable) {
                return Err(error);
            }
            (!is_unusable).then_some(view)
        };
        #[cfg(not(feature = "sql"))]
        let view = {
            let mut shared = self.lock_current();
            let mut view = View::create_confirmed(&mut shared)?;
            view.max_sequence = max_sequence;
            view.apply_page_writes(&shared.state);
            let live_count = shared.state.get_live_entry_count();
            Some(view).filter(|view| view.progress.get_entry_count() == live_count)
        };
        match view {
            Some(view) => Ok(view),
            None => bail!(NotResident, "a queued write needs pages that are not on the device"),
        }
    }

    /// Gives a new replica its first snapshot, with the pages of `scripts`.
    pub(crate) fn ensure_snapshot(&self, scripts: &[Script]) -> Result<()> {
        let shared = self.lock();
        if shared.state.get_snapshot().is_none() && !shared.is_offline {
            drop(shared);
            self.sync(scripts, None, &mut Retry::new(self))?;
        }
        Ok(())
    }

    /// Brings every write that the server runs into the snapshot, so that pages can be built on it.
    pub(crate) fn prepare_strict_base(&self) -> Result<()> {
        self.wait_for_arriving_sync();
        let shared = self.lock();
        if !shared.is_offline && shared.state.iterate_live_entries().any(|it| it.pages.is_none()) {
            drop(shared);
            self.sync(&[], None, &mut Retry::new(self))?;
        }
        Ok(())
    }
}
