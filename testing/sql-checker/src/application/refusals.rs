//! Retries, forces, resolves or discards the writes that were refused.

use std::time::Duration;

use lazypage_client::{
    ErrorKind, OutboxWrite, Resolution, Result, RowCause, RowConflict, Script, Statement,
    TransactionId, WriteConflict, WriteState,
};
use lazypage_core::script::{RowChange, RowChangeKind};
use rand::{Rng, seq::IndexedRandom};

use super::Application;
use crate::{
    machine::Machine,
    workload::{ConflictResolution, Write},
};

/// A write that was refused more often is discarded, so that the outbox drains.
const MAX_REPETITION_COUNT: usize = 3;

/// Returns whether `write` inserts a row that no choice in `conflict` can leave out.
fn has_unrelated_insert(write: &Write, conflict: &WriteConflict) -> bool {
    let is_unrelated = |table: &str| {
        conflict
            .rows
            .iter()
            .all(|row| row.cause == RowCause::Assigned && !row.table.contains(table))
    };
    // The rows of these tables have no parent, no trigger and no computed value.
    !conflict.rows.is_empty()
        && write.local_changes.iter().flatten().any(|((table, _), (old, _))| {
            old.is_none() && ["part", "memo"].contains(table) && is_unrelated(table)
        })
}

/// Returns whether keeping mine may leave nothing of `script`: its recording has changed nothing, or
/// only rows that both devices have inserted or deleted, and that one of `later_scripts` writes anew.
fn has_no_remaining_change(
    script: &Script,
    later_scripts: &[Option<&Script>],
    conflict: &WriteConflict,
) -> bool {
    let is_superseded = |RowChange { table, key, kind, .. }: &RowChange| {
        let later_changes = later_scripts.iter().flatten().flat_map(|it| &it.write_set.row_changes);
        let mut later_changes = later_changes.filter(|it| (&it.table, &it.key) == (table, key));
        let is_same_row = |row: &&RowConflict| {
            (row.cause, &row.table, &row.key) == (RowCause::Assigned, table, key)
        };
        conflict.rows.iter().find(is_same_row).is_some_and(|row| match kind {
            RowChangeKind::Insert => row.is_inserted_by_them && later_changes.next().is_some(),
            _ => row.is_deleted_by_them && later_changes.any(|it| it.kind == RowChangeKind::Insert),
        })
    };
    (0..).zip(&script.statements).all(|(index, statement)| {
        let changes = script.write_set.row_changes.iter().filter(|it| it.statement_index == index);
        // A failed statement lists the changes that SQLite has undone.
        statement.expect.as_ref().is_some_and(|it| it.tables.is_empty() || it.error_code.is_some())
            || (changes.clone().next().is_some() && changes.clone().all(is_superseded))
            || (script.write_set.row_changes.is_empty()
                && is_superseded_upsert(statement, later_scripts, conflict))
    })
}

/// Returns the table and the key of a generated upsert that assigns a value. Its key is its second value.
fn parse_upsert(sql: &str) -> Option<(&str, i64)> {
    let (table, values) = sql.strip_prefix("INSERT INTO ")?.split_once(" VALUES (")?;
    let key = values.split(", ").nth(1)?.parse().ok()?;
    sql.ends_with(" ON CONFLICT DO UPDATE SET amount = excluded.amount").then_some((table, key))
}

/// A server's recording lists no rows, so this takes them from the SQL. Returns whether `statement`
/// has updated only a row that the other device has deleted, and that a later upsert writes anew.
fn is_superseded_upsert(
    statement: &Statement,
    later_scripts: &[Option<&Script>],
    conflict: &WriteConflict,
) -> bool {
    let Some((table, key)) = parse_upsert(&statement.sql) else { return false };
    let is_deleted_row = |row: &RowConflict| {
        (row.cause, row.table.as_str()) == (RowCause::Assigned, table)
            && matches!(&row.key[..], [(_, value)] if *value == key.into())
            && row.is_deleted_by_them
            && !row.is_deleted_by_me
    };
    let mut later_statements = later_scripts.iter().flatten().flat_map(|it| &it.statements);
    statement.expect.as_ref().is_some_and(|it| it.tables.iter().all(|it| it.table == table))
        && conflict.rows.iter().any(is_deleted_row)
        && later_statements.any(|later| parse_upsert(&later.sql) == Some((table, key)))
}

