//! Converts values, statements, options and errors between Python and Rust.

use std::time::Duration;

use lazypage_client::{Error, Rows, Script, Value, WriteOptions, json, parse_script};
use lazypage_core::error;
use pyo3::{
    IntoPyObjectExt,
    exceptions::PyValueError,
    prelude::*,
    sync::PyOnceLock,
    types::{PyBytes, PyDict, PyFloat, PyInt, PyList, PyMapping, PyMemoryView, PyString, PyTuple},
};

/// Runs `call` without the interpreter lock.
pub fn run_blocking<T: Send>(
    py: Python<'_>,
    call: impl FnOnce() -> lazypage_client::Result<T> + Send,
) -> PyResult<T> {
    let result = py.detach(call);
    crate::refusals::log_refusals(py);
    result.map_err(convert_error)
}

pub fn convert_error(error: Error) -> PyErr {
    Python::attach(|py| build_exception(py, &error).map_or_else(|cause| cause, PyErr::from_value))
}

pub fn build_exception<'py>(py: Python<'py>, error: &Error) -> PyResult<Bound<'py, PyAny>> {
    let fields = convert_json(py, &json::convert_error(error))?;
    py.import("lazypage.errors")?.call_method1("build_error", (fields,))
}

pub fn convert_json<'py>(py: Python<'py>, json: &serde_json::Value) -> PyResult<Bound<'py, PyAny>> {
    py.import("json")?.call_method1("loads", (json.to_string(),))
}

pub fn parse_seconds(seconds: f64) -> PyResult<Duration> {
    Duration::try_from_secs_f64(seconds)
        .map_err(|cause| PyValueError::new_err(format!("invalid timeout {seconds}: {cause}")))
}

pub fn convert_value(py: Python<'_>, value: &Value) -> PyResult<Py<PyAny>> {
    match value {
        Value::Null => Ok(py.None()),
        Value::Integer(integer) => integer.into_py_any(py),
        Value::Real(real) => real.into_py_any(py),
        Value::Text(text) => text.into_py_any(py),
        Value::Blob(bytes) => PyBytes::new(py, bytes).into_py_any(py),
        Value::NonUtf8Text(bytes) => {
            import_non_utf8_text(py)?.call1((PyBytes::new(py, bytes),))?.into_py_any(py)
        }
    }
}

/// Converts the primary key of a row.
pub fn convert_key(py: Python<'_>, key: &[(String, Value)]) -> PyResult<Py<PyDict>> {
    let values = PyDict::new(py);
    for (name, value) in key {
        values.set_item(name, convert_value(py, value)?)?;
    }
    Ok(values.unbind())
}

