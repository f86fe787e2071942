//! Evicts pages when the disk or a browser's quota is full, so that syncs and writes go on.
//!
//! Stores report a lack of space in different ways, so the cache tests for it with its own file.

use lazypage_core::{Error, ErrorKind, Result};

use super::PageCache;

/// The space that a failed operation may need besides its data, mainly for a checkpoint.
const HEADROOM_BYTES: u64 = 1 << 20;
/// A full disk does not lower the limit below this.
const MIN_BYTE_LIMIT: u64 = 1 << 20;
const PROBE_CHUNK_BYTES: usize = 64 << 10;

impl PageCache {
    /// Runs `operation`, which writes about `byte_count` bytes to a file of the replica. If it fails for
    /// lack of space that eviction can free, it runs once more.
    pub(crate) fn run_with_space(
        &mut self,
        byte_count: usize,
        mut operation: impl FnMut(&mut Self) -> Result<()>,
    ) -> Result<()> {
        match operation(self) {
            Err(error) if self.release_space(&error, byte_count as u64) => operation(self),
            result => result,
        }
    }

    /// If `error` is a lack of space, lowers the limit until the next opening. Returns whether that has
    /// shortened the file.
    fn release_space(&mut self, error: &Error, byte_count: u64) -> bool {
        if error.kind != ErrorKind::Io || error.may_be_applied || error.is_queued {
            return false;
        }
        let Ok(length) = self.page_file.get_length() else { return false };
        let required_bytes = byte_count.saturating_add(HEADROOM_BYTES);
        // A pinned page has two versions during a sync.
        let pinned_count = self.state.working_set.get_pinned_pages().len();
        let pinned_bytes = 2 * pinned_count * self.state.get_page_bytes() as u64;
        let releasable_bytes = length.saturating_sub(pinned_bytes + MIN_BYTE_LIMIT);
        if releasable_bytes < required_bytes || !self.is_storage_full(length, required_bytes) {
            return false;
        }
        // Reads show a queued write from a second copy of its data, in the file `view`.
        let released_bytes = (2 * required_bytes).clamp(releasable_bytes / 4, releasable_bytes);
        self.byte_limit = self.byte_limit.min(length - pinned_bytes - released_bytes);
        self.state.is_extended = false;
        self.compact_slots();
        if self.page_file.sync().is_err() {
            return false;
        }
        // Without space for the checkpoint, a crash before its repetition loses the pages that have moved.
        if self.write_checkpoint().is_err() && self.truncate_free_slots().is_ok() {
            _ = self.write_checkpoint();
        }
        self.page_file.get_length().is_ok_and(|new_length| new_length < length)
    }

    /// Returns whether the file `pages`, which has `length` bytes, can be overwritten but cannot grow by
    /// `byte_count` bytes.
    fn is_storage_full(&self, length: u64, byte_count: u64) -> bool {
        let file = &self.page_file;
        // A file system may compress the data, or store zeros as a hole.
        let words = (0..PROBE_CHUNK_BYTES as u64 / 8).map(u64::to_le_bytes);
        let mut chunk =
            Vec::from_iter(words.flat_map(|it| super::compute_checksum(&it).to_le_bytes()));
        let can_grow = (length..length + byte_count)
            .step_by(PROBE_CHUNK_BYTES)
            .all(|offset| file.write_at(offset, &chunk).is_ok());
        file.truncate(length).is_ok()
            && !can_grow
            && file.read_at(0, &mut chunk).and_then(|()| file.write_at(0, &chunk)).is_ok()
    }
}
