use bytes::Bytes;
use proptest::collection::vec;
use proptest::prelude::*;

use super::*;
use crate::entry::{EntryPayload, Payload};

fn build_batch(sender: NodeId, term: u64, commands: Vec<Vec<u8>>) -> Vec<u8> {
    let commands = commands.into_iter().map(Bytes::from).collect();
    let (id, log_id) = (RequestId { term, serial: 1 }, LogId::new(term, 7));
    let append = Append {
        id,
        previous: Some(LogId::new(term, 6)),
        entries: vec![Entry { log_id, payload: EntryPayload::Normal(Payload::Commands(commands)) }],
        committed_end: 0,
    };
    let bodies = [
        Request::Append(append).into(),
        Reply::Conflict { id, hint: Some(log_id) }.into(),
        Reply::Report { nonce: 4, report: Box::default() }.into(),
    ];
    encode_batch(
        sender,
        &bodies.map(|body| Message {
            group_id: 2,
            incarnation: term,
            peer_incarnations: [(sender, term)].into(),
            body,
        }),
    )
}

#[test]
fn unknown_version_is_refused() {
    let mut batch = build_batch(1, 1, Vec::new());
    batch[0] = 1;
    assert!(decode_batch(&batch).unwrap_err().to_string().contains("version 1"));
}

proptest! {
    #[test]
    fn batch_round_trips(sender: u64, term: u64, commands: Vec<Vec<u8>>) {
        let batch = build_batch(sender, term, commands);
        let (decoded_sender, messages) = decode_batch(&batch).unwrap();
        prop_assert_eq!(messages.len(), 3);
        prop_assert_eq!(encode_batch(decoded_sender, &messages), batch);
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
            let (_, decoded) = decode_batch(&encode_batch(sender, &messages)).unwrap();
            prop_assert_eq!(format!("{decoded:?}"), format!("{messages:?}"));
        }
    }
}
