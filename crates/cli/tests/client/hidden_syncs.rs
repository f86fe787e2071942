//! A sync that the application has not requested never lets a `strict` write overwrite an unseen commit.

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
