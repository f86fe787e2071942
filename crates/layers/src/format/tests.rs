//! Property tests of the decoders: round trips, and arbitrary or mutated bytes.

use bytes::Bytes;
use lazypage_core::{PageSize, TransactionId};
use proptest::collection::{btree_map, btree_set, vec};
use proptest::prelude::*;
use proptest::sample::Index;

use super::chain::{ChainBuilder, PageBytes, decode_chain};
use super::index::{IndexBlock, IndexBlockBuilder};
use super::outcomes::{NodeEntry, OutcomeNode};
use super::records::{CommitRecord, OutcomeFilter, Record, RecordBlock, RecordBlockBuilder};
use super::root::{Root, Truncation, Truncations};
use super::*;

type Mutations = Vec<(Index, u8)>;

fn generate_mutations() -> impl Strategy<Value = Mutations> {
    vec(any::<(Index, u8)>(), 1..4)
}

/// Runs every decoder, and lookups in what it accepts. None may panic.
fn run_decoders(payload: &[u8]) {
    let _ = super::keys::KeyBlock::decode_payload(payload);
    if let Ok(root) = Root::decode_payload(payload) {
        root.find_index_block(3, 5);
        root.truncations.find_previous(3, 5);
    }
    if let Ok(block) = IndexBlock::decode_payload(payload) {
        for &page in &block.pages {
            block.find_version(page, 5);
        }
    }
    if let Ok(filter) = OutcomeFilter::decode_payload(payload) {
        filter.iter_candidates(TransactionId::default()).count();
    }
    if let Ok(node) = OutcomeNode::decode_payload(payload) {
        node.iter_entries().count();
    }
    let _ = RecordBlock::decode_payload(payload);
    let _ = decode_chain(&Bytes::copy_from_slice(payload), 4, PageSize::new(512).unwrap());
}

/// Checks that the checksum detects a changed byte, and that decoders tolerate one regardless.
fn check_mutations(payload: &[u8], mutations: &Mutations) {
    let mut blob = append_checksum(payload.to_vec());
    assert_eq!(verify_checksum(blob.clone().into()).unwrap(), payload);
    for (count, (index, mask)) in mutations.iter().enumerate() {
        *index.get_mut(&mut blob) ^= mask | 1;
        assert!(count > 0 || verify_checksum(blob.clone().into()).is_err());
        run_decoders(&blob[..payload.len()]);
        run_decoders(&blob[..index.index(blob.len())]);
    }
}

proptest! {
    #[test]
    fn arbitrary_bytes_cause_no_panic(first in 0..3u8, rest in vec(any::<u8>(), 0..200)) {
        run_decoders(&[&[first], &rest[..]].concat());
    }

    #[test]
    fn chain_round_trips(
        mut page in vec(any::<u8>(), 512),
        edits in vec(any::<(Index, u8)>(), 0..20),
        mutations in generate_mutations(),
    ) {
        let page_size = PageSize::new(512).unwrap();
        let mut expected = vec![page.clone()];
        let mut chain = ChainBuilder::new(0, 100, PageBytes::Raw(page.clone().into()));
        for (index, byte) in edits {
            *index.get_mut(&mut page) = byte;
            prop_assert!(chain.try_append(0, &PageBytes::Raw(page.clone().into()), page_size));
            expected.push(page.clone());
        }
        let versions = decode_chain(&chain.payload.clone().into(), expected.len(), page_size);
        let pages = versions.unwrap().into_iter().map(PageBytes::into_compressed);
        prop_assert!(pages.map(|page| page.decompress(page_size).unwrap()).eq(expected));
        check_mutations(&chain.payload, &mutations);
    }

    #[test]
    fn index_block_round_trips(
        chains in btree_map(any::<u32>(), (btree_set(any::<u64>(), 1..8), any::<(u32, u32)>()), 1..40),
        mutations in generate_mutations(),
    ) {
        let mut builder = IndexBlockBuilder::default();
        for (&page, (lsns, (offset, length))) in &chains {
            let blob = BlobRange { offset: (*offset).into(), length: *length };
            builder.add_chain(page, &lsns.iter().rev().copied().collect::<Vec<_>>(), blob);
        }
        let (payload, _) = builder.take_block().unwrap();
        let block = IndexBlock::decode_payload(&payload).unwrap();
        for (&page, (lsns, (offset, length))) in &chains {
            for (position, &lsn) in lsns.iter().rev().enumerate() {
                let found = block.find_version(page, lsn).unwrap();
                prop_assert_eq!((found.lsn_offset, found.position), (lsn, position));
                prop_assert_eq!(found.chain, BlobRange { offset: (*offset).into(), length: *length });
            }
        }
        check_mutations(&payload, &mutations);
    }

    #[test]
    fn record_block_round_trips(
        commits in vec(any::<(u64, u32)>(), 1..100),
        mutations in generate_mutations(),
    ) {
        let create_record = |(lsn, page_count)| {
            Record::Commit(CommitRecord { lsn, page_count, ..Default::default() })
        };
        let records: Vec<_> = commits.into_iter().map(create_record).collect();
        let mut builder = RecordBlockBuilder::default();
        records.iter().for_each(|record| builder.add_record(record));
        let (payload, _) = builder.take_block().unwrap();
        prop_assert_eq!(RecordBlock::decode_payload(&payload).unwrap().records, records);
        check_mutations(&payload, &mutations);
    }

    #[test]
    fn outcome_node_round_trips(
        entries in btree_map(any::<u64>(), any::<(u64, u32)>(), 0..200),
        mutations in generate_mutations(),
    ) {
        let create_entry = |(key, (offset, length))| NodeEntry { key, blob: BlobRange { offset, length } };
        let entries = Vec::from_iter(entries.into_iter().map(create_entry));
        let mut node = OutcomeNode::new(1);
        entries.iter().for_each(|entry| node.add_entry(*entry));
        let payload = node.encode_payload();
        prop_assert!(OutcomeNode::decode_payload(&payload).unwrap().iter_entries().eq(entries));
        check_mutations(&payload, &mutations);
    }

    #[test]
    fn root_round_trips(
        pages in vec(any::<u32>(), 0..50),
        truncated in vec(0..100u32, 0..50),
        mutations in generate_mutations(),
    ) {
        let truncation = Truncation { lsn: 4, pages: truncated.into_iter().collect() };
        let root = Root {
key_blocks: vec![Default::default()],
            pages: pages.into_iter().collect(),
            truncations: Truncations::new(vec![truncation]),
            index_blocks: vec![Default::default(); 3],
            record_blocks: vec![Default::default(); 2],
            filters: vec![BlobRange { offset: 9, length: 4 }],
        };
        let payload = root.encode_payload();
        prop_assert_eq!(Root::decode_payload(&payload).unwrap(), root);
        check_mutations(&payload, &mutations);
    }
}

#[test]
fn an_unknown_format_version_is_refused() {
    let mut payload = Root::default().encode_payload();
    payload[0] = FORMAT_VERSION + 1;
    let expected =
        LayerError::UnsupportedVersion { found: FORMAT_VERSION + 1, supported: FORMAT_VERSION };
    assert_eq!(Root::decode_payload(&payload), Err(expected));
}
