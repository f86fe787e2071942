//! Builders of snapshots, frames and entries, and a driver for the state machine.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use lazypage_core::locks::Mutex;
use lazypage_core::{
    Access, CompressedPage, Digest, Error, ErrorKind, Lsn, Outcome, PageContent, PageIndex,
    PageSize, SnapshotHash, SnapshotId, TransactionId, VolumeId,
    script::{Script, Statement},
    wire::{Exchange, FetchedPage, Frame, Operation, SnapshotInfo, Write, WriteBody, WriteRef},
};
use lazypage_replica::{
    Call, CallId, Device, DeviceStore, MemoryStore, OutboxEntry, Platform, ReplicaState,
    SyncAttempt, WriteMode,
};

pub const PAGE_BYTES: usize = 512;

pub fn open_state(store: &dyn DeviceStore) -> ReplicaState {
    ReplicaState::open(store, "volume", 1 << 20).unwrap()
}

pub fn create_snapshot(lsn: Lsn) -> SnapshotInfo {
    SnapshotInfo {
        volume_id: VolumeId([1; 16]),
        id: SnapshotId { lsn, hash: SnapshotHash([lsn as u8; 16]) },
        page_size: PageSize::new(PAGE_BYTES as u32).unwrap(),
        page_count: 100_000,
    }
}

pub fn create_content(index: PageIndex, version: Lsn) -> Vec<u8> {
    // Incompressible, and mostly the same in every version, so that a delta needs its base.
    let hash_word = |word: u32| Digest::hash_bytes(&[index, word].map(u32::to_le_bytes).concat()).0;
    let mut content: Vec<u8> = (0..PAGE_BYTES as u32 / 16).flat_map(hash_word).collect();
    content[..8].copy_from_slice(&version.to_le_bytes());
    content
}

pub fn create_pages_frame(indexes: impl IntoIterator<Item = PageIndex>, version: Lsn) -> Frame {
    let create_page = |index| {
        let content = PageContent::Full(CompressedPage::compress(&create_content(index, version)));
        FetchedPage { index, version, content }
    };
    Frame::Pages(indexes.into_iter().map(create_page).collect())
}

/// Receives a sync to `lsn`, with the lease id `lsn`, in which `changed` pages were rewritten.
pub fn receive_sync(state: &mut ReplicaState, lsn: Lsn, changed: &[PageIndex]) -> SyncAttempt {
    let (_, mut attempt) = state.start_sync(lsn, 0, &[]);
    let frames = [
        Frame::Snapshot(create_snapshot(lsn)),
        Frame::Revalidated { changed: changed.iter().copied().collect() },
        create_pages_frame(changed.iter().copied(), lsn),
    ];
    for frame in frames {
        state.apply_sync_frame(&mut attempt, frame).unwrap();
    }
    attempt
}

pub fn run_sync(state: &mut ReplicaState, lsn: Lsn, changed: &[PageIndex]) {
    let attempt = receive_sync(state, lsn, changed);
    state.finish_sync(attempt).unwrap();
}

pub fn read_page(state: &mut ReplicaState, index: PageIndex, lsn: Lsn) -> Option<Vec<u8>> {
    let mut page = vec![0; PAGE_BYTES];
    state.get_cache().read_page(index, lsn, &mut page).then_some(page)
}

pub fn create_id(number: u8) -> TransactionId {
    TransactionId([number; 16])
}

/// Creates the recording of a write that reads and writes the cell `key`.
pub fn create_script(key: u64) -> Script {
    let mut script = Script { statements: vec![Statement::new("UPDATE t")], ..Script::default() };
    (script.write_set.written_keys, script.write_set.used_keys) = (vec![key], vec![key]);
    script
}

/// Creates a recorded `checked` entry.
pub fn create_script_entry(number: u8, script: Script) -> OutboxEntry {
    let reference = WriteRef { id: create_id(number), created_lsn: Some(1), is_supplied: false };
    let mut entry = OutboxEntry::new(reference, Digest([number; 16]), WriteMode::Checked);
    (entry.is_recorded, entry.accesses) = (true, lazypage_core::script::ScriptAccesses::EMPTY);
    entry.set_script(Arc::new(script));
    entry
}

