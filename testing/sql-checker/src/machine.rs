//! What an application needs from its device.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use lazypage_client::{DeviceStore, FILE_NAMES, Platform, Transport};
use lazypage_core::Access;

/// The content of a replica's files, by name.
pub type Files = BTreeMap<String, Vec<u8>>;

/// The network, clock and storage of a device, from one start to the next.
pub struct Hardware {
    pub transport: Arc<dyn Transport>,
    pub platform: Arc<dyn Platform>,
    pub store: Arc<dyn DeviceStore>,
    pub token: String,
    /// That of `token`.
    pub access: Access,
}

/// A device that can crash.
pub trait Machine: Send {
    /// Starts the device, with `replacement` instead of the files that it has. The replica of the
    /// previous start has been closed.
    fn start_device(&mut self, replacement: Option<&Files>) -> Hardware;

    /// Makes the device crash soon, possibly inside a call.
    fn schedule_crash(&mut self);

    /// After a crash, the calls in progress still return, but affect neither the servers nor the
    /// files of the next start.
    fn has_crashed(&self) -> bool;

    /// Runs `work` beside the application's thread.
    fn start_thread(&mut self, work: Box<dyn FnOnce() + Send>);

    /// Waits for those threads. The replica is offline, so their calls end at once.
    fn join_threads(&mut self);

    fn sleep(&self, duration: Duration);
}

/// A device with the faults that only a simulation can inject.
pub trait FaultyMachine: Machine {
    /// While `is_full`, a write that needs another block fails. The next start ends that.
    fn set_disk_full(&mut self, is_full: bool);

    /// Returns the device's token, or one that the servers refuse.
    fn get_token(&self, is_valid: bool) -> String;
}

pub(crate) fn copy_files(store: &dyn DeviceStore) -> Files {
    let read_file = |name: &str| {
        let file = store.open_file(name)?;
        let mut content = vec![0; file.get_length()? as usize];
        file.read_at(0, &mut content).map(|()| (name.to_owned(), content))
    };
    FILE_NAMES.into_iter().map(|name| read_file(name).expect("a readable file")).collect()
}
