//! The Rust side of `patches/source_rows.c`.

use std::ffi::{c_char, c_int, c_void};

use lazypage_core::script::RowidSet;

use crate::ffi::read_c_string;
use crate::{Handle, ffi};

/// The limit on the ranges that [`SourceTable::into_rowids`] returns.
const MAX_SOURCE_RANGE_COUNT: usize = 1024;
/// A table's ranges are sorted and merged when it has this many.
const MAX_BUFFERED_RANGE_COUNT: usize = 2 * MAX_SOURCE_RANGE_COUNT;

/// The flags of a report, as in `patches/source_rows.patch`.
const IS_VIRTUAL_FLAG: c_int = 1;
const IS_COUNT_FLAG: c_int = 2;

type Visitor = unsafe extern "C" fn(*mut c_void, *const c_char, c_int, i64);

unsafe extern "C" {
    fn lazypage_sqlite3_set_source_row_visitor(
        db: *mut ffi::sqlite3,
        visit: Option<Visitor>,
        context: *mut c_void,
    ) -> *mut c_void;
}

/// The rows of one table from which a query has computed its result.
pub struct SourceTable {
    pub name: String,
    pub is_virtual: bool,
    /// The address of SQLite's copy of `name`, which is constant while a query runs.
    name_address: usize,
    /// Inclusive bounds, in no order. It is never empty.
    ranges: Vec<(i64, i64)>,
    /// Whether `ranges` has been replaced by one range from the lowest rowid to the highest.
    is_widened: bool,
}

impl SourceTable {
    fn add_rowid(&mut self, rowid: i64) {
        if let Some((first, last)) = self.ranges.last_mut()
            && (self.is_widened
                || (first.saturating_sub(1)..=last.saturating_add(1)).contains(&rowid))
        {
            (*first, *last) = (rowid.min(*first), rowid.max(*last));
            return;
        }
        self.ranges.push((rowid, rowid));
        if self.ranges.len() >= MAX_BUFFERED_RANGE_COUNT {
            self.merge_ranges(MAX_SOURCE_RANGE_COUNT);
        }
    }

    fn merge_ranges(&mut self, max_range_count: usize) {
        self.ranges.sort_unstable_by_key(|(first, _)| *first);
        self.ranges.dedup_by(|(first, last), (_, previous_last)| {
            let is_adjacent = *first <= previous_last.saturating_add(1);
            *previous_last = if is_adjacent { *last.max(previous_last) } else { *previous_last };
            is_adjacent
        });
        if let [(first, _), .., (_, last)] = self.ranges[..]
            && self.ranges.len() > max_range_count
        {
            (self.ranges, self.is_widened) = (vec![(first, last)], true);
        }
    }

    /// Returns the rowids. If they form more than `max_range_count` or 1,024 ranges,
    /// it returns all rowids from the lowest to the highest.
    pub fn into_rowids(mut self, max_range_count: usize) -> RowidSet {
        self.merge_ranges(max_range_count.min(MAX_SOURCE_RANGE_COUNT));
        self.ranges.into_iter().map(|(first, last)| first..=last).collect()
    }
}

unsafe extern "C" fn add_source_row(
    context: *mut c_void,
    name: *const c_char,
    flags: c_int,
    value: i64,
) {
    let is_count = flags & IS_COUNT_FLAG != 0;
    if is_count && value == 0 {
        return;
    }
    let range = if is_count { (i64::MIN, i64::MAX) } else { (value, value) };
    // SAFETY: `context` is the box of `start_source_row_trace`, which only the connection's thread uses.
    let tables = unsafe { &mut *context.cast::<Vec<SourceTable>>() };
    match tables.iter_mut().find(|table| table.name_address == name.addr()) {
        Some(table) if is_count => table.ranges = vec![range],
        Some(table) => table.add_rowid(value),
        None => tables.push(SourceTable {
            // SAFETY: `name` is NUL-terminated.
            name: unsafe { read_c_string(name) }.unwrap_or_default().into_owned(),
            is_virtual: flags & IS_VIRTUAL_FLAG != 0,
            name_address: name.addr(),
            ranges: vec![range],
            is_widened: false,
        }),
    }
}

impl Handle {
    /// Starts to collect the source rows of one query. [`Self::take_source_rows`] must end that.
    pub fn start_source_row_trace(&self) {
        self.take_source_rows();
        let context = Box::into_raw(Box::<Vec<SourceTable>>::default()).cast();
        // SAFETY: the connection is open, and the box is freed only after the visitor is removed.
        unsafe { lazypage_sqlite3_set_source_row_visitor(self.raw, Some(add_source_row), context) };
    }

    /// Ends the trace, and returns its tables.
    pub fn take_source_rows(&self) -> Vec<SourceTable> {
        // SAFETY: the connection is open. Its context is null or the box of `start_source_row_trace`.
        unsafe {
            let context =
                lazypage_sqlite3_set_source_row_visitor(self.raw, None, std::ptr::null_mut());
            if context.is_null() { Vec::new() } else { *Box::from_raw(context.cast()) }
        }
    }
}
