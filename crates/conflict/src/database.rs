//! The SQL that a rebase needs from its driver.

use std::{collections::BTreeMap, rc::Rc};

use lazypage_core::{
    Error, ErrorKind, Result, TransactionId,
    script::{ResultExpectation, Rows, Script, Statement, Value},
};
use lazypage_replica::{TriggerAssignments, WriteMode};

use super::RowConflict;

/// Which state of a [`ScratchDatabase`] a query reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layer {
    /// The replica's view, as the application's reads see it.
    Current,
    /// That view with the writes that have been applied to the scratch copy.
    Rebased,
}

/// The table and the column that a result column is read from. An expression has none.
pub type ColumnOrigin = Option<(String, String)>;

/// A private copy of the replica's view. Nothing that runs on it is stored or sent.
pub trait ScratchDatabase {
    /// Returns the whole script of the entry `id`.
    fn load_script(&mut self, id: TransactionId) -> Result<Script>;

    /// Runs the one query of `script`. Returns its rows, and its expectation if it can have one.
    fn run_query(
        &mut self,
        script: Script,
        layer: Layer,
    ) -> Result<(Rows, Option<ResultExpectation>)>;

    /// Returns the origin of each result column of `sql`.
    fn list_column_origins(&mut self, sql: &str) -> Result<Vec<ColumnOrigin>>;

    /// Returns the tables under which a recording lists the changes of the full-text indexes with
    /// external content.
    fn list_external_index_tables(&mut self) -> Result<Vec<String>>;

    /// Runs `script` on [`Layer::Rebased`], and returns its recording. It fails with `NotResident`
    /// unless that covers every table.
    fn record_write(&mut self, script: Script, mode: WriteMode) -> Result<Script>;

    /// Applies the changes of the last [`Self::record_write`] to [`Layer::Rebased`].
    fn apply_last_write(&mut self) -> Result<()>;

    /// Makes [`Layer::Rebased`] equal to [`Layer::Current`].
    fn discard_writes(&mut self) -> Result<()>;
}

/// Returns whether `error` is caused by a script and the data, and not by the device or the network.
pub(super) fn is_script_failure(error: &Error) -> bool {
    use ErrorKind::*;
    matches!(error.kind, SqlError | Conflict | LimitExceeded | InvalidArgument | Unsupported)
}

/// A [`ScratchDatabase`], and the keys of its tables.
pub(super) struct Scratch<'a> {
    pub database: &'a mut dyn ScratchDatabase,
    key_columns: BTreeMap<String, Vec<String>>,
    /// By table: the name and then the collation of each column of its primary key's index.
    key_collations: BTreeMap<String, Vec<String>>,
    triggers: Option<Rc<TriggerAssignments>>,
}

impl<'a> Scratch<'a> {
    pub fn new(database: &'a mut dyn ScratchDatabase) -> Self {
        Self {
            database,
            key_columns: BTreeMap::new(),
            key_collations: BTreeMap::new(),
            triggers: None,
        }
    }

    pub fn query_rows(
        &mut self,
        sql: String,
        parameters: Vec<Value>,
        layer: Layer,
    ) -> Result<Vec<Vec<Value>>> {
        let statements = vec![Statement { parameters, ..Statement::new(sql) }];
        let script = Script { statements, ..Script::default() };
        Ok(self.database.run_query(script, layer)?.0.rows)
    }

    /// Returns the columns of the primary key of `table`, in the table's order.
    pub fn list_key_columns(&mut self, table: &str) -> Result<Vec<String>> {
        if let Some(names) = self.key_columns.get(table) {
            return Ok(names.clone());
        }
        let names =
            self.query_names("SELECT name FROM pragma_table_info(?) WHERE pk ORDER BY cid", table)?;
        Ok(self.key_columns.entry(table.to_owned()).or_insert(names).clone())
    }

    /// Returns the condition that the columns of `key` have the next parameters. A key is unique only
    /// under the collations of its index, which may not be those of its columns.
    pub fn format_key_condition(&mut self, table: &str, key: &[(String, Value)]) -> Result<String> {
        const SQL: &str = "SELECT info.name, coll FROM pragma_index_list(?) AS list, \
                           pragma_index_xinfo(list.name) AS info WHERE origin = 'pk' AND key";
        if !self.key_collations.contains_key(table) {
            let collations = self.query_names(SQL, table)?;
            self.key_collations.insert(table.to_owned(), collations);
        }
        let format_term = |(name, _): &(String, Value)| {
            let pair = self.key_collations[table].chunks_exact(2).find(|pair| pair[0] == *name);
            let collation = pair.map(|pair| format!(" COLLATE {}", quote_identifier(&pair[1])));
            format!("{} = ?{}", quote_identifier(name), collation.unwrap_or_default())
        };
        Ok(key.iter().map(format_term).collect::<Vec<_>>().join(" AND "))
    }

