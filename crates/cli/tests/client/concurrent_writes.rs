//! Writes of one replica beside a refused or discarded one.

use std::{collections::BTreeSet, sync::mpsc, time::Duration};

use lazypage_client::{ErrorKind, TransactionId, WriteMode, WriteOptions, parse_script};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::support::{
    Device, JOBS_SQL, Volume, create_options, format_increment, format_visits_query,
};

#[test]
fn discarded_stale_write_with_a_supplied_id_is_never_applied() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device().download_all();
    let transaction_id = Some(TransactionId([7; 16]));
    let options = WriteOptions { transaction_id, ..create_options(WriteMode::Strict) };
    let script = parse_script(&format_increment(1), &[]);
    drop(device.queue_script(&script, &options).unwrap());
    volume.commit_sql(&format_increment(2));
    device.discard_write(device.sync().unwrap().refused[0].transaction_id).unwrap();
    for expected in [ErrorKind::TransactionIdReused, ErrorKind::Blocked] {
        assert_eq!(device.execute_script(&script, &options).unwrap_err().kind, expected);
        device.sync().unwrap();
    }
    assert_eq!(volume.read_verified(&format_visits_query(1)), 0.into());
}

/// Starts `sqls` in order as an ORM does, each once the previous one is in the outbox and after its delay.
fn execute_concurrently(device: &Device, sqls: &[(String, Duration)]) -> Vec<Option<ErrorKind>> {
    let options = &WriteOptions { retry: true, ..create_options(WriteMode::Checked) };
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(sqls.iter().map(|(sql, delay)| {
            std::thread::sleep(*delay);
            let (sender, receiver) = mpsc::channel();
            let thread = scope.spawn(move || {
                let on_stored = || _ = sender.send(());
                device.execute_script_and_notify(&parse_script(sql, &[]), options, &on_stored)
            });
            _ = receiver.recv();
            thread
        }));
        threads.into_iter().map(|thread| Some(thread.join().unwrap().err()?.kind)).collect()
    })
}

#[test]
fn concurrent_inserts_have_the_errors_of_sequential_ones() {
    let volume = Volume::create(
        "CREATE TABLE job (id INTEGER PRIMARY KEY); INSERT INTO job VALUES (1);
         CREATE TABLE note (id INTEGER PRIMARY KEY, job_id INTEGER REFERENCES job, body TEXT UNIQUE)",
    );
    for seed in 0..60 {
        let mut random = StdRng::seed_from_u64(seed);
        let device = volume.create_device();
        device.read_value("SELECT count(*) FROM job");
        let format_insert =
            |body| format!("INSERT INTO note (job_id, body) VALUES (1, '{seed}-{body}')");
        assert_eq!(execute_concurrently(&device, &[(format_insert(0), Duration::ZERO)]), [None]);
        // The first insert is refused, and only the servers can tell.
        let bodies = [0, 1, 1, random.random_range(1..4), random.random_range(1..4)];
        let sqls = bodies
            .map(|body| (format_insert(body), Duration::from_micros(random.random_range(0..3000))));
        let mut stored_bodies = BTreeSet::from([0]);
        let expected =
            bodies.map(|body| (!stored_bodies.insert(body)).then_some(ErrorKind::SqlError));
        assert_eq!(execute_concurrently(&device, &sqls), expected, "seed {seed}: {bodies:?}");
    }
}

#[test]
fn strict_write_follows_the_retries_of_another_thread() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device().download_all();
    let mut refused_id = device.queue_sql(&format_increment(1), WriteMode::Checked);
    volume.commit_sql(&format_increment(1));
    device.sync().unwrap();
    std::thread::scope(|scope| {
        // Each retry is refused again, and is retried as soon as a sync has decided it.
        for _ in 0..20 {
            let writer = scope.spawn(|| {
                device.execute(&format_increment(2), &[], &create_options(WriteMode::Strict))
            });
            let mut retry_count = 0;
            while retry_count < 4 && !writer.is_finished() {
                if let Ok(id) = device.retry_write(refused_id) {
                    (refused_id, retry_count) = (id, retry_count + 1);
                }
                std::thread::yield_now();
            }
            // Pages require each earlier entry, so a retry between the run and its submission blocks them.
            let error = writer.join().unwrap().err().filter(|it| it.kind != ErrorKind::Blocked);
            assert_eq!(error, None);
            device.sync().unwrap();
        }
    });
}
