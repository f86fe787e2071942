//! A node's handle of one inline worker process.

use std::{
    collections::VecDeque,
    io::{BufReader, Write},
    os::{fd::BorrowedFd, unix::process::ExitStatusExt},
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use lazypage_core::Result;
use tokio::process::Child;

use super::{
    pipes::NodePipes,
    protocol::{READ_BUFFER_BYTES, WorkerMessage, read_message},
    worker::{describe_start_failure, is_simulated, start_process},
    worker_process::INLINE_ARGUMENT,
};

/// The CPU limit does not end a worker that is stopped, or gets no processor.
const PIPE_TIMEOUT: Duration = Duration::from_secs(2);
/// A worker keeps this many connections with their page caches.
const MAX_KEPT_CONNECTION_COUNT: usize = 16;
const MAX_REPLY_BYTES: usize = 8 << 20;

/// Names a worker's connection as one run has left it. The worker may keep it until this is dropped.
pub type ConnectionId = Arc<u64>;

/// Dropping it kills the process.
pub struct InlineWorker {
    process: Child,
    pipes: BufReader<NodePipes>,
    /// The only processor that it may run on.
    processor: Option<usize>,
    /// Newest first.
    kept_connections: VecDeque<Weak<u64>>,
    /// Whether its heap was large after its last job.
    pub has_many_catalogs: bool,
    /// Until then, it waits for the next write of a sequencer, whose page cache it has.
    pub reservation_end: Option<Instant>,
}

impl InlineWorker {
    fn new(process: Child, pipes: NodePipes) -> Self {
        let pipes = BufReader::with_capacity(READ_BUFFER_BYTES, pipes);
        let (processor, kept_connections, has_many_catalogs) = Default::default();
        Self {
            process,
            pipes,
            processor,
            kept_connections,
            has_many_catalogs,
            reservation_end: None,
        }
    }

    pub fn start(shared_memory: Option<BorrowedFd<'_>>) -> Result<Self> {
        let start = || {
            let (process, socket) = start_process(&[INLINE_ARGUMENT])?;
            let timeout = (!is_simulated()).then_some(PIPE_TIMEOUT);
            Ok(Self::new(process, NodePipes::connect(&socket, shared_memory, timeout)?))
        };
        metrics::counter!("lazypage_inline_workers_started_total").increment(1);
        start().map_err(describe_start_failure)
    }

    pub fn is_running(&mut self) -> bool {
        matches!(self.process.try_wait(), Ok(None))
    }

    pub fn has_connection(&self, id: &ConnectionId) -> bool {
        self.kept_connections.iter().any(|kept_id| kept_id.as_ptr() == Arc::as_ptr(id))
    }

    /// Returns the connections that the worker is to keep beside that of its next job.
    pub fn list_kept_connections(&mut self) -> Vec<u64> {
        self.kept_connections.retain(|id| id.strong_count() > 0);
        self.kept_connections.truncate(MAX_KEPT_CONNECTION_COUNT - 1);
        self.kept_connections.iter().filter_map(|id| Some(*id.upgrade()?)).collect()
    }

    /// Returns the id for the connection of the next job.
    pub fn create_connection_id(&mut self) -> ConnectionId {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let id = Arc::new(NEXT_ID.fetch_add(1, Relaxed));
        self.kept_connections.push_front(Arc::downgrade(&id));
        id
    }

    /// Makes the worker run on the processor that the calling thread is about to leave idle. Waking
    /// another processor instead costs several times the CPU time of the whole round trip.
    #[cfg(target_os = "linux")]
    fn move_to_current_processor(&mut self) {
        use rustix::{
            process::Pid,
            thread::{CpuSet, sched_getcpu, sched_setaffinity},
        };

        let processor = sched_getcpu();
        if self.processor.replace(processor) != Some(processor)
            && processor < CpuSet::MAX_CPU
            && let Some(pid) = self.process.id().and_then(|id| Pid::from_raw(id as i32))
        {
            let mut processors = CpuSet::new();
            processors.set(processor);
            // The worker still runs if this is not permitted.
            _ = sched_setaffinity(Some(pid), &processors);
        }
    }

    /// Sends the encoded `message`, and blocks until the reply. `message` is empty while the worker
    /// has the turn. After `None`, the worker must be dropped.
    pub fn exchange_message(&mut self, message: &[u8]) -> Option<WorkerMessage> {
        #[cfg(target_os = "linux")]
        if !message.is_empty() {
            self.move_to_current_processor();
        }
        self.pipes.get_mut().write_all(message).ok()?;
        read_message(&mut self.pipes, MAX_REPLY_BYTES).ok()
    }

    /// After a failed exchange, returns whether a signal that no script can cause has ended the process.
    pub fn was_killed(&mut self) -> bool {
        if !self.pipes.get_ref().is_closed() {
            return false;
        }
        // The kernel closes the pipes just before it reports the exit.
        for _ in 0..PIPE_TIMEOUT.as_millis() {
            match self.process.try_wait() {
                Ok(Some(status)) => {
                    return matches!(status.signal(), Some(libc::SIGKILL | libc::SIGTERM));
                }
                Ok(None) => std::thread::sleep(Duration::from_millis(1)),
                Err(_) => break,
            }
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use std::os::{fd::OwnedFd, unix::net::UnixStream};

    use super::*;

    #[tokio::test]
    async fn kill_is_distinguished_from_the_signals_of_a_script() {
        for (signal, expected) in [("KILL", true), ("PROF", false)] {
            let (socket, worker_socket) = UnixStream::pair().unwrap();
            let pipes = NodePipes::connect(&socket, None, None).unwrap();
            let process = tokio::process::Command::new("sh")
                .args(["-c", &format!("kill -{signal} $$")])
                .stdin(OwnedFd::from(worker_socket))
                .spawn()
                .unwrap();
            let mut worker = InlineWorker::new(process, pipes);
            assert!(worker.exchange_message(&[0]).is_none());
            assert_eq!(worker.was_killed(), expected, "{signal}");
        }
    }
}
