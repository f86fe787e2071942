use bytes::Bytes;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

use super::*;
use crate::FileDisk;
use crate::configuration::Configuration;
use crate::entry::{Entry, EntryPayload, LogId, Payload, Vote};
use crate::testing::{DiskImage, MemoryDisk};

const SEGMENT_BYTES: u64 = 600;
const GROUP_COUNT: GroupId = 3;

type Content = Vec<(HardState, Vec<Entry>)>;

fn run_async<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap().block_on(future)
}

async fn open_wal(disk: Arc<dyn Disk>) -> Arc<Wal> {
    let wal = Arc::new(Wal::open(1, disk, SEGMENT_BYTES).await.unwrap());
    let writer = wal.clone();
    tokio::spawn(async move { writer.run_writer().await });
    wal
}

async fn read_image(image: DiskImage) -> Content {
    let disk = MemoryDisk::new(0);
    disk.set_image(image);
    read_content(&Wal::open(1, disk.open_handle(), SEGMENT_BYTES).await.unwrap())
}

fn read_content(wal: &Wal) -> Content {
    let read = |log: &GroupLog| (log.state.clone(), log.get_entries(0..u64::MAX, usize::MAX));
    (0..GROUP_COUNT).map(|group_id| wal.read_group(group_id, read)).collect()
}

fn build_append(index: u64, size: usize) -> Record {
    let payload = Payload::Commands(vec![Bytes::from(vec![size as u8; size])]);
    Record::Append(vec![Entry {
        log_id: LogId::new(1, index),
        payload: EntryPayload::Normal(payload),
    }])
}

/// Applies each (group, kind, value) as a valid record, and returns the content after each.
async fn write_operations(wal: &Wal, operations: Vec<(GroupId, u8, u8)>) -> Vec<Content> {
    let mut history = vec![read_content(wal)];
    let initial = (0..GROUP_COUNT).map(|group_id| (group_id, u8::MAX, 0));
    for (group_id, kind, value) in initial.chain(operations) {
        let entries = wal.read_group(group_id, |log| log.get_entries(0..u64::MAX, usize::MAX));
        let last_log_id = wal.read_group(group_id, GroupLog::get_last_log_id);
        let selected = entries.get(value as usize % entries.len().max(1));
        let record = match (kind, selected) {
            (u8::MAX, _) => {
                let state = wal.read_group(group_id, |log| log.state.clone());
                Record::State(Box::new(HardState { is_trusted: true, ..state }))
            }
            (0, _) => Record::Vote(Vote::new(value.into(), 1)),
            (1, Some(entry)) => Record::TruncateFrom(entry.log_id.index),
            (2, Some(entry)) => Record::Purge(entry.log_id),
            _ => build_append(last_log_id.map_or(0, |log_id| log_id.index + 1), value.into()),
        };
        wal.write_records(group_id, [record]);
        wal.flush().await.unwrap();
        history.push(read_content(wal));
    }
    history
}

fn generate_operations() -> impl Strategy<Value = Vec<(GroupId, u8, u8)>> {
    vec((0..GROUP_COUNT, 0..6u8, any::<u8>()), 1..150)
}

