//! Power loss, a full disk, and damaged or foreign files.

use std::{collections::BTreeMap, sync::Arc};

use lazypage_core::locks::Mutex;
use lazypage_core::{
    ErrorKind, Outcome, Result,
    script::{Script, Value},
};
use lazypage_replica::{DeviceFile, DeviceStore, FILE_NAMES, MemoryStore, ReplicaState};
use proptest::prelude::*;

use crate::support::*;

type Files = BTreeMap<String, Vec<u8>>;

#[derive(Clone)]
enum FileOperation {
    Write(u64, Vec<u8>),
    Truncate(u64),
    Sync,
}

/// Logs every operation, so that a power loss can be simulated after any of them.
#[derive(Clone, Default)]
struct LoggingStore {
    memory: MemoryStore,
    log: Arc<Mutex<Vec<(String, FileOperation)>>>,
}

struct LoggingFile(LoggingStore, String, Box<dyn DeviceFile>);

impl DeviceStore for LoggingStore {
    fn open_file(&self, name: &str) -> Result<Box<dyn DeviceFile>> {
        Ok(Box::new(LoggingFile(self.clone(), name.to_owned(), self.memory.open_file(name)?)))
    }
}

impl LoggingFile {
    fn log_operation(&self, operation: FileOperation) {
        self.0.log.lock().push((self.1.clone(), operation));
    }
}

impl DeviceFile for LoggingFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.2.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.log_operation(FileOperation::Write(offset, bytes.to_vec()));
        self.2.write_at(offset, bytes)
    }

    fn get_length(&self) -> Result<u64> {
        self.2.get_length()
    }

    fn truncate(&self, length: u64) -> Result<()> {
        self.log_operation(FileOperation::Truncate(length));
        self.2.truncate(length)
    }

    fn sync(&self) -> Result<()> {
        self.log_operation(FileOperation::Sync);
        Ok(())
    }
}

/// Replays `log`. Each unsynced operation is kept, dropped or torn, by the next of `fates`.
fn simulate_power_loss(log: &[(String, FileOperation)], fates: &[u8]) -> MemoryStore {
    let store = MemoryStore::default();
    let mut fates = fates.iter().cycle();
    for (position, (name, operation)) in log.iter().enumerate() {
        let mut later = log[position..].iter();
        let is_synced = later.any(|(other, op)| other == name && matches!(op, FileOperation::Sync));
        let fate = if is_synced { 0 } else { *fates.next().unwrap() };
        let file = store.open_file(name).unwrap();
        match (operation, fate) {
            (FileOperation::Write(offset, bytes), 0) => file.write_at(*offset, bytes).unwrap(),
            (FileOperation::Write(offset, bytes), 1) => {
                file.write_at(*offset, &bytes[..bytes.len() / 2]).unwrap();
            }
            (FileOperation::Truncate(length), 0) => file.truncate(*length).unwrap(),
            _ => {}
        }
    }
    store
}

/// Large enough for several checkpoints. Every third one is stored in the file `outbox`.
fn create_long_script(number: u8) -> Script {
    let mut script = create_script(number.into());
    script.statements[0].sql = "x".repeat(if number.is_multiple_of(3) { 3000 } else { 1900 });
    script
}

/// Queues entry N and then syncs to LSN N, for N up to `count`. Every sync rewrites page 0.
fn run_history(store: &dyn DeviceStore, count: u8, mut on_step: impl FnMut(u8)) {
    let mut state = open_state(store);
    for number in 1..=count {
        state.enqueue_entry(create_script_entry(number, create_long_script(number))).unwrap();
        run_sync(&mut state, number.into(), &[0, number.into()]);
        on_step(number);
    }
}

fn create_files(count: u8) -> Files {
    let store = MemoryStore::default();
    run_history(&store, count, |_| {});
    store.copy_files()
}

