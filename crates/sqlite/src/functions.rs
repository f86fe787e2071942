//! The application's SQL functions and collations, and their registration on a connection.
//!
//! No panic crosses into SQLite. An error of a function fails its statement with `SqlError`.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::ffi::{CString, c_char, c_int, c_void};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use lazypage_core::limits::check_limit;
use lazypage_core::script::Value;
use lazypage_core::script::tokens::{Token, tokenize};
use lazypage_core::{Result, bail, error};
use lazypage_vfs::with_environment;
use libsqlite3_sys::{SQLITE_DETERMINISTIC, SQLITE_UTF8};

use crate::{Handle, ValueRef, ffi};

/// SQLite's limits on a function.
const MAX_NAME_BYTES: usize = 255;
const MAX_ARGUMENT_COUNT: i32 = 1000;

unsafe extern "C" {
    fn lazypage_sqlite3_is_builtin_function(name: *const c_char) -> c_int;
}

/// The state of one evaluation of an aggregate function.
pub trait Aggregate {
    /// Adds the arguments of one row.
    fn add_row(&mut self, arguments: &[Value]) -> Result<()>;

    /// Returns the result.
    fn finish(self: Box<Self>) -> Result<Value>;
}

/// Computes a value from the arguments.
pub type ScalarFunction = Arc<dyn Fn(&[Value]) -> Result<Value> + Send + Sync>;
/// Creates the state for one group of rows.
pub type AggregateFactory = Arc<dyn Fn() -> Result<Box<dyn Aggregate>> + Send + Sync>;
/// Compares two texts. It must be a total order.
pub type Collation = Arc<dyn Fn(&str, &str) -> Ordering + Send + Sync>;

/// The implementation of a SQL function.
#[derive(Clone)]
pub enum UserFunction {
    Scalar(ScalarFunction),
    Aggregate(AggregateFactory),
}

/// Functions and collations. Names are in lowercase.
#[derive(Clone, Default)]
pub struct UserDefinitions {
    /// By name and argument count. The flag says whether the function is deterministic.
    functions: BTreeMap<(CString, i32), (UserFunction, bool)>,
    collations: BTreeMap<CString, Collation>,
}

fn normalize_name(name: &str) -> Result<CString> {
    check_limit("the name's size in bytes", name.len(), MAX_NAME_BYTES)?;
    CString::new(name.to_ascii_lowercase())
        .map_err(|_| error!(InvalidArgument, "the name {name:?} contains a NUL character"))
}

impl UserDefinitions {
    /// Adds, replaces or removes a function. An `argument_count` of -1 accepts any number.
    pub fn set_function(
        &mut self,
        name: &str,
        argument_count: i32,
        is_deterministic: bool,
        function: Option<UserFunction>,
    ) -> Result<()> {
        if !(-1..=MAX_ARGUMENT_COUNT).contains(&argument_count) {
            bail!(
                InvalidArgument,
                "argument_count is {argument_count}, expected -1 to {MAX_ARGUMENT_COUNT}"
            );
        }
        let key = (normalize_name(name)?, argument_count);
        match function {
            Some(function) => self.functions.insert(key, (function, is_deterministic)),
            None => self.functions.remove(&key),
        };
        Ok(())
    }

    /// Adds, replaces or removes a collation.
    pub fn set_collation(&mut self, name: &str, collation: Option<Collation>) -> Result<()> {
        let name = normalize_name(name)?;
        match collation {
            Some(collation) => self.collations.insert(name, collation),
            None => self.collations.remove(&name),
        };
        Ok(())
    }

    /// Returns one of these functions or collations that has the name of a built-in one.
    pub fn find_builtin_name(&self) -> Option<String> {
        self.iterate_builtin_names().next().map(|(name, _)| name)
    }

    /// Returns the value for `Script::replaced_builtins`.
    pub fn format_builtin_names(&self) -> String {
        let names = self.iterate_builtin_names();
        let names = names.map(
            |(name, is_collation)| if is_collation { format!("collate {name}") } else { name },
        );
        Vec::from_iter(names).join(",")
    }

