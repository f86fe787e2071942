//! The only writer of a volume has no conflict, and sees what plain SQLite would (P7, P9).

use std::sync::Arc;

use lazypage_client::{
    Connection, ConnectionOptions, Parameters, ReadOptions, ReadToken, Rows, Script, Statement,
    TransactionId, Value, WriteMode, WriteOptions, WriteResult, WriteStatus, parse_script,
};
use rand::{Rng, rngs::StdRng};

use super::{
    device::{Device, Fault, read_replica},
    generator::{
        BIND_NAME, GeneratedWrite, Generator, ShownRowids, TABLE_COLUMNS, Tables, read_tables,
    },
};
use crate::{
    Observer, content::Row, machine::FaultyMachine, plain::PlainDatabase, schema::Template,
    workload::Workload,
};

/// A call, with the rows that its last statement returns in plain SQLite.
#[derive(Clone)]
struct Call {
    script: Script,
    options: WriteOptions,
    expected_rows: Vec<Row>,
}

pub struct SingleWriter<M> {
    device: Device<M>,
    /// Has every write that the device has accepted.
    model: PlainDatabase,
    /// The rows of `model`.
    tables: Tables,
    shown_rowids: ShownRowids,
    /// The token of the last read, while every write since then has been based on it.
    read_token: Option<ReadToken>,
    /// The last write with a supplied id.
    repeatable_call: Option<Call>,
    write_count: usize,
    /// Whether several writes can be based on one read.
    shares_read_tokens: bool,
}

fn read_model(model: &PlainDatabase) -> Tables {
    read_tables(|sql| Ok(model.query_rows(sql).unwrap().1)).unwrap()
}

/// Returns the rows that differ, with their first values.
pub(super) fn format_differences(found: &Tables, expected: &Tables) -> Vec<String> {
    let keys = found.keys().chain(expected.keys().filter(|key| !found.contains_key(key)));
    let format_row = |row: Option<&Row>| {
        row.map(|it| it.iter().map(|it| format!("{:.40}", it.to_string())).collect::<Vec<_>>())
    };
    let differing = keys.filter(|key| found.get(key) != expected.get(key));
    differing
        .map(|key| {
            format!(
                "{key:?} is {:?}, not {:?}",
                format_row(found.get(key)),
                format_row(expected.get(key))
            )
        })
        .collect()
}

impl<M: FaultyMachine> SingleWriter<M> {
    /// Starts the device, with a random part of the volume, and commits the initial database.
    pub fn start(
        workload: Arc<Workload>,
        machine: M,
        mut random: StdRng,
        shares_read_tokens: bool,
    ) -> Self {
        let (model, cache_kind) = (
            PlainDatabase::open(&[workload.initial_file.clone().into()]),
            random.random_range(0..6),
        );
        let (is_evicting, pin_count) = (
            matches!(cache_kind, 0 | 4 | 5),
            [0, TABLE_COLUMNS.len(), 0, 0, TABLE_COLUMNS.len(), 1][cache_kind],
        );
        let mut device = Device::start(workload, machine, random, is_evicting.then_some(24));
        device.repeat_until_success(|replica| {
            for (table, _) in TABLE_COLUMNS.into_iter().take(pin_count) {
                replica.pin_query(table, &parse_script(&format!("SELECT * FROM {table}"), &[]))?;
            }
            replica.sync()?;
            if cache_kind == 2 { replica.download_volume(|_, _| true) } else { Ok(()) }
        });
        let (tables, (shown_rowids, read_token, repeatable_call)) =
            (read_model(&model), Default::default());
        Self {
            device,
            model,
            tables,
            shown_rowids,
            read_token,
            repeatable_call,
            write_count: 0,
            shares_read_tokens,
        }
    }

