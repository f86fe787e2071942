//! Gives the rows of refused COMMITs free rowids, where other devices or queued writes have taken theirs.
//!
//! Only a rowid that SQLite chose is changed. Every declared foreign key follows it, in the refused
//! COMMIT and in the later ones. The extension cannot tell whether an equal number in another column
//! means that row, so such a number stops the renumbering unless it is forced.
//!
//! A changed statement loses its expectation only if no other device has changed the values that it
//! overwrites. Otherwise it fails, and the conflict is listed from its renumbered row changes.

mod reads;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use lazypage_client::{Replica, Script, Statement, Value};
use lazypage_core::script::{DerivedKind, Expectation, RowChange, RowChangeKind, TokenQuery};
use lazypage_core::{Result, bail};
use lazypage_sqlite_format::quote_identifier;

use super::foreign_keys::{ForeignKey, read_foreign_keys};
use super::numbers::{convert_to_integer, list_integers, list_literal_integers};
use super::read_table;
use super::rowids::{COUNTER_GUARD_SQL, read_counter, read_last_rowid};
use super::slots::{Slot, list_slots};
use super::table::Table;
use crate::words::{has_keyword, split_before};

/// A table's name in lowercase, and a rowid.
type Row = (String, i64);

/// One renumbering of the writes of a conflict.
pub struct Renumbering<'a> {
    replica: &'a Replica,
    is_forced: bool,
    foreign_keys: Arc<Vec<ForeignKey>>,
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

fn is_application_query(statement: &Statement) -> bool {
    statement.get_derivation().kind == DerivedKind::ApplicationQuery
}

fn get_queued_sequences(script: &Script) -> Option<Range<u64>> {
    script.derivation.as_ref()?.queued_sequences.clone()
}

/// Returns the slots of each statement, or `None` unless `script` was derived from a COMMIT.
fn parse_derived_script(script: &Script) -> Option<Vec<Vec<Slot>>> {
    let parse_statement =
        |it: &Statement| if is_application_query(it) { Vec::new() } else { list_slots(&it.sql) };
    script.is_derived().then(|| script.statements.iter().map(parse_statement).collect())
}

fn get_integer(statement: &Statement, slot: &Slot) -> Option<i64> {
    convert_to_integer(statement.parameters.get(slot.parameter_index)?)
}

