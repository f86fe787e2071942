//! Transactions that run again after another commit has come first.

use std::{sync::Mutex, time::Duration};

use lazypage_client::{
    ConflictKind, Connection, ConnectionOptions, Error, ErrorKind, MemoryStore, Parameters, Result,
    TransactionId, TransactionRunner, Value, WriteMode, WriteOptions, WriteState, WriteStatus,
    WriteTransaction, params, run_shared_transaction,
};
use lazypage_core::wire::Operation;

use crate::{
    link::Fault,
    support::{JOBS_SQL, Volume, create_options, format_increment, format_visits_query},
};

const INTERACTIVE_MODES: [WriteMode; 2] = [WriteMode::Strict, WriteMode::Checked];

/// Increments the visits of job 1 in the application, and adds a note. Returns the new value.
fn increment_visits(transaction: &mut WriteTransaction) -> Result<i64> {
    let rows = transaction.execute(&format_visits_query(1), &[])?.rows;
    let Value::Integer(visit_count) = rows[0][0] else { panic!("{rows:?}") };
    transaction.execute("UPDATE job SET visits = ? WHERE id = 1", params![visit_count + 1])?;
    transaction.execute("INSERT INTO note VALUES (NULL, 1, ?)", params![visit_count + 1])?;
    Ok(visit_count + 1)
}

fn has_write(operation: &Operation) -> bool {
    matches!(operation, Operation::Exchange(exchange) if !exchange.writes.is_empty())
}

#[test]
fn contended_increments_are_each_applied_once() {
    for mode in INTERACTIVE_MODES {
        let volume = Volume::create(JOBS_SQL);
        let devices = [(); 4].map(|()| volume.create_device());
        let values = Mutex::new(Vec::new());
        std::thread::scope(|scope| {
            // Two threads share each replica.
            for device in devices.iter().chain(&devices) {
                scope.spawn(|| {
                    for _ in 0..5 {
                        let result =
                            device.run_transaction(&create_options(mode), increment_visits);
                        values.lock().unwrap().push(result.map(|(value, _)| value));
                    }
                });
            }
        });
        let values = values.into_inner().unwrap().into_iter();
        let mut values = values.collect::<Result<Vec<_>>>().unwrap();
        values.sort_unstable();
        assert_eq!(values, Vec::from_iter(1..=40), "{mode:?}");
        assert_eq!(volume.read_verified(&format_visits_query(1)), 40.into());
        assert_eq!(volume.read_verified("SELECT count(*) FROM note"), 40.into());
        assert!(devices.iter().all(|device| device.list_outbox().is_empty()));
    }
}

#[test]
fn transaction_that_keeps_losing_reserves() {
    for (mode, loss_count) in [(WriteMode::Strict, 1), (WriteMode::Checked, 3)] {
        let volume = Volume::create(JOBS_SQL);
        let (device, mut reservations) = (volume.create_device(), Vec::new());
        let has_reservation = |operation: &Operation| matches!(operation, Operation::Exchange(exchange) if exchange.reserve.is_some());
        let (value, result) = device
            .run_transaction(&create_options(mode), |transaction| {
                reservations.push(device.link.take_operations().iter().any(has_reservation));
                if reservations.len() <= loss_count {
                    volume.commit_sql(&format_increment(1));
                }
                increment_visits(transaction)
            })
            .unwrap();
        assert_eq!(reservations, [vec![false; loss_count], vec![true]].concat());
        assert_eq!(
            (value as usize, result.attempt_count as usize),
            (loss_count + 1, loss_count + 1)
        );
        assert_eq!(volume.read_verified("SELECT count(*) FROM note"), 1.into());
    }
}

#[test]
fn conflict_of_the_read_token_is_final() {
    for mode in INTERACTIVE_MODES {
        let volume = Volume::create(JOBS_SQL);
        let (device, mut run_count) = (volume.create_device(), 0);
        let screen = device.query(&format_visits_query(2), &[]).unwrap();
        volume.commit_sql(&format_increment(2));
        let options = WriteOptions::based_on(screen.read_token).with_mode(mode);
        let result = device.run_transaction(&options, |transaction| {
            run_count += 1;
            increment_visits(transaction)
        });
        assert_eq!(result.unwrap_err().conflict.unwrap().kind, ConflictKind::ReadTokenChanged);
        assert_eq!((run_count, device.list_states()), (1, vec![]));
        assert_eq!(volume.read_verified(&format_visits_query(1)), 0.into());
    }
}

