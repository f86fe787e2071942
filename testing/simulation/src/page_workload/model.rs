//! What clients have proposed and observed for one volume. It shares no logic with the shard.
//!
//! Proposals form a tree. Every snapshot that a client observes must lie on one path of it.

use std::collections::BTreeMap;

use lazypage_core::{Lsn, SnapshotId, TransactionId};

/// The value that fills each page. A page that was never written, or was truncated, holds 0.
pub type Image = Vec<u64>;

pub struct Proposal {
    pub id: SnapshotId,
    pub parent: Option<(SnapshotId, TransactionId)>,
    pub image: Image,
}

pub struct VolumeModel {
    proposals: BTreeMap<Lsn, Vec<Proposal>>,
    /// The snapshots known to be committed, by LSN.
    committed: Vec<SnapshotId>,
}

impl VolumeModel {
    pub fn new(id: SnapshotId) -> Self {
        let root = Proposal { id, parent: None, image: Image::new() };
        Self { proposals: [(0, vec![root])].into(), committed: vec![id] }
    }

    pub fn add_proposal(&mut self, proposal: Proposal) {
        self.proposals.entry(proposal.id.lsn).or_default().push(proposal);
    }

    pub fn get_proposal(&self, id: SnapshotId) -> &Proposal {
        let mut candidates = self.proposals.get(&id.lsn).into_iter().flatten();
        candidates.find(|it| it.id == id).unwrap_or_else(|| panic!("P2: nobody proposed {id:?}"))
    }

    /// Returns the newest snapshot that any client has observed.
    pub fn get_head(&self) -> SnapshotId {
        self.committed[self.committed.len() - 1]
    }

    pub fn get_committed(&self, lsn: Lsn) -> SnapshotId {
        self.committed[lsn as usize]
    }

    /// Records that `id`, and so each of its ancestors, is committed.
    pub fn observe_snapshot(&mut self, mut id: SnapshotId) {
        let mut new_ids = Vec::new();
        while id.lsn >= self.committed.len() as Lsn {
            new_ids.push(id);
            id = self.get_proposal(id).parent.expect("LSN 0 is committed").0;
        }
        assert!(id == self.get_committed(id.lsn), "P1, P2: two snapshots have LSN {}", id.lsn);
        self.committed.extend(new_ids.into_iter().rev());
    }

    /// Lists each transaction with its snapshot, and whether that is committed.
    pub fn list_transactions(&self) -> Vec<(TransactionId, SnapshotId, bool)> {
        let describe = |it: &Proposal| {
            Some((it.parent?.1, it.id, self.committed.get(it.id.lsn as usize) == Some(&it.id)))
        };
        self.proposals.values().flatten().filter_map(describe).collect()
    }
}
