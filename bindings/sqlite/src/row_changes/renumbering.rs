//! Gives the rows of refused COMMITs free rowids, where other devices or queued writes have taken theirs.
//!
//! Only a rowid that SQLite chose is changed. Every declared foreign key follows it, in the refused
//! COMMIT and in the later ones. The extension cannot tell whether an equal number in another column
//! means that row, so such a number stops the renumbering unless it is forced.
//!
//! A changed statement loses its expectation only if no other device has changed the values that it
//! overwrites. Otherwise it fails, and the conflict is listed from its renumbered row changes.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_client::{Replica, Script, Statement, Value};
use lazypage_core::script::{Expectation, RowChange, RowChangeKind, tokens::tokenize};
use lazypage_core::{Result, bail};

use super::foreign_keys::{ForeignKey, read_foreign_keys};
use super::read_table;
use super::rowids::{COUNTER_GUARD_SQL, read_counter, read_last_rowid};
use super::slots::{Slot, list_slots};
use super::table::{ASSIGNED_ROWID_MARK, Table, quote_name};

/// A table's name in lowercase, and a rowid.
type Row = (String, i64);

/// One renumbering of the writes of a conflict.
pub struct Renumbering<'a> {
    replica: &'a Replica,
    is_forced: bool,
    foreign_keys: Vec<ForeignKey>,
    /// By name in lowercase.
    tables: BTreeMap<String, Table>,
    /// The rows that the writes so far have deleted or inserted. No other device has taken these.
    own_rows: BTreeSet<Row>,
    /// The rows that the statements so far have inserted, by their old rowids.
    inserted_rows: BTreeSet<Row>,
    /// The table, key and column of each value that the statements so far have written.
    written_cells: BTreeSet<String>,
    /// By table: the highest rowid that the writes insert, or that has been given out.
    last_rowids: BTreeMap<String, i64>,
    /// The new rowid of each row that has been renumbered.
    pub new_rowids: BTreeMap<Row, i64>,
}

/// Returns the slots of each statement, or `None` unless `script` was derived from a COMMIT.
fn parse_derived_script(script: &Script) -> Option<Vec<Vec<Slot>>> {
    script.is_derived().then(|| script.statements.iter().map(|it| list_slots(&it.sql)).collect())
}

fn get_integer(statement: &Statement, slot: &Slot) -> Option<i64> {
    convert_to_integer(statement.parameters.get(slot.parameter_index)?)
}

fn format_cell(change: &RowChange, column: &str) -> String {
    format!("{:?}", (&change.table, &change.key, column))
}

fn convert_to_integer(value: &Value) -> Option<i64> {
    match value {
        Value::Integer(integer) => Some(*integer),
        // A column without INTEGER affinity stores the rowid of its parent in another form.
        Value::Text(text) => text.parse().ok().filter(|it: &i64| it.to_string() == *text),
        Value::Real(real) => Some(*real as i64).filter(|it| *it as f64 == *real),
        _ => None,
    }
}

impl<'a> Renumbering<'a> {
    pub fn new(replica: &'a Replica, is_forced: bool) -> Self {
        let (foreign_keys, tables, own_rows, last_rowids, new_rowids) = Default::default();
        let (inserted_rows, written_cells) = Default::default();
        Self {
            replica,
            is_forced,
            foreign_keys,
            tables,
            own_rows,
            inserted_rows,
            written_cells,
            last_rowids,
            new_rowids,
        }
    }

