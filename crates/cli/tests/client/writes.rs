//! Online writes in the three modes.

use std::{sync::Arc, time::Duration};

use lazypage_client::{
    ErrorKind, MemoryStore, Outcome, TransactionId, Value, WriteMode, WriteOptions, WriteStatus,
    params, parse_script,
};
use lazypage_cluster::ClusterOptions;
use lazypage_core::{
    Access,
    wire::{Operation, WriteBody},
};

use crate::{link::Fault, support::*};

#[test]
fn second_writer_is_stale_and_both_increments_apply_after_a_retry() {
    let volume = Volume::create(JOBS_SQL);
    let (first, second) = (volume.create_device(), volume.create_device());
    let (sql, options) = (format_increment(1), WriteOptions::default());
    assert_eq!(first.execute(&sql, &[], &options).unwrap().lsn, 2);
    assert_eq!(second.execute(&sql, &[], &options).unwrap_err().kind, ErrorKind::StaleSnapshot);
    assert_eq!(second.list_outbox(), []);
    second.sync().unwrap();
    assert_eq!(second.execute(&sql, &[], &options).unwrap().lsn, 3);
    assert_eq!(volume.read_verified(&format_visits_query(1)), 2.into());
}

#[test]
fn contending_writers_with_retry_lose_no_increment() {
    for mode in MODES {
        let volume = Volume::create(JOBS_SQL);
        let options = WriteOptions { retry: true, ..create_options(mode) };
        std::thread::scope(|scope| {
            for device in [(); 6].map(|()| volume.create_device()) {
                let options = &options;
                scope.spawn(move || {
                    for _ in 0..10 {
                        device.execute(&format_increment(1), &[], options).unwrap();
                    }
                });
            }
        });
        assert_eq!(volume.read_verified(&format_visits_query(1)), 60.into(), "{mode:?}");
    }
}

#[test]
fn write_based_on_a_changed_screen_conflicts_after_a_sync() {
    for mode in MODES {
        let volume = Volume::create(JOBS_SQL);
        let device = volume.create_device();
        let read_token = |id: i64| {
            let screen = device.query("SELECT status FROM job WHERE id = ?", params![id]).unwrap();
            screen.read_token.to_string().parse().unwrap()
        };
        let tokens = [read_token(1), read_token(2)];
        volume.commit_sql("UPDATE job SET status = 'cancelled' WHERE id = 1");
        device.sync().unwrap();
        let [changed, unchanged] =
            tokens.map(|token| WriteOptions::based_on(token).with_mode(mode));
        let sql = "UPDATE job SET status = 'done' WHERE id = ?";
        let error = device.execute(sql, params![1], &WriteOptions { retry: true, ..changed });
        assert_eq!(error.unwrap_err().kind, ErrorKind::Conflict, "{mode:?}");
        device.execute(sql, params![2], &unchanged).unwrap();
        let statuses = volume.read_verified("SELECT group_concat(status) FROM job WHERE id <= 2");
        assert_eq!(statuses, "cancelled,done".into());
    }
}

#[test]
fn retry_of_a_checked_write_keeps_its_id_and_may_change_no_row() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device();
    let id = TransactionId([9; 16]);
    let options = WriteOptions { transaction_id: Some(id), ..create_options(WriteMode::Checked) };
    let sql = format!("{}; DELETE FROM note", format_increment(1));
    volume.commit_sql(&format_increment(1));
    assert_eq!(device.execute(&sql, &[], &options).unwrap_err().kind, ErrorKind::Conflict);
    let options = WriteOptions { retry: true, ..options };
    for _ in 0..2 {
        assert_eq!(device.execute(&sql, &[], &options).unwrap().lsn, 3);
    }
    assert!(matches!(device.find_outcome(id).unwrap(), Some(Outcome::Committed { .. })));
    assert_eq!(volume.read_verified(&format_visits_query(1)), 2.into());
}

#[test]
fn retry_takes_over_a_write_that_an_earlier_process_left_in_the_outbox() {
    for mode in [WriteMode::Strict, WriteMode::Checked] {
        let volume = Volume::create(JOBS_SQL);
        let device = volume.create_device().download_all();
        let transaction_id = Some(device.queue_sql(&format_increment(1), mode));
        volume.commit_sql(&format_increment(1));
        let options = WriteOptions { transaction_id, retry: true, ..create_options(mode) };
        assert_eq!(device.execute(&format_increment(1), &[], &options).unwrap().lsn, 3);
        assert_eq!(device.list_outbox(), []);
    }
}

