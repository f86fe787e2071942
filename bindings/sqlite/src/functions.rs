//! The SQL functions. Each takes text and returns JSON text, in the forms of the command line.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::ops::RangeInclusive;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use lazypage_client::{
    ConflictToken, Replica, Resolution, Script, TransactionId, WriteMode, WriteOptions,
    WriteResult, WriteState, WriteStatus, json, parse_script,
};
use lazypage_core::{Result, bail, error};
use lazypage_replica::derive_retry_id;
use lazypage_vfs::with_environment;
use serde_json::{Value as Json, json};

use crate::HOST;
use crate::connection::{find_unknown_counters, has_insert};
use crate::host::Host;
use crate::host_connection::HostConnection;
use crate::registry::{SharedReplica, find_open_file, parse_boolean};
use crate::row_changes::{Renumbering, ReplacedBuiltins};
use crate::unreported::is_nested;
use crate::update_hook::install_hook;

const SQLITE_UTF8: c_int = 1;
/// Keeps a volume's triggers and views from calling the functions.
const SQLITE_DIRECTONLY: c_int = 0x80000;
const SQLITE_TRANSIENT: isize = -1;

/// One call of a SQL function. It exists only while SQLite is inside that call.
struct Call {
    /// The address of the main database's file name.
    name_address: usize,
    connection: HostConnection,
    /// NULL is `None`.
    arguments: Vec<Option<String>>,
}

impl Call {
    fn get_argument(&self, index: usize) -> Option<&str> {
        self.arguments.get(index)?.as_deref()
    }

    fn require_argument(&self, index: usize, name: &str) -> Result<&str> {
        self.get_argument(index).ok_or_else(|| error!(InvalidArgument, "`{name}` is NULL"))
    }

    fn parse_flag(&self, index: usize) -> Result<bool> {
        self.get_argument(index).map_or(Ok(false), parse_boolean)
    }

    /// Parses the first argument: a JSON script, or SQL.
    fn parse_script_argument(&self) -> Result<Script> {
        match self.require_argument(0, "script")? {
            text if text.trim_start().starts_with(['{', '[']) => json::parse_script(text),
            sql => Ok(parse_script(sql, &[])),
        }
    }

    fn parse_write_options(&self) -> Result<WriteOptions> {
        Ok(WriteOptions {
            mode: Some(json::parse_write_mode(self.get_argument(1).unwrap_or("checked"))?),
            based_on: self.get_argument(2).map(str::parse).transpose()?,
            is_background: self.parse_flag(3)?,
            ..WriteOptions::default()
        })
    }

    fn find_shared(&self) -> Result<Arc<SharedReplica>> {
        Ok(find_open_file(self.name_address)?.0)
    }

    /// Returns the replica, with the settings of the calling connection.
    fn configure_replica(&self) -> Result<Replica> {
        let (shared, connection) = find_open_file(self.name_address)?;
        // SAFETY: SQLite is inside a function of this connection.
        Ok(shared.replica.with_settings(unsafe { connection.read_settings() }?))
    }

    /// Fails if `script` depends on state of the calling connection that `replica` lacks.
    fn check_script(&self, replica: &Replica, script: &Script, is_write: bool) -> Result<()> {
        let connection = find_open_file(self.name_address)?.1;
        // SAFETY: SQLite is inside a function of this connection.
        unsafe { connection.check_unsupported_settings(is_write) }?;
        find_unknown_counters(replica.get_settings()).check_script(script)
    }

    fn find_replaced_builtins(&self) -> Result<ReplacedBuiltins> {
        let connection = find_open_file(self.name_address)?.1;
        let has_like_pragma = connection.has_like_pragma.load(Ordering::Relaxed);
        ReplacedBuiltins::find_for_write(self.connection, has_like_pragma)
    }