    /// Changes nothing unless the first of `scripts`, the refused one, inserts a taken rowid.
    pub fn rewrite_scripts(&mut self, scripts: &mut [Script]) -> Result<()> {
        let all_slots: Vec<_> = scripts.iter().map(parse_derived_script).collect();
        if all_slots.first().is_none_or(Option::is_none) {
            return Ok(());
        }
        self.foreign_keys = read_foreign_keys(self.replica)?;
        for (script, slots) in scripts.iter().zip(&all_slots) {
            for (statement, slots) in script.statements.iter().zip(slots.iter().flatten()) {
                if let Some((table, rowid)) = self.find_row(statement, slots)? {
                    let last_rowid = self.last_rowids.entry(table).or_default();
                    *last_rowid = rowid.max(*last_rowid);
                }
            }
        }
        for (script, slots) in scripts.iter_mut().zip(all_slots) {
            let Some(slots) = slots else {
                self.check_other_script(script)?;
                continue;
            };
            let mut guards = script.statements.iter_mut().filter(|it| it.sql == COUNTER_GUARD_SQL);
            guards.try_for_each(|guard| self.update_counter_guard(guard))?;
            let mut has_replaced_row = false;
            for (statement, slots) in script.statements.iter_mut().zip(&slots) {
                has_replaced_row |= self.handle_taken_rowid(statement, slots)?;
            }
            if self.new_rowids.is_empty() && !has_replaced_row {
                return Ok(());
            }
            let mut remaining_changes = &mut script.write_set.row_changes[..];
            for (index, (statement, slots)) in script.statements.iter_mut().zip(&slots).enumerate()
            {
                let count =
                    remaining_changes.partition_point(|it| it.statement_index as usize == index);
                let changes = remaining_changes.split_off_mut(..count).unwrap_or_default();
                self.rewrite_statement(statement, slots, changes)?;
            }
        }
        Ok(())
    }

    fn is_rowid(&mut self, table: &str, column: &str) -> Result<bool> {
        let key = table.to_ascii_lowercase();
        if !self.tables.contains_key(&key) {
            self.tables.insert(key.clone(), read_table(self.replica, table)?);
        }
        Ok(self.tables[&key].get_rowid_name().is_some_and(|it| it.eq_ignore_ascii_case(column)))
    }

    /// Returns the row that `statement` names by its rowid.
    fn find_row(&mut self, statement: &Statement, slots: &[Slot]) -> Result<Option<Row>> {
        for slot in slots.iter().filter(|_| !statement.sql.starts_with("SELECT")) {
            if self.is_rowid(&slot.table, &slot.column)? {
                return Ok(
                    get_integer(statement, slot).map(|it| (slot.table.to_ascii_lowercase(), it))
                );
            }
        }
        Ok(None)
    }

    /// Follows the foreign keys of `column`. Returns the table at their end, if they end at its rowid.
    fn find_rowid_table(&mut self, table: &str, column: &str) -> Result<Option<String>> {
        let (mut table, mut column) = (table.to_owned(), column.to_owned());
        // The bound ends a cycle of foreign keys.
        for _ in 0..self.foreign_keys.len() {
            let mut keys = self.foreign_keys.iter();
            let Some(parent) = keys.find_map(|key| key.find_parent(&table, &column)) else { break };
            (table, column) = parent;
        }
        Ok(self.is_rowid(&table, &column)?.then(|| table.to_ascii_lowercase()))
    }

    /// Returns whether a row has `rowid`, or if it `is_assigned`, whether AUTOINCREMENT has passed it.
    fn is_taken(&self, table: &Table, rowid: i64, is_assigned: bool) -> Result<bool> {
        let rowid_name = quote_name(table.get_rowid_name().unwrap_or_default());
        let sql = format!("SELECT 1 FROM {} WHERE {rowid_name} = {rowid}", quote_name(&table.name));
        Ok(!self.replica.query(&sql, &[])?.rows.rows.is_empty()
            || (is_assigned && read_counter(self.replica, &table.name)? >= Some(rowid)))
    }

    /// Raises the limit of a [`COUNTER_GUARD_SQL`] to the counter after the rowids so far.
    fn update_counter_guard(&self, guard: &mut Statement) -> Result<()> {
        if let [Value::Text(name), Value::Integer(limit)] = &mut guard.parameters[..] {
            let given = self.new_rowids.iter().filter(|(row, _)| row.0.eq_ignore_ascii_case(name));
            let counter = read_counter(self.replica, name)?;
            *limit = given.map(|(_, rowid)| *rowid).chain(counter).fold(*limit, i64::max);
        }
        Ok(())
    }

