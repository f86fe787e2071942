//! The SQL functions. Each takes text and returns JSON text, in the forms of the command line.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::ops::RangeInclusive;
use std::panic::{AssertUnwindSafe, catch_unwind};

use lazypage_client::{Script, WriteOptions, json, parse_script};
use lazypage_core::{Result, bail, error};
use lazypage_vfs::with_environment;
use serde_json::{Value as Json, json};

use crate::HOST;
use crate::host::Host;
use crate::registry::{find_replica, parse_boolean, set_connection};

const SQLITE_UTF8: c_int = 1;
/// Keeps a volume's triggers and views from calling the functions.
const SQLITE_DIRECTONLY: c_int = 0x80000;
const SQLITE_TRANSIENT: isize = -1;

struct Call {
    /// The address of the main database's file name.
    name_address: usize,
    /// NULL is `None`.
    arguments: Vec<Option<String>>,
}

impl Call {
    fn get_argument(&self, index: usize) -> Option<&str> {
        self.arguments.get(index)?.as_deref()
    }

    /// Parses the first argument: a JSON script, or SQL.
    fn parse_script_argument(&self) -> Result<Script> {
        match self.get_argument(0) {
            Some(text) if text.trim_start().starts_with(['{', '[']) => json::parse_script(text),
            Some(sql) => Ok(parse_script(sql, &[])),
            None => bail!(InvalidArgument, "the script is NULL"),
        }
    }
}

struct Function {
    name: &'static CStr,
    argument_counts: RangeInclusive<c_int>,
    /// JSON null becomes SQL NULL.
    run: fn(&Call) -> Result<Json>,
}

static FUNCTIONS: [Function; 7] = [
    Function { name: c"lazypage_sync", argument_counts: 0..=0, run: sync_replica },
    Function { name: c"lazypage_status", argument_counts: 0..=0, run: describe_status },
    Function { name: c"lazypage_submit", argument_counts: 1..=3, run: submit_script },
    Function { name: c"lazypage_query", argument_counts: 1..=1, run: query_script },
    Function { name: c"lazypage_prefetch", argument_counts: 1..=1, run: prefetch_script },
    Function { name: c"lazypage_set_offline", argument_counts: 1..=1, run: set_offline },
    Function { name: c"lazypage_last_error", argument_counts: 0..=0, run: describe_last_error },
];

fn sync_replica(call: &Call) -> Result<Json> {
    let report = find_replica(call.name_address)?.sync()?;
    let conflicts = report.refused.iter().map(json::convert_outbox_write);
    Ok(json!({ "lsn": report.snapshot.id.lsn, "conflicts": conflicts.collect::<Json>() }))
}

fn describe_status(call: &Call) -> Result<Json> {
    Ok(json::describe_status(&find_replica(call.name_address)?.replica))
}

fn submit_script(call: &Call) -> Result<Json> {
    let mode = json::parse_write_mode(call.get_argument(1).unwrap_or("checked"))?;
    let based_on = call.get_argument(2).map(str::parse).transpose()?;
    let options = WriteOptions { based_on, ..WriteOptions::default() }.with_mode(mode);
    let shared = find_replica(call.name_address)?;
    let _commit_guard = shared.commit_lock.lock();
    let result = shared.replica.execute_script(&call.parse_script_argument()?, &options)?;
    let mut json = json::convert_rows(&result.rows);
    json["lsn"] = result.lsn.into();
    json["transaction_id"] = result.transaction_id.map(|id| id.to_string()).into();
    json["status"] = json::format_write_status(result.status).into();
    Ok(json)
}

fn query_script(call: &Call) -> Result<Json> {
    let replica = &find_replica(call.name_address)?.replica;
    let result = replica.query_script(&call.parse_script_argument()?, Default::default())?;
    let mut json = json::convert_rows(&result.rows);
    json["read_token"] = result.read_token.to_string().into();
    Ok(json)
}

fn prefetch_script(call: &Call) -> Result<Json> {
    find_replica(call.name_address)?.replica.dry_run_script(&call.parse_script_argument()?)?;
    describe_status(call)
}

fn set_offline(call: &Call) -> Result<Json> {
    let is_offline = parse_boolean(call.get_argument(0).unwrap_or("NULL"))?;
    find_replica(call.name_address)?.replica.set_offline(is_offline);
    describe_status(call)
}

fn describe_last_error(_call: &Call) -> Result<Json> {
    Ok(with_environment(|environment| environment.error.as_ref().map(json::convert_error)).into())
}

/// Adds the functions to `db`, and associates it with its volume. SQLite calls this for each new connection.
pub unsafe extern "C" fn initialize_connection(
    db: *mut c_void,
    _error_message: *mut *mut c_char,
    _routines: *const *const c_void,
) -> c_int {
    let (flags, null) = (SQLITE_UTF8 | SQLITE_DIRECTONLY, std::ptr::null());
    let Host { create_function, db_filename, .. } = *HOST.wait();
    // SAFETY: `db` is open.
    set_connection(unsafe { db_filename(db, c"main".as_ptr()) }.addr(), db);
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
            (!text.is_null())
                .then(|| String::from_utf8_lossy(std::slice::from_raw_parts(text, length)).into())
        };
        let call = Call {
            name_address: (host.db_filename)((host.context_db_handle)(context), c"main".as_ptr())
                .addr(),
            arguments: (0..argument_count as usize).map(read_argument).collect(),
        };
        let function: &Function = &*(host.user_data)(context).cast();
        let result = catch_unwind(AssertUnwindSafe(|| (function.run)(&call)))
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
