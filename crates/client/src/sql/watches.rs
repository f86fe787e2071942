//! Runs the query of a watch, and finds out what its result depends on.

use std::sync::Arc;

use lazypage_core::{PageIndex, PageSet, Result, SnapshotId, bail, script::Script};
use lazypage_executor::{CellTrace, RunOptions, is_terminal_error};
use lazypage_replica::VolumeIdentity;
use lazypage_sqlite_format::{
    fingerprints::{PageFingerprints, SCHEMA_PART},
    header::read_usable_size,
};

use super::{
    ConnectionSettings, QueryResult, ReadOptions, read::create_read_options,
    session::normalize_script,
};
use crate::{Replica, connection::check_transaction_control, reader::PageReader, view::View};

/// A read, with the settings of the handle that watches it.
pub(crate) struct WatchedQuery {
    script: Script,
    options: ReadOptions,
    settings: ConnectionSettings,
}

/// What a run has read. See [`ChangeFilter`](lazypage_core::wire::ChangeFilter).
#[derive(Default)]
pub(crate) struct ReadParts {
    pub pages: PageSet,
    /// Ascending.
    pub fingerprints: Vec<(PageIndex, u64)>,
}

/// A result holds on `snapshot`, and on each later view in which its `parts` are unchanged.
pub(crate) struct Dependencies {
    identity: Option<VolumeIdentity>,
    pub snapshot: SnapshotId,
    pub parts: Arc<ReadParts>,
}

/// A run that has reached the query's own result, which may be an error.
pub(crate) struct WatchRun {
    pub result: Result<QueryResult>,
    /// Absent if the view had writes of the device, or the volume no page.
    pub dependencies: Option<Dependencies>,
}

impl PageReader {
    /// Returns the size of a page without its reserved bytes, if page 0 is resident.
    fn read_usable_size(&self, page: &mut [u8]) -> Option<usize> {
        self.read_resident(0, page).ok()?.then(|| read_usable_size(page))
    }

    /// Converts the trace of a run on the view, which has no write of the device.
    fn collect_parts(&self, mut pages: PageSet, cells: &CellTrace) -> Option<ReadParts> {
        let mut page = vec![0; self.view.snapshot.page_size.as_usize()];
        let (usable_size, mut parts) = (self.read_usable_size(&mut page)?, ReadParts::default());
        pages.insert(0);
        for index in pages.iter() {
            let used_parts = match index {
                0 => (!cells.has_read_page_counts).then_some(&[SCHEMA_PART][..]),
                _ => cells.get_parts(index),
            };
            let fingerprints = used_parts.and_then(|used_parts| {
                self.read_resident(index, &mut page).ok()?.then_some(())?;
                let all = PageFingerprints::compute(index, &page[..usable_size]);
                (index == 0 || used_parts.len() < all.get_part_count()).then_some(())?;
                let get_entry = |part: &_| Some((index, all.get_fingerprint(*part)?));
                used_parts.iter().map(get_entry).collect::<Option<Vec<_>>>()
            });
            match fingerprints {
                Some(fingerprints) => parts.fingerprints.extend(fingerprints),
                None => _ = parts.pages.insert(index),
            }
        }
        Some(parts)
    }

