//! A resolution stores the chosen value in each listed cell, and merges all others (P8).

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use lazypage_client::{
    Replica, Resolution, Result, RowCause, RowConflict, Script, TransactionId, Value,
    WriteConflict, WriteMode, WriteOptions,
};
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::{
    device::{Device, read_replica},
    generator::{Generator, ShownRowids, TABLE_COLUMNS, Tables, read_tables},
    single_writer::format_differences,
};
use crate::{machine::FaultyMachine, workload::Workload};

/// Each resolution ends one conflict, and a round has no more conflicts than writes.
const MAX_WRITE_COUNT: usize = 5;
const ROWID_SQL: &str = "SELECT id, tag FROM job UNION ALL SELECT id, tag FROM note";

type RowKey = (&'static str, String);

/// The rows before a round, after the writes of each device, and what has been chosen.
struct Merge {
    base: Tables,
    mine: Tables,
    theirs: Tables,
    /// Each row that the device has deleted, as it was just before its first deletion.
    deleted_rows: Tables,
    /// By row and column index.
    chosen_values: BTreeMap<(RowKey, usize), Value>,
    /// For each row that is listed as assigned, whether it keeps theirs.
    listed_rows: BTreeMap<RowKey, bool>,
}

impl Merge {
    fn add_choice(&mut self, key: RowKey, row: &RowConflict, resolution: &Resolution) {
        self.listed_rows.insert(key.clone(), *resolution == Resolution::KeepTheirs);
        let names = TABLE_COLUMNS.iter().find(|(table, _)| *table == key.0).unwrap().1;
        for column in row.columns.iter().filter(|_| !row.is_deleted_by_them) {
            let Some(index) = names.iter().position(|name| *name == column.name) else { continue };
            let [mine, theirs] = [&self.mine, &self.theirs]
                .map(|it| it.get(&key).map_or(&Value::Null, |it| &it[index]));
            assert!(
                [mine, theirs] == [&column.mine, &column.theirs],
                "P8: {key:?} has {mine:.40} and {theirs:.40}, but is listed as {row:?}"
            );
            let value = match resolution {
                Resolution::KeepTheirs => theirs,
                Resolution::Values(values) if values[0].0 == column.name => &values[0].1,
                _ => mine,
            };
            self.chosen_values.insert((key.clone(), index), value.clone());
        }
    }

    /// Returns the expected rows. If a delete is left out, the device's edits before it stay.
    fn build_result(&self) -> Tables {
        let mut result = Tables::new();
        for key in self.mine.keys().chain(self.theirs.keys()).collect::<BTreeSet<_>>() {
            let [base, mine, theirs] = [&self.base, &self.mine, &self.theirs].map(|it| it.get(key));
            let merge_cell = |index: usize| {
                let mine = mine.or(self.deleted_rows.get(key));
                let [base, mine, theirs] =
                    [base, mine, theirs].map(|row| row.map(|row| &row[index]));
                let chosen = self.chosen_values.get(&(key.clone(), index));
                assert!(
                    chosen.is_some() || mine == base || theirs == base || mine == theirs,
                    "P8: column {index} of {key:?} is not listed"
                );
                chosen.or(if mine == base { theirs } else { mine }).unwrap().clone()
            };
            let row = match (mine.zip(theirs), self.listed_rows.get(key)) {
                (Some((mine, _)), _) => Some((0..mine.len()).map(merge_cell).collect()),
                (None, Some(true)) if let (Some(base), Some(_)) = (base, theirs) => {
                    Some((0..base.len()).map(merge_cell).collect())
                }
                (None, Some(keeps_theirs)) => if *keeps_theirs { theirs } else { mine }.cloned(),
                (None, None) => {
                    assert!(
                        mine == base || theirs == base,
                        "P8: the deletion of {key:?} is not listed"
                    );
                    if mine == base { theirs } else { mine }.cloned()
                }
            };
            result.extend(row.map(|row| (key.clone(), row)));
        }
        result
    }
}

pub struct ResolvingWriter<M> {
    device: Device<M>,
    rival: Device<M>,
    write_count: usize,
}

fn read_rowids<M: FaultyMachine>(device: &Device<M>) -> ShownRowids {
    let rows =
        device.get_replica().query(ROWID_SQL, &[]).expect("the volume is resident").rows.rows;
    let convert_row = |row: Vec<Value>| match &row[..] {
        [Value::Integer(rowid), Value::Text(tag)] => (tag.clone(), *rowid),
        _ => unreachable!(),
    };
    rows.into_iter().map(convert_row).collect()
}

/// Adds the rows that `script` would delete to `deleted_rows`, unless that has them.
fn collect_deleted_rows(
    replica: &Replica,
    script: &Script,
    deleted_rows: &mut Tables,
) -> Result<()> {
    let mut transaction = replica.begin_write(&WriteOptions::default())?;
    let (mut previous, mut is_rolled_back) = (read_replica(replica)?, false);
    for statement in &script.statements {
        transaction.run_statement(statement, &[])?;
        is_rolled_back ^= ["SAVEPOINT", "RELEASE"].iter().any(|it| statement.sql.starts_with(it));
        if !is_rolled_back {
            let tables = read_tables(|sql| Ok(transaction.execute(sql, &[])?.rows))?;
            for (key, row) in previous.into_iter().filter(|(key, _)| !tables.contains_key(key)) {
                deleted_rows.entry(key).or_insert(row);
            }
            previous = tables;
        }
    }
    Ok(())
}

/// Returns the table and tag of `row`. The code of a part starts with its tag.
fn find_row_key(row: &RowConflict, rowids: &ShownRowids) -> RowKey {
    let table = TABLE_COLUMNS.iter().find(|(table, _)| *table == row.table).unwrap().0;
    let is_in_table =
        |tag: &str| (tag.starts_with('j') || tag.len() == "w0000.0".len()) == (table == "job");
    let tag = match &row.key[0].1 {
        Value::Text(text) => text.split('/').next(),
        rowid => rowids
            .iter()
            .find(|(tag, it)| Value::from(**it) == *rowid && is_in_table(tag))
            .map(|it| &it.0[..]),
    };
    (table, tag.unwrap_or_else(|| panic!("P8: the device never had {row:?}")).to_owned())
}

impl<M: FaultyMachine> ResolvingWriter<M> {
    pub fn start(workload: Arc<Workload>, machines: [M; 2], mut random: StdRng) -> Self {
        let [device, rival] = machines
            .map(|it| Device::start(workload.clone(), it, StdRng::from_rng(&mut random), None));
        Self { device, rival, write_count: 0 }
    }

    /// Moves `device` to the head with all pages, and takes it offline.
    fn download_head(device: &mut Device<M>) -> Tables {
        device.repeat_until_success(|it| it.sync().and_then(|_| it.download_volume(|_, _| true)));
        device.get_replica().set_offline(true);
        read_replica(device.get_replica()).expect("the volume is resident")
    }

    /// Queues some writes on `device`. Returns its rows after them, those that they have deleted, and
    /// every rowid that it has shown.
    fn queue_writes(
        device: &mut Device<M>,
        write_count: &mut usize,
        may_change_keys: bool,
    ) -> (Tables, Tables, ShownRowids) {
        let mut deleted_rows = Tables::new();
        let (mut tables, mut rowids) = (Self::download_head(device), read_rowids(device));
        for _ in 0..device.random.random_range(1..=MAX_WRITE_COUNT) {
            *write_count += 1;
            let (random, write_number) = (&mut device.random, *write_count);
            let write = Generator { random, tables: &tables, write_number, is_mergeable: true }
                .generate_write();
            // To the other device, a row with another key is a deleted one.
            if !may_change_keys && write.0.iter().any(|it| it.0.contains("SET code")) {
                continue;
            }
            let transaction_id = Some(TransactionId(device.random.random()));
            tracing::debug!(?transaction_id, ?write, may_change_keys, "queueing");
            let options = WriteOptions {
                transaction_id,
                ..WriteOptions::default().with_mode(WriteMode::Checked)
            };
            let (replica, script) = (device.get_replica(), write.render_script(&rowids));
            collect_deleted_rows(replica, &script, &mut deleted_rows)
                .and_then(|()| replica.execute_script(&script, &options))
                .expect("the write is valid");
            tables = read_replica(device.get_replica()).expect("the volume is resident");
            rowids.extend(read_rowids(device));
        }
        (tables, deleted_rows, rowids)
    }

    fn draw_resolutions(&mut self, conflict: &WriteConflict) -> Vec<Resolution> {
        let draw_resolution = |row: &RowConflict| {
            let mut numbers =
                row.columns.iter().filter(|it| ["hours", "stock"].contains(&it.name.as_str()));
            match (self.device.random.random_range(0..5), numbers.next()) {
                _ if row.cause != RowCause::Assigned => Resolution::KeepMine,
                _ if row.is_deleted_by_them && !row.is_deleted_by_me => Resolution::KeepTheirs,
                (0, Some(column)) => Resolution::Values(vec![(column.name.clone(), 99.into())]),
                (0..3, _) => Resolution::KeepTheirs,
                _ => Resolution::KeepMine,
            }
        };
        conflict.rows.iter().map(draw_resolution).collect()
    }

    /// Lets both devices write on one snapshot, resolves the conflicts, and compares the result.
    pub fn run_round(&mut self) {
        let base = Self::download_head(&mut self.device);
        let (mine, deleted_rows, rowids) =
            Self::queue_writes(&mut self.device, &mut self.write_count, true);
        let (theirs, ..) = Self::queue_writes(&mut self.rival, &mut self.write_count, false);
        assert_eq!(self.rival.send_outbox().refused, [], "P8: nothing has changed");
        // Afterwards the server cannot tell whether a rowid has been reused.
        if self.rival.random.random_ratio(1, 4) {
            self.rival.run_vacuum();
            assert_eq!(self.rival.send_outbox().refused, [], "P8: nothing has changed");
        }
        let (chosen_values, listed_rows) = Default::default();
        let mut merge = Merge { base, mine, theirs, deleted_rows, chosen_values, listed_rows };
        for resolution_count in 0.. {
            self.device.send_outbox();
            let conflicts = self.device.repeat_until_success(|it| it.list_conflicts());
            let Some(conflict) = conflicts.first() else { break };
            let resolutions = self.draw_resolutions(conflict);
            tracing::debug!(%conflict.transaction_id, conflict.error.message, ?conflict.blocked_ids, ?resolutions, ?conflict.rows, "resolving");
            assert!(
                resolution_count < MAX_WRITE_COUNT,
                "P7: resolutions do not end {}",
                conflict.error
            );
            for (row, resolution) in
                conflict.rows.iter().zip(&resolutions).filter(|it| it.0.cause == RowCause::Assigned)
            {
                merge.add_choice(find_row_key(row, &rowids), row, resolution);
            }
            let resolution = Resolution::PerRow(resolutions);
            self.device
                .repeat_until_success(|it| it.resolve_conflict(&conflict.token, &resolution));
            self.device.count_event("merged_conflicts", true);
            self.device.count_event("merged_blocked_writes", conflict.blocked_ids.len() as u64);
        }
        let found = Self::download_head(&mut self.rival);
        let differences = format_differences(&found, &merge.build_result());
        assert!(differences.is_empty(), "P8: after the resolutions, {differences:?}");
        for (tag, rowid) in read_rowids(&self.rival) {
            assert!(
                *rowids.get(&tag).unwrap_or(&rowid) == rowid,
                "P9: {tag} has another rowid after the resolutions"
            );
        }
        self.device.count_event("merged_cells", merge.chosen_values.len() as u64);
    }

    pub fn stop_devices(&mut self) {
        self.device.stop_process();
        self.rival.stop_process();
    }
}
