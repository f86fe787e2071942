//! Pragmas, functions and collations that a replica handle carries.

use std::sync::Arc;

use lazypage_client::{
    Aggregate, Connection, ConnectionOptions, ConnectionSettings, ErrorKind, Parameters, Result,
    UserFunction, Value, WriteMode,
};

use crate::support::*;

const FAMILY_SQL: &str = "
    CREATE TABLE parent (id INTEGER PRIMARY KEY, name TEXT);
    CREATE TABLE child (parent_id REFERENCES parent ON DELETE CASCADE);
    INSERT INTO parent VALUES (1, 'a'), (2, 'B'), (3, 'c'), (4, 'D'), (5, 'e'), (6, 'F');
    INSERT INTO child SELECT id FROM parent;";

fn create_settings(pragmas: &[&str]) -> ConnectionSettings {
    let mut settings = ConnectionSettings::default();
    pragmas.iter().for_each(|sql| drop(settings.run_pragma(sql).unwrap().unwrap()));
    settings
}

#[test]
fn pragmas_are_read_back_as_in_plain_sqlite() {
    let directory = tempfile::tempdir().unwrap();
    let plain = rusqlite::Connection::open(directory.path().join("plain.db")).unwrap();
    let mut settings = ConnectionSettings::default();
    for (name, assignment) in [
        ("foreign_keys", "= OFF"),
        ("main.\"Foreign_Keys\"", "('yes');"),
        ("synchronous", "= NORMAL"),
        ("temp_store", "= 2"),
        ("cache_size", "= -64000"),
        ("busy_timeout", "= 250"),
        ("journal_mode", "= TRUNCATE"),
        ("query_only", "= true"),
        ("automatic_index", "== 0"),
        ("analysis_limit", "= 400"),
    ] {
        for sql in [format!("PRAGMA {name} {assignment}"), format!("PRAGMA {name}")] {
            let mut statement = plain.prepare(&sql).unwrap();
            let read_row = |row: &rusqlite::Row| {
                let text = row.get::<_, String>(0).map(Value::Text);
                Ok(vec![text.or_else(|_| row.get(0).map(Value::Integer))?])
            };
            let expected = statement.query_map([], read_row).unwrap().map(Result::unwrap);
            let actual = settings.run_pragma(&sql).unwrap().unwrap().rows;
            assert_eq!(actual, Vec::from_iter(expected), "{sql}");
        }
    }
    for sql in ["SELECT 1", "PRAGMA user_version = 3", "PRAGMA table_info(job)", "PRAGMA"] {
        assert_eq!(settings.run_pragma(sql).unwrap(), None);
    }
    let error = settings.run_pragma("PRAGMA foreign_keys = maybe").unwrap_err();
    assert_eq!(error.kind, ErrorKind::SqlError);
}

#[test]
fn pragmas_apply_to_their_handle_alone_in_every_mode() {
    let volume = Volume::create(FAMILY_SQL);
    let device = volume.create_device();
    let unchecked = device.with_settings(create_settings(&["PRAGMA foreign_keys = OFF"]));
    let read_only = device.with_settings(create_settings(&["PRAGMA query_only = ON"]));
    for (mode, id) in MODES.into_iter().zip([1, 3, 5]) {
        let (sql, options) = ("DELETE FROM parent WHERE id = ?", create_options(mode));
        let error = read_only.execute(sql, &[id.into()], &options).unwrap_err();
        assert_eq!(error.kind, ErrorKind::SqlError);
        let error = device.execute("PRAGMA foreign_keys = OFF", &[], &options).unwrap_err();
        assert_eq!(error.kind, ErrorKind::SqlError);
        unchecked.execute(sql, &[id.into()], &options).unwrap();
        device.execute(sql, &[(id + 1).into()], &options).unwrap();
    }
    assert_eq!(volume.read_verified("SELECT group_concat(parent_id) FROM child"), "1,3,5".into());
}

