//! The serial path of a volume: decides one write after another on the uncommitted head.
//!
//! A decision is a guess until its entry is applied. Each entry names the head and the outcome
//! count that it was decided on, so a wrong guess is rejected, along with everything chained on it.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::BoxFuture};
use lazypage_core::{
    CompressedPage, Digest, Error, ErrorKind, Lsn, Outcome, OutcomeRecord, PageDelta, PageIndex,
    Result, SnapshotHash, TransactionId, error,
    limits::MAX_INLINE_COMMIT_BYTES,
    script::{Rows, Script},
    wire::{Chunk, SnapshotInfo},
};
use lazypage_script::{
    ConnectionPool, DirtyPages, PooledConnection, RunOptions, is_terminal_error,
};
use lazypage_shard::{PageChange, Shard, VolumeHead, WriteProposal};
use parking_lot::Mutex;

use super::{
    overlay::{HeadSource, Overlay},
    pipeline::Pipeline,
};
use crate::{
    blocking::{block_on, run_blocking},
    prefetch::describe_snapshot,
};

/// The engine waits for the log while pending commits hold more uncompressed bytes than this.
const MAX_PENDING_BYTES: usize = 64 << 20;
const CHUNKS_IN_FLIGHT: usize = 8;
/// One page version in this many is logged whole, which bounds the deltas that a read applies.
const WHOLE_PAGE_PERIOD: u8 = 32;

static CONNECTIONS: ConnectionPool<HeadSource> = ConnectionPool::new();

/// Validated pages built on one snapshot.
pub struct PreparedPages {
    pub base_lsn: Lsn,
    pub base_hash: Option<SnapshotHash>,
    pub change: PageChange,
    /// The same pages as `change.pages`.
    pub uncompressed: Vec<(PageIndex, Bytes)>,
}

impl PreparedPages {
    /// Wraps a change that the shard built on `base`.
    pub fn from_change(base: SnapshotInfo, change: PageChange) -> Result<Self> {
        let uncompressed = (change.pages.iter())
            .map(|(index, page)| Ok((*index, page.decompress(base.page_size)?)))
            .collect::<Result<_>>()?;
        Ok(Self { base_lsn: base.id.lsn, base_hash: Some(base.id.hash), change, uncompressed })
    }
}

/// What a write does once it reaches the serial path.
pub enum Action {
    CommitPages(Box<PreparedPages>),
    RunScript {
        script: Arc<Script>,
        options: Box<RunOptions>,
        may_fetch: bool,
    },
    /// Records a refusal, which makes it final.
    Refuse(Error),
}

/// The fields of the outcome record that do not depend on the decision.
#[derive(Clone)]
pub struct WriteIdentity {
    pub transaction_id: TransactionId,
    pub digest: Digest,
    pub device: String,
    pub time_ms: u64,
}

/// The answer of the serial path.
pub enum Verdict {
    /// `outcome` is final once `applied` succeeds, and must not be revealed before.
    Decided { outcome: Outcome, applied: BoxFuture<'static, Result<()>> },
    /// The write must be looked up again once this many writes are applied: one of them has its id,
    /// or supersedes its base.
    Superseded { outcome_count: u64 },
    /// The script needs a page that is not in memory.
    PageMiss,
}

/// A change, with the pages for the overlay.
struct Commit {
    change: PageChange,
    uncompressed: Vec<(PageIndex, Bytes)>,
    rows: Rows,
}

/// The state of the serial path. Its methods block.
pub struct Engine {
    shard: Shard,
    term: u64,
    head: VolumeHead,
    overlay: Arc<Mutex<Overlay>>,
    pipeline: Pipeline,
    /// Held while writes are queued.
    connection: Option<PooledConnection<'static, HeadSource>>,
}

impl Engine {
    /// Starts from the applied `head` of a shard that this node leads in `term`.
    pub fn new(shard: Shard, term: u64, head: VolumeHead, pipeline: Pipeline) -> Self {
        Self { shard, term, head, overlay: Arc::default(), pipeline, connection: None }
    }

    /// Returns the overlay, whose lock is never held during a wait.
    pub fn get_overlay(&self) -> Arc<Mutex<Overlay>> {
        self.overlay.clone()
    }

