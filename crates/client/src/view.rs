//! What one transaction reads: a snapshot, with the device's own unconfirmed writes on top.
//!
//! A view never changes under its transaction, and holds its snapshot's lease and pages.

use std::sync::Arc;

use lazypage_core::{Result, SnapshotId, TransactionId, bail, script::Script, wire::SnapshotInfo};
use lazypage_replica::{OutboxEntry, Overlay, SnapshotHold, VolumeIdentity};

use crate::engine::{Engine, Retry, Shared};

/// Says what a read saw.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ViewInfo {
    /// The confirmed snapshot.
    pub snapshot: SnapshotInfo,
    /// The device's own writes that were applied on top of it.
    pub included_write_count: usize,
    /// The device's own writes that were not, because they need pages that are not resident or no
    /// longer fit the snapshot. Refused writes are in neither count.
    pub missing_write_count: usize,
}

#[derive(Clone)]
pub(crate) struct View {
    pub snapshot: SnapshotInfo,
    pub identity: Option<VolumeIdentity>,
    pub overlay: Arc<Overlay>,
    /// Equal versions mean equal content.
    pub version: u128,
    /// The snapshot that has exactly this content if all included writes commit. Only `strict`
    /// writes preserve it.
    pub base: Option<SnapshotId>,
    /// The live entries that have been considered, in order.
    pub considered_ids: Vec<TransactionId>,
    pub included: Vec<(TransactionId, Option<Arc<Script>>)>,
    /// Some entry is missing only because its pages are not resident.
    pub needs_pages: bool,
    _hold: SnapshotHold,
}

impl View {
    /// Returns the confirmed snapshot alone.
    pub fn create_confirmed(shared: &mut Shared) -> Result<Self> {
        let Some(snapshot) = shared.state.get_snapshot() else {
            bail!(NotResident, "the replica has no snapshot yet: sync it first");
        };
        let spill_file = shared.state.get_spill_file();
        Ok(Self {
            snapshot,
            identity: shared.state.get_identity(),
            overlay: Arc::new(Overlay::new(snapshot.page_size, snapshot.page_count, spill_file)),
            version: u128::from_le_bytes(snapshot.id.hash.0),
            base: Some(snapshot.id),
            considered_ids: Vec::new(),
            included: Vec::new(),
            needs_pages: false,
            _hold: shared.state.hold_snapshot(snapshot.id.lsn),
        })
    }

    pub fn get_info(&self) -> ViewInfo {
        ViewInfo {
            snapshot: self.snapshot,
            included_write_count: self.included.len(),
            missing_write_count: self.considered_ids.len() - self.included.len(),
        }
    }

    pub fn list_included_ids(&self) -> Vec<TransactionId> {
        self.included.iter().map(|(id, _)| *id).collect()
    }

    /// Considers `entry`, and applies it if it is pages that were built on this content.
    pub fn apply_pages_of(&mut self, entry: &OutboxEntry) {
        let id = entry.get_id();
        self.considered_ids.push(id);
        let Some(pages) = entry.pages.as_ref().filter(|pages| Some(pages.base) == self.base) else {
            return;
        };
        let next = pages.derive_snapshot(id);
        // An id that the application supplied may have been committed earlier, with other pages.
        if entry.get_commit().is_some_and(|commit| commit != next) {
            return;
        }
        self.included.push((id, entry.script.clone()));
        if pages.get_written_page_count() > 0
            || pages.get_page_count() != self.overlay.get_page_count()
        {
            pages.apply_to(Arc::make_mut(&mut self.overlay));
            self.base = Some(next);
            self.version = u128::from_le_bytes(next.hash.0);
        }
    }
}

impl Engine {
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
        let has_script = shared.state.iterate_live_entries().any(|entry| entry.pages.is_none());
        if has_script && !shared.is_offline {
            drop(shared);
            self.sync(&[], None, &mut Retry::new(self))?;
        }
        Ok(())
    }
}