    /// Returns the statement that stores `values`, by column name, in `row`.
    pub fn build_update<'n>(
        &mut self,
        RowConflict { table, key, .. }: &RowConflict,
        values: impl IntoIterator<Item = (&'n str, Value)>,
    ) -> Result<Statement> {
        let (assignments, mut parameters): (Vec<_>, Vec<_>) = values
            .into_iter()
            .map(|(name, value)| (quote_identifier(name) + " = ?", value))
            .unzip();
        parameters.extend(key.iter().map(|(_, value)| value.clone()));
        let (assignments, condition) =
            (assignments.join(", "), self.format_key_condition(table, key)?);
        let sql = format!("UPDATE {} SET {assignments} WHERE {condition}", quote_identifier(table));
        Ok(Statement { parameters, ..Statement::new(sql) })
    }

    /// Returns what the triggers of [`Layer::Current`] store.
    pub fn load_triggers(&mut self) -> Result<Rc<TriggerAssignments>> {
        const SQL: &str =
            "SELECT type, tbl_name, sql FROM sqlite_schema WHERE type IN ('trigger', 'view')";
        if let Some(triggers) = &self.triggers {
            return Ok(triggers.clone());
        }
        let mut triggers = TriggerAssignments::default();
        for row in self.query_rows(SQL.to_owned(), Vec::new(), Layer::Current)? {
            match &row[..] {
                [Value::Text(kind), Value::Text(name), _] if kind == "view" => {
                    triggers.add_view(name)
                }
                [_, Value::Text(table), Value::Text(sql)] => {
                    triggers.add_trigger(table, sql);
                    match self.list_columns(table) {
                        // It is a view that cannot be compiled, so no write fires its trigger.
                        Err(error) if error.kind == ErrorKind::SqlError => {}
                        names => triggers.set_columns(table, names?),
                    }
                }
                _ => {}
            }
        }
        Ok(self.triggers.insert(Rc::new(triggers)).clone())
    }

    /// Applies the last recorded write, which may change the schema.
    pub fn apply_last_write(&mut self) -> Result<()> {
        (self.key_columns, self.key_collations) = Default::default();
        self.database.apply_last_write()
    }

    /// Returns the columns of `table`, or none if it does not exist.
    pub fn list_columns(&mut self, table: &str) -> Result<Vec<String>> {
        self.query_names("SELECT name FROM pragma_table_info(?)", table)
    }

    /// Returns the columns of `table` that belong to a foreign key.
    pub fn list_referencing_columns(&mut self, table: &str) -> Result<Vec<String>> {
        self.query_names("SELECT `from` FROM pragma_foreign_key_list(?)", table)
    }

    /// Returns the columns of `table` that have a default and REAL affinity.
    pub fn list_real_columns(&mut self, table: &str) -> Result<Vec<String>> {
        const SQL: &str = "SELECT name FROM (SELECT *, upper(type) AS t FROM pragma_table_info(?)) \
            WHERE dflt_value NOT NULL AND (instr(t, 'REAL') OR instr(t, 'FLOA') OR instr(t, 'DOUB')) \
            AND NOT (instr(t, 'INT') OR instr(t, 'CHAR') OR t GLOB '*[BC]LOB*' OR instr(t, 'TEXT'))";
        self.query_names(SQL, table)
    }

    fn query_names(&mut self, sql: &str, table: &str) -> Result<Vec<String>> {
        let rows = self.query_rows(sql.to_owned(), vec![table.into()], Layer::Rebased)?;
        let get_name = |value| if let Value::Text(name) = value { Some(name) } else { None };
        Ok(rows.into_iter().flatten().filter_map(get_name).collect())
    }
}

pub(super) fn quote_identifier(name: &str) -> String {
    // Unlike a double-quoted name, this one is an error if the column has been dropped.
    format!("`{}`", name.replace('`', "``"))
}

/// Returns the key of `row`, whose columns are `names`, if it has all of `key_columns`.
pub(super) fn extract_key(
    key_columns: &[String],
    names: &[String],
    row: &[Value],
) -> Option<Vec<(String, Value)>> {
    let extract_value = |name: &String| {
        let value = row.get(names.iter().position(|other| other == name)?)?;
        (*value != Value::Null).then(|| (name.clone(), value.clone()))
    };
    key_columns.iter().map(extract_value).collect::<Option<Vec<_>>>().filter(|it| !it.is_empty())
}
