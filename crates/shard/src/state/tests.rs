//! Tests of the pure state and of its stored formats.

use futures::executor::block_on;
use lazypage_core::{
    CompressedPage, Digest, ErrorKind, Outcome, OutcomeRecord, TransactionId, format::encode_value,
};
use lazypage_layers::{CacheOptions, LayerStore};
use proptest::{collection::vec, prelude::*};

use super::*;
use crate::{
    checkpoint::{Checkpoint, CheckpointId},
    command::{
        PeriodicRetention, RetentionPeriods, StoredChunk, TailCommit, TailEntry, UploadKey, Write,
    },
};

const ID: VolumeId = VolumeId([1; 16]);
const MINUTE_MS: u64 = 60_000;
const HOUR_MS: u64 = 60 * MINUTE_MS;
const PERIODS: RetentionPeriods = RetentionPeriods {
    snapshot_ms: 15 * MINUTE_MS,
    record_ms: 48 * HOUR_MS,
    hourly_ms: 24 * HOUR_MS,
    periodic: None,
};

fn create_command(clock_ms: u64, operation: Operation) -> Command {
    Command { time: Timestamp { clock_ms, wall_ms: clock_ms }, operation }
}

fn create_state() -> ShardState {
    let mut state = ShardState::default();
    state.create_volume(ID, "jobs", PageSize::default(), None, 0, false).unwrap();
    state
}

fn create_commit(state: &ShardState, clock_ms: u64) -> Command {
    let head = state.get_volume(ID).unwrap().head;
    let (base, transaction_id) =
        (head.snapshot.id, TransactionId(u128::from(clock_ms).to_le_bytes()));
    let id = base.derive_next(transaction_id, 1, Default::default());
    let record = OutcomeRecord {
        transaction_id,
        digest: Digest::default(),
        device: "tablet".into(),
        time_ms: clock_ms,
        lsn: id.lsn,
        outcome: Outcome::Committed { snapshot: id, rows: Default::default() },
        keys: Default::default(),
    };
    let pages = vec![(0, CompressedPage::compress(&[7; 4096]))];
    let commit = Some(TailCommit { id, page_count: 1, pages, ..TailCommit::default() });
    let entry = TailEntry { record, commit };
    let write = Write {
        base,
        base_outcome_count: head.outcome_count,
        periods: PERIODS,
        entry,
        rowid_changes: Default::default(),
        catalog_changes: None,
        is_undated: false,
        keeps_time_order: false,
        user_version: None,
    };
    create_command(clock_ms, Operation::Volume(ID, VolumeOperation::Write(write.into())))
}

fn take_lease(state: &mut ShardState, device: &str, lease_id: u64, released: Vec<u64>) -> Response {
    let device = device.into();
    let operation = VolumeOperation::TakeLease {
        lease_id,
        device,
        duration_ms: HOUR_MS,
        released,
        slot_owner: None,
    };
    state.apply_command(create_command(0, Operation::Volume(ID, operation)))
}

fn encode_sample_checkpoint() -> Vec<u8> {
    let mut state = create_state();
    state.apply_command(create_commit(&state, 2 * HOUR_MS)).unwrap();
    take_lease(&mut state, "tablet", 1, Vec::new()).unwrap();
    block_on(Checkpoint::capture_state(&state).encode()).into()
}

#[test]
fn recent_and_hourly_snapshots_expire_on_time() {
    let mut state = create_state();
    for minute in 1..=30 * 60 {
        state.apply_command(create_commit(&state, minute * MINUTE_MS)).unwrap();
    }
    // The commit of minute N made LSN N and superseded LSN N - 1.
    let retention = &state.get_volume(ID).unwrap().retention;
    assert!((1784..=1785).contains(&retention.get_snapshot_floor()));
    let hourly_lsns: Vec<_> = retention.list_named_snapshots().iter().map(|s| s.lsn).collect();
    assert_eq!(hourly_lsns, (7..=30).map(|hour| hour * 60 - 1).collect::<Vec<_>>());
    assert!(
        retention.is_retained(419) && !retention.is_retained(359) && !retention.is_retained(420)
    );
    assert_eq!(retention.get_record_floor(), 0);

    state.apply_command(create_command(100 * HOUR_MS, Operation::Tick)).unwrap();
    let retention = &state.get_volume(ID).unwrap().retention;
    assert_eq!((retention.iter_old_pins().count(), retention.get_record_floor()), (0, 1800));
    assert_eq!(state.get_next_deadline(), None);
}

