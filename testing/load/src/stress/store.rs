//! A device's files in memory, with the identity that a directory has on a disk.

use lazypage_client::{DeviceFile, DeviceStore, MemoryStore, Result};

/// A restart or a restore in place keeps `instance_id`, and a clone gets another.
#[derive(Clone, Default)]
pub struct InstanceStore {
    pub files: MemoryStore,
    pub instance_id: u64,
}

impl DeviceStore for InstanceStore {
    fn open_file(&self, name: &str) -> Result<Box<dyn DeviceFile>> {
        self.files.open_file(name)
    }

    fn get_instance_id(&self) -> u64 {
        self.instance_id
    }
}