#[test]
fn checked_write_without_resident_pages_takes_one_exchange_and_still_conflicts() {
    let volume = Volume::create(JOBS_SQL);
    let (winner, loser) = (volume.create_device(), volume.create_device());
    let options = create_options(WriteMode::Checked);
    winner.link.take_operations();
    winner.execute(&format_increment(1), &[], &options).unwrap();
    assert!(matches!(winner.link.take_operations()[..], [Operation::Exchange(_)]));
    let conflict = loser.execute(&format_increment(1), &[], &options).unwrap_err().conflict;
    assert!(!conflict.unwrap().expected.rows.is_empty());
    let error = volume.create_device().execute("DELETE FROM nope", &[], &options).unwrap_err();
    assert_eq!(error.kind, ErrorKind::SqlError);
    assert_eq!(volume.read_verified(&format_visits_query(1)), 1.into());
}

#[test]
fn pipelined_checked_writes_fetch_nothing_and_see_each_other() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device();
    volume.commit_sql(&format!("{}; INSERT INTO note VALUES (NULL, 2, 'x')", format_increment(2)));
    device.link.take_operations();
    let submit = |job_id| {
        let sql = format!("{}; INSERT INTO note VALUES (NULL, 1, 'y')", format_increment(job_id));
        device.submit_script(&parse_script(&sql, &[]), &create_options(WriteMode::Checked)).unwrap()
    };
    // No reply is applied before the last write is sent, so all are built on the first snapshot.
    device.link.set_fault(Fault::StallAfter(0));
    let writes = [1, 2, 1, 1].map(submit);
    let operations = device.link.take_operations();
    assert!(operations.iter().all(|operation| matches!(operation, Operation::Exchange(_))));
    wait_until("three commits", || {
        volume.admin.get_volume_info(&volume.name).unwrap().head.id.lsn == 5
    });
    device.link.set_fault(Fault::None);
    device.set_offline(true);
    device.set_offline(false);
    assert_eq!(writes.map(|write| write.wait().is_ok()), [true, false, true, true]);
    let visits = volume.read_verified("SELECT group_concat(visits) FROM job WHERE id <= 2");
    assert_eq!(visits, "3,1".into());
}

#[test]
fn pipelined_writes_take_effect_in_order() {
    for mode in MODES {
        let volume = Volume::create(JOBS_SQL);
        let device = volume.create_device();
        let sql = "UPDATE job SET status = status || ? WHERE id = 1";
        let submit =
            |n: i64| device.submit_script(&parse_script(sql, params![n]), &create_options(mode));
        let pending: Vec<_> = (0..30).map(|n| submit(n).unwrap()).collect();
        let lsns: Vec<_> = pending.iter().rev().map(|write| write.wait().unwrap().lsn).collect();
        assert_eq!(lsns, Vec::from_iter((2..32).rev()), "{mode:?}");
        let expected = (0..30).fold("open".to_owned(), |text, n| format!("{text}{n}"));
        assert_eq!(device.read_value("SELECT status FROM job WHERE id = 1"), expected.into());
    }
}

#[test]
fn script_write_fetches_nothing_and_its_acknowledgement_waits_for_no_page() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device();
    device.read_value(&format_visits_query(1));
    device.link.take_operations();
    device.link.set_fault(Fault::StallAfter(1));
    let sql = "UPDATE job SET visits = 7 WHERE id = 1900 RETURNING owner";
    let result = device.execute(sql, &[], &create_options(WriteMode::Script)).unwrap();
    assert_eq!(result.rows.rows, [[Value::Integer(100)]]);
    assert!(matches!(device.link.take_operations()[..], [Operation::Exchange(_)]));
}

#[test]
fn reply_to_a_commit_keeps_the_working_set_readable() {
    for mode in MODES {
        let volume = Volume::create(JOBS_SQL);
        let device = volume.create_device();
        device.read_value(&format_visits_query(1));
        device.execute(&format_increment(1), &[], &create_options(mode)).unwrap();
        device.wait_for_own_writes();
        device.set_offline(true);
        let result = device.query(&format_visits_query(1), &[]).unwrap();
        assert_eq!(result.rows.rows, [[Value::Integer(1)]]);
        // A checked write stays in the view of the older snapshot until the next sync.
        let expected = if mode == WriteMode::Checked { (1, 1) } else { (2, 0) };
        assert_eq!((result.view.snapshot.id.lsn, result.view.included_write_count), expected);
    }
}

