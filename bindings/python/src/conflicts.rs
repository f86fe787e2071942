//! Conflicts as rows and columns, and their resolution.

use lazypage_client::{Resolution, json};
use pyo3::{
    prelude::*,
    types::{PyDict, PyList},
};

use crate::convert::{Parameters, build_exception, convert_error, convert_key, convert_value};

#[pyclass(frozen, get_all, module = "lazypage")]
pub struct WriteConflict {
    pub token: String,
    transaction_id: String,
    error: Py<PyAny>,
    rows: Vec<Py<RowConflict>>,
    blocked_ids: Vec<String>,
}

#[pyclass(frozen, get_all, module = "lazypage")]
pub struct RowConflict {
    table: String,
    key: Py<PyDict>,
    cause: &'static str,
    is_deleted_by_me: bool,
    is_deleted_by_them: bool,
    is_inserted_by_them: bool,
    is_replaced: bool,
    columns: Vec<Py<ColumnConflict>>,
}

#[pyclass(frozen, get_all, module = "lazypage")]
pub struct ColumnConflict {
    name: String,
    base: Py<PyAny>,
    mine: Py<PyAny>,
    theirs: Py<PyAny>,
}

implement_repr!(WriteConflict: transaction_id, error, rows, blocked_ids);
implement_repr!(RowConflict: table, key, cause, is_deleted_by_me, is_deleted_by_them, is_inserted_by_them, is_replaced, columns);
implement_repr!(ColumnConflict: name, base, mine, theirs);

pub fn convert_conflict(
    py: Python<'_>,
    conflict: lazypage_client::WriteConflict,
) -> PyResult<WriteConflict> {
    let lazypage_client::WriteConflict { token, transaction_id, error, rows, blocked_ids } =
        conflict;
    Ok(WriteConflict {
        token: token.to_string(),
        transaction_id: transaction_id.to_string(),
        error: build_exception(py, &error)?.unbind(),
        rows: rows.into_iter().map(|row| convert_row(py, row)).collect::<PyResult<_>>()?,
        blocked_ids: blocked_ids.iter().map(ToString::to_string).collect(),
    })
}

fn convert_row(py: Python<'_>, row: lazypage_client::RowConflict) -> PyResult<Py<RowConflict>> {
    let convert_column = |lazypage_client::ColumnConflict { name, base, mine, theirs }| {
        let [base, mine, theirs] = [base, mine, theirs].map(|value| convert_value(py, &value));
        Py::new(py, ColumnConflict { name, base: base?, mine: mine?, theirs: theirs? })
    };
    let row = RowConflict {
        key: convert_key(py, &row.key)?,
        table: row.table,
        cause: row.cause.as_str(),
        is_deleted_by_me: row.is_deleted_by_me,
        is_deleted_by_them: row.is_deleted_by_them,
        is_inserted_by_them: row.is_inserted_by_them,
        is_replaced: row.is_replaced,
        columns: row.columns.into_iter().map(convert_column).collect::<PyResult<_>>()?,
    };
    Py::new(py, row)
}

/// A conflict, or its token.
#[derive(FromPyObject)]
pub enum ConflictReference {
    Conflict(Py<WriteConflict>),
    Token(String),
}

impl ConflictReference {
    pub fn get_token(&self) -> &str {
        match self {
            Self::Conflict(conflict) => &conflict.get().token,
            Self::Token(token) => token,
        }
    }
}

/// Converts one resolution for all rows, or a list with one for each.
pub fn extract_resolution(object: &Bound<'_, PyAny>) -> PyResult<Resolution> {
    let Ok(list) = object.cast::<PyList>() else { return extract_row_resolution(object) };
    let resolutions = list.iter().map(|item| extract_row_resolution(&item));
    resolutions.collect::<PyResult<_>>().map(Resolution::PerRow)
}

/// Converts "mine", "theirs", or a mapping from column names to values.
fn extract_row_resolution(object: &Bound<'_, PyAny>) -> PyResult<Resolution> {
    if crate::convert::find_mapping(object).is_some() {
        return Ok(Resolution::Values(Parameters::extract(Some(object))?.named));
    }
    json::parse_resolution(&object.extract::<String>()?.into()).map_err(convert_error)
}
