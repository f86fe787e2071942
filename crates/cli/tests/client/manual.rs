//! The examples of `docs/reference/rust-client.md`, which must appear here verbatim and run.

use std::{path::Path, sync::Arc, time::Duration};

use lazypage_client::*;

use crate::support::{JOBS_SQL, Volume};

fn run_examples(config_path: &Path, directory: &Path, volume: &str) -> Result<()> {
    let fetch_token = {
        let token = ClientConfig::load(config_path)?.token;
        move || Ok(token.clone())
    };

    let client = Client::connect(&ClientConfig::load(config_path)?)?
        .with_token_refresher(Arc::new(fetch_token));
    let replica = client.open_replica(volume, directory)?;
    replica.sync()?;

    let screen = replica.query("SELECT id, status FROM job WHERE id = ?", params![7])?;
    let options = WriteOptions::based_on(screen.read_token).with_mode(WriteMode::Checked);
    let result = replica.execute("UPDATE job SET status = 'done' WHERE id = 7", &[], &options)?;
    assert!(matches!(result.status, WriteStatus::Committed(_)));

    let my_jobs = "SELECT id, status FROM job WHERE owner = ?";
    replica.pin_query("my jobs", &parse_script(my_jobs, params![8]))?;
    replica.set_offline(true);
    let screen = replica.query(my_jobs, params![8])?;
    let options = WriteOptions::based_on(screen.read_token);
    replica.execute("UPDATE job SET status = 'on site' WHERE id = 8", &[], &options)?;
    assert!(replica.query(my_jobs, params![8])?.view.included_write_count > 0);

    replica.set_offline(false);
    replica.sync()?;
    for conflict in replica.list_conflicts()? {
        for column in conflict.rows.iter().flat_map(|row| &row.columns) {
            let ColumnConflict { name, base, mine, theirs } = column;
            println!("{name}: was {base}, mine is {mine}, theirs is {theirs}");
        }
        let is_replaced = conflict.rows.iter().any(|row| row.is_replaced);
        let resolution = if is_replaced { Resolution::KeepTheirs } else { Resolution::KeepMine };
        replica.resolve_conflict(&conflict.token, &resolution)?;
    }

    for write in replica.sync()?.refused {
        println!("{:?} was not applied: {:?}", write.script, write.error);
        replica.discard_write(write.transaction_id)?;
    }

    let screen = replica.query("SELECT status FROM job WHERE id = 9", &[])?;
    let options = WriteOptions::based_on(screen.read_token).with_mode(WriteMode::Script);
    let count_visit = "UPDATE job SET visits = visits + 1 WHERE id = :job RETURNING visits";
    let script = Script {
        statements: vec![
            Statement { bind: vec!["visits".into()], ..Statement::new(count_visit) },
            Statement::new("INSERT INTO note VALUES (NULL, :job, 'visit ' || :visits)"),
        ],
        parameters: vec![("job".into(), 9.into())],
        ..Script::default()
    };
    let first = replica.submit_script(&script, &options)?;
    let second = replica.submit_script(&script, &options)?;
    assert!(first.wait()?.lsn < second.wait()?.lsn);

    let screen = replica.query("SELECT owner FROM job WHERE id = 10", &[])?;
    let mut transaction = replica.begin_write(&WriteOptions::based_on(screen.read_token))?;
    transaction.execute("UPDATE job SET owner = ? WHERE id = 10", params![8])?;
    transaction.execute("INSERT INTO note VALUES (NULL, 10, 'reassigned')", &[])?;
    transaction.commit()?;

    let options = WriteOptions::default().with_mode(WriteMode::Checked);
    let (copied_status, result) = replica.run_transaction(&options, |transaction| {
        let status = transaction.execute("SELECT status FROM job WHERE id = 11", &[])?.rows;
        transaction.execute("UPDATE job SET status = ? WHERE id = 12", &status[0])?;
        Ok::<_, Error>(status[0][0].clone())
    })?;
    println!("copied {copied_status} in {} attempts", result.attempt_count);

    let photo = vec![7; 100_000];
    let options = WriteOptions { is_background: true, ..WriteOptions::default() };
    let add_photo = parse_script("UPDATE job SET detail = ? WHERE id = 8", params![photo]);
    let pending = replica.queue_script(&add_photo, &options)?;
    assert!(replica.get_upload_progress().total_bytes > 0);
    pending.wait()?;

    let migration = WriteOptions { reserve: true, ..WriteOptions::default() };
    replica.execute("CREATE INDEX note_by_job ON note (job_id)", &[], &migration)?;

    let watch = replica.watch("SELECT id, status FROM job WHERE owner = ?", params![8])?;
    while let Some(screen) = watch.wait_for_rows(Duration::from_millis(200))? {
        println!("{:?} at snapshot {}", screen.rows.rows, screen.view.snapshot.id.lsn);
    }

    let stream = replica.open_event_stream();
    stream.set_sync_policy(SyncPolicy::Outbox);
    stream.add_watch(&replica, &parse_script(my_jobs, params![9]), ReadOptions::default())?;
    let driver = stream.start_driver(|event| println!("{event:?}"))?;
    drop(driver);

    let mut subscription = replica.subscribe();
    while let Some(report) = subscription.wait_for_snapshot(Duration::from_millis(200))? {
        println!("now at snapshot {}", report.snapshot.id.lsn);
    }

    let pool = ReplicaPool::new(PoolOptions::default());
    let location = ReplicaLocation::Root(directory.join("pool"));
    let pooled = pool.open_replica(&client, volume, location, ReplicaOptions::default())?;
    pooled.acquire_replica()?.sync()?;

    let mut pages = replica.begin_pages()?;
    pages.prefetch_pages(0..8)?;
    assert!(pages.read_page(0)?.starts_with(b"SQLite format 3"));
    Ok(())
}

#[test]
fn examples_run() {
    let volume = Volume::create(JOBS_SQL);
    let directory = tempfile::tempdir().unwrap();
    let config_path = volume.cluster.layout().client_config_file();
    run_examples(&config_path, directory.path(), &volume.name).unwrap();
    let sql = "SELECT group_concat(text) || (SELECT status FROM job WHERE id = 8) FROM note";
    assert_eq!(volume.read_verified(sql), "visit 1,visit 2,reassignedon site".into());
}

#[test]
fn manual_has_only_these_examples() {
    let remove_white_space = |text: &str| text.split_whitespace().collect::<String>();
    let source = remove_white_space(include_str!("manual.rs"));
    let blocks =
        include_str!("../../../../docs/reference/rust-client.md").split("```rust\n").skip(1);
    let examples: Vec<_> = blocks.map(|block| block.split("```").next().unwrap()).collect();
    assert!(examples.len() >= 8);
    for example in examples {
        assert!(source.contains(&remove_white_space(example)), "{example}");
    }
}
