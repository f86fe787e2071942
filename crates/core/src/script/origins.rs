//! Which row each reserved rowid of a recorded write belongs to.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{RowidSource, Script, ShortHash};

/// The part of a statement that inserts a row. `crates/sqlite/patches/hooks.c` mirrors it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[repr(C)]
pub struct InsertOrigin {
    /// The index of the current row of the statement's VALUES clause, or 0 without that clause.
    pub values_index: u32,
    /// Covers the names of the running triggers, and which INSERT of the innermost one is running.
    /// It is 0 exactly if no trigger is running.
    pub trigger_hash: u32,
}

/// The reserved rowids that the rows of one origin have received in one table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OriginRowids {
    /// Covers the statement's index and SQL, and the table.
    pub location: ShortHash,
    pub origin: InsertOrigin,
    /// Their indexes among the statement's reserved rowids, in the order of the inserts.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub indexes: Vec<Range<u32>>,
}

/// The [`OriginRowids`] of a script. A row of a VALUES clause is not listed if the index of its rowid
/// is its [`InsertOrigin::values_index`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowidOrigins(#[serde(with = "crate::decoded_size::counted_list")] pub Vec<OriginRowids>);

impl Script {
    /// Returns `None` unless a run has listed the origins. Releases before 0.4.0 listed none.
    pub fn get_rowid_origins(&self) -> Option<&[OriginRowids]> {
        let RowidSource::Reserved(reservation) = &self.rowids else { return None };
        reservation.origins.as_ref().map(|origins| &origins.0[..])
    }

    /// Sets the result of [`Self::get_rowid_origins`], if the script has a reservation.
    pub fn set_rowid_origins(&mut self, origins: Option<Vec<OriginRowids>>) {
        if let RowidSource::Reserved(reservation) = &mut self.rowids {
            reservation.origins = origins.map(|origins| Box::new(RowidOrigins(origins)));
        }
    }
}
