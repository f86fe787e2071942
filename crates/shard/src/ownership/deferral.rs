//! Defers the deletion of existing objects after a start that no running node has approved.
//!
//! Such a start follows a stop of all nodes. Their disks may then be older images, while the
//! stopped original still needs objects that the images take for garbage.
//!
//! Invariant: until the deferral ends, no process deletes a layer or a checkpoint that existed
//! before that start. The deferral is committed before the start is accepted, and a process with an
//! approved start reads the metadata again before it is accepted.

use std::time::Duration;

use lazypage_core::Result;
use tokio::time::timeout;

use super::{CHALLENGE_TIMEOUT, Ownership, POLL_INTERVAL};

/// How long deletes are deferred, unless an operator ends the deferral.
pub(super) const DEFERRAL_DURATION: Duration = Duration::from_secs(7 * 24 * 3600);

impl Ownership {
    /// If deletes are deferred now, returns the Unix time in milliseconds at which that was expected to
    /// end when it began. A later deferral has a later end.
    pub fn get_deferral_end_ms(&self) -> Option<u64> {
        self.0.metadata.get()?.get_deferral_end_ms()
    }

    /// Waits for the acceptance of this process's start, which may begin a deferral. It returns
    /// after a few seconds if object storage or the metadata is unavailable.
    pub async fn wait_for_acceptance(&self) {
        _ = timeout(CHALLENGE_TIMEOUT + POLL_INTERVAL, self.confirm_start()).await;
    }

    /// Ends the deferral. The caller asserts that no other copy of the nodes' disks will run again.
    pub async fn end_deferral(&self) -> Result<()> {
        // This process then approves each start whose id is committed after the activation.
        self.wait_for_acceptance().await;
        self.0.metadata.wait().await.commit_activation().await
    }
}
