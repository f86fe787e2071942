//! Generated commits against watches of many query shapes. Another replica supplies the expected rows.

use std::time::Duration;

use lazypage_client::{Value, Watch, WriteMode};
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::TIMEOUT;
use crate::support::*;

/// With small pages, the trees have three levels, and most commits split or merge some page.
const SCHEMA_SQL: &str = "
    CREATE TABLE item (id INTEGER PRIMARY KEY, owner INTEGER, label TEXT, body TEXT);
    CREATE INDEX item_by_owner ON item (owner);
    CREATE INDEX item_by_label ON item (label DESC);
    CREATE TABLE tag (item_id INTEGER, name TEXT, PRIMARY KEY (item_id, name)) WITHOUT ROWID;
    CREATE TABLE flag (id INTEGER PRIMARY KEY);
    CREATE VIRTUAL TABLE search USING fts5 (text);
    CREATE VIEW summary AS SELECT 1 AS value;
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 600)
    INSERT INTO item SELECT 2 * n, n % 40, printf('%04d%.*c', n * 7 % 600, n % 9 * 20, 'x'),
        printf('%.*c', n % 7 * n % 5 * 150, 'y') FROM series;
    INSERT INTO tag SELECT id, 'tag' || (id % 5) FROM item WHERE id % 3 = 0;";

fn generate_query(shape: usize, random: &mut StdRng) -> Option<String> {
    let (id, owner) = (random.random_range(0..1300), random.random_range(0..44));
    let label = format!("{:04}", id / 2);
    let mut queries = vec![
        format!("SELECT * FROM item WHERE id = {id}"),
        format!("SELECT id, owner FROM item WHERE id BETWEEN {id} AND {id} + 9"),
        format!("SELECT id FROM item WHERE id < {id} ORDER BY id DESC LIMIT 3"),
        format!("SELECT id, length(body) FROM item WHERE owner = {owner} ORDER BY id"),
        format!("SELECT count(*) FROM item WHERE owner = {owner}"),
        format!("SELECT max(id) FROM item WHERE owner = {owner}"),
        format!(
            "SELECT id FROM item WHERE owner IN ({owner}, {owner} + 2) AND id > {id} ORDER BY 1"
        ),
        format!("SELECT label FROM item WHERE label > '{label}' ORDER BY label LIMIT 4"),
        format!("SELECT EXISTS (SELECT 1 FROM item WHERE label GLOB '{label}*')"),
        format!("SELECT * FROM tag WHERE item_id >= {id} ORDER BY 1, 2 LIMIT 2"),
        format!(
            "SELECT id, name FROM item LEFT JOIN tag ON item_id = id WHERE owner = {owner} ORDER BY 1, 2"
        ),
        format!("SELECT (SELECT count(*) FROM item), (SELECT owner FROM item WHERE id = {id})"),
        format!("SELECT item.id FROM item, flag WHERE item.id > {id} ORDER BY 1 LIMIT 2"),
        format!("SELECT rowid FROM search WHERE search MATCH 'word{}' ORDER BY 1", owner % 4),
        "SELECT min(id), (SELECT max(id) FROM item) FROM item".into(),
        "SELECT DISTINCT owner FROM item ORDER BY 1".into(),
        "SELECT * FROM flag".into(),
        "SELECT * FROM summary".into(),
        "PRAGMA page_count".into(),
        "PRAGMA freelist_count".into(),
        "PRAGMA user_version".into(),
        format!("SELECT sum(payload), (SELECT id FROM item WHERE id = {id}) FROM dbstat"),
    ];
    (shape < queries.len()).then(|| queries.swap_remove(shape))
}