fn format_cell(change: &RowChange, column: &str) -> String {
    format!("{:?}", (&change.table, &change.key, column))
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
        let mut row_checks = Vec::new();
        let (first_sequences, mut has_seen_first) = (get_queued_sequences(&scripts[0]), true);
        for (index, (script, slots)) in scripts.iter_mut().zip(all_slots).enumerate() {
            let Some(slots) = slots else {
                self.check_other_script(script)?;
                continue;
            };
            // A COMMIT after the refusal has seen the other device's rows under these rowids.
            has_seen_first &= index == 0
                || get_queued_sequences(script).is_none_or(|sequences| {
                    first_sequences
                        .as_ref()
                        .map_or(!sequences.is_empty(), |first| sequences.contains(&first.end))
                });
            if !has_seen_first {
                continue;
            }
            let mut guards = script.statements.iter_mut().filter(|it| it.sql == COUNTER_GUARD_SQL);
            guards.try_for_each(|guard| self.update_counter_guard(guard))?;
            let mut has_replaced_row = false;
            for (statement, slots) in script.statements.iter_mut().zip(&slots) {
                has_replaced_row |= self.handle_taken_rowid(statement, slots)?;
            }
            if self.new_rowids.is_empty() && !has_replaced_row {
                return Ok(());
            }
            self.remove_own_reads(script)?;
            let mut remaining_changes = &mut script.write_set.row_changes[..];
            for (index, (statement, slots)) in script.statements.iter_mut().zip(&slots).enumerate()
            {
                let count =
                    remaining_changes.partition_point(|it| it.statement_index as usize == index);
                let changes = remaining_changes.split_off_mut(..count).unwrap_or_default();
                row_checks.extend(self.rewrite_statement(statement, slots, changes)?);
            }
        }
        for query in row_checks {
            scripts[0].based_on.get_or_insert_default().queries.push(query);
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

    /// Returns the row that `statement` deletes by a primary key that is not its rowid.
    fn find_hidden_rowid(&self, statement: &Statement, slots: &[Slot]) -> Result<Option<Row>> {
        let key = slots.first().map(|slot| slot.table.to_ascii_lowercase()).unwrap_or_default();
        let rowid_name = self.tables.get(&key).and_then(|table| table.rowid_name);
        let Some((name, clauses)) = rowid_name.zip(statement.sql.strip_prefix("DELETE")) else {
            return Ok(None);
        };
        let sql = format!("SELECT {name}{}", split_before(clauses, &["returning"]).0);
        let rows = self.replica.query(&sql, &statement.parameters)?.rows.rows.concat();
        Ok(rows.first().and_then(convert_to_integer).map(|rowid| (key, rowid)))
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
        let rowid_name = quote_identifier(table.get_rowid_name().unwrap_or_default());
        let sql =
            format!("SELECT 1 FROM {} WHERE {rowid_name} = {rowid}", quote_identifier(&table.name));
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
        let Some(row) = self.find_row(statement, slots)? else {
            self.own_rows.extend(self.find_hidden_rowid(statement, slots)?);
            return Ok(false);
        };
        let is_insert = statement.sql.starts_with("INSERT");
        let is_first_use =
            (is_insert || statement.sql.starts_with("DELETE")) && self.own_rows.insert(row.clone());
        let (table, rowid) = (&self.tables[&row.0], row.1);
        let is_assigned = statement.get_derivation().kind == DerivedKind::AssignedRowid;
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
            let location = format!("column {:?} of {:?}", slot.column, slot.table);
            let Some(integer) = get_integer(statement, slot) else {
                let value = statement.parameters.get(slot.parameter_index);
                for integer in value.into_iter().flat_map(list_integers) {
                    self.check_number(integer, &location, |row| {
                        Some(row) == own_row.as_ref() || self.tables[&row.0].rowid_name.is_some()
                    })?;
                }
                continue;
            };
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
            columns.map(|(name, old, _)| (quote_identifier(name), old.clone())).unzip();
        if change.kind == RowChangeKind::Insert || names.is_empty() {
            return Ok(true);
        }
        let (terms, key): (Vec<_>, Vec<_>) = change
            .key
            .iter()
            .map(|(name, it)| (quote_identifier(name) + " IS ?", it.clone()))
            .unzip();
        let (names, table, condition) =
            (names.join(", "), quote_identifier(&change.table), terms.join(" AND "));
        let sql = format!("SELECT {names} FROM {table} WHERE {condition}");
        Ok(self.replica.query(&sql, &key)?.rows.rows == [old_values])
    }

    /// Puts the new rowids into `statement`, and into the `changes` that it was recorded with.
    /// Returns the queries that its script must be based on.
    fn rewrite_statement(
        &mut self,
        statement: &mut Statement,
        slots: &[Slot],
        changes: &mut [RowChange],
    ) -> Result<Vec<TokenQuery>> {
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
        let mut queries = Vec::new();
        for change in changes {
            is_recordable = is_recordable && (is_own_row || self.has_unchanged_base(change)?);
            if is_recordable && !is_own_row && !self.is_forced {
                queries.extend(self.build_row_check(statement, change)?);
            }
            self.written_cells.extend(change.columns.iter().map(|it| format_cell(change, &it.0)));
        }
        if !is_recordable {
            return Ok(queries);
        }
        // Its parent may be another row by now.
        let keep_parents = |old| Expectation { tables: Vec::new(), is_partial: true, ..old };
        statement.expect = statement.expect.take().filter(|_| names_other_row).map(keep_parents);
        // A `bind` without a row is a conflict, so a change to a row that is gone is not dropped.
        if statement.bind.is_empty() && statement.expect.is_none() && !is_insert && !is_query {
            statement.sql += " RETURNING 1";
            statement.bind.push("has_changed_row".into());
        }
        Ok(queries)
    }

    /// Fails if a write that was queued as SQL contains one of the old rowids.
    fn check_other_script(&self, script: &Script) -> Result<()> {
        let parameters = script.iterate_parameters().flat_map(list_integers);
        let inherited =
            script.statements.iter().any(|it| has_keyword(&it.sql, &["last_insert_rowid"]));
        let inherited = inherited.then_some(script.settings.counters.last_insert_rowid);
        let literals = script.statements.iter().flat_map(|it| list_literal_integers(&it.sql));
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
