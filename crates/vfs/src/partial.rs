//! The file controls through which the patched SQLite writes without all
//! pages. `crates/sqlite/patches/partial_btree.c` is the other side.

use std::collections::BTreeSet;
use std::ffi::{CStr, c_int, c_void};

use lazypage_core::{ErrorKind, error};

use crate::{Database, PageSource, ffi, with_environment};

const FCNTL_GET_MODE: c_int = 0x4C_5A00;
const FCNTL_REPORT_UNKNOWN: c_int = 0x4C_5A01;
const FCNTL_HAS_MISS: c_int = 0x4C_5A02;
const FCNTL_ACCEPT_MISS: c_int = 0x4C_5A03;
const FCNTL_OBSERVE_ROW: c_int = 0x4C_5A04;
const FCNTL_SKIP_TABLE: c_int = 0x4C_5A05;
const FCNTL_SKIP_RANDOM: c_int = 0x4C_5A06;

const MAX_OBSERVED_ROW_COUNT: usize = 4096;

/// What a write has left out because pages were missing. Each level may include the lower ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Omission {
    #[default]
    Nothing,
    /// The changed rows are exact, but some key ranges are unknown or some pages are leaked.
    Pages,
    /// A constraint was assumed to hold.
    Checks,
    /// A trigger, a foreign key action or a write to a virtual table was skipped.
    Writes,
}

/// The key of a b-tree entry that a statement has read.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RowKey {
    Rowid(i64),
    /// The part of an index record that is stored in its cell.
    Record(Vec<u8>),
}

/// Settings and results of partial writes. Change the settings only between transactions.
#[derive(Debug, Default)]
pub struct PartialState {
    /// Whether the source includes partial writes. If not, an unknown page is corruption.
    pub has_unknown_pages: bool,
    /// Whether a write continues after `NotResident`. Its pages must then stay on the device.
    pub allows_partial_writes: bool,
    /// Whether an insert searches its table for a unique key whose index page is missing. Set it only
    /// if the source fetches no page.
    pub searches_duplicates: bool,
    /// The highest level so far.
    pub omission: Omission,
    /// The tables that lack some changes, at the level [`Omission::Writes`].
    pub skipped_tables: BTreeSet<String>,
    /// If set, receives the first rows that are read, each with the root page of its b-tree.
    pub observed_rows: Option<BTreeSet<(u32, RowKey)>>,
    /// While `observed_rows` is set, receives the first rows that a cursor visits, read or not.
    pub visited_rows: BTreeSet<(u32, RowKey)>,
}

#[repr(C)]
struct ObservedRow {
    rowid: i64,
    record: *const u8,
    record_size: u32,
    root_page: u32,
    is_read: c_int,
}

fn has_pending_miss() -> bool {
    with_environment(|environment| {
        environment.error.as_ref().is_some_and(|error| error.kind == ErrorKind::NotResident)
    })
}

/// Returns OK if `operation` is one of these file controls and its answer is yes.
///
/// # Safety
/// `argument` is the one that `partial_btree.c` passes with `operation`.
pub(crate) unsafe fn control_partial_writes(
    database: &mut Database<dyn PageSource>,
    operation: c_int,
    argument: *mut c_void,
) -> c_int {
    let state = &mut database.partial;
    match operation {
        FCNTL_GET_MODE => {
            let mode = c_int::from(state.allows_partial_writes)
                | c_int::from(state.observed_rows.is_some()) << 1
                | c_int::from(state.searches_duplicates) << 2;
            // SAFETY: guaranteed by the caller.
            unsafe { *argument.cast() = mode };
        }
        FCNTL_REPORT_UNKNOWN if state.has_unknown_pages || state.allows_partial_writes => {
            let error = error!(
                NotResident,
                "the statement needs a page that a queued write has changed, and that is not on \
                 the device"
            );
            with_environment(|environment| _ = environment.error.get_or_insert(error));
        }
        FCNTL_HAS_MISS if has_pending_miss() => {}
        FCNTL_ACCEPT_MISS => {
            if has_pending_miss() {
                with_environment(|environment| environment.error = None);
            }
            // SAFETY: guaranteed by the caller.
            let omission = match unsafe { *argument.cast::<c_int>() } {
                0 => return ffi::OK,
                1 => Omission::Pages,
                2 => Omission::Checks,
                _ => Omission::Writes,
            };
            state.omission = state.omission.max(omission);
            // A substituted root page stays in SQLite's cache after a rollback.
            database.invalidate_page_cache();
        }
        FCNTL_SKIP_TABLE => {
            // SAFETY: guaranteed by the caller.
            let name = unsafe { CStr::from_ptr(argument.cast()) };
            state.skipped_tables.insert(name.to_string_lossy().into_owned());
        }
        FCNTL_SKIP_RANDOM => with_environment(|environment| environment.has_skipped_random = true),
        FCNTL_OBSERVE_ROW => {
            // SAFETY: guaranteed by the caller. A record has `record_size` readable bytes.
            let (row, record) = unsafe {
                let row = &*argument.cast::<ObservedRow>();
                let record = std::ptr::slice_from_raw_parts(row.record, row.record_size as usize);
                (row, record.as_ref())
            };
            if let Some(read_rows) = &mut state.observed_rows
                && let rows = if row.is_read == 0 { &mut state.visited_rows } else { read_rows }
                && rows.len() < MAX_OBSERVED_ROW_COUNT
            {
                let key = record.map_or(RowKey::Rowid(row.rowid), |it| RowKey::Record(it.to_vec()));
                rows.insert((row.root_page, key));
            }
        }
        _ => return ffi::NOTFOUND,
    }
    ffi::OK
}
