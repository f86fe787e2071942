//! Transactions on raw pages, without SQL.

use std::sync::Arc;

use lazypage_core::{
    Access, PageIndex, Result, bail,
    script::{KeyList, Script},
};
use lazypage_replica::{OutboxEntry, Overlay, WriteMode};

use crate::{
    PendingWrite, Replica, RunningQuery, Statistics, ViewInfo, WriteOptions, WriteResult,
    engine::SeenMoveCount, pending_write::Submission, reader::PageReader,
};

/// Reads and writes pages of one snapshot, plus the device's queued writes.
///
/// The snapshot stays the same, whatever syncs happen meanwhile. Dropping the transaction discards
/// its changes. Page indexes start at 0, which is SQLite's page 1.
pub struct PageTransaction {
    /// The last argument of [`Self::set_page_count`].
    requested_page_count: Option<u32>,
    user_version: Option<i32>,
    /// See [`Self::set_row_changes`].
    recorded_script: Option<Script>,
    /// See [`Self::set_source_script`].
    source_script: Option<Script>,
    keys: KeyList,
    reader: PageReader,
    changes: Overlay,
    start_statistics: Statistics,
    /// Whether it has read a page for the application.
    has_read_page: bool,
    /// See [`Self::set_reads_internal`].
    are_reads_internal: bool,
    /// What the application had seen when it began. The queries that prepare its commit must not
    /// make an earlier foreign move count as seen.
    seen_move_count: SeenMoveCount,
}

/// Fails if the servers would refuse the size of `script`, so that it could never be retried.
#[cfg(feature = "sql")]
fn check_upload_limits(script: &Script) -> Result<()> {
    use lazypage_core::count_message_bytes;
    use lazypage_core::limits::{MAX_SCRIPT_BYTES, check_limit};
    use lazypage_core::wire::{
        MAX_STAGED_SCRIPT_BYTES, MAX_STAGED_VALUE_COUNT, detach_large_parameters,
    };

    let mut skeleton = script.to_wire();
    let parameters = detach_large_parameters(&mut skeleton);
    let skeleton_bytes = count_message_bytes(&skeleton);
    check_limit("the script's size in bytes", skeleton_bytes, MAX_SCRIPT_BYTES)?;
    // A large skeleton is staged too.
    check_limit("the number of staged values", parameters.len() + 1, MAX_STAGED_VALUE_COUNT)?;
    let staged_bytes = skeleton_bytes + count_message_bytes(&parameters);
    check_limit("the size of the staged values in bytes", staged_bytes, MAX_STAGED_SCRIPT_BYTES)
}

impl Replica {
    /// Makes the reply to each later write bring a snapshot, unless the replica has large pins. Once
    /// the replica has that, a transaction on raw pages can follow the write offline.
    ///
    /// Call it before each SQL write. Those syncs then do not hide a change to what the caller's SQLite has
    /// read, in a transaction that is still open or from its own page cache.
    pub fn request_sync_with_all_writes(&self) {
        // The repetition of a refused write is checked against the snapshot that follows its refusal.
        if !self.engine.lock().has_current_reads() {
            self.engine.wait_for_arriving_sync();
        }
        let mut shared = self.engine.lock();
        shared.request_sync_with_all_writes();
        shared.assume_current_reads();
        if let Some((snapshot, foreign_move_count)) = shared.open_read.take() {
            shared.mark_snapshot_read(snapshot, foreign_move_count);
        }
    }

    /// Waits briefly for that snapshot, which follows the outcome in the reply.
    pub fn wait_for_arriving_sync(&self) {
        self.engine.wait_for_arriving_sync();
    }

    /// Begins a transaction on raw pages. If writes in the other modes are queued and the replica
    /// is online, it syncs first.
    pub fn begin_pages(&self) -> Result<PageTransaction> {
        let start_statistics = self.engine.get_statistics();
        self.engine.ensure_snapshot(&[])?;
        self.engine.prepare_strict_base()?;
        #[cfg(feature = "sql")]
        let max_sequence = self.find_last_visible_sequence()?;
        #[cfg(not(feature = "sql"))]
        let max_sequence = u64::MAX;
        let view = self.engine.open_page_view(max_sequence)?;
        let (changes, seen_move_count) =
            (view.create_changes(), self.engine.lock().seen_move_count);
        let reader = PageReader::new(self.engine.clone(), view, true);
        Ok(PageTransaction {
            requested_page_count: None,
            user_version: None,
            recorded_script: None,
            source_script: None,
            keys: KeyList::default(),
            reader,
            changes,
            start_statistics,
            has_read_page: false,
            are_reads_internal: false,
            seen_move_count,
        })
    }
}

impl PageTransaction {
    /// Returns the snapshot and the queued writes that the transaction sees.
    pub fn get_view(&self) -> ViewInfo {
        self.reader.view.get_info()
    }

