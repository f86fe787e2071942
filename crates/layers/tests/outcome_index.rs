//! The outcome index: what a lookup reads as the history grows, and merges that drop records.

mod support;

use std::ops::Range;

use lazypage_core::Lsn;
use lazypage_layers::{CacheOptions, CommitRecord, CompactionPolicy, Retention};
use support::*;

/// Flushes one layer with `lsns`. Each commit has `refusal_count` further outcomes at its LSN.
async fn flush_commits(fixture: &mut Fixture, lsns: Range<Lsn>, refusal_count: u64) {
    let mut flush =
        create_flush(lsns.clone().map(|lsn| create_commit(lsn, (1, 1), vec![])).collect());
    for (lsn, index) in lsns.flat_map(|lsn| (1..=refusal_count).map(move |index| (lsn, index))) {
        let mut outcome = create_outcome(&CommitRecord { lsn, ..CommitRecord::default() });
        outcome.transaction_id = create_transaction_id(index << 32 | lsn);
        flush.outcomes.push(outcome);
    }
    flush.outcomes.sort_by_key(|outcome| outcome.lsn);
    fixture.flush_volumes(vec![flush]).await;
}

async fn find_lsn(fixture: &Fixture, transaction_number: u64) -> Option<Lsn> {
    let id = create_transaction_id(transaction_number);
    let outcome = fixture.store.find_outcome(&fixture.volumes[0].manifest, id, 0).await.unwrap();
    outcome.inspect(|outcome| assert_eq!(outcome.transaction_id, id)).map(|outcome| outcome.lsn)
}

#[tokio::test]
async fn a_cold_lookup_reads_a_few_nodes_whatever_the_history() {
    let (mut fixture, mut next_lsn) = (Fixture::new(1, CacheOptions::default()), 1);
    for (commit_count, height) in [(200, 0), (20_000, 1), (200_000, 2)] {
        flush_commits(&mut fixture, next_lsn..commit_count + 1, 0).await;
        next_lsn = commit_count + 1;
        fixture.compact_volumes(&CompactionPolicy { force: true, ..Default::default() }).await;
        let layer_count = fixture.volumes[0].manifest.get_layers().len() as u64;
        for (number, expected) in [(0, None), (1, Some(1)), (commit_count, Some(commit_count))] {
            fixture.reopen_store();
            assert_eq!(find_lsn(&fixture, number).await, expected);
            let statistics = fixture.store.get_statistics();
            // A match adds the nodes that locate its record block, and that block.
            let match_count = u64::from(expected.is_some());
            let max_request_count = (layer_count + match_count) * (height + 1);
            assert!(statistics.get_requests <= max_request_count, "{statistics:?}");
            assert!(statistics.get_bytes <= 24_000, "{statistics:?}");
        }
    }
}

#[tokio::test]
async fn merges_keep_every_outcome_from_the_record_floor_on() {
    let mut fixture = Fixture::new(1, CacheOptions::default());
    let layers = [(1..700, 1), (700..702, 900), (702..703, 0), (703..3000, 2)];
    for (lsns, refusal_count) in layers.clone() {
        flush_commits(&mut fixture, lsns, refusal_count).await;
    }
    for floor_lsn in [300, 701, 2999] {
        fixture.volumes[0].retention = Retention::new(floor_lsn, [], floor_lsn);
        fixture.compact_volumes(&CompactionPolicy { force: true, ..Default::default() }).await;
        let [layer] = fixture.volumes[0].manifest.get_layers() else { panic!("several layers") };
        fixture.store.verify_layer(layer).await.unwrap();
        for (lsns, refusal_count) in layers.clone() {
            for (lsn, index) in
                lsns.flat_map(|lsn| (0..=refusal_count).map(move |index| (lsn, index)))
            {
                let expected = Some(lsn).filter(|lsn| *lsn >= floor_lsn);
                assert_eq!(find_lsn(&fixture, index << 32 | lsn).await, expected);
            }
        }
    }
}