#[test]
fn conflict_of_a_queued_write_stays_in_the_outbox() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device().download_all();
    device.set_offline(true);
    let (_, result) = device.run_transaction(&WriteOptions::default(), increment_visits).unwrap();
    assert_eq!((result.status, result.attempt_count), (WriteStatus::Queued, 1));
    volume.commit_sql("UPDATE job SET visits = 10 WHERE id = 1");
    device.set_offline(false);
    // The upload of this transaction finds the conflict of the queued one.
    let increment_other_job =
        |transaction: &mut WriteTransaction| transaction.execute(&format_increment(900), &[]);
    device.run_transaction(&WriteOptions::default(), increment_other_job).unwrap();
    device.sync().unwrap();
    assert_eq!(device.list_states(), [WriteState::Refused]);
    assert_eq!(volume.read_verified("SELECT sum(visits) FROM job"), 11.into());
}

#[test]
fn attempt_without_an_outcome_does_not_run_again() {
    for mode in INTERACTIVE_MODES {
        let volume = Volume::create(JOBS_SQL);
        let (device, mut run_count) = (volume.create_device().download_all(), 0);
        device.link.set_fault(Fault::CutAfter(0));
        let result = device.run_transaction(&create_options(mode), |transaction| {
            run_count += 1;
            increment_visits(transaction)
        });
        assert!(result.unwrap_err().is_queued);
        device.link.set_fault(Fault::None);
        device.sync().unwrap();
        assert_eq!((run_count, volume.read_verified(&format_visits_query(1))), (1, 1.into()));
    }
}

#[test]
fn errors_of_the_application_roll_back_without_a_rerun() {
    let volume = Volume::create(JOBS_SQL);
    for mode in INTERACTIVE_MODES {
        let (device, mut run_count) = (volume.create_device(), 0);
        let result = device.run_transaction(&create_options(mode), |transaction| {
            run_count += 1;
            increment_visits(transaction)?;
            transaction.execute("INSERT INTO job (id) VALUES (1500)", &[])
        });
        assert_eq!(result.unwrap_err().kind, ErrorKind::SqlError);
        // This kind comes from another call, and says nothing about the transaction.
        let result = device.run_transaction(&create_options(mode), |transaction| {
            run_count += 1;
            increment_visits(transaction)?;
            Err::<(), _>(Error::new(ErrorKind::StaleSnapshot, "another replica is stale"))
        });
        assert_eq!((result.unwrap_err().kind, run_count), (ErrorKind::StaleSnapshot, 2));
    }
    let supplied_id =
        WriteOptions { transaction_id: Some(TransactionId([1; 16])), ..Default::default() };
    for options in [supplied_id, create_options(WriteMode::Script)] {
        let result = volume.create_device().run_transaction(&options, increment_visits);
        assert_eq!(result.unwrap_err().kind, ErrorKind::InvalidArgument);
    }
    assert_eq!(volume.read_verified(&format_visits_query(1)), 0.into());
}

#[test]
fn copy_of_the_replica_cannot_apply_a_refused_attempt_too() {
    for mode in INTERACTIVE_MODES {
        let volume = Volume::create(JOBS_SQL);
        let device = volume.create_device();
        volume.commit_sql(&format_increment(1));
        let (store, (sender, receiver)) = (device.store.clone(), std::sync::mpsc::channel());
        device.link.set_policy(move |operation| {
            if has_write(operation) {
                sender.send(store.copy_files()).unwrap();
            }
            Fault::None
        });
        device.run_transaction(&create_options(mode), increment_visits).unwrap();
        let store = MemoryStore::from_files(receiver.recv().unwrap());
        let copy = volume.open_device(store, |client| client);
        assert_eq!(copy.list_states(), [WriteState::Queued]);
        for write in copy.sync().unwrap().refused {
            copy.force_write(write.transaction_id).unwrap();
        }
        copy.sync().unwrap();
        assert_eq!(volume.read_verified("SELECT count(*) FROM note"), 1.into(), "{mode:?}");
    }
}