#[test]
fn reply_to_a_checked_write_has_a_sync_only_if_it_is_refused() {
    let volume = Volume::create(JOBS_SQL);
    let (device, other) = (volume.create_device(), volume.create_device());
    let options = create_options(WriteMode::Checked);
    device.read_value(&format_visits_query(1));
    device.read_value(&format_visits_query(2));
    other.execute(&format_increment(2), &[], &options).unwrap();
    device.execute(&format_increment(1), &[], &options).unwrap();
    assert_eq!(device.read_value(&format_visits_query(1)), 1.into());
    assert_eq!(device.read_value(&format_visits_query(2)), 0.into());
    let error = device.execute(&format_increment(2), &[], &options).unwrap_err();
    assert_eq!(error.kind, ErrorKind::Conflict);
    device.wait_for_own_writes();
    device.set_offline(true);
    assert_eq!(device.read_value(&format_visits_query(2)), 1.into());
}

#[test]
fn strict_write_uploads_deltas() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device();
    device.execute(&format_increment(1), &[], &WriteOptions::default()).unwrap();
    let Some(Operation::Exchange(exchange)) = device.link.take_operations().pop() else { panic!() };
    let WriteBody::Pages(commit) = &exchange.writes[0].body else { panic!() };
    assert!(commit.pages.iter().map(|(_, page)| page.get_byte_count()).sum::<usize>() < 300);
}

#[test]
fn supplied_id_makes_a_write_idempotent() {
    for (number, mode) in (1..).zip(MODES) {
        let volume = Volume::create(JOBS_SQL);
        let id = TransactionId([number; 16]);
        let options = WriteOptions { transaction_id: Some(id), ..create_options(mode) };
        assert_eq!(volume.create_device().find_outcome(id).unwrap(), None);
        for sql in ["INSERT INTO note VALUES (1, 1, 'once')"; 2] {
            assert_eq!(volume.create_device().execute(sql, &[], &options).unwrap().lsn, 2);
        }
        let device = volume.create_device();
        for sql in [&format_increment(1), "INSERT INTO note VALUES (1, 2, 'fails locally')"] {
            let error = device.execute(sql, &[], &options).unwrap_err();
            assert_eq!(error.kind, ErrorKind::TransactionIdReused, "{mode:?}");
        }
        assert_eq!(device.list_outbox(), []);
        assert!(matches!(device.find_outcome(id).unwrap(), Some(Outcome::Committed { .. })));
        assert_eq!(volume.read_verified("SELECT count(*) FROM note"), 1.into());
    }
}

#[test]
fn interactive_transaction_commits_or_rolls_back_as_a_whole() {
    let volume = Volume::create(JOBS_SQL);
    for mode in [WriteMode::Strict, WriteMode::Checked] {
        let device = volume.create_device();
        for should_commit in [false, true] {
            let mut transaction = device.begin_write(&create_options(mode)).unwrap();
            let visits = transaction.execute(&format_visits_query(1), &[]).unwrap().rows.remove(0);
            transaction.execute("UPDATE job SET visits = ? + 1 WHERE id = 1", &visits).unwrap();
            assert!(transaction.execute("INSERT INTO job (id) VALUES (1)", &[]).is_err());
            transaction.execute("INSERT INTO note VALUES (NULL, 1, 'visit')", &[]).unwrap();
            if should_commit {
                assert!(matches!(transaction.commit().unwrap().status, WriteStatus::Committed(_)));
            }
        }
    }
    let sql = "SELECT visits || ',' || (SELECT count(*) FROM note) FROM job WHERE id = 1";
    assert_eq!(volume.read_verified(sql), "2,2".into());
}

