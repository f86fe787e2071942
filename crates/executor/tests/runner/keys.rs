//! The key list of a commit.

use std::collections::BTreeMap;

use lazypage_core::script::{KeyCoverage, KeyList, KeySet, RowFate, TableChange, Value};
use lazypage_executor::{RunMode, RunOptions};
use proptest::prelude::*;

use crate::support::{Volume, create_script};

const SCHEMA: &str = "CREATE TABLE job (id INTEGER PRIMARY KEY, name UNIQUE);
    CREATE TABLE note (job_id REFERENCES job ON DELETE CASCADE);
    CREATE TABLE tag (name PRIMARY KEY, color) WITHOUT ROWID;
    CREATE TABLE log (text);
    CREATE TRIGGER log_tag AFTER UPDATE ON tag BEGIN INSERT INTO log VALUES (new.name); END;
    INSERT INTO job VALUES (1, 'a'), (2, 'b'), (4, 'd');
    INSERT INTO note VALUES (2);
    INSERT INTO tag VALUES ('x', 0), ('y', 0);
    INSERT INTO log (rowid, text) VALUES (1, 'a'), (3, 'c')";

/// Formats each table's change, and its inserted (+), updated (~), deleted (-) and rewritten (=) keys.
fn format_list(list: &KeyList) -> String {
    let mut words =
        Vec::from_iter((list.coverage != KeyCoverage::Complete).then(|| "?".to_owned()));
    for table in &list.tables {
        words.push(format!("{}:", table.name));
        words.extend((table.change != TableChange::None).then(|| format!("{:?}", table.change)));
        let sets = [&table.inserted, &table.updated, &table.deleted, &table.rewritten];
        for (sign, set) in "+~-=".chars().zip(sets) {
            words.extend(set.rowids.iter_ranges().flatten().map(|rowid| format!("{sign}{rowid}")));
            words.extend(set.primary_keys.iter().map(|key| format!("{sign}{}", key[0])));
        }
    }
    words.join(" ").replace(['"', '\''], "")
}

fn check_lists(cases: &[(&str, &str)]) {
    for (sql, expected) in cases {
        let keys = Volume::create(SCHEMA).run_sql(sql).unwrap().keys;
        assert_eq!(format_list(&keys), *expected, "{sql}");
    }
}

#[test]
fn list_has_the_net_effect_of_statements_triggers_and_cascades() {
    check_lists(&[
        ("DELETE FROM job WHERE id = 2", "job: -2 note: -1"),
        ("DELETE FROM log", "log: -1 -3"),
        ("REPLACE INTO job VALUES (1, 'd')", "job: -4 =1"),
        ("UPDATE job SET id = 3 WHERE id = 4", "job: +3 -4"),
        ("UPDATE OR REPLACE job SET id = 1 WHERE id = 4", "job: +1 -1 -4"),
        ("DELETE FROM note; INSERT INTO note VALUES (2)", "note: +1 -1"),
        ("DELETE FROM note; INSERT INTO note SELECT 2", "note: +1 -1"),
        ("INSERT INTO job VALUES (1, 'z') ON CONFLICT DO UPDATE SET name = 'z'", "job: ~1"),
        ("UPDATE tag SET color = 1 WHERE name = 'x'", "log: +4 tag: ~x"),
        (
            "UPDATE tag SET name = 'z' WHERE name = 'x'; REPLACE INTO tag VALUES ('y', 1)",
            "log: +4 tag: +z -x =y",
        ),
        ("BEGIN; DELETE FROM log; ROLLBACK; DELETE FROM note", "note: -1"),
    ]);
}

#[test]
fn list_follows_tables_through_schema_changes() {
    check_lists(&[
        ("ALTER TABLE log RENAME TO audit; DELETE FROM audit", "audit: RenamedFrom(log) -1 -3"),
        ("ALTER TABLE log RENAME TO audit; ALTER TABLE audit RENAME TO LOG", ""),
        ("SAVEPOINT step; DROP TABLE log; ROLLBACK TO step; RELEASE step", ""),
        ("CREATE TABLE IF NOT EXISTS log (text); DROP TABLE note", "note: Dropped"),
        ("CREATE TABLE copy AS SELECT * FROM log", "copy: Created +1 +2"),
        ("VACUUM", "log: Rewritten"),
        ("PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = sql || ' '", "?"),
    ]);
}

#[test]
fn rebuild_keeps_only_the_rows_that_it_copies_with_their_rowids() {
    for (source, expected) in [
        ("SELECT * FROM job", "job: ~1 ~2 ~4"),
        ("SELECT id, upper(name) FROM job WHERE id < 4", "job: ~1 ~2 -4"),
        ("SELECT id, name FROM job ORDER BY name DESC", "job: ~1 ~2 ~4"),
        ("SELECT job.* FROM log CROSS JOIN job WHERE log.rowid = 1", "job: ~1 ~2 ~4"),
        ("SELECT job.* FROM job CROSS JOIN log WHERE log.rowid = 1", "job: ~1 ~2 ~4"),
        ("SELECT NULL, name FROM job WHERE id < 4", "job: ~1 ~2 -4"),
        ("SELECT 4 / id, name FROM job", "job: Rewritten =1 =2 =4"),
        ("SELECT NULL, name FROM job", "job: Rewritten +1 +2 +3 -1 -2 -3"),
    ] {
        let (columns, copy) = ("(id INTEGER PRIMARY KEY, name)", source.replace("job", "old_job"));
        let create_first = format!(
            "CREATE TABLE new_job {columns}; INSERT INTO new_job {source}; DROP TABLE job;
            ALTER TABLE new_job RENAME TO job"
        );
        let rename_first = format!(
            "PRAGMA foreign_keys = OFF; ALTER TABLE job RENAME TO old_job; CREATE TABLE job {columns};
            INSERT INTO job {copy}; DROP TABLE old_job"
        );
        check_lists(&[(&create_first, expected), (&rename_first, expected)]);
        // SQLite buffers the SELECT for a trigger and for RETURNING. Only supplied rowids are then copies.
        let trigger = "CREATE TRIGGER audit BEFORE INSERT ON new_job BEGIN SELECT 1; END; INSERT";
        let with_trigger = create_first.replace("INSERT", trigger);
        let with_returning = create_first.replace("; DROP", " RETURNING id; DROP");
        if !source.ends_with("NULL, name FROM job WHERE id < 4") {
            check_lists(&[(&with_trigger, expected), (&with_returning, expected)]);
        }
    }
}

