//! `script` writes, which the server runs on its latest snapshot.

use std::sync::Arc;

use lazypage_core::script::Script;
use lazypage_executor::Execution;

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
        // Only a run gives the token that a correction on the same screen is based on, and shows
        // whether the write uses the rows of a failed one. The server decides whether it fails.
        let needs_run =
            script.based_on.is_some() || self.engine.lock().state.has_unreported_failure();
        let run_script = |view| {
            let mut session = self.open_write_session(view, attempt, true)?;
            let execution = self.run_with_free_rowids(&mut session, script, attempt)?;
            Ok((session, execution))
        };
        needs_run.then(|| self.engine.open_view().and_then(run_script).ok()).flatten()
    }
}
