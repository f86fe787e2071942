//! A thread of its own for the groups of a host.
//!
//! The driver, the log's writer and the connections to peers wake each other in every round. On a
//! runtime with several threads, each of those steps would wake a thread. `journal/decisions/raft-cpu.md` has the measurements.

use std::io;
use std::thread::JoinHandle;

use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

/// A single-threaded runtime for [`crate::HostConfig::runtime`]. Dropping it ends its tasks.
pub struct ConsensusThread {
    runtime: Handle,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl ConsensusThread {
    /// Starts the thread.
    #[allow(clippy::disallowed_methods, reason = "the simulation does not reach it")]
    pub fn start() -> io::Result<Self> {
        let runtime =
            Builder::new_current_thread().enable_all().thread_name("lazypage-wal").build()?;
        let handle = runtime.handle().clone();
        let (stop_sender, stop_receiver) = oneshot::channel();
        let thread = std::thread::Builder::new().name("lazypage-raft".into()).spawn(move || {
            let _ = runtime.block_on(stop_receiver);
            // A write to a disk that hangs must not keep the process from exiting.
            runtime.shutdown_background();
        })?;
        Ok(Self { runtime: handle, running: Some((stop_sender, thread)) })
    }

    /// Returns the handle of the runtime.
    pub fn get_runtime(&self) -> Handle {
        self.runtime.clone()
    }
}

impl Drop for ConsensusThread {
    fn drop(&mut self) {
        if let Some((stop_sender, thread)) = self.running.take() {
            drop(stop_sender);
            let _ = thread.join();
        }
    }
}