    /// Returns a number that is equal for two transactions only if they begin with equal content.
    pub fn get_content_version(&self) -> u128 {
        self.reader.view.version
    }

    /// Returns the page size in bytes.
    pub fn get_page_size(&self) -> usize {
        self.reader.view.snapshot.page_size.as_usize()
    }

    /// Returns the page count, with this transaction's changes.
    pub fn get_page_count(&self) -> u32 {
        self.changes.get_page_count()
    }

    /// States whether the application sees nothing of the following reads. They then do not count as its
    /// last read, against which a write is checked after a sync that it has not requested.
    pub fn set_reads_internal(&mut self, is_internal: bool) {
        self.are_reads_internal = is_internal;
    }

    /// States that the application has run a query in this transaction, and so has seen its snapshot.
    pub fn mark_snapshot_seen(&mut self) {
        self.seen_move_count = self.seen_move_count.map(|_| self.reader.view.foreign_move_count);
    }

    /// Reads one page, fetching it if needed. Sequential reads fetch ahead.
    pub fn read_page(&mut self, index: PageIndex) -> Result<Vec<u8>> {
        let mut page = vec![0; self.get_page_size()];
        self.read_page_into(index, &mut page)?;
        Ok(page)
    }

    /// Like [`Self::read_page`], into a buffer of exactly one page.
    pub fn read_page_into(&mut self, index: PageIndex, page: &mut [u8]) -> Result<()> {
        self.read_page_for_query(index, page, || None)
    }

    /// Like [`Self::read_page_into`], for a SQLite of the caller's own. If the page is not
    /// resident, `describe_query` may return the script that is reading it, and the server sends
    /// all of that script's pages at once.
    pub fn read_page_for_query(
        &mut self,
        index: PageIndex,
        page: &mut [u8],
        describe_query: impl FnOnce() -> Option<RunningQuery>,
    ) -> Result<()> {
        if !self.are_reads_internal && !std::mem::replace(&mut self.has_read_page, true) {
            let view = &self.reader.view;
            self.reader.engine.lock().open_read = Some((view.snapshot, view.foreign_move_count));
        }
        let (page_count, page_bytes) = (self.get_page_count(), self.get_page_size());
        if index >= page_count {
            bail!(PageOutOfRange, "page {index} is not below the page count {page_count}");
        }
        if page.len() != page_bytes {
            bail!(InvalidArgument, "the buffer has {} bytes, expected {page_bytes}", page.len());
        }
        if !self.changes.read_page(index, page)? {
            self.reader.read_page_for_query(index, page, describe_query)?;
        }
        Ok(())
    }

    /// Makes `indexes` resident, in one round trip if they are few. Ignores those past the end.
    pub fn prefetch_pages(&mut self, indexes: impl IntoIterator<Item = PageIndex>) -> Result<()> {
        let page_count = self.reader.view.snapshot.page_count;
        let pages = indexes.into_iter().filter(|&index| index < page_count).collect();
        self.reader.prefetch_pages(pages, |_| true)
    }

    /// Writes one whole page. Writing past the end extends the volume, and gaps read as zeros.
    pub fn write_page(&mut self, index: PageIndex, page: &[u8]) -> Result<()> {
        self.changes.write_page(index, page)
    }

    /// Truncates the volume, or extends it with zeros.
    pub fn set_page_count(&mut self, page_count: u32) {
        self.requested_page_count = Some(page_count);
        self.changes.set_page_count(page_count);
    }

    /// States the `user_version` that the application was written for. A volume that requires a
    /// higher one refuses the commit.
    pub fn set_user_version(&mut self, user_version: Option<i32>) {
        self.user_version = user_version;
    }

    /// States the keys that the written pages change. Without them, every table counts as rewritten.
    pub fn set_keys(&mut self, keys: KeyList) {
        self.keys = keys;
    }

    /// Runs `script` on the transaction's snapshot without its written pages, and returns its
    /// recording. It fetches the pages that this needs. The read token of `script` is not checked.
    #[cfg(feature = "sql")]
    pub fn record_script(&self, script: &Script) -> Result<Script> {
        let mut script = Script { user_version: self.user_version, ..script.clone() };
        let based_on = script.based_on.take();
        let PageReader { engine, view, .. } = &self.reader;
        // Such a token could send neither the pages nor the script, which disables triggers.
        if let Some(access) = engine.client.get_access().filter(|&access| access < Access::Write) {
            bail!(PermissionDenied, "the token has {access} access; write is required");
        }
        let recorded = Script { based_on, ..engine.record_strict_script(view.clone(), &script)? };
        check_upload_limits(&recorded)?;
        Ok(recorded)
    }