proptest! {
    #[test]
    fn power_loss_keeps_every_finished_step(
        cut in any::<prop::sample::Index>(),
        fates in prop::collection::vec(0..3u8, 1..8),
    ) {
        let store = LoggingStore::default();
        let mut step_ends = Vec::new();
        run_history(&store, 30, |_| step_ends.push(store.log.lock().len()));
        let log = store.log.lock().clone();
        let cut = cut.index(log.len() + 1);
        let finished_count = step_ends.partition_point(|&end| end <= cut);

        let survivor = simulate_power_loss(&log[..cut], &fates);
        let mut state = open_state(&survivor);
        let lsn = state.get_lsn().unwrap_or(0);
        prop_assert!(lsn as usize >= finished_count);
        prop_assert!(list_ids(&state).len() >= finished_count);
        for (number, entry) in (1..).zip(state.iterate_entries()) {
            prop_assert_eq!(state.load_script(entry)?, Some(Arc::new(create_long_script(number))));
        }
        for index in 1..=lsn as u32 {
            let expected = Some(create_content(index, index.into()));
            prop_assert_eq!(read_page(&mut state, index, lsn), expected);
        }
        if lsn > 0 {
            prop_assert_eq!(read_page(&mut state, 0, lsn), Some(create_content(0, lsn)));
        }
        state.enqueue_entry(create_entry(200, 0)).unwrap();
        prop_assert_eq!(list_ids(&open_state(&survivor)), list_ids(&state));
    }

    #[test]
    fn damage_gives_an_error_or_a_miss_but_no_wrong_page(
        name in prop::sample::select(FILE_NAMES.to_vec()),
        position in any::<prop::sample::Index>(),
        garbage in prop::collection::vec(any::<u8>(), 1..12),
    ) {
        let mut files = create_files(4);
        let file = files.entry(name.to_owned()).or_default();
        let start = position.index(file.len() + 1);
        file.splice(start..(start + garbage.len()).min(file.len()), garbage);
        match ReplicaState::open(&MemoryStore::from_files(files), "volume", 1 << 20) {
            Err(error) => {
                prop_assert!(name.starts_with("state"));
                prop_assert!(matches!(error.kind, ErrorKind::Corrupt | ErrorKind::UnsupportedVersion));
            }
            Ok(mut state) => {
                prop_assert_eq!(list_ids(&state).len(), 4);
                let lsn = state.get_lsn().unwrap();
                let page = read_page(&mut state, 0, lsn);
                prop_assert!(page.is_none_or(|page| page == create_content(0, lsn)));
            }
        }
    }

    /// The first entries leave, so the later ones move to the start of the file `outbox`.
    #[test]
    fn power_loss_during_a_compaction_keeps_every_script(
        cut in any::<prop::sample::Index>(),
        fates in prop::collection::vec(0..3u8, 1..8),
    ) {
        let store = LoggingStore::default();
        let mut state = open_state(&store);
        for (number, byte_count) in [(1, 30_000), (2, 20_000), (3, 900_000), (4, 20_000), (5, 40_000)] {
            state.enqueue_entry(create_photo_entry(number, byte_count)).unwrap();
        }
        let start = store.log.lock().len();
        [1, 3].into_iter().for_each(|number| state.apply_outcome(create_id(number), create_commit(1)));
        run_sync(&mut state, 1, &[]);
        prop_assert!(store.memory.copy_files()["outbox"].len() < 81_000);

        let log = store.log.lock().clone();
        let state = open_state(&simulate_power_loss(&log[..start + cut.index(log.len() - start + 1)], &fates));
        for entry in state.iterate_entries() {
            let script = state.load_script(entry)?.unwrap();
            let parameter = &script.statements[0].parameters[0];
            prop_assert!(matches!(parameter, Value::Blob(bytes) if bytes[0] == entry.get_id().0[0]));
        }
        prop_assert!([2, 4, 5].iter().all(|&number| state.find_entry(create_id(number)).is_some()));
    }

    #[test]
    fn arbitrary_files_never_panic(bytes in prop::collection::vec(any::<u8>(), 0..200)) {
        let image = [b"lazypage\x01\0\0\0".as_slice(), &bytes].concat();
        let files = FILE_NAMES.map(|name| (name.to_owned(), image.clone()));
        let result = ReplicaState::open(&MemoryStore::from_files(files.into()), "volume", 1 << 20);
        prop_assert_eq!(result.err().map(|error| error.kind), Some(ErrorKind::Corrupt));
    }
}

#[test]
fn files_shrink_when_the_outbox_drains_or_the_cache_limit_is_lowered() {
    let store = MemoryStore::default();
    let mut state = open_state(&store);
    run_sync(&mut state, 1, &Vec::from_iter(0..2000));
    for number in 0..=255 {
        state.enqueue_entry(create_script_entry(number, create_long_script(number))).unwrap();
    }
    (0..=255).for_each(|number| state.apply_outcome(create_id(number), create_commit(2)));
    state.get_cache().apply_summary(1, 2, Default::default());
    run_sync(&mut state, 2, &[]);
    assert_eq!(read_page(&mut state, 1999, 2), Some(create_content(1999, 1)));
    drop(state);

    let mut state = ReplicaState::open(&store, "volume", 64 * PAGE_BYTES as u64).unwrap();
    assert_eq!(read_page(&mut state, 1999, 2), Some(create_content(1999, 1)));
    let byte_count: usize = store.copy_files().values().map(Vec::len).sum();
    assert!(byte_count < 80 * PAGE_BYTES, "{byte_count} bytes");
}

