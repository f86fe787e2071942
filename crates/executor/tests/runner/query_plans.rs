//! The patches that observe a query, on generated query plans.
//!
//! The column `tag` of each row is `table:rowid`, so a result names the rows that it comes from.

use std::collections::BTreeSet;

use lazypage_core::script::{ReadToken, Value};
use lazypage_core::{PageIndex, PageSize};
use lazypage_executor::{MemorySource, RunMode, RunOptions};
use lazypage_sqlite_format::fingerprints::PageFingerprints;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::support::{Volume, create_script};

const PAGE_BYTES: usize = 512;

/// Most rowids of `item` are at the edge of a leaf, and the entries of `item_by_url` have overflow pages.
const SCHEMA: &str = "
    CREATE TABLE item (id INTEGER PRIMARY KEY, tag, owner INTEGER, rank INTEGER, url, body);
    CREATE INDEX item_by_owner ON item (owner);
    CREATE INDEX item_by_rank ON item (rank, tag);
    CREATE INDEX item_by_url ON item (url, tag);
    CREATE TABLE note (tag, item_id INTEGER, kind INTEGER);
    CREATE INDEX note_by_item ON note (item_id);
    CREATE TABLE pair (item_id INTEGER, name, PRIMARY KEY (item_id, name)) WITHOUT ROWID;
    CREATE TABLE report (x, y);
    CREATE VIRTUAL TABLE document USING fts5 (tag UNINDEXED, text);
    CREATE VIRTUAL TABLE legacy USING fts4 (tag, text);
    CREATE VIRTUAL TABLE area USING rtree (id, low, high, +tag);
    CREATE VIEW visible_owner AS SELECT kind FROM note WHERE kind < 2 UNION SELECT 5;
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 30)
    INSERT INTO item SELECT 2 * n, 'item:' || (2 * n), n % 6, n * 7 % 10,
        printf('%0150d', n % 8), printf('%.*c', n % 3 * 120, 'y') FROM series;
    INSERT INTO note (rowid, tag, item_id, kind)
        SELECT 3 * id, 'note:' || (3 * id), id * id % 70, id % 7 FROM item;
    INSERT INTO pair SELECT id, 'a' FROM item WHERE id % 3 = 0;
    INSERT INTO document (rowid, tag, text) SELECT id, 'document:' || id, 'word' || owner FROM item;
    INSERT INTO legacy (rowid, tag, text) SELECT id, 'legacy:' || id, 'word' || owner FROM item;
    INSERT INTO area SELECT id, rank, rank + 1, 'area:' || id FROM item";

/// The tags of a row's sources, and its FROM and WHERE clauses. `@` is a rowid and `#` a small number.
const SOURCES: [(&str, &str, &str); 32] = [
    ("tag", "NULL", "item WHERE id = @"),
    ("tag", "NULL", "item WHERE id > @"),
    ("tag", "NULL", "item WHERE id >= @"),
    ("tag", "NULL", "item WHERE id < @"),
    ("tag", "NULL", "item WHERE id <= @"),
    ("tag", "NULL", "item WHERE id BETWEEN @ AND @"),
    ("tag", "NULL", "item WHERE id IN (@, @, @)"),
    ("tag", "NULL", "item WHERE +owner = #"),
    ("tag", "NULL", "item WHERE owner = # AND id > @"),
    ("tag", "NULL", "item WHERE rank >= # + 3"),
    ("tag", "NULL", "item WHERE url = printf('%0150d', #)"),
    ("tag", "NULL", "item WHERE url > printf('%0150d', #)"),
    ("tag", "NULL", "item WHERE owner = # OR rank = # OR id = @"),
    ("tag", "NULL", "item WHERE owner IN (SELECT * FROM visible_owner) AND +id > @"),
    ("tag", "NULL", "item WHERE NOT EXISTS (SELECT 1 FROM note WHERE item_id = id) AND rank < #"),
    ("tag", "NULL", "item WHERE EXISTS (SELECT 1 FROM pair WHERE item_id = id)"),
    ("tag", "NULL", "item WHERE rank = (SELECT max(kind) FROM note WHERE item_id < @)"),
    ("tag", "NULL", "item CROSS JOIN pair ON item_id = id WHERE id > @"),
    ("tag", "(SELECT tag FROM note WHERE item_id = id)", "item WHERE owner = #"),
    ("item.tag", "note.tag", "item JOIN note ON item_id = id WHERE id < @"),
    ("item.tag", "note.tag", "note CROSS JOIN item ON item_id = id WHERE kind = #"),
    ("item.tag", "note.tag", "item CROSS JOIN note ON kind = owner + 0 WHERE rank < #"),
    ("item.tag", "note.tag", "item LEFT JOIN note ON item_id = id WHERE id > @"),
    (
        "item.tag",
        "note.tag",
        "note LEFT JOIN item ON owner = item_id OR id = item_id WHERE kind = #",
    ),
    ("item.tag", "note.tag", "item RIGHT JOIN note ON item_id = id AND rank < #"),
    ("item.tag", "note.tag", "note FULL JOIN item ON owner = kind AND item_id = @"),
    (
        "item.tag",
        "next.tag",
        "item JOIN item AS next ON next.id = item.id + 4 WHERE item.owner = #",
    ),
    ("tag", "NULL", "document WHERE document MATCH 'word#'"),
    ("tag", "NULL", "legacy WHERE text MATCH 'word#' AND rowid > @"),
    ("tag", "NULL", "area WHERE low >= # + 2"),
    ("item.tag", "document.tag", "item LEFT JOIN document ON document.rowid = id + 8 WHERE id > @"),
    ("item.tag", "area.tag", "area JOIN item USING (id) WHERE high < #"),
];