    /// Returns the number of writes decided so far, pending ones included.
    pub fn get_outcome_count(&self) -> u64 {
        self.head.outcome_count
    }

    /// Returns the SQLite connection to the pool.
    pub fn release_connection(&mut self) {
        self.connection = None;
    }

    /// Decides one write. After an error, nothing was proposed.
    pub fn decide_write(&mut self, identity: WriteIdentity, action: Action) -> Result<Verdict> {
        self.overlay.lock().prune_pages(self.pipeline.get_applied_count()?);
        let head = self.head.snapshot.id;
        match action {
            Action::Refuse(error) => self.propose_write(identity, Outcome::Refused(error), None),
            Action::CommitPages(pages) => {
                let PreparedPages { base_lsn, base_hash, change, uncompressed } = *pages;
                if base_lsn != head.lsn || base_hash.is_some_and(|hash| hash != head.hash) {
                    return Ok(Verdict::Superseded { outcome_count: self.head.outcome_count });
                }
                let commit = Commit { change, uncompressed, rows: Rows::default() };
                self.propose_commit(identity, commit)
            }
            Action::RunScript { script, options, may_fetch } => {
                self.decide_script(identity, &script, &options, may_fetch)
            }
        }
    }

    fn decide_script(
        &mut self,
        identity: WriteIdentity,
        script: &Script,
        options: &RunOptions,
        may_fetch: bool,
    ) -> Result<Verdict> {
        let outcome = match self.run_script(script, options, may_fetch) {
            Ok((rows, Some(pages))) => {
                let (change, uncompressed) = self.build_change(identity.transaction_id, &pages)?;
                let verdict =
                    self.propose_commit(identity, Commit { change, uncompressed, rows })?;
                if let Some(connection) = &mut self.connection {
                    connection.confirm_changes(describe_snapshot(&self.head.snapshot).version);
                }
                return Ok(verdict);
            }
            Ok((rows, None)) => Outcome::Unchanged { lsn: self.head.snapshot.id.lsn, rows },
            Err(error) if error.kind == ErrorKind::NotResident => return Ok(Verdict::PageMiss),
            Err(error) if is_terminal_error(&error) => Outcome::Refused(error),
            Err(error) => return Err(error),
        };
        self.propose_write(identity, outcome, None)
    }

    fn run_script(
        &mut self,
        script: &Script,
        options: &RunOptions,
        may_fetch: bool,
    ) -> Result<(Rows, Option<DirtyPages>)> {
        let connection = match &mut self.connection {
            Some(connection) => connection,
            empty => {
                let (shard, overlay) = (self.shard.clone(), self.overlay.clone());
                let source = HeadSource::new(shard, self.head.snapshot, overlay);
                empty.insert(CONNECTIONS.acquire_connection(source)?)
            }
        };
        let source = connection.get_source_mut();
        (source.head, source.may_fetch) = (self.head.snapshot, may_fetch);
        connection.run_script(script, options).map(|execution| (execution.rows, execution.changes))
    }

    /// Adds each of `pages` to `change`: as a delta against the head if that is small, or whole.
    fn encode_pages(&self, change: &mut PageChange, pages: &[(PageIndex, Bytes)]) {
        let head = self.head.snapshot;
        let (accepts_deltas, mut overlay) =
            (self.shard.accepts_deltas(head.volume_id), self.overlay.lock());
        for (index, page) in pages {
            // The hash picks the whole versions at random, so no state is needed.
            let is_whole = (head.id.hash.0[0] ^ *index as u8).is_multiple_of(WHOLE_PAGE_PERIOD);
            let base = overlay.find_page(*index).filter(|_| accepts_deltas && !is_whole);
            match base.and_then(|base| PageDelta::encode(&base, page)) {
                Some(delta) if delta.frame.len() < page.len() / 2 => {
                    change.deltas.push((*index, delta))
                }
                _ => change.pages.push((*index, CompressedPage::compress(page))),
            }
        }
    }

