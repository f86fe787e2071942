//! One test for each kind of violation, most with a similar history that is correct.

use lazypage_core::{ErrorKind, PageSet, SnapshotId};
use lazypage_history::{
    ViolationKind::*,
    event::{EventBody, Fingerprint, Outcome, ReplicaEvent, Reply, Request, Target, Write},
};

use crate::builder::*;

fn create_failure(kind: ErrorKind) -> [Reply; 1] {
    [Reply::Failure(kind, String::new())]
}

#[test]
fn correct_history_is_verified_completely() {
    let mut history = Builder::create_history();
    history.add_summary(1, 3, &[0, 1]);
    history.add_fetch(2, (0, 1, create_page(0, 1)));
    history.add_fetch(3, (2, 0, Fingerprint::Zero));
    let report = history.check_events();
    assert_eq!(report.violation_count, 0, "{:#?}", report.violations);
    assert_eq!(report.coverage["hash_verified_commits"], 3);
    assert_eq!(report.coverage["completely_known_commits"], 3);
}

#[test]
fn two_hashes_of_one_lsn_are_a_fork() {
    assert_violations(&[ForkedSnapshot], |history| {
        let head = SnapshotId { lsn: 3, ..history.snapshots[2].id };
        history.add_call(Request::default(), [Reply::Head(head)]);
    });
}

#[test]
fn two_writes_at_one_lsn_are_a_fork() {
    assert_violations(&[ForkedSnapshot], |history| {
        history.add_write(create_script(4), Outcome::Committed(history.snapshots[3].id, 0));
    });
}

#[test]
fn denial_of_a_seen_snapshot_or_outcome_is_a_lost_commit() {
    for (lsn, expected) in [(3, &[LostCommit][..]), (4, &[])] {
        assert_violations(expected, |history| {
            history.add_call(
                create_read(Target::Snapshot(lsn)),
                create_failure(ErrorKind::SnapshotNotFound),
            );
        });
        assert_violations(expected, |history| {
            let request = Request { lookup_id: Some(create_id(lsn as u8)), ..Request::default() };
            history.add_call(request, [Reply::NoOutcome]);
        });
    }
}

#[test]
fn commit_on_an_older_snapshot_has_the_wrong_base() {
    assert_violations(&[WrongBase], |history| history.add_commit(create_strict_write(4, 2, 0), 0));
    assert_violations(&[], |history| history.add_commit(create_strict_write(4, 3, 0), 0));
}

#[test]
fn script_pages_must_reproduce_the_hash() {
    for (byte, expected) in [(9, &[BrokenHashChain][..]), (4, &[])] {
        assert_violations(expected, |history| {
            history.add_commit(create_script(4), 2);
            history.add_summary(3, 4, &[2]);
            history.add_fetch(4, (2, 4, create_page(2, byte)));
        });
    }
}

#[test]
fn second_commit_of_one_id_is_a_duplicate() {
    assert_violations(&[DuplicateCommit], |history| {
        history.add_call(Request { writes: vec![create_script(4)], ..Request::default() }, []);
        history
            .add_call(Request::default(), [Reply::Log(vec![(4, create_id(4)), (5, create_id(4))])]);
    });
}

#[test]
fn snapshot_without_a_write_is_unexplained() {
    for (writes, expected) in [(vec![], &[UnexplainedCommit][..]), (vec![create_script(4)], &[])] {
        assert_violations(expected, |history| {
            history.add_call(Request { writes, ..Request::default() }, []);
            history.derive_snapshot(create_id(4), 0);
            history.add_call(create_read(Target::Head), [history.describe_snapshot(4)]);
        });
    }
}

#[test]
fn commit_after_a_refusal_is_not_final() {
    assert_violations(&[OutcomeNotFinal], |history| {
        history.add_write(create_script(4), Outcome::Refused(ErrorKind::Conflict));
        history.add_commit(create_script(4), 0);
    });
}

#[test]
fn stale_refusal_is_final_for_its_base_only() {
    for (base_lsn, expected) in [(3, &[OutcomeNotFinal][..]), (2, &[])] {
        assert_violations(expected, |history| {
            let refusal = Outcome::Refused(ErrorKind::StaleSnapshot);
            history.add_write(create_strict_write(4, base_lsn, 0), refusal);
            history.add_commit(create_strict_write(4, 3, 0), 0);
        });
    }
}