    /// Runs `write` once no other connection has a write transaction open.
    fn run_locked(&self, write: impl FnOnce(&Replica) -> Result<Json>) -> Result<Json> {
        let (shared, connection) = find_open_file(self.name_address)?;
        if self.connection.is_main_database_read_only() {
            bail!(SqlError, "attempt to write a readonly database");
        }
        // SAFETY: SQLite is inside a function of this connection.
        let timeout = unsafe { connection.read_busy_timeout() }?;
        let replica = self.configure_replica()?;
        let _guard = shared.write_lock.acquire(self.name_address, timeout)?;
        write(&replica)
    }

    /// Writes the script argument, and updates the connection's `last_insert_rowid()`. That is 0
    /// after an insert that has not run yet.
    fn write_script(
        &self,
        write: impl FnOnce(&Replica, &Script, &WriteOptions) -> Result<WriteResult>,
    ) -> Result<Json> {
        let (mut script, options) = (self.parse_script_argument()?, self.parse_write_options()?);
        let connection = find_open_file(self.name_address)?.1;
        self.run_locked(|replica| {
            self.check_script(replica, &script, true)?;
            let builtins = self.find_replaced_builtins()?;
            builtins.check_write(replica, &script, options.mode == Some(WriteMode::Strict))?;
            script.replaced_builtins = builtins.format_names();
            replica.request_sync_with_all_writes();
            let result = write(replica, &script, &options);
            // The insert of a write that stays queued may yet commit.
            let may_commit = result.as_ref().err().is_none_or(|error| error.is_queued);
            if may_commit && has_insert(&script) {
                let rowid = result.as_ref().map_or(0, |result| result.rows.last_insert_rowid);
                // SAFETY: SQLite is inside a function of this connection.
                unsafe { connection.set_last_insert_rowid(rowid) };
            }
            let result = result?;
            if result.status != WriteStatus::Queued && result.transaction_id.is_some() {
                // A later offline COMMIT needs the snapshot that follows the outcome in its reply.
                replica.wait_for_arriving_sync();
            }
            Ok(json::convert_write_result(&result))
        })
    }
}

struct Function {
    name: &'static CStr,
    argument_counts: RangeInclusive<c_int>,
    /// JSON null becomes SQL NULL.
    run: fn(&Call) -> Result<Json>,
}

static FUNCTIONS: [Function; 15] = [
    Function { name: c"lazypage_sync", argument_counts: 0..=0, run: sync_replica },
    Function { name: c"lazypage_status", argument_counts: 0..=0, run: describe_status },
    Function { name: c"lazypage_submit", argument_counts: 1..=4, run: submit_script },
    Function { name: c"lazypage_run_transaction", argument_counts: 1..=3, run: run_transaction },
    Function { name: c"lazypage_queue", argument_counts: 1..=4, run: queue_script },
    Function { name: c"lazypage_query", argument_counts: 1..=1, run: query_script },
    Function { name: c"lazypage_prefetch", argument_counts: 1..=1, run: prefetch_script },
    Function { name: c"lazypage_outbox", argument_counts: 0..=0, run: list_outbox },
    Function { name: c"lazypage_conflicts", argument_counts: 0..=0, run: list_conflicts },
    Function { name: c"lazypage_resolve", argument_counts: 2..=2, run: resolve_conflict },
    Function { name: c"lazypage_retry", argument_counts: 1..=2, run: retry_write },
    Function { name: c"lazypage_discard", argument_counts: 1..=1, run: discard_write },
    Function { name: c"lazypage_set_offline", argument_counts: 1..=1, run: set_offline },
    Function { name: c"lazypage_last_error", argument_counts: 0..=0, run: describe_last_error },
    Function { name: c"lazypage_is_nested", argument_counts: 0..=0, run: describe_nesting },
];

fn sync_replica(call: &Call) -> Result<Json> {
    Ok(json::convert_sync_report(&call.find_shared()?.sync()?))
}

fn describe_status(call: &Call) -> Result<Json> {
    Ok(json::describe_status(&call.find_shared()?.replica))
}

fn submit_script(call: &Call) -> Result<Json> {
    call.write_script(Replica::execute_script)
}

