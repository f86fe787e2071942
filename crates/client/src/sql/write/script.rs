//! `script` writes, which the server runs on its latest snapshot.

use std::sync::Arc;

use lazypage_core::script::Script;
use lazypage_executor::{Execution, Omission};

use crate::{
    Replica,
    sql::{attempt::Attempt, session::Session},
};

impl Replica {
    /// Runs an online write on the device, if it needs that. Returns `None` if it is to be sent without
    /// a local run.
    pub(in crate::sql) fn run_before_sending(
        &self,
        script: &Arc<Script>,
        attempt: &Attempt,
    ) -> Option<(Session, Execution)> {
        // Only a run shows whether the write uses the rows of a failed one, so that run must precede the
        // upload. A run also gives the successor of a token. The server decides whether the write fails.
        let may_fetch = self.engine.lock().state.has_unreported_failure();
        if !may_fetch && script.based_on.is_none() {
            return None;
        }
        let view = self.engine.open_view().ok()?;
        let mut session = self.open_write_session(view, attempt, may_fetch).ok()?;
        let execution = self.run_with_free_rowids(&mut session, script, attempt).ok()?;
        let has_skipped_writes = !may_fetch && session.get_omission() >= Omission::Writes;
        (!has_skipped_writes).then_some((session, execution))
    }
}