#[test]
fn identical_retry_is_not_a_reuse() {
    assert_violations(&[UnfoundedRefusal], |history| {
        history.add_write(create_script(3), Outcome::Refused(ErrorKind::TransactionIdReused));
    });
}

#[test]
fn write_must_follow_its_predecessor_and_requirements() {
    assert_violations(&[WrongOrder], |history| {
        history.add_commit(Write { predecessor: Some(create_id(5)), ..create_script(4) }, 0);
        history.add_commit(create_script(5), 0);
    });
    assert_violations(&[WrongOrder], |history| {
        history.add_write(create_script(5), Outcome::Refused(ErrorKind::Conflict));
        history.add_commit(Write { requires: vec![create_id(5)], ..create_script(4) }, 0);
    });
}

#[test]
fn other_bytes_or_versions_are_a_wrong_page() {
    let other_bytes = (1, 2, create_page(1, 9));
    let superseded_version = (0, 1, create_page(0, 1));
    let zeros = (1, 0, Fingerprint::Zero);
    let unwritten_page = (2, 2, create_page(2, 2));
    let wrong_delta = (1, 2, Fingerprint::Delta(7, 1));
    for page in [other_bytes, superseded_version, zeros, (1, 2, Fingerprint::Undecodable)] {
        assert_violations(&[WrongPage], |history| history.add_fetch(3, page));
    }
    assert_violations(&[WrongPage], |history| history.add_fetch(2, (0, 3, create_page(0, 3))));
    assert_violations(&[BrokenHashChain, WrongPage], |history| {
        history.add_fetch(3, unwritten_page)
    });
    assert_violations(&[WrongPage, WrongDeltaBase], |history| history.add_fetch(3, wrong_delta));
}

#[test]
fn reply_for_another_lsn_is_a_wrong_snapshot() {
    assert_violations(&[WrongSnapshot], |history| {
        history.add_call(create_read(Target::Snapshot(2)), [history.describe_snapshot(3)]);
    });
}

#[test]
fn delta_must_be_based_on_a_held_page() {
    let Fingerprint::Full(checksum, _) = create_page(0, 3) else { unreachable!() };
    for (base_lsn, expected) in [(2, &[WrongDeltaBase][..]), (1, &[])] {
        assert_violations(expected, |history| {
            let pages = Reply::Pages(vec![(0, 3, Fingerprint::Delta(checksum, base_lsn))]);
            history.add_call(create_revalidation(1, 0), [history.describe_snapshot(3), pages]);
        });
    }
}

#[test]
fn changed_page_must_not_be_revalidated() {
    for (held_lsn, expected) in [(1, &[WrongRevalidation][..]), (2, &[])] {
        assert_violations(expected, |history| {
            let replies = [history.describe_snapshot(3), Reply::Revalidated(PageSet::default())];
            history.add_call(create_revalidation(held_lsn, 1), replies);
        });
    }
}

#[test]
fn summary_must_be_exact() {
    assert_violations(&[WrongSummary], |history| history.add_summary(1, 3, &[0]));
    assert_violations(&[WrongSummary], |history| history.add_summary(0, 3, &[1]));
    assert_violations(&[WrongSummary], |history| history.add_summary(1, 3, &[0, 1, 2]));
}

#[test]
fn replica_must_serve_the_version_of_its_snapshot() {
    for (lsn, expected) in [(3, &[WrongReplicaPage][..]), (2, &[])] {
        assert_violations(expected, |history| {
            history.add_event(EventBody::PageRead(history.snapshots[lsn], 0, create_page(0, 1)));
        });
    }
}

#[test]
fn sync_must_include_acknowledged_commits() {
    assert_violations(&[StaleRead], |history| {
        history.add_call(create_read(Target::Head), [history.describe_snapshot(2)]);
    });
    for (is_concurrent, expected) in [(false, &[StaleRead][..]), (true, &[])] {
        assert_violations(expected, |history| {
            let start = if is_concurrent { 0 } else { history.get_time() };
            history.add_replica_event(ReplicaEvent::Synced(start, history.snapshots[2]));
        });
    }
}