    /// Returns whether resident pages prove that both the view and its snapshot satisfy `dependencies`.
    fn satisfies_dependencies(&self, dependencies: &Dependencies) -> Result<bool> {
        let (view, parts) = (&self.view, &dependencies.parts);
        let mut page = vec![0; view.snapshot.page_size.as_usize()];
        let is_comparable = view.identity == dependencies.identity
            && view.progress.missing_count == 0
            && !(view.progress.is_partial || view.progress.is_unreadable);
        let Some(usable_size) = self.read_usable_size(&mut page).filter(|_| is_comparable) else {
            return Ok(false);
        };
        let is_unchanged = |index| {
            let mut shared = self.engine.lock();
            let version = shared.state.get_cache().find_version(index, view.snapshot.id.lsn);
            index < view.get_page_count()
                && version.is_some_and(|it| it <= dependencies.snapshot.lsn)
        };
        for index in parts.pages.iter() {
            if !is_unchanged(index) || view.read_page(index, &mut page)? {
                return Ok(false);
            }
        }
        for expected in parts.fingerprints.chunk_by(|left, right| left.0 == right.0) {
            let index = expected[0].0;
            let has_fingerprints = |page: &[u8]| {
                index < view.get_page_count()
                    && (PageFingerprints::compute(index, &page[..usable_size]).into_set())
                        .contains_all(expected)
            };
            let holds_in_snapshot = is_unchanged(index)
                || (self.read_resident(index, &mut page)? && has_fingerprints(&page));
            if !holds_in_snapshot || (view.read_page(index, &mut page)? && !has_fingerprints(&page))
            {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

impl Replica {
    /// Returns the query of a watch with the settings of `handle`, and its pin if the server can run it.
    pub(crate) fn prepare_watch(
        &self,
        handle: &Self,
        script: &Script,
        options: ReadOptions,
    ) -> Result<(WatchedQuery, Option<Script>)> {
        if !Arc::ptr_eq(&self.engine, &handle.engine) {
            bail!(InvalidArgument, "handle belongs to another replica than the event stream");
        }
        check_transaction_control(script)?;
        let (replica, script) = handle.extract_settings(script)?;
        let pin = (replica.check_portable(&script.statements, false).is_ok())
            .then(|| normalize_script(&replica.pin_script_environment(&script)));
        Ok((WatchedQuery { script: script.into_owned(), options, settings: replica.settings }, pin))
    }

    fn open_watch_view(&self, query: &WatchedQuery) -> Result<View> {
        match query.options.confirmed_only {
            true => View::create_confirmed(&mut self.engine.lock_current()),
            false => self.engine.open_view(),
        }
    }

    /// Returns `dependencies` as of the current snapshot, if the result that has them still holds.
    pub(crate) fn revalidate_dependencies(
        &self,
        query: &WatchedQuery,
        dependencies: &Dependencies,
    ) -> Option<Dependencies> {
        let reader = PageReader::new(self.engine.clone(), self.open_watch_view(query).ok()?, false);
        reader.satisfies_dependencies(dependencies).ok()?.then(|| Dependencies {
            identity: dependencies.identity,
            snapshot: reader.view.snapshot.id,
            parts: dependencies.parts.clone(),
        })
    }

    /// Runs `query` on the current data. It fails if the run must be repeated, as after a miss.
    pub(crate) fn run_watched_query(
        &self,
        query: &WatchedQuery,
        may_fetch: bool,
    ) -> Result<WatchRun> {
        let (replica, start) = (self.with_settings(query.settings.clone()), self.get_statistics());
        let script = Arc::new(replica.pin_script_environment(&query.script));
        self.engine.lock().record_read();
        let view = self.engine.complete_view(self.open_watch_view(query)?, &[], may_fetch)?;
        let is_confirmed = view.progress.get_entry_count() == 0;
        let mut session = replica.open_session(view, may_fetch)?;
        if is_confirmed {
            session.get_connection().start_read_trace();
        }
        let options = RunOptions { keep_earlier_rows: true, ..create_read_options() };
        let execution = session.run_script(&script, options);
        let (pages, cells) = session.get_connection().take_read_trace();
        let result = match execution {
            Ok(execution) => Ok(session.convert_execution(execution, start)),
            Err(error) if is_terminal_error(&error) => Err(error),
            Err(error) => return Err(session.get_reader().explain_miss(error)),
        };
        let reader = session.get_reader();
        let parts = is_confirmed.then(|| reader.collect_parts(pages, &cells)).flatten();
        let (identity, snapshot) = (reader.view.identity, reader.view.snapshot.id);
        let dependencies =
            parts.map(|parts| Dependencies { identity, snapshot, parts: parts.into() });
        Ok(WatchRun { result, dependencies })
    }
}
