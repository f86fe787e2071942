//! Rules whose violation needs an interleaving that the simulation rarely reaches.

use std::time::Duration;

use tokio::time::Instant;

use super::Raft;
use crate::NodeId;
use crate::configuration::Configuration;
use crate::context::Context;
use crate::entry::{Entry, EntryPayload, LogId, Vote};
use crate::message::{Reply, Request, RequestId, VoteRequest};
use crate::outbox::Outbox;
use crate::testing::MemoryDisk;
use crate::wal::{Record, Wal};

/// Runs `test` on node 1 of voters 1 to 3, whose log ends with entry 1 of term 1.
async fn run_follower(test: impl FnOnce(&mut Raft, &mut Context)) {
    let context = &mut Context {
        node_id: 1,
        group_id: 0,
        now: Instant::now(),
        heartbeat_interval: Duration::from_millis(100),
        synced_sequence: 0,
        is_releasing_leadership: false,
        health: crate::Health::Healthy,
        wal: &Wal::open(1, MemoryDisk::new(0).open_handle(), 1 << 20).await.unwrap(),
        outbox: &mut Outbox::default(),
    };
    let membership = EntryPayload::Membership(Configuration::from_voters([1, 2, 3].into()));
    let entries = vec![
        Entry { log_id: LogId::new(0, 0), payload: membership },
        Entry { log_id: LogId::new(1, 1), payload: EntryPayload::Blank },
    ];
    context.write_records([Record::Append(entries), Record::Vote(Vote::new(1, 2))]);
    test(&mut Raft::new(context), context);
}

/// Runs `test` on the same node as the leader of term 2, whose first entry has index 2.
async fn run_leader(test: impl FnOnce(&mut Raft, &mut Context)) {
    run_follower(|raft, context| {
        raft.handle_request(context, 2, Request::Campaign { term: 1 }).unwrap();
        let request = VoteRequest { term: 2, last_log_id: None, is_pre_vote: false };
        raft.handle_reply(context, 2, Reply::VoteGranted(request)).unwrap();
        sync_log(raft, context);
        test(raft, context);
    })
    .await;
}

fn sync_log(raft: &mut Raft, context: &mut Context) {
    context.synced_sequence = context.wal.get_written_sequence();
    raft.handle_sync(context);
}

fn build_acknowledgement(id: RequestId, synced_end: u64) -> Reply {
    let (disk_pressure, health, is_leader_unreachable) = Default::default();
    Reply::Appended { id, synced_end, disk_pressure, health, is_leader_unreachable }
}

fn send_append(raft: &mut Raft, context: &mut Context, target: NodeId) -> RequestId {
    match raft.build_append(context, target, usize::MAX) {
        Some(Request::Append(append)) => append.id,
        other => panic!("expected an append, not {other:?}"),
    }
}

#[tokio::test]
async fn majority_does_not_commit_an_entry_of_an_earlier_term() {
    run_leader(|raft, context| {
        let id = send_append(raft, context, 2);
        for (synced_end, expected_end) in [(2, 0), (4, 0), (3, 3)] {
            raft.handle_reply(context, 2, build_acknowledgement(id, synced_end)).unwrap();
            assert_eq!(raft.get_committed_end(), expected_end);
        }
    })
    .await;
}

#[tokio::test]
async fn acknowledgement_is_either_reported_or_ignored() {
    run_leader(|raft, context| {
        let id = send_append(raft, context, 2);
        assert_eq!(raft.fence_follower(context, 3), None);
        raft.handle_reply(context, 2, build_acknowledgement(id, 3)).unwrap();
        let log_ids = [(); 2].map(|()| raft.append_entry(context, EntryPayload::Blank));
        let id = send_append(raft, context, 2);
        raft.handle_reply(context, 2, build_acknowledgement(id, 4)).unwrap();
        assert_eq!(raft.fence_follower(context, 2), Some(log_ids[0]));
        raft.handle_reply(context, 2, build_acknowledgement(id, 5)).unwrap();
        sync_log(raft, context);
        assert_eq!(raft.get_committed_end(), 4);
    })
    .await;
}

#[tokio::test]
async fn read_is_confirmed_only_by_a_reply_to_a_later_request() {
    run_leader(|raft, context| {
        let earlier_id = send_append(raft, context, 2);
        let serial = raft.start_read(context).unwrap();
        let later_id = send_append(raft, context, 2);
        for (id, is_confirmed) in [(earlier_id, false), (later_id, true)] {
            raft.handle_reply(context, 2, build_acknowledgement(id, 3)).unwrap();
            assert_eq!(raft.is_read_confirmed(serial), is_confirmed);
        }
    })
    .await;
}

#[tokio::test]
async fn one_vote_per_term_is_granted_and_only_after_its_fsync() {
    run_follower(|raft, context| {
        let last_log_id = Some(LogId::new(1, 1));
        let request = VoteRequest { term: 2, last_log_id, is_pre_vote: false };
        for candidate in [2, 3] {
            raft.handle_request(context, candidate, Request::Vote(request)).unwrap();
        }
        let sequence = context.wal.get_written_sequence();
        context.outbox.release_synced(sequence - 1);
        assert!(context.outbox.peers.is_empty());
        context.outbox.release_synced(sequence);
        let replies = [2, 3].map(|id| format!("{:?}", context.outbox.get_peer(id).replies));
        assert!(
            replies[0].contains("VoteGranted") && replies[1].contains("Refused"),
            "{replies:?}"
        );
    })
    .await;
}

#[tokio::test]
async fn sole_voter_sends_nothing_to_a_learner_until_its_vote_is_durable() {
    run_follower(|raft, context| {
        let configuration = Configuration { voter_sets: vec![[1].into()], nodes: [1, 2].into() };
        let payload = EntryPayload::Membership(configuration);
        raft.write_entries(context, vec![Entry { log_id: LogId::new(1, 2), payload }]);
        raft.start_election(context).unwrap();
        assert!(raft.is_leader() && raft.build_append(context, 2, usize::MAX).is_none());
        sync_log(raft, context);
        assert_eq!(send_append(raft, context, 2).term, 2);
    })
    .await;
}