#[test]
fn replica_moves_back_only_by_a_restore() {
    for (is_restored, expected) in [(false, &[SnapshotRegression][..]), (true, &[])] {
        assert_violations(expected, |history| {
            history.add_replica_event(ReplicaEvent::Positioned(history.get_time(), Some(3)));
            if is_restored {
                history.add_replica_event(ReplicaEvent::Restored);
            }
            history.add_replica_event(ReplicaEvent::Positioned(history.get_time(), Some(2)));
        });
    }
}

#[test]
fn corruption_is_a_server_error_and_unavailability_is_not() {
    for (kind, expected) in
        [(ErrorKind::Corrupt, &[ServerError][..]), (ErrorKind::Unavailable, &[])]
    {
        assert_violations(expected, |history| {
            history.add_call(Request::default(), create_failure(kind))
        });
    }
}

#[test]
fn snapshot_expires_only_after_its_lease_ends() {
    let cases = [(8, u64::MAX, &[LeasedSnapshotExpired][..]), (7, u64::MAX, &[]), (8, 1, &[])];
    for (released_id, lease_duration_ns, expected) in cases {
        assert_violations(expected, |history| {
            history.add_event(EventBody::MinLeaseDuration(lease_duration_ns));
            let sync = Request { lease_id: Some(7), ..create_read(Target::Head) };
            history.add_call(sync, [history.describe_snapshot(3)]);
            history
                .add_call(Request { released_leases: vec![released_id], ..Request::default() }, []);
            history.add_call(
                create_read(Target::Snapshot(3)),
                create_failure(ErrorKind::SnapshotExpired),
            );
        });
    }
}

#[test]
fn queued_write_must_be_reported_or_kept() {
    let id = create_id(4);
    let cases = [
        (ReplicaEvent::Outbox(vec![]), &[DroppedWrite][..]),
        (ReplicaEvent::Outbox(vec![id]), &[]),
        (ReplicaEvent::Refused(id), &[]),
    ];
    for (last_event, expected) in cases {
        assert_violations(expected, |history| {
            history.add_replica_event(ReplicaEvent::Queued(id));
            history.add_replica_event(last_event);
        });
    }
}

#[test]
fn application_must_be_told_the_true_outcome() {
    let cases = [
        (ReplicaEvent::Refused(create_id(3)), &[MisreportedOutcome][..]),
        (ReplicaEvent::Applied(create_id(4), None), &[MisreportedOutcome]),
        (ReplicaEvent::Applied(create_id(3), Some(2)), &[MisreportedOutcome]),
        (ReplicaEvent::Applied(create_id(3), Some(3)), &[]),
    ];
    for (event, expected) in cases {
        assert_violations(expected, |history| history.add_replica_event(event));
    }
}

#[test]
fn later_attempt_does_not_excuse_a_refusal_of_an_earlier_commit() {
    assert_violations(&[MisreportedOutcome], |history| {
        history.add_replica_event(ReplicaEvent::Refused(create_id(3)));
        history.add_write(create_script(3), Outcome::Committed(history.snapshots[3].id, 0));
    });
}

#[test]
fn retry_excuses_only_a_refusal_that_was_pending_before_its_commit() {
    for (is_queued_again, expected) in [(false, &[][..]), (true, &[MisreportedOutcome])] {
        assert_violations(expected, |history| {
            history.add_replica_event(ReplicaEvent::Queued(create_id(4)));
            history.add_replica_event(ReplicaEvent::Retried(create_id(4)));
            history.add_commit(create_script(4), 0);
            if is_queued_again {
                history.add_replica_event(ReplicaEvent::Queued(create_id(4)));
            }
            history.add_replica_event(ReplicaEvent::Refused(create_id(4)));
        });
    }
}

#[test]
fn stale_refusal_needs_a_newer_commit() {
    for (base_lsn, expected) in [(2, &[][..]), (3, &[UnfoundedRefusal])] {
        assert_violations(expected, |history| {
            let refusal = Outcome::Refused(ErrorKind::StaleSnapshot);
            history.add_write(create_strict_write(4, base_lsn, 0), refusal);
            history.add_call(create_read(Target::Head), [history.describe_snapshot(3)]);
        });
    }
}

#[test]
fn cancellation_does_not_explain_a_commit() {
    assert_violations(&[UnexplainedCommit], |history| {
        history.add_commit(Write { is_cancellation: true, ..create_script(4) }, 0);
    });
}
