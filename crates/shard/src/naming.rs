//! Names for the objects that a leader writes, and the watermark below which none is in progress.
//!
//! A name is (shard, epoch, sequence). The epoch combines the cluster's generation with the Raft
//! term. One process leads a term, and never again after a restart, so a name is never reused.

use std::{collections::BTreeSet, sync::Arc};

use lazypage_layers::{Extent, ObjectId, ObjectNamer};
use parking_lot::Mutex;

/// The low bits of an epoch, which hold the Raft term.
const TERM_BITS: u32 = 40;

/// Returns the epoch, which is stored in the `term` of an [`ObjectId`].
pub(crate) fn compose_epoch(generation: u32, term: u64) -> u64 {
    u64::from(generation) << TERM_BITS | term
}

/// Returns the lowest epoch since the last force before `term`.
pub(crate) fn compose_era_start(generation: u32, term: u64) -> u64 {
    compose_epoch(generation, lazypage_consensus::get_first_term_of_era(term))
}

/// Returns the generation that wrote an object of `epoch`.
pub(crate) fn extract_generation(epoch: u64) -> u32 {
    (epoch >> TERM_BITS) as u32
}

#[derive(Debug, Default)]
struct Sequences {
    last: u64,
    /// For each open reservation, a sequence below all of its names.
    reserved: BTreeSet<u64>,
}

impl Sequences {
    fn allocate_sequence(&mut self) -> u64 {
        self.last += 1;
        self.last
    }
}

/// The source of one replica's object names.
#[derive(Debug)]
pub(crate) struct NameAllocator {
    shard: u32,
    sequences: Arc<Mutex<Sequences>>,
}

impl NameAllocator {
    pub fn new(shard: u32) -> Self {
        Self { shard, sequences: Arc::default() }
    }

    pub fn reserve_names(&self, generation: u32, term: u64) -> NameReservation {
        let mut sequences = self.sequences.lock();
        let sequence = sequences.allocate_sequence();
        sequences.reserved.insert(sequence);
        let start = ObjectId { shard: self.shard, term: compose_epoch(generation, term), sequence };
        NameReservation {
            term,
            start,
            sequences: self.sequences.clone(),
            object_ids: Mutex::default(),
        }
    }

    /// Returns the highest name that is below all names of open and future reservations.
    pub fn get_watermark(&self, generation: u32, term: u64) -> ObjectId {
        let sequences = self.sequences.lock();
        let sequence = sequences.reserved.first().copied().unwrap_or(sequences.last);
        ObjectId { shard: self.shard, term: compose_epoch(generation, term), sequence }
    }
}

/// Names objects, and keeps the watermark below them. Drop it once the command that refers to the
/// objects is enqueued. The state machine enforces the watermark; this only avoids wasted work.
#[derive(Debug)]
pub(crate) struct NameReservation {
    /// The Raft term in which to propose that command.
    pub term: u64,
    start: ObjectId,
    sequences: Arc<Mutex<Sequences>>,
    object_ids: Mutex<Vec<ObjectId>>,
}

impl NameReservation {
    /// Lists the names that this reservation has given out.
    pub fn list_object_ids(&self) -> Vec<ObjectId> {
        self.object_ids.lock().clone()
    }

    /// Returns the bytes of `extents` that are in objects named since the reservation began.
    pub fn count_new_bytes(&self, extents: impl Iterator<Item = Extent>) -> u64 {
        extents.filter(|extent| extent.object > self.start).map(|extent| extent.length).sum()
    }
}

impl ObjectNamer for NameReservation {
    fn allocate_object_id(&self) -> ObjectId {
        let object_id =
            ObjectId { sequence: self.sequences.lock().allocate_sequence(), ..self.start };
        self.object_ids.lock().push(object_id);
        object_id
    }
}

impl Drop for NameReservation {
    fn drop(&mut self) {
        self.sequences.lock().reserved.remove(&self.start.sequence);
    }
}
