//! The database header as SQLite sees it, which differs from the stored one in four fields.
//!
//! - **Change counter.** SQLite drops its page cache when the counter changes. Stored counters can
//!   be equal for different content, so SQLite sees a private counter that changes with every
//!   [`ContentVersion`](crate::ContentVersion). The stored counter never changes, which keeps page 0
//!   out of most commits.
//! - **Schema cookie.** SQLite reloads the schema when the cookie changes. An offset is added when
//!   it could otherwise see a cookie that it associates with another schema.
//! - **File format versions.** A header from a WAL-mode file is presented as a rollback-mode one.
//! - **Portable marker.** One that plain SQLite has invalidated is presented as absent.

use std::collections::BTreeMap;

use lazypage_sqlite_format::header::{
    CHANGE_COUNTER, FORMAT_VERSIONS, HEADER_BYTES, SCHEMA_COOKIE, VERSION_VALID_FOR, WAL_FORMAT,
    has_portable_marker, has_presented_marker, has_valid_page_count, read_field,
    set_portable_marker, write_field,
};

const CONSTANT_COOKIE: u32 = 1;
const MAX_KNOWN_COOKIE_COUNT: usize = 256;

/// Translates page 0 between its stored and its presented form, for one connection.
#[derive(Debug, Default)]
pub struct HeaderView {
    /// Whether SQLite always sees [`CONSTANT_COOKIE`].
    pub has_constant_cookie: bool,
    change_counter: u32,
    cookie_offset: u32,
    /// The schema cookie that SQLite sees.
    current_cookie: Option<u32>,
    /// The highest schema cookie that SQLite has seen.
    highest_cookie: Option<u32>,
    /// The stored cookie and the digest of the schema that SQLite may have loaded, if known.
    schema_identity: Option<(u32, u64)>,
    /// The digest of the only schema that SQLite can associate with each of these cookies.
    known_digests: BTreeMap<u32, u64>,
}

impl HeaderView {
    /// Makes SQLite drop its page cache when it next reads the header.
    pub fn advance_change_counter(&mut self) {
        // A commit that was refused has left SQLite with the counter plus 1.
        self.change_counter = self.change_counter.wrapping_add(2);
    }

    /// Switches to other content, whose page 0 is `stored`.
    pub fn switch_content(&mut self, stored: &[u8], schema_digest: u64, may_reuse_cookie: bool) {
        self.advance_change_counter();
        let cookie = read_field(stored, SCHEMA_COOKIE);
        if self.has_constant_cookie {
            self.cookie_offset = CONSTANT_COOKIE.wrapping_sub(cookie);
            self.current_cookie = Some(CONSTANT_COOKIE);
            return;
        }
        if self.schema_identity.replace((cookie, schema_digest)) == Some((cookie, schema_digest)) {
            return;
        }
        let unused_cookie = self.highest_cookie.map_or(0, |highest| highest.wrapping_add(1));
        let is_known = may_reuse_cookie && self.known_digests.get(&cookie) == Some(&schema_digest);
        let presented_cookie = if is_known { cookie } else { cookie.max(unused_cookie) };
        self.cookie_offset = presented_cookie - cookie;
        self.set_cookie(presented_cookie, Some(schema_digest));
    }

    /// Records that SQLite now sees `cookie` for the schema with `digest`.
    fn set_cookie(&mut self, cookie: u32, digest: Option<u64>) {
        self.current_cookie = Some(cookie);
        self.highest_cookie = self.highest_cookie.max(Some(cookie));
        self.known_digests.remove(&cookie);
        self.known_digests.extend(digest.map(|digest| (cookie, digest)));
        if self.known_digests.len() > MAX_KNOWN_COOKIE_COUNT {
            self.known_digests.pop_first();
        }
    }

    /// Switches to a volume without pages, which SQLite reads as all zeros.
    pub fn switch_to_empty(&mut self) {
        self.advance_change_counter();
        self.cookie_offset = 0;
        self.set_cookie(0, None);
        self.schema_identity = None;
    }

    /// Makes SQLite reload the schema after the next switch.
    pub fn invalidate_schema(&mut self) {
        self.known_digests.clear();
        self.schema_identity = None;
    }

    /// Returns the schema cookie of the stored page 0.
    pub fn get_stored_cookie(stored: &[u8]) -> u32 {
        read_field(stored, SCHEMA_COOKIE)
    }

    /// Returns a number that changes whenever SQLite must reload the schema.
    pub fn get_presented_cookie(&self, stored: &[u8]) -> u32 {
        read_field(stored, SCHEMA_COOKIE).wrapping_add(self.cookie_offset)
    }

    /// Converts a stored page 0 to its presented form.
    pub fn present_page(&self, page: &mut [u8]) {
        set_portable_marker(page, has_portable_marker(page));
        let valid_for = self.change_counter ^ u32::from(!has_valid_page_count(page));
        write_field(page, CHANGE_COUNTER, self.change_counter);
        write_field(page, VERSION_VALID_FOR, valid_for);
        write_field(page, SCHEMA_COOKIE, self.get_presented_cookie(page));
        for version in page[FORMAT_VERSIONS].iter_mut().filter(|version| **version == WAL_FORMAT) {
            *version = 1;
        }
    }

    /// Returns whether SQLite wrote `written` for a commit. A rollback restores the old counter.
    pub fn is_commit(&self, written: &[u8]) -> bool {
        read_field(written, CHANGE_COUNTER) != self.change_counter
    }

    /// Returns the stored form of `written`, which replaces `base`. `base` is empty in a new volume.
    pub fn convert_to_stored(&self, written: &[u8], base: &[u8]) -> Vec<u8> {
        let mut page = written.to_vec();
        let cookie = read_field(written, SCHEMA_COOKIE).wrapping_sub(self.cookie_offset);
        write_field(&mut page, SCHEMA_COOKIE, cookie);
        if !base.is_empty() && has_valid_page_count(base) {
            let counter = CHANGE_COUNTER..CHANGE_COUNTER + 4;
            for field in [FORMAT_VERSIONS, counter, VERSION_VALID_FOR..HEADER_BYTES] {
                page[field.clone()].copy_from_slice(&base[field]);
            }
        } else {
            write_field(&mut page, CHANGE_COUNTER, 1);
            write_field(&mut page, VERSION_VALID_FOR, 1);
        }
        set_portable_marker(&mut page, has_presented_marker(written));
        page
    }

    /// Records that SQLite committed `written` as page 0. `compute_digest` returns that of the schema.
    pub fn accept_commit(&mut self, written: &[u8], compute_digest: impl FnOnce() -> Option<u64>) {
        self.change_counter = read_field(written, CHANGE_COUNTER);
        let cookie = read_field(written, SCHEMA_COOKIE);
        if self.current_cookie != Some(cookie) {
            let digest = compute_digest();
            self.set_cookie(cookie, digest);
            self.schema_identity = digest.map(|it| (cookie.wrapping_sub(self.cookie_offset), it));
        }
    }
}
