//! Describes by table, row and column how the result of a query has changed.

use std::collections::BTreeMap;

use lazypage_core::{
    ErrorKind, Result,
    script::{ResultExpectation, Rows, Script, Value, tokens::tokenize},
};

use super::{
    Layer, RowCause, RowConflict,
    database::{Scratch, extract_key, is_script_failure, quote_identifier},
};

/// The columns of a result that come from one table.
#[derive(Default)]
struct Projection {
    /// As the table names them.
    names: Vec<String>,
    /// The index of each in the old result, and in the new one.
    indexes: [Vec<usize>; 2],
}

/// Returns the rows of each side that the other side lacks.
fn remove_common_rows([mut old, mut new]: [Vec<Vec<Value>>; 2]) -> [Vec<Vec<Value>>; 2] {
    old.retain(|row| new.iter().position(|it| it == row).map(|index| new.remove(index)).is_none());
    [old, new]
}

fn describe_row(
    table: &str,
    key: Vec<(String, Value)>,
    names: &[String],
    [old, new]: [Option<&Vec<Value>>; 2],
) -> RowConflict {
    let mut row = RowConflict::new(table, key, RowCause::Read);
    (row.is_inserted_by_them, row.is_deleted_by_them) = (old.is_none(), new.is_none());
    for (index, name) in names.iter().enumerate() {
        let [base, theirs] = [old, new].map(|row| row.map_or(&Value::Null, |row| &row[index]));
        if base != theirs && row.key.iter().all(|(key_name, _)| key_name != name) {
            row.add_column(name, [base, base, theirs]);
        }
    }
    row
}

/// Returns `query` with `key_columns` as further result columns, if that cannot change its rows.
fn append_key_columns(query: &Script, key_columns: &[String]) -> Option<Script> {
    let mut query = query.clone();
    let sql = &mut query.statements.first_mut()?.sql;
    let count_keyword = |word| tokenize(sql).filter(|token| token.is_keyword(word)).count();
    let is_simple = ["SELECT", "FROM", "DISTINCT", "GROUP"].map(count_keyword) == [1, 1, 0, 0];
    let offset = tokenize(sql).find(|token| token.is_keyword("FROM")).filter(|_| is_simple)?.offset;
    let columns = key_columns.iter().map(|name| format!(", {} ", quote_identifier(name)));
    sql.insert_str(offset, &columns.collect::<String>());
    Some(query)
}

/// Returns the key of the only row of `query`, which selects columns of one table, but not its key.
fn query_key(
    scratch: &mut Scratch,
    query: &Script,
    key_columns: &[String],
) -> Result<Option<Vec<(String, Value)>>> {
    let Some(query) = append_key_columns(query, key_columns) else { return Ok(None) };
    let rows = match scratch.database.run_query(query, Layer::Rebased) {
        Ok((result, _)) => result.rows,
        Err(error) if is_script_failure(&error) || error.kind == ErrorKind::NotResident => vec![],
        Err(error) => return Err(error),
    };
    let [row] = &rows[..] else { return Ok(None) };
    Ok(extract_key(key_columns, key_columns, &row[row.len() - key_columns.len()..]))
}

/// Returns the differences between the results `old` and `new` of `query`. There is at least one
/// if their digests differ.
pub(super) fn compare_results(
    scratch: &mut Scratch,
    query: &Script,
    [old, new]: [Option<&ResultExpectation>; 2],
) -> Result<Vec<RowConflict>> {
    if old.map(|it| it.digest) == new.map(|it| it.digest) {
        return Ok(Vec::new());
    }
    let origins = match scratch.database.list_column_origins(&query.statements[0].sql) {
        Err(error) if is_script_failure(&error) => Vec::new(),
        origins => origins?,
    };
    let first_table = origins.iter().flatten().next().map_or("", |(table, _)| table);
    let unlisted_rows = RowConflict::new(first_table, Vec::new(), RowCause::Read);
    let [Some(old), Some(new)] = [old, new].map(|result| result?.sample.as_deref()) else {
        return Ok(vec![unlisted_rows]);
    };
    let mut projections = BTreeMap::<&str, Projection>::new();
    let mut unmatched: Vec<_> = old.columns.iter().map(Some).collect();
    for (new_index, label) in new.columns.iter().enumerate() {
        // A column that was added since is not compared.
        let Some(old_index) = unmatched.iter().position(|it| *it == Some(label)) else { continue };
        unmatched[old_index] = None;
        let origin = origins.get(new_index).and_then(Option::as_ref);
        let (table, name) = origin.map_or(("", label), |(table, name)| (&table[..], name));
        let Projection { names, indexes } = projections.entry(table).or_default();
        names.push(name.clone());
        indexes[0].push(old_index);
        indexes[1].push(new_index);
    }
    let is_complete = !old.is_truncated && !new.is_truncated;
    let is_single_row = projections.len() == 1 && old.rows.len() == 1 && new.rows.len() == 1;
    let mut rows = Vec::new();
    for (table, Projection { names, indexes }) in projections {
        let project = |result: &Rows, indexes: &[usize]| {
            let project_row =
                |row: &Vec<Value>| indexes.iter().map(|&it| row[it].clone()).collect();
            result.rows.iter().map(project_row).collect()
        };
        let [old_rows, mut new_rows] =
            remove_common_rows([project(old, &indexes[0]), project(new, &indexes[1])]);
        let key_columns = scratch.list_key_columns(table)?;
        let get_key = |row: &[Value]| extract_key(&key_columns, &names, row).unwrap_or_default();
        for old_row in &old_rows {
            let mut key = get_key(old_row);
            let index = new_rows.iter().position(|new_row| get_key(new_row) == key);
            let new_row = index.map(|index| new_rows.remove(index));
            if key.is_empty() && is_single_row && !key_columns.is_empty() {
                key = query_key(scratch, query, &key_columns)?.unwrap_or_default();
            }
            // The other side of an unmatched row may be beyond the end of a sample.
            if is_complete || new_row.is_some() {
                rows.push(describe_row(table, key, &names, [Some(old_row), new_row.as_ref()]));
            }
        }
        let added_rows = new_rows.iter().filter(|_| is_complete);
        rows.extend(
            added_rows.map(|it| describe_row(table, get_key(it), &names, [None, Some(it)])),
        );
    }
    if rows.is_empty() || !is_complete {
        rows.push(unlisted_rows);
    }
    Ok(rows)
}
