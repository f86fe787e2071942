//! Digests of what a schema change alters, which the preupdate hook does not report.
//!
//! Only the difference is compared, so a concurrent change of another object causes no conflict.

use std::collections::BTreeSet;

use lazypage_core::script::tokens::{Token, tokenize};
use lazypage_core::script::{MAX_HASHED_ROW_COUNT, TableExpectation, Value};
use lazypage_core::{ErrorKind, Result};
use lazypage_patched_sqlite::ValueRef;
use lazypage_sqlite_format::{quote_identifier, unquote_token};

use crate::schema::CATALOG_NAME;
use crate::session::Session;
use crate::statement::Step;
use crate::verify::digest::ResultDigest;

const CATALOG_COLUMNS: [&str; 4] = ["(image)", "type", "name", "definition"];
/// SQLite's own tables and indexes follow from the other definitions, or hold statistics.
const CATALOG_QUERY: &str = r"
    SELECT type, name, sql, tbl_name FROM main.sqlite_schema WHERE name NOT LIKE 'sqlite\_%' ESCAPE '\'
    UNION ALL SELECT 'pragma', 'user_version', user_version || '', 'sqlite_schema' FROM pragma_user_version
    UNION ALL SELECT 'pragma', 'application_id', application_id || '', 'sqlite_schema'
        FROM pragma_application_id";

/// The type, name, definition and table of each schema object and header value.
type Catalog = BTreeSet<Vec<String>>;

/// The state before a statement that changes the schema.
pub struct SchemaChange {
    catalog: Catalog,
    /// The rows of the tables that the statement drops, or drops a column of.
    tables: Vec<TableExpectation>,
}

impl SchemaChange {
    /// Reads what `step` is about to replace or discard, if it is DDL.
    pub fn capture_state(session: &mut Session, step: &Step<'_>) -> Result<Option<Self>> {
        let accesses = &step.prepared.accesses;
        if !accesses.changes_schema && step.prepared.conditional_name.is_none() {
            return Ok(None);
        }
        let catalog = read_catalog(session)?;
        let tables = match step.computes_digests {
            true => digest_tables(session, step, &catalog, &accesses.discarded_tables, false)?,
            false => Vec::new(),
        };
        Ok(Some(Self { catalog, tables }))
    }

    /// Describes the effects of `step`, which has run.
    pub fn describe_effects(
        mut self,
        session: &mut Session,
        step: &Step<'_>,
    ) -> Result<Vec<TableExpectation>> {
        let catalog = read_catalog(session)?;
        let (removed, added) = (&self.catalog - &catalog, &catalog - &self.catalog);
        if let Some(recorder) = &mut session.tracker.borrow_mut().recorder {
            removed.union(&added).for_each(|entry| recorder.add_definition_change(&entry[3]));
        }
        if !step.computes_digests {
            return Ok(Vec::new());
        }
        // If IF NOT EXISTS created its object on the device, only the resulting definition is
        // compared. Another device may then create the same object first.
        let mut expected_tables = step.expected.iter().flat_map(|expected| &expected.tables);
        let is_created = !added.is_empty()
            || expected_tables.any(|it| it.table == CATALOG_NAME && it.digest != 0);
        let compared: Vec<_> = match &step.prepared.conditional_name {
            Some(name) if is_created => {
                catalog.iter().filter(|entry| entry[1].eq_ignore_ascii_case(name)).collect()
            }
            _ => added.iter().collect(),
        };
        let (mut named_columns, mut parent_columns) = (Vec::new(), Catalog::new());
        if removed.is_empty() && !step.uses_version2_rules() {
            let is_conditional = step.prepared.conditional_name.is_some();
            for entry in &compared {
                let columns = list_named_columns(session, &catalog, entry)?;
                match entry[0] == "table" && is_conditional {
                    true => parent_columns.extend(columns),
                    false => named_columns.extend(columns),
                }
            }
        }
        let mut digest = ResultDigest::for_columns(&CATALOG_COLUMNS);
        let entries = removed.iter().map(|entry| ("before", entry));
        let entries = entries.chain(compared.into_iter().map(|entry| ("after", entry)));
        for (label, entry) in entries.chain(named_columns.iter().map(|entry| ("named", entry))) {
            let fields = [label].into_iter().chain(entry.iter().map(String::as_str));
            digest.add_row(&fields.map(|text| ValueRef::Text(text.as_bytes())).collect::<Vec<_>>());
        }
        let columns = CATALOG_COLUMNS.map(str::to_owned);
        self.tables.insert(0, create_expectation(CATALOG_NAME, digest, &columns));
        // CREATE TABLE ... AS SELECT fills a table. With IF NOT EXISTS, it may have existed.
        let accesses = &step.prepared.accesses;
        if accesses.has_select {
            // The order of its rows decides their rowids.
            let is_ordered = !step.uses_version2_rules();
            self.tables.extend(digest_tables(
                session,
                step,
                &added,
                &accesses.created_tables,
                is_ordered,
            )?);
        }
        self.tables.extend(digest_parent_columns(step, &parent_columns));
        Ok(self.tables)
    }
}