/// Queries of the columns `$X` and `$Y` of `$FROM`, each with whether its token has only the returned
/// rows. `$KEY` is the rowid of the first table.
const SHAPES: [(&str, bool); 22] = [
    ("SELECT $X, $Y FROM $FROM", true),
    ("SELECT $X, $Y FROM $FROM LIMIT 3 OFFSET #", true),
    ("SELECT $X, $Y FROM $FROM ORDER BY $KEY DESC", true),
    ("SELECT $X, $Y FROM $FROM ORDER BY $X || 'x', 2", true),
    ("SELECT $X, $Y FROM $FROM ORDER BY $KEY DESC LIMIT 2", false),
    ("SELECT $X, $Y FROM $FROM ORDER BY substr($X, -1), 1, 2 LIMIT 3 OFFSET #", false),
    ("SELECT $X, NULL FROM $FROM ORDER BY $KEY / 9, $KEY % 5, 1 LIMIT 4", false),
    ("SELECT DISTINCT $X, $Y FROM $FROM ORDER BY 2, 1 LIMIT 5", false),
    ("SELECT group_concat($X), group_concat($Y) FROM $FROM", true),
    ("SELECT max($X), NULL FROM $FROM", false),
    ("SELECT group_concat($X), group_concat($Y) FROM $FROM GROUP BY length($X)", true),
    ("SELECT $X, min($Y) FROM $FROM GROUP BY $KEY HAVING count(*) < 3", false),
    ("SELECT lag($X) OVER (ORDER BY $X, $Y), $Y FROM $FROM", false),
    ("SELECT $X, $Y FROM $FROM UNION ALL SELECT tag, NULL FROM note WHERE kind = #", true),
    ("SELECT $X, $Y FROM $FROM UNION SELECT tag, NULL FROM note WHERE kind = #", true),
    ("SELECT $X, $Y FROM $FROM UNION ALL SELECT tag, NULL FROM note ORDER BY 1, 2 LIMIT 9", false),
    ("SELECT $X, $Y FROM $FROM EXCEPT SELECT tag, NULL FROM item WHERE rank = #", false),
    ("SELECT (SELECT $X FROM $FROM ORDER BY 1 DESC), NULL", false),
    ("SELECT x, y FROM (SELECT $X AS x, $Y AS y, $KEY FROM $FROM ORDER BY 1, 2 LIMIT 4) WHERE x > ''", false),
    ("WITH part(x, y) AS MATERIALIZED (SELECT $X, $Y FROM $FROM) SELECT * FROM part", true),
    (
        "WITH part(x, y) AS MATERIALIZED (SELECT $X, $Y FROM $FROM)
        SELECT (SELECT max(x) FROM part), NULL WHERE (SELECT count(y) FROM part) >= 0",
        false,
    ),
    (
        "WITH RECURSIVE part(x, y, depth) AS (SELECT $X, $Y, 0 FROM $FROM UNION ALL
            SELECT x, tag, 1 FROM part, note WHERE depth = 0 AND note.rowid = 6) SELECT x, y FROM part",
        true,
    ),
];