    fn create_generator(&mut self) -> Generator<'_> {
        self.write_count += 1;
        Generator {
            random: &mut self.device.random,
            tables: &self.tables,
            write_number: self.write_count,
            is_mergeable: false,
        }
    }

    /// Runs one call.
    pub fn run_step(&mut self) {
        let fault = [Fault::FullDisk, Fault::ExpiredToken]
            .get(self.device.random.random_range(0..30))
            .copied();
        self.device.set_fault(fault);
        let is_offline = self.device.random.random_ratio(if fault.is_some() { 1 } else { 3 }, 4);
        self.device.get_replica().set_offline(is_offline);
        match self.device.random.random_range(0..40) {
            20..30 if fault.is_some() => self.drain_outbox(),
            19 => self.compare_tables(),
            0..3 => self.drain_outbox(),
            3 => self.device.cut_sync(),
            4 => self.device.restart_process(),
            5 => self.repeat_write(),
            6 => self.repeat_write_once(),
            18 if !is_offline => self.device.run_vacuum(),
            7..14 => {
                let sql = self.create_generator().generate_query();
                self.read_token = self.run_query(sql);
            }
            14..18 => {
                let sql = self.create_generator().generate_rowid_query();
                self.run_query(sql);
            }
            _ => self.run_write(is_offline),
        }
        if self.device.get_replica().get_status().is_offline {
            self.check_pins();
        }
        let outbox = self.device.get_replica().list_outbox();
        if let Some(write) = outbox.iter().find(|write| write.error.is_some()) {
            panic!(
                "P8: write {} of the only writer has failed: {}",
                write.transaction_id,
                write.error.as_ref().unwrap()
            );
        }
    }

    /// The replica, which is offline, must have the pages of its pins at its snapshot.
    fn check_pins(&self) {
        let replica = self.device.get_replica();
        for (name, script) in replica.list_pins() {
            // An unfinished transaction adds nothing to the working set.
            let result = (replica.begin_read(ReadOptions { confirmed_only: true }))
                .and_then(|mut read| read.query(&script.statements[0].sql, &[]));
            result.unwrap_or_else(|error| panic!("the pin {name} is unreadable offline: {error}"));
            self.device.count_event("serial_pinned_reads", true);
        }
    }

    /// Reads every row online, mostly from pages that no write has needed.
    fn compare_tables(&mut self) {
        let differences =
            format_differences(&self.device.repeat_until_success(read_replica), &self.tables);
        assert!(differences.is_empty(), "P9: on the device, {differences:?}");
    }

    /// Sends every write, and waits for the end of the faults if necessary.
    pub fn drain_outbox(&mut self) {
        if let Some(write) = self.device.send_outbox().refused.first() {
            panic!(
                "P8: write {} of the only writer is refused: {}",
                write.transaction_id,
                write.error.as_ref().unwrap()
            );
        }
    }

    /// Compares `rows` with those of plain SQLite. A rowid must stay that of its tag.
    fn check_rows(&mut self, rows: &Rows, expected: &[Row], script: &Script) {
        let has_rowids = rows.columns == ["id", "tag"];
        let [found, expected] = [&rows.rows[..], expected].map(|rows| {
            let mut lines: Vec<_> =
                rows.iter().map(|row| format!("{:?}", &row[has_rowids.into()..])).collect();
            lines.sort();
            lines
        });
        let sql = &script.statements.last().unwrap().sql;
        // Which rows have the highest rowids is not defined.
        let is_equal =
            found == expected || (sql.contains("ORDER BY id") && found.len() == expected.len());
        assert!(is_equal, "P9: {sql} gives {found:?}, not {expected:?}");
        for row in rows.rows.iter().filter(|_| has_rowids) {
            let [Value::Integer(rowid), Value::Text(tag)] = &row[..] else { unreachable!() };
            let shown = self.shown_rowids.entry(tag.clone()).or_insert(*rowid);
            assert!(shown == rowid, "P9: {sql} shows {tag} with rowid {rowid}, after {shown}");
        }
    }

    fn run_query(&mut self, sql: String) -> Option<ReadToken> {
        let query = GeneratedWrite(vec![Template(sql)]);
        let [script, plain] =
            [&self.shown_rowids, &ShownRowids::new()].map(|it| query.render_script(it));
        let result = self.device.get_replica().query_script(&script, ReadOptions::default());
        let result = result.inspect_err(|error| self.device.check_error(error)).ok()?;
        tracing::debug!(sql = script.statements[0].sql, ?result.rows.rows, ?result.view, "read");
        self.check_rows(
            &result.rows,
            &self.model.query_rows(&plain.statements[0].sql).unwrap().1,
            &script,
        );
        self.device
            .count_event("serial_reads_with_own_writes", result.view.included_write_count > 0);
        Some(result.read_token)
    }

    fn check_result(&mut self, call: &Call, result: &WriteResult) {
        tracing::debug!(?result.status, ?result.rows.rows, result.rows.is_truncated, "finished");
        if result.status != WriteStatus::Queued && !result.rows.is_truncated {
            self.check_rows(&result.rows, &call.expected_rows, &call.script);
            self.device.count_event("serial_results", true);
        }
    }

    /// Repeats a call with its id, also offline, and does not wait for the end of a fault.
    fn repeat_write_once(&mut self) {
        let Some(call) = self.repeatable_call.clone() else { return };
        tracing::debug!(id = ?call.options.transaction_id, "repeating once");
        match self.device.get_replica().execute_script(&call.script, &call.options) {
            Ok(result) => self.check_result(&call, &result),
            Err(error) => self.device.check_error(&error),
        }
    }

    /// Repeats a call with its id, until it has an outcome.
    fn repeat_write(&mut self) {
        let Some(call) = self.repeatable_call.clone() else { return };
        tracing::debug!(id = ?call.options.transaction_id, "repeating");
        let result =
            self.device.repeat_until_success(|it| it.execute_script(&call.script, &call.options));
        self.check_result(&call, &result);
        self.device.count_event("serial_repeated_ids", true);
    }

    /// Runs `write` in an open transaction of the model. Unless it fails, returns its last rows, and
    /// for each statement whether it has changed a row.
    fn run_in_model(&self, write: &GeneratedWrite) -> Option<(Vec<Row>, Vec<bool>)> {
        self.model.connection.execute_batch("BEGIN").unwrap();
        let (mut rows, mut has_changes) = (Vec::<Row>::new(), Vec::new());
        for statement in write.render_script(&ShownRowids::new()).statements {
            let bound_value = rows.first().map_or(&Value::Null, |row| &row[0]).to_string();
            let sql = statement.sql.replace(&format!(":{BIND_NAME}"), &bound_value);
            rows = self.model.run_statement(&sql, &statement.parameters).ok()?.1;
            let has_guard = sql.starts_with("UPDATE") || sql.starts_with("DELETE");
            has_changes.push(has_guard && self.model.connection.changes() > 0);
        }
        Some((rows, has_changes))
    }

    fn run_write(&mut self, is_offline: bool) {
        let write = self.create_generator().generate_write();
        let is_accepted = self.run_in_model(&write).is_some_and(|(expected_rows, has_changes)| {
            let random = &mut self.device.random;
            let mode = match random.random_range(0..8) {
                0 | 1 => Some(WriteMode::Script),
                2 | 3 => None,
                _ => Some(WriteMode::Checked),
            };
            let is_crash_due = random.random_ratio(1, 20);
            self.read_token.take_if(|_| random.random_ratio(1, 3));
            let options = WriteOptions {
                mode,
                based_on: self.read_token.clone(),
                transaction_id: (is_crash_due || random.random_ratio(1, 5)).then(|| TransactionId(random.random())),
                is_background: write.has_large_value() && random.random_ratio(3, 4),
                ..WriteOptions::default()
            };
            let mut script = write.render_script(&self.shown_rowids);
            for (statement, has_change) in script.statements.iter_mut().zip(has_changes) {
                statement.optional = !has_change || random.random();
            }
            let statements: Vec<_> = script.statements.iter().map(|it| &it.sql).collect();
            tracing::debug!(is_offline, is_crash_due, ?mode, has_token = options.based_on.is_some(), options.is_background, ?options.transaction_id, ?statements, "submitting");
            self.submit_call(&Call { script, options, expected_rows }, is_crash_due)
        });
        self.model
            .connection
            .execute_batch(if is_accepted { "COMMIT" } else { "ROLLBACK" })
            .unwrap();
        self.tables = read_model(&self.model);
        self.read_token.take_if(|_| !self.shares_read_tokens);
        // No request for pages can carry so large a write, so the server's rows would lack it.
        if is_accepted && write.has_large_value() && self.device.random.random() {
            self.compare_tables();
        }
    }

    /// Returns whether the device has accepted `call`.
    fn submit_call(&mut self, call: &Call, is_crash_due: bool) -> bool {
        let is_read = call.script.statements.iter().all(|it| {
            !["INSERT", "UPDATE", "DELETE", "REPLACE"].iter().any(|verb| it.sql.starts_with(verb))
        });
        if is_read {
            return false;
        }
        if is_crash_due {
            self.device.machine.schedule_crash();
            let result = self.device.get_replica().execute_script(&call.script, &call.options);
            result.map(drop).unwrap_or_else(|error| self.device.check_error(&error));
            self.device.restart_process();
            // The application cannot know whether the write was queued.
            self.repeatable_call = Some(call.clone());
            self.repeat_write();
            self.device.count_event("serial_crashes", true);
            return true;
        }
        let has_bind = call.script.statements.iter().any(|it| !it.bind.is_empty());
        if call.options.mode != Some(WriteMode::Script)
            && !has_bind
            && self.device.random.random_ratio(1, 4)
        {
            return self.run_on_connection(call);
        }
        let pending = self.device.get_replica().submit_script(&call.script, &call.options);
        let Ok(pending) = pending.inspect_err(|error| self.device.check_error(error)) else {
            return false;
        };
        tracing::debug!(id = ?pending.get_transaction_id(), "submitted");
        if call.options.transaction_id.is_some() {
            self.repeatable_call = Some(call.clone());
        }
        if !self.device.get_replica().get_status().is_offline
            && self.device.random.random_ratio(3, 4)
        {
            match pending.wait() {
                Ok(result) => self.check_result(call, &result),
                Err(error) => self.device.check_error(&error),
            }
        }
        self.device.count_event("serial_writes", true);
        self.device.count_event("serial_background_writes", call.options.is_background);
        self.device.count_event("serial_writes_with_read_tokens", call.options.based_on.is_some());
        true
    }

    /// Runs `call` one statement at a time, as the bindings do. Returns whether the device has
    /// accepted it.
    fn run_on_connection(&mut self, call: &Call) -> bool {
        let options =
            ConnectionOptions { write_options: call.options.clone(), ..Default::default() };
        let mut connection = Connection::new(self.device.get_replica().clone(), options);
        let mut rows = Rows::default();
        let result = connection.execute_batch("BEGIN").and_then(|()| {
            for Statement { sql, parameters, .. } in &call.script.statements {
                let positional = parameters.clone();
                rows = connection.execute(sql, Parameters::Positional(positional))?.rows;
            }
            connection.commit()
        });
        tracing::debug!(?result, "ran on a connection");
        let is_accepted = result.as_ref().err().is_none_or(|error| error.is_queued);
        if is_accepted && !rows.is_truncated {
            self.check_rows(&rows, &call.expected_rows, &call.script);
        }
        result.map(drop).unwrap_or_else(|error| self.device.check_error(&error));
        self.device.count_event("serial_connection_writes", is_accepted);
        is_accepted
    }

    /// Compares the head, which `observer` has reached, with plain SQLite's result.
    pub fn check_head(mut self, observer: &Observer) {
        self.device.stop_process();
        let head =
            PlainDatabase::open(observer.snapshots.values().last().expect("the head is copied"));
        let differences = format_differences(&read_model(&head), &self.tables);
        assert!(differences.is_empty(), "P7, P9: in the head, {differences:?}");
        for row in
            head.query_rows("SELECT id, tag FROM job UNION ALL SELECT id, tag FROM note").unwrap().1
        {
            let [Value::Integer(rowid), Value::Text(tag)] = &row[..] else { unreachable!() };
            let shown = self.shown_rowids.get(tag).unwrap_or(rowid);
            assert!(shown == rowid, "P9: {tag} has rowid {rowid}, but was shown with {shown}");
        }
        for (lsn, pages) in &observer.snapshots {
            PlainDatabase::open(pages).check_integrity(*lsn);
        }
        self.device.count_event("serial_heads", true);
    }
}
