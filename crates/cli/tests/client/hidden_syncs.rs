//! A sync that the application has not requested never lets a write overwrite an unseen commit.

use lazypage_client::{ErrorKind, Result, Value, WriteMode, WriteOptions, parse_script};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::support::*;

const SCHEMA_SQL: &str = "
    CREATE TABLE stock (quantity); INSERT INTO stock VALUES (0);
    CREATE TABLE visit (counter); INSERT INTO visit VALUES (0);
    CREATE TABLE photo (content);";
const STOCK_QUERY: &str = "SELECT quantity FROM stock";
const VISIT_SQL: &str = "UPDATE visit SET counter = counter + 1";

fn read_quantity(device: &Device) -> i64 {
    let Value::Integer(quantity) = device.read_value(STOCK_QUERY) else { panic!("no integer") };
    quantity
}

/// Makes a write that does not touch `stock`, and that leads to a sync.
fn write_other_table(device: &Device, random: &mut StdRng) {
    let mode = [WriteMode::Checked, WriteMode::Script][random.random_range(0..2)];
    match random.random_range(0..3) {
        0 => drop(device.execute(VISIT_SQL, &[], &create_options(mode)).unwrap()),
        1 => _ = device.queue_sql(VISIT_SQL, mode),
        _ => {
            let script = parse_script("INSERT INTO photo VALUES (?)", &[vec![7u8; 200_000].into()]);
            let options = WriteOptions { is_background: true, ..create_options(mode) };
            drop(device.queue_script(&script, &options).unwrap());
        }
    }
}

fn write_quantity(device: &Device, quantity: i64, is_interactive: bool) -> Result<()> {
    let (sql, options) = ("UPDATE stock SET quantity = ?", WriteOptions::default());
    if !is_interactive {
        return device.execute(sql, &[quantity.into()], &options).map(drop);
    }
    let mut transaction = device.begin_write(&options)?;
    transaction.execute(sql, &[quantity.into()])?;
    transaction.commit().map(drop)
}

#[test]
fn strict_write_is_stale_exactly_if_its_read_has_missed_a_commit() {
    let volume = Volume::create(SCHEMA_SQL);
    let (device, other) = (volume.create_device().download_all(), volume.create_device());
    let (mut expected_quantity, mut stale_count) = (0, 0);
    for seed in 0..60 {
        let random = &mut StdRng::seed_from_u64(seed);
        device.sync().unwrap();
        let (read_index, commit_index) = (random.random_range(0..3), random.random_range(0..4));
        let mut quantity = 0;
        for index in 0..3 {
            if index == commit_index {
                let sql = "UPDATE stock SET quantity = quantity + 10";
                other.execute(sql, &[], &create_options(WriteMode::Script)).unwrap();
                expected_quantity += 10;
            }
            if index == read_index {
                quantity = read_quantity(&device);
            }
            if random.random() {
                write_other_table(&device, random);
            }
        }
        let is_interactive = random.random();
        let result = write_quantity(&device, quantity + 1, is_interactive);
        let expected_kind = (quantity != expected_quantity).then_some(ErrorKind::StaleSnapshot);
        assert_eq!(result.as_ref().err().map(|it| it.kind), expected_kind, "seed {seed}");
        if result.is_err() {
            stale_count += 1;
            write_quantity(&device, read_quantity(&device) + 1, is_interactive).unwrap();
        }
        expected_quantity += 1;
    }
    assert!((10..50).contains(&stale_count), "{stale_count} of 60 writes were stale");
    assert_eq!(volume.read_verified(STOCK_QUERY), expected_quantity.into());
}

