//! Marks an export that contains a write from before a replica's first sync.
//!
//! Such a write knows its volume only by name, so a copy of its replica can send it again to an import
//! of that name. The marker makes that import a restore. It is a hash of the name in the upper half of
//! SQLite's file change counter, whose value has no meaning, so it outlasts 65,535 transactions on the file.

use lazypage_core::Digest;

use super::sqlite_file::{CHANGE_COUNTER_OFFSET, MAGIC, VERSION_VALID_FOR_OFFSET};

/// The highest bit is set, so an unmarked file has a marker only after 2^31 transactions.
fn compute_marker(volume_name: &str) -> [u8; 2] {
    let hash = Digest::hash_bytes(volume_name.as_bytes()).0;
    [hash[0] | 0x80, hash[1]]
}

/// Marks the file that starts with the whole page `first_page`, if it is a SQLite database.
pub(super) fn write_marker(first_page: &mut [u8], volume_name: &str) {
    if !first_page.starts_with(MAGIC) {
        return;
    }
    let [counter, valid_for] =
        [CHANGE_COUNTER_OFFSET, VERSION_VALID_FOR_OFFSET].map(|offset| offset..offset + 4);
    // The header's page count is valid if and only if the two fields are equal.
    let is_invalid = first_page[counter.clone()] != first_page[valid_for.clone()];
    let [high, low] = compute_marker(volume_name);
    first_page[counter].copy_from_slice(&[high, low, 0, 0]);
    first_page[valid_for].copy_from_slice(&[high, low, 0, is_invalid.into()]);
}

/// Returns whether the whole page `first_page` has the marker of `volume_name`.
pub(super) fn has_marker(first_page: &[u8], volume_name: &str) -> bool {
    first_page[CHANGE_COUNTER_OFFSET..].starts_with(&compute_marker(volume_name))
}
