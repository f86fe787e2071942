//! Random SQL. Many statements fail, which the files record too.
//!
//! No result depends on the value of a rowid that SQLite assigns, since that differs between the
//! modes. Every table has the columns `k`, `a`, `b` and `c`.

use rand::{Rng, rngs::StdRng, seq::IndexedRandom};

/// Each rule has a name, and alternatives that are separated by ` ¦ `. `{name}` expands a rule. The
/// first alternative of a recursive rule ends the recursion.
#[rustfmt::skip]
const RULES: &[(&str, &str)] = &[
    ("table", "t1 ¦ t2 ¦ t3 ¦ t4"),
    ("source", "{table} ¦ {table} ¦ {table} ¦ v1 ¦ (SELECT * FROM {table} WHERE {condition})"),
    ("column", "a ¦ b ¦ c"),
    ("any_column", "k ¦ a ¦ b ¦ c"),
    ("type", " ¦ INTEGER ¦ TEXT ¦ REAL ¦ BLOB ¦ NUMERIC ¦ TEXT COLLATE NOCASE ¦ TEXT COLLATE RTRIM"),
    ("action", "CASCADE ¦ SET NULL ¦ SET DEFAULT ¦ RESTRICT ¦ NO ACTION ¦ CASCADE"),
    ("constraint", " ¦  ¦  ¦  ¦ DEFAULT {literal} ¦ NOT NULL DEFAULT 0 ¦ UNIQUE ¦ UNIQUE ON CONFLICT REPLACE ¦ CHECK ({column} IS NOT 7) \
        ¦ NOT NULL ON CONFLICT IGNORE ¦ REFERENCES t1 (k) ON DELETE {action} ON UPDATE {action} ¦ REFERENCES t1 (k) DEFERRABLE INITIALLY DEFERRED"),
    ("columns", "a {type} {constraint}, b {type} {constraint}, c {type} {constraint} ¦ a {type}, b {type} {constraint}, c {type} \
        ¦ a {type}, b {type}, c {type}, g AS (coalesce(a, '') || typeof(b)) STORED, h AS (length(c))"),
    ("definition", "(k INTEGER PRIMARY KEY, {columns}) ¦ (k INTEGER PRIMARY KEY AUTOINCREMENT, {columns}) ¦ (k {type} PRIMARY KEY DESC, {columns}) \
        ¦ (k INT PRIMARY KEY, {columns}) WITHOUT ROWID ¦ (k INT UNIQUE, {columns}, PRIMARY KEY (k DESC, a)) WITHOUT ROWID \
        ¦ (k INT UNIQUE, {columns}) ¦ (k INT PRIMARY KEY, a ANY, b ANY, c TEXT) STRICT"),
    ("literal", "{key} ¦ {key} ¦ {key} ¦ NULL ¦ -{key} ¦ {key}.5 ¦ {key}.0 ¦ '{key}' ¦ 'word{key}' ¦ 'Word{key} ' ¦ '' ¦ 'it''s; é -- ✓' ¦ x'00ff' \
        ¦ 9223372036854775807 ¦ 1e308 ¦ -0.0 ¦ '2027-03-1{digit} 10:00' ¦ '[{key}, \"a\"]' ¦ printf('%.*c', {key}00, 'x')"),
    ("value", "{any_column} ¦ {any_column} ¦ {literal} ¦ ({value} + {value}) ¦ ({value} * {value}) ¦ ({value} % {value}) ¦ substr({value} || {value}, 1, 3000) \
        ¦ coalesce({value}, {value}) ¦ CAST({value} AS {type_name}) ¦ iif({condition}, {value}, {value}) ¦ upper({value}) ¦ length({value}) \
        ¦ round({value}, 1) ¦ date({value}, '+1 month') ¦ json_array(typeof({value})) ¦ abs({value}) ¦ (SELECT max({any_column}) FROM {source})"),
    ("type_name", "INTEGER ¦ REAL ¦ TEXT ¦ NUMERIC"),
    ("condition", "k = {key} ¦ k = {key} ¦ k BETWEEN {key} AND {key} ¦ k % 5 = {digit} ¦ {value} < {value} ¦ {column} IS {literal} ¦ {column} LIKE 'word1%' \
        ¦ {any_column} IN ({literal}, {literal}) ¦ k IN (SELECT {any_column} FROM {source}) ¦ ({condition} AND {condition}) ¦ ({condition} OR {condition}) \
        ¦ NOT EXISTS (SELECT 1 FROM {table} AS other WHERE other.k = {key})"),
    ("or", " ¦  ¦  ¦ OR REPLACE ¦ OR IGNORE ¦ OR ABORT ¦ OR ROLLBACK"),
    ("row", "({key}, {literal}, {literal}, {literal})"),
    ("change", "INSERT {or} INTO {table} (k, a, b, c) VALUES {row} ¦ INSERT {or} INTO {table} (k, a, b, c) VALUES {row}, {row}, {row} \
        ¦ INSERT {or} INTO {table} (k, {column}) VALUES ({key}, {literal}) \
        ¦ INSERT {or} INTO {table} (k, a, b, c) SELECT coalesce(k, 0) % 50 + {key}, {value}, b, c FROM {source} WHERE {condition} \
        ¦ INSERT INTO {table} (k, a, b, c) VALUES {row} ON CONFLICT DO UPDATE SET {column} = excluded.{column} WHERE {condition} \
        ¦ WITH RECURSIVE s (n) AS (SELECT {key} UNION ALL SELECT n + 3 FROM s LIMIT 20) INSERT OR IGNORE INTO {table} (k, a, b, c) SELECT n, n % 9, {literal}, n FROM s \
        ¦ UPDATE {or} {table} SET {column} = {value} WHERE {condition} ¦ UPDATE {or} {table} SET (a, b) = ({value}, {value}) WHERE {condition} \
        ¦ UPDATE {or} {table} SET k = {key} WHERE k = {key} ¦ UPDATE {table} SET c = n FROM (SELECT k AS j, count(*) AS n FROM {table} GROUP BY 1) WHERE j = k + 1 \
        ¦ DELETE FROM {table} WHERE {condition} AND k % 3 = 0 ¦ DELETE FROM {table} WHERE k = {key} ¦ INSERT INTO v1 (k, a, b, c) VALUES {row} \
        ¦ INSERT INTO search VALUES ({key}, 'word{key} word{digit}') ¦ DELETE FROM search WHERE search MATCH 'word{key}' \
        ¦ UPDATE search SET body = 'word{key}' WHERE k = {key} ¦ REPLACE INTO area VALUES ({key}, {digit}, 1{key}) ¦ DELETE FROM log WHERE k = {key}"),
    ("event", "AFTER INSERT ¦ BEFORE INSERT ¦ AFTER UPDATE ¦ AFTER UPDATE OF {column}"),
    ("effect", "INSERT INTO log VALUES (new.k, new.{column}) ¦ UPDATE {table} SET c = new.k WHERE k = new.k + 1 ¦ DELETE FROM {table} WHERE k = new.k + 7 \
        ¦ SELECT raise(ABORT, 'refused') WHERE new.k = {key} ¦ SELECT raise(IGNORE) WHERE new.k % 11 = 0 ¦ INSERT INTO search VALUES (new.k, new.a)"),
    ("schema_change", "CREATE INDEX i{digit} ON {table} ({column}, {any_column} DESC) ¦ CREATE UNIQUE INDEX i{digit} ON {table} ({column}) WHERE k > {key} \
        ¦ CREATE INDEX IF NOT EXISTS i{digit} ON {table} (lower({column})) ¦ DROP INDEX i{digit} ¦ DROP TRIGGER IF EXISTS r{digit} \
        ¦ CREATE TRIGGER r{digit} {event} ON {table} BEGIN {effect}; END ¦ CREATE TRIGGER r{digit} {event} ON {table} BEGIN {effect}; {effect}; END \
        ¦ CREATE TRIGGER r{digit} AFTER DELETE ON {table} BEGIN INSERT INTO log VALUES (old.k, old.{column}); END \
        ¦ ALTER TABLE {table} ADD COLUMN d {type} DEFAULT {key} ¦ ALTER TABLE {table} DROP COLUMN e ¦ ALTER TABLE {table} RENAME d TO e \
        ¦ BEGIN; ALTER TABLE t2 RENAME TO renamed; ALTER TABLE renamed RENAME TO t2; COMMIT \
        ¦ BEGIN; DROP TABLE t3; CREATE TABLE t3 {definition}; COMMIT ¦ BEGIN; DROP TABLE t4; CREATE TABLE t4 AS SELECT k, a, b, c FROM t1; COMMIT \
        ¦ ANALYZE ¦ REINDEX ¦ PRAGMA user_version = {key} ¦ DELETE FROM {table}"),
    ("setting", "PRAGMA foreign_keys = {flag} ¦ PRAGMA foreign_keys = 1 ¦ PRAGMA recursive_triggers = {flag} ¦ PRAGMA case_sensitive_like = {flag} \
        ¦ PRAGMA reverse_unordered_selects = {flag}"),
    ("flag", "0 ¦ 1"),
    ("digit", "0 ¦ 1 ¦ 2 ¦ 3 ¦ 4"),
    ("statement", "{change} ¦ {change} ¦ {change} ¦ {change} ¦ {change} ¦ {change} ¦ {change} ¦ {change} ¦ {schema_change} ¦ {schema_change} ¦ {setting} \
        ¦ BEGIN; {change}; {change}; COMMIT ¦ BEGIN; {change}; SAVEPOINT s; {change}; ROLLBACK TO s; {change}; COMMIT ¦ BEGIN; {change}; ROLLBACK \
        ¦ BEGIN; PRAGMA defer_foreign_keys = 1; {change}; {change}; COMMIT"),
    ("query", "SELECT * FROM {table} ¦ SELECT k, {value}, {value} FROM {source} WHERE {condition} ¦ SELECT DISTINCT {value} FROM {source} \
        ¦ SELECT {column}, count(*), min({value}), total(k) FROM {source} GROUP BY 1 HAVING count(*) > {flag} \
        ¦ SELECT x.k, y.{column} FROM {source} AS x LEFT JOIN {source} AS y ON y.k = x.{any_column} \
        ¦ SELECT {any_column} FROM {source} EXCEPT SELECT {any_column} FROM {source} ¦ SELECT k, rank() OVER (PARTITION BY typeof({column}) ORDER BY k) FROM {source} \
        ¦ SELECT group_concat(k) FROM (SELECT k FROM {source} ORDER BY k DESC LIMIT {key}) ¦ SELECT * FROM log ¦ SELECT k, body FROM search('word{digit}*') \
        ¦ SELECT * FROM area WHERE high > 1{key} ¦ SELECT type, name, sql FROM sqlite_schema WHERE name <> 'sqlite_stat4' ¦ PRAGMA user_version ¦ SELECT \"table\" FROM pragma_foreign_key_check \
        ¦ INSERT {or} INTO {table} (k, a, b, c) VALUES {row} RETURNING k, {value} ¦ DELETE FROM {table} WHERE k = {key} RETURNING * \
        ¦ UPDATE {table} SET {column} = {value} WHERE {condition} RETURNING k, a"),
];