#[test]
fn page_transaction_is_stale_after_an_unseen_commit() {
    let volume = Volume::create(SCHEMA_SQL);
    let device = volume.create_device().download_all();
    volume.commit_sql("UPDATE stock SET quantity = 10");
    device.execute(VISIT_SQL, &[], &create_options(WriteMode::Checked)).unwrap();
    let append_page = || {
        let mut transaction = device.begin_pages()?;
        let page = vec![1; transaction.get_page_size()];
        transaction.write_page(transaction.get_page_count(), &page)?;
        transaction.commit(&WriteOptions::default())
    };
    assert_eq!(append_page().unwrap_err().kind, ErrorKind::StaleSnapshot);
    append_page().unwrap();
}

const JOB_COUNT: usize = 6;

fn read_hours(device: &Device) -> Vec<i64> {
    let rows = device.query("SELECT hours FROM task ORDER BY id", &[]).unwrap().rows.rows;
    Vec::from_iter(rows.iter().map(|row| match row[0] {
        Value::Integer(hours) => hours,
        _ => panic!("no integer"),
    }))
}

/// Commits `sql` as a `checked` write, by one of three calls.
fn write_checked(device: &Device, sql: &str, random: &mut StdRng) -> Result<()> {
    let options = create_options(WriteMode::Checked);
    match random.random_range(0..3) {
        0 => device.execute(sql, &[], &options).map(drop),
        1 => {
            let mut pending = device.queue_script(&parse_script(sql, &[]), &options)?;
            pending.wait_and_remove_if_refused().map(drop)
        }
        _ => {
            let mut transaction = device.begin_write(&options)?;
            transaction.execute(sql, &[])?;
            transaction.commit().map(drop)
        }
    }
}

#[test]
fn checked_write_conflicts_exactly_if_it_overwrites_an_unseen_value() {
    let (mut conflict_count, mut unseen_move_count) = (0, 0);
    for seed in 0..12 {
        let random = &mut StdRng::seed_from_u64(seed);
        let volume = Volume::create(&format!(
            "CREATE TABLE task (id INTEGER PRIMARY KEY, hours, padding);
             WITH RECURSIVE n(id) AS (VALUES (0) UNION ALL SELECT id + 1 FROM n LIMIT {JOB_COUNT})
               INSERT INTO task SELECT id, 0, zeroblob(1500) FROM n;
             CREATE TABLE site (id INTEGER PRIMARY KEY, name UNIQUE); INSERT INTO site VALUES (0, 'free');
             CREATE TABLE note (id INTEGER PRIMARY KEY {}, site_id REFERENCES site, body UNIQUE)",
            ["", "AUTOINCREMENT"][seed as usize % 2]
        ));
        let (mut device, other) = (volume.create_device(), volume.create_device());
        if seed % 3 > 0 {
            device = device.download_all();
        }
        let script_options = create_options(WriteMode::Script);
        let second_run =
            WriteOptions { retry: true, hides_retry: true, ..create_options(WriteMode::Checked) };
        let (mut seen, mut committed) = (read_hours(&device), vec![0; JOB_COUNT]);
        let (mut site_id, mut note_bodies, mut commit_base_lsn) = (0, Vec::new(), 0);
        for step in 1..=60 {
            let (index, context) = (random.random_range(0..JOB_COUNT), format!("{seed}, {step}"));
            let increment = format!("UPDATE task SET hours = hours + 1 WHERE id = {index}");
            match random.random_range(0..12) {
                0 => seen = read_hours(&device),
                1 | 2 => {
                    site_id += 1;
                    let sql = format!("{increment}; INSERT INTO site VALUES ({site_id}, {step})");
                    other.execute(&sql, &[], &script_options).unwrap();
                    committed[index] += 1;
                    commit_base_lsn = device.get_status().snapshot.unwrap().id.lsn;
                }
                3 | 4 => {
                    let options = if random.random() { &second_run } else { &script_options };
                    device.execute(&increment, &[], options).unwrap();
                    device.wait_for_own_writes();
                    (seen[index], committed[index]) = (seen[index] + 1, committed[index] + 1);
                }
                // The parent may be missing from the snapshot of the last read.
                5 => {
                    let sql = format!("INSERT INTO note VALUES (NULL, {site_id}, {step})");
                    device.execute(&sql, &[], &second_run).unwrap();
                    device.wait_for_own_writes();
                    note_bodies.push(step);
                }
                6 if let Some(body) = note_bodies.pop() => {
                    let verb = ["DELETE FROM note", "UPDATE note SET body = -body"][index % 2];
                    let sql = format!("{verb} WHERE body = {body}");
                    write_checked(&device, &sql, random).expect(&context);
                }
                _ => {
                    let sql = format!("UPDATE task SET hours = {} WHERE id = {index}", step * 100);
                    let lsn = device.get_status().snapshot.unwrap().id.lsn;
                    let error_kind = write_checked(&device, &sql, random).err().map(|it| it.kind);
                    let is_unseen = seen[index] != committed[index];
                    assert_eq!(error_kind, is_unseen.then_some(ErrorKind::Conflict), "{context}");
                    if is_unseen {
                        conflict_count += 1;
                        unseen_move_count += u32::from(lsn > commit_base_lsn);
                        // The repetition passes. Only its snapshot is known from then on.
                        device.wait_for_own_writes();
                        if lsn <= commit_base_lsn {
                            device.sync().unwrap();
                        }
                        write_checked(&device, &sql, random).expect(&context);
                    }
                    (seen[index], committed[index]) = (step * 100, step * 100);
                    if is_unseen {
                        seen = read_hours(&device);
                    }
                }
            }
        }
        device.sync().unwrap();
        assert_eq!(read_hours(&device), committed);
    }
    assert!(unseen_move_count >= 10, "{unseen_move_count} of {conflict_count} followed a move");
}