const WRITES: [&str; 7] = [
    "INSERT OR IGNORE INTO item VALUES (@ + 1, 'new', #, #, printf('%0150d', #), '')",
    "INSERT OR IGNORE INTO item VALUES (@ - 1, 'new', #, #, printf('%0150d', #), '')",
    "INSERT OR IGNORE INTO item VALUES (# % 2 * 61, 'new', #, #, '', '')",
    "DELETE FROM item WHERE id = @",
    "UPDATE item SET owner = #, rank = # WHERE id = @",
    "INSERT INTO note VALUES ('new', @, #); INSERT OR IGNORE INTO pair VALUES (@, 'a')",
    "INSERT INTO document VALUES ('new', 'word#'); INSERT INTO area VALUES (NULL, #, 9, 'new')",
];

fn replace_numbers(template: &str, random: &mut StdRng) -> String {
    let replace_character = |character| match character {
        // The first and the last row are frequent bounds.
        '@' => (2 * random.random_range(-4..36_i32).clamp(1, 30)).to_string(),
        '#' => random.random_range(0..6).to_string(),
        _ => String::from(character),
    };
    template.chars().map(replace_character).collect()
}

/// Returns each shape of each source, with whether its token must have only the returned rows.
fn generate_queries(random: &mut StdRng) -> Vec<(String, bool)> {
    let mut queries = Vec::new();
    for (x, y, clauses) in SOURCES {
        let key = x.replace("tag", "rowid");
        for (shape, is_exact) in SHAPES {
            let sql = shape.replace("$X", x).replace("$Y", y).replace("$KEY", &key);
            // A subquery among the columns of a sorted SELECT also runs for the rows that LIMIT drops.
            let is_top_rows = shape.starts_with("SELECT $X, $Y FROM $FROM ORDER");
            let is_exact = is_exact || (is_top_rows && !y.starts_with('('));
            queries.push((replace_numbers(&sql.replace("$FROM", clauses), random), is_exact));
        }
    }
    queries
}

fn create_volume() -> Volume {
    let page_size = PageSize::new(PAGE_BYTES as u32).unwrap();
    let mut volume = Volume::open(MemorySource::new(page_size, &[]), None);
    volume.query(SCHEMA);
    volume
}

fn read_with_token(volume: &mut Volume, sql: &str) -> (Vec<Vec<Value>>, ReadToken) {
    let options = RunOptions { create_read_token: true, ..RunOptions::default() };
    let execution = volume.run_script(&create_script(sql), &options).expect(sql);
    (execution.rows.rows, execution.read_token.unwrap())
}

fn list_token_tags(token: &ReadToken) -> BTreeSet<String> {
    let tables = token.queries[0].basis.iter().flat_map(|basis| &basis.rowids);
    let list_tags = |(table, rowids): (&String, &lazypage_core::script::RowidSet)| {
        Vec::from_iter(rowids.iter_ranges().flatten().map(|rowid| format!("{table}:{rowid}")))
    };
    tables.flat_map(list_tags).collect()
}

fn read_plain_rows(connection: &rusqlite::Connection, sql: &str) -> Vec<Vec<Value>> {
    let convert_row = |row: &rusqlite::Row<'_>| {
        let convert_value = |text: Option<String>| text.map_or(Value::Null, Value::Text);
        Ok(vec![convert_value(row.get(0)?), convert_value(row.get(1)?)])
    };
    let mut statement = connection.prepare(sql).unwrap();
    statement.query_map([], convert_row).unwrap().map(Result::unwrap).collect()
}

