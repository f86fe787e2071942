use bytes::Bytes;
use openraft::EntryPayload;
use proptest::collection::vec;
use proptest::prelude::*;

use super::*;
use crate::raft::{Entry, Payload, build_log_id};

fn build_batch(sender: NodeId, term: u64, commands: Vec<Vec<u8>>) -> Vec<u8> {
    let commands = commands.into_iter().map(Bytes::from).collect();
    let log_id = build_log_id(term, 7);
    let append = AppendEntriesRequest {
        vote: Vote::new_committed(term, sender),
        prev_log_id: Some(build_log_id(term, 6)),
        entries: vec![Entry { log_id, payload: EntryPayload::Normal(Payload::Commands(commands)) }],
        leader_commit: None,
    };
    let messages = [
        Message::Request { request_id: 1, group_id: 2, request: Request::Append(append) },
        Message::Reply { request_id: 3, reply: Reply::AppendConflict(log_id, Some(vec![log_id])) },
        Message::Reply { request_id: 4, reply: Reply::Report(Box::default()) },
    ];
    encode_batch(Origin { node_id: sender, incarnation: 5 }, &messages, 0)
}

#[test]
fn unknown_version_is_refused() {
    let mut batch = build_batch(1, 1, Vec::new());
    batch[0] = 2;
    assert!(decode_batch(&batch).unwrap_err().to_string().contains("version 2"));
}

proptest! {
    #[test]
    fn batch_round_trips(sender: u64, term: u64, commands: Vec<Vec<u8>>) {
        let batch = build_batch(sender, term, commands);
        let (decoded_sender, messages) = decode_batch(&batch).unwrap();
        prop_assert_eq!(messages.len(), 3);
        prop_assert_eq!(encode_batch(decoded_sender, &messages, 0), batch);
    }

    #[test]
    fn malformed_batch_is_refused_or_decodes_consistently(
        mutations in vec(any::<(prop::sample::Index, u8)>(), 0..8),
        suffix: Vec<u8>,
    ) {
        let mut batch = build_batch(1, 2, vec![vec![3; 5]]);
        batch.extend(suffix);
        for (index, byte) in mutations {
            *index.get_mut(&mut batch) = byte;
        }
        if let Ok((sender, messages)) = decode_batch(&batch) {
            let (_, decoded) = decode_batch(&encode_batch(sender, &messages, 0)).unwrap();
            prop_assert_eq!(format!("{decoded:?}"), format!("{messages:?}"));
        }
    }
}
