//! Gives the rows of refused COMMITs free rowids, where other devices have taken theirs.
//!
//! Only a rowid that SQLite chose is changed. Every declared foreign key follows it, in the refused
//! COMMIT and in the later ones. The extension cannot tell whether an equal number in another column
//! means that row, so such a number stops the renumbering unless it is forced.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_client::{ReadOptions, Replica, Script, Statement, Value, parse_script};
use lazypage_core::script::{Setting, tokens::tokenize};
use lazypage_core::{Result, bail};

use super::foreign_keys::{ForeignKey, read_foreign_keys};
use super::slots::{Slot, list_slots};
use super::table::{ASSIGNED_ROWID_MARK, Table, quote_name};
use super::{read_last_rowid, read_table};

const CONFIRMED: ReadOptions = ReadOptions { confirmed_only: true };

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
    /// By table: the highest rowid that the writes insert, or that has been given out.
    last_rowids: BTreeMap<String, i64>,
    /// The new rowid of each row that has been renumbered.
    pub new_rowids: BTreeMap<Row, i64>,
}

/// Returns the slots of each statement, or `None` unless `script` was derived from a COMMIT.
fn parse_derived_script(script: &Script) -> Option<Vec<Vec<Slot>>> {
    let is_derived = !script.settings.get(Setting::Triggers);
    is_derived.then(|| script.statements.iter().map(|it| list_slots(&it.sql)).collect())
}

fn get_integer(statement: &Statement, slot: &Slot) -> Option<i64> {
    match statement.parameters.get(slot.parameter_index)? {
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
        Self { replica, is_forced, foreign_keys, tables, own_rows, last_rowids, new_rowids }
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
            let mut has_replaced_row = false;
            for (statement, slots) in script.statements.iter_mut().zip(&slots) {
                has_replaced_row |= self.handle_taken_rowid(statement, slots)?;
            }
            if self.new_rowids.is_empty() && !has_replaced_row {
                return Ok(());
            }
            let mut corrections = Vec::new();
            for (statement, slots) in script.statements.iter_mut().zip(&slots) {
                corrections.extend(self.rewrite_statement(statement, slots)?);
            }
            script.statements.extend(corrections);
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

    /// Follows the foreign keys of `slot`. Returns the table at their end, if they end at its rowid.
    fn find_rowid_table(&mut self, slot: &Slot) -> Result<Option<String>> {
        let (mut table, mut column) = (slot.table.clone(), slot.column.clone());
        // The bound ends a cycle of foreign keys.
        for _ in 0..self.foreign_keys.len() {
            let mut keys = self.foreign_keys.iter();
            let Some(parent) = keys.find_map(|key| key.find_parent(&table, &column)) else { break };
            (table, column) = parent;
        }
        Ok(self.is_rowid(&table, &column)?.then(|| table.to_ascii_lowercase()))
    }

    /// Chooses a new rowid if `statement` inserts a taken one that SQLite chose. Force makes it
    /// replace the row whose rowid the application chose too, and then the result is `true`.
    fn handle_taken_rowid(&mut self, statement: &mut Statement, slots: &[Slot]) -> Result<bool> {
        let Some(row) = self.find_row(statement, slots)? else { return Ok(false) };
        let is_insert = statement.sql.starts_with("INSERT");
        let is_first_use =
            (is_insert || statement.sql.starts_with("DELETE")) && self.own_rows.insert(row.clone());
        let (table, rowid) = (&self.tables[&row.0], row.1);
        let rowid_name = quote_name(table.get_rowid_name().unwrap_or_default());
        let sql = format!("SELECT 1 FROM {} WHERE {rowid_name} = {rowid}", quote_name(&table.name));
        if !(is_insert && is_first_use)
            || self.replica.query_script(&parse_script(&sql, &[]), CONFIRMED)?.rows.rows.is_empty()
        {
            return Ok(false);
        }
        let is_own_key = self.foreign_keys.iter().all(|key| {
            key.find_parent(&table.name, table.get_rowid_name().unwrap_or_default()).is_none()
        });
        if is_own_key && statement.sql.ends_with(ASSIGNED_ROWID_MARK) {
            let last_rowid = self.last_rowids.entry(row.0.clone()).or_default();
            let highest = read_last_rowid(self.replica, table, CONFIRMED)?.max(*last_rowid);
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

    /// Puts the new rowids into `statement`. An UPDATE of another device's row keeps its values, so
    /// that its expectation still holds. The result is then the statement that corrects them.
    fn rewrite_statement(
        &mut self,
        statement: &mut Statement,
        slots: &[Slot],
    ) -> Result<Option<Statement>> {
        let own_row = self.find_row(statement, slots)?;
        let (mut changes, mut is_guarded) = (Vec::new(), !statement.sql.starts_with("UPDATE"));
        for slot in slots {
            let Some(integer) = get_integer(statement, slot) else { continue };
            match self.find_rowid_table(slot)? {
                Some(table) => {
                    let Some(&rowid) = self.new_rowids.get(&(table, integer)) else { continue };
                    let is_compared =
                        |other: &Slot| !other.is_stored && other.column == slot.column;
                    is_guarded |= slots.iter().any(is_compared);
                    changes.push((slot.parameter_index, rowid));
                }
                None if slot.is_stored => {
                    let location = format!("column {:?} of {:?}", slot.column, slot.table);
                    self.check_number(integer, &location, own_row.as_ref())?;
                }
                None => {}
            }
        }
        if changes.is_empty() {
            return Ok(None);
        }
        let mut rewritten = Statement { expect: None, ..statement.clone() };
        for (index, rowid) in changes {
            rewritten.parameters[index] = match rewritten.parameters[index] {
                Value::Text(_) => rowid.to_string().into(),
                _ => rowid.into(),
            };
        }
        // A `bind` without a row is a conflict, so a change to a row that is gone is not dropped.
        if rewritten.bind.is_empty() && !rewritten.sql.starts_with("INSERT") {
            rewritten.sql += " RETURNING 1";
            rewritten.bind.push("has_changed_row".into());
        }
        if is_guarded {
            *statement = rewritten;
            return Ok(None);
        }
        Ok(Some(rewritten))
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
        integers.try_for_each(|integer| self.check_number(integer, "a later script", None))
    }

    /// Fails if `integer` may mean a renumbered row other than `own_row`.
    fn check_number(&self, integer: i64, location: &str, own_row: Option<&Row>) -> Result<()> {
        let mut rows = self.tables.keys().map(|table| (table.clone(), integer));
        let row = rows.find(|row| self.new_rowids.contains_key(row) && Some(row) != own_row);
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
