//! How device logs become the figures of a report.

use lazypage_sim::framing::{read_message, write_message};
use lazypage_sim::report::{Distribution, GroupReport, compute_max_gap_ms, compute_p99_by_second};
use lazypage_sim::results::{
    DeviceLog, GroupResults, LoadResults, StepRecord, StepResult, WakeRecord,
};
use proptest::prelude::*;

fn create_wake(start_s: f64, complete_s: Option<f64>, unissued_step_count: usize) -> WakeRecord {
    let has_unissued_write = unissued_step_count > 0;
    WakeRecord {
        start_s,
        end_s: start_s + 5.0,
        complete_s,
        unissued_step_count,
        has_unissued_write,
    }
}

fn create_write(wake_index: usize, issue_s: f64, result: StepResult) -> StepRecord {
    StepRecord { wake_index, is_write: true, issue_s, result }
}

#[test]
fn unfinished_work_is_infinite_and_unissued_work_is_excluded() {
    let log = DeviceLog {
        wakes: vec![
            create_wake(0.0, Some(2.0), 0),
            create_wake(10.0, Some(21.0), 0),
            create_wake(20.0, None, 1),
            create_wake(28.0, None, 1),
        ],
        steps: vec![
            create_write(0, 0.5, StepResult::Skipped),
            create_write(0, 1.0, StepResult::Succeeded { finish_s: 2.0 }),
            create_write(1, 11.0, StepResult::Succeeded { finish_s: 21.0 }),
            create_write(1, 12.0, StepResult::Succeeded { finish_s: 32.0 }),
            create_write(1, 13.0, StepResult::Pending),
        ],
        ..DeviceLog::default()
    };
    let mut results = GroupResults::default();
    results.add_device(&log, 30.0);
    assert_eq!(results.wake_to_first_ack_ms, [2000.0, f32::INFINITY, f32::INFINITY]);
    assert_eq!(results.commit_latency_ms, [1000.0, 10_000.0, 20_000.0, f32::INFINITY]);
    let report = serde_json::to_value(GroupReport::new(&results, 30.0)).unwrap();
    assert_eq!(report["wake_completion_ratio"], 1.0 / 3.0);
    assert_eq!(report["min_device_completion_ratio"], 0.5);
    assert_eq!(
        (&report["unresolved_write_count"], &report["skipped_count"]),
        (&1.into(), &1.into())
    );
    assert!(report["commit_latency_ms"]["max"].is_null());
}

#[test]
fn percentiles_use_the_nearest_rank() {
    let samples: Vec<f32> = (1..=200).rev().map(|value| value as f32).collect();
    let distribution = Distribution::from_samples(&samples);
    assert_eq!((distribution.p50, distribution.p99, distribution.max), (100.0, 198.0, 200.0));
}

#[test]
fn commit_gap_covers_intervals_that_overlap_the_fault() {
    let times_s = [0.0, 5.25, 7.0, 7.5, 20.0];
    assert_eq!(compute_max_gap_ms(&times_s, 5.0, 7.25), 1750.0);
    assert_eq!(compute_max_gap_ms(&times_s, 5.0, 8.0), 12_500.0);
    assert_eq!(compute_max_gap_ms(&times_s, 19.0, 21.0), f32::INFINITY);
}

proptest! {
    #[test]
    fn framing_round_trips_and_survives_damage(message: Vec<String>, damage: (usize, u8), noise: Vec<u8>) {
        let mut bytes = Vec::new();
        write_message(&mut bytes, &message).unwrap();
        prop_assert_eq!(read_message::<Vec<String>>(&mut &bytes[..]).unwrap(), message);
        prop_assert!(read_message::<Vec<String>>(&mut &bytes[..bytes.len() - 1]).is_err());
        let index = damage.0 % bytes.len();
        bytes[index] = damage.1;
        let _ = read_message::<Vec<String>>(&mut &bytes[..]);
        let _ = read_message::<LoadResults>(&mut &noise[..]);
    }
}

#[test]
fn each_second_has_its_own_p99() {
    let p99_values = compute_p99_by_second(&[2.5, 0.1, 0.9], &[7.0, 3.0, 1.0]);
    assert_eq!((p99_values.len(), p99_values[0], p99_values[2]), (3, 3.0, 7.0));
    assert!(p99_values[1].is_nan());
}

#[test]
fn phases_of_a_wake_add_up_to_its_first_acknowledgement() {
    let create_read = |issue_s, finish_s| StepRecord {
        is_write: false,
        ..create_write(0, issue_s, StepResult::Succeeded { finish_s })
    };
    let write = create_write(0, 1.75, StepResult::Succeeded { finish_s: 2.75 });
    let log = DeviceLog {
        wakes: vec![create_wake(1.0, Some(3.0), 0)],
        steps: vec![create_read(1.0, 1.5), create_read(1.5, 1.75), write],
        ..DeviceLog::default()
    };
    let mut results = GroupResults::default();
    results.add_device(&log, 60.0);
    let phases = results.wake_phases[0];
    assert_eq!(
        [phases.first_read_ms, phases.before_write_ms, phases.write_ms],
        [500.0, 250.0, 1000.0]
    );
    assert_eq!(results.wake_to_first_ack_ms, [1750.0]);
}
