//! The records of a volume's history.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use lazypage_core::wire::CommitInfo;
use pyo3::prelude::*;

#[pyclass(frozen, get_all, module = "lazypage")]
pub struct Commit {
    lsn: u64,
    time: SystemTime,
    device: String,
    transaction_id: String,
}

implement_repr!(Commit: lsn, time, device, transaction_id);

impl From<CommitInfo> for Commit {
    fn from(CommitInfo { lsn, time_ms, device, transaction_id, .. }: CommitInfo) -> Self {
        let time = UNIX_EPOCH + Duration::from_millis(time_ms);
        Self { lsn, time, device, transaction_id: transaction_id.to_string() }
    }
}
