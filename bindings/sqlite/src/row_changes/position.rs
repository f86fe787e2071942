//! Tells whether the transaction of one COMMIT saw the rows of an earlier one that is now refused.

use lazypage_client::{Script, Value, ViewInfo};
use lazypage_core::Lsn;

/// A parameter that no statement uses.
const PARAMETER_NAME: &str = "lazypage_position";

/// What the transaction of a derived script has read.
#[derive(Clone, Copy)]
pub struct Position {
    snapshot_lsn: Lsn,
    /// The LSN that the queued writes in its view would reach.
    base_lsn: Lsn,
}

impl Position {
    pub fn add_to_script(view: ViewInfo, script: &mut Script) {
        let lsn = view.snapshot.id.lsn;
        let bytes = [lsn, lsn + view.included_write_count as Lsn].map(Lsn::to_le_bytes).concat();
        script.parameters.push((PARAMETER_NAME.into(), bytes.into()));
    }

    /// Release 0.2.0 stored none.
    pub fn from_script(script: &Script) -> Option<Self> {
        let (_, Value::Blob(bytes)) = script.parameters.iter().find(|it| it.0 == PARAMETER_NAME)?
        else {
            return None;
        };
        let [snapshot_lsn, base_lsn] =
            [bytes.first_chunk()?, bytes.last_chunk()?].map(|it| Lsn::from_le_bytes(*it));
        Some(Self { snapshot_lsn, base_lsn })
    }

    /// Returns whether its view had the refused COMMIT at `refused`, given that the view of each
    /// COMMIT between the two had.
    pub fn includes_commit(self, refused: Option<Self>) -> bool {
        let queued_bases = self.snapshot_lsn..self.base_lsn;
        refused.map_or(!queued_bases.is_empty(), |it| queued_bases.contains(&it.base_lsn))
    }
}
