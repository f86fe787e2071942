//! A commit confirms a shown rowid only for the same row, whatever the source of that row.

use lazypage_core::script::RowName;
use lazypage_executor::RunMode;

use crate::support::{Volume, create_script};

const SCHEMA: &str = "
    CREATE TABLE template (id INTEGER PRIMARY KEY, name TEXT COLLATE NOCASE UNIQUE, is_active, rank);
    INSERT INTO template VALUES (1, 'pump', 1, 1), (2, 'valve', 0, 1), (3, 'wheel', 1, 1);
    CREATE TABLE spare (id INTEGER PRIMARY KEY, name, a UNIQUE, b UNIQUE);
    INSERT INTO spare VALUES (1, 'valve', 1, 1), (2, 'pump', 2, 2);
    CREATE TABLE pair (shelf, name, mark, PRIMARY KEY (shelf, name)) WITHOUT ROWID;
    INSERT INTO pair SELECT 1, name, 0 FROM template;
    CREATE TABLE latest (id INTEGER PRIMARY KEY, name); INSERT INTO latest VALUES (1, '');
    CREATE TABLE link (url, name); CREATE INDEX link_by_url ON link (url);
    INSERT INTO link SELECT printf('%02000d', id), name FROM template;
    CREATE TABLE page (url, name, PRIMARY KEY (url, name)) WITHOUT ROWID;
    INSERT INTO page SELECT * FROM link;
    CREATE VIEW active AS SELECT * FROM template WHERE is_active;
    CREATE TABLE job (name); CREATE TABLE task (name, rank);
    CREATE VIRTUAL TABLE document USING fts5(name, rank_text);
    CREATE VIRTUAL TABLE legacy USING fts4(name, rank_text);
    CREATE VIRTUAL TABLE word USING fts5(name, rank_text, content='');
    CREATE VIRTUAL TABLE area USING rtree(id, low, high, +name, +rank)";

const PUMP_QUERY: &str = "
    SELECT rowid FROM task WHERE name = 'pump' UNION SELECT rowid FROM document('pump')
    UNION SELECT rowid FROM legacy WHERE name = 'pump' UNION SELECT rowid FROM word('pump')
    UNION SELECT id FROM area WHERE name = 'pump'";

/// Runs `sql` on a device, and on the server after `concurrent_sql`. Returns whether the commit
/// confirms the rowid with which the device has shown the pump.
fn is_pump_confirmed(trigger_sql: &str, sql: &str, concurrent_sql: &str) -> bool {
    let expand_macros = |sql: &str| {
        sql.replace("$ACTIVE", "IN (SELECT name FROM active)")
            .replace("$RANK", "(SELECT max(rank) FROM template)")
    };
    let mut server = Volume::create_server(&expand_macros(&format!("{SCHEMA}; {trigger_sql}")));
    let mut device = server.create_device();
    let shown =
        device.run_script(&create_script(&expand_macros(sql)), RunMode::RecordScript).unwrap();
    let rowid: i64 = device.volume.query(PUMP_QUERY).parse().unwrap();
    server.query(concurrent_sql);
    let effects = server.submit_script(&shown.script.unwrap()).unwrap().rows.effects.unwrap();
    shown.shown_rows.iter().all(|row| {
        !matches!(row.name, RowName::AssignedRowids(first, last) if (first..=last).contains(&rowid))
            || effects.contains_row(&row.hashes)
    })
}