#[test]
fn state_that_a_restart_has_seen_survives_a_power_loss() {
    let store = LoggingStore::default();
    let mut state = open_state(&store);
    state.enqueue_entry(create_entry(1, 1)).unwrap();
    state.apply_outcome(create_id(1), Outcome::Unchanged { lsn: 1, rows: Default::default() });
    drop(state);
    assert_eq!(list_ids(&open_state(&store)), []);
    assert_eq!(list_ids(&open_state(&simulate_power_loss(&store.log.lock(), &[2]))), []);
}

#[test]
fn unknown_format_version_and_other_volume_are_refused() {
    let mut files = create_files(1);
    let open = |files: &Files, volume| {
        ReplicaState::open(&MemoryStore::from_files(files.clone()), volume, 1 << 20).err().unwrap()
    };
    assert_eq!(open(&files, "other").kind, ErrorKind::InvalidArgument);
    files.get_mut("state.0").unwrap()[8] = 5;
    assert_eq!(open(&files, "volume").kind, ErrorKind::UnsupportedVersion);
}

#[test]
fn full_disk_refuses_new_writes_and_keeps_outcomes_in_memory() {
    let store = MemoryStore::default();
    let mut state = open_state(&store);
    run_sync(&mut state, 1, &[0]);
    state.enqueue_entry(create_entry(1, 1)).unwrap();
    store.set_full(true);
    assert_eq!(state.enqueue_entry(create_entry(2, 2)).unwrap_err().kind, ErrorKind::Io);
    state.apply_outcome(create_id(1), Outcome::Unchanged { lsn: 1, rows: Default::default() });
    let attempt = receive_sync(&mut state, 2, &[0]);
    assert_eq!(state.finish_sync(attempt).unwrap_err().kind, ErrorKind::Io);

    let mut restarted = open_state(&MemoryStore::from_files(store.copy_files()));
    assert_eq!((restarted.get_lsn(), list_ids(&restarted)), (Some(1), vec![create_id(1)]));
    assert_eq!(read_page(&mut restarted, 0, 1), Some(create_content(0, 1)));

    store.set_full(false);
    run_sync(&mut state, 2, &[0]);
    assert_eq!(list_ids(&open_state(&store)), []);
}

#[test]
fn refusal_that_its_caller_was_told_does_not_return_after_a_power_loss() {
    const DROPS_UNSYNCED_WRITES: [u8; 1] = [2];
    let store = LoggingStore::default();
    let mut state = open_state(&store);
    state.enqueue_entry(create_entry(1, 1)).unwrap();
    let refusal = lazypage_core::Outcome::Refused(lazypage_core::error!(Conflict, "changed"));
    state.apply_outcome(create_id(1), refusal);
    state.forget_refused_entry(create_id(1));
    let survivor = simulate_power_loss(&store.log.lock(), &DROPS_UNSYNCED_WRITES);
    assert_eq!(list_ids(&open_state(&survivor)), []);
}

#[test]
fn page_that_is_received_again_survives_the_loss_of_unsynced_pages() {
    let store = MemoryStore::default();
    let mut state = open_state(&store);
    run_sync(&mut state, 1, &[7]);
    let mut synced_pages = store.copy_files().remove("pages").unwrap();
    drop(receive_sync(&mut state, 1, &[7]));
    let mut files = store.copy_files();
    synced_pages.resize(files["pages"].len(), 0);
    files.insert("pages".into(), synced_pages);
    let mut state = open_state(&MemoryStore::from_files(files));
    assert_eq!(read_page(&mut state, 7, 1), Some(create_content(7, 1)));
}

#[test]
fn power_loss_keeps_the_outcome_of_a_repeated_id() {
    let store = LoggingStore::default();
    let mut state = open_state(&store);
    run_sync(&mut state, 2, &[0]);
    let mut entry = create_entry(1, 10);
    entry.reference.is_supplied = true;
    state.enqueue_entry(entry).unwrap();
    let is_queued_after_power_loss = || {
        let state = open_state(&simulate_power_loss(&store.log.lock(), &[2]));
        state.find_entry(create_id(1)).is_some_and(|entry| entry.is_undecided())
    };
    assert!(is_queued_after_power_loss());
    state.apply_outcome(create_id(1), create_commit(2));
    assert!(!is_queued_after_power_loss());
}
