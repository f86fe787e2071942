//! A client that reads the pages and the transaction id of each new commit.
//!
//! No client sends the pages of a `checked` or `script` commit. Once the auditor has read them, the
//! checker verifies them against the acknowledged snapshot hash, and knows the commit completely.
//! The auditor draws no conclusion itself: its transport must be a recording one.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use futures::{StreamExt, TryStreamExt, executor::block_on, future, stream};
use lazypage_core::{
    Lsn, PageSet, Result, error,
    transport::{CallOptions, Transport},
    wire::{Envelope, Frame, Operation, Prefetch, Request, VolumeAdminOperation, VolumeRef},
};

const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const FINAL_AUDIT_TIMEOUT: Duration = Duration::from_secs(180);
const RETRY_DELAY: Duration = Duration::from_millis(200);
const CONCURRENT_VOLUME_COUNT: usize = 8;
const CONCURRENT_COMMIT_COUNT: usize = 8;
/// The pages of older commits are skipped, so that the auditor keeps up with the load.
const MAX_COMMITS_PER_PASS: u64 = 512;
const MAX_PAGES_PER_COMMIT: u64 = 4096;
const MAX_LOG_LENGTH: u64 = 4096;

struct Connection {
    transport: Arc<dyn Transport>,
    token: String,
}

/// Follows the commits of some volumes.
pub struct Auditor {
    connection: Connection,
    /// Each volume's name, and the LSN up to which it is audited.
    volumes: Vec<(String, Lsn)>,
}

impl Auditor {
    /// Creates an auditor. `token` must give `read` access to the volumes.
    pub fn new(
        transport: Arc<dyn Transport>,
        token: impl Into<String>,
        volume_names: impl IntoIterator<Item = String>,
    ) -> Self {
        let volumes = volume_names.into_iter().map(|name| (name, 0)).collect();
        Self { connection: Connection { transport, token: token.into() }, volumes }
    }

    /// Audits the commits since the last call. A volume that fails is audited by the next call.
    pub fn audit_new_commits(&mut self) {
        let _ = self.audit_volumes();
    }

    /// Audits the remaining commits, retrying until each volume's head has been read.
    pub fn finish_audit(&mut self) -> Result<()> {
        let deadline = Instant::now() + FINAL_AUDIT_TIMEOUT;
        loop {
            match self.audit_volumes() {
                Err(_) if Instant::now() < deadline => std::thread::sleep(RETRY_DELAY),
                result => return result,
            }
        }
    }

    fn audit_volumes(&mut self) -> Result<()> {
        let audits = stream::iter(&mut self.volumes).map(async |(name, audited_lsn)| {
            *audited_lsn = self.connection.audit_volume(name, *audited_lsn).await?;
            Ok(())
        });
        let results: Vec<_> = block_on(audits.buffer_unordered(CONCURRENT_VOLUME_COUNT).collect());
        results.into_iter().collect()
    }
}

impl Connection {
    /// Returns the head's LSN.
    async fn audit_volume(&self, name: &str, audited_lsn: Lsn) -> Result<Lsn> {
        let operation = Operation::Fetch { lsn: None, prefetch: Prefetch::default() };
        let Some(&Frame::Snapshot(head)) = self.send_call(name, operation).await?.first() else {
            return Err(error!(Internal, "the head of volume {name:?} is missing from the reply"));
        };
        let head_lsn = head.id.lsn;
        let first_lsn = audited_lsn.max(head_lsn.saturating_sub(MAX_COMMITS_PER_PASS)) + 1;
        let audits = stream::iter(first_lsn..=head_lsn).map(|lsn| self.read_commit(name, lsn));
        let reads = audits.buffer_unordered(CONCURRENT_COMMIT_COUNT).map(|result| match result {
            Err(error) if error.kind.is_transient() => Err(error),
            _ => Ok(()),
        });
        reads.try_for_each(future::ok).await?;
        for until in (audited_lsn + 1..=head_lsn).rev().step_by(MAX_LOG_LENGTH as usize) {
            let limit = MAX_LOG_LENGTH.min(until - audited_lsn) as u32;
            let operation = VolumeAdminOperation::Log { until: Some(until), limit };
            self.send_call(name, Operation::Admin(operation)).await?;
        }
        Ok(head_lsn)
    }

    async fn read_commit(&self, name: &str, lsn: Lsn) -> Result<()> {
        let operation = Operation::Changes { since: lsn - 1, until: Some(lsn) };
        let pages = match self.send_call(name, operation).await?.pop() {
            Some(Frame::Changes { pages, .. }) if pages.len() <= MAX_PAGES_PER_COMMIT => pages,
            _ => PageSet::default(),
        };
        let prefetch = Prefetch { pages, ..Prefetch::default() };
        self.send_call(name, Operation::Fetch { lsn: Some(lsn), prefetch }).await.map(drop)
    }

    async fn send_call(&self, name: &str, operation: Operation) -> Result<Vec<Frame>> {
        let volume = VolumeRef { name: name.to_owned(), id: None };
        let request = Request::Volume { volume, operation };
        let envelope = Envelope { token: self.token.clone(), request };
        let options = CallOptions::new(CALL_TIMEOUT);
        self.transport.start_call(envelope, options).try_collect().await
    }
}