    /// Each name has a flag that says whether it is a collation's.
    fn iterate_builtin_names(&self) -> impl Iterator<Item = (String, bool)> {
        // SAFETY: `name` is NUL-terminated.
        let is_builtin =
            |name: &&CString| unsafe { lazypage_sqlite3_is_builtin_function(name.as_ptr()) } != 0;
        let collations = (self.collations.keys())
            .filter(|name| [c"binary", c"nocase", c"rtrim"].contains(&name.as_c_str()));
        let functions = self.functions.keys().map(|(name, _)| name).filter(is_builtin);
        let names = functions.map(|name| (name, false)).chain(collations.map(|name| (name, true)));
        names.map(|(name, is_collation)| (name.to_string_lossy().into_owned(), is_collation))
    }

    /// Returns whether it has the collation or function `name`.
    pub fn contains_name(&self, name: &str, is_collation: bool) -> bool {
        normalize_name(name).is_ok_and(|key| match is_collation {
            true => self.collations.contains_key(&key),
            false => self.functions.range((key.clone(), -1)..=(key, i32::MAX)).next().is_some(),
        })
    }

    /// Returns the first of these functions or collations that the text of `sql` uses.
    pub fn find_use<'a>(&self, sql: &'a str) -> Option<&'a str> {
        const OPERATORS: [&str; 4] = ["LIKE", "GLOB", "REGEXP", "MATCH"];
        /// After these, a name with a parenthesis is a table with its columns.
        const TABLE_PREFIXES: [&str; 7] =
            ["INTO", "TABLE", "REFERENCES", "EXISTS", "VIEW", "WITH", "."];
        let is_any = |token: Token<'_>, words: &[&str]| words.iter().any(|it| token.is_keyword(it));
        let mut tokens = tokenize(sql).peekable();
        let mut previous = Token { text: "", offset: 0 };
        while let Some(token) = tokens.next() {
            let is_collation = previous.is_keyword("COLLATE");
            let is_call = is_any(token, &OPERATORS)
                || (tokens.peek().is_some_and(|next| next.text == "(")
                    && !is_any(previous, &TABLE_PREFIXES));
            previous = token;
            let name = token.text.trim_matches(['"', '\'', '`', '[', ']']);
            if (is_collation || is_call) && self.contains_name(name, is_collation) {
                return Some(name);
            }
        }
        None
    }
}

impl Handle {
    /// Registers `definitions` until the connection closes.
    pub fn install_definitions(&self, definitions: &UserDefinitions) -> Result<()> {
        for ((name, argument_count), (function, is_deterministic)) in &definitions.functions {
            let flags = SQLITE_UTF8 | if *is_deterministic { SQLITE_DETERMINISTIC } else { 0 };
            let is_scalar = matches!(function, UserFunction::Scalar(_));
            // SAFETY: the connection is open. SQLite owns the box, and passes it to the callbacks.
            self.check_code(unsafe {
                ffi::create_function_v2(
                    self.raw,
                    name.as_ptr(),
                    *argument_count,
                    flags,
                    Box::into_raw(Box::new(function.clone())).cast(),
                    is_scalar.then_some(call_function),
                    (!is_scalar).then_some(call_function),
                    (!is_scalar).then_some(finish_aggregate),
                    drop_box::<UserFunction>,
                )
            })?;
        }
        for (name, collation) in &definitions.collations {
            // SAFETY: as above.
            self.check_code(unsafe {
                ffi::create_collation_v2(
                    self.raw,
                    name.as_ptr(),
                    SQLITE_UTF8,
                    Box::into_raw(Box::new(collation.clone())).cast(),
                    compare_texts,
                    drop_box::<Collation>,
                )
            })?;
        }
        Ok(())
    }
}

unsafe extern "C" fn drop_box<T>(data: *mut c_void) {
    // SAFETY: SQLite passes the pointer from `Box::into_raw`, once.
    let data = unsafe { Box::from_raw(data.cast::<T>()) };
    _ = catch_unwind(AssertUnwindSafe(|| drop(data)));
}