    /// Chooses a new rowid if `statement` inserts a taken one that SQLite chose. Force makes it
    /// replace the row whose rowid the application chose too, and then the result is `true`.
    fn handle_taken_rowid(&mut self, statement: &mut Statement, slots: &[Slot]) -> Result<bool> {
        let Some(row) = self.find_row(statement, slots)? else { return Ok(false) };
        let is_insert = statement.sql.starts_with("INSERT");
        let is_first_use =
            (is_insert || statement.sql.starts_with("DELETE")) && self.own_rows.insert(row.clone());
        let (table, rowid) = (&self.tables[&row.0], row.1);
        let is_assigned = statement.sql.ends_with(ASSIGNED_ROWID_MARK);
        if !(is_insert && is_first_use && self.is_taken(table, rowid, is_assigned)?) {
            return Ok(false);
        }
        let is_own_key = self.foreign_keys.iter().all(|key| {
            key.find_parent(&table.name, table.get_rowid_name().unwrap_or_default()).is_none()
        });
        if is_own_key && is_assigned {
            let last_rowid = self.last_rowids.entry(row.0.clone()).or_default();
            let highest = read_last_rowid(self.replica, table)?.max(*last_rowid);
            let Some(new_rowid) = highest.checked_add(1) else {
                bail!(LimitExceeded, "{:?} has no rowid above {highest}", table.name);
            };
            *last_rowid = new_rowid;
            self.new_rowids.insert(row, new_rowid);
            return Ok(false);
        }
        if self.is_forced {
            statement.sql = statement.sql.replacen("OR ABORT", "OR REPLACE", 1);
            statement.expect = None;
        }
        Ok(self.is_forced)
    }

    /// Replaces `value` of `column` if it names a renumbered row, and returns whether it does.
    fn renumber_value(&mut self, table: &str, column: &str, value: &mut Value) -> Result<bool> {
        let Some(integer) = convert_to_integer(value) else { return Ok(false) };
        let Some(table) = self.find_rowid_table(table, column)? else { return Ok(false) };
        let Some(&rowid) = self.new_rowids.get(&(table, integer)) else { return Ok(false) };
        *value = match value {
            Value::Text(_) => rowid.to_string().into(),
            Value::Real(_) => Value::Real(rowid as f64),
            _ => rowid.into(),
        };
        Ok(true)
    }

    /// Fails if `statement` stores a number that may mean a renumbered row, without a foreign key.
    /// Returns whether it stores the rowid of a row that these writes have not inserted.
    fn check_stored_numbers(&mut self, statement: &Statement, slots: &[Slot]) -> Result<bool> {
        let (own_row, mut names_other_row) = (self.find_row(statement, slots)?, false);
        for slot in slots.iter().filter(|slot| slot.is_stored) {
            let Some(integer) = get_integer(statement, slot) else { continue };
            let location = format!("column {:?} of {:?}", slot.column, slot.table);
            match self.find_rowid_table(&slot.table, &slot.column)?.map(|table| (table, integer)) {
                None => {
                    self.check_number(integer, &location, |row| Some(row) == own_row.as_ref())?
                }
                // A table may share its rowids with another, unless a foreign key says how they relate.
                Some(named) if Some(&named) == own_row.as_ref() => {
                    self.check_number(integer, &location, |row| {
                        self.tables[&named.0].rowid_name.is_some()
                            || self.tables[&row.0].rowid_name.is_some()
                            || self.new_rowids.get(row) == self.new_rowids.get(&named)
                            || self
                                .foreign_keys
                                .iter()
                                .any(|it| it.connects_tables(&named.0, &row.0))
                    })?;
                }
                Some(named) => names_other_row |= !self.own_rows.contains(&named),
            }
        }
        Ok(names_other_row)
    }

    /// Returns whether the values that `change` overwrites are this device's, or are as it saw them.
    fn has_unchanged_base(&self, change: &RowChange) -> Result<bool> {
        let is_foreign = |name: &str| !self.written_cells.contains(&format_cell(change, name));
        let columns = change.columns.iter().filter(|(name, ..)| is_foreign(name));
        let (names, old_values): (Vec<_>, Vec<_>) =
            columns.map(|(name, old, _)| (quote_name(name), old.clone())).unzip();
        if change.kind == RowChangeKind::Insert || names.is_empty() {
            return Ok(true);
        }
        let (terms, key): (Vec<_>, Vec<_>) =
            change.key.iter().map(|(name, it)| (quote_name(name) + " IS ?", it.clone())).unzip();
        let (names, table, condition) =
            (names.join(", "), quote_name(&change.table), terms.join(" AND "));
        let sql = format!("SELECT {names} FROM {table} WHERE {condition}");
        Ok(self.replica.query(&sql, &key)?.rows.rows == [old_values])
    }

