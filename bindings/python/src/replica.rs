//! A replica, its interactive transactions and its subscriptions.

use lazypage_client::{Outcome, ReadOptions, Result, WriteOptions, WriteTransaction};
use lazypage_core::error;
use parking_lot::Mutex;
use pyo3::{
    prelude::*,
    types::{PyList, PyTuple},
};

use crate::{
    convert::{
        ReadTokens, Statement, build_script, build_write_options, convert_rows, parse_seconds,
        run_blocking,
    },
    results::{OutboxWrite, QueryResult, ReplicaStatus, SyncReport, WriteResult, convert_writes},
};

#[pyclass(frozen, module = "lazypage")]
pub struct Replica(Mutex<Option<lazypage_client::Replica>>);

impl Replica {
    pub fn new(replica: lazypage_client::Replica) -> Self {
        Self(Mutex::new(Some(replica)))
    }

    fn run_call<T: Send>(
        &self,
        py: Python<'_>,
        call: impl FnOnce(&lazypage_client::Replica) -> Result<T> + Send,
    ) -> PyResult<T> {
        run_blocking(py, || {
            let replica = self.0.lock().clone();
            call(&replica.ok_or_else(|| error!(InvalidArgument, "the replica is closed"))?)
        })
    }
}

#[pymethods]
impl Replica {
    fn sync(&self, py: Python<'_>) -> PyResult<SyncReport> {
        SyncReport::convert(py, self.run_call(py, |replica| replica.sync())?)
    }

    #[pyo3(signature = (sql, parameters=None, *, confirmed_only=false))]
    fn query(
        &self,
        sql: &Bound<'_, PyAny>,
        parameters: Option<&Bound<'_, PyAny>>,
        confirmed_only: bool,
    ) -> PyResult<QueryResult> {
        let (py, script) = (sql.py(), build_script(sql, parameters)?);
        let options = ReadOptions { confirmed_only };
        QueryResult::convert(py, self.run_call(py, |it| it.query_script(&script, options))?)
    }

    #[pyo3(signature = (sql, parameters=None, *, mode=None, based_on=None, transaction_id=None, retry=false))]
    fn execute(
        &self,
        sql: &Bound<'_, PyAny>,
        parameters: Option<&Bound<'_, PyAny>>,
        mode: Option<&str>,
        based_on: Option<ReadTokens>,
        transaction_id: Option<&str>,
        retry: bool,
    ) -> PyResult<WriteResult> {
        let (py, script) = (sql.py(), build_script(sql, parameters)?);
        let options =
            WriteOptions { retry, ..build_write_options(mode, based_on, transaction_id)? };
        WriteResult::convert(py, self.run_call(py, |it| it.execute_script(&script, &options))?)
    }

    #[pyo3(signature = (*, mode=None, based_on=None, transaction_id=None))]
    fn begin_write(
        &self,
        py: Python<'_>,
        mode: Option<&str>,
        based_on: Option<ReadTokens>,
        transaction_id: Option<&str>,
    ) -> PyResult<Transaction> {
        let options = build_write_options(mode, based_on, transaction_id)?;
        let transaction = self.run_call(py, |replica| replica.begin_write(&options))?;
        Ok(Transaction(Mutex::new(Some(transaction))))
    }

