//! Generated tables with defaults, UNIQUE constraints and NULL keys, and several schema changes in one commit.

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use rusqlite::Connection;

use super::FeedChecker;
use crate::support::{TestCluster, query_rows};

const COMMIT_COUNT: usize = 25;
const COLUMN_TYPES: [&str; 7] =
    ["", "INT", "REAL", "TEXT", "INT DEFAULT 3", "REAL DEFAULT 3", "TEXT DEFAULT 'i''s'"];

fn generate_table(rng: &mut StdRng) -> String {
    let [first, second] = [0; 2].map(|_| COLUMN_TYPES.choose(rng).unwrap());
    let (key_type, key_columns, options) = [
        ("INTEGER", "id", ""),
        ("INT", "id", ""),
        ("INT", "id", "WITHOUT ROWID"),
        ("INT DEFAULT 1", "id DESC, serial", "WITHOUT ROWID"),
    ]
    .choose(rng)
    .unwrap();
    format!(
        "CREATE TABLE item (c0 {first}, id {key_type}, serial TEXT DEFAULT 'none', c1 {second},
        PRIMARY KEY ({key_columns}), UNIQUE (serial, id)) {options};"
    )
}

fn generate_statement(rng: &mut StdRng, model: &Connection, name_count: &mut usize) -> String {
    let names = query_rows(model, "SELECT name FROM pragma_table_info('item')");
    // The last column is the one that earlier records may lack.
    let name = if rng.random() { names.last() } else { names.choose(rng) };
    let rusqlite::types::Value::Text(name) = &name.unwrap()[0] else { panic!("{name:?}") };
    let (number, column_type) = (rng.random_range(1..9), COLUMN_TYPES.choose(rng).unwrap());
    *name_count += 1;
    match rng.random_range(0..11) {
        0 | 1 => format!("INSERT INTO item (id, serial) VALUES ({number}, 's{name_count}')"),
        2 => format!("INSERT INTO item (id, serial) VALUES (NULL, 's{name_count}')"),
        3 => "UPDATE item SET id = rowid WHERE id IS NULL".to_owned(),
        4 => format!("UPDATE item SET {name} = 3 WHERE id = {number}"),
        5..=7 => format!("ALTER TABLE item ADD c{name_count} {column_type}"),
        8 | 9 => format!("ALTER TABLE item DROP {name}"),
        _ if name.starts_with('c') => format!("ALTER TABLE item RENAME {name} TO c{name_count}"),
        _ => format!("DELETE FROM item WHERE id = {number}"),
    }
}

#[test]
fn generated_schemas_and_migrations_are_reproduced() {
    let cluster = TestCluster::start();
    let (admin, cli) = (&cluster.connect_admin().unwrap(), &cluster.cli);
    let mut checker = FeedChecker::default();
    cli.run_ok("feed create warehouse");
    for seed in 0..12 {
        let (rng, volume) = (&mut StdRng::seed_from_u64(seed), format!("volume{seed}"));
        let (model, mut name_count) = (Connection::open_in_memory().unwrap(), 1);
        let table_sql = generate_table(rng);
        model.execute_batch(&table_sql).unwrap();
        cli.import_sql(&volume, &table_sql);
        for _ in 0..COMMIT_COUNT {
            let statements = (0..rng.random_range(1..5)).filter_map(|_| {
                let sql = generate_statement(rng, &model, &mut name_count);
                model.execute_batch(&sql).is_ok().then_some(sql + ";")
            });
            let sql = String::from_iter(statements) + "SELECT 1";
            // Assigned rowids differ from the model's, so a constraint may refuse other statements.
            cli.run_sql(
                &volume,
                &volume,
                "--mode strict",
                &sql.replace("INSERT", "INSERT OR IGNORE").replace("UPDATE", "UPDATE OR IGNORE"),
            )
            .expect_success();
        }
    }
    let mut consumer = admin.open_consumer("warehouse");
    while !consumer.has_caught_up() {
        let commits = consumer.read_commits().unwrap();
        checker.check_commits(admin, cli, &commits);
        consumer.acknowledge_commits(&commits).unwrap();
    }
    assert_eq!(checker.events, ["pages", "schema"].into());
    assert!(checker.change_count > 200, "the feed lists {} changes", checker.change_count);
}