/// Like [`submit_script`], but the script runs again if another commit has come first.
fn run_transaction(call: &Call) -> Result<Json> {
    call.write_script(|replica, script, options| {
        replica.execute_script(script, &WriteOptions { retry: true, ..options.clone() })
    })
}

fn queue_script(call: &Call) -> Result<Json> {
    call.write_script(|it, script, options| {
        Ok(it.queue_script(script, options)?.get_local_result())
    })
}

fn query_script(call: &Call) -> Result<Json> {
    let (replica, script) = (call.configure_replica()?, call.parse_script_argument()?);
    call.check_script(&replica, &script, false)?;
    ReplacedBuiltins::check_query(call.connection, &replica, &script)?;
    let connection = find_open_file(call.name_address)?.1;
    script.statements.iter().for_each(|it| connection.row_log.lock().add_script_query(&it.sql));
    Ok(json::convert_query_result(&replica.query_script(&script, Default::default())?))
}

fn prefetch_script(call: &Call) -> Result<Json> {
    call.configure_replica()?.dry_run_script(&call.parse_script_argument()?)?;
    describe_status(call)
}

fn list_outbox(call: &Call) -> Result<Json> {
    Ok(json::convert_outbox(&call.find_shared()?.replica.list_outbox()))
}

fn list_conflicts(call: &Call) -> Result<Json> {
    let conflicts = call.find_shared()?.replica.list_conflicts()?;
    Ok(conflicts.iter().map(json::convert_write_conflict).collect())
}

/// Queues the refused COMMIT `id` again with free rowids, if another device has taken one of its own.
/// Returns the rows that it has renumbered, or `None` if it has done nothing.
fn renumber_rows(replica: &Replica, id: TransactionId, is_forced: bool) -> Result<Option<Json>> {
    let mut renumbering = Renumbering::new(replica, is_forced);
    let is_queued = replica.rewrite_conflict(id, |scripts| renumbering.rewrite_scripts(scripts))?;
    let describe_row = |((table, old), new)| json!({ "table": table, "old": old, "new": new });
    Ok(is_queued.then(|| renumbering.new_rowids.into_iter().map(describe_row).collect()))
}

fn resolve_conflict(call: &Call) -> Result<Json> {
    let token: ConflictToken = call.require_argument(0, "token")?.parse()?;
    let text = call.require_argument(1, "resolution")?;
    let resolution = json::parse_resolution(&serde_json::from_str(text).unwrap_or(text.into()))?;
    // The token was listed without the connection's settings and counters.
    let replica = &call.find_shared()?.replica;
    let renumbered = call.run_locked(|_| {
        if resolution != Resolution::KeepTheirs {
            call.find_replaced_builtins()?.check_outbox(replica)?;
        }
        let keeps_mine = match &resolution {
            Resolution::PerRow(choices) => choices.iter().all(|it| *it == Resolution::KeepMine),
            resolution => *resolution == Resolution::KeepMine,
        };
        let renumbered = match keeps_mine {
            true => renumber_rows(replica, token.get_transaction_id(), false)?,
            false => None,
        };
        renumbered
            .map_or_else(|| replica.resolve_conflict(&token, &resolution).map(|()| json!([])), Ok)
    })?;
    let mut status = describe_status(call)?;
    status["renumbered"] = renumbered;
    Ok(status)
}

fn retry_write(call: &Call) -> Result<Json> {
    let (id, is_forced) =
        (call.require_argument(0, "transaction_id")?.parse()?, call.parse_flag(1)?);
    let retry = if is_forced { Replica::force_write } else { Replica::retry_write };
    let shared = call.find_shared()?;
    call.run_locked(|replica| {
        call.find_replaced_builtins()?.check_outbox(&shared.replica)?;
        if is_forced
            && replica.find_write(id).is_some_and(|write| write.state == WriteState::Refused)
            && let Some(renumbered) = renumber_rows(&shared.replica, id, true)?
        {
            // A retry keeps its id, unless the server has recorded a refusal for that.
            let id = if replica.find_write(id).is_some() { id } else { derive_retry_id(id) };
            return Ok(json!({ "transaction_id": id.to_string(), "renumbered": renumbered }));
        }
        Ok(json!({ "transaction_id": retry(replica, id)?.to_string() }))
    })
}

