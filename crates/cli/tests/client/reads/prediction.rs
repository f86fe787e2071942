//! The read of one row of a list fetches the pages of its other rows.

use lazypage_client::{ErrorKind, MemoryStore, Value, params};

use crate::support::*;

const LIST_SQL: &str = "SELECT id FROM job WHERE owner = ?";

/// Opens the second row of a list with `detail_sql`. Returns how many rows then open offline.
fn count_offline_rows(device: &Device, detail_sql: &str) -> usize {
    let list = device.query(LIST_SQL, params![7]).unwrap().rows.rows;
    device.link.take_operations();
    device.query(detail_sql, &list[1]).unwrap();
    device.set_offline(true);
    assert_eq!(device.link.take_operations().len(), 1);
    let is_resident = |key: &&Vec<Value>| match device.query(detail_sql, key) {
        Ok(result) => result.rows.rows[0][0] == key[0],
        Err(error) if error.kind == ErrorKind::NotResident => false,
        Err(error) => panic!("{error}"),
    };
    list.iter().filter(is_resident).count()
}

#[test]
fn other_rows_become_resident_unless_that_is_disabled() {
    let volume = Volume::create(JOBS_SQL);
    for (is_enabled, expected_count) in [(true, 10), (false, 1)] {
        let device = volume
            .open_device(MemoryStore::default(), |client| client.with_read_prediction(is_enabled));
        let detail_sql = "SELECT id, status FROM job WHERE id = ?";
        assert_eq!(count_offline_rows(&device, detail_sql), expected_count);
    }
}

#[test]
fn rows_that_need_many_pages_each_are_not_fetched() {
    let volume = Volume::create(JOBS_SQL);
    let detail_sql = "SELECT min(id), max(status) FROM job WHERE id BETWEEN ?1 AND ?1 + 30";
    assert_eq!(count_offline_rows(&volume.create_device(), detail_sql), 1);
}
