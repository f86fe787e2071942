//! `strict` writes: their pages, and their retries under a reservation.

use lazypage_core::{Access, Error, ErrorKind, Result, script::Script};
use lazypage_executor::Execution;
use lazypage_replica::{PageWrite, WriteMode, derive_retry_id};

use crate::{
    Replica, WriteResult, WriteStatus,
    engine::Retry,
    sql::{attempt::Attempt, read::list_prefetch_scripts, session::Session},
};

/// The stale attempts of a strict retry that may each outlast a reservation.
const MAX_SLOW_ATTEMPT_COUNT: u32 = 3;

/// Returns whether the servers have recorded `error` as a refusal for one of their limits.
fn is_limit_refusal(error: &Error) -> bool {
    error.kind == ErrorKind::LimitExceeded && error.transaction_id.is_some() && !error.is_queued
}

impl Replica {
    /// Runs a strict write until its base is the head, queueing for a reservation when it is not.
    pub(super) fn retry_under_reservation(
        &self,
        script: &Script,
        mut attempt: Attempt,
    ) -> Result<WriteResult> {
        let _writer = self.engine.acquire_writer()?;
        let is_reserved = self
            .engine
            .reserve_if_contended(list_prefetch_scripts(Some(script)).pop().unwrap_or_default())?;
        attempt.ticket = Some(self.engine.create_retry_ticket());
        let (mut attempt_count, mut slow_attempt_count) = (1, 0);
        // Once the servers have refused it as a script for a limit, it is sent as pages with this id.
        let fallback_id = derive_retry_id(attempt.reference.id);
        let mut is_synced = is_reserved;
        loop {
            let may_run_on_server = attempt.reference.id != fallback_id;
            let start_time = self.engine.get_time();
            let mut pending = match self.run_attempt(script, &attempt) {
                Err(error) if error.kind == ErrorKind::SnapshotExpired => {
                    self.sync_before_retry(&attempt)?;
                    continue;
                }
                // A constraint, a guard or a read token may hold on the latest snapshot.
                Err(error)
                    if matches!(error.kind, ErrorKind::SqlError | ErrorKind::Conflict)
                        && !std::mem::replace(&mut is_synced, true) =>
                {
                    self.sync_before_retry(&attempt)?;
                    continue;
                }
                result => result
                    .inspect_err(|_| self.engine.retire_ticket(is_reserved || attempt_count > 1))?,
            };
            match pending.wait_and_remove_if_refused() {
                Err(error) if error.kind == ErrorKind::StaleSnapshot => {
                    (attempt_count, is_synced) = (attempt_count + 1, true);
                    let duration = self.engine.get_time() - start_time;
                    self.engine.wait_for_grant()?;
                    // One that is refused quickly has lost its reservation with the leader.
                    slow_attempt_count +=
                        u32::from(duration > self.engine.lock().get_granted_duration());
                    if slow_attempt_count == MAX_SLOW_ATTEMPT_COUNT {
                        self.engine.retire_ticket(true);
                        match self.run_slow_write(script, &mut attempt, may_run_on_server) {
                            Ok(Some(result)) => return Ok(WriteResult { attempt_count, ..result }),
                            Ok(None) => {}
                            Err(error) if may_run_on_server && is_limit_refusal(&error) => {
                                (attempt.mode, attempt.allows_no_change) =
                                    (WriteMode::Strict, false);
                                attempt.reference.id = fallback_id;
                            }
                            Err(error) => return Err(error),
                        }
                        slow_attempt_count = 0;
                        self.engine.reserve_if_contended(Script::default())?;
                        attempt.ticket = Some(self.engine.create_retry_ticket());
                    }
                }
                // An earlier call with the supplied id may have committed under `fallback_id`.
                Err(error)
                    if may_run_on_server
                        && attempt.reference.is_supplied
                        && is_limit_refusal(&error) =>
                {
                    attempt.reference.id = fallback_id
                }
                Err(error) if error.kind.is_transient() => return Err(error),
                result => {
                    let is_unsent = result.as_ref().is_ok_and(|it| it.status == WriteStatus::Read);
                    self.engine.retire_ticket(is_reserved && is_unsent);
                    return result.map(|result| WriteResult { attempt_count, ..result });
                }
            }
        }
    }

    fn sync_before_retry(&self, attempt: &Attempt) -> Result<()> {
        match attempt.options.hides_retry {
            true => self.engine.sync(&[], None, &mut Retry::new(&self.engine)).map(drop),
            false => self.sync_before_write(&[]).map(drop),
        }
    }

    /// Commits a strict write that takes longer than a reservation lasts: under a renewed reservation if
    /// the token permits that, and otherwise on the server's head. Returns `None` if it is still stale,
    /// and only a device can run it. The caller holds the writer guard.
    fn run_slow_write(
        &self,
        script: &Script,
        attempt: &mut Attempt,
        may_run_on_server: bool,
    ) -> Result<Option<WriteResult>> {
        if self.engine.client.get_access() == Some(Access::Admin) {
            let result = self.engine.run_reserved(|ticket| {
                attempt.ticket = Some(ticket);
                self.run_attempt(script, attempt)?.wait_and_remove_if_refused()
            });
            if !result.as_ref().is_err_and(|error| error.kind == ErrorKind::StaleSnapshot) {
                return result.map(Some);
            }
        }
        if !may_run_on_server || self.requires_strict_mode(script, attempt.options) {
            return Ok(None);
        }
        (attempt.mode, attempt.allows_no_change, attempt.ticket) = (WriteMode::Script, true, None);
        self.engine.lock().request_sync_with_write();
        self.run_attempt(script, attempt)?.wait_and_remove_if_refused().map(Some)
    }
}

impl Session {
    /// Returns the pages that `execution`, a run of `script`, has changed.
    pub(in crate::sql) fn build_page_write(
        &mut self,
        execution: &Execution,
        script: &Script,
    ) -> Result<PageWrite> {
        let reader = self.get_reader();
        let mut overlay = reader.view.create_changes();
        if let Some(changes) = &execution.changes {
            overlay.set_page_count(changes.get_page_count());
            for page in changes.iter() {
                page.and_then(|(index, page)| overlay.write_page(index, &page))?;
            }
        }
        let mut pages = reader.build_page_write(&overlay)?;
        pages.keys = execution.keys.clone();
        pages.user_version = script.user_version;
        // The device has compared the token's results, but cannot know which rows were replaced.
        let queries = script.based_on.iter().flat_map(|token| (0..).zip(&token.queries));
        pages.token_bases =
            queries.filter_map(|(index, query)| Some((index, *query.basis.clone()?))).collect();
        Ok(pages)
    }
}
