//! Cached statements, whose parameters and plans differ from run to run.

use lazypage_core::script::{Script, Statement, Value};
use lazypage_executor::RunOptions;
use rand::{SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::support::{Volume, format_rows};

/// Without ORDER BY, the order of rows shows which index the plan uses.
const SCHEMA: &str = "
    CREATE TABLE item (id INTEGER PRIMARY KEY, a, b, c TEXT, rank);
    CREATE INDEX by_a ON item (a, rank);
    CREATE INDEX by_b ON item (b, rank DESC) WHERE a = 2;
    CREATE INDEX by_c ON item (c COLLATE NOCASE);
    CREATE TABLE other (id INTEGER PRIMARY KEY, a, b);
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 60)
    INSERT INTO item SELECT n, n % 3, n % 4, char(97 + n % 5, 122 - n % 7), n * 7 % 11 FROM series;
    INSERT INTO other SELECT 100 - id, b, a FROM item WHERE id < 20;";

fn query_rows(volume: &mut Volume, sql: &str, parameters: &[Value]) -> String {
    let statement = Statement { parameters: parameters.to_vec(), ..Statement::new(sql) };
    let script = Script { statements: vec![statement], ..Script::default() };
    let result = volume.run_script(&script, &RunOptions::default());
    result.map_or_else(|error| error.message, |execution| format_rows(&execution.rows))
}

#[test]
fn cached_statement_returns_the_rows_of_a_new_one_in_the_same_order() {
    let queries = [
        "SELECT id FROM item WHERE a = ?1 AND b = ?2 LIMIT ?3",
        "SELECT id FROM item WHERE c LIKE ?1 OR (a = ?2 AND b = ?3)",
        "SELECT id FROM item WHERE c LIKE ?1 AND a <> ?2 LIMIT 5 OFFSET ?3",
        "SELECT item.id, other.id FROM item JOIN other ON item.rank = other.a
         WHERE item.b = ?1 AND other.b = ?2 AND ?3 IS NOT NULL",
    ];
    let mut values = Vec::from_iter([0, 1, 2, 3].map(Value::Integer));
    values.extend([Value::Null, Value::Real(1.0), "a%".into(), "%z".into()]);
    let (mut cached, mut random) = (Volume::create_server(SCHEMA), StdRng::seed_from_u64(1));
    for _ in 0..1500 {
        let sql = queries.choose(&mut random).unwrap();
        let parameters = [(); 3].map(|()| values.choose(&mut random).unwrap().clone());
        let expected = query_rows(&mut Volume::open(cached.source.clone(), None), sql, &parameters);
        assert_eq!(query_rows(&mut cached, sql, &parameters), expected, "{sql} {parameters:?}");
    }
}

#[test]
fn read_token_with_too_few_parameters_does_not_see_those_of_an_earlier_run() {
    let mut volume = Volume::create_server(SCHEMA);
    let statement = Statement { parameters: vec![Value::Integer(7)], ..Statement::new("SELECT ?") };
    let script = Script { statements: vec![statement], ..Script::default() };
    let options = RunOptions { create_read_token: true, ..RunOptions::default() };
    let mut token = volume.run_script(&script, &options).unwrap().read_token.unwrap();
    token.queries[0].statement.parameters.clear();
    let script = Script { based_on: Some(token), ..Script::default() };
    let conflict = crate::support::expect_conflict(volume.run_script(&script, &options));
    assert_eq!(format_rows(&conflict.found), "NULL");
}
