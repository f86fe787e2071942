//! Stubs for the application's functions and collations, with which a prefetch finds pages.

use std::{sync::Arc, time::Duration};

use lazypage_core::{ErrorKind, PageSet, Result, script::Value};
use lazypage_executor::{Aggregate, RunOptions, Sandbox, UserDefinitions, UserFunction};

use crate::support::*;

const SCHEMA_SQL: &str = "
    CREATE TABLE site (id INTEGER PRIMARY KEY, latitude, name, padding);
    CREATE TABLE job (id INTEGER PRIMARY KEY, site_id, owner, label COLLATE reversed, padding);
    CREATE INDEX job_by_owner ON job (owner);
    CREATE INDEX job_by_distance ON job (distance(site_id));
    CREATE VIEW scored AS SELECT id, site_id, owner, distance(site_id) AS score FROM job;
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 3000)
    INSERT INTO site SELECT n, n % 80, 'site' || n, zeroblob(900) FROM series;
    INSERT INTO job SELECT id, 1 + id * 7919 % 3000, id * id % 101, name, padding FROM site";

/// Each has the columns `site_id` and `owner`, under the name `job`.
const SOURCES: [&str; 4] = [
    "job",
    "scored AS job",
    "(SELECT site_id, owner FROM job WHERE owner = 4 AND distance(id) > 900 LIMIT 9) AS job",
    "(SELECT site_id, owner, distance(id) AS far FROM job WHERE owner = 4 GROUP BY 1 HAVING far > 9) AS job",
];
const FILTERS: [&str; 7] = [
    "1",
    "distance(site_id) < 2000",
    "distance(latitude) % 2",
    "NOT distance(latitude) % 3",
    "name > 'site2' COLLATE reversed",
    "EXISTS (SELECT 1 FROM job AS other WHERE other.id = site.id AND distance(other.id) > 50)",
    "(SELECT label FROM job AS other WHERE other.id = site.id) < 'site2'",
];
const RESULTS: [(&str, &str); 7] = [
    ("name", ""),
    ("name", "LIMIT 4 OFFSET 2"),
    ("name", "ORDER BY name COLLATE reversed LIMIT 3"),
    ("total_of(latitude)", ""),
    ("total_of(DISTINCT latitude ORDER BY name)", "GROUP BY name HAVING total_of(latitude) > 9"),
    ("(SELECT total_of(label) FROM job AS other WHERE other.owner = 9)", ""),
    ("rank() OVER (ORDER BY distance(latitude))", ""),
];

struct RowCounter(i64);

impl Aggregate for RowCounter {
    fn add_row(&mut self, _arguments: &[Value]) -> Result<()> {
        self.0 += 1;
        Ok(())
    }

    fn finish(self: Box<Self>) -> Result<Value> {
        Ok(self.0.into())
    }
}

/// Returns a device with the application's definitions, and a server without them.
fn create_volumes() -> (Volume, Volume) {
    let mut definitions = UserDefinitions::default();
    let distance = UserFunction::Scalar(Arc::new(|arguments| match arguments {
        [Value::Integer(value)] => Ok((3001 - value).into()),
        _ => Ok(Value::Null),
    }));
    let total = UserFunction::Aggregate(Arc::new(|| Ok(Box::new(RowCounter(0)))));
    definitions.set_function("distance", 1, true, Some(distance)).unwrap();
    definitions.set_function("total_of", 1, false, Some(total)).unwrap();
    definitions.set_collation("reversed", Some(Arc::new(|left, right| right.cmp(left)))).unwrap();
    let mut device = Volume::create("SELECT 1");
    device.connection.install_definitions(&definitions).unwrap();
    let options = RunOptions { is_strict: true, ..RunOptions::default() };
    device.run_script(&create_script(SCHEMA_SQL), &options).unwrap();
    // SQLite's assertions slow a statement down many times.
    let sandbox = Sandbox { max_cpu_time: Duration::from_secs(60), ..Sandbox::default() };
    let server = Volume::open(device.source.clone(), Some(sandbox));
    (device, server)
}

fn create_options(allows_stubs: bool) -> RunOptions {
    RunOptions { allows_stubs, discard_rows: true, discard_changes: true, ..RunOptions::default() }
}

fn trace_pages(volume: &mut Volume, sql: &str, allows_stubs: bool) -> PageSet {
    volume.connection.start_page_trace();
    let result = volume.connection.run_script(&create_script(sql), &create_options(allows_stubs));
    result.unwrap_or_else(|error| panic!("{sql}: {error}"));
    volume.connection.take_page_trace()
}

