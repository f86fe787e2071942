//! The results of the latest management operations that have no base check.
//!
//! Without them, a delayed duplicate would undo a later change: it would name a snapshot again
//! after its deletion, or restore an earlier minimum `user_version`.

use std::collections::VecDeque;

use lazypage_core::{Error, ErrorKind, Result, TransactionId};
use serde::{Deserialize, Serialize};

/// The number of results that a shard remembers.
const MAX_RESULT_COUNT: usize = 16_384;

/// The id of each operation, with the kind and message of its error, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct AdminResults(VecDeque<(TransactionId, Option<(ErrorKind, String)>)>);

impl AdminResults {
    pub fn find_result(&self, transaction_id: TransactionId) -> Option<Result<()>> {
        let (_, error) = self.0.iter().rfind(|(id, _)| *id == transaction_id)?;
        Some(error.clone().map_or(Ok(()), |(kind, message)| Err(Error::new(kind, message))))
    }

    pub fn insert_result(&mut self, transaction_id: TransactionId, result: Result<()>) {
        if self.0.len() >= MAX_RESULT_COUNT {
            self.0.pop_front();
        }
        self.0.push_back((transaction_id, result.err().map(|error| (error.kind, error.message))));
    }
}
