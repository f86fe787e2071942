//! What periodic snapshots cost: one volume of real pages, written for 8 hours on each of 35 days.

use lazypage_core::Lsn;
use lazypage_layers::{CacheOptions, CompactionPolicy, LsnSet, Retention};

use crate::jobs::JobDatabase;
use crate::pages::create_default_flush;
use crate::support::Fixture;

const DAY_COUNT: u32 = 35;
const DAY_MINUTES: u32 = 24 * 60;
const ACTIVE_MINUTES: u32 = 8 * 60;
const RECENT_MINUTES: u32 = 15;
/// The name of each policy, and the days for which it keeps minutes and hours.
const POLICIES: [(&str, u32, u32); 4] = [
    ("no periodic snapshots", 0, 0),
    ("hours of 7 days", 0, 7),
    ("minutes of 1 day, hours of 30", 1, 30),
    ("minutes of 30 days", 30, 30),
];

/// `heads` has the head at the end of each active minute.
fn compute_retention(heads: &[(u32, Lsn)], minute_days: u32, hour_days: u32) -> Retention {
    let now = heads.last().map_or(0, |head| head.0);
    let mut periodic_lsns = LsnSet::default();
    let is_retained = |minute: u32| {
        now - minute < DAY_MINUTES * if minute % 60 == 59 { hour_days } else { minute_days }
    };
    periodic_lsns
        .make_mut()
        .extend(heads.iter().filter(|head| is_retained(head.0)).map(|head| head.1));
    let floor = heads.iter().rfind(|head| now - head.0 >= RECENT_MINUTES).map_or(0, |head| head.1);
    Retention::new(floor, [], 0).with_periodic_lsns(periodic_lsns)
}

pub async fn run_benchmark(job_count: u32, commits_per_minute: u32) {
    let mut database = JobDatabase::create(job_count).unwrap();
    let mut fixtures = POLICIES.map(|_| Fixture::new(1, CacheOptions::default()));
    let import = database.import_pages();
    for fixture in &mut fixtures {
        fixture.flush_volumes(vec![create_default_flush(vec![import.clone()])]).await;
    }
    let import_bytes = fixtures[0].get_stored_bytes().await;
    // Each job gets about 10 updates, all on one day.
    let open_job_count = (commits_per_minute * ACTIVE_MINUTES / 10).min(job_count / DAY_COUNT);
    let (mut heads, mut flushed_bytes) = (Vec::new(), 0);
    let mut peak_bytes = [0; POLICIES.len()];
    for day in 0..DAY_COUNT {
        let end_id = job_count - (DAY_COUNT - 1 - day) * open_job_count;
        for minute in 0..ACTIVE_MINUTES {
            let commits = database
                .update_jobs(commits_per_minute as usize, end_id - open_job_count..end_id)
                .unwrap();
            heads.push((day * DAY_MINUTES + minute, commits[commits.len() - 1].record.lsn));
            for (index, fixture) in fixtures.iter_mut().enumerate() {
                let put_bytes = fixture.store.get_statistics().put_bytes;
                fixture.flush_volumes(vec![create_default_flush(commits.clone())]).await;
                if index == 0 {
                    flushed_bytes += fixture.store.get_statistics().put_bytes - put_bytes;
                }
                let (_, minute_days, hour_days) = POLICIES[index];
                fixture.volumes[0].retention = compute_retention(&heads, minute_days, hour_days);
                fixture.compact_volumes(&CompactionPolicy::default()).await;
                peak_bytes[index] = peak_bytes[index].max(fixture.get_stored_bytes().await);
            }
        }
    }
    let convert_to_megabytes = |byte_count: u64| byte_count as f64 / 1e6;
    println!(
        "{:.1} MB imported, {:.1} MB flushed",
        convert_to_megabytes(import_bytes),
        convert_to_megabytes(flushed_bytes)
    );
    for ((fixture, (name, ..)), peak_bytes) in fixtures.iter().zip(POLICIES).zip(peak_bytes) {
        let statistics = fixture.store.get_statistics();
        println!(
            "{name}: {:.1} MB stored, at most {:.1}; write amplification {:.2}, {} puts",
            convert_to_megabytes(fixture.get_stored_bytes().await),
            convert_to_megabytes(peak_bytes),
            (statistics.put_bytes - import_bytes) as f64 / flushed_bytes as f64,
            statistics.put_requests,
        );
    }
}