#[test]
fn minute_and_hour_snapshots_expire_on_time_and_keep_checkpoints_small() {
    let mut state = create_state();
    let periodic = Some(PeriodicRetention { minute_ms: 24 * HOUR_MS, hour_ms: 720 * HOUR_MS });
    // The commit of minute N makes LSN N, which is the head at the end of that minute.
    let last_lsn = 35 * 24 * 60;
    for minute in 1..=last_lsn {
        let mut command = create_commit(&state, minute * MINUTE_MS);
        if let Operation::Volume(_, VolumeOperation::Write(write)) = &mut command.operation {
            write.periods = RetentionPeriods { hourly_ms: 0, periodic, ..PERIODS };
        }
        state.apply_command(command).unwrap();
    }
    let retention = state.get_volume(ID).unwrap().retention.clone();
    for lsn in 1..=last_lsn {
        let (age, period) = (last_lsn - lsn, if lsn % 60 == 59 { 720 * 60 } else { 24 * 60 });
        assert!(age > period || retention.is_retained(lsn), "LSN {lsn} expired early");
        assert!(age <= period * 17 / 16 + 1 || !retention.is_retained(lsn), "LSN {lsn} is kept");
    }
    let encoded = lazypage_core::format::encode_value(&retention);
    assert!(encoded.len() < 8000, "the retention takes {} bytes", encoded.len());
    assert_eq!(lazypage_core::format::Input::Record.decode_value(&encoded).ok(), Some(retention));

    state.apply_command(create_command(2000 * HOUR_MS, Operation::Tick)).unwrap();
    assert_eq!(state.get_volume(ID).unwrap().retention.find_retained_lsn(last_lsn - 1), None);
    assert_eq!(state.get_next_deadline(), None);
}

#[test]
fn a_device_at_its_lease_limit_is_refused_until_it_releases_one() {
    let mut state = create_state();
    let limit = u64::from(MAX_LEASES_PER_DEVICE);
    (0..limit).for_each(|id| _ = take_lease(&mut state, "tablet", id, Vec::new()).unwrap());
    let error = take_lease(&mut state, "tablet", limit, Vec::new()).unwrap_err();
    assert_eq!(error.kind, ErrorKind::LimitExceeded);
    take_lease(&mut state, "other", limit + 1, Vec::new()).unwrap();
    take_lease(&mut state, "tablet", limit, vec![0]).unwrap();
    assert_eq!(state.get_volume(ID).unwrap().retention.get_leases().len() as u64, limit + 1);
}

#[test]
fn a_request_that_arrives_after_its_release_takes_no_lease() {
    let mut state = create_state();
    take_lease(&mut state, "tablet", 1, Vec::new()).unwrap();
    // The device has abandoned attempt 2, whose request has not arrived.
    take_lease(&mut state, "tablet", 3, vec![1, 2]).unwrap();
    let checkpoint = block_on(Checkpoint::capture_state(&state).encode());
    let Checkpoint { header, volumes } = block_on(Checkpoint::decode(&checkpoint)).unwrap();
    let mut state = ShardState::restore(header, volumes);
    let release_lease = |state: &mut ShardState, clock_ms, lease_id| {
        let operation = Operation::Volume(ID, VolumeOperation::ReleaseLeases(vec![lease_id]));
        state.apply_command(create_command(clock_ms, operation)).unwrap();
    };
    release_lease(&mut state, 3 * MINUTE_MS, 4);
    for lease_id in [1, 2, 4] {
        take_lease(&mut state, "tablet", lease_id, Vec::new()).unwrap();
    }
    assert!(state.get_volume(ID).unwrap().retention.get_leases().keys().eq([&(3, 0)]));

    release_lease(&mut state, 6 * MINUTE_MS, 5);
    assert!(!state.header.released_leases.contains_lease(ID, 2));
    assert!(state.header.released_leases.contains_lease(ID, 4));
}

#[tokio::test]
async fn a_new_reference_at_or_below_the_watermark_is_refused() {
    let object_store = Arc::new(object_store::memory::InMemory::new());
    let layer_store = LayerStore::open(object_store, CacheOptions::default()).unwrap();
    let name_object = |sequence| ObjectId { shard: 0, term: 1, sequence };
    let mut state = create_state();
    state.apply_command(create_command(0, Operation::AdvanceWatermark(name_object(5)))).unwrap();
    state.apply_command(create_command(0, Operation::AdvanceWatermark(name_object(1)))).unwrap();
    for (sequence, is_accepted) in [(4, false), (5, false), (6, true)] {
        let (pages, namer) = (vec![(0, CompressedPage::default())], || name_object(sequence));
        let location = layer_store.write_staged_chunk(PageSize::default(), pages, &namer).await;
        let operation = VolumeOperation::AddChunk {
            upload: UploadKey { base_lsn: 0, transaction_id: TransactionId::default() },
            index: 0,
            chunk: StoredChunk { content: Default::default(), location: location.unwrap() }.into(),
            timeout_ms: 1,
        };
        let response = state.apply_command(create_command(0, Operation::Volume(ID, operation)));
        assert_eq!(response.is_ok(), is_accepted, "sequence {sequence}");
    }
}