#[test]
fn every_form_that_sets_a_pragma_in_plain_sqlite_applies_or_fails() {
    let volume = Volume::create(FAMILY_SQL);
    let device = volume.create_device();
    for (name, value) in [("foreign_keys", 0), ("query_only", 1), ("defer_foreign_keys", 1)] {
        for sql in [
            format!("EXPLAIN PRAGMA {name} = {value}"),
            format!("explain query plan PRAGMA main.{name}({value})"),
            format!("PRAGMA temp.{name} = {value}"),
            format!("PRAGMA {name} == {value}"),
            format!("PRAGMA {name} = {value}.0"),
        ] {
            for (mode, has_written) in MODES.into_iter().zip([false, true, false]) {
                let write_options = create_options(mode);
                let options = ConnectionOptions { write_options, ..Default::default() };
                let mut connection = Connection::new(device.replica.clone(), options);
                if has_written {
                    connection.execute_batch("BEGIN; DELETE FROM child").unwrap();
                }
                match connection.execute_batch(&sql) {
                    Err(error) => assert_eq!(error.kind, ErrorKind::SqlError, "{sql}"),
                    Ok(()) => {
                        let query = format!("PRAGMA {name}");
                        let result = connection.execute(&query, Parameters::default()).unwrap();
                        assert_eq!(result.rows.rows, [[Value::Integer(value)]], "{sql}");
                    }
                }
            }
        }
    }
}

#[test]
fn pragma_that_the_client_keeps_is_never_read_with_another_value() {
    let volume = Volume::create(&format!(
        "{FAMILY_SQL} CREATE VIEW tuning AS SELECT * FROM pragma_cache_size"
    ));
    let pragmas = ["PRAGMA cache_size = 123", "PRAGMA journal_mode = PERSIST"];
    let device = volume.create_device().with_settings(create_settings(&pragmas));
    for (sql, expected) in [
        ("PRAGMA cache_size", Value::from(123)),
        ("PRAGMA journal_mode", "persist".into()),
        ("SELECT 1; PRAGMA automatic_index = 0; PRAGMA automatic_index", 0.into()),
    ] {
        assert_eq!(device.query(sql, &[]).unwrap().rows.rows, [[expected]], "{sql}");
    }
    let mut reading = device.begin_read(Default::default()).unwrap();
    assert_eq!(reading.query("PRAGMA cache_size", &[]).unwrap().rows, [[Value::from(123)]]);
    for source in ["pragma_cache_size", "pragma_cache_spill()", "pragma_journal_mode", "tuning"] {
        let query = format!("SELECT * FROM {source}");
        assert_eq!(device.query(&query, &[]).unwrap_err().kind, ErrorKind::SqlError, "{source}");
        let sql = format!("INSERT INTO parent (name) {query}");
        let error = device.execute(&sql, &[], &create_options(WriteMode::Strict)).unwrap_err();
        assert_eq!(error.kind, ErrorKind::SqlError, "{source}");
    }
}

struct Product(i64);

impl Aggregate for Product {
    fn add_row(&mut self, arguments: &[Value]) -> Result<()> {
        let [Value::Integer(factor)] = arguments else { panic!("{arguments:?}") };
        self.0 *= factor;
        Ok(())
    }

    fn finish(self: Box<Self>) -> Result<Value> {
        Ok(self.0.into())
    }
}

#[test]
fn functions_and_collations_serve_reads_and_strict_writes_only() {
    let volume = Volume::create(FAMILY_SQL);
    let device = volume.create_device();
    let mut settings = ConnectionSettings::default();
    let lower = UserFunction::Scalar(Arc::new(|values| Ok(format!("<{}>", values[0]).into())));
    let product = UserFunction::Aggregate(Arc::new(|| Ok(Box::new(Product(1)))));
    settings.set_function("Lower", 1, true, Some(lower)).unwrap();
    settings.set_function("product", -1, false, Some(product)).unwrap();
    settings.set_collation("reversed", Some(Arc::new(|left, right| right.cmp(left)))).unwrap();
    let extended = device.with_settings(settings);
    let read_value = |sql| extended.query(sql, &[]).map(|result| result.rows.rows[0][0].clone());

    assert_eq!(read_value("SELECT product(id) FROM parent").unwrap(), 720.into());
    assert_eq!(read_value("SELECT product(id) FROM parent WHERE 0").unwrap(), 1.into());
    assert_eq!(read_value("SELECT min(name COLLATE reversed) FROM parent").unwrap(), "e".into());
    assert_eq!(read_value("SELECT product('text')").unwrap_err().kind, ErrorKind::SqlError);
    assert_eq!(device.read_value("SELECT lower('A')"), "a".into());

    let sql = "UPDATE parent SET name = lower(id) WHERE id = 2";
    for mode in [WriteMode::Checked, WriteMode::Script] {
        let options = create_options(mode);
        assert_eq!(extended.execute(sql, &[], &options).unwrap_err().kind, ErrorKind::SqlError);
        extended.execute("UPDATE parent SET name = upper(name)", &[], &options).unwrap();
    }
    extended.execute(sql, &[], &create_options(WriteMode::Strict)).unwrap();
    assert_eq!(
        volume.read_verified("SELECT group_concat(name, '') FROM parent"),
        "A<2>CDEF".into()
    );
}