#[test]
fn token_has_the_source_rows_of_every_plan() {
    let (mut volume, plain) = (create_volume(), rusqlite::Connection::open_in_memory().unwrap());
    plain.execute_batch(&format!("PRAGMA page_size = {PAGE_BYTES}; {SCHEMA}")).unwrap();
    for seed in 0..4 {
        if seed == 2 {
            volume.query("ANALYZE");
            // The patched SQLite has no sqlite_stat4, which would give other plans.
            plain
                .execute_batch("ANALYZE; DELETE FROM sqlite_stat4; ANALYZE sqlite_schema")
                .unwrap();
        }
        for (sql, is_exact) in generate_queries(&mut StdRng::seed_from_u64(seed)) {
            let (rows, token) = read_with_token(&mut volume, &sql);
            assert_eq!(rows, read_plain_rows(&plain, &sql), "{sql}");
            let texts = rows.iter().flatten().filter_map(|value| match value {
                Value::Text(text) => Some(text),
                _ => None,
            });
            let returned = BTreeSet::from_iter(texts.flat_map(|it| it.split(',').map(Into::into)));
            let listed = list_token_tags(&token);
            assert!(listed.is_superset(&returned), "{sql}: {listed:?} lacks some of {returned:?}");
            // An aggregate has fewer ranges than rows.
            let is_exact = is_exact && returned.len() <= 8 * rows.len();
            assert!(!is_exact || listed == returned, "{sql}: {listed:?} exceeds {returned:?}");
        }
    }
}

/// A server's prefetch has no token, and must send the pages of a device's read, which has one.
#[test]
fn every_plan_reads_the_same_pages_with_and_without_a_token() {
    let mut volume = create_volume();
    let count_urls = "SELECT count(*) FROM item INDEXED BY item_by_url WHERE url IS NOT NULL";
    let queries = generate_queries(&mut StdRng::seed_from_u64(0)).into_iter().map(|(sql, _)| sql);
    for sql in queries.chain([count_urls.into()]) {
        let [without_token, with_token] = [false, true].map(|create_read_token| {
            volume.connection.start_page_trace();
            let options = RunOptions { create_read_token, ..RunOptions::default() };
            let rows = volume.run_script(&create_script(&sql), &options).expect(&sql).rows.rows;
            (rows, volume.connection.take_page_trace())
        });
        assert_eq!(without_token, with_token, "{sql}");
    }
}

#[test]
fn query_without_a_token_runs_no_report() {
    const ROW_COUNT: u64 = 40_000;
    let mut volume = Volume::create(&format!(
        "CREATE TABLE item (id INTEGER PRIMARY KEY, rank); CREATE INDEX item_by_rank ON item (rank);
        WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < {ROW_COUNT})
        INSERT INTO item SELECT n, n FROM series"
    ));
    // A row takes an aggregate step, a rowid and the move to the next row. A report is the fourth.
    let max_instruction_count = Some(ROW_COUNT * 7 / 2);
    for sql in
        ["SELECT count(*) FROM item WHERE id > 0", "SELECT count(*) FROM item WHERE rank > 0"]
    {
        for create_read_token in [false, true] {
            let options =
                RunOptions { create_read_token, max_instruction_count, ..RunOptions::default() };
            let result = volume.run_script(&create_script(sql), &options);
            assert_eq!(result.is_err(), create_read_token, "{sql}");
        }
    }
}

#[test]
fn token_of_a_full_text_index_has_the_rows_of_its_content_table() {
    let mut volume = create_volume();
    volume.query(
        "CREATE VIRTUAL TABLE by_id USING fts5 (tag, content = ITEM, content_rowid = id);
        CREATE VIRTUAL TABLE by_rank USING fts5 (tag, content = item, content_rowid = rank);
        INSERT INTO by_id (rowid, tag) VALUES (4, 'a'); INSERT INTO by_rank (rowid, tag) VALUES (2, 'a')",
    );
    for (sql, expected) in [
        ("SELECT rowid FROM by_id('a')", &["by_id_docsize:4", "item:4"][..]),
        ("SELECT rowid FROM by_rank('a')", &["by_rank_docsize:2"]),
        ("SELECT tag FROM by_rank('a')", &["by_rank_docsize:2", "item:12"]),
    ] {
        let token = read_with_token(&mut volume, sql).1;
        assert_eq!(Vec::from_iter(list_token_tags(&token)), expected, "{sql}");
    }
}