#[test]
fn a_forced_recovery_changes_the_id_and_keeps_the_content() {
    let mut state = create_state();
    state.apply_command(create_commit(&state, 1)).unwrap();
    take_lease(&mut state, "tablet", 1, Vec::new()).unwrap();
    let (old_head, unflushed_bytes) =
        (state.get_volume(ID).unwrap().head, state.get_unflushed_bytes());
    let command = Command::decode(&crate::encode_forced_recovery_command([3; 16], 7, 5)).unwrap();
    state.apply_command(command).unwrap();

    let resolve_name = |id| state.resolve_volume(&VolumeRef { name: "jobs".into(), id });
    assert_eq!(resolve_name(Some(ID)).unwrap_err().kind, ErrorKind::VolumeRecreated);
    let volume = resolve_name(None).unwrap();
    assert_eq!(volume.head.snapshot.id, old_head.snapshot.id);
    assert!(volume.retention.get_leases().is_empty());
    assert_eq!(state.get_unflushed_bytes(), unflushed_bytes);
    let is_continued = |lsn| volume.get_info().check_position(Some(ID), lsn).is_ok();
    assert_eq!([1, 2].map(is_continued), [true, false]);
}

#[test]
fn a_captured_checkpoint_is_unaffected_by_later_commands() {
    let mut state = create_state();
    let checkpoint = Checkpoint::capture_state(&state);
    state.apply_command(create_commit(&state, 1)).unwrap();
    assert_eq!(checkpoint.volumes[0].head.outcome_count, 0);
}

#[test]
fn formats_round_trip_and_refuse_an_unknown_version() {
    let mut command = create_commit(&create_state(), 1).encode().to_vec();
    assert_eq!(Command::decode(&command.clone().into()).unwrap().encode(), command);
    let mut checkpoint = encode_sample_checkpoint();
    let decoded = block_on(Checkpoint::decode(&checkpoint)).unwrap();
    let restored = ShardState::restore(decoded.header, decoded.volumes);
    assert!(restored.get_unflushed_bytes() > 0 && restored.get_next_deadline().is_some());
    assert_eq!(block_on(Checkpoint::capture_state(&restored).encode()), checkpoint);
    let id = CheckpointId { shard: 1, epoch: 2, sequence: 3 };
    let mut pointer = id.encode_pointer().to_vec();
    assert_eq!(CheckpointId::decode_pointer(&pointer).unwrap(), id);

    (command[0], checkpoint[0], pointer[0]) = (200, 200, 200);
    let errors = [
        Command::decode(&command.clone().into()).unwrap_err(),
        block_on(Checkpoint::decode(&checkpoint)).unwrap_err(),
        CheckpointId::decode_pointer(&pointer).unwrap_err(),
    ];
    assert!(errors.iter().all(|error| error.kind == ErrorKind::UnsupportedVersion));
}

proptest! {
    #[test]
    fn arbitrary_bytes_never_panic_a_decoder(body in vec(any::<u8>(), 0..200)) {
        let mut input = [&[1], &body[..]].concat();
        if let Ok(command) = Command::decode(&input.clone().into()) {
            prop_assert!(Command::decode(&command.encode()).is_ok());
        }
        _ = CheckpointId::decode_pointer(&input);
        prop_assert!(block_on(Checkpoint::decode(&input)).is_err());
        input.extend(Digest::hash_bytes(&input).0);
        _ = block_on(Checkpoint::decode(&input));
    }

    #[test]
    fn a_mutated_checkpoint_is_refused(index: prop::sample::Index, mask in 1..=u8::MAX) {
        let mut checkpoint = encode_sample_checkpoint();
        *index.get_mut(&mut checkpoint) ^= mask;
        prop_assert!(block_on(Checkpoint::decode(&checkpoint)).is_err());
    }

    #[test]
    fn a_mutated_command_never_panics_the_state(index: prop::sample::Index, mask in 1..=u8::MAX) {
        let mut state = create_state();
        let mut input = create_commit(&state, 1).encode().to_vec();
        *index.get_mut(&mut input) ^= mask;
        let is_applied = Command::decode(&input.clone().into()).is_ok_and(|c| state.apply_command(c).is_ok());
        prop_assert_eq!(state.get_volume(ID).unwrap().head.outcome_count, u64::from(is_applied));
    }
}

#[test]
fn a_long_tail_is_encoded_in_short_chunks() {
    for commit_count in [0, 1, 100, 5000] {
        let mut state = create_state();
        for clock_ms in 1..=commit_count {
            state.apply_command(create_commit(&state, clock_ms)).unwrap();
        }
        take_lease(&mut state, "tablet", 1, Vec::new()).unwrap();
        let checkpoint = Checkpoint::capture_state(&state);
        let chunks = Vec::from_iter(checkpoint.encode_chunks());
        assert!(chunks.iter().all(|chunk| chunk.len() < 128 << 10));
        let (encoded, expected_volume) = (chunks.concat(), encode_value(&checkpoint.volumes[0]));
        assert!(encoded[..encoded.len() - size_of::<Digest>()].ends_with(&expected_volume));
        block_on(Checkpoint::decode(&encoded)).unwrap();
    }
}

#[test]
fn the_pages_of_a_tail_share_the_buffer_of_their_command() {
    let mut state = create_state();
    let buffer = create_commit(&state, 1).encode();
    state.apply_command(Command::decode(&buffer).unwrap()).unwrap();
    let entry = &state.get_volume(ID).unwrap().tail.get_entries()[0];
    let (_, page) = &entry.commit.as_ref().unwrap().pages[0];
    assert!(buffer.as_ptr_range().contains(&page.0.as_ptr()));
}
