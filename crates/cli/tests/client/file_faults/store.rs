//! A store in memory whose operations fail by their index.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use lazypage_client::{DeviceFile, DeviceStore, MemoryStore, Result};
use lazypage_core::bail;

/// Fails `failure_count` consecutive operations, of any files.
#[derive(Clone, Copy, Debug)]
pub struct FaultPlan {
    /// The first of them concerns a file whose name starts with this.
    pub file_prefix: &'static str,
    /// The number of operations of such files that succeed before it.
    pub first_index: usize,
    pub failure_count: usize,
}

#[derive(Clone, Default)]
pub struct FaultyStore {
    memory: MemoryStore,
    /// The active plan, and the number of operations since its start.
    faults: Arc<Mutex<Option<(FaultPlan, usize)>>>,
}

impl FaultyStore {
    pub fn start_faults(&self, plan: FaultPlan) {
        *self.faults.lock().unwrap() = Some((plan, 0));
    }

    /// Returns whether an operation has failed.
    pub fn stop_faults(&self) -> bool {
        let (plan, operation_count) = self.faults.lock().unwrap().take().unwrap();
        operation_count > plan.first_index
    }

    pub fn copy_files(&self) -> BTreeMap<String, Vec<u8>> {
        self.memory.copy_files()
    }

    fn count_operation(&self, operation: &str, file_name: &str) -> Result<()> {
        let Some((plan, count)) = &mut *self.faults.lock().unwrap() else { return Ok(()) };
        if *count <= plan.first_index && !file_name.starts_with(plan.file_prefix) {
            return Ok(());
        }
        let index = std::mem::replace(count, *count + 1);
        if index.checked_sub(plan.first_index).is_some_and(|it| it < plan.failure_count) {
            println!("{operation} of {file_name} fails");
            bail!(Io, "injected failure of {operation} of {file_name}");
        }
        Ok(())
    }
}

impl DeviceStore for FaultyStore {
    fn open_file(&self, name: &str) -> Result<Box<dyn DeviceFile>> {
        self.count_operation("open", name)?;
        let (store, inner) = (self.clone(), self.memory.open_file(name)?);
        Ok(Box::new(FaultyFile { store, name: name.into(), inner }))
    }
}

struct FaultyFile {
    store: FaultyStore,
    name: String,
    inner: Box<dyn DeviceFile>,
}

impl DeviceFile for FaultyFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.store.count_operation("read", &self.name)?;
        self.inner.read_at(offset, buffer)
    }

    /// A failed write stores the first half of `bytes`.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        let result = self.store.count_operation("write", &self.name);
        let byte_count = if result.is_ok() { bytes.len() } else { bytes.len() / 2 };
        self.inner.write_at(offset, &bytes[..byte_count]).and(result)
    }

    fn get_length(&self) -> Result<u64> {
        self.store.count_operation("stat", &self.name)?;
        self.inner.get_length()
    }

    fn truncate(&self, length: u64) -> Result<()> {
        self.store.count_operation("truncate", &self.name)?;
        self.inner.truncate(length)
    }

    fn sync(&self) -> Result<()> {
        self.store.count_operation("fsync", &self.name)
    }
}
