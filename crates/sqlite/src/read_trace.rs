//! The Rust side of `patches/read_trace.c`.

use std::collections::BTreeMap;
use std::ffi::{c_int, c_void};

use lazypage_core::PageIndex;
use lazypage_sqlite_format::fingerprints::PagePart;

use crate::{Handle, ffi};

/// A page of which a read uses more parts counts as read whole.
const MAX_PART_COUNT: usize = 64;

const READ_ROW: c_int = 0;
const READ_GAP: c_int = 1;
const READ_WHOLE_PAGES: c_int = 2;

type Visitor = unsafe extern "C" fn(*mut c_void, c_int, u32, u32);

unsafe extern "C" {
    fn lazypage_sqlite3_set_read_visitor(
        db: *mut ffi::sqlite3,
        visit: Option<Visitor>,
        context: *mut c_void,
    ) -> *mut c_void;
}

/// The parts of b-tree pages that have determined the results of some statements.
#[derive(Debug, Default)]
pub struct CellTrace {
    parts_by_page: BTreeMap<PageIndex, Vec<PagePart>>,
    /// A statement has used b-tree pages without a cursor position, as `count(*)` does.
    has_read_whole_pages: bool,
    /// A statement has used the size of the database or of its freelist.
    pub has_read_page_counts: bool,
}

impl CellTrace {
    /// Returns the used parts of the page `index`, or `None` if any of its bytes may have been used.
    pub fn get_parts(&self, index: PageIndex) -> Option<&[PagePart]> {
        let parts = self.parts_by_page.get(&index).filter(|_| !self.has_read_whole_pages)?;
        (parts.len() <= MAX_PART_COUNT).then_some(parts)
    }

    fn add_part(&mut self, page_number: u32, part: PagePart) {
        let parts = self.parts_by_page.entry(page_number.saturating_sub(1)).or_default();
        if parts.len() <= MAX_PART_COUNT && !parts.iter().rev().any(|other| *other == part) {
            parts.push(part);
        }
    }
}

unsafe extern "C" fn add_read(
    context: *mut c_void,
    kind: c_int,
    page_number: u32,
    cell_index: u32,
) {
    // SAFETY: `context` is the box of `start_cell_trace`, which only the connection's thread uses.
    let trace = unsafe { &mut *context.cast::<CellTrace>() };
    match kind {
        READ_ROW => trace.add_part(page_number, PagePart::Row(cell_index)),
        READ_GAP => trace.add_part(page_number, PagePart::Gap(cell_index)),
        READ_WHOLE_PAGES => trace.has_read_whole_pages = true,
        _ => (trace.has_read_whole_pages, trace.has_read_page_counts) = (true, true),
    }
}

impl Handle {
    /// Starts an empty trace, which [`Self::take_cell_trace`] must end.
    pub fn start_cell_trace(&self) {
        self.take_cell_trace();
        let context = Box::into_raw(Box::<CellTrace>::default());
        // SAFETY: the connection is open, and the box is freed only after the visitor is removed.
        unsafe { lazypage_sqlite3_set_read_visitor(self.raw, Some(add_read), context.cast()) };
    }

    /// Ends the trace and returns it, if one has been started.
    pub fn take_cell_trace(&self) -> Option<CellTrace> {
        // SAFETY: the connection is open. Its context is null or the box of `start_cell_trace`.
        unsafe {
            let context = lazypage_sqlite3_set_read_visitor(self.raw, None, std::ptr::null_mut());
            (!context.is_null()).then(|| *Box::from_raw(context.cast::<CellTrace>()))
        }
    }
}