impl<M: Machine> Application<M> {
    pub(super) fn record_possible_blockers(&self, outbox: &[OutboxWrite]) {
        let (mut log, mut earlier_writes) = (self.workload.log.lock(), Vec::new());
        for entry in outbox {
            let index = log.find_write_index(entry.transaction_id);
            let fate = &mut log.writes[index].fate;
            if entry.state == WriteState::Blocked {
                for &(earlier_index, count) in &earlier_writes {
                    fate.possible_blockers.entry(earlier_index).or_insert(count);
                }
            }
            earlier_writes.push((index, fate.repetition_count));
        }
    }

    /// Acts on the first write of `outbox` that is not queued. The device has just synced.
    pub(super) fn handle_refusal(&mut self, outbox: &[OutboxWrite]) -> Result<()> {
        let Some(entry) = outbox.iter().find(|entry| entry.state != WriteState::Queued) else {
            return Ok(());
        };
        let id = entry.transaction_id;
        if entry.state == WriteState::Unknown {
            // Only another copy's resolution makes an outcome unknown within the records' retention.
            assert!(self.workload.log.lock().get_fate(id).is_shared, "P7: {entry:?}");
            self.count_event("writes_resolved_by_two_copies");
            return self.discard_write(id);
        }
        let (repetition_count, may_force) = {
            let log = self.workload.log.lock();
            let write = &log.writes[log.find_write_index(id)];
            let has_no_failure = write.results.iter().flatten().all(Option::is_some);
            (write.fate.repetition_count, has_no_failure && !write.fate.was_forced)
        };
        let choice = self.random.random_range(0..8);
        tracing::debug!(device = self.index, %id, choice, ?entry.error, "handling a refusal");
        match choice {
            _ if repetition_count >= MAX_REPETITION_COUNT => self.discard_write(id),
            0..3 => match self.repeat_write(id, choice == 2 && may_force) {
                // It never ran, and so has no expectations, or it names a row that was discarded.
                Err(error) if error.kind == ErrorKind::InvalidArgument => Ok(()),
                result => result,
            },
            3..7 => self.resolve_conflict(outbox),
            _ => self.discard_write(id),
        }
    }

    fn repeat_write(&mut self, id: TransactionId, is_forced: bool) -> Result<()> {
        self.workload.log.lock().get_fate(id).repetition_count += 1;
        let replica = self.get_replica();
        if is_forced { replica.force_write(id) } else { replica.retry_write(id) }?;
        let mut log = self.workload.log.lock();
        let fate = log.get_fate(id);
        (fate.is_abandoned, fate.was_forced) = (false, fate.was_forced || is_forced);
        // After a crash, the refusal may be back or the repetition lost.
        fate.may_be_dropped |= fate.is_shared;
        Ok(())
    }

    fn discard_write(&mut self, id: TransactionId) -> Result<()> {
        self.may_have_discarded_write = true;
        self.get_replica().discard_write(id)?;
        let mut log = self.workload.log.lock();
        let fate = log.get_fate(id);
        // A discard that a crash has undone leaves the write in the outbox.
        fate.is_abandoned = !self.machine.has_crashed();
        fate.may_be_dropped |= fate.is_shared || self.machine.has_crashed();
        Ok(())
    }