/// Returns an expectation for each parent among `columns`, which CREATE TABLE IF NOT EXISTS references.
/// Only a parent that existed on the device is compared: another device may have created the table,
/// and then its parent.
fn digest_parent_columns(step: &Step<'_>, columns: &Catalog) -> Vec<TableExpectation> {
    let mut expectations = Vec::new();
    for parent in BTreeSet::from_iter(columns.iter().map(|entry| &entry[3])) {
        let mut digest = ResultDigest::for_columns(&["name"]);
        for entry in columns.iter().filter(|entry| entry[3] == *parent) {
            digest.add_row(&[ValueRef::Text(entry[1].as_bytes())]);
        }
        let name = format!("{parent} (referenced)");
        if step
            .expected
            .is_none_or(|expected| expected.tables.iter().any(|other| other.table == name))
        {
            expectations.push(create_expectation(&name, digest, &["name".to_owned()]));
        }
    }
    expectations
}

/// The state before CREATE ... IF NOT EXISTS, which does nothing if another device was first.
pub struct ConditionalCreation {
    schema_version: i64,
}

impl ConditionalCreation {
    /// Returns `None` unless `step` is such a statement.
    pub fn capture_state(session: &Session, step: &Step<'_>) -> Result<Option<Self>> {
        let version = step.prepared.conditional_name.as_ref().map(|_| read_schema_version(session));
        Ok(version.transpose()?.map(|schema_version| Self { schema_version }))
    }

    /// Tells the effect tracker if `step`, which has run, has created its object.
    pub fn report_effect(self, session: &Session, step: &Step<'_>) -> Result<()> {
        if read_schema_version(session)? != self.schema_version
            && let Some(effects) = &mut session.tracker.borrow_mut().effects
        {
            let definition = ValueRef::Text(step.statement.sql.as_bytes());
            effects.add_unstored_change(CATALOG_NAME, &[definition]);
        }
        Ok(())
    }
}

fn read_schema_version(session: &Session) -> Result<i64> {
    session.handle.query_integer("PRAGMA main.schema_version")
}

/// Passes the rows of `step` to the effect tracker, if it is a CREATE TABLE AS that has succeeded.
/// Without a random number, it reads only those that have a hash of their own.
pub fn report_created_rows(session: &mut Session, step: &Step<'_>) -> Result<()> {
    let accesses = &step.prepared.accesses;
    for table in accesses.created_tables.iter().filter(|_| accesses.has_select) {
        let has_drawn_number =
            session.tracker.borrow().effects.as_ref().is_some_and(|it| it.has_drawn_number());
        let is_table = |entry: &Vec<String>| entry[0] == "table" && entry[1] == *table;
        if !read_catalog(session)?.iter().any(is_table) {
            continue;
        }
        let max_row_count = if has_drawn_number { i64::MAX } else { MAX_HASHED_ROW_COUNT as i64 };
        let (name, limit) = (quote_identifier(table), max_row_count.saturating_add(1));
        let sql = format!("SELECT * FROM main.{name} LIMIT {limit}");
        let (prepared, mut rowid) = (session.prepare_statement(&sql)?, 0);
        prepared.compiled.run(&session.handle, &[], |values| {
            rowid += 1;
            if let Some(effects) = &mut session.tracker.borrow_mut().effects
                && rowid <= max_row_count
            {
                effects.add_created_row(table, &prepared.compiled.columns, values, rowid);
            }
            Ok(())
        })?;
        if let Some(effects) = &mut session.tracker.borrow_mut().effects {
            effects.end_created_table(table, rowid, rowid <= max_row_count);
        }
    }
    Ok(())
}

fn read_catalog(session: &Session) -> Result<Catalog> {
    let convert_field = |value| if let Value::Text(text) = value { text } else { String::new() };
    let rows = session.run_unauthorized(|handle| handle.query_rows(CATALOG_QUERY))?;
    Ok(rows.into_iter().map(|row| row.into_iter().map(convert_field).collect()).collect())
}

/// Returns the indexes of the `tokens` of a definition that are in the position of a table's name.
fn find_table_positions(tokens: &[Token]) -> Vec<usize> {
    // For each open parenthesis: whether a comma separates tables.
    let (mut positions, mut outer_states, mut is_in_from) = (Vec::new(), Vec::new(), false);
    for (index, token) in tokens.iter().enumerate() {
        let precedes_table = match &*token.text.to_ascii_lowercase() {
            "(" => {
                outer_states.push(is_in_from);
                is_in_from &= positions.last() == Some(&index);
                is_in_from
            }
            ")" => {
                is_in_from = outer_states.pop().unwrap_or(false);
                false
            }
            "from" => {
                let is_operator =
                    tokens[..index].last().is_some_and(|it| it.is_keyword("DISTINCT"));
                is_in_from |= !is_operator;
                !is_operator
            }
            "select" | "values" | "where" | "group" | "order" | "limit" | "window" | ";" => {
                is_in_from = false;
                false
            }
            "," => is_in_from,
            "." => positions.last().is_some_and(|position| position + 1 == index),
            "join" | "into" | "update" | "in" | "references" => true,
            word => ["abort", "fail", "ignore", "replace", "rollback"].contains(&word),
        };
        positions.extend((precedes_table && index + 1 < tokens.len()).then_some(index + 1));
    }
    positions
}