#[test]
fn other_writes_preempt_a_remote_transaction_up_to_its_attempt_limit() {
    let volume = Volume::create(JOBS_SQL);
    let downloaded_store = volume.create_device().download_all().store;
    let store = MemoryStore::from_files(downloaded_store.copy_files());
    // The timeout bounds the delay of a preemption. Offline, nothing else can reach it.
    let device =
        volume.open_device(store, |client| client.with_timeout(Duration::from_millis(200)));
    device.set_offline(true);
    let mut runner = TransactionRunner::new_remote(&device, &WriteOptions::default()).unwrap();
    let mut run_attempt = || {
        let mut transaction = runner.begin_attempt().unwrap();
        increment_visits(&mut transaction).unwrap();
        device.queue_sql(&format_increment(1), WriteMode::Checked);
        assert_eq!(transaction.commit().unwrap_err().kind, ErrorKind::StaleSnapshot);
        runner.finish_attempt()
    };
    assert_eq!([(); 10].map(|()| run_attempt()).map(u8::from), [1, 1, 1, 1, 1, 1, 1, 1, 1, 0]);
    assert_eq!(device.read_value(&format_visits_query(1)), 10.into());
    assert_eq!(device.read_value("SELECT count(*) FROM note"), 0.into());
}

#[test]
fn connection_runs_its_body_again_until_that_has_committed() {
    let volume = Volume::create(JOBS_SQL);
    let connection = Connection::new(volume.create_device().replica, ConnectionOptions::default());
    let (connection, mut run_count) = (Mutex::new(connection), 0);
    let execute = |sql: &str| connection.lock().unwrap().execute(sql, Parameters::default());
    let result = run_shared_transaction(
        |call| call(&mut connection.lock().unwrap()),
        || {
            run_count += 1;
            if run_count == 1 {
                volume.commit_sql(&format_increment(2));
            }
            execute("BEGIN")?;
            execute(&format_increment(1))?;
            if execute("COMMIT").is_ok() {
                // This second transaction is stale, and a rerun would repeat the first.
                volume.commit_sql(&format_increment(2));
                execute(&format_increment(1))?;
            }
            Err::<(), _>(Error::new(ErrorKind::Internal, "the first commit has failed"))
        },
    );
    assert_eq!((result.unwrap_err().kind, run_count), (ErrorKind::StaleSnapshot, 2));
    assert_eq!(volume.read_verified(&format_visits_query(1)), 1.into());
}

#[test]
fn connection_refuses_a_second_runner_between_the_steps_of_the_first() {
    let volume = Volume::create(JOBS_SQL);
    let connection = Connection::new(volume.create_device().replica, ConnectionOptions::default());
    let connection = Mutex::new(connection);
    let execute = |sql: &str| connection.lock().unwrap().execute(sql, Parameters::default());
    let run_second = || {
        let body = || execute(&format_increment(2));
        run_shared_transaction(|call| call(&mut connection.lock().unwrap()), body).map(drop)
    };
    let mut second_results = Vec::new();
    let second_results_lock = Mutex::new(&mut second_results);
    let result = run_shared_transaction(
        |call| {
            let result = call(&mut connection.lock().unwrap());
            second_results_lock.lock().unwrap().push(run_second().map_err(|error| error.kind));
            result
        },
        || execute(&format_increment(1)),
    );
    assert!(result.unwrap().1.is_some());
    assert_eq!(second_results.pop(), Some(Ok(())));
    assert_eq!(second_results, [Err(ErrorKind::InvalidArgument); 4]);
    assert_eq!(volume.read_verified(&format_visits_query(1)), 1.into());
    assert_eq!(volume.read_verified(&format_visits_query(2)), 1.into());
}

#[test]
fn attempt_that_sql_has_rolled_back_commits_no_later_statement() {
    let volume = Volume::create(JOBS_SQL);
    let connection = Connection::new(volume.create_device().replica, ConnectionOptions::default());
    let connection = Mutex::new(connection);
    let execute = |sql: &str| connection.lock().unwrap().execute(sql, Parameters::default());
    for first_sql in ["BEGIN", "SAVEPOINT outer", "SELECT 1"] {
        let result = run_shared_transaction(
            |call| call(&mut connection.lock().unwrap()),
            || {
                execute(first_sql)?;
                execute("INSERT OR ROLLBACK INTO job (id) VALUES (1)").unwrap_err();
                execute(&format_increment(1)).unwrap_err();
                Ok(())
            },
        );
        assert_eq!(result.unwrap_err().kind, ErrorKind::InvalidArgument);
    }
    assert_eq!(volume.read_verified(&format_visits_query(1)), 0.into());
}
