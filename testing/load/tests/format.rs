//! The workload format against `workloads/FORMAT.md`, without a cluster.

use std::path::{Path, PathBuf};

use lazypage_core::script::Value;
use lazypage_sim::database::{generate_database, open_database, query_rows, read_constants};
use lazypage_sim::plan::Plan;
use lazypage_sim::random::{compute_zipf, create_stream, generate_text};
use lazypage_sim::schedule::create_windows;
use lazypage_sim::transaction::{EmptyResult, TransactionSource, mentions_variable};
use lazypage_sim::workload::Workload;

fn get_workload_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads")
}

fn load_plan(name: &str, scale: f64) -> Plan {
    let path = get_workload_directory().join(format!("{name}.toml"));
    Plan::new(Workload::load_file(&path).unwrap(), scale).unwrap()
}

#[test]
fn expands_every_workload_to_its_stated_size() {
    let expected_sizes = [
        ("morning", 6000, 40_000),
        ("peak", 6000, 40_000),
        ("queued", 6000, 40_000),
        ("hot", 1, 300),
        ("sleeper", 1, 630),
        ("smoke", 10, 40),
    ];
    for (name, database_count, device_count) in expected_sizes {
        let plan = load_plan(name, 1.0);
        assert_eq!((plan.databases.len(), plan.devices.len()), (database_count, device_count));
    }
    assert_eq!(load_plan("queued", 1.0).workload.devices[0].queued.len(), 10);
}

#[test]
fn scale_applies_to_counts_rows_and_backlog() {
    let plan = load_plan("morning", 0.02);
    assert_eq!((plan.databases.len(), plan.devices.len()), (121, 800));
    assert_eq!((plan.databases[0].row_count, plan.databases[0].backlog_count), (262_000, 400));
    assert_eq!((plan.databases[1].row_count, plan.databases[120].row_count), (21_867, 474));
    assert_eq!(plan.list_warm_stages(), [400, 1, 0]);
    let devices = plan.devices.iter().filter(|device| device.database_index == 0);
    assert!(devices.map(|device| device.device_index).eq(0..40));
    let plan = load_plan("sleeper", 10.0);
    assert_eq!((plan.databases.len(), plan.databases[0].backlog_count), (1, 500_000));
}

#[test]
fn refuses_invalid_workloads_by_name() {
    let directory = tempfile::tempdir().unwrap();
    for name in ["field_service.toml", "field_service_phrases.txt"] {
        std::fs::copy(get_workload_directory().join(name), directory.path().join(name)).unwrap();
    }
    let valid_text = std::fs::read_to_string(get_workload_directory().join("smoke.toml")).unwrap();
    let cases = [
        ("format = 1", "format = 2", "format = 2"),
        ("awake_s = 4", "awake_s = 4\ncolor = 1", "color"),
        ("awake_s = 4", "awake_s = nan", "awake_s"),
        ("[links.burst_loss]", "[links.bad]", "defined twice"),
        ("\"read_job*2\"", "\"read_jobs\"", "read_jobs"),
        ("backlog = \"job_update\"", "backlog = \"list_jobs\"", "not write-only"),
        ("backlog = \"job_update\"", "", "needs backlog"),
        ("isolate_from = \"nodes\"", "", "isolate_from"),
    ];
    for (valid, invalid, expected_message) in cases {
        let path = directory.path().join("invalid.toml");
        std::fs::write(&path, valid_text.replace(valid, invalid)).unwrap();
        let message = format!("{:#}", Workload::load_file(&path).unwrap_err());
        assert!(message.contains(expected_message), "{message}");
    }
}

#[test]
fn zipf_and_text_follow_their_definitions() {
    assert_eq!([0.0, 0.35, 0.999_999].map(|quantile| compute_zipf(10, 0.0, quantile)), [0, 3, 9]);
    assert_eq!([0.0, 0.6, 0.999_999].map(|quantile| compute_zipf(8, 1.0, quantile)), [0, 2, 7]);
    let text = generate_text(&mut create_stream(1, "", "", 0), &["a#".into()], 8);
    assert_eq!(text.replace(|character: char| character.is_ascii_digit(), "#"), "a# a# a#");
    assert!(mentions_variable("SELECT :note+1", "note"));
    assert!(!mentions_variable("SELECT :notes, note", "note"));
}

#[test]
fn generates_repeatable_databases_and_transactions() {
    let (plan, directory) = (load_plan("smoke", 1.0), tempfile::tempdir().unwrap());
    let paths = ["first", "second"].map(|name| directory.path().join(name));
    paths.iter().for_each(|path| generate_database(&plan, 9, path).unwrap());
    assert!(std::fs::read(&paths[0]).unwrap() == std::fs::read(&paths[1]).unwrap());

    let (connection, schema) = (open_database(&paths[0]).unwrap(), plan.get_schema(9));
    let constants = read_constants(&connection, schema).unwrap();
    assert_eq!(constants["initial_job_id"], Value::Integer(792));
    let invariant = &schema.invariants["eight_open_jobs_per_technician"];
    assert_eq!(query_rows(&connection, invariant, &constants).unwrap(), [[Value::Integer(1)]]);

    let source = TransactionSource { schema, constants: &constants, device_index: 18 };
    let drawn =
        source.draw_transaction("list_jobs", 0.0, &mut create_stream(1, "", "", 0)).unwrap();
    assert_eq!(drawn.script.parameters, [("technician_id".into(), Value::Integer(3))]);
    assert_eq!(drawn.empty_results[1..], [EmptyResult::FalseAssertion; 2]);
}

#[test]
fn windows_cover_the_load_and_the_drain() {
    let (plan, random) = (load_plan("smoke", 1.0), &mut create_stream(1, "", "", 0));
    let periodic = create_windows(&plan.workload.devices[0], 60.0, 60.0, random);
    assert_eq!(periodic.len(), 12);
    assert_eq!(periodic.iter().filter(|window| window.issues_steps).count(), 6);
    let single = create_windows(&plan.workload.devices[1], 50.0, 60.0, random);
    assert_eq!((single[1].start_s, single[1].end_s), (single[0].end_s, 110.0));
    assert!((25..75).contains(&single[0].arrival_times_s.len()));
    assert!(single[0].arrival_times_s.iter().all(|time_s| *time_s < 50.0));
    assert!(single[1].arrival_times_s.is_empty() && !single[1].issues_steps);
}

#[test]
fn ramp_starts_a_quarter_of_the_wakes_in_the_first_half() {
    let mut group = load_plan("national", 0.001).workload.devices.pop().unwrap();
    let random = &mut create_stream(1, "", "", 0);
    for (has_ramp, expected_range) in [(false, 4800..5200), (true, 2300..2700)] {
        group.has_ramp = has_ramp;
        let start_times_s =
            (0..10_000).map(|_| create_windows(&group, 210.0, 0.0, random)[0].start_s);
        let early_count = start_times_s.filter(|start_s| *start_s < 100.0).count();
        assert!(expected_range.contains(&early_count), "early_count is {early_count}");
    }
}