#[test]
fn state_that_cannot_travel_is_refused_and_never_stays_on_a_connection() {
    let volume = Volume::create(FAMILY_SQL);
    let device = volume.create_device();
    let sensitive = device.with_settings(create_settings(&["PRAGMA case_sensitive_like = ON"]));
    let count_sql = "SELECT count(*) FROM parent WHERE name LIKE 'b'";
    for mode in MODES {
        let options = create_options(mode);
        for sql in ["CREATE TEMP TABLE parent (id)", "PRAGMA secure_delete = ON; DELETE FROM child"]
        {
            assert_eq!(device.execute(sql, &[], &options).unwrap_err().kind, ErrorKind::SqlError);
        }
        let sql = format!("INSERT INTO parent (name) {count_sql}");
        sensitive.execute(&sql, &[], &options).unwrap();
        assert_eq!(device.read_value(count_sql), 1.into());
        if mode != WriteMode::Script {
            let mut transaction = device.begin_write(&options).unwrap();
            transaction.execute(&sql, &[]).unwrap();
            transaction.execute("PRAGMA case_sensitive_like = ON", &[]).unwrap();
            transaction.execute(&sql, &[]).unwrap();
            let rows =
                device.with_settings(transaction.get_settings().clone()).query(count_sql, &[]);
            assert_eq!(rows.unwrap().rows.rows, [[Value::Integer(0)]]);
            transaction.commit().unwrap();
        }
    }
    let sql = "SELECT group_concat(name) FROM parent WHERE id > 6";
    assert_eq!(volume.read_verified(sql), "0,1,0,0,1,0,0".into());
}

#[test]
fn application_states_its_own_user_version_in_every_mode() {
    let volume = Volume::create(&format!("{FAMILY_SQL} PRAGMA user_version = 2;"));
    volume.admin.set_minimum_user_version(&volume.name, Some(2)).unwrap();
    let device = volume.create_device();
    for mode in MODES {
        for (user_version, is_accepted) in [(1, false), (2, true)] {
            let mut settings = ConnectionSettings::default();
            settings.set_user_version(Some(user_version));
            let sql = format!("INSERT INTO parent (name) VALUES ({user_version})");
            let result = device.with_settings(settings).execute(&sql, &[], &create_options(mode));
            assert_eq!(result.is_ok(), is_accepted, "{mode:?}: {result:?}");
        }
    }
    assert_eq!(volume.read_verified("SELECT sum(name) FROM parent WHERE id > 6"), 6.into());
}

#[test]
fn counters_of_an_earlier_call_are_refused() {
    let volume = Volume::create(FAMILY_SQL);
    let device = volume.create_device().download_all();
    let (parent_sql, child_sql) = (
        "INSERT INTO parent DEFAULT VALUES",
        "INSERT INTO child VALUES (nullif(last_insert_rowid(), 0))",
    );
    for options in MODES.map(create_options) {
        device.execute(parent_sql, &[], &options).unwrap();
        let script = lazypage_client::parse_script(child_sql, &[]);
        let errors = [
            device.execute(child_sql, &[], &options).err(),
            device.queue_script(&script, &options).err(),
            device.query("SELECT last_insert_rowid()", &[]).err(),
            device.query("SELECT changes()", &[]).err(),
            device.begin_write(&Default::default()).unwrap().execute(child_sql, &[]).err(),
        ];
        assert_eq!(errors.map(|error| error.map(|it| it.kind)), [Some(ErrorKind::Unsupported); 5]);
        device.execute(&format!("{parent_sql}; {child_sql}"), &[], &options).unwrap();
    }
    assert_eq!(volume.read_verified("SELECT count(*) FROM child"), 9.into());
}
