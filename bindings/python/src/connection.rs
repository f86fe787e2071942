//! The connection under the DB-API, with the application's functions and collations.

use std::sync::Arc;

use lazypage_client::{
    Aggregate, Collation, ConnectionOptions, ConnectionSettings, Result, UserFunction, Value, json,
    list_parameter_names, run_shared_transaction,
};
use lazypage_core::error;
use pyo3::{
    exceptions::PyKeyError,
    prelude::*,
    types::{PyList, PyTuple},
};

use crate::{
    Client,
    convert::{
        Parameters, convert_error, convert_rows, convert_value, extract_parameter, extract_value,
        find_mapping, parse_seconds, run_blocking,
    },
    handle::Handle,
    replica::{Replica, describe_closed},
    results::{SyncReport, WriteResult},
    source::ConnectionSource,
};

#[pyclass(frozen, module = "lazypage._native")]
pub struct Connection(Arc<Handle<ConnectionSource>>);

impl Connection {
    fn run_call<T: Send>(
        &self,
        py: Python<'_>,
        call: impl FnOnce(&mut lazypage_client::Connection) -> Result<T> + Send,
    ) -> PyResult<T> {
        run_blocking(py, || {
            self.0.access_slot(|slot| slot.as_mut().ok_or_else(describe_closed)?.run_call(call))
        })
    }

    /// For a call that runs no statement. It does not open a pooled replica, so it cannot receive the
    /// `ResetError` that belongs to the next statement.
    fn run_local_call<T: Send>(
        &self,
        py: Python<'_>,
        call: impl FnOnce(&mut lazypage_client::Connection) -> Result<T> + Send,
    ) -> PyResult<T> {
        run_blocking(py, || {
            self.0.access_slot(|it| it.as_mut().ok_or_else(describe_closed)?.run_local_call(call))
        })
    }

    fn update_settings(
        &self,
        py: Python<'_>,
        update: impl FnOnce(&mut ConnectionSettings) -> Result<()> + Send,
    ) -> PyResult<()> {
        self.run_local_call(py, |connection| connection.update_settings(update))
    }

    fn update_options(
        &self,
        py: Python<'_>,
        update: impl FnOnce(&mut ConnectionOptions) + Send,
    ) -> PyResult<()> {
        self.run_local_call(py, |connection| {
            update(&mut connection.options);
            Ok(())
        })
    }
}

#[pyclass(frozen, get_all, module = "lazypage._native")]
pub struct StatementResult {
    columns: Vec<String>,
    declared_types: Vec<Option<String>>,
    rows: Py<PyList>,
    is_utf8: bool,
    is_truncated: bool,
    transaction_id: Option<String>,
    is_insert: bool,
    changed_row_count: Option<u64>,
    last_insert_rowid: Option<i64>,
    needs_lookahead: bool,
}

