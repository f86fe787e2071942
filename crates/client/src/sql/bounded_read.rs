//! Reads for a thread that must not block, such as the event loop of Node.js.
//!
//! Invariant: a bounded read returns what [`Replica::query_script`] would, or nothing. It waits for no
//! network, fsync or other thread, replays no write, and ends after about a millisecond of CPU time.

use std::sync::Arc;

use lazypage_core::script::Script;
use lazypage_executor::{RunOptions, count_refusals};

use super::{QueryResult, ReadOptions, read::create_read_options};
use crate::{
    Replica, Statistics, connection::check_transaction_control, engine::Shared, view::View,
};

const MAX_INSTRUCTION_COUNT: u64 = 40_000;
/// Counts only the pages that SQLite's own cache lacks.
const MAX_PAGE_READ_COUNT: u32 = 64;
const MAX_OUTPUT_BYTES: usize = 128 << 10;
/// Bounds the single instructions that create a large value.
const MAX_MEMORY_BYTES: u32 = 1 << 20;
/// No limit interrupts a function. These take linear time, unlike `like` or `instr`, and return a value
/// whose size is proportional to that of their arguments, unlike `randomblob` or `printf`.
#[rustfmt::skip]
const LINEAR_FUNCTIONS: &[&str] = &[
    "->", "->>", "abs", "avg", "coalesce", "concat", "count", "date", "datetime", "group_concat",
    "hex", "ifnull", "iif", "json", "json_array", "json_extract", "json_group_array", "json_object",
    "julianday", "length", "lower", "max", "min", "nullif", "quote", "rank", "round", "row_number",
    "substr", "sum", "time", "total", "typeof", "unixepoch", "upper",
];

/// Returns the view of a read, unless it has to be built or refreshed first.
fn find_ready_view(shared: &mut Shared, options: ReadOptions) -> Option<View> {
    shared.record_read();
    if shared.is_sync_arriving() || shared.state.has_commit_without_local_run() {
        return None;
    }
    let live_count = shared.state.get_live_entry_count();
    if options.confirmed_only || live_count == 0 {
        return View::create_confirmed(shared).ok();
    }
    let is_complete = |view: &&View| {
        view.is_current(&shared.state) && view.progress.get_entry_count() == live_count
    };
    shared.cached_view.as_ref().filter(is_complete).cloned()
}

impl Replica {
    /// Like [`Self::query_script`], if the read is short and needs no wait. Otherwise, and after any
    /// error, it returns `None` and has no effect: call `query_script` on a thread that may block.
    ///
    /// Unless `needs_read_token`, the token is empty, and so must not be used.
    pub fn try_query_script(
        &self,
        script: &Script,
        options: ReadOptions,
        needs_read_token: bool,
    ) -> Option<QueryResult> {
        check_transaction_control(script).ok()?;
        let (replica, script) = self.extract_settings(script).ok()?;
        let script = Arc::new(replica.pin_script_environment(&script));
        let (_exclusive_use, mut shared) = self.engine.try_begin_exclusive_use()?;
        let has_hidden_write =
            self.find_hidden_suffix(&shared).or(self.find_blocking_sequence(&shared)).is_some();
        let view = find_ready_view(&mut shared, options).filter(|_| !has_hidden_write);
        drop(shared);
        let mut session = replica.open_session(view?, false).ok()?;
        session.get_reader().max_read_count = MAX_PAGE_READ_COUNT;
        let run_options = RunOptions {
            keep_earlier_rows: true,
            create_read_token: needs_read_token,
            max_instruction_count: Some(MAX_INSTRUCTION_COUNT),
            max_output_bytes: Some(MAX_OUTPUT_BYTES),
            allowed_functions: Some(LINEAR_FUNCTIONS),
            max_memory_bytes: Some(MAX_MEMORY_BYTES),
            ..create_read_options()
        };
        let refusal_count = count_refusals();
        let execution = session.run_script(&script, run_options);
        if count_refusals() != refusal_count {
            session.forbid_reuse();
            return None;
        }
        let execution = execution.ok()?;
        session.add_to_working_set(&script, false);
        let mut result = session.convert_execution(execution, Statistics::default());
        result.statistics = Statistics::default();
        replica.record_read_for_prediction(&script, &result);
        Some(result)
    }
}
