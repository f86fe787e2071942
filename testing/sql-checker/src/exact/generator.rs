//! Generates a schema, writes and queries whose results do not depend on rowids.

use std::collections::BTreeMap;

use lazypage_client::{Result, Script, Statement, Value};
use rand::{
    Rng,
    rngs::StdRng,
    seq::{IndexedRandom, IteratorRandom},
};

use crate::{
    content::Row,
    schema::{Template, format_large_parameter},
};

/// The values of [`TABLE_COLUMNS`] of each row, by its table and tag.
pub type Tables = BTreeMap<(&'static str, String), Row>;
/// The rowid that a device has shown for each tag of a job or a note.
pub type ShownRowids = BTreeMap<String, i64>;

/// Ends a query whose first value the later statements have as the parameter [`BIND_NAME`].
const BIND_SUFFIX: &str = "/* bind */";
pub const BIND_NAME: &str = "bound";

pub const TABLE_COLUMNS: [(&str, &[&str]); 6] = [
    ("job", &["status", "hours"]),
    ("note", &["(SELECT tag FROM job WHERE id = job_id)", "text"]),
    ("part", &["code", "stock", "price"]),
    ("setting", &["value", "stamp"]),
    ("area", &["low", "high"]),
    ("counter", &["value - (SELECT count(*) FROM note)"]),
];

pub fn read_tables(mut run_query: impl FnMut(&str) -> Result<Vec<Row>>) -> Result<Tables> {
    let mut tables = Tables::new();
    for (table, columns) in TABLE_COLUMNS {
        for mut row in run_query(&format!("SELECT tag, {} FROM {table}", columns.join(", ")))? {
            let Value::Text(tag) = row.remove(0) else { panic!("a row of {table} has no tag") };
            assert!(
                tables.insert((table, tag.clone()), row).is_none(),
                "P2: {table} has {tag} twice"
            );
        }
    }
    Ok(tables)
}

pub(crate) fn generate_schema(random: &mut StdRng) -> Template {
    let mut sql = format!(
        "PRAGMA page_size = {};
        CREATE TABLE job (id INTEGER PRIMARY KEY, tag TEXT, status TEXT, hours INTEGER, detail);
        CREATE TABLE note (id INTEGER PRIMARY KEY, tag TEXT, job_id NOT NULL REFERENCES job ON DELETE CASCADE, text);
        CREATE TABLE part (code TEXT PRIMARY KEY, tag TEXT, stock INTEGER, price INTEGER){};
        CREATE TABLE setting (tag TEXT PRIMARY KEY, value, stamp);
        CREATE TABLE counter (tag TEXT PRIMARY KEY, value);
        CREATE VIRTUAL TABLE area USING rtree_i32(id, low, high, +tag);
        CREATE VIEW open_job AS SELECT id, tag, hours FROM job WHERE status = 'open';
        CREATE TRIGGER update_open_job INSTEAD OF UPDATE ON open_job
            BEGIN UPDATE job SET hours = NEW.hours WHERE id = OLD.id; END;
        WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < {})
            INSERT INTO job SELECT n, 'j' || n, iif(n % 3, 'open', 'done'), n % 40, printf('%.100c', 'x') FROM series;
        INSERT INTO note SELECT id, 'n' || id, id, 'initial' FROM job WHERE id % 2;
        INSERT INTO part SELECT 'p' || id || '/0', 'p' || id, 5, 5 FROM job WHERE id <= 4;",
        ["512", "1024"].choose(random).unwrap(),
        ["", " WITHOUT ROWID"].choose(random).unwrap(),
        ["8", "150"].choose(random).unwrap(),
    );
    for optional_sql in [
        "CREATE UNIQUE INDEX job_by_tag ON job (tag);",
        "CREATE INDEX job_by_status ON job (status, hours);",
        "CREATE INDEX note_by_job ON note (job_id);",
        "CREATE TRIGGER add_note AFTER INSERT ON job
            BEGIN INSERT INTO note (tag, job_id, text) VALUES ('t' || NEW.tag, NEW.id, 'created'); END;",
        "INSERT INTO counter SELECT 'notes', count(*) FROM note;
         CREATE TRIGGER count_insert AFTER INSERT ON note BEGIN UPDATE counter SET value = value + 1; END;
         CREATE TRIGGER count_delete AFTER DELETE ON note BEGIN UPDATE counter SET value = value - 1; END;",
    ] {
        if random.random() {
            sql += optional_sql;
        }
    }
    Template(sql)
}

