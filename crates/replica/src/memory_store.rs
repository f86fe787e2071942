//! A replica's files in memory.

use std::{collections::BTreeMap, sync::Arc};

use lazypage_core::{Result, bail, locks::Mutex};

use crate::store::{DeviceFile, DeviceStore};

/// A store that is lost with the process, for tests and simulations.
///
/// Clones share the same files. The caller must not open two replicas on them at once.
#[derive(Clone, Default)]
pub struct MemoryStore(Arc<Mutex<MemoryFiles>>);

#[derive(Default)]
struct MemoryFiles {
    files: BTreeMap<String, Vec<u8>>,
    is_full: bool,
}

impl MemoryStore {
    /// Creates a store with the content that [`Self::copy_files`] returned.
    pub fn from_files(files: BTreeMap<String, Vec<u8>>) -> Self {
        Self(Arc::new(Mutex::new(MemoryFiles { files, is_full: false })))
    }

    /// Returns the content of every file, as a backup would.
    pub fn copy_files(&self) -> BTreeMap<String, Vec<u8>> {
        self.0.lock().files.clone()
    }

    /// While `is_full`, every write stores half of its bytes and fails.
    pub fn set_full(&self, is_full: bool) {
        self.0.lock().is_full = is_full;
    }
}

impl DeviceStore for MemoryStore {
    fn open_file(&self, name: &str) -> Result<Box<dyn DeviceFile>> {
        Ok(Box::new(MemoryFile { store: self.clone(), name: name.to_owned() }))
    }
}

struct MemoryFile {
    store: MemoryStore,
    name: String,
}

impl DeviceFile for MemoryFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        let store = self.store.0.lock();
        let content = store.files.get(&self.name).map_or(&[][..], Vec::as_slice);
        let Some(bytes) = content.get(offset as usize..offset as usize + buffer.len()) else {
            bail!(Io, "file {} has no {} bytes at offset {offset}", self.name, buffer.len());
        };
        buffer.copy_from_slice(bytes);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        let mut store = self.store.0.lock();
        let is_full = store.is_full;
        let bytes = if is_full { &bytes[..bytes.len() / 2] } else { bytes };
        let content = store.files.entry(self.name.clone()).or_default();
        let end = offset as usize + bytes.len();
        if end > content.capacity() {
            // Doubling would waste a third of the memory of a simulated fleet.
            content.reserve_exact(end + end / 8 - content.len());
        }
        content.resize(content.len().max(end), 0);
        content[offset as usize..end].copy_from_slice(bytes);
        if is_full {
            bail!(Io, "no space left for file {}", self.name);
        }
        Ok(())
    }

    fn get_length(&self) -> Result<u64> {
        Ok(self.store.0.lock().files.get(&self.name).map_or(0, Vec::len) as u64)
    }

    fn truncate(&self, length: u64) -> Result<()> {
        if let Some(content) = self.store.0.lock().files.get_mut(&self.name) {
            content.truncate(length as usize);
            content.shrink_to_fit();
        }
        Ok(())
    }

    fn sync(&self) -> Result<()> {
        Ok(())
    }
}
