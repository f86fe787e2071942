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
    Lsn, PageSet, Result, TransactionId, error,
    transport::{CallOptions, Transport},
    wire::{
        AdminReply, Envelope, FetchedPage, Frame, Operation, Prefetch, Request, SnapshotInfo,
        VolumeAdminOperation, VolumeRef,
    },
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

/// Reads the commits of one volume.
#[derive(Clone)]
pub struct VolumeReader {
    transport: Arc<dyn Transport>,
    token: String,
    volume_name: String,
}

/// Follows the commits of some volumes.
pub struct Auditor {
    /// Each volume, and the LSN up to which it is audited.
    volumes: Vec<(VolumeReader, Lsn)>,
}

impl Auditor {
    /// Creates an auditor. `token` must give `read` access to the volumes.
    pub fn new(
        transport: Arc<dyn Transport>,
        token: impl Into<String>,
        volume_names: impl IntoIterator<Item = String>,
    ) -> Self {
        let token = token.into();
        let create_reader = |name: String| (VolumeReader::new(transport.clone(), &token, &name), 0);
        Self { volumes: volume_names.into_iter().map(create_reader).collect() }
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
        let audits = stream::iter(&mut self.volumes).map(async |(reader, audited_lsn)| {
            *audited_lsn = audit_volume(reader, *audited_lsn).await?;
            Ok(())
        });
        let results: Vec<_> = block_on(audits.buffer_unordered(CONCURRENT_VOLUME_COUNT).collect());
        results.into_iter().collect()
    }
}

/// Returns the head's LSN.
async fn audit_volume(reader: &VolumeReader, audited_lsn: Lsn) -> Result<Lsn> {
    let head_lsn = reader.read_head_lsn().await?;
    let first_lsn = audited_lsn.max(head_lsn.saturating_sub(MAX_COMMITS_PER_PASS)) + 1;
    let audits =
        stream::iter(first_lsn..=head_lsn).map(|lsn| reader.read_changed_pages(lsn - 1, lsn));
    let reads = audits.buffer_unordered(CONCURRENT_COMMIT_COUNT).map(|result| match result {
        Err(error) if error.kind.is_transient() => Err(error),
        _ => Ok(()),
    });
    reads.try_for_each(future::ok).await?;
    reader.read_log(audited_lsn, head_lsn).await.map(|_| head_lsn)
}

impl VolumeReader {
    /// Creates a reader. `token` must give `write` access, which includes the volume's history.
    pub fn new(transport: Arc<dyn Transport>, token: &str, volume_name: &str) -> Self {
        Self { transport, token: token.into(), volume_name: volume_name.into() }
    }

    /// Reads the head linearizably.
    pub async fn read_head_lsn(&self) -> Result<Lsn> {
        Ok(self.fetch_pages(None, PageSet::default()).await?.0.id.lsn)
    }

    /// Returns the snapshot `lsn` and its pages that have changed since the snapshot `since`,
    /// unless those are too many.
    pub async fn read_changed_pages(
        &self,
        since: Lsn,
        lsn: Lsn,
    ) -> Result<(SnapshotInfo, Vec<FetchedPage>)> {
        let pages =
            match self.send_call(Operation::Changes { since, until: Some(lsn) }).await?.pop() {
                Some(Frame::Changes { pages, .. }) if pages.len() <= MAX_PAGES_PER_COMMIT => pages,
                _ => PageSet::default(),
            };
        self.fetch_pages(Some(lsn), pages).await
    }

    /// Returns the transaction of each commit in (`since`, `until`].
    pub async fn read_log(&self, since: Lsn, until: Lsn) -> Result<Vec<(Lsn, TransactionId)>> {
        let mut commits = Vec::new();
        for until in (since + 1..=until).rev().step_by(MAX_LOG_LENGTH as usize) {
            let limit = MAX_LOG_LENGTH.min(until - since) as u32;
            let operation = VolumeAdminOperation::Log { until: Some(until), limit };
            for frame in self.send_call(Operation::Admin(operation)).await? {
                if let Frame::Admin(AdminReply::Log(log)) = frame {
                    commits.extend(log.iter().map(|commit| (commit.lsn, commit.transaction_id)));
                }
            }
        }
        Ok(commits)
    }

    async fn fetch_pages(
        &self,
        lsn: Option<Lsn>,
        pages: PageSet,
    ) -> Result<(SnapshotInfo, Vec<FetchedPage>)> {
        let prefetch = Prefetch { pages, ..Prefetch::default() };
        let mut frames = self.send_call(Operation::Fetch { lsn, prefetch }).await?.into_iter();
        let Some(Frame::Snapshot(snapshot)) = frames.next() else {
            return Err(error!(Internal, "a reply for {:?} lacks its snapshot", self.volume_name));
        };
        let pages = frames.flat_map(|frame| match frame {
            Frame::Pages(pages) => pages,
            _ => Vec::new(),
        });
        Ok((snapshot, pages.collect()))
    }

    /// Returns the whole reply to `operation`.
    pub async fn send_call(&self, operation: Operation) -> Result<Vec<Frame>> {
        let volume = VolumeRef { name: self.volume_name.clone(), id: None };
        let request = Request::Volume { volume, operation };
        let envelope = Envelope { token: self.token.clone(), request };
        let options = CallOptions::new(CALL_TIMEOUT);
        self.transport.start_call(envelope, options).try_collect().await
    }
}