fn import_non_utf8_text(py: Python<'_>) -> PyResult<&Bound<'_, PyAny>> {
    static CLASS: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    CLASS.import(py, "lazypage.values", "NonUtf8Text")
}

pub fn convert_rows(py: Python<'_>, rows: &Rows) -> PyResult<Py<PyList>> {
    let list = PyList::empty(py);
    let mut values = Vec::with_capacity(rows.columns.len());
    for row in &rows.rows {
        for value in row {
            values.push(convert_value(py, value)?);
        }
        list.append(PyTuple::new(py, values.drain(..))?)?;
    }
    Ok(list.unbind())
}

/// Converts `object`, through its registered adapter unless it has one of SQLite's own types.
pub fn extract_value(object: &Bound<'_, PyAny>) -> PyResult<Value> {
    if object.is_none()
        || object.is_exact_instance_of::<PyInt>()
        || object.is_exact_instance_of::<PyString>()
        || object.is_exact_instance_of::<PyFloat>()
        || object.is_exact_instance_of::<PyBytes>()
    {
        return extract_adapted_value(object);
    }
    adapt_value(object)
}

/// Like [`extract_value`], and also applies an adapter for one of SQLite's own types.
pub fn extract_parameter(object: &Bound<'_, PyAny>) -> PyResult<Value> {
    static ADAPTERS: PyOnceLock<Py<PyDict>> = PyOnceLock::new();
    static PROTOCOL: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    let key = (object.get_type(), PROTOCOL.import(object.py(), "sqlite3", "PrepareProtocol")?);
    let has_adapter = ADAPTERS.import(object.py(), "sqlite3", "adapters")?.contains(key)?;
    if has_adapter { adapt_value(object) } else { extract_value(object) }
}

fn adapt_value(object: &Bound<'_, PyAny>) -> PyResult<Value> {
    static ADAPT_VALUE: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    if object.is_instance(import_non_utf8_text(object.py())?)? {
        let text = String::from_utf8(object.cast::<PyBytes>()?.as_bytes().to_vec());
        return Ok(text.map_or_else(|error| Value::NonUtf8Text(error.into_bytes()), Value::Text));
    }
    let adapt_value = ADAPT_VALUE.import(object.py(), "lazypage.values", "adapt_value")?;
    extract_adapted_value(&adapt_value.call1((object,))?)
}

fn extract_adapted_value(object: &Bound<'_, PyAny>) -> PyResult<Value> {
    Ok(if object.is_none() {
        Value::Null
    } else if object.is_instance_of::<PyInt>() {
        Value::Integer(object.extract()?)
    } else if object.is_instance_of::<PyString>() {
        Value::Text(object.extract()?)
    } else if object.is_instance_of::<PyFloat>() {
        Value::Real(object.extract()?)
    } else if let Ok(bytes) = object.cast::<PyBytes>() {
        Value::Blob(bytes.as_bytes().to_vec())
    } else if let Ok(buffer) = PyMemoryView::from(object) {
        return extract_adapted_value(&buffer.call_method0("tobytes")?);
    } else {
        let type_name = object.get_type().name()?;
        return Err(convert_error(error!(
            InvalidArgument,
            "a parameter of type {type_name} is not None, int, float, str, bytes or a date"
        )));
    })
}

/// Returns `object` if it is a mapping. The usual sequences skip the slow test.
pub fn find_mapping<'a, 'py>(object: &'a Bound<'py, PyAny>) -> Option<&'a Bound<'py, PyMapping>> {
    let is_sequence = object.is_instance_of::<PyTuple>() || object.is_instance_of::<PyList>();
    if is_sequence { None } else { object.cast().ok() }
}

/// A sequence for `?` placeholders, or a mapping for `:name` placeholders.
#[derive(Default)]
pub struct Parameters {
    pub positional: Vec<Value>,
    pub named: Vec<(String, Value)>,
}

impl Parameters {
    pub fn extract(object: Option<&Bound<'_, PyAny>>) -> PyResult<Self> {
        let mut parameters = Self::default();
        let Some(object) = object else { return Ok(parameters) };
        if object.is_instance_of::<PyString>() || object.is_instance_of::<PyBytes>() {
            let error = error!(InvalidArgument, "parameters is one value; write (value,)");
            return Err(convert_error(error));
        }
        if let Some(mapping) = find_mapping(object) {
            for item in mapping.items()? {
                let (name, value): (String, Bound<'_, PyAny>) = item.extract()?;
                parameters.named.push((name, extract_parameter(&value)?));
            }
        } else {
            for item in object.try_iter()? {
                parameters.positional.push(extract_parameter(&item?)?);
            }
        }
        Ok(parameters)
    }
}

#[pyclass(frozen, module = "lazypage")]
pub struct Statement(pub lazypage_client::Statement);

#[pymethods]
impl Statement {
    #[new]
    #[pyo3(signature = (sql, parameters=None, *, bind=None, optional=false))]
    fn new(
        sql: String,
        parameters: Option<&Bound<'_, PyAny>>,
        bind: Option<Vec<String>>,
        optional: bool,
    ) -> PyResult<Self> {
        let Parameters { positional: parameters, named } = Parameters::extract(parameters)?;
        Ok(Self(lazypage_client::Statement {
            parameters,
            named_parameters: named,
            bind: bind.unwrap_or_default(),
            optional,
            ..lazypage_client::Statement::new(sql)
        }))
    }
}

/// Builds a transaction from a string of SQL, or from a sequence of [`Statement`]s.
pub fn build_script(
    sql: &Bound<'_, PyAny>,
    parameters: Option<&Bound<'_, PyAny>>,
) -> PyResult<Script> {
    let Parameters { positional, named } = Parameters::extract(parameters)?;
    if let Ok(text) = sql.cast::<PyString>() {
        return Ok(Script { parameters: named, ..parse_script(text.to_str()?, &positional) });
    }
    if !positional.is_empty() {
        let error = error!(InvalidArgument, "pass positional parameters to each Statement");
        return Err(convert_error(error));
    }
    let mut script = Script { parameters: named, ..Script::default() };
    for item in sql.try_iter()? {
        script.statements.push(item?.cast::<Statement>()?.get().0.clone());
    }
    Ok(script)
}

/// One read token, or several.
#[derive(FromPyObject)]
pub enum ReadTokens {
    One(String),
    Several(Vec<String>),
}

pub fn build_write_options(
    mode: Option<&str>,
    based_on: Option<ReadTokens>,
    transaction_id: Option<&str>,
) -> PyResult<WriteOptions> {
    let build_options = || {
        let mut options = WriteOptions {
            mode: mode.map(json::parse_write_mode).transpose()?,
            transaction_id: transaction_id.map(str::parse).transpose()?,
            ..WriteOptions::default()
        };
        let tokens = match based_on {
            Some(ReadTokens::One(text)) => vec![text.parse()?],
            Some(ReadTokens::Several(texts)) => {
                texts.iter().map(|text| text.parse()).collect::<Result<_, _>>()?
            }
            None => Vec::new(),
        };
        for token in tokens {
            options.based_on.get_or_insert_default().merge(token);
        }
        Ok(options)
    };
    build_options().map_err(convert_error)
}