pub const SCHEMA: [&str; 11] = [
    // Without it, DROP TABLE does not cascade on a volume.
    "PRAGMA foreign_keys = 1",
    "CREATE TABLE t1 (k INTEGER PRIMARY KEY, {columns})",
    "CREATE TABLE t2 {definition}",
    "CREATE TABLE t3 {definition}",
    "CREATE TABLE t4 {definition}",
    "CREATE TABLE log (k, value)",
    "CREATE VIEW v1 AS SELECT k, a, b, c FROM {table} WHERE k > {digit}",
    "CREATE TRIGGER v1_insert INSTEAD OF INSERT ON v1 BEGIN INSERT INTO t2 (k, a) VALUES (new.k, new.a); END",
    "CREATE VIRTUAL TABLE search USING fts5 (k UNINDEXED, body)",
    "CREATE VIRTUAL TABLE area USING rtree (k, low, high)",
    "INSERT OR IGNORE INTO t1 (k) SELECT value FROM json_each('[{key}, {key}, {key}, {key}]')",
];

const MAX_DEPTH: usize = 6;

/// Replaces each `{name}` of `template` by a random alternative of that rule.
pub fn expand_template(template: &str, random: &mut StdRng) -> String {
    expand_at_depth(template, random, 0)
}

fn expand_at_depth(template: &str, random: &mut StdRng, depth: usize) -> String {
    let mut parts = template.split('{');
    let mut sql = parts.next().unwrap().to_owned();
    for (name, rest) in parts.map(|part| part.split_once('}').unwrap()) {
        if name == "key" {
            sql += &random.random_range(1..60).to_string();
        } else {
            let rule = RULES.iter().find(|rule| rule.0 == name).unwrap().1;
            let alternatives: Vec<_> = rule.split('¦').map(str::trim).collect();
            let count = if depth < MAX_DEPTH { alternatives.len() } else { 1 };
            sql +=
                &expand_at_depth(alternatives[..count].choose(random).unwrap(), random, depth + 1);
        }
        sql += rest;
    }
    sql
}