proptest! {
    #[test]
    fn replay_returns_what_was_written(operations in generate_operations()) {
        run_async(async {
            let disk = MemoryDisk::new(0);
            let history = write_operations(&*open_wal(disk.open_handle()).await, operations).await;
            assert_eq!(Some(&read_image(disk.get_image()).await), history.last());
        });
    }

    #[test]
    fn torn_tail_loses_only_the_last_record(operations in generate_operations(), length in 1..20usize) {
        run_async(async {
            let disk = MemoryDisk::new(0);
            let history = write_operations(&*open_wal(disk.open_handle()).await, operations).await;
            // A torn frame is never followed by the deletions that it allows.
            let mut image = disk.get_image();
            let (&segment, data) = image.last_key_value().unwrap();
            let mut frame = vec![0; FRAME_HEADER_BYTES];
            format::encode_item(&Item::Record(0, build_append(9, 50)), &mut frame);
            format::seal_frame(&mut frame, segment, data.len() as u64);
            image.get_mut(&segment).unwrap().extend(&frame[..frame.len() - length]);
            assert_eq!(Some(&read_image(image).await), history.last());
        });
    }

    #[test]
    fn full_disk_opens_without_a_copy(rounds in vec((generate_operations(), 0..90usize), 1..4)) {
        run_async(async {
            let disk = MemoryDisk::new(0);
            for (operations, torn_bytes) in rounds {
                disk.set_capacity(None);
                let wal = open_wal(disk.open_handle()).await;
                let history = write_operations(&wal, operations).await;
                let mut image = disk.get_image();
                // A crash tears either a further frame, or the first frame of a further segment.
                let segment = image.last_key_value().unwrap().0 + torn_bytes as u64 % 2;
                image.entry(segment).or_default().extend(vec![7; torn_bytes]);
                // An obsolete segment makes the disk large enough for its limits to exceed a header.
                image.insert(0, vec![0; 8000]);
                let used_bytes: usize = image.values().map(Vec::len).sum();
                disk.set_image(image);
                disk.set_capacity(Some(used_bytes as u64 + 300));
                let wal = Wal::open(1, disk.open_handle(), SEGMENT_BYTES).await.unwrap();
                assert_eq!(Some(&read_content(&wal)), history.last());
                assert_eq!(Some(&read_image(disk.get_image()).await), history.last());
            }
        });
    }

    #[test]
    fn flipped_bit_gives_an_earlier_state_or_an_untrusted_log(
        operations in generate_operations(), segment: Index, offset: Index, bit in 0..8u8,
    ) {
        run_async(async {
            let disk = MemoryDisk::new(0);
            let history = write_operations(&*open_wal(disk.open_handle()).await, operations).await;
            let mut image = disk.get_image();
            let segment_index = segment.index(image.len());
            *offset.get_mut(image.values_mut().nth(segment_index).unwrap()) ^= 1 << bit;
            let content = read_image(image).await;
            let is_untrusted = content.iter().all(|(state, _)| !state.is_trusted);
            assert!(is_untrusted || history[history.len() - 2..].contains(&content));
        });
    }

    #[test]
    fn arbitrary_bytes_decode_to_nothing(data: Vec<u8>) {
        let data = [b"LZWL", &data[..]].concat();
        prop_assert!(format::decode_segment(&data, 1).unwrap().items.is_empty());
    }
}

#[tokio::test]
async fn idle_group_does_not_prevent_reclamation() {
    let disk = MemoryDisk::new(0);
    let wal = open_wal(disk.open_handle()).await;
    wal.write_records(0, [build_append(0, 10)]);
    for index in 0..1000 {
        wal.write_records(1, [build_append(index, 200), Record::Purge(LogId::new(1, index))]);
        wal.flush().await.unwrap();
        assert!(disk.get_image().len() <= 7);
    }
    assert_eq!(read_image(disk.get_image()).await, read_content(&wal));
}

#[tokio::test]
async fn nearly_full_disk_deletes_purged_entries_early() {
    let disk = MemoryDisk::new(0);
    disk.set_capacity(Some(8000));
    let wal = Arc::new(Wal::open(1, disk.open_handle(), 20_000).await.unwrap());
    let writer = wal.clone();
    tokio::spawn(async move { writer.run_writer().await });
    wal.write_records(0, [build_append(0, 10)]);
    for index in 0..1000 {
        wal.write_records(1, [build_append(index, 200), Record::Purge(LogId::new(1, index))]);
        wal.flush().await.unwrap();
        tokio::task::yield_now().await;
    }
    assert!(wal.get_statistics().sync_count < 1100);
    assert_eq!(read_image(disk.get_image()).await, read_content(&wal));
}

#[tokio::test]
async fn live_entries_count_twice_towards_low_space() {
    let disk = MemoryDisk::new(0);
    disk.set_capacity(Some(80_000));
    let wal = Arc::new(Wal::open(1, disk.open_handle(), 200_000).await.unwrap());
    let writer = wal.clone();
    tokio::spawn(async move { writer.run_writer().await });
    // The limit is 10,000 free bytes. After the second append, only a copy of the entries exceeds it.
    for (record, expected) in [
        (build_append(0, 20_000), DiskPressure::None),
        (build_append(1, 20_000), DiskPressure::Low),
        (Record::Purge(LogId::new(1, 1)), DiskPressure::None),
    ] {
        wal.write_records(0, [record]);
        wal.flush().await.unwrap();
        tokio::task::yield_now().await;
        assert_eq!(wal.get_disk_pressure(), expected);
    }
}

