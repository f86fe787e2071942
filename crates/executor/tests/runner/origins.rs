//! Generated `script` writes whose triggers and constraints act differently on the server.

use std::collections::BTreeMap;

use lazypage_core::script::{RowName, Script};
use lazypage_executor::RunMode;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::support::{Volume, create_script};

const NAMES: [&str; 5] = ["a", "b", "c", "d", "e"];
const TABLES: [&str; 4] = ["task", "log", "document", "area"];
const SCHEMA_SQL: &str = "
    CREATE TABLE task (id INTEGER PRIMARY KEY, name UNIQUE); CREATE TABLE log (name);
    CREATE VIRTUAL TABLE document USING fts5(name);
    CREATE VIRTUAL TABLE area USING rtree(id, low, high, +name);
    CREATE VIEW request AS SELECT name FROM task;
    CREATE TRIGGER add_request INSTEAD OF INSERT ON request
        BEGIN INSERT INTO task (name) VALUES (new.name); END;
    CREATE TABLE rule (step, name);";

/// Returns a trigger with two steps. Each acts on the names that the table `rule` lists for it.
fn generate_trigger(random: &mut StdRng, index: usize) -> String {
    let timing = ["BEFORE", "AFTER"].choose(random).unwrap();
    let steps = [2 * index, 2 * index + 1].map(|step| {
        let action = match TABLES.get(random.random_range(0..=TABLES.len())) {
            Some(table) => format!("INSERT INTO {table} (name) SELECT new.name || {step}"),
            None => "SELECT RAISE(IGNORE)".to_owned(),
        };
        format!("{action} FROM rule WHERE step = {step} AND name = new.name;")
    });
    format!("CREATE TRIGGER t{index} {timing} INSERT ON task BEGIN {} END;", steps.concat())
}

fn generate_rules(random: &mut StdRng) -> String {
    let rules = (0..8).flat_map(|step| NAMES.map(|name| format!(", ({step}, '{name}')")));
    let rules = String::from_iter(rules.filter(|_| random.random_bool(0.4)));
    format!("DELETE FROM rule; INSERT INTO rule VALUES (NULL, NULL){rules};")
}

/// Returns the rowid of each row, by its table and its name, which no other row of that table has.
fn read_rowids(volume: &mut Volume) -> BTreeMap<(&'static str, String), i64> {
    let mut rowids = BTreeMap::new();
    for table in TABLES {
        for row in volume.run_sql(&format!("SELECT name, rowid FROM {table}")).unwrap().rows.rows {
            let rowid = row[1].to_string().parse().unwrap();
            assert_eq!(rowids.insert((table, row[0].to_string()), rowid), None);
        }
    }
    rowids
}

#[test]
fn each_shown_row_commits_with_its_rowid_and_no_other_row_takes_it() {
    let (mut kept_count, mut new_count) = (0, 0);
    for seed in 0..300 {
        let random = &mut StdRng::seed_from_u64(seed);
        let triggers = String::from_iter((0..3).map(|index| generate_trigger(random, index)));
        let mut server =
            Volume::create_server(&format!("{SCHEMA_SQL}{triggers}{}", generate_rules(random)));
        let (first_names, last_names) = NAMES.split_at(random.random_range(1..NAMES.len()));
        let sql = [first_names, last_names].map(|names| {
            let target = ["task", "task", "request"].choose(random).unwrap();
            format!("INSERT OR IGNORE INTO {target} (name) VALUES ('{}');", names.join("'), ('"))
        });
        let mut device = server.create_device();
        // A forced `checked` write runs like a `script` write.
        let mode = *[RunMode::RecordScript, RunMode::RecordChecked].choose(random).unwrap();
        let local_run = device.run_script(&create_script(&sql.concat()), mode).unwrap();
        let mut script = local_run.script.unwrap();
        script.clear_expectations();
        let concurrent_writes = [
            generate_rules(random),
            generate_trigger(random, 3),
            format!("DROP TRIGGER t{}", random.random_range(0..3)),
            format!(
                "DELETE FROM rule WHERE name = '{0}'; INSERT INTO task (name) VALUES ('{0}')",
                NAMES.choose(random).unwrap()
            ),
        ];
        for sql in concurrent_writes.iter().filter(|_| random.random_bool(0.5)) {
            server.query(sql);
        }
        let other_rowids = read_rowids(&mut server);
        let effects = server.submit_script(&script).unwrap().rows.effects.unwrap();
        let shown_rowids = read_rowids(&mut device.volume);
        let mut committed_rowids = read_rowids(&mut server);
        committed_rowids.retain(|key, _| !other_rowids.contains_key(key));
        for (key, rowid) in committed_rowids {
            let mut holders = shown_rowids.iter();
            let holder = holders.find(|(other, shown)| (other.0, **shown) == (key.0, rowid));
            let is_shown = shown_rowids.contains_key(&key);
            assert_eq!(holder.map(|(key, _)| key), is_shown.then_some(&key), "seed {seed}");
            let is_confirmed = local_run.shown_rows.iter().any(|row| {
                row.name == RowName::AssignedRowids(rowid, rowid)
                    && effects.contains_row(&row.hashes)
            });
            assert!(is_confirmed || !is_shown, "seed {seed}: {key:?}");
            *(if is_shown { &mut kept_count } else { &mut new_count }) += 1;
        }
    }
    assert!(kept_count > 1500 && new_count > 500, "{kept_count} kept rows, {new_count} new rows");
}

/// Queues `sql`, whose trigger inserts into the same table. Returns the server and the shown rowids.
fn queue_with_trigger(sql: &str) -> (Volume, Script, BTreeMap<(&'static str, String), i64>) {
    let server = Volume::create_server(&format!(
        "{SCHEMA_SQL} INSERT INTO rule VALUES (0, 'a'), (0, 'b'), (0, 'c');
        CREATE TRIGGER add_call AFTER INSERT ON task
            BEGIN INSERT INTO task (name) VALUES ('call ' || new.name); END"
    ));
    let mut device = server.create_device();
    device.queue_write(sql, RunMode::RecordScript);
    (server, device.outbox.remove(0), read_rowids(&mut device.volume))
}

#[test]
fn rows_of_a_select_keep_their_rowids_without_the_trigger() {
    let (mut server, script, mut expected) =
        queue_with_trigger("INSERT INTO task (name) SELECT name FROM rule");
    server.query("DROP TRIGGER add_call");
    server.submit_script(&script).unwrap();
    expected.retain(|(_, name), _| !name.contains("call"));
    assert_eq!(read_rowids(&mut server), expected);
}

#[test]
fn recording_without_origins_keeps_its_rowids() {
    let (mut server, mut script, expected) =
        queue_with_trigger("INSERT INTO task (name) VALUES ('a'), ('b')");
    // Another recording gives it the shown inserts that release 0.3.0 has listed.
    script.set_rowid_origins(None);
    let mut device = server.create_device();
    let script = device.run_script(&script, RunMode::RecordScript).unwrap().script.unwrap();
    assert_eq!(script.get_rowid_origins(), None);
    server.submit_script(&script).unwrap();
    assert_eq!(read_rowids(&mut server), expected);
}
