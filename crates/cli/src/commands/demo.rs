//! `demo`: the wake cycle of two devices on a temporary cluster. Every step is verified.

use std::{path::Path, time::Instant};

use anyhow::{Result, ensure};
use indicatif::DecimalBytes;
use lazypage_client::{
    Client, ClientConfig, ErrorKind, ReadToken, Replica, Value, WriteOptions, params, parse_script,
};
use lazypage_cluster::{ClusterOptions, LocalCluster};
use lazypage_core::Access;
use serde_json::json;

use crate::{
    interruption::{PendingSignal, defer_termination},
    output::Report,
};

const VOLUME: &str = "jobs";
const TOKEN_LIFETIME: std::time::Duration = std::time::Duration::from_secs(3600);
const CREATE_DATABASE: &str = "
    PRAGMA journal_mode = OFF;
    CREATE TABLE job (id INTEGER PRIMARY KEY, technician_id INTEGER, status TEXT, notes TEXT);
    WITH RECURSIVE series(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM series WHERE n < 199999)
    INSERT INTO job SELECT n, n % 25000, 'scheduled', printf('%s %.400c', hex(randomblob(40)), '.')
    FROM series;
    CREATE INDEX job_by_technician ON job (technician_id)";
const LIST_JOBS: &str = "SELECT id, status FROM job WHERE technician_id = 7 ORDER BY id";
const READ_STATUS: &str = "SELECT status FROM job WHERE id = ?";
const SET_STATUS: &str = "UPDATE job SET status = ? WHERE id = ?";
/// Three of the jobs of technician 7.
const JOB_IDS: [i64; 3] = [7, 25_007, 50_007];

struct Device {
    name: &'static str,
    replica: Replica,
}

struct Demo<'a> {
    is_json: bool,
    pending_signal: &'a PendingSignal,
    steps: Vec<serde_json::Value>,
}

pub fn run_demo_command(is_json: bool) -> Result<Report> {
    defer_termination(|pending_signal| {
        run_demo(Demo { is_json, pending_signal, steps: Vec::new() })
    })
}

fn run_demo(mut demo: Demo) -> Result<Report> {
    demo.print_line("Starting 3 nodes and 3 object stores on loopback, with TLS and fsync.");
    let binary = Some(std::env::current_exe()?);
    let cluster = LocalCluster::start_temporary(ClusterOptions { binary, ..Default::default() })?;
    let directory = cluster.layout().root();
    demo.pending_signal.check_interruption()?;

    let path = directory.join("jobs.db");
    rusqlite::Connection::open(&path)?.execute_batch(CREATE_DATABASE)?;
    demo.pending_signal.check_interruption()?;
    let page_count = cluster.connect_admin()?.import_file(&path, VOLUME, |_| {})?.page_count;
    let size = DecimalBytes(path.metadata()?.len());
    demo.print_line(&format!(
        "Imported a SQLite file of 200,000 jobs: {page_count} pages, {size}.\n"
    ));

    let tablet = open_device(&cluster, "tablet", directory)?;
    let dispatcher = open_device(&cluster, "dispatcher", directory)?;
    demo.print_line(&format!(
        "{:<10}  {:>5}  {:>10}  {:>5}  step",
        "device", "pages", "bytes down", "ms"
    ));
    run_wake_cycles(&mut demo, &tablet, &dispatcher)?;

    let traffic = tablet.replica.get_statistics();
    let text = format!(
        "\nThe tablet fetched {} of {page_count} pages, {} with handshakes.\n\
         Next: lazypage cluster up --data-dir cluster --detach",
        traffic.pages_fetched,
        DecimalBytes(traffic.bytes_down)
    );
    let (pages_fetched, bytes_down) = (traffic.pages_fetched, traffic.bytes_down);
    let json = json!({
        "page_count": page_count,
        "pages_fetched": pages_fetched,
        "bytes_down": bytes_down,
        "steps": demo.steps,
    });
    Ok(Report::new(json, text))
}