/// Runs `operation`, and reports its value or error to SQLite.
///
/// # Safety
/// `context` belongs to the running call.
unsafe fn report_result(
    context: *mut ffi::sqlite3_context,
    operation: impl FnOnce() -> Result<Option<Value>>,
) {
    let result = catch_unwind(AssertUnwindSafe(operation))
        .unwrap_or_else(|_| Err(error!(SqlError, "a user function panicked")));
    // SAFETY: guaranteed by the caller. SQLite copies the bytes.
    unsafe {
        match result.as_ref().map(|value| value.as_ref().map(ValueRef::from)) {
            Ok(None | Some(ValueRef::Null)) => {}
            Ok(Some(ValueRef::Integer(integer))) => ffi::result_int64(context, integer),
            Ok(Some(ValueRef::Real(real))) => ffi::result_double(context, real),
            Ok(Some(ValueRef::Text(text))) => {
                let (length, encoding) = (text.len() as u64, SQLITE_UTF8 as u8);
                ffi::result_text64(context, text.as_ptr(), length, ffi::TRANSIENT, encoding);
            }
            Ok(Some(ValueRef::Blob(bytes))) => {
                ffi::result_blob64(context, bytes.as_ptr(), bytes.len() as u64, ffi::TRANSIENT);
            }
            Err(error) => {
                let length = c_int::try_from(error.message.len()).unwrap_or(c_int::MAX);
                ffi::result_error(context, error.message.as_ptr(), length);
            }
        }
    }
}

/// Returns the slot for the aggregate's state, which SQLite initializes with zeros.
///
/// # Safety
/// `context` belongs to the running call of an aggregate function.
unsafe fn get_aggregate_slot<'a>(
    context: *mut ffi::sqlite3_context,
) -> Result<&'a mut Option<Box<Box<dyn Aggregate>>>> {
    // SAFETY: guaranteed by the caller. `None` of an optional thin box is a null pointer.
    let slot = unsafe {
        ffi::aggregate_context(context, size_of::<usize>() as c_int).cast::<Option<_>>().as_mut()
    };
    slot.ok_or_else(|| error!(SqlError, "out of memory"))
}

unsafe extern "C" fn call_function(
    context: *mut ffi::sqlite3_context,
    argument_count: c_int,
    arguments: *mut *mut ffi::sqlite3_value,
) {
    // SAFETY: SQLite passes a valid context, with the data of `install_definitions`, and
    // `argument_count` values.
    unsafe {
        report_result(context, || {
            let copy_argument = |index| Some(ValueRef::from_raw(*arguments.add(index))?.to_value());
            let arguments: Option<Vec<Value>> =
                (0..argument_count as usize).map(copy_argument).collect();
            let arguments = arguments.ok_or_else(|| error!(SqlError, "out of memory"))?;
            match &*ffi::user_data(context).cast() {
                UserFunction::Scalar(function) => function(&arguments).map(Some),
                UserFunction::Aggregate(create_state) => {
                    let state = match get_aggregate_slot(context)? {
                        Some(state) => state,
                        slot => slot.insert(Box::new(create_state()?)),
                    };
                    state.add_row(&arguments).map(|()| None)
                }
            }
        });
    }
}

unsafe extern "C" fn finish_aggregate(context: *mut ffi::sqlite3_context) {
    // SAFETY: SQLite passes a valid context, with the data of `install_definitions`.
    unsafe {
        report_result(context, || {
            match (get_aggregate_slot(context)?.take(), &*ffi::user_data(context).cast()) {
                (Some(state), _) => state.finish().map(Some),
                (None, UserFunction::Aggregate(create_state)) => create_state()?.finish().map(Some),
                (None, UserFunction::Scalar(_)) => Ok(None),
            }
        });
    }
}

unsafe extern "C" fn compare_texts(
    data: *mut c_void,
    left_length: c_int,
    left: *const u8,
    right_length: c_int,
    right: *const u8,
) -> c_int {
    let read_text = |bytes: *const u8, length: c_int| match length {
        0 => Ok(""),
        // SAFETY: SQLite passes `length` readable bytes.
        _ => str::from_utf8(unsafe { std::slice::from_raw_parts(bytes, length as usize) }),
    };
    // SAFETY: `data` is that of `install_definitions`.
    let collation = unsafe { &*data.cast::<Collation>() };
    let texts = read_text(left, left_length).ok().zip(read_text(right, right_length).ok());
    let ordering = texts
        .and_then(|(left, right)| catch_unwind(AssertUnwindSafe(|| collation(left, right))).ok());
    ordering.map_or_else(
        || {
            // A collation cannot stop the statement, so the whole transaction is rolled back.
            let error = error!(InvalidArgument, "a collation panicked, or its text is not UTF-8");
            with_environment(|environment| _ = environment.error.get_or_insert(error));
            0
        },
        |ordering| ordering as c_int,
    )
}
