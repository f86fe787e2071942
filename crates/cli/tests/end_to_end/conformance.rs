//! The scenarios of `bindings/conformance`, through the Rust API.

use std::time::Duration;

use lazypage_client::{
    Client, ErrorKind, QueryResult, Replica, Resolution, Result, Value, WriteMode, WriteOptions,
    WriteResult, WriteState, WriteStatus, json, params, parse_script,
};
use rand::RngCore;
use serde_json::{Value as Json, json};

use crate::support::{TestCluster, wait_until};

const LIST_JOBS: &str = "SELECT id, status FROM job WHERE technician_id = ? ORDER BY id";
const SET_STATUS: &str = "UPDATE job SET status = ? WHERE id = ?";

fn read_status(replica: &Replica, job_id: i64) -> Result<QueryResult> {
    replica.query("SELECT status FROM job WHERE id = ?", params![job_id])
}

fn set_status(replica: &Replica, job_id: i64, status: &str) -> Result<WriteResult> {
    replica.execute(SET_STATUS, params![status, job_id], &WriteOptions::default())
}

#[track_caller]
fn assert_status(replica: &Replica, job_id: i64, expected: &str) {
    assert_eq!(read_status(replica, job_id).unwrap().rows.rows, [params![expected]]);
}

#[test]
fn the_rust_client_passes_the_conformance_scenario() -> anyhow::Result<()> {
    let cluster = TestCluster::start_with(|options| options.tuning.retention = Duration::ZERO);
    cluster.cli.import_sql("v", include_str!("../../../../bindings/conformance/jobs.sql"));
    let client = Client::connect(&cluster.get_client_config()?)?;
    let open_replica = |name| client.open_replica("v", cluster.cli.get_path(name));
    let (tablet, office) = (open_replica("tablet")?, open_replica("office")?);

    // Lazy read
    tablet.sync()?;
    let jobs = tablet.query(LIST_JOBS, params![7])?;
    let expected_rows = (0..8).map(|index| params![7 + 2500 * index, "scheduled"].to_vec());
    assert_eq!(jobs.rows.rows, expected_rows.collect::<Vec<_>>());
    assert!((1..30).contains(&jobs.statistics.pages_fetched) && jobs.statistics.round_trips == 1);
    assert_eq!(tablet.query(LIST_JOBS, params![7])?.statistics.pages_fetched, 0);

    // Stale refusal
    office.sync()?;
    assert!(matches!(set_status(&office, 7, "urgent")?.status, WriteStatus::Committed(_)));
    assert_eq!(set_status(&tablet, 7, "started").unwrap_err().kind, ErrorKind::StaleSnapshot);
    assert_eq!(tablet.list_outbox(), []);

    // Pinned query
    tablet.pin_query("other jobs", &parse_script(LIST_JOBS, params![900]))?;
    set_status(&office, 900, "urgent")?;
    tablet.sync()?;
    tablet.set_offline(true);
    assert_eq!(tablet.query(LIST_JOBS, params![900])?.rows.rows[0], params![900, "urgent"]);
    assert_eq!(read_status(&tablet, 1700).unwrap_err().kind, ErrorKind::NotResident);

    // Offline write across a restart
    let queued = set_status(&tablet, 2507, "done")?;
    assert_eq!(queued.status, WriteStatus::Queued);
    drop(tablet);
    let tablet = open_replica("tablet")?;
    assert_status(&tablet, 2507, "done");
    set_status(&office, 1700, "urgent")?;
    let committed_ids: Vec<_> = tablet.sync()?.committed.iter().map(|(id, _)| Some(*id)).collect();
    assert_eq!(committed_ids, [queued.transaction_id]);
    office.sync()?;
    assert_status(&office, 2507, "done");

    // Read token
    let screen = read_status(&tablet, 5007)?;
    set_status(&office, 5007, "cancelled")?;
    tablet.sync()?;
    for mode in [WriteMode::Strict, WriteMode::Checked, WriteMode::Script] {
        let options = WriteOptions::based_on(screen.read_token.clone()).with_mode(mode);
        let error = tablet.execute(SET_STATUS, params!["done", 5007], &options).unwrap_err();
        assert_eq!(error.kind, ErrorKind::Conflict);
    }

    // Conflict
    tablet.set_offline(true);
    set_status(&tablet, 7507, "done")?;
    set_status(&office, 7507, "cancelled")?;
    tablet.set_offline(false);
    let [refused] = <[_; 1]>::try_from(tablet.sync()?.refused).unwrap();
    assert_eq!(refused.state, WriteState::Refused);
    assert_eq!(refused.script.unwrap().statements[0].sql, SET_STATUS);
    let found_rows = refused.error.unwrap().conflict.unwrap().found.rows;
    assert!(found_rows.concat().contains(&Value::from("cancelled")));
    tablet.discard_write(refused.transaction_id)?;
    assert_status(&tablet, 7507, "cancelled");

    // Reset
    set_status(&office, 1200, "cancelled")?;
    let old_lsn = tablet.sync()?.snapshot.id.lsn;
    set_status(&office, 1200, "urgent")?;
    let admin = client.get_admin();
    for lease in admin.list_leases("v")? {
        admin.revoke_lease("v", lease.lease_id)?;
    }
    wait_until("the snapshot expires", || {
        admin.collect_garbage("v").unwrap();
        admin.read_page("v", 0, Some(old_lsn)).is_err()
    });
    assert_eq!(read_status(&tablet, 1200).unwrap_err().kind, ErrorKind::SnapshotExpired);
    tablet.sync()?;
    assert_status(&tablet, 1200, "urgent");
    assert_eq!(tablet.query(LIST_JOBS, params![900])?.statistics.pages_fetched, 0);
    Ok(())
}