#[test]
fn query_with_stubs_reads_every_page_that_the_device_reads() {
    let (mut device, mut server) = create_volumes();
    let page_count = u64::from(device.source.get_head().page_count);
    for source in SOURCES {
        for filter in FILTERS {
            for (result, suffix) in RESULTS {
                let sql = format!(
                    "SELECT {result} FROM {source} CROSS JOIN site ON site.id = site_id
                    WHERE owner = 4 AND {filter} {suffix}"
                );
                let expected = trace_pages(&mut device, &sql, false);
                let actual = trace_pages(&mut server, &sql, true);
                assert!(expected.is_subset(&actual) && actual.len() < page_count / 4, "{sql}");
            }
        }
    }
}

#[test]
fn limit_stays_if_no_filter_depends_on_a_stub() {
    let (mut device, mut server) = create_volumes();
    let sql = "SELECT distance(latitude) FROM site LIMIT 10";
    assert_eq!(trace_pages(&mut server, sql, true), trace_pages(&mut device, sql, false));
}

#[test]
fn stub_never_computes_a_result() {
    let (_, mut server) = create_volumes();
    let kept_results = [
        create_options(false),
        RunOptions { discard_rows: false, ..create_options(true) },
        RunOptions { discard_changes: false, ..create_options(true) },
    ];
    for sql in [
        "SELECT distance(1)",
        "SELECT * FROM scored WHERE id = 1",
        "SELECT total_of(id) OVER () FROM site WHERE id = 1",
        "SELECT name FROM site WHERE id < 3 ORDER BY name COLLATE reversed",
        "SELECT 1 FROM job WHERE id = 1 AND label = 'site1'",
        "UPDATE site SET latitude = distance(latitude) WHERE id = 1",
        "INSERT INTO job (site_id) VALUES (1)",
    ] {
        for options in &kept_results {
            let script = create_script(sql);
            server.connection.run_script(&script, &create_options(true)).unwrap();
            let error = server.connection.run_script(&script, options).expect_err(sql);
            assert_eq!(error.kind, ErrorKind::SqlError, "{sql}");
        }
    }
}

/// With `SQLITE_DEBUG`, these reach the assertions that a function or collation exists.
const OTHER_STATEMENTS: [&str; 14] = [
    "SELECT 1 FROM job LEFT JOIN site ON site.id = site_id WHERE iif(distance(name), 1) AND owner = 4",
    "SELECT 1 FROM site WHERE name REGEXP 'a' OR distance(name, 'b') OR id < 9 LIMIT 1 + 1",
    "SELECT total_of(id) FILTER (WHERE distance(id)) OVER (ORDER BY label ROWS 1 PRECEDING) FROM job",
    "SELECT * FROM (SELECT *, rank() OVER (ORDER BY score) AS far FROM scored) WHERE far < 3 AND score LIMIT 1",
    "SELECT label FROM job WHERE distance(id) UNION SELECT name FROM site ORDER BY 1 LIMIT 2 OFFSET 1",
    "SELECT id FROM job WHERE distance(id) UNION ALL SELECT id FROM site WHERE distance() LIMIT 2",
    "WITH RECURSIVE path(id) AS (SELECT 1 UNION SELECT distance(id) FROM path LIMIT 5) SELECT * FROM path WHERE id",
    "SELECT 1 FROM (SELECT id FROM site LIMIT 3) AS site RIGHT JOIN scored ON site.id = score WHERE score > 3",
    "SELECT DISTINCT label FROM job WHERE (id, label) IN (SELECT distance(id), name FROM site) GROUP BY distance(owner)",
    "SELECT max(label) FROM job WHERE distance(site_id) = 7 OR owner BETWEEN distance(1) AND 2",
    "SELECT json_array(distance(site.id), (SELECT distance(1))) FROM site, json_each(distance('[1]')) LIMIT 1",
    "UPDATE site SET name = distance(job.id) FROM job WHERE site.id = site_id AND label = 'a' RETURNING distance(name)",
    "DELETE FROM site WHERE distance(id) AND id < 5",
    "INSERT INTO site (id) SELECT id FROM scored WHERE score LIMIT 3 ON CONFLICT DO UPDATE SET name = distance(1)",
];

#[test]
fn stub_is_accepted_in_every_clause() {
    let (_, mut server) = create_volumes();
    OTHER_STATEMENTS.iter().for_each(|sql| _ = trace_pages(&mut server, sql, true));
}
