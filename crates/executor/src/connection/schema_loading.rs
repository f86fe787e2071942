//! Brings a connection's schema and statistics to those of a transaction's snapshot.

use lazypage_core::script::{Setting, Settings};
use lazypage_core::{Result, VolumeId};
use lazypage_patched_sqlite::authorizer::SchemaSharing;
use lazypage_sqlite_format::header;
use lazypage_vfs::{PageSource, SourceSnapshot, TreeDigest};

use super::Connection;
use crate::catalogs::{CatalogCache, SchemaSource};
use crate::is_terminal_error;

/// What all scripts and volumes of one shared connection have in common.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct SharedFormat {
    header_fields: header::FormatFields,
    settings: [bool; Setting::ALL.len()],
}

impl SharedFormat {
    /// Returns `None` if a script with `settings` cannot share a schema on the volume of `first_page`.
    pub fn new(first_page: &[u8], settings: Settings) -> Option<Self> {
        let header_fields = header::read_format_fields(first_page)
            .filter(|_| !settings.get(Setting::WritableSchema))?;
        Some(Self { header_fields, settings: Setting::ALL.map(|setting| settings.get(setting)) })
    }
}

pub struct SharedSchema {
    format: SharedFormat,
    catalogs: CatalogCache,
    /// Of the running script.
    volume_id: VolumeId,
    /// The time of that script, on the pool's logical clock.
    run_id: u64,
    /// Whether SQLite has loaded the header of the first volume.
    is_initialized: bool,
}