/// The rows of `template` have the rowids that SQLite assigns to their copies.
#[test]
fn assigned_rowid_of_another_table_is_a_new_row() {
    let fill_job = "INSERT INTO job (name) SELECT name FROM template";
    let recreate_job = "PRAGMA foreign_keys = OFF; DROP TABLE job; CREATE TABLE job (id INTEGER PRIMARY KEY, name)";
    for (earlier_sql, sql, expected) in [
        ("", format!("DELETE FROM job; {fill_job}"), "job: +1 +2 -1 -2 -4 note: -1"),
        ("", format!("{recreate_job}; {fill_job}"), "job: Rewritten +1 +2 -1 -2"),
        (recreate_job, fill_job.to_owned(), "job: +1 +2"),
        (
            "",
            "DELETE FROM log; INSERT INTO log SELECT name FROM template".into(),
            "log: +1 +2 -1 -3 =1 =2",
        ),
        ("DELETE FROM job", "INSERT INTO job SELECT * FROM template".into(), "job: +1 +2 =1 =2"),
    ] {
        let mut volume = Volume::create(&format!(
            "{SCHEMA}; CREATE TABLE template (id INTEGER PRIMARY KEY, name);
            INSERT INTO template VALUES (1, 'a'), (2, 'b'); {earlier_sql}"
        ));
        let list = format_list(&volume.run_sql(&sql).unwrap().keys);
        assert_eq!(list, expected, "{earlier_sql}; {sql}");
        let (table, _) = expected.split_once(':').unwrap();
        let fate = volume.history.find_fates(1).get_fate(table, 1);
        assert_eq!(matches!(fate, RowFate::Replaced(_)), earlier_sql.is_empty(), "{sql}");
    }
}

/// `#` stands for a number that no other row has had, and `@` and `$` for rowids.
const GENERATED_STATEMENTS: [&str; 10] = [
    "INSERT INTO item VALUES (NULL, #, 0)",
    "INSERT OR IGNORE INTO item VALUES (@, #, 0)",
    "REPLACE INTO item VALUES (@, #, 0)",
    "UPDATE item SET version = version + 1 WHERE id BETWEEN @ AND $",
    "UPDATE OR REPLACE item SET id = $, number = # WHERE id = @ AND id <> $",
    "DELETE FROM item WHERE id BETWEEN @ AND $",
    "DELETE FROM item",
    "SAVEPOINT step",
    "ROLLBACK TO step",
    "RELEASE step; SAVEPOINT step",
];

proptest! {
    #[test]
    fn list_equals_the_difference_of_two_snapshots(
        steps in prop::collection::vec((0..GENERATED_STATEMENTS.len(), 1..7_i64, 1..7_i64), 1..12),
        mode in prop::sample::select(&[RunMode::Plain, RunMode::Verify]),
    ) {
        let mut volume = Volume::create(
            "CREATE TABLE item (id INTEGER PRIMARY KEY, number, version);
            INSERT INTO item VALUES (1, -1, 0), (2, -2, 0), (3, -3, 0), (5, -5, 0)",
        );
        let read_rows = |volume: &mut Volume| -> BTreeMap<i64, Vec<Value>> {
            let rows = volume.run_sql("SELECT * FROM item").unwrap().rows.rows.into_iter();
            rows.map(|row| (row[0].to_string().parse().unwrap(), row)).collect()
        };
        let mut sql = "SAVEPOINT step;".to_owned();
        for (number, (index, first, second)) in steps.into_iter().enumerate() {
            let statement = GENERATED_STATEMENTS[index].replace('#', &number.to_string());
            sql += &(statement.replace('@', &first.to_string()).replace('$', &second.to_string()) + ";");
        }
        let old_rows = read_rows(&mut volume);
        let options = RunOptions { skip_row_guards: true, ..mode.into() };
        let list = volume.run_script(&create_script(&sql), &options).unwrap().keys;
        let (new_rows, keys) = (read_rows(&mut volume), list.find_table("item").cloned().unwrap_or_default());
        for rowid in (1..7).chain(new_rows.keys().copied()) {
            let has_rowid = |set: &KeySet| set.rowids.contains(rowid);
            let actual = [&keys.inserted, &keys.updated, &keys.deleted, &keys.rewritten].map(has_rowid);
            let expected = match (old_rows.get(&rowid), new_rows.get(&rowid)) {
                (Some(old), Some(new)) if old[1] == new[1] => [false, old != new, false, false],
                (Some(_), Some(new)) => {
                    let is_rewritten = actual[3] && sql.contains(&format!("({rowid}, {}, 0)", new[1]));
                    [!is_rewritten, false, !is_rewritten, is_rewritten]
                }
                (old, new) => [new.is_some(), false, old.is_some(), false],
            };
            prop_assert_eq!(actual, expected, "rowid {}: {}", rowid, sql);
        }
    }
}