/// Returns an entry for each table and view that the definition `created` names, and for each of their
/// columns that it may name. SQLite creates a trigger, view or foreign key without them, and takes a
/// quoted name in an index for a string.
fn list_named_columns(session: &Session, catalog: &Catalog, created: &[String]) -> Result<Catalog> {
    let tokens = Vec::from_iter(tokenize(&created[2]));
    let words = Vec::from_iter(tokens.iter().map(|it| unquote_token(it.text).to_ascii_lowercase()));
    let own_table = (created[0] != "table").then(|| (created[3].to_ascii_lowercase(), &words[..]));
    let describe_position = |index: usize| {
        let rest = &words[index + 1..];
        let length = rest.iter().position(|word| word == ")").filter(|_| rest[0] == "(");
        (
            words[index].clone(),
            if created[0] == "table" { &rest[..length.unwrap_or(0)] } else { &words },
        )
    };
    let mut entries = Catalog::new();
    for (table, names) in
        find_table_positions(&tokens).into_iter().map(describe_position).chain(own_table)
    {
        let is_table = |it: &&Vec<String>| {
            ["table", "view"].contains(&&*it[0]) && it[1].eq_ignore_ascii_case(&table)
        };
        let Some(entry) = catalog
            .iter()
            .find(is_table)
            .filter(|entry| entry[1] != created[1] || entry[0] != created[0])
        else {
            continue;
        };
        entries.insert(vec!["table".into(), table.clone(), String::new(), table.clone()]);
        if entry[2].starts_with("CREATE VIRTUAL") {
            continue;
        }
        let sql =
            format!("SELECT lower(name) FROM pragma_table_xinfo({}, 'main')", Value::from(&*table));
        let rows = match session.run_unauthorized(|handle| handle.query_rows(&sql)) {
            // The view cannot be compiled.
            Err(error) if error.kind == ErrorKind::SqlError => Vec::new(),
            rows => rows?,
        };
        for name in rows.concat() {
            if let Value::Text(name) = name
                && names.contains(&name)
            {
                entries.insert(vec!["column".into(), name, String::new(), table.clone()]);
            }
        }
    }
    Ok(entries)
}

/// Digests all rows of those of `names` that are tables in `catalog`.
fn digest_tables(
    session: &mut Session,
    step: &Step<'_>,
    catalog: &Catalog,
    names: &BTreeSet<String>,
    is_ordered: bool,
) -> Result<Vec<TableExpectation>> {
    let digest_columns = |session: &mut Session, table: &str, columns: &str| {
        let sql = format!("SELECT {columns} FROM main.{}", quote_identifier(table));
        let prepared = session.prepare_statement(&sql)?;
        let mut digest = ResultDigest::new(&prepared.column_tags, None, is_ordered, true);
        session.digest_rows(&prepared, &[], &mut digest)?;
        Result::<_>::Ok(create_expectation(table, digest, &prepared.compiled.columns))
    };
    let tables = catalog.iter().filter(|entry| entry[0] == "table").map(|entry| &entry[1]);
    let mut expectations = Vec::new();
    for table in tables.filter(|name| names.contains(*name)) {
        match digest_columns(session, table, "*") {
            // A generated column fails, or a virtual table cannot be scanned. It can still be dropped.
            Err(error) if error.kind == ErrorKind::SqlError => {
                if !step.uses_version2_rules() {
                    for (name, columns) in list_stored_columns(session, table)? {
                        expectations.push(digest_columns(session, &name, &columns)?);
                    }
                }
            }
            result => expectations.push(result?),
        }
    }
    Ok(expectations)
}

/// Returns `table` or else its shadow tables, each with the list of its stored columns in SQL.
fn list_stored_columns(session: &Session, table: &str) -> Result<Vec<(String, String)>> {
    let name = Value::from(table);
    let sql = format!(
        r#"SELECT list.name, group_concat(printf('"%w"', info.name) ORDER BY info.cid)
        FROM pragma_table_list list CROSS JOIN pragma_table_info(list.name) info
        WHERE list.schema = 'main' AND (list.type = 'table' AND list.name = {name}
            OR list.type = 'shadow' AND rtrim(list.name, 'abcdefghijklmnopqrstuvwxyz') = {name} || '_')
        GROUP BY 1"#
    );
    let convert_row = |row: &Vec<Value>| match &row[..] {
        [Value::Text(name), Value::Text(columns)] => Some((name.clone(), columns.clone())),
        _ => None,
    };
    Ok(session.handle.query_rows(&sql)?.iter().filter_map(convert_row).collect())
}

fn create_expectation(table: &str, rows: ResultDigest, columns: &[String]) -> TableExpectation {
    let result = rows.into_expectation(columns);
    TableExpectation {
        table: table.to_owned(),
        digest: result.digest,
        sample: result.sample,
        ..TableExpectation::default()
    }
}