#[test]
fn expired_token_is_refreshed_within_the_call() {
    let volume = Volume::create(JOBS_SQL);
    let (cluster, name) = (volume.cluster.clone(), volume.name.clone());
    let issue = move |seconds| {
        cluster
            .issue_token("tablet", &[&name], Access::Submit, Duration::from_secs(seconds))
            .unwrap()
    };
    let expired = issue(0);
    let unrefreshed = volume.open_device(MemoryStore::default(), |client| {
        client.set_token(&expired);
        client
    });
    let is_expired = || unrefreshed.sync().is_err_and(|it| it.kind == ErrorKind::TokenExpired);
    wait_until("the token's expiry", is_expired);
    let refresher = Arc::new(move || Ok(issue(3600)));
    let device = volume.open_device(MemoryStore::default(), |client| {
        client.set_token(&expired);
        client.with_token_refresher(refresher.clone())
    });
    device.queue_sql(&format_increment(1), WriteMode::Script);
    assert_eq!(device.sync().unwrap().committed.len(), 1);

    let error =
        device.execute(&format_increment(1), &[], &create_options(WriteMode::Strict)).unwrap_err();
    assert_eq!((error.kind, device.list_outbox()), (ErrorKind::PermissionDenied, vec![]));
    assert_eq!(volume.read_verified(&format_visits_query(1)), 1.into());
}

#[test]
fn reserved_migration_commits_at_its_first_attempt_beside_other_writers() {
    let volume = Volume::create(JOBS_SQL);
    let (admin, writer) = (volume.create_device(), volume.create_device());
    let commit_count = std::thread::scope(|scope| {
        let migration = scope.spawn(|| {
            let options = WriteOptions { reserve: true, ..WriteOptions::default() };
            admin.execute("CREATE INDEX job_by_detail ON job (detail)", &[], &options).unwrap()
        });
        let mut commit_count = 0;
        while !migration.is_finished() || commit_count == 0 {
            writer.execute(&format_increment(1), &[], &create_options(WriteMode::Script)).unwrap();
            commit_count += 1;
        }
        assert_eq!(migration.join().unwrap().attempt_count, 1);
        commit_count
    });
    assert_eq!(volume.read_verified(&format_visits_query(1)), Value::Integer(commit_count));
    assert_eq!(volume.read_verified("SELECT count(*) FROM sqlite_schema"), 4.into());
}

#[test]
fn reserved_migration_keeps_its_leader_while_the_preferred_node_returns() {
    // Each node is the preferred leader of three shards.
    let options = ClusterOptions { shard_count: 9, ..ClusterOptions::for_tests() };
    let volume = Arc::new(Volume::create_on(start_cluster(options), JOBS_SQL));
    let get_leader = |volume: &Volume| volume.admin.get_volume_info(&volume.name).unwrap().leader;
    let preferred_leader = get_leader(&volume);
    volume.cluster.stop_process(&preferred_leader).unwrap();
    let device = volume.create_device();
    let (sender, leaders) = std::sync::mpsc::channel();
    let (shared_volume, mut stopped_node) = (volume.clone(), Some(preferred_leader.clone()));
    device.link.set_policy(move |operation| {
        if matches!(operation, Operation::Exchange(exchange) if !exchange.writes.is_empty())
            && let Some(node) = stopped_node.take()
        {
            shared_volume.cluster.start_process(&node).unwrap();
            shared_volume.cluster.wait_until_process_ready(&node).unwrap();
            let admin = &shared_volume.admin;
            wait_until("the transfers of the other shards", || count_misplaced_leaders(admin) <= 1);
            // A leader offers leadership to the preferred node twice a second.
            std::thread::sleep(Duration::from_secs(2));
            sender.send(get_leader(&shared_volume)).unwrap();
        }
        Fault::None
    });
    let options = WriteOptions { reserve: true, ..WriteOptions::default() };
    device.execute("CREATE INDEX job_by_detail ON job (detail)", &[], &options).unwrap();
    assert_ne!(leaders.try_recv().unwrap(), preferred_leader);

    wait_for_preferred_leaders(&volume.cluster);
    assert_eq!(get_leader(&volume), preferred_leader);
}

#[test]
fn script_write_carries_a_sync_only_while_reads_follow_writes() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device();
    let write_and_check_sync = || {
        device.link.take_operations();
        device.execute(&format_increment(1), &[], &create_options(WriteMode::Script)).unwrap();
        let operations = device.link.take_operations();
        matches!(&operations[..], [Operation::Exchange(exchange)] if exchange.sync.is_some())
    };
    let read_visits = || device.read_value(&format_visits_query(1));
    assert_eq!(read_visits(), 0.into());
    assert!(write_and_check_sync());
    device.sync().unwrap();
    assert_eq!(read_visits(), 1.into());
    assert!(!write_and_check_sync(), "nothing read the pages of the previous write");
    assert_eq!(read_visits(), 2.into());
    assert!(write_and_check_sync(), "a read followed the previous write");
}