/// The statements of one write, in which `{TABLE:TAG}` stands for the rowid of a row.
#[derive(Clone, Debug)]
pub struct GeneratedWrite(pub Vec<Template>);

impl GeneratedWrite {
    /// Returns the script. It names a row by its number if that is in `rowids`, and else by its tag.
    pub fn render_script(&self, rowids: &ShownRowids) -> Script {
        let render_statement = |template: &Template| {
            let mut parts = template.0.split('{');
            let mut sql = parts.next().unwrap().to_owned();
            for (marker, rest) in parts.map(|part| part.split_once('}').unwrap()) {
                let (table, tag) = marker.split_once(':').unwrap();
                let lookup = format!("(SELECT id FROM {table} WHERE tag = '{tag}')");
                sql += &(rowids.get(tag).map_or(lookup, i64::to_string) + rest);
            }
            Statement {
                optional: true,
                bind: Vec::from_iter(sql.ends_with(BIND_SUFFIX).then(|| BIND_NAME.to_owned())),
                parameters: template.list_parameters(),
                ..Statement::new(sql)
            }
        };
        Script { statements: self.0.iter().map(render_statement).collect(), ..Script::default() }
    }

    pub fn has_large_value(&self) -> bool {
        self.0.iter().any(|template| !template.list_parameters().is_empty())
    }
}

pub struct Generator<'a> {
    pub random: &'a mut StdRng,
    pub tables: &'a Tables,
    /// Unique in the workload.
    pub write_number: usize,
    /// Leaves out cascades, views and the R*Tree, whose conflicts have no merge by cell.
    pub is_mergeable: bool,
}