    /// Puts the new rowids into `statement`, and into the `changes` that it was recorded with.
    fn rewrite_statement(
        &mut self,
        statement: &mut Statement,
        slots: &[Slot],
        changes: &mut [RowChange],
    ) -> Result<()> {
        let names_other_row = self.check_stored_numbers(statement, slots)?;
        let row = self.find_row(statement, slots)?;
        let [is_insert, is_query] =
            ["INSERT", "SELECT"].map(|verb| statement.sql.starts_with(verb));
        let is_own_row =
            is_insert || row.as_ref().is_some_and(|it| self.inserted_rows.contains(it));
        self.inserted_rows.extend(row.filter(|_| is_insert));
        // Without `changes`, it is not known whether the row has an old number.
        let mut is_changed = is_own_row && !is_insert && changes.is_empty();
        for slot in slots {
            if let Some(value) = statement.parameters.get_mut(slot.parameter_index) {
                is_changed |= self.renumber_value(&slot.table, &slot.column, value)?;
            }
        }
        for RowChange { table, key, columns, .. } in changes.iter_mut() {
            let values =
                columns.iter_mut().flat_map(|(name, old, new)| [(&*name, old), (&*name, new)]);
            for (name, value) in values.chain(key.iter_mut().map(|(name, value)| (&*name, value))) {
                is_changed |= self.renumber_value(table, name, value)?;
            }
        }
        let mut is_recordable = is_changed && (is_own_row || is_query || !changes.is_empty());
        for change in changes {
            is_recordable = is_recordable && (is_own_row || self.has_unchanged_base(change)?);
            self.written_cells.extend(change.columns.iter().map(|it| format_cell(change, &it.0)));
        }
        if !is_recordable {
            return Ok(());
        }
        // Its parent may be another row by now.
        let keep_parents = |old| Expectation { tables: Vec::new(), is_partial: true, ..old };
        statement.expect = statement.expect.take().filter(|_| names_other_row).map(keep_parents);
        // A `bind` without a row is a conflict, so a change to a row that is gone is not dropped.
        if statement.bind.is_empty() && statement.expect.is_none() && !is_insert && !is_query {
            statement.sql += " RETURNING 1";
            statement.bind.push("has_changed_row".into());
        }
        Ok(())
    }

    /// Fails if a write that was queued as SQL contains one of the old rowids.
    fn check_other_script(&self, script: &Script) -> Result<()> {
        let tokens = script.statements.iter().flat_map(|statement| tokenize(&statement.sql));
        let parameters = script.iterate_parameters().filter_map(|value| match value {
            Value::Integer(integer) => Some(*integer),
            _ => None,
        });
        let inherited = script.statements.iter().any(|it| it.sql.contains("last_insert_rowid"));
        let inherited = inherited.then_some(script.settings.counters.last_insert_rowid);
        let literals = tokens.filter_map(|token| token.text.parse().ok());
        let mut integers = literals.chain(parameters).chain(inherited);
        integers.try_for_each(|integer| self.check_number(integer, "a later script", |_| false))
    }

    /// Fails if `integer` may mean a renumbered row for which `is_unrelated` is false.
    fn check_number(
        &self,
        integer: i64,
        location: &str,
        is_unrelated: impl Fn(&Row) -> bool,
    ) -> Result<()> {
        let mut rows = self.tables.keys().map(|table| (table.clone(), integer));
        let row = rows.find(|row| self.new_rowids.contains_key(row) && !is_unrelated(row));
        if let Some((table, _)) = row.filter(|_| !self.is_forced) {
            bail!(
                InvalidArgument,
                "another device has taken the rowid {integer} of {table:?}, and {location} has \
                 that number without a foreign key; force the write to give the row a new rowid \
                 and keep that number"
            );
        }
        Ok(())
    }
}
