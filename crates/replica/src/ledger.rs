//! The part of a replica that cannot be refetched: its snapshot, leases, outbox and pins.
//!
//! Every change is a [`Change`] in the journal `state`. One that the device acts on, such as a
//! queued write or a new snapshot, is durable first. One that the server can repeat, such as an
//! outcome, is applied even if it cannot be stored.

use std::collections::BTreeMap;

use lazypage_core::{
    LeaseId, Lsn, Result, TransactionId, bail,
    script::{RowidRange, Script},
    wire::SnapshotInfo,
};
use serde::{Deserialize, Serialize};

use crate::{
    cache::VolumeIdentity,
    entry::{EntryState, OutboxEntry},
    journal::Journal,
    store::DeviceStore,
};

/// Older unreleased leases are left to expire.
const MAX_UNRELEASED_LEASE_COUNT: usize = 1024;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Content {
    pub volume_name: String,
    pub identity: Option<VolumeIdentity>,
    pub reset_count: u32,
    /// The application has been told `VolumeRecreated`, so the next sync resets the replica.
    pub is_reset_due: bool,
    pub snapshot: Option<SnapshotInfo>,
    pub lease_id: Option<LeaseId>,
    /// Leases of other sync attempts, each with its snapshot if the replica was ever there.
    pub other_leases: Vec<(LeaseId, Option<Lsn>)>,
    /// In the order in which they take effect.
    pub entries: Vec<OutboxEntry>,
    pub pins: BTreeMap<String, Script>,
    /// The pinned rowids that their committed writes did not receive, until that is reported.
    pub reassigned_rowids: Vec<(TransactionId, RowidRange)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Change {
    Bound(VolumeIdentity),
    ResetDue,
    Reset,
    LeaseRequested(LeaseId),
    LeasesReleased(Vec<LeaseId>),
    Moved {
        snapshot: SnapshotInfo,
        lease_id: LeaseId,
    },
    /// Replaces the entry with the same id, or appends it.
    EntryStored(Box<OutboxEntry>),
    EntrySent(TransactionId),
    EntryDecided(TransactionId, EntryState),
    EntryRemoved(TransactionId),
    Pinned(String, Option<Box<Script>>),
    EntryReported(TransactionId),
    RowidsReassigned((TransactionId, RowidRange)),
    ReassignmentsReported,
}

impl Content {
    pub fn find_entry(&self, id: TransactionId) -> Option<&OutboxEntry> {
        self.entries.iter().find(|entry| entry.get_id() == id)
    }

    fn find_entry_mut(&mut self, id: TransactionId) -> Option<&mut OutboxEntry> {
        self.entries.iter_mut().find(|entry| entry.get_id() == id)
    }

    fn apply_change(&mut self, change: Change) {
        match change {
            Change::Bound(identity) => self.identity = Some(identity),
            Change::ResetDue => self.is_reset_due = true,
            Change::Reset => {
                self.reset_count += 1;
                self.is_reset_due = false;
                (self.identity, self.snapshot, self.lease_id) = (None, None, None);
                self.other_leases.clear();
                self.entries.retain_mut(OutboxEntry::detach_from_volume);
            }
            Change::LeaseRequested(lease_id) => {
                if self.other_leases.len() >= MAX_UNRELEASED_LEASE_COUNT {
                    self.other_leases.remove(0);
                }
                self.other_leases.push((lease_id, None));
            }
            Change::LeasesReleased(ids) => self.other_leases.retain(|(id, _)| !ids.contains(id)),
            Change::Moved { snapshot, lease_id } => {
                let previous_lsn = self.snapshot.replace(snapshot).map(|previous| previous.id.lsn);
                self.other_leases.retain(|&(id, _)| id != lease_id);
                let previous_lease = self.lease_id.replace(lease_id);
                self.other_leases.extend(previous_lease.map(|id| (id, previous_lsn)));
                self.remove_included_entries();
            }
            Change::EntryStored(entry) => match self.find_entry_mut(entry.get_id()) {
                Some(existing) => *existing = *entry,
                None => self.entries.push(*entry),
            },
            Change::EntrySent(id) => self.find_entry_mut(id).into_iter().for_each(|entry| {
                entry.is_sent = true;
            }),
            Change::EntryReported(id) => self.find_entry_mut(id).into_iter().for_each(|entry| {
                entry.is_reported = true;
            }),
            Change::EntryDecided(id, state) => {
                if let Some(entry) = self.find_entry_mut(id) {
                    entry.state = state;
                }
                self.remove_included_entries();
            }
            Change::EntryRemoved(id) => self.entries.retain(|entry| entry.get_id() != id),
            Change::Pinned(name, Some(script)) => drop(self.pins.insert(name, *script)),
            Change::Pinned(name, None) => drop(self.pins.remove(&name)),
            Change::RowidsReassigned(reassignment) => {
                // After a crash, the server may repeat the outcome.
                if !self.reassigned_rowids.contains(&reassignment) {
                    self.reassigned_rowids.push(reassignment);
                }
            }
            Change::ReassignmentsReported => self.reassigned_rowids.clear(),
        }
    }

    /// Removes the committed entries that the snapshot includes.
    fn remove_included_entries(&mut self) {
        let lsn = self.snapshot.map_or(0, |snapshot| snapshot.id.lsn);
        self.entries.retain(|entry| entry.get_commit().is_none_or(|commit| commit.lsn > lsn));
    }
}

pub(crate) struct Ledger {
    content: Content,
    journal: Journal,
}

impl std::ops::Deref for Ledger {
    type Target = Content;

    fn deref(&self) -> &Content {
        &self.content
    }
}

impl Ledger {
    pub fn open(store: &dyn DeviceStore, volume_name: &str) -> Result<Self> {
        let (mut journal, stored) = Journal::open::<Content, Vec<Change>>(store, "state")?;
        let (mut content, records) = stored?.unwrap_or_else(|| {
            (Content { volume_name: volume_name.to_owned(), ..Content::default() }, Vec::new())
        });
        if content.volume_name != volume_name {
            let owner = &content.volume_name;
            bail!(InvalidArgument, "the replica belongs to volume {owner:?}, not {volume_name:?}");
        }
        records.into_iter().flatten().for_each(|change| content.apply_change(change));
        // A killed process may have left records that a power loss could still take back. If this
        // fails, the next change writes a checkpoint.
        let _ = journal.sync();
        Ok(Self { content, journal })
    }

    fn prepare_journal(&mut self) -> Result<()> {
        if self.journal.needs_checkpoint() {
            self.journal.write_checkpoint(&self.content)?;
        }
        Ok(())
    }

    /// Applies `changes` atomically once they are durable, or not at all.
    pub fn commit_changes(&mut self, changes: Vec<Change>) -> Result<()> {
        self.prepare_journal()?;
        self.journal.append_durably(&changes)?;
        changes.into_iter().for_each(|change| self.content.apply_change(change));
        // An empty record says that the previous one was durable, so damage to it is detected.
        let _ = self.journal.append(&Vec::<Change>::new());
        Ok(())
    }

    /// Applies `change`, which becomes durable with the next commit.
    pub fn append_change(&mut self, change: Change) {
        let _ = self.prepare_journal().and_then(|()| self.journal.append(&vec![&change]));
        self.content.apply_change(change);
    }

    /// Makes every applied change durable.
    pub fn sync(&mut self) -> Result<()> {
        self.prepare_journal()?;
        self.journal.sync()
    }
}
