//! Generates a schema, and SQL text that both a device and plain SQLite can run.

use lazypage_client::Value;
use rand::{Rng, rngs::StdRng, seq::IndexedRandom};

/// SQL in which `<<TABLE:TAG>>` stands for a rowid that the database assigns. `TAG` is the
/// expression for that row's `tag` column.
#[derive(Clone, Debug)]
pub struct Template(pub String);

const LARGE_PARAMETER_PREFIX: &str = "? /* length ";

/// Returns a parameter whose value is a text of `byte_count` bytes.
pub fn format_large_parameter(byte_count: i64) -> String {
    format!("{LARGE_PARAMETER_PREFIX}{byte_count} */")
}

impl Template {
    /// Returns the value of the statement's [`format_large_parameter`], if it has one.
    pub fn list_parameters(&self) -> Vec<Value> {
        let Some((_, rest)) = self.0.split_once(LARGE_PARAMETER_PREFIX) else { return Vec::new() };
        let byte_count = rest.split(' ').next().unwrap().parse().unwrap();
        vec![self.0.chars().cycle().take(byte_count).collect::<String>().into()]
    }

    /// Returns the SQL for a device, and its parameters. With `binds_integers`, each integer after
    /// an equals sign becomes one, while plain SQLite still gets the literal.
    pub fn render_statement(&self, binds_integers: bool) -> (String, Vec<Value>) {
        let (sql, mut parameters) = (self.render_for_device(), self.list_parameters());
        if !binds_integers || !parameters.is_empty() {
            return (sql, parameters);
        }
        let mut parts = sql.split("= ");
        let mut bound_sql = parts.next().unwrap().to_owned();
        for part in parts {
            let rest = part.trim_start_matches(|it: char| it.is_ascii_digit());
            let integer = part[..part.len() - rest.len()].parse::<i64>().ok();
            parameters.extend(integer.map(Value::Integer));
            bound_sql += &format!("= {}{rest}", if integer.is_some() { "?" } else { "" });
        }
        (bound_sql, parameters)
    }

    pub fn render_for_device(&self) -> String {
        self.replace_rowids(|_, _| "NULL".into())
    }

    /// Plain SQLite would assign other rowids, so it takes those that were committed.
    pub fn render_for_plain_sqlite(&self) -> String {
        self.replace_rowids(|table, tag| format!("take_rowid('{table}', {tag})"))
    }

    fn replace_rowids(&self, render: impl Fn(&str, &str) -> String) -> String {
        let mut parts = self.0.split("<<");
        let mut sql = parts.next().unwrap().to_owned();
        for part in parts {
            let (marker, rest) = part.split_once(">>").unwrap();
            let (table, tag) = marker.split_once(':').unwrap();
            sql += &(render(table, tag) + rest);
        }
        sql
    }
}

/// The ids of the initial rows start at 1, and prices and hours are below this too.
pub const SMALL_VALUE_LIMIT: i64 = 14;

pub const BONUS_TABLE_SQL: &str =
    "CREATE TABLE bonus (tag, customer_id INTEGER PRIMARY KEY, amount)";

/// Every table but `counter` starts with the column `tag`. Generated columns are named `derived`.
pub fn generate_schema(random: &mut StdRng) -> Template {
    let mut choose = |options: &[&'static str]| *options.choose(random).unwrap();
    let integer_keys = ["INTEGER PRIMARY KEY", "INTEGER PRIMARY KEY AUTOINCREMENT"];
    let delete_actions =
        ["CASCADE", "CASCADE", "SET NULL", "NO ACTION DEFERRABLE INITIALLY DEFERRED"];
    let mut sql = format!(
        "PRAGMA page_size = {page_size};
        CREATE TABLE customer (tag, id {customer_key}, name TEXT {name_constraint}, price INTEGER);
        CREATE TABLE job (tag, id {job_key}, customer_id REFERENCES customer ON DELETE {job_action},
            status TEXT, hours INTEGER CHECK (hours < 40), derived AS ({derived}) {storage});
        CREATE TABLE note (tag, job_id REFERENCES job ON DELETE {note_action}, text{note_key});
        {BONUS_TABLE_SQL};
        CREATE TABLE counter (name TEXT PRIMARY KEY, value, stamp){counter_kind};
        CREATE TABLE audit (tag, job_id, reference);
        CREATE TABLE part (tag, id INTEGER PRIMARY KEY, label);
        CREATE VIRTUAL TABLE memo USING fts5(tag UNINDEXED, body);
        CREATE VIEW open_job AS SELECT job.id, job.tag, job.hours, customer.name, 'J' || job.id AS code
            FROM job JOIN customer ON customer.id = customer_id WHERE status = 'open';
        CREATE TRIGGER update_open_job INSTEAD OF UPDATE ON open_job
            BEGIN UPDATE job SET hours = NEW.hours WHERE id = OLD.id; END;
        WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 8)
            INSERT INTO customer SELECT 'initial', n, 'name' || n, n + 5 FROM series;
        WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < {job_count})
            INSERT INTO job SELECT 'initial' || n, n, 1 + n % 8, iif(n % 3, 'open', 'done'), n % 7 FROM series;
        INSERT INTO note (tag, job_id, text) SELECT 'initial', id, printf('%.40c', 'x') FROM job WHERE id % 2;
        INSERT INTO part VALUES ('initial', 1, 'a'), ('initial', 2, 'b');",
        page_size = choose(&["512", "1024", "4096"]),
        customer_key = choose(&integer_keys),
        name_constraint = choose(&["", "UNIQUE"]),
        job_key = choose(&integer_keys),
        job_action = choose(&delete_actions),
        derived = choose(&["id + hours", "'J' || id", "hours * 2"]),
        storage = choose(&["STORED", "VIRTUAL"]),
        note_action = choose(&delete_actions),
        note_key = choose(&["", ", id INTEGER PRIMARY KEY"]),
        counter_kind = choose(&["", " WITHOUT ROWID", " WITHOUT ROWID"]),
        job_count = choose(&["10", "120"]),
    );
    for optional_sql in [
        "CREATE INDEX job_by_status ON job (status, hours);",
        "CREATE INDEX job_by_customer ON job (customer_id);",
        "CREATE INDEX job_by_derived ON job (derived) WHERE status = 'open';",
        "CREATE INDEX note_by_job ON note (job_id, text);",
        "CREATE TRIGGER audit_insert AFTER INSERT ON job BEGIN INSERT INTO audit (rowid, tag, job_id, reference)
            VALUES (<<audit:'i' || NEW.tag>>, 'i' || NEW.tag, NEW.id, 'J' || NEW.id); END;",
        "CREATE TRIGGER audit_hours AFTER UPDATE OF hours ON job BEGIN INSERT INTO audit (rowid, tag, job_id, reference)
            VALUES (<<audit:'u' || NEW.tag>>, 'u' || NEW.tag, NEW.id, NEW.hours); END;",
        "CREATE TRIGGER count_notes AFTER DELETE ON note
            BEGIN UPDATE counter SET value = value + 1 WHERE name = 'c0'; END;",
        "ANALYZE;",
    ] {
        if random.random_bool(0.5) {
            sql += optional_sql;
        }
    }
    Template(sql)
}
