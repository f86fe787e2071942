//! The view in which a write or a query saw its rows.

use serde::{Deserialize, Serialize};

use super::{RowidSet, TableRowids};
use crate::{
    Lsn, Result, TransactionId, VolumeId, format::Optional, limits::check_limit, script::Rows,
};

/// The limit on [`RowBasis::origins`].
pub const MAX_ROW_ORIGIN_COUNT: usize = 4096;

/// Says which row each rowid of a write or query means.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowBasis {
    pub view: ViewLsn,
    /// The rows of a query. A write needs none, since its run on the server finds them. A conflict
    /// names the replaced ones among them.
    pub rowids: TableRowids,
    /// The rows that are newer than `view`.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub origins: Vec<RowOrigin>,
    /// For a read token, the volume whose snapshot `view` is. The tokens of release 0.4.0 lack it.
    #[serde(with = "Optional::<3>")]
    pub volume_id: Option<VolumeId>,
}

impl RowBasis {
    /// Returns the latest snapshot that it refers to, if it states its view.
    pub fn find_last_lsn(&self) -> Option<Lsn> {
        let ViewLsn::At(view_lsn) = self.view else { return None };
        let accepted_lsns = self.origins.iter().filter_map(|origin| match origin.source {
            RowSource::Snapshot(lsn) => Some(lsn),
            RowSource::Write(_) => None,
        });
        Some(accepted_lsns.fold(view_lsn, Lsn::max))
    }

    /// Refuses more than [`MAX_ROW_ORIGIN_COUNT`] origins.
    pub fn check_size(&self) -> Result<()> {
        check_limit("the number of row origins", self.origins.len(), MAX_ROW_ORIGIN_COUNT)
    }
}

/// The snapshot of a view.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ViewLsn {
    /// The write's [`created_lsn`](crate::wire::WriteRef::created_lsn).
    #[default]
    Created,
    At(Lsn),
    /// It is not in this volume's history, so every row counts as rewritten.
    Unknown,
}

/// Rows for which only the commits after `source` count.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowOrigin {
    pub source: RowSource,
    /// `None` stands for all rows, except those that a write has numbered at its commit.
    pub rowids: Option<TableRowids>,
}

impl Rows {
    /// Returns the rowids of [`Self::sequential_rowids`], of all tables together.
    pub fn list_sequential_numbers(&self) -> RowidSet {
        let ranges = self.sequential_rowids.iter().map(|(_, range)| range);
        ranges.filter(|range| !range.is_empty()).map(|range| range.start..=range.end - 1).collect()
    }
}

/// Where a view has a row from, if not from its snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowSource {
    /// The device's own write. It counts only for the rows that its commit inserted or rewrote.
    Write(TransactionId),
    /// A later snapshot, whose rows the resolution of a conflict has accepted.
    Snapshot(Lsn),
}