#[test]
fn write_that_lacks_pages_after_a_hidden_sync_is_checked_against_the_last_read() {
    for is_changed in [false, true] {
        let volume = Volume::create(SCHEMA_SQL);
        let device = volume.create_device().download_all();
        // An unfinished transaction adds no query to the working set, so the sync only invalidates its page.
        let mut transaction = device.begin_read(Default::default()).unwrap();
        transaction.query(STOCK_QUERY, &[]).unwrap();
        drop(transaction);
        let quantity = if is_changed { 10 } else { 0 };
        volume.commit_sql(&format!(
            "UPDATE stock SET quantity = {quantity}; INSERT INTO stock VALUES (7)"
        ));
        let options = WriteOptions { retry: true, ..create_options(WriteMode::Checked) };
        device.execute(VISIT_SQL, &[], &options).unwrap();
        device.wait_for_own_writes();
        device.set_offline(true);
        let script = parse_script("UPDATE stock SET quantity = 1 WHERE rowid = 1", &[]);
        let result = device.queue_script(&script, &Default::default()).and_then(|pending| {
            device.set_offline(false);
            pending.wait()
        });
        assert_eq!(result.err().map(|it| it.kind), is_changed.then_some(ErrorKind::Conflict));
    }
}

#[test]
fn check_fetches_the_pages_of_all_own_writes_in_one_round_trip() {
    let tables = ["part", "site", "job"];
    let create_table =
        |name| format!("CREATE TABLE {name} (value); INSERT INTO {name} VALUES (0);");
    let volume = Volume::create(&(tables.map(create_table).concat() + SCHEMA_SQL));
    let device = volume.create_device();
    read_quantity(&device);
    volume.commit_sql(VISIT_SQL);
    let second_run =
        WriteOptions { retry: true, hides_retry: true, ..create_options(WriteMode::Checked) };
    for table in tables {
        device.execute(&format!("UPDATE {table} SET value = 1"), &[], &second_run).unwrap();
        device.wait_for_own_writes();
    }
    let options = create_options(WriteMode::Checked);
    let result = device.execute("UPDATE job SET value = 2", &[], &options).unwrap();
    // The other one commits the write.
    assert_eq!(result.statistics.round_trips, 2);
}
