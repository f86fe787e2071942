//! Random transactions of devices that go offline, in all three modes, against plain SQLite.
//!
//! The accepted transactions, run serially in LSN order, must give the volume's content. Each
//! accepted `strict` or `checked` one must have seen what it sees in that serial run.
//!
//! Plain SQLite assigns other rowids. So the serial run gives each new entry the id that the volume
//! has logged at that position, which must then be the one that the device saw.

use std::collections::BTreeMap;

use lazypage_client::{
    ErrorKind, Outcome, Result, Script, Statement, TransactionId, Value, WriteMode, WriteState,
};
use rand::{Rng, SeedableRng, rngs::StdRng};
use rusqlite::{Connection, types::Value as PlainValue};

use crate::command_line::query_rows;
use crate::support::{Device, MODES, Volume, create_options};

const SEED_COUNT: u64 = 8;
const STEP_COUNT: usize = 250;
const DEVICE_COUNT: usize = 4;

const SCHEMA: &str = "
    CREATE TABLE account (id INTEGER PRIMARY KEY, region INTEGER, balance INTEGER CHECK (balance >= 0));
    CREATE INDEX account_by_region ON account (region);
    CREATE TABLE entry (id INTEGER PRIMARY KEY, account_id REFERENCES account ON DELETE CASCADE, amount);
    CREATE TABLE counter (name TEXT PRIMARY KEY, value) WITHOUT ROWID;
    CREATE TABLE tag (name UNIQUE);
    CREATE TABLE history (transaction_number);
    CREATE TABLE entry_log (entry_id);
    CREATE TRIGGER log_entry AFTER INSERT ON entry BEGIN INSERT INTO entry_log VALUES (NEW.id); END;
    CREATE TABLE lazypage_sequential_table (name TEXT PRIMARY KEY);
    INSERT INTO lazypage_sequential_table VALUES ('history'), ('entry_log');
    CREATE VIRTUAL TABLE memo USING fts5(body);
    CREATE TRIGGER book_entry AFTER INSERT ON entry
        BEGIN UPDATE account SET balance = balance + NEW.amount WHERE id = NEW.account_id; END;
    WITH RECURSIVE series(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM series WHERE n < 39)
    INSERT INTO account SELECT n, n % 10, 100 FROM series;";
const FINAL_QUERIES: [&str; 7] = [
    "* FROM account",
    "* FROM entry",
    "* FROM counter",
    "* FROM tag",
    "* FROM memo",
    "rowid, * FROM history",
    "rowid, * FROM entry_log",
];
const NEXT_ENTRY_ID: &str =
    "(SELECT entry_id FROM committed_log WHERE rowid = (SELECT count(*) + 1 FROM entry_log))";

/// `seen` is a number that the application computed from the rows of the earlier statements.
fn generate_statement(random: &mut StdRng, seen: i64) -> String {
    let (id, key, amount) =
        (random.random_range(0..44), random.random_range(0..10), random.random_range(-60..60));
    match random.random_range(0..17) {
        0..=1 => format!("SELECT balance FROM account WHERE id = {id}"),
        2 => format!("SELECT count(*), sum(balance) FROM account WHERE region = {key}"),
        3 => format!("SELECT id, amount FROM entry WHERE account_id = {id} ORDER BY id"),
        4 => format!("SELECT count(*) FROM memo WHERE memo MATCH 'word{key}'"),
        5..=6 => format!("UPDATE account SET balance = {} WHERE id = {id}", seen % 200),
        7 => format!("UPDATE account SET region = {key} WHERE id = {id} RETURNING balance"),
        8 => format!(
            "UPDATE account SET balance = balance + 1 WHERE region = {key} AND balance < 100"
        ),
        9 => format!("INSERT INTO entry VALUES (NULL, {id}, {amount})"),
        10 => format!(
            "INSERT INTO entry SELECT NULL, id, 5 FROM account WHERE id = {id} RETURNING id"
        ),
        11 => format!("DELETE FROM account WHERE id = {id} AND balance < 90"),
        12 => format!("INSERT OR IGNORE INTO account VALUES ({id}, {key}, 50)"),
        13 => format!(
            "INSERT INTO counter VALUES ('c{key}', {seen}) ON CONFLICT DO UPDATE SET value = value + 1"
        ),
        14 => format!("INSERT OR IGNORE INTO tag VALUES ({id}), ({key})"),
        15 => format!("INSERT INTO memo VALUES ('word{key} {seen}')"),
        _ => format!("DELETE FROM memo WHERE memo MATCH 'word{key}'"),
    }
}

/// A statement, and its rows and changed row count, or `None` if it failed.
type Observation = (String, Option<(Vec<Vec<Value>>, u64)>);

struct Submitted {
    id: TransactionId,
    mode: WriteMode,
    observations: Vec<Observation>,
}

fn submit_transaction(device: &Device, random: &mut StdRng, number: usize) -> Result<Submitted> {
    let mode = MODES[[0, 1, 1, 1, 2][random.random_range(0..5)]];
    let statement_count = random.random_range(1..4);
    // Every transaction changes a page, and so has an LSN of its own.
    let last_sql = format!("INSERT INTO history VALUES ({number})");
    let mut observations: Vec<Observation> = Vec::new();
    let pending = if mode == WriteMode::Script {
        observations.extend((0..statement_count).map(|_| (generate_statement(random, 7), None)));
        observations.push((last_sql, None));
        let statements =
            observations.iter().map(|(sql, _)| Statement { optional: true, ..Statement::new(sql) });
        device.submit_script(
            &Script { statements: statements.collect(), ..Script::default() },
            &create_options(mode),
        )?
    } else {
        let (mut transaction, mut seen) = (device.begin_write(&create_options(mode))?, 7);
        for index in 0..=statement_count {
            let sql = if index < statement_count {
                generate_statement(random, seen)
            } else {
                last_sql.clone()
            };
            let rows = match transaction.execute(&sql, &[]) {
                Err(error) if error.kind == ErrorKind::SqlError => None,
                result => Some(result?.rows),
            };
            for value in rows.iter().flatten().flatten() {
                seen += if let Value::Integer(integer) = value { integer.abs() } else { 0 };
            }
            observations.push((sql, rows.map(|rows| (rows, transaction.get_changed_row_count()))));
        }
        transaction.submit()?
    };
    let id = pending.get_transaction_id().unwrap();
    if !device.get_status().is_offline {
        pending.wait()?;
    }
    Ok(Submitted { id, mode, observations })
}