pub fn create_entry(number: u8, key: u64) -> OutboxEntry {
    create_script_entry(number, create_script(key))
}

/// Creates an entry with a parameter of `byte_count` bytes that no other entry has.
pub fn create_photo_entry(number: u8, byte_count: usize) -> OutboxEntry {
    let mut script = create_script(number.into());
    script.statements[0].parameters.push(vec![number; byte_count].into());
    create_script_entry(number, script)
}

pub fn list_ids(state: &ReplicaState) -> Vec<TransactionId> {
    state.iterate_entries().map(OutboxEntry::get_id).collect()
}

pub fn create_commit(lsn: Lsn) -> Outcome {
    Outcome::Committed { snapshot: create_snapshot(lsn).id, rows: Default::default() }
}

/// A clock that only the test advances, and a counter in place of randomness.
#[derive(Default)]
pub struct TestPlatform {
    pub time: Mutex<Duration>,
    counter: AtomicU64,
}

impl Platform for TestPlatform {
    fn get_unix_time_ms(&self) -> u64 {
        0
    }

    fn get_monotonic_time(&self) -> Duration {
        *self.time.lock()
    }

    fn generate_random_bytes(&self) -> [u8; 16] {
        Digest::hash_bytes(&self.counter.fetch_add(1, Ordering::Relaxed).to_le_bytes()).0
    }
}

/// A device whose calls the test answers.
pub struct Driver {
    pub device: Device,
    pub platform: TestPlatform,
    pub access: Option<Access>,
}

impl Driver {
    /// Creates a device at snapshot 1 that has queued `entries`.
    pub fn create(store: &MemoryStore, entries: impl IntoIterator<Item = OutboxEntry>) -> Self {
        let mut state = open_state(store);
        run_sync(&mut state, 1, &[]);
        entries.into_iter().for_each(|entry| state.enqueue_entry(entry).unwrap());
        Self::from_state(state)
    }

    pub fn from_state(state: ReplicaState) -> Self {
        Self { device: Device::new(state), platform: TestPlatform::default(), access: None }
    }

    /// Returns the next call, after any delay that a failure has caused.
    pub fn poll_call(&mut self) -> Option<Call> {
        self.device.poll_call(&self.platform, self.access).or_else(|| {
            *self.platform.time.lock() = self.device.get_resume_time()?;
            self.device.poll_call(&self.platform, self.access)
        })
    }

    pub fn poll_exchange(&mut self) -> (CallId, Exchange) {
        match self.poll_call() {
            Some(Call { id, operation: Operation::Exchange(exchange), .. }) => (id, exchange),
            other => panic!("expected an exchange, found {other:?}"),
        }
    }

    pub fn send_reply(&mut self, id: CallId, frames: impl IntoIterator<Item = Frame>) {
        frames.into_iter().for_each(|frame| self.device.handle_frame(id, frame));
        self.device.handle_call_end(id, Ok(()), &self.platform);
    }

    pub fn fail_call(&mut self, id: CallId, kind: ErrorKind) {
        self.device.handle_call_end(id, Err(Error::new(kind, "a test fault")), &self.platform);
    }

    /// Returns the cancellation of each write in the next exchange, and then fails that exchange.
    pub fn list_next_cancellations(&mut self) -> Vec<Option<ErrorKind>> {
        let (id, exchange) = self.poll_exchange();
        self.fail_call(id, ErrorKind::Io);
        let find_cancellation = |write: &Write| match write.body {
            WriteBody::Cancel(kind) => Some(kind),
            _ => None,
        };
        exchange.writes.iter().map(find_cancellation).collect()
    }
}

pub fn list_write_numbers(exchange: &Exchange) -> Vec<u8> {
    exchange.writes.iter().map(|write| write.reference.id.0[0]).collect()
}