impl Generator<'_> {
    /// Prefers the first rows, on which writes then meet, and the rows of recent writes.
    fn draw_tag(&mut self, table: &str) -> String {
        let mut tags: Vec<_> =
            self.tables.keys().filter(|key| key.0 == table).map(|key| &key.1).collect();
        tags.sort_by_key(|tag| (tag.contains('w'), tag.trim_start_matches('t')));
        let candidates = match self.random.random_range(0..5) {
            0 | 1 => &tags[..tags.len().min(2)],
            2 | 3 => &tags[tags.len().saturating_sub(4)..],
            _ => &tags,
        };
        candidates.iter().choose(self.random).map_or("none".to_owned(), |tag| tag.to_string())
    }

    pub fn generate_query(&mut self) -> String {
        let job = self.draw_tag("job");
        match self.random.random_range(0..7) {
            0 | 1 => format!("SELECT status, hours FROM job WHERE id = {{job:{job}}}"),
            2 => format!(
                "SELECT tag, length(text) FROM note WHERE job_id = {{job:{job}}} ORDER BY tag"
            ),
            3 => "SELECT code, stock, price FROM part ORDER BY code".into(),
            4 => "SELECT count(*), sum(hours) FROM open_job".into(),
            5 => "SELECT tag, low FROM area WHERE low <= 4 AND high >= 4 ORDER BY tag".into(),
            _ => "SELECT tag, value, length(stamp) FROM setting ORDER BY tag".into(),
        }
    }

    /// Returns a query of the ids and tags of some rows.
    pub fn generate_rowid_query(&mut self) -> String {
        let table = ["job", "note"].choose(self.random).unwrap();
        format!(
            "SELECT id, tag FROM {table} ORDER BY id {} LIMIT 4",
            ["ASC", "DESC", "DESC"].choose(self.random).unwrap()
        )
    }

    pub fn generate_write(&mut self) -> GeneratedWrite {
        let mut statements = Vec::new();
        for index in 0..self.random.random_range(1..=3) {
            let is_rolled_back = self.random.random_ratio(1, 10);
            statements.extend(is_rolled_back.then(|| "SAVEPOINT attempt".to_owned()));
            statements.extend(self.generate_statements(index));
            statements.extend(
                ["ROLLBACK TO attempt", "RELEASE attempt"]
                    .map(String::from)
                    .into_iter()
                    .filter(|_| is_rolled_back),
            );
        }
        GeneratedWrite(statements.into_iter().map(Template).collect())
    }

    fn generate_statements(&mut self, index: usize) -> Vec<String> {
        let tag = format!("w{:04}.{index}", self.write_number);
        let [job, note] =
            ["job", "note"].map(|table| format!("{{{table}:{}}}", self.draw_tag(table)));
        let (part, value) = (self.draw_tag("part"), self.random.random_range(1..8));
        let code =
            self.tables.get(&("part", part.clone())).map_or("''".into(), |row| row[0].to_string());
        let status = ["open", "done", "paused"].choose(self.random).unwrap();
        let (setting, photo) = (
            format!("'s{}'", self.random.random_range(0..3)),
            format_large_parameter(value * 20_000),
        );
        let insert_job =
            format!("INSERT INTO job (tag, status, hours) VALUES ('{tag}', '{status}', {value})");
        let sql = match self.random.random_range(0..if self.is_mergeable { 25 } else { 32 }) {
            0 => insert_job + " RETURNING id, tag",
            1 => {
                return vec![
                    insert_job,
                    format!(
                        "INSERT INTO note VALUES (NULL, '{tag}n', last_insert_rowid(), {value})"
                    ),
                ];
            }
            2 => format!(
                "INSERT INTO note VALUES (NULL, '{tag}a', {job}, 1), (NULL, '{tag}b', {job}, 2) RETURNING id, tag"
            ),
            3 => format!(
                "INSERT INTO note (tag, job_id, text) SELECT '{tag}' || tag, id, status FROM job
                 WHERE hours <= {value} AND status = 'open' ORDER BY tag LIMIT 3"
            ),
            4 => format!("INSERT INTO note VALUES (NULL, '{tag}p', {job}, {photo})"),
            5 => format!("UPDATE note SET text = {photo} WHERE id = {note}"),
            6 => format!("UPDATE note SET text = '{status}' WHERE id = {note}"),
            7 => format!("DELETE FROM note WHERE id = {note}"),
            8 => format!("DELETE FROM note WHERE job_id = {job} RETURNING tag"),
            9 | 10 => format!("UPDATE job SET status = '{status}' WHERE id = {job}"),
            11 => {
                format!("UPDATE job SET hours = hours + {value} WHERE id = {job} RETURNING hours")
            }
            12 => format!(
                "UPDATE job SET status = '{status}', hours = {value} WHERE id = {job} AND status = 'open'"
            ),
            13 => format!("UPDATE job SET status = '{status}' WHERE hours = {value}"),
            14 => format!(
                "UPDATE job SET hours = (SELECT count(*) FROM note WHERE length(text) > 9) WHERE id = {job}"
            ),
            15 => format!("UPDATE part SET code = '{part}/{tag}' WHERE code = {code}"),
            16 => {
                return vec![
                    format!("UPDATE part SET code = '{part}/{tag}' WHERE code = {code}"),
                    format!("UPDATE part SET stock = {value} WHERE code = '{part}/{tag}'"),
                ];
            }
            17 => format!("UPDATE part SET stock = stock + {value} WHERE code = {code}"),
            18 => format!(
                "UPDATE part SET price = (SELECT hours FROM job WHERE id = {job}) WHERE tag = '{part}'"
            ),
            19 => format!(
                "INSERT INTO setting VALUES ({setting}, {value}, 0) ON CONFLICT DO UPDATE SET value = value + 1"
            ),
            20 => format!("REPLACE INTO setting VALUES ({setting}, {value}, '{status}')"),
            21 => format!("DELETE FROM setting WHERE tag = {setting}"),
            22 => format!("UPDATE setting SET stamp = {photo} WHERE tag = {setting}"),
            23 => self.generate_query(),
            24 => {
                return vec![
                    format!("SELECT hours FROM job WHERE id = {job} {BIND_SUFFIX}"),
                    format!("UPDATE part SET price = :{BIND_NAME} WHERE tag = '{part}'"),
                ];
            }
            25 => format!("UPDATE job SET status = '{status}', detail = {photo} WHERE id = {job}"),
            26 => format!("DELETE FROM job WHERE id = {job}"),
            27 => format!("INSERT INTO area VALUES (NULL, {value}, {value} + 3, '{tag}')"),
            28 => format!("UPDATE area SET high = high + 1 WHERE low = {value}"),
            29 => format!("DELETE FROM area WHERE high = {value}"),
            30 => {
                return vec![
                    "PRAGMA defer_foreign_keys = ON".into(),
                    format!("INSERT INTO note VALUES (NULL, '{tag}n', 0, {value})"),
                    insert_job,
                    "UPDATE note SET job_id = last_insert_rowid() WHERE job_id = 0".into(),
                ];
            }
            _ => format!("UPDATE open_job SET hours = {value} WHERE id = {job}"),
        };
        vec![sql]
    }
}
