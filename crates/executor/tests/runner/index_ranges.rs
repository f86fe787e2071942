//! `lazypage_read_index`, against the order that SQL gives the same keys.

use crate::support::Volume;

const SCHEMA_SQL: &str = "
    CREATE TABLE item(id INTEGER PRIMARY KEY, name, size);
    CREATE INDEX item_by_name ON item(name COLLATE NOCASE, size DESC);
    WITH RECURSIVE series(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM series LIMIT 60)
    INSERT INTO item SELECT id, iif(id % 9, format('%s%.300c', char(65 + id % 5 + id % 2 * 32), '-'), NULL),
        id % 7 * 0.5 FROM series;";
const ORDER_SQL: &str = "ORDER BY name COLLATE NOCASE, size DESC, id";

fn read_range(volume: &mut Volume, arguments: &str) -> String {
    volume.query(&format!("SELECT hex(lazypage_read_index({arguments})) FROM item LIMIT 1"))
}

#[test]
fn result_changes_exactly_with_the_entries_between_its_bounds() {
    for encoding in ["UTF-8", "UTF-16le"] {
        for (has_low, has_high) in [(true, true), (false, true), (true, false), (false, false)] {
            let mut volume =
                Volume::create(&format!("PRAGMA encoding = '{encoding}'; {SCHEMA_SQL}"));
            let keys = volume.query(&format!("SELECT name, size, id FROM item {ORDER_SQL}"));
            let keys = Vec::from_iter(keys.split(';').map(|key| key.replace('|', ", ")));
            let arguments =
                format!("'item_by_name', 99, {has_low}, {has_high}, {}, {}", keys[4], keys[41]);
            for (index, key) in keys.iter().enumerate().take(59) {
                let old_result = read_range(&mut volume, &arguments);
                let rowid = key.rsplit(' ').next().unwrap();
                volume.query(&format!("DELETE FROM item WHERE id = {rowid}"));
                let is_in_range = (!has_low || index >= 4) && (!has_high || index <= 41);
                assert_eq!(
                    read_range(&mut volume, &arguments) != old_result,
                    is_in_range,
                    "{index}"
                );
            }
        }
    }
}

#[test]
fn table_without_rowid_is_read_by_its_primary_key() {
    let mut volume = Volume::create_server(
        "CREATE TABLE item(size, name PRIMARY KEY) WITHOUT ROWID;
         INSERT INTO item VALUES (5, 'a'), (6, 'c'), (7, 'e')",
    );
    assert_eq!(read_range(&mut volume, "'item', 9, 1, 1, 'b', 'd'"), "'030F016306'");
    assert_eq!(read_range(&mut volume, "'item', 1, 0, 0, NULL, NULL"), "'030F016105'");
    assert_eq!(read_range(&mut volume, "'item', 9, 1, 0, zeroblob(3), NULL"), "''");
}

#[test]
fn invalid_arguments_give_null_or_an_error() {
    let mut volume = Volume::create(SCHEMA_SQL);
    for name in ["absent", "item", "item_by_name"] {
        let sql = format!("SELECT lazypage_read_index('{name}', 9, 1, 1, 1, 2) FROM item LIMIT 1");
        assert_eq!(volume.query(&sql), "NULL");
    }
    let call = "lazypage_read_index('item_by_name', 9, 0, 0, 1, 1, 1, 2, 2, 2)";
    for sql in [
        "SELECT lazypage_read_index() FROM item",
        "SELECT lazypage_read_index(NULL, 9, 1, 1, 1, 2) FROM item",
        &format!("CREATE VIEW entries AS SELECT {call} FROM item; SELECT * FROM entries"),
    ] {
        assert!(volume.run_sql(sql).unwrap_err().message.contains("lazypage_read_index"), "{sql}");
    }
}