/// Reads only the names that `sql` uses from a mapping, as module `sqlite3` does.
fn extract_parameters(
    sql: &str,
    object: &Bound<'_, PyAny>,
) -> PyResult<lazypage_client::Parameters> {
    let Some(mapping) = find_mapping(object) else {
        let values = Parameters::extract(Some(object).filter(|it| !it.is_none()))?.positional;
        return Ok(lazypage_client::Parameters::Positional(values));
    };
    let mut values = Vec::new();
    for name in list_parameter_names(sql).map_err(convert_error)?.into_iter().flatten() {
        match mapping.get_item(name) {
            Ok(value) => values.push((name.to_owned(), extract_parameter(&value)?)),
            Err(error) if error.is_instance_of::<PyKeyError>(object.py()) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(lazypage_client::Parameters::Named(values))
}

#[pymethods]
impl Connection {
    #[new]
    fn new(py: Python<'_>, replica: &Replica, auto_sync: bool) -> PyResult<Self> {
        let options = ConnectionOptions {
            syncs_before_transaction: auto_sync,
            requires_row_counts: true,
            begins_with_savepoint: true,
            ..Default::default()
        };
        replica
            .add_source_handle(py, |source| source.create_connection(replica.user_version, options))
            .map(Self)
    }

    fn execute(&self, sql: &str, parameters: &Bound<'_, PyAny>) -> PyResult<StatementResult> {
        let (py, parameters) = (parameters.py(), extract_parameters(sql, parameters)?);
        let (result, needs_lookahead) = self.run_call(py, |connection| {
            Ok((connection.execute(sql, parameters)?, connection.needs_lookahead()))
        })?;
        let mut values = result.rows.rows.iter().flatten();
        Ok(StatementResult {
            rows: convert_rows(py, &result.rows)?,
            is_utf8: !values.any(|value| matches!(value, Value::NonUtf8Text(_))),
            is_insert: result.is_insert,
            is_truncated: result.rows.is_truncated,
            transaction_id: result.commit.and_then(|it| Some(it.transaction_id?.to_string())),
            columns: result.rows.columns,
            declared_types: result.rows.declared_types,
            changed_row_count: result.changed_row_count,
            last_insert_rowid: result.last_insert_rowid,
            needs_lookahead,
        })
    }

    fn prefetch_rows(&self, sql: &str, parameter_rows: &Bound<'_, PyAny>) -> PyResult<()> {
        // The statement of an invalid row reports its error.
        let rows = parameter_rows.try_iter()?;
        let rows = Vec::from_iter(rows.map_while(|row| extract_parameters(sql, &row.ok()?).ok()));
        self.run_call(parameter_rows.py(), |connection| {
            connection.prefetch_statements(rows.into_iter().map(|parameters| (sql, parameters)));
            Ok(())
        })
    }

    fn execute_batch(&self, py: Python<'_>, sql: &str) -> PyResult<()> {
        self.run_call(py, |connection| connection.execute_batch(sql))
    }

    fn commit(&self, py: Python<'_>) -> PyResult<Option<WriteResult>> {
        let result = self.run_local_call(py, lazypage_client::Connection::commit)?;
        result.map(|result| WriteResult::convert(py, result)).transpose()
    }

    fn run_transaction(&self, body: &Bound<'_, PyAny>) -> PyResult<Py<PyAny>> {
        let (value, _) =
            run_shared_transaction(|call| self.run_call(body.py(), call), || body.call0())?;
        Ok(value.unbind())
    }

    fn list_assigned_numbers(&self, py: Python<'_>) -> PyResult<Vec<(String, i64, i64)>> {
        let numbers =
            self.run_local_call(py, |connection| Ok(connection.get_assigned_numbers().to_vec()))?;
        Ok(numbers.into_iter().map(|it| (it.table, it.placeholder, it.number)).collect())
    }

    fn rollback(&self, py: Python<'_>) -> PyResult<()> {
        self.run_local_call(py, |connection| {
            connection.rollback();
            Ok(())
        })
    }

    fn is_in_transaction(&self, py: Python<'_>) -> PyResult<bool> {
        self.run_local_call(py, |connection| Ok(connection.is_in_transaction()))
    }

    fn set_mode(&self, py: Python<'_>, mode: Option<&str>) -> PyResult<()> {
        let mode = mode.map(json::parse_write_mode).transpose().map_err(convert_error)?;
        self.update_options(py, |options| options.write_options.mode = mode)
    }

    fn set_begins_implicitly(&self, py: Python<'_>, begins_implicitly: bool) -> PyResult<()> {
        self.update_options(py, |options| options.begins_implicitly = begins_implicitly)
    }

    fn set_begins_with_savepoint(&self, py: Python<'_>, is_enabled: bool) -> PyResult<()> {
        self.update_options(py, |options| options.begins_with_savepoint = is_enabled)
    }

    fn set_reserves_each_write(&self, py: Python<'_>, is_enabled: bool) -> PyResult<()> {
        self.update_options(py, |options| options.reserves_each_write = is_enabled)
    }

    fn set_keeps_repeated_reads(&self, py: Python<'_>, is_enabled: bool) -> PyResult<()> {
        self.update_options(py, |options| options.keeps_repeated_reads = is_enabled)
    }

    fn sync(&self, py: Python<'_>) -> PyResult<SyncReport> {
        SyncReport::convert(py, self.run_call(py, lazypage_client::Connection::sync)?)
    }

    fn sync_without_report(&self, py: Python<'_>) -> PyResult<()> {
        self.run_call(py, |connection| match connection.is_replica_recent() {
            true => Ok(()),
            false => connection.get_replica().sync_before_write(&[]).map(drop),
        })
    }

    fn configure_client(
        &self,
        py: Python<'_>,
        timeout: f64,
        refresh_token: Option<Py<PyAny>>,
    ) -> PyResult<()> {
        let configure = |client| Client::configure(client, timeout, refresh_token).map(|it| it.0);
        run_blocking(py, || {
            self.0.access_slot(|slot| match slot {
                Some(ConnectionSource::Pooled(pooled)) => Ok(pooled.configure_client(configure)),
                _ => {
                    Err(error!(InvalidArgument, "the connection is closed, or not from `connect`"))
                }
            })
        })?
    }

    fn set_max_staleness(&self, py: Python<'_>, seconds: f64) -> PyResult<()> {
        let max_staleness = parse_seconds(seconds)?;
        self.update_options(py, |options| options.max_staleness = max_staleness)
    }

    fn set_function(
        &self,
        py: Python<'_>,
        name: &str,
        argument_count: i32,
        is_deterministic: bool,
        function: Option<Py<PyAny>>,
    ) -> PyResult<()> {
        let function = function.map(|function| {
            UserFunction::Scalar(Arc::new(move |arguments| {
                run_callback(|py| extract_value(&call_with_values(function.bind(py), arguments)?))
            }))
        });
        self.update_settings(py, |it| {
            it.set_function(name, argument_count, is_deterministic, function)
        })
    }

    fn set_aggregate(
        &self,
        py: Python<'_>,
        name: &str,
        argument_count: i32,
        aggregate_class: Option<Py<PyAny>>,
    ) -> PyResult<()> {
        let function = aggregate_class.map(|class| {
            let class = Arc::new(class);
            UserFunction::Aggregate(Arc::new(move || {
                Ok(Box::new(PythonAggregate { class: class.clone(), instance: None }))
            }))
        });
        self.update_settings(py, |it| it.set_function(name, argument_count, false, function))
    }

    fn set_collation(
        &self,
        py: Python<'_>,
        name: &str,
        compare: Option<Py<PyAny>>,
    ) -> PyResult<()> {
        let collation = compare.map(|compare| -> Collation {
            Arc::new(move |left, right| {
                Python::attach(|py| {
                    let compare = compare.bind(py);
                    let ordering = compare.call1((left, right)).and_then(|sign| sign.compare(0));
                    // A collation cannot fail in SQLite, so the exception is only reported.
                    ordering.unwrap_or_else(|error| {
                        error.write_unraisable(py, Some(compare));
                        std::cmp::Ordering::Equal
                    })
                })
            })
        });
        self.update_settings(py, |settings| settings.set_collation(name, collation))
    }

    fn close(&self, py: Python<'_>) -> PyResult<()> {
        run_blocking(py, || self.0.close())
    }
}

/// As in module `sqlite3`, the first row creates the instance, and the result of no row is NULL.
struct PythonAggregate {
    class: Arc<Py<PyAny>>,
    instance: Option<Py<PyAny>>,
}

impl Aggregate for PythonAggregate {
    fn add_row(&mut self, arguments: &[Value]) -> Result<()> {
        run_callback(|py| {
            let instance = match &mut self.instance {
                Some(instance) => instance,
                slot => slot.insert(self.class.call0(py)?),
            };
            call_with_values(&instance.bind(py).getattr("step")?, arguments).map(drop)
        })
    }

    fn finish(self: Box<Self>) -> Result<Value> {
        let Some(instance) = self.instance else { return Ok(Value::Null) };
        run_callback(|py| extract_value(&instance.bind(py).call_method0("finalize")?))
    }
}

fn run_callback<T>(callback: impl FnOnce(Python<'_>) -> PyResult<T>) -> Result<T> {
    Python::attach(|py| {
        callback(py).map_err(|cause| error!(SqlError, "user-defined function raised {cause}"))
    })
}

fn call_with_values<'py>(
    function: &Bound<'py, PyAny>,
    arguments: &[Value],
) -> PyResult<Bound<'py, PyAny>> {
    let py = function.py();
    let arguments = arguments.iter().map(|value| convert_value(py, value));
    function.call1(PyTuple::new(py, arguments.collect::<PyResult<Vec<_>>>()?)?)
}