    /// Returns an inline change with its uncompressed pages, or a staged one if it is large.
    fn build_change(
        &self,
        transaction_id: TransactionId,
        pages: &DirtyPages,
    ) -> Result<(PageChange, Vec<(PageIndex, Bytes)>)> {
        let mut change = PageChange { page_count: pages.get_page_count(), ..PageChange::default() };
        let pages_per_chunk = MAX_INLINE_COMMIT_BYTES / pages.get_page_size().as_usize();
        if pages.len() <= pages_per_chunk {
            let uncompressed: Vec<_> = pages.iter().collect::<Result<_>>()?;
            uncompressed.iter().for_each(|(index, page)| change.content.add_page(*index, page));
            self.encode_pages(&mut change, &uncompressed);
            return Ok((change, uncompressed));
        }
        // Two executions of one script may differ, so each uploads under its own id.
        let upload_id = TransactionId(rand::random());
        tracing::info!(%transaction_id, page_count = pages.len(), "staging a script's pages");
        let (volume_id, base_lsn) = (self.head.snapshot.volume_id, self.head.snapshot.id.lsn);
        let uploads = futures::stream::iter(pages.iter()).chunks(pages_per_chunk).enumerate().map(
            |(index, pages)| async move {
                let pages: Vec<_> = pages.into_iter().collect::<Result<_>>()?;
                let compress_page =
                    |(index, page): (_, Bytes)| (index, CompressedPage::compress(&page));
                let pages =
                    run_blocking(move || Ok(pages.into_iter().map(compress_page).collect()))
                        .await?;
                let chunk =
                    Chunk { transaction_id: upload_id, base_lsn, index: index as u32, pages };
                self.shard.stage_chunk(volume_id, chunk).await
            },
        );
        let staged = block_on(async {
            self.pipeline.wait_until_applied(self.head.outcome_count).await?;
            uploads.buffer_unordered(CHUNKS_IN_FLIGHT).try_collect::<()>().await?;
            let chunk_count = pages.len().div_ceil(pages_per_chunk) as u32;
            self.shard.seal_chunks(volume_id, upload_id, base_lsn, chunk_count).await
        })
        .map_err(|error| error!(Unavailable, "cannot stage the script's pages: {error}"))?;
        let content = staged.get_content_digest();
        Ok((PageChange { content, staged: Some(staged), ..change }, Vec::new()))
    }

    fn propose_commit(&mut self, identity: WriteIdentity, commit: Commit) -> Result<Verdict> {
        let Commit { change, uncompressed, rows } = commit;
        let (head, page_count) = (self.head.snapshot, change.page_count);
        let snapshot = head.id.derive_next(identity.transaction_id, page_count, change.content);
        // The overlay represents neither staged pages nor truncations.
        let is_in_overlay = change.staged.is_none() && page_count >= head.page_count;
        let outcome = Outcome::Committed { snapshot, rows };
        let verdict = self.propose_write(identity, outcome, Some(change))?;
        (self.head.snapshot.id, self.head.snapshot.page_count) = (snapshot, page_count);
        let mut overlay = self.overlay.lock();
        if is_in_overlay {
            overlay.insert_pages(self.head.outcome_count, uncompressed);
        } else {
            *overlay = Overlay::default();
        }
        let pending_bytes = overlay.get_pending_bytes();
        drop(overlay);
        if !is_in_overlay || pending_bytes > MAX_PENDING_BYTES {
            // A failure reaches this write through its verdict, and all later ones directly.
            let _ = block_on(self.pipeline.wait_until_applied(self.head.outcome_count));
        }
        Ok(verdict)
    }

    fn propose_write(
        &mut self,
        identity: WriteIdentity,
        outcome: Outcome,
        change: Option<PageChange>,
    ) -> Result<Verdict> {
        let WriteIdentity { transaction_id, digest, device, time_ms } = identity;
        let base = self.head.snapshot.id;
        let lsn = base.lsn + u64::from(change.is_some());
        let record = OutcomeRecord {
            transaction_id,
            digest,
            device,
            time_ms,
            lsn,
            outcome: outcome.clone(),
        };
        let proposal = WriteProposal {
            term: self.term,
            volume_id: self.head.snapshot.volume_id,
            base,
            base_outcome_count: self.head.outcome_count,
            record,
            change,
        };
        let applied = self.pipeline.propose_write(&self.shard, proposal)?;
        self.head.outcome_count += 1;
        Ok(Verdict::Decided { outcome, applied })
    }
}
