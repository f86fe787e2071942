//! The pages that follow the rows of a read. They arrive after that read has returned.

use lazypage_core::{Lsn, PageSet, Result, wire::Frame};

use super::{CallId, CallState, Device};
use crate::PageTransfer;

/// A further reply waits for its pages, so that a burst of reads does not outrun the link.
const MAX_TRAILING_CALL_COUNT: usize = 4;

/// The rest of a reply whose rows the application has.
pub(super) struct TrailingCall {
    pub transfer: PageTransfer,
    /// The pages that were announced and have not arrived.
    pub pages: PageSet,
}

impl Device {
    fn iterate_trailing_calls(&self) -> impl Iterator<Item = &TrailingCall> {
        self.calls.values().filter_map(|call| match call {
            CallState::Trailing(call) => Some(&**call),
            _ => None,
        })
    }

    /// Returns whether pages are on their way for a read that has returned.
    pub fn has_trailing_call(&self) -> bool {
        self.iterate_trailing_calls().next().is_some()
    }

    /// Returns whether a further read may return before its pages have arrived.
    pub fn may_add_trailing_call(&self) -> bool {
        !self.is_offline && self.iterate_trailing_calls().count() < MAX_TRAILING_CALL_COUNT
    }

    /// Returns the pages of the snapshot `lsn` that are on their way.
    pub fn list_arriving_pages(&self, lsn: Lsn) -> PageSet {
        let is_at_lsn =
            |call: &&TrailingCall| call.transfer.snapshot.is_some_and(|it| it.id.lsn == lsn);
        self.iterate_trailing_calls().filter(is_at_lsn).flat_map(|call| call.pages.iter()).collect()
    }

    /// Takes over a fetch whose `Rows` frame has announced `pages`. The driver passes the rest of
    /// its reply to the returned call.
    pub fn adopt_transfer(&mut self, transfer: PageTransfer, pages: PageSet) -> CallId {
        self.add_call(CallState::Trailing(Box::new(TrailingCall { transfer, pages })))
    }

    pub(super) fn apply_trailing_frame(
        &mut self,
        call: &mut TrailingCall,
        frame: Frame,
    ) -> Result<()> {
        let pages = self.state.apply_transfer_frame(&mut call.transfer, frame)?;
        let indexes: PageSet = pages.iter().map(|page| page.index).collect();
        *call.pages -= &*indexes;
        self.state.get_cache().get_working_set().learn_pages(&indexes, false);
        self.fetched_page_count += pages.len() as u64;
        Ok(())
    }
}