    /// Discards a queued write, which fails if it has been sent.
    pub(super) fn discard_unsent_write(&mut self) -> Result<()> {
        self.set_offline(true);
        let outbox = self.get_replica().list_outbox();
        let Some(entry) = outbox.choose(&mut self.random) else { return Ok(()) };
        tracing::debug!(device = self.index, id = %entry.transaction_id, "discarding");
        match self.discard_write(entry.transaction_id) {
            Err(error) if error.kind == ErrorKind::InvalidArgument => Ok(()),
            result => result.inspect(|()| self.count_event("discarded_writes")),
        }
    }

    /// Returns a resolution, and what it means for each row of `conflict`.
    fn draw_resolution(&mut self, conflict: &WriteConflict) -> (Resolution, Vec<Resolution>) {
        let mut draw_for_row = |row: Option<&RowConflict>| {
            let columns =
                row.iter().filter(|it| it.cause == RowCause::Assigned).flat_map(|it| &it.columns);
            let mut numbers = columns.filter(|it| ["hours", "price"].contains(&it.name.as_str()));
            match (self.random.random_range(0..5), numbers.next()) {
                (0 | 1, Some(column)) => Resolution::Values(vec![(
                    column.name.clone(),
                    self.random.random_range(1..30).into(),
                )]),
                (0 | 2, _) => Resolution::KeepTheirs,
                _ => Resolution::KeepMine,
            }
        };
        let (by_row, uniform) = (
            Vec::from_iter(conflict.rows.iter().map(Some).map(&mut draw_for_row)),
            draw_for_row(None),
        );
        match by_row.len() {
            1 => (by_row[0].clone(), by_row),
            2.. if self.random.random() => (Resolution::PerRow(by_row.clone()), by_row),
            row_count => (uniform.clone(), vec![uniform; row_count]),
        }
    }

