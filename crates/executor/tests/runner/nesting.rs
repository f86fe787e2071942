//! No nesting overflows a thread's stack, on a device or in the sandbox.

use lazypage_core::Result;
use lazypage_executor::is_terminal_error;

use crate::support::{Volume, format_rows};

const SCHEMA: &str = "CREATE TABLE item (a); INSERT INTO item VALUES (1)";

fn repeat_part(count: usize, format_part: impl Fn(usize) -> String) -> String {
    (0..count).map(format_part).collect()
}

/// Returns a chain of `level_count` queries. In `template`, `$source` is the previous one.
fn build_chain(template: &str, level_count: usize) -> String {
    let template = template.replace("$operators", &" ISNULL".repeat(900));
    let levels = repeat_part(level_count, |index| {
        format!(", s{} AS ({})", index + 1, template.replace("$source", &format!("s{index}")))
    });
    format!("WITH s0 AS (SELECT a FROM item){levels} SELECT a FROM s{level_count} WHERE a = 0")
}

/// Runs `sql` on a device and on a server, each with half of a default stack.
fn run_on_small_stack(sql: &str) -> [Result<String>; 2] {
    [Volume::create, Volume::create_server].map(|create_volume| {
        let sql = sql.to_owned();
        let run = move || Ok(format_rows(&create_volume(SCHEMA).run_sql(&sql)?.rows));
        std::thread::Builder::new().stack_size(1 << 20).spawn(run).unwrap().join().unwrap()
    })
}

#[test]
fn chain_of_deep_expressions_runs_without_flattening() {
    for template in
        ["SELECT a$operators a FROM $source", "SELECT DISTINCT a$operators a FROM $source"]
    {
        for result in run_on_small_stack(&build_chain(template, 20)) {
            assert_eq!(result.unwrap(), "0", "{template}");
        }
    }
}

#[test]
fn every_kind_of_nesting_gives_rows_or_a_final_error() {
    let operators = " ISNULL".repeat(900);
    let mut cases = Vec::new();
    for level_count in [3, 10, 40, 400] {
        let templates = [
            "SELECT a$operators a FROM $source",
            "SELECT a$operators a FROM $source UNION ALL SELECT 1",
            "SELECT a$operators a FROM $source GROUP BY 1",
            "SELECT (SELECT a FROM $source)$operators a",
            "SELECT max(a) OVER (PARTITION BY a$operators)$operators a FROM $source",
            "SELECT a FROM item WHERE EXISTS (SELECT 1 FROM $source WHERE a$operators)",
            "SELECT s.a$operators a FROM item LEFT JOIN $source s",
        ];
        cases.extend(templates.map(|template| build_chain(template, level_count)));
        let columns = repeat_part(level_count, |it| format!(", c{} AS (c{it}{operators})", it + 1));
        cases.push(format!("CREATE TABLE t (c0{columns}); SELECT c{level_count} FROM t"));
    }
    cases.push(format!(
        "CREATE TABLE t (a{}); SELECT 1 FROM t{}",
        repeat_part(1999, |index| format!(", c{index}")),
        " NATURAL JOIN t".repeat(60)
    ));
    cases.push(format!("SELECT '{}' LIKE '{}'", "a".repeat(24_000), "%a".repeat(24_000)));
    cases.push(build_chain("SELECT a FROM $source", 20_000));
    for (index, sql) in cases.iter().enumerate() {
        for error in run_on_small_stack(sql).into_iter().filter_map(Result::err) {
            assert!(is_terminal_error(&error), "case {index}: {error}");
        }
    }
}