fn convert_rows(rows: Vec<Vec<PlainValue>>) -> Vec<Vec<Value>> {
    let convert_value = |value| match value {
        PlainValue::Null => Value::Null,
        PlainValue::Integer(integer) => integer.into(),
        PlainValue::Real(real) => real.into(),
        PlainValue::Text(text) => text.into(),
        PlainValue::Blob(bytes) => bytes.into(),
    };
    rows.into_iter().map(|row| row.into_iter().map(convert_value).collect()).collect()
}

fn observe_plainly(plain: &Connection, sql: &str) -> Option<(Vec<Vec<Value>>, u64)> {
    let mut statement = plain.prepare(&sql.replace("NULL", NEXT_ENTRY_ID)).unwrap();
    let column_count = statement.column_count();
    let rows =
        statement.query_map([], |row| (0..column_count).map(|index| row.get(index)).collect());
    let rows = rows.unwrap().collect::<rusqlite::Result<_>>().ok()?;
    Some((convert_rows(rows), if statement.readonly() { 0 } else { plain.changes() }))
}

/// Uploads the outbox, discards what was refused, and returns the number of conflicts.
fn synchronize_device(device: &Device) -> usize {
    device.set_offline(false);
    let refused = device.sync().unwrap().refused;
    for write in refused.iter().rev() {
        assert!(matches!(write.state, WriteState::Refused | WriteState::Blocked), "{write:?}");
        device.discard_write(write.transaction_id).unwrap();
    }
    device.download_volume(|_, _| true).unwrap();
    refused.iter().filter(|write| write.error.as_ref().unwrap().kind == ErrorKind::Conflict).count()
}

fn run_seed(seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let volume = Volume::create(SCHEMA);
    let devices: Vec<Device> =
        (0..DEVICE_COUNT).map(|_| volume.create_device().download_all()).collect();
    let (mut submitted, mut conflict_count) = (Vec::new(), 0);
    for number in 0..STEP_COUNT {
        let device = &devices[random.random_range(0..DEVICE_COUNT)];
        if random.random_ratio(1, 4) {
            conflict_count += synchronize_device(device);
            device.set_offline(random.random_ratio(2, 3));
        }
        use ErrorKind::{Blocked, Conflict, SqlError, StaleSnapshot, Unavailable};
        match submit_transaction(device, &mut random, number) {
            Ok(transaction) => submitted.push(transaction),
            // A strict write cannot be queued behind a script.
            Err(error) if error.kind == Unavailable && device.get_status().is_offline => {}
            Err(error) if matches!(error.kind, Blocked | Conflict | SqlError | StaleSnapshot) => {}
            Err(error) => panic!("seed {seed}, transaction {number}: {error}"),
        }
    }
    conflict_count += devices.iter().map(synchronize_device).sum::<usize>();

    let mut accepted = BTreeMap::new();
    for transaction in &submitted {
        if let Some(Outcome::Committed { snapshot, .. }) =
            devices[0].find_outcome(transaction.id).unwrap()
        {
            assert!(accepted.insert(snapshot.lsn, transaction).is_none());
        }
    }
    let count_accepted =
        |mode| accepted.values().filter(|transaction| transaction.mode == mode).count();
    assert!(conflict_count > 0 && MODES.map(count_accepted)[1..].iter().all(|&count| count > 10));

    let plain = Connection::open_in_memory().unwrap();
    plain.execute_batch(&format!("PRAGMA foreign_keys = ON; {SCHEMA}")).unwrap();
    let reader = volume.create_device();
    plain.execute_batch("CREATE TABLE committed_log (entry_id)").unwrap();
    for row in reader.query("SELECT * FROM entry_log ORDER BY rowid", &[]).unwrap().rows.rows {
        plain.execute_batch(&format!("INSERT INTO committed_log VALUES ({})", row[0])).unwrap();
    }
    for (lsn, transaction) in accepted {
        for (sql, observed) in &transaction.observations {
            let expected = observe_plainly(&plain, sql);
            match transaction.mode {
                WriteMode::Script => assert!(expected.is_some(), "seed {seed}, LSN {lsn}: {sql}"),
                _ => assert_eq!(*observed, expected, "seed {seed}, LSN {lsn}: {sql}"),
            }
        }
    }
    for sql in FINAL_QUERIES.map(|query| format!("SELECT {query} ORDER BY 1")) {
        assert_eq!(
            reader.query(&sql, &[]).unwrap().rows.rows,
            convert_rows(query_rows(&plain, &sql)),
            "seed {seed}"
        );
    }
    volume.read_verified("SELECT count(*) FROM history");
}

#[test]
fn accepted_transactions_equal_a_serial_run_in_plain_sqlite() {
    let first_seed = std::env::var("LAZYPAGE_FIRST_SEED").map_or(0, |seed| seed.parse().unwrap());
    std::thread::scope(|scope| {
        for seed in first_seed..first_seed + SEED_COUNT {
            scope.spawn(move || run_seed(seed));
        }
    });
}