    fn resolve_conflict(&mut self, outbox: &[OutboxWrite]) -> Result<()> {
        let get_lsn = |it: &Self| it.get_replica().get_status().snapshot.map_or(0, |it| it.id.lsn);
        let view = self.get_replica().query("SELECT 1", &[])?.view;
        let lsn = view.snapshot.id.lsn;
        let conflicts = self.get_replica().list_conflicts()?;
        assert!(!conflicts.is_empty(), "P7: no conflict is listed for {outbox:#?}");
        if view.included_write_count + view.missing_write_count == 0 && lsn == get_lsn(self) {
            // The later writes of a conflict are compared with the rebased earlier ones.
            let single_writes = conflicts.iter().filter(|conflict| conflict.blocked_ids.is_empty());
            let rows = single_writes.flat_map(|conflict| conflict.rows.clone());
            self.workload.log.lock().listed_conflicts.extend(rows.map(|row| (lsn, row)));
        }
        let conflict = &conflicts[0];
        // A concurrent sync may have recorded and refused further writes.
        let outbox = self.get_replica().list_outbox();
        let ids =
            Vec::from_iter([&conflict.transaction_id].into_iter().chain(&conflict.blocked_ids));
        let find_script = |id| outbox.iter().find(|it| it.transaction_id == id)?.script.as_ref();
        let scripts = Vec::from_iter(ids.iter().map(|id| find_script(**id)));
        let (resolution, row_resolutions) = self.draw_resolution(conflict);
        if self.random.random_ratio(1, 4) {
            // The user thinks, while other devices write.
            let max_think_ms = if self.workload.has_faults { 6000 } else { 200 };
            self.machine.sleep(Duration::from_millis(self.random.random_range(0..max_think_ms)));
            self.sync_once()?;
        }
        self.workload.log.lock().get_fate(conflict.transaction_id).repetition_count += 1;
        let result = self.get_replica().resolve_conflict(&conflict.token, &resolution);
        tracing::debug!(device = self.index, ?conflict, ?resolution, ?result, "resolved");
        match result {
            Err(error)
                if matches!(error.kind, ErrorKind::InvalidArgument | ErrorKind::Conflict) =>
            {
                return Ok(());
            }
            result => result?,
        }
        let is_equal = |row: &RowConflict| {
            row.columns.is_empty() || (row.is_deleted_by_me && row.is_deleted_by_them)
        };
        let may_leave_nothing = resolution == Resolution::KeepTheirs
            || row_resolutions.contains(&Resolution::KeepTheirs)
            || conflict.rows.iter().any(|row| row.cause == RowCause::Assigned && is_equal(row));
        let resolved = ConflictResolution {
            token: conflict.token.clone(),
            rows: conflict.rows.clone(),
            row_resolutions,
            is_only_write: conflict.blocked_ids.is_empty(),
            newer_writes: Vec::new(),
            lsns: lsn..=get_lsn(self),
        };
        let mut log = self.workload.log.lock();
        for (index, id) in ids.into_iter().enumerate() {
            let may_leave_nothing = may_leave_nothing
                && !has_unrelated_insert(&log.writes[log.find_write_index(*id)], conflict);
            let write_index = log.find_write_index(*id);
            let newer_writes = self.own_writes.iter().copied().filter(|it| *it > write_index);
            let newer_writes = newer_writes.collect();
            let fate = log.get_fate(*id);
            fate.is_abandoned = false;
            let is_empty = scripts[index]
                .is_some_and(|it| has_no_remaining_change(it, &scripts[index + 1..], conflict));
            fate.may_be_dropped |= may_leave_nothing || is_empty || fate.is_shared;
            fate.resolutions.push(ConflictResolution { newer_writes, ..resolved.clone() });
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use lazypage_core::{error, script::Expectation};

    use super::*;

    fn create_upsert(key: i64, value_sql: &str) -> Statement {
        let sql = format!(
            "INSERT INTO bonus VALUES ('s1.1', {key}, 5) ON CONFLICT DO UPDATE SET amount = {value_sql}"
        );
        Statement { expect: Some(Expectation::default()), ..Statement::new(sql) }
    }

    /// Returns whether the exemption covers an upsert of a deleted row, once `mutate` has changed that
    /// upsert, the later one or the listed row.
    fn is_exempt(mutate: fn(&mut Statement, &mut Statement, &mut RowConflict)) -> bool {
        let [mut statement, mut later] = [2, 2].map(|key| create_upsert(key, "excluded.amount"));
        let mut row = RowConflict {
            table: "bonus".into(),
            key: vec![("customer_id".into(), 2.into())],
            cause: RowCause::Assigned,
            is_deleted_by_me: false,
            is_deleted_by_them: true,
            is_inserted_by_them: false,
            is_replaced: false,
            columns: Vec::new(),
        };
        mutate(&mut statement, &mut later, &mut row);
        let id = TransactionId([0; 16]);
        let conflict = WriteConflict {
            token: format!("{id}.{id}").parse().unwrap(),
            transaction_id: id,
            error: error!(Conflict, "the row was deleted"),
            rows: vec![row],
            blocked_ids: Vec::new(),
        };
        let later_script = Script { statements: vec![later], ..Script::default() };
        is_superseded_upsert(&statement, &[Some(&later_script)], &conflict)
    }

    #[test]
    fn superseded_upsert_needs_a_deleted_row_and_a_later_upsert_of_its_key() {
        assert!(is_exempt(|_, _, _| {}));
        let mutations: [fn(&mut Statement, &mut Statement, &mut RowConflict); 8] = [
            |_, later, _| *later = create_upsert(3, "excluded.amount"),
            |_, later, _| *later = create_upsert(2, "amount + excluded.amount"),
            |statement, _, _| *statement = create_upsert(2, "amount + excluded.amount"),
            |statement, _, _| statement.expect = None,
            |_, _, row| row.is_deleted_by_them = false,
            |_, _, row| row.is_deleted_by_me = true,
            |_, _, row| row.key[0].1 = 3.into(),
            |_, _, row| row.cause = RowCause::Read,
        ];
        for (index, mutate) in mutations.into_iter().enumerate() {
            assert!(!is_exempt(mutate), "mutation {index}");
        }
    }
}
