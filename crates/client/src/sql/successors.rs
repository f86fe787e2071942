//! Computes the *successor* of a read token: the results that a write leaves for its queries.

use std::sync::Arc;

use lazypage_core::{
    Error, ErrorKind, Result, TransactionId,
    script::{ConflictKind, ReadToken, Script, Statement, TokenQuery, ViewLsn},
};
use lazypage_executor::{RunMode, RunOptions, is_terminal_error, list_relied_keys};
use lazypage_replica::OutboxEntry;

use super::{read::create_read_options, session::Session};
use crate::{engine::Engine, view::View};

impl Engine {
    /// Returns the token of a new write, with the changes of the earlier writes on it that can run.
    pub(super) fn rebase_token(self: &Arc<Self>, token: ReadToken, may_fetch: bool) -> ReadToken {
        if self.lock().state.has_pending_successor(&token, u64::MAX) {
            // After a failure, the token is rebased before the write is sent.
            _ = match may_fetch {
                true => self.record_outbox(),
                false => self.open_view().and_then(|it| self.replay_on_new_pages(it)).map(drop),
            };
        }
        self.lock().state.rebase_read_token(token)
    }

    /// Fetches the pages of the write `id`, whose upload has started, if its successor is pending. So the
    /// fetch and the commit share one round trip. After a failure, a later replay stores the successor.
    pub(super) fn fetch_successor(self: &Arc<Self>, id: TransactionId) -> Result<()> {
        let shared = self.lock();
        let entry = shared.state.find_entry(id).filter(|entry| entry.can_compute_successor());
        let Some(entry) = entry.cloned() else { return Ok(()) };
        let Some(script) = shared.state.load_script(&entry)? else { return Ok(()) };
        drop(shared);
        let view = self.open_view_up_to(entry.sequence - 1)?;
        let result = Session::open(self, view, true)?.run_for_successor(&entry, &script);
        // A sync in the write's reply may have waited for the successor.
        self.start_uploads();
        result
    }

    /// Returns whether a pending successor may have caused `error` of the write at `sequence`.
    pub(super) fn may_have_stale_token(
        &self,
        script: &Script,
        sequence: u64,
        error: &Error,
    ) -> bool {
        error.conflict.as_ref().is_some_and(|it| it.kind == ConflictKind::ReadTokenChanged)
            && (script.based_on.as_ref())
                .is_some_and(|token| self.lock().state.has_pending_successor(token, sequence))
    }

    /// States in `token`, whose queries have run on `view`, which rows its rowids mean.
    pub(super) fn complete_token(&self, token: &mut ReadToken, view: &View) {
        for query in token.queries.iter_mut().filter(|query| query.basis.is_some()) {
            view.add_numbered_rows(self, &mut query.basis);
        }
        for basis in token.queries.iter_mut().filter_map(|query| query.basis.as_mut()) {
            basis.view = ViewLsn::At(view.snapshot.id.lsn);
            basis.volume_id = Some(view.snapshot.volume_id);
            let last_sequence = view.progress.last_sequence;
            if last_sequence > 0 {
                let keys = list_relied_keys(&basis.rowids);
                self.lock().state.add_token_origins(basis, &keys, last_sequence + 1);
            }
        }
    }
}

impl Session {
    /// Calls [`Engine::complete_token`] with the session's view.
    pub(super) fn complete_token(&mut self, token: &mut ReadToken) {
        let reader = self.get_reader();
        reader.engine.complete_token(token, &reader.view);
    }

    /// Returns `token` with the results that its queries have on the session's view.
    pub(super) fn repeat_queries(&mut self, token: &ReadToken) -> Result<ReadToken> {
        let repeat_query = |query: &TokenQuery| {
            let statement = Statement { expect: None, ..query.statement.clone() };
            let script = Arc::new(Script {
                statements: vec![statement.clone()],
                time_ms: query.time_ms,
                settings: query.settings,
                time_zone: query.time_zone.clone(),
                ..Script::default()
            });
            let repeated = match self.run_script(&script, create_read_options()) {
                Ok(execution) => execution.read_token.and_then(|mut token| token.queries.pop()),
                // The write has made the query fail, so it has no successor.
                Err(error) if is_terminal_error(&error) => None,
                Err(error) => return Err(error),
            };
            let expect = repeated.and_then(|query| query.statement.expect);
            Ok(TokenQuery { statement: Statement { expect, ..statement }, ..query.clone() })
        };
        Ok(ReadToken { queries: token.queries.iter().map(repeat_query).collect::<Result<_>>()? })
    }

    /// Like [`Self::complete_successor`], for a write that fails on the device and may commit on a
    /// newer snapshot. It runs on a copy of the view, without its guards and expectations.
    pub(super) fn predict_successor(&mut self, entry: &OutboxEntry, script: &Script) -> Result<()> {
        if !entry.lacks_successor() || self.has_exceeded_limits {
            return self.complete_successor(entry, None, true);
        }
        let mut unguarded = script.clone();
        unguarded.statements.iter_mut().for_each(|it| (it.expect, it.optional) = (None, true));
        let reader = self.get_reader();
        let mut copy = Self::open(&reader.engine, reader.view.clone(), reader.may_fetch)?;
        let options = RunOptions { is_bounded: true, discard_rows: true, ..RunMode::Replay.into() };
        match copy.run_script(&Arc::new(unguarded), options) {
            Err(error) if is_terminal_error(&error) => self.complete_successor(entry, None, true),
            result => {
                copy.apply_changes(result?.changes.as_ref())?;
                copy.complete_successor(entry, Some(script), true)
            }
        }
    }

    /// Stores the successor of `entry`, which is the last of the view, if it is pending. `script` is
    /// absent if the write has not run. With `is_recording`, no later replay could run it either.
    pub(super) fn complete_successor(
        &mut self,
        entry: &OutboxEntry,
        script: Option<&Script>,
        is_recording: bool,
    ) -> Result<()> {
        let result = match script.and_then(|script| script.based_on.as_ref()) {
            _ if !entry.lacks_successor() => return Ok(()),
            Some(token) => self.repeat_queries(token),
            None if is_recording => Ok(ReadToken::default()),
            None => return Ok(()),
        };
        match result {
            Err(error) if error.kind == ErrorKind::NotResident && !is_recording => {}
            result => {
                self.get_reader().engine.lock().state.store_successor(entry.get_id(), result?)?
            }
        }
        Ok(())
    }
}