fn read_pin(replica: &Replica, sql: &Json) -> Result<Json> {
    let result = replica.query(sql.as_str().unwrap(), &[])?;
    Ok(json::convert_rows(&result.rows)["rows"].take())
}

fn create_parameter(json: &Json, returned_id: &Value) -> Value {
    let Some(byte_count) = json["random_bytes"].as_u64() else {
        return if json == "$id" { returned_id.clone() } else { json::parse_value(json).unwrap() };
    };
    let mut bytes = vec![0; byte_count as usize];
    rand::rng().fill_bytes(&mut bytes);
    bytes.into()
}

#[test]
fn a_day_of_offline_edits_has_one_conflict() -> anyhow::Result<()> {
    let day: Json = include_str!("../../../../bindings/conformance/day.json").parse()?;
    let cluster = TestCluster::start();
    cluster.cli.import_sql("v", include_str!("../../../../bindings/conformance/day.sql"));
    let client = Client::connect(&cluster.get_client_config()?)?;
    let open_replica = |name| client.open_replica("v", cluster.cli.get_path(name));
    let (tablet, office) = (open_replica("tablet")?, open_replica("office")?);
    let pins = day["pins"].as_object().unwrap();
    for (name, sql) in pins {
        tablet.pin_query(name, &parse_script(sql.as_str().unwrap(), &[]))?;
    }
    tablet.sync()?;

    tablet.set_offline(true);
    let mut returned_id = Value::Null;
    for edit in day["edits"].as_array().unwrap() {
        let parameters = edit["parameters"].as_array().unwrap().iter();
        let parameters: Vec<_> = parameters.map(|it| create_parameter(it, &returned_id)).collect();
        let screen = edit["based_on"].as_str().map(|sql| tablet.query(sql, &[])).transpose()?;
        let options =
            WriteOptions { based_on: screen.map(|it| it.read_token), ..Default::default() };
        let result = tablet.execute(edit["sql"].as_str().unwrap(), &parameters, &options)?;
        returned_id = result.rows.rows.concat().pop().unwrap_or(returned_id);
        let rows = read_pin(&tablet, &pins[edit["pin"].as_str().unwrap()])?;
        assert!(rows.as_array().unwrap().contains(&edit["row"]), "{rows} after {edit}");
    }
    for sql in day["dispatcher"].as_array().unwrap() {
        office.execute(sql.as_str().unwrap(), &[], &WriteOptions::default())?;
    }

    tablet.set_offline(false);
    assert_eq!(tablet.sync()?.committed.len(), 28);
    let conflicts = tablet.list_conflicts()?;
    let [conflict] = &conflicts[..] else { panic!("{conflicts:?}") };
    let mut column = day["conflict"].as_object().unwrap().clone();
    let expected_rows = json!([{
        "table": column.remove("table"), "key": column.remove("key"), "columns": [column],
        "cause": "assigned", "is_inserted_by_them": false, "is_replaced": false,
        "is_deleted_by_me": false, "is_deleted_by_them": false,
    }]);
    assert_eq!(json::convert_write_conflict(conflict)["rows"], expected_rows);
    tablet.resolve_conflict(&conflict.token, &Resolution::KeepMine)?;
    tablet.sync()?;
    assert_eq!(tablet.list_outbox(), []);

    for replica in [tablet, open_replica("new")?] {
        for (name, sql) in pins {
            assert_eq!(read_pin(&replica, sql)?, day["final_rows"][name], "{name}");
        }
    }
    Ok(())
}