#[test]
fn token_of_many_ranges_has_all_rowids_between_them() {
    let mut volume = Volume::create(
        "CREATE TABLE item (id INTEGER PRIMARY KEY, rank); CREATE INDEX item_by_rank ON item (rank);
        WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 9000)
        INSERT INTO item SELECT 2 * n, n * 7919 % 9000 FROM series",
    );
    for (sql, range_count, rowid_count) in [
        ("SELECT id FROM item WHERE id <= 2048", 1024, 1024),
        ("SELECT id FROM item WHERE id <= 2050", 1, 2049),
        ("SELECT id FROM item WHERE rank >= 0", 1, 17_999),
        (
            "SELECT item.id FROM item AS other CROSS JOIN item WHERE other.id < 99 AND item.id < 199",
            99,
            99,
        ),
        ("SELECT sum(rank) FROM item WHERE id <= 16", 8, 8),
        ("SELECT sum(rank) FROM item WHERE id <= 18", 1, 17),
    ] {
        let token = read_with_token(&mut volume, sql).1;
        let rowids = &token.queries[0].basis.as_ref().unwrap().rowids["item"];
        let counts = (rowids.count_ranges(), list_token_tags(&token).len());
        assert_eq!(counts, (range_count, rowid_count), "{sql}");
    }
}

fn get_page(file: &[u8], index: PageIndex) -> &[u8] {
    file.chunks(PAGE_BYTES).nth(index as usize).unwrap_or_default()
}

/// A watch runs its query again only if a traced part of a page has changed.
#[test]
fn trace_has_a_changed_part_whenever_the_result_changes() {
    let (mut volume, random) = (create_volume(), &mut StdRng::seed_from_u64(0));
    let old_file = volume.source.export_file();
    let mut changed_volumes = Vec::from_iter((0..40).map(|_| {
        let mut changed = Volume::open(volume.source.fork_volume(), None);
        let write = replace_numbers(WRITES.choose(random).unwrap(), random);
        changed.query(&write);
        (changed.source.export_file(), changed, write)
    }));
    let mut unaffected_count = 0;
    for (sql, _) in generate_queries(random) {
        volume.connection.start_read_trace();
        let rows = volume.query(&sql);
        let (pages, cells) = volume.connection.take_read_trace();
        for (new_file, changed, write) in &mut changed_volumes {
            let is_unchanged = |index: PageIndex| {
                let [old, new] = [&old_file, &*new_file].map(|file| get_page(file, index));
                old == new
                    || cells.get_parts(index).is_some_and(|parts| {
                        let old = PageFingerprints::compute(index, old);
                        let expected = parts.iter().map(|it| old.get_fingerprint(*it).unwrap());
                        let expected = Vec::from_iter(expected.map(|it| (index, it)));
                        PageFingerprints::compute(index, new).into_set().contains_all(&expected)
                    })
            };
            // No write changes the schema in page 0.
            if pages.iter().filter(|index| *index > 0).all(is_unchanged) {
                assert_eq!(changed.query(&sql), rows, "{sql} after {write}");
                unaffected_count += 1;
            }
        }
    }
    assert!(unaffected_count > 5000, "{unaffected_count}");
}

/// The description of each new row reads the cursors of the SELECT.
#[test]
fn insert_from_every_plan_confirms_its_shown_rows() {
    let mut server = Volume::open(create_volume().source, Some(Default::default()));
    for (query, _) in generate_queries(&mut StdRng::seed_from_u64(0)) {
        let mut device = server.create_device();
        let script = create_script(&format!("INSERT INTO report {query}"));
        let shown = device.run_script(&script, RunMode::RecordScript).expect(&query);
        let effects = server.submit_script(&shown.script.unwrap()).unwrap().rows.effects;
        let is_confirmed = |hashes| effects.as_ref().is_some_and(|it| it.contains_row(hashes));
        assert!(shown.shown_rows.iter().all(|row| is_confirmed(&row.hashes)), "{query}");
        assert_eq!(server.query("SELECT * FROM report"), server.query(&query), "{query}");
        server.query("DELETE FROM report");
    }
}