#[tokio::test]
async fn unflushed_bytes_count_once_whether_entries_or_a_snapshot_hold_them() {
    let disk = MemoryDisk::new(0);
    disk.set_capacity(Some(80_000));
    let wal = Arc::new(Wal::open(1, disk.open_handle(), 200_000).await.unwrap());
    let writer = wal.clone();
    tokio::spawn(async move { writer.run_writer().await });
    wal.write_records(0, [build_append(0, 20_000)]);
    // About 60,000 bytes are free, and the limit is 10,000.
    for (byte_counts, expected) in [
        ([(0, 45_000), (1, 0)], DiskPressure::None),
        ([(0, 55_000), (1, 0)], DiskPressure::Low),
        ([(0, 0), (1, 35_000)], DiskPressure::Low),
        ([(0, 0), (1, 0)], DiskPressure::None),
    ] {
        wal.set_unflushed_bytes(&byte_counts);
        wal.request_sync();
        wal.flush().await.unwrap();
        assert_eq!(wal.get_disk_pressure(), expected, "{byte_counts:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn dropped_entries_leave_the_disk_of_an_idle_log() {
    // The entry of the other group is copied at once, or keeps the segment for a while.
    for (other_bytes, expected_seconds) in [(10, 22), (100_000, 104)] {
        let disk = MemoryDisk::new(0);
        let wal = Arc::new(Wal::open(1, disk.open_handle(), 1 << 20).await.unwrap());
        let writer = wal.clone();
        tokio::spawn(async move { writer.run_writer().await });
        wal.write_records(1, [build_append(0, other_bytes)]);
        wal.write_records(0, [build_append(0, 77), Record::Purge(LogId::new(1, 0))]);
        let has_entry =
            || disk.get_image().values().flat_map(|it| it.windows(77)).any(|it| it == [77; 77]);
        let run_idle_syncs = async |seconds| {
            for _ in 0..seconds / 2 {
                wal.request_sync();
                tokio::time::sleep(Duration::from_secs(2)).await;
            }
        };
        run_idle_syncs(2).await;
        assert!(has_entry());
        run_idle_syncs(expected_seconds).await;
        assert!(!has_entry(), "{other_bytes} bytes");
        let segments = Vec::from_iter(disk.get_image().into_keys());
        run_idle_syncs(100).await;
        assert!(disk.get_image().into_keys().eq(segments));
        assert_eq!(read_image(disk.get_image()).await, read_content(&wal));
    }
}

#[tokio::test(start_paused = true)]
async fn nearly_full_disk_starts_a_segment_for_erasure_only_if_that_frees_space() {
    let disk = MemoryDisk::new(0);
    disk.set_capacity(Some(110_000));
    let wal = Arc::new(Wal::open(1, disk.open_handle(), 32 << 20).await.unwrap());
    let writer = wal.clone();
    tokio::spawn(async move { writer.run_writer().await });
    wal.write_records(2, [build_append(0, 5000)]);
    wal.write_records(1, [build_append(0, 95_000)]);
    wal.write_records(0, [build_append(0, 77), Record::Purge(LogId::new(1, 0))]);
    let list_segments_after_syncs = async || {
        for _ in 0..10 {
            wal.request_sync();
            wal.flush().await.unwrap();
            tokio::time::sleep(ERASURE_INTERVAL).await;
        }
        Vec::from_iter(disk.get_image().into_keys())
    };
    assert_eq!(list_segments_after_syncs().await, [1]);
    wal.write_records(1, [Record::Purge(LogId::new(1, 0))]);
    assert_eq!(list_segments_after_syncs().await, [2]);
    assert_eq!(read_image(disk.get_image()).await, read_content(&wal));
}

#[tokio::test]
async fn missing_segment_is_detected() {
    let disk = MemoryDisk::new(0);
    write_operations(&*open_wal(disk.open_handle()).await, vec![(0, 5, 200); 12]).await;
    let mut image = disk.get_image();
    image.remove(&2).unwrap();
    assert!(!read_image(image).await[0].0.is_trusted);
}

#[tokio::test]
async fn nothing_is_durable_after_a_failed_write() {
    let disk = MemoryDisk::new(0);
    let wal = open_wal(disk.open_handle()).await;
    for is_failing in [true, false] {
        disk.set_failing(is_failing);
        wal.write_records(0, [build_append(0, 10)]);
        assert!(wal.flush().await.is_err());
    }
}

#[tokio::test]
async fn unknown_version_and_other_node_are_refused() {
    let disk = MemoryDisk::new(0);
    open_wal(disk.open_handle()).await;
    let error = Wal::open(2, disk.open_handle(), SEGMENT_BYTES).await.err().unwrap();
    assert!(error.to_string().contains("belongs to node 1"), "{error}");

    let mut frame = disk.get_image()[&1].clone();
    frame[4] = 5;
    let checksum = format::compute_checksum(&frame, 1, 0);
    frame[16..20].copy_from_slice(&checksum.to_le_bytes());
    disk.set_image([(1, frame)].into());
    let error = Wal::open(1, disk.open_handle(), SEGMENT_BYTES).await.err().unwrap();
    assert!(error.to_string().contains("format version 5"), "{error}");
}

#[test]
fn frame_of_version_1_is_decoded() {
    let membership = Configuration { voter_sets: vec![[1, 2].into()], nodes: [1, 2, 3].into() };
    let entry = Entry { log_id: LogId::new(4, 5), payload: EntryPayload::Membership(membership) };
    let records =
        [Record::Vote(Vote::new_elected(6, 7)), Record::Append(vec![entry]), build_append(8, 1)];
    let vote = [1, 9, 1, 6, 1, 7, 1];
    let membership = [1, 9, 2, 1, 4, 5, 2, 1, 2, 1, 2, 3, 1, 2, 3];
    let commands = [1, 9, 2, 1, 1, 8, 1, 0, 1, 1, 1];
    let mut frame = [&[0; format::FRAME_HEADER_BYTES][..], &vote, &membership, &commands].concat();
    format::seal_frame(&mut frame, 1, 0);
    frame[4] = 1;
    let checksum = format::compute_checksum(&frame, 1, 0);
    frame[16..20].copy_from_slice(&checksum.to_le_bytes());
    let items = format::decode_segment(&frame, 1).unwrap().items;
    assert_eq!(items, records.map(|record| Item::Record(9, record)));
}

#[tokio::test]
async fn files_survive_reopening_and_are_locked() {
    let directory = tempfile::tempdir().unwrap();
    let disk = Arc::new(FileDisk::open(directory.path().join("wal")).unwrap());
    assert!(FileDisk::open(directory.path().join("wal")).is_err());
    let history = write_operations(&*open_wal(disk.clone()).await, vec![(1, 5, 200); 12]).await;
    // A copy is what a crash leaves: several segments, of which the last is padded.
    let copy = directory.path().join("copy");
    std::fs::create_dir(&copy).unwrap();
    for entry in std::fs::read_dir(directory.path().join("wal")).unwrap().map(Result::unwrap) {
        // An obsolete segment may be deleted meanwhile.
        _ = std::fs::copy(entry.path(), copy.join(entry.file_name()));
    }
    assert!(FileDisk::open(&copy).unwrap().list_segments().await.unwrap().len() > 1);
    for disk in [disk, Arc::new(FileDisk::open(copy).unwrap())] {
        assert_eq!(Some(&read_content(&*open_wal(disk).await)), history.last());
    }
}

#[tokio::test]
async fn allocation_is_no_segment_and_adds_no_bytes_to_one() {
    let directory = tempfile::tempdir().unwrap();
    let count_files = || std::fs::read_dir(directory.path()).unwrap().count();
    let disk = FileDisk::open(directory.path()).unwrap();
    let initial_count = count_files();
    assert!(disk.allocate_segment(2, 1 << 20).await);
    assert!(disk.list_segments().await.unwrap().is_empty());
    for segment in [1, 2, 3] {
        disk.append_and_sync(segment, vec![segment as u8; 10]).await.unwrap();
    }
    for segment in [1, 2] {
        assert_eq!(disk.read_segment(segment).await.unwrap(), [segment as u8; 10]);
    }
    assert_eq!(count_files(), initial_count + 3);

    assert!(disk.allocate_segment(4, 1 << 20).await && disk.allocate_segment(4, 0).await);
    assert_eq!(count_files(), initial_count + 3);
    assert!(disk.allocate_segment(4, 1 << 20).await);
    drop(disk);
    FileDisk::open(directory.path()).unwrap();
    assert_eq!(count_files(), initial_count + 3);
}