/// Each case has a trigger, a write, and whether its rows have source keys, and so survive an edit.
fn check_sources(cases: impl IntoIterator<Item = (String, String, bool)>) {
    let mut failures = Vec::new();
    for (trigger_sql, sql, has_keys) in cases {
        for (concurrent_sql, expected) in [
            ("INSERT INTO template (name) VALUES ('tyre')", true),
            ("UPDATE template SET is_active = id > 1", false),
            ("UPDATE template SET rank = 2", has_keys),
        ] {
            if is_pump_confirmed(&trigger_sql, &sql, concurrent_sql) != expected {
                failures
                    .push(format!("expected {expected}: {concurrent_sql}; {sql}; {trigger_sql}"));
            }
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn row_of_a_select_is_identified_by_its_source_or_its_values() {
    let queries = [
        ("SELECT name, rank FROM active", true),
        ("SELECT name, rank FROM active WHERE name LIKE 'pu%'", true),
        (
            "SELECT active.name, rank FROM active LEFT JOIN latest ON latest.id = active.id + 5",
            true,
        ),
        // These find an index entry, and read none of its columns.
        (
            "SELECT name, rank FROM active WHERE EXISTS (SELECT 1 FROM spare WHERE a = 3 - active.id)",
            true,
        ),
        ("SELECT active.name, rank FROM active CROSS JOIN spare ON a = 3 - active.id", true),
        ("SELECT name, rank FROM active WHERE EXISTS (SELECT 1 FROM pair WHERE shelf = 1)", true),
        // The keys of these entries differ only in their overflow pages.
        (
            "SELECT name, $RANK FROM link INDEXED BY link_by_url WHERE url > '' AND name $ACTIVE",
            false,
        ),
        ("SELECT name, $RANK FROM page WHERE name $ACTIVE", false),
        ("SELECT * FROM (SELECT name, rank FROM active LIMIT 5) WHERE rank", true),
        ("SELECT column1, $RANK FROM (VALUES ('pump'), ('valve')) WHERE column1 $ACTIVE", true),
        (
            "SELECT 'pump', $RANK WHERE 'pump' $ACTIVE UNION ALL SELECT 'valve', 1 WHERE 'valve' $ACTIVE",
            true,
        ),
        (
            "SELECT 'pump', $RANK WHERE 'pump' $ACTIVE UNION SELECT 'valve', 1 WHERE 'valve' $ACTIVE",
            false,
        ),
        (
            "SELECT name, rank FROM active WHERE id = 1
            UNION ALL SELECT name, 1 FROM spare WHERE id = 1 AND name $ACTIVE",
            true,
        ),
        (
            "SELECT spare.name, $RANK FROM spare CROSS JOIN latest
            WHERE (a = 1 OR b = 2) AND spare.name $ACTIVE",
            false,
        ),
        ("SELECT active.name, rank FROM job RIGHT JOIN active ON job.name = active.name", false),
        ("SELECT name, min(id * rank) FROM active", false),
        ("SELECT * FROM (SELECT name, min(id * rank) FROM active)", false),
        ("SELECT name, sum(rank) OVER () FROM active", false),
        (
            "SELECT value, $RANK FROM json_each(json_array('pump', 'valve')) WHERE value $ACTIVE",
            false,
        ),
    ];
    check_sources(["task", "document", "legacy", "word"].into_iter().flat_map(|table| {
        queries
            .map(|(sql, has_keys)| (String::new(), format!("INSERT INTO {table} {sql}"), has_keys))
    }));
}

#[test]
fn row_of_a_spatial_table_is_identified_by_its_values() {
    let cases = [
        ("INSERT INTO area SELECT NULL, 0, 1, name, rank FROM active", false),
        ("INSERT INTO area SELECT NULL, 0, 1, name, rank FROM active LIMIT 1", false),
    ];
    check_sources(cases.map(|(sql, has_keys)| (String::new(), sql.to_owned(), has_keys)));
}

#[test]
fn row_of_a_trigger_is_identified_by_the_row_that_fired_it_or_its_values() {
    let [copy_old, copy_new, index_new] =
        [("task", "old"), ("task", "new"), ("word", "new")].map(|(table, row)| {
            format!("INSERT INTO {table} SELECT {row}.name, $RANK WHERE {row}.name $ACTIVE")
        });
    let nested = format!(
        "{copy_new}; END; CREATE TRIGGER add_jobs AFTER DELETE ON latest
        BEGIN INSERT INTO job VALUES ('pump'), ('valve')"
    );
    let jobs = "INSERT INTO job VALUES ('pump'), ('valve')";
    let upsert = "INSERT INTO latest SELECT 1, name FROM template WHERE true
        ON CONFLICT DO UPDATE SET name = excluded.name";
    let cases = [
        ("INSTEAD OF UPDATE ON active", &copy_new, "UPDATE active SET rank = 1", false),
        ("INSTEAD OF DELETE ON active", &copy_old, "DELETE FROM active", false),
        ("AFTER UPDATE ON pair", &copy_new, "UPDATE pair SET mark = 1", false),
        ("AFTER DELETE ON pair", &copy_old, "DELETE FROM pair", false),
        (
            "AFTER DELETE ON pair",
            &copy_old,
            "DELETE FROM pair WHERE shelf = 1 AND name = (SELECT min(name) FROM active)",
            false,
        ),
        ("AFTER DELETE ON spare", &copy_old, "DELETE FROM spare", true),
        ("AFTER UPDATE ON spare", &copy_new, "UPDATE spare SET a = -a", true),
        ("AFTER UPDATE ON latest", &copy_new, upsert, true),
        ("AFTER INSERT ON job", &copy_new, jobs, true),
        ("AFTER INSERT ON job", &index_new, jobs, true),
        (
            "AFTER INSERT ON job",
            &copy_new,
            "INSERT INTO job SELECT 'pump' UNION ALL SELECT 'valve'",
            false,
        ),
        (
            "AFTER INSERT ON job",
            &copy_new,
            "INSERT INTO job SELECT 'pump' WHERE 'pump' $ACTIVE UNION ALL VALUES ('valve')",
            false,
        ),
        ("AFTER INSERT ON job", &nested, "DELETE FROM latest", true),
    ];
    check_sources(cases.map(|(event, body, sql, has_keys)| {
        (format!("CREATE TRIGGER copy_row {event} BEGIN {body}; END"), sql.to_owned(), has_keys)
    }));
}