fn run_wake_cycles(demo: &mut Demo, tablet: &Device, dispatcher: &Device) -> Result<()> {
    demo.run_step(tablet, "wakes with an empty replica and lists its 8 jobs", |replica| {
        replica.sync_and_prefetch(&[parse_script(LIST_JOBS, &[])])?;
        ensure!(replica.query(LIST_JOBS, &[])?.rows.rows.len() == 8, "expected 8 jobs");
        Ok(())
    })?;
    demo.run_step(tablet, "commits: job A is started", |replica| {
        set_status(replica, 0, "started")
    })?;
    demo.run_step(tablet, "goes offline and queues: jobs A and B are done", |replica| {
        replica.set_offline(true);
        set_status(replica, 0, "done")?;
        set_status(replica, 1, "done")
    })?;
    demo.run_step(dispatcher, "meanwhile commits: jobs B and C are cancelled", |replica| {
        replica.sync()?;
        set_status(replica, 1, "cancelled")?;
        set_status(replica, 2, "cancelled")
    })?;
    demo.run_step(
        tablet,
        "wakes: A commits; B is a Conflict and stays in the outbox",
        |replica| {
            replica.set_offline(false);
            let sync = replica.sync()?;
            let errors: Vec<_> =
                sync.refused.iter().flat_map(|it| &it.error).map(|it| it.kind).collect();
            ensure!(
                sync.committed.len() == 1 && errors == [ErrorKind::Conflict],
                "unexpected {sync:?}"
            );
            Ok(())
        },
    )?;
    for device in [tablet, dispatcher] {
        demo.run_step(device, "syncs and reads: A done, B cancelled, C cancelled", |replica| {
            replica.sync()?;
            for (job_index, expected) in ["done", "cancelled", "cancelled"].into_iter().enumerate()
            {
                let (status, _) = read_status(replica, job_index)?;
                ensure!(status == [[Value::from(expected)]], "job {job_index} is {status:?}");
            }
            Ok(())
        })?;
    }
    Ok(())
}

fn open_device(cluster: &LocalCluster, name: &'static str, directory: &Path) -> Result<Device> {
    let token = cluster.issue_token(name, &[VOLUME], Access::Write, TOKEN_LIFETIME)?;
    let client = Client::connect(&ClientConfig { token, ..cluster.get_client_config()? })?;
    Ok(Device { name, replica: client.open_replica(VOLUME, directory.join(name))? })
}

fn read_status(replica: &Replica, job_index: usize) -> Result<(Vec<Vec<Value>>, ReadToken)> {
    let result = replica.query(READ_STATUS, params![JOB_IDS[job_index]])?;
    Ok((result.rows.rows, result.read_token))
}

/// Edits a job as a screen would: the write is based on what was read.
fn set_status(replica: &Replica, job_index: usize, status: &str) -> Result<()> {
    let (_, read_token) = read_status(replica, job_index)?;
    let options = WriteOptions::based_on(read_token);
    replica.execute(SET_STATUS, params![status, JOB_IDS[job_index]], &options)?;
    replica.wait_for_own_writes();
    Ok(())
}

impl Demo<'_> {
    fn print_line(&self, line: &str) {
        if !self.is_json {
            let _ =
                crate::output::print_report(&Report::new(json!({}), format!("{line}\n")), false);
        }
    }

    fn run_step(
        &mut self,
        device: &Device,
        description: &str,
        run: impl FnOnce(&Replica) -> Result<()>,
    ) -> Result<()> {
        self.pending_signal.check_interruption()?;
        let (started_at, earlier) = (Instant::now(), device.replica.get_statistics());
        run(&device.replica)?;
        let elapsed_ms = started_at.elapsed().as_millis();
        let traffic = device.replica.get_statistics().subtract_earlier(earlier);
        let (name, pages, bytes) = (device.name, traffic.pages_fetched, traffic.bytes_down);
        self.print_line(&format!(
            "{name:<10}  {pages:>5}  {bytes:>10}  {elapsed_ms:>5}  {description}"
        ));
        self.steps.push(json!({
            "device": name,
            "step": description,
            "pages_fetched": pages,
            "bytes_down": bytes,
        }));
        Ok(())
    }
}