    #[pyo3(signature = (name, sql, parameters=None))]
    fn pin_query(
        &self,
        name: &str,
        sql: &Bound<'_, PyAny>,
        parameters: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<()> {
        let script = build_script(sql, parameters)?;
        self.run_call(sql.py(), |replica| replica.pin_query(name, &script))
    }

    fn unpin_query(&self, py: Python<'_>, name: &str) -> PyResult<()> {
        self.run_call(py, |replica| replica.unpin_query(name))
    }

    fn list_outbox(&self, py: Python<'_>) -> PyResult<Vec<Py<OutboxWrite>>> {
        convert_writes(py, &self.run_call(py, |replica| Ok(replica.list_outbox()))?)
    }

    fn find_outcome(&self, py: Python<'_>, transaction_id: &str) -> PyResult<Option<u64>> {
        self.run_call(py, |replica| match replica.find_outcome(transaction_id.parse()?)? {
            Some(Outcome::Committed { snapshot, .. }) => Ok(Some(snapshot.lsn)),
            Some(Outcome::Unchanged { lsn, .. }) => Ok(Some(lsn)),
            Some(Outcome::Refused(error)) => Err(error),
            None => Ok(None),
        })
    }

    fn retry_write(&self, py: Python<'_>, transaction_id: &str) -> PyResult<String> {
        self.run_call(py, |replica| Ok(replica.retry_write(transaction_id.parse()?)?.to_string()))
    }

    fn force_write(&self, py: Python<'_>, transaction_id: &str) -> PyResult<String> {
        self.run_call(py, |replica| Ok(replica.force_write(transaction_id.parse()?)?.to_string()))
    }

    fn discard_write(&self, py: Python<'_>, transaction_id: &str) -> PyResult<()> {
        self.run_call(py, |replica| replica.discard_write(transaction_id.parse()?))
    }

    fn subscribe(&self, py: Python<'_>) -> PyResult<Subscription> {
        self.run_call(py, |replica| Ok(Subscription(Mutex::new(replica.subscribe()))))
    }

    fn set_offline(&self, py: Python<'_>, is_offline: bool) -> PyResult<()> {
        self.run_call(py, |replica| {
            replica.set_offline(is_offline);
            Ok(())
        })
    }

    fn get_status(&self, py: Python<'_>) -> PyResult<ReplicaStatus> {
        self.run_call(py, |replica| Ok(replica.get_status().into()))
    }

    fn close(&self, py: Python<'_>) {
        py.detach(|| {
            let replica = self.0.lock().take();
            replica.inspect(lazypage_client::Replica::wait_for_own_writes);
        });
    }

    fn __enter__(this: Py<Self>) -> Py<Self> {
        this
    }

    #[pyo3(signature = (*_exception))]
    fn __exit__(&self, _exception: &Bound<'_, PyTuple>) {
        self.close(_exception.py());
    }
}

#[pyclass(frozen, module = "lazypage")]
pub struct Transaction(Mutex<Option<WriteTransaction>>);

fn describe_ended() -> lazypage_client::Error {
    error!(InvalidArgument, "the transaction has ended")
}

#[pymethods]
impl Transaction {
    fn execute(
        &self,
        py: Python<'_>,
        statement: &Statement,
    ) -> PyResult<(Vec<String>, Py<PyList>, u64)> {
        let (rows, changed_row_count) = run_blocking(py, || {
            let mut transaction = self.0.lock();
            let transaction = transaction.as_mut().ok_or_else(describe_ended)?;
            let rows = transaction.run_statement(&statement.statement, &statement.named)?;
            Ok((rows, transaction.get_changed_row_count()))
        })?;
        let row_list = convert_rows(py, &rows)?;
        Ok((rows.columns, row_list, changed_row_count))
    }

    fn commit(&self, py: Python<'_>) -> PyResult<WriteResult> {
        WriteResult::convert(
            py,
            run_blocking(py, || self.0.lock().take().ok_or_else(describe_ended)?.commit())?,
        )
    }

    fn rollback(&self, py: Python<'_>) {
        py.detach(|| drop(self.0.lock().take()));
    }
}

#[pyclass(frozen, module = "lazypage")]
pub struct Subscription(Mutex<lazypage_client::Subscription>);

#[pymethods]
impl Subscription {
    fn wait_for_snapshot(&self, py: Python<'_>, timeout: f64) -> PyResult<Option<SyncReport>> {
        let timeout = parse_seconds(timeout)?;
        let report = run_blocking(py, || self.0.lock().wait_for_snapshot(timeout))?;
        report.map(|report| SyncReport::convert(py, report)).transpose()
    }
}