fn generate_write(random: &mut StdRng) -> String {
    let (id, owner) = (random.random_range(0..1300), random.random_range(0..44));
    let (length, width) = (random.random_range(0..900), [1, 1, 8, 60][random.random_range(0..4)]);
    let range = format!("id BETWEEN {id} AND {id} + {width}");
    let label = format!("printf('%04d%.*c', (id + {length}) % 650, {length} % 200, 'z')");
    match random.random_range(0..40) {
        0..10 => format!(
            "WITH RECURSIVE series(id) AS (SELECT {id} UNION ALL SELECT id + 1 FROM series LIMIT {width})
            INSERT OR IGNORE INTO item SELECT id, (id + {owner}) % 44, {label}, 'new' FROM series"
        ),
        10..16 => format!("DELETE FROM item WHERE {range}"),
        16..20 => format!("UPDATE item SET owner = {owner} WHERE {range}"),
        20..23 => format!("UPDATE item SET label = {label} WHERE {range}"),
        23..26 => format!("UPDATE item SET body = printf('%.*c', {length}, 'w') WHERE {range}"),
        // Only the last overflow page of a long value changes.
        26..29 => format!(
            "UPDATE item SET body = substr(body, 1, length(body) - 1) || {owner} % 10 WHERE id % 3 = {id} % 3
            AND id BETWEEN {id} AND {id} + 200"
        ),
        29..32 => format!("INSERT OR IGNORE INTO tag SELECT id, 'tag{owner}' FROM item WHERE {range}"),
        32..34 => format!("DELETE FROM tag WHERE item_id BETWEEN {id} AND {id} + {width}"),
        34 => format!("INSERT OR IGNORE INTO flag VALUES ({owner})"),
        35 => "DELETE FROM flag".into(),
        36 => format!("INSERT INTO search VALUES ('word{}')", owner % 4),
        37 => format!("DROP VIEW summary; CREATE VIEW summary AS SELECT {owner} % 3 AS value"),
        38 => format!("PRAGMA user_version = {owner}"),
        _ => format!("DELETE FROM item WHERE owner = {owner}"),
    }
}

struct CheckedWatch {
    sql: String,
    watch: Watch,
    rows: Option<Vec<Vec<Value>>>,
}

impl CheckedWatch {
    fn create(device: &Device, sql: String) -> Self {
        Self { watch: device.watch(&sql, &[]).unwrap(), sql, rows: None }
    }

    /// Asserts that the watch reports the rows of `reference` if and only if they have changed.
    /// Returns whether they have.
    fn check_rows(&mut self, reference: &Device, timeout: Duration, write: &str) -> bool {
        let expected = Some(reference.query(&self.sql, &[]).unwrap().rows.rows);
        let is_changed = expected != self.rows;
        let result = self.watch.wait_for_rows(if is_changed { timeout } else { Duration::ZERO });
        let reported = result.unwrap().map(|result| result.rows.rows);
        assert_eq!(reported, expected.clone().filter(|_| is_changed), "{} after {write}", self.sql);
        self.rows = expected;
        is_changed
    }
}

fn create_volume(auto_vacuum: u64) -> Volume {
    Volume::create(&format!(
        "PRAGMA page_size = 512; PRAGMA auto_vacuum = {auto_vacuum}; {SCHEMA_SQL}"
    ))
}

fn generate_queries(random: &mut StdRng) -> Vec<String> {
    (0..).map_while(|shape| generate_query(shape, random)).collect()
}

/// The device itself decides which watches to rerun, after a sync or a queued write.
#[test]
fn device_reruns_every_watch_whose_rows_have_changed() {
    for seed in 0..2 {
        let (volume, random) = (create_volume(seed), &mut StdRng::seed_from_u64(seed));
        let (device, office) = (volume.create_device(), volume.create_device());
        let queries = Vec::from_iter((0..3).flat_map(|_| generate_queries(random)));
        let mut watches =
            Vec::from_iter(queries.into_iter().map(|it| CheckedWatch::create(&device, it)));
        let (mut write, mut change_count) = (String::new(), 0);
        for step in 0..100 {
            device.set_offline(false);
            device.sync().unwrap();
            device.download_volume(|_, _| true).unwrap();
            device.set_offline(true);
            let mut check_watches = |write: &str| {
                for watch in &mut watches {
                    change_count += u32::from(watch.check_rows(&device, Duration::ZERO, write));
                }
            };
            check_watches(&write);
            write = generate_write(random);
            if step % 4 == 0 {
                device.queue_sql(&write, WriteMode::Strict);
                check_watches(&write);
            } else {
                office.sync().unwrap();
                office.execute(&write, &[], &create_options(WriteMode::Strict)).unwrap();
            }
        }
        assert!(change_count > 500, "{change_count}");
    }
}

/// Each device has one watch, so only the node's match of its filter makes it sync.
#[test]
fn node_notifies_every_device_whose_rows_have_changed() {
    let (volume, random) = (create_volume(0), &mut StdRng::seed_from_u64(2));
    let office = volume.create_device();
    let create_watch = |sql| CheckedWatch::create(&volume.create_device(), sql);
    let mut watches = Vec::from_iter(generate_queries(random).into_iter().map(create_watch));
    let mut write = String::new();
    for _ in 0..60 {
        for watch in &mut watches {
            watch.check_rows(&office, TIMEOUT, &write);
        }
        write = generate_write(random);
        office.execute(&write, &[], &create_options(WriteMode::Strict)).unwrap();
    }
}
