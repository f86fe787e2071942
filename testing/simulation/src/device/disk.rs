//! A device's files. A power loss keeps, drops or tears each write that has not been synced.

use std::collections::BTreeMap;
use std::sync::Arc;

use lazypage_client::{DeviceFile, DeviceStore, Result};
use lazypage_core::error;
use lazypage_sql_checker::Files;
use parking_lot::Mutex;
use rand::{random_bool, random_range};

use super::Power;

#[derive(Clone)]
enum Change {
    Write(usize, Vec<u8>),
    Truncate(usize),
}

impl Change {
    fn apply_to(&self, content: &mut Vec<u8>) {
        match self {
            Self::Write(offset, bytes) => {
                content.resize(content.len().max(offset + bytes.len()), 0);
                content[*offset..][..bytes.len()].copy_from_slice(bytes);
            }
            Self::Truncate(length) => content.truncate(*length),
        }
    }
}

#[derive(Default)]
struct FileState {
    /// What reads return. After a crash, only the calls in progress see its further changes.
    current: Vec<u8>,
    durable: Vec<u8>,
    unsynced_changes: Vec<Change>,
}

impl FileState {
    fn restart_file(&self, is_power_loss: bool) -> Self {
        let (mut durable, mut unsynced_changes) =
            (self.durable.clone(), self.unsynced_changes.clone());
        for mut change in unsynced_changes.extract_if(.., |_| is_power_loss) {
            if let (Change::Write(_, bytes), true) = (&mut change, random_bool(0.2)) {
                bytes.truncate(random_range(0..=bytes.len()));
            }
            if random_bool(0.5) {
                change.apply_to(&mut durable);
            }
        }
        let mut current = durable.clone();
        unsynced_changes.iter().for_each(|change| change.apply_to(&mut current));
        Self { current, durable, unsynced_changes }
    }
}

#[derive(Clone)]
pub struct Disk {
    power: Arc<Power>,
    instance_id: u64,
    files: Arc<Mutex<BTreeMap<String, FileState>>>,
}

impl Disk {
    pub fn new(power: Arc<Power>, instance_id: u64, files: Files) -> Self {
        let create_state = |(name, durable): (String, Vec<u8>)| {
            (name, FileState { current: durable.clone(), durable, unsynced_changes: Vec::new() })
        };
        Self {
            power,
            instance_id,
            files: Arc::new(Mutex::new(files.into_iter().map(create_state).collect())),
        }
    }

    /// Returns the disk after a power loss, or after a kill, which leaves unsynced writes unsynced.
    pub fn restart_disk(&self, power: Arc<Power>) -> Self {
        let (is_power_loss, files) = (random_bool(0.7), self.files.lock());
        let files =
            files.iter().map(|(name, file)| (name.clone(), file.restart_file(is_power_loss)));
        Self { power, instance_id: self.instance_id, files: Arc::new(Mutex::new(files.collect())) }
    }
}

impl DeviceStore for Disk {
    fn open_file(&self, name: &str) -> Result<Box<dyn DeviceFile>> {
        Ok(Box::new(File { disk: self.clone(), name: name.into() }))
    }

    fn get_instance_id(&self) -> u64 {
        self.instance_id
    }
}

struct File {
    disk: Disk,
    name: String,
}

impl File {
    fn access_state<T>(&self, access: impl FnOnce(&mut FileState) -> T) -> T {
        access(self.disk.files.lock().entry(self.name.clone()).or_default())
    }

    fn apply_change(&self, change: Change) -> Result<()> {
        self.access_state(|state| {
            change.apply_to(&mut state.current);
            state.unsynced_changes.extend(self.disk.power.take_step().then_some(change));
        });
        Ok(())
    }
}

impl DeviceFile for File {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        let range = offset as usize..offset as usize + buffer.len();
        self.access_state(|state| {
            state.current.get(range).map(|bytes| buffer.copy_from_slice(bytes))
        })
        .ok_or_else(|| error!(Io, "file {} is too short for offset {offset}", self.name))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        if let Some(block_bytes) = *self.disk.power.full_disk_block_bytes.lock()
            && offset + bytes.len() as u64 > self.get_length()?.next_multiple_of(block_bytes)
        {
            return Err(error!(Io, "file {}: the disk is full", self.name));
        }
        self.apply_change(Change::Write(offset as usize, bytes.to_vec()))
    }

    fn get_length(&self) -> Result<u64> {
        Ok(self.access_state(|state| state.current.len() as u64))
    }

    fn truncate(&self, length: u64) -> Result<()> {
        self.apply_change(Change::Truncate(length as usize))
    }

    fn sync(&self) -> Result<()> {
        if self.disk.power.take_step() {
            self.access_state(|FileState { durable, unsynced_changes, .. }| {
                unsynced_changes.drain(..).for_each(|change| change.apply_to(durable));
            });
        }
        Ok(())
    }
}