    /// Returns the read token of `script` on the transaction's snapshot without its written pages. It
    /// fails if that needs a missing page, or exceeds one of the limits.
    #[cfg(feature = "sql")]
    pub fn record_queries(
        &self,
        script: Script,
        max_instruction_count: u64,
        max_output_bytes: usize,
    ) -> Result<crate::ReadToken> {
        let limits = lazypage_executor::RunOptions {
            max_instruction_count: Some(max_instruction_count),
            max_output_bytes: Some(max_output_bytes),
            ..Default::default()
        };
        self.reader.engine.record_queries(self.reader.view.clone(), script, limits)
    }

    /// Returns the positions in the outbox from the first queued write that the transaction sees, up to
    /// the one that its own commit gets.
    pub fn get_queued_sequences(&self) -> std::ops::Range<u64> {
        let shared = self.reader.engine.lock();
        let end = shared.state.get_next_sequence();
        let first = shared.state.iterate_live_entries_after(0).find(|entry| entry.is_queued());
        first.map_or(end, |entry| entry.sequence)..end
    }

    /// Stores `script`, which has the same effect as the written pages, with the commit. If the
    /// commit is refused, it can then be listed, retried and forced like a SQL write.
    #[cfg(feature = "sql")]
    pub fn set_row_changes(&mut self, script: Script) -> Result<()> {
        self.record_script(&script).map(|recorded| self.set_recorded_changes(recorded))
    }

    /// Like [`Self::set_row_changes`], for a result of [`Self::record_script`].
    #[cfg(feature = "sql")]
    pub fn set_recorded_changes(&mut self, recorded: Script) {
        self.recorded_script = Some(recorded);
    }

    /// States the SQL that has written the pages, for a commit without row changes. It never runs, but the
    /// commit is blocked if it names a row of a write whose refusal has not been reported.
    pub fn set_source_script(&mut self, script: Script) {
        self.source_script = Some(script);
    }

    /// Commits in `strict` mode, or queues the commit if the replica is offline. Of `options`,
    /// only `transaction_id` applies.
    pub fn commit(self, options: &WriteOptions) -> Result<WriteResult> {
        let is_online = !self.reader.engine.lock().is_offline;
        self.submit_claimed(options)?.wait_if_online(is_online)
    }

    /// Like [`Self::commit`], but returns once the write is durable on the device.
    pub fn submit(self, options: &WriteOptions) -> Result<PendingWrite> {
        self.submit_claimed(options).map(PendingWrite::release_claim)
    }

    fn submit_claimed(mut self, options: &WriteOptions) -> Result<PendingWrite> {
        if options.based_on.is_some() || options.mode.is_some_and(|mode| mode != WriteMode::Strict)
        {
            bail!(InvalidArgument, "raw pages are committed in strict mode, without `based_on`");
        }
        let engine = &self.reader.engine;
        let _writer = engine.acquire_writer()?;
        let mut pages = self.reader.build_page_write(&self.changes)?;
        pages.user_version = self.user_version;
        pages.keys = std::mem::take(&mut self.keys);
        let reference = engine.create_reference(options);
        let digest = pages.compute_digest(self.requested_page_count);
        let is_online = !engine.lock().is_offline;
        if let Some(pending) = engine.find_repeated_write(reference.id, digest, is_online)? {
            return Ok(pending);
        }
        let mut entry = OutboxEntry::new(reference, digest, WriteMode::Strict);
        entry.pages = Some(Arc::new(pages));
        entry.source_script = self.source_script.take().map(Arc::new);
        if let Some(mut script) = self.recorded_script.take() {
            if script.time_ms == 0 {
                // It dates a retry after a reset.
                script.time_ms = engine.client.platform.get_unix_time_ms();
            }
            entry.set_script(Arc::new(script));
            entry.is_recorded = true;
        }
        let submission = Submission {
            base_lsn: Some(self.reader.view.snapshot.id.lsn),
            identity: self.reader.view.identity,
            is_online,
            seen_move_count: (self.seen_move_count)
                .filter(|&count| count < self.reader.view.foreign_move_count)
                .or_else(|| engine.lock().seen_move_count),
            start_statistics: self.start_statistics,
            ..Submission::default()
        };
        engine.submit_entry(entry, submission)
    }
}

impl Drop for PageTransaction {
    fn drop(&mut self) {
        let mut shared = self.reader.engine.lock();
        shared.state.get_cache().get_working_set().learn_pages(&self.reader.touched, true);
        shared.open_read.take_if(|read| self.has_read_page && read.0 == self.reader.view.snapshot);
        // A transaction that has ended with `StaleSnapshot` is no read of the current snapshot.
        if self.has_read_page && shared.seen_move_count.is_some() {
            shared.mark_view_seen(&self.reader.view);
        }
    }
}
