//! SQL without a replica.

use serde::{Deserialize, Serialize};

use super::{Exchange, Write, WriteBody, WriteRef};
use crate::{
    Lsn, TransactionId,
    format::Optional,
    script::{RowBasis, RowidSource, Script, ViewLsn},
};

/// A transaction that only the server runs, on the head.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RemoteWrite {
    pub transaction_id: TransactionId,
    #[serde(with = "crate::decoded_size::counted_box")]
    pub script: Box<Script>,
    /// As in `script` mode, an UPDATE or DELETE of no row is a conflict unless it is `optional`.
    pub requires_changed_rows: bool,
    /// `script.time_ms` is the caller's time before its first attempt. If an import or a fork has replaced
    /// the volume since, a write without a record gets the error `VolumeRecreated`.
    #[serde(with = "Optional::<3>")]
    pub is_dated: bool,
}

impl RemoteWrite {
    /// Returns the exchange that decides this write, which is in no snapshot up to `head_lsn` without a record.
    pub fn into_exchange(self, head_lsn: Lsn) -> Exchange {
        let Self { transaction_id, mut script, requires_changed_rows, .. } = self;
        let digest = script.compute_digest();
        for statement in &mut script.statements {
            statement.optional |= !requires_changed_rows && statement.bind.is_empty();
        }
        // Nobody sees an assigned rowid before the commit, so SQLite's own rule is safe.
        script.rowids = RowidSource::Native;
        // A rowid means the row that has it at the commit. Only `based_on` refers to an earlier view.
        let view = ViewLsn::At(Lsn::MAX);
        script.basis = Some(Box::new(RowBasis { view, ..RowBasis::default() }));
        // A repetition arrives at a later snapshot, so the lookup must also search earlier records.
        let reference =
            WriteRef { id: transaction_id, created_lsn: Some(head_lsn), is_supplied: true };
        let body = WriteBody::Script(script);
        let write = Write { reference, digest, after: None, requires: Vec::new(), body };
        Exchange { writes: vec![write], ..Exchange::default() }
    }
}