impl<S: PageSource + 'static> Connection<S> {
    /// Makes a new connection serve any volume of `format`. `settings` are those of `format`.
    pub(crate) fn share_schema(&mut self, format: SharedFormat, settings: Settings) -> Result<()> {
        self.session.apply_settings(settings)?;
        self.get_database().hide_schema_changes();
        let (catalogs, volume_id) = Default::default();
        let shared = SharedSchema { format, catalogs, volume_id, run_id: 0, is_initialized: false };
        self.shared_schema = Some(Box::new(shared));
        Ok(())
    }

    /// Names the volume of the next script on a shared connection.
    pub(crate) fn begin_shared_run(&mut self, volume_id: VolumeId, run_id: u64) {
        let shared = self.shared_schema.as_mut().expect("the connection is shared");
        (shared.volume_id, shared.run_id) = (volume_id, run_id);
    }

    /// Returns whether the last script needs a connection of its own, and clears that mark.
    pub(crate) fn take_refusal(&mut self) -> bool {
        let sharing = &mut self.session.handle.callbacks.authorizer.borrow_mut().sharing;
        let is_refused = *sharing == SchemaSharing::Refused;
        if is_refused {
            *sharing = SchemaSharing::Enabled;
        }
        is_refused
    }

    /// Returns whether a shared connection is as good as new for any volume.
    pub(crate) fn is_shareable(&self) -> bool {
        !self.has_failed
            && self.session.handle.is_schema_shared()
            && self.session.has_shareable_schema()
    }

    pub(crate) fn get_catalogs(&self) -> &CatalogCache {
        &self.shared_schema.as_ref().expect("the connection is shared").catalogs
    }

    /// Drops the least recently used catalog of a shared connection.
    pub(crate) fn evict_catalog(&mut self) {
        let shared = self.shared_schema.as_mut().expect("the connection is shared");
        shared.catalogs.evict_catalog(&mut self.session);
    }

    /// Precedes each transaction. Returns the stored schema cookie of `snapshot`.
    pub(super) fn load_schema(&mut self, snapshot: SourceSnapshot) -> Result<Option<u32>> {
        // After an error, the next transaction checks everything again.
        let is_new_version = self.previous_version.take() != Some(snapshot.version);
        if is_new_version && self.session.has_virtual_tables {
            self.session.handle.expire_full_text_options();
        }
        let cookie = match self.shared_schema.take() {
            Some(mut shared) => {
                let result = self.select_catalog(&mut shared, snapshot, is_new_version);
                self.shared_schema = Some(shared);
                result?
            }
            None => self.load_own_schema(snapshot, is_new_version)?,
        };
        let stored_cookie = self.get_database().get_stored_schema_cookie();
        self.session.handle.set_cookie_offset(cookie.wrapping_sub(stored_cookie.unwrap_or(0)));
        self.previous_version = Some(snapshot.version);
        Ok(stored_cookie)
    }

    /// Returns the cookie that SQLite sees.
    fn load_own_schema(&mut self, snapshot: SourceSnapshot, is_new_version: bool) -> Result<u32> {
        let mut cookie = self.get_database().load_schema_cookie(snapshot)?;
        // A write to `sqlite_stat1` changes no cookie. A node must plan like a new connection.
        if let Some((root_page, previous)) = self.statistics.clone()
            && is_new_version
            && self.session.has_schema(cookie)
        {
            let tree =
                self.get_database().compute_tree_digest(snapshot, root_page, Some(&previous))?;
            if tree.digest != previous.digest {
                self.session.handle_changed_statistics();
                self.invalidate_caches();
                cookie = self.get_database().load_schema_cookie(snapshot)?;
            }
            self.statistics = Some((root_page, tree));
        }
        if self.session.has_schema(cookie) {
            return Ok(cookie);
        }
        // SQLite ignores a failed read of its statistics, and would keep planning without them.
        self.session.synchronize_schema(cookie).inspect_err(|error| {
            if !is_terminal_error(error) {
                self.invalidate_caches();
            }
        })?;
        self.statistics = None;
        if let Some(root_page) =
            self.sandbox.and_then(|_| self.session.handle.find_statistics_root())
        {
            let tree = self.get_database().compute_tree_digest(snapshot, root_page, None);
            self.statistics = Some((root_page, tree.inspect_err(|_| self.invalidate_caches())?));
        }
        Ok(cookie)
    }

    /// Returns the cookie that SQLite sees, which is the same for all volumes.
    fn select_catalog(
        &mut self,
        shared: &mut SharedSchema,
        snapshot: SourceSnapshot,
        is_new_version: bool,
    ) -> Result<u32> {
        self.get_database().schema_hint = Some(shared.catalogs.get_schema_hint(shared.volume_id));
        let cookie = self.get_database().load_schema_cookie(snapshot)?;
        let settings = self.session.get_settings();
        let (first_page, schema_digest) = self.get_database().get_loaded_schema();
        let schema_digest = schema_digest.clone();
        let has_format = SharedFormat::new(first_page, settings) == Some(shared.format);
        let page_count = if has_format { header::read_page_count(first_page) } else { 0 };
        if has_format && !std::mem::replace(&mut shared.is_initialized, true) {
            let result = self.session.handle.share_schema();
            match result.and_then(|()| self.session.synchronize_schema(cookie)) {
                Err(error) if error.sqlite_code.is_none() => return Err(error),
                result => self.has_failed |= result.is_err(),
            }
        }
        let source = SchemaSource {
            volume_id: shared.volume_id,
            schema_digest,
            page_count: page_count.min(snapshot.page_count),
        };
        let database = self.database.0;
        let compute_tree_digest = |root_page, previous: Option<&TreeDigest>| {
            // SAFETY: see `open`. SQLite does not run during this call.
            unsafe { &mut *database.as_ptr() }.compute_tree_digest(snapshot, root_page, previous)
        };
        let catalogs = &mut shared.catalogs;
        let is_selected = has_format
            && self.is_shareable()
            && ((!is_new_version && catalogs.touch_active_catalog(shared.run_id))
                || catalogs.select_catalog(
                    &mut self.session,
                    source,
                    shared.run_id,
                    compute_tree_digest,
                )?);
        if !is_selected {
            self.session.handle.callbacks.authorizer.borrow_mut().sharing = SchemaSharing::Enabled;
            self.session.require_own_schema()?;
        }
        Ok(cookie)
    }
}
