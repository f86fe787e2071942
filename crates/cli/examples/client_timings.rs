//! The reference for the bindings' timings. `bindings/conformance/time-clients` runs it.

use std::time::Instant;

use lazypage_client::{Client, ClientConfig, Result, WriteOptions, params};

const LIST_JOBS: &str = "SELECT id, status, note FROM job WHERE technician_id = ?";
const SCAN_JOBS: &str = "SELECT count(*), sum(length(note)) FROM job";

fn measure_median_ms(count: i64, mut run: impl FnMut(i64) -> Result<()>) -> Result<f64> {
    let mut durations = Vec::new();
    for index in 0..count {
        let started_at = Instant::now();
        run(index)?;
        durations.push(started_at.elapsed());
    }
    durations.sort();
    Ok(durations[durations.len() / 2].as_secs_f64() * 1e3)
}

fn main() -> Result<()> {
    let client = Client::connect(&ClientConfig::load_from_environment()?)?;
    let replica = client.open_replica("timings", "timings-queries")?;
    replica.sync()?;
    let list_jobs = |technician_id: i64| {
        assert_eq!(replica.query(LIST_JOBS, params![technician_id])?.rows.rows.len(), 8);
        Ok(())
    };
    let cold_query_ms = measure_median_ms(200, |index| list_jobs(index * 190))?;
    let warm_query_us = measure_median_ms(50_000, |_| list_jobs(0))? * 1e3;
    let commit_ms = measure_median_ms(200, |_| {
        let sql = "UPDATE job SET status = hex(randomblob(4)) WHERE id = 0";
        replica.execute(sql, &[], &WriteOptions::default()).map(drop)
    })?;
    let scan_jobs = |index| {
        let replica = client.open_replica("timings", format!("timings-scan{index}"))?;
        assert_eq!(replica.query(SCAN_JOBS, &[])?.rows.rows, [params![310_000, 86_800_000]]);
        Ok(())
    };
    let (cold_scan_ms, warm_scan_ms) =
        (measure_median_ms(3, scan_jobs)?, measure_median_ms(3, scan_jobs)?);
    println!(
        "rust {cold_query_ms:.2} {warm_query_us:.1} {commit_ms:.2} {cold_scan_ms:.0} {warm_scan_ms:.0}"
    );
    Ok(())
}