fn discard_write(call: &Call) -> Result<Json> {
    let id = call.require_argument(0, "transaction_id")?.parse()?;
    call.run_locked(|replica| replica.discard_write(id).map(Json::from))?;
    describe_status(call)
}

fn set_offline(call: &Call) -> Result<Json> {
    let is_offline = parse_boolean(call.require_argument(0, "flag")?)?;
    call.find_shared()?.replica.set_offline(is_offline);
    describe_status(call)
}

/// For the extension's own use.
fn describe_nesting(call: &Call) -> Result<Json> {
    Ok(is_nested(call.connection).into())
}

fn describe_last_error(_call: &Call) -> Result<Json> {
    Ok(with_environment(|environment| environment.error.as_ref().map(json::convert_error)).into())
}

/// Adds the functions to `db`, and the hook of its volume.
pub unsafe extern "C" fn initialize_connection(
    db: *mut c_void,
    _error_message: *mut *mut c_char,
    _routines: *const *const c_void,
) -> c_int {
    let (flags, null) = (SQLITE_UTF8 | SQLITE_DIRECTONLY, std::ptr::null());
    let Host { create_function, db_filename, .. } = *HOST.wait();
    // SAFETY: `db` is open.
    unsafe {
        if let Ok((_, connection)) = find_open_file(db_filename(db, c"main".as_ptr()).addr()) {
            install_hook(db, &connection);
            // The application cannot have set an authorizer yet.
            let connection = HostConnection::new(db);
            connection.enable_fetch(&connection.list_schemas()[0]);
        }
    }
    for function in &FUNCTIONS {
        let (name, data) = (function.name.as_ptr(), std::ptr::from_ref(function).cast());
        for count in function.argument_counts.clone() {
            // SAFETY: `db` is open, and `function` is static.
            match unsafe {
                create_function(db, name, count, flags, data, call_function, null, null)
            } {
                0 => {}
                code => return code,
            }
        }
    }
    0
}

unsafe extern "C" fn call_function(
    context: *mut c_void,
    argument_count: c_int,
    arguments: *mut *mut c_void,
) {
    let host = HOST.wait();
    // SAFETY: SQLite passes a valid context and `argument_count` values, and copies the results.
    unsafe {
        let read_argument = |index: usize| {
            let text = (host.value_text)(*arguments.add(index));
            let length = (host.value_bytes)(*arguments.add(index)) as usize;
            let bytes = (!text.is_null()).then(|| std::slice::from_raw_parts(text, length));
            bytes.map(|bytes| str::from_utf8(bytes).map(String::from)).transpose().map_err(
                |cause| {
                    error!(InvalidArgument, "argument {} is not UTF-8 text: {cause}", index + 1)
                },
            )
        };
        let db = (host.context_db_handle)(context);
        let name_address = (host.db_filename)(db, c"main".as_ptr()).addr();
        let function: &Function = &*(host.user_data)(context).cast();
        let run_function = || {
            let arguments = (0..argument_count as usize).map(read_argument);
            (function.run)(&Call {
                name_address,
                connection: HostConnection::new(db),
                arguments: arguments.collect::<Result<_>>()?,
            })
        };
        let result = catch_unwind(AssertUnwindSafe(run_function))
            .unwrap_or_else(|_| Err(error!(Internal, "{:?} panicked", function.name)));
        let get_length = |text: &str| c_int::try_from(text.len()).unwrap_or(c_int::MAX);
        match result {
            Ok(Json::Null) => {}
            Ok(json) => {
                let text = json.to_string();
                (host.result_text)(context, text.as_ptr(), get_length(&text), SQLITE_TRANSIENT);
            }
            Err(error) => {
                let message = error.to_string();
                with_environment(|environment| environment.error = Some(error));
                (host.result_error)(context, message.as_ptr(), get_length(&message));
            }
        }
    }
}
