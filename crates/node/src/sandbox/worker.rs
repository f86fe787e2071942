//! A node's handle of one worker process.

use std::{
    os::{
        fd::{AsFd, OwnedFd},
        unix::process::ExitStatusExt,
    },
    path::PathBuf,
    process::Stdio,
    time::Duration,
};

use futures::FutureExt;
use lazypage_core::{Error, Result, bail, error, limits::MAX_MESSAGE_BYTES};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, BufReader},
    net::UnixStream,
    process::{Child, Command},
    runtime::{Handle, RuntimeFlavor},
    time::timeout,
};

use super::{
    WORKER_COMMAND,
    heap_limit::HEAP_LIMIT_EXIT_CODE,
    protocol::{WorkerMessage, allocate_body, decode_message, read_body},
    stall::wait_for_stall,
};
use crate::race::race_futures;

/// A recorded script holds its staged parameters.
const MAX_REPLY_BYTES: usize = 8 * MAX_MESSAGE_BYTES;
const EXIT_TIMEOUT: Duration = Duration::from_secs(5);

/// The limit at which a script has ended its worker.
pub enum ExceededLimit {
    CpuTime,
    Memory,
    /// The worker has crashed. That is the script's stack overflow only if a new worker crashes too.
    Stack,
}

/// Dropping it kills the process.
pub struct Worker {
    process: Child,
    socket: BufReader<UnixStream>,
    /// A killed process that is blocked in the kernel does not exit.
    is_killed: bool,
}

/// On Linux this is the running executable, even after an upgrade has replaced its file.
fn find_executable() -> std::io::Result<PathBuf> {
    let link = PathBuf::from("/proc/self/exe");
    if link.exists() { Ok(link) } else { std::env::current_exe() }
}

/// Starts a worker with the further `arguments`. Dropping the child kills it.
pub fn start_process(
    arguments: &[&str],
) -> std::io::Result<(Child, std::os::unix::net::UnixStream)> {
    let (socket, worker_socket) = std::os::unix::net::UnixStream::pair()?;
    let process = Command::new(find_executable()?)
        .arg0("lazypage")
        .arg(WORKER_COMMAND)
        .args(arguments)
        // The node's environment may hold credentials.
        .env_clear()
        .envs(["TMPDIR", "TZ"].iter().filter_map(|it| Some((it, std::env::var_os(it)?))))
        .stdin(OwnedFd::from(worker_socket))
        .stdout(Stdio::null())
        .kill_on_drop(true)
        .spawn()?;
    Ok((process, socket))
}

pub fn describe_start_failure(cause: std::io::Error) -> Error {
    error!(Unavailable, "cannot start a SQL worker: {cause}")
}

/// Returns whether this is the seeded simulation, which must not depend on real time.
pub fn is_simulated() -> bool {
    Handle::current().runtime_flavor() == RuntimeFlavor::CurrentThread
}

impl Worker {
    pub fn start() -> Result<Self> {
        let start = || {
            let (process, socket) = start_process(&[])?;
            socket.set_nonblocking(true)?;
            Ok(Self {
                process,
                socket: BufReader::new(UnixStream::from_std(socket)?),
                is_killed: false,
            })
        };
        metrics::counter!("lazypage_sql_workers_started_total").increment(1);
        start().map_err(describe_start_failure)
    }

    pub fn is_running(&mut self) -> bool {
        !self.is_killed && matches!(self.process.try_wait(), Ok(None))
    }

    /// Sends the encoded `message`, and returns the reply. It kills a worker that stalls.
    pub async fn exchange_message(
        &mut self,
        message: Vec<u8>,
    ) -> Result<Result<WorkerMessage, ExceededLimit>> {
        let start_time = std::time::Instant::now();
        let stall = wait_for_stall(self.process.id()).map(|()| None);
        let Some(result) = race_futures(self.exchange_bytes(message).map(Some), stall).await else {
            tracing::warn!(process_id = self.process.id(), "killing a stalled SQL worker");
            self.is_killed = true;
            _ = self.process.start_kill();
            bail!(Unavailable, "the SQL worker is stopped or blocked");
        };
        // The worker computes until it replies, so this is an upper bound of its CPU time.
        crate::cpu_time::add_worker_time(start_time.elapsed());
        let cause = match result {
            Ok(body) => return decode_message(&body).map(Ok),
            Err(cause) => cause,
        };
        match timeout(EXIT_TIMEOUT, self.process.wait()).await {
            Ok(Ok(status)) if status.signal() == Some(libc::SIGPROF) => {
                Ok(Err(ExceededLimit::CpuTime))
            }
            Ok(Ok(status)) => {
                tracing::warn!(%status, "a SQL worker has ended");
                if status.code() == Some(HEAP_LIMIT_EXIT_CODE) {
                    return Ok(Err(ExceededLimit::Memory));
                }
                if matches!(status.signal(), Some(libc::SIGABRT | libc::SIGSEGV)) {
                    return Ok(Err(ExceededLimit::Stack));
                }
                bail!(Unavailable, "the SQL worker has ended with {status}")
            }
            _ => bail!(Unavailable, "the SQL worker does not answer: {cause}"),
        }
    }

    async fn exchange_bytes(&mut self, message: Vec<u8>) -> std::io::Result<Vec<u8>> {
        if is_simulated() {
            return self.exchange_bytes_blocking(&message);
        }
        self.socket.write_all(&message).await?;
        drop(message);
        let mut body = allocate_body(self.socket.read_u32_le().await?, MAX_REPLY_BYTES)?;
        self.socket.read_exact(&mut body).await?;
        Ok(body)
    }

    /// For the seeded simulation, whose clock must not advance while the process works.
    fn exchange_bytes_blocking(&mut self, message: &[u8]) -> std::io::Result<Vec<u8>> {
        use std::io::Write;
        let descriptor = self.socket.get_ref().as_fd().try_clone_to_owned()?;
        let mut socket = std::os::unix::net::UnixStream::from(descriptor);
        socket.set_nonblocking(false)?;
        socket.write_all(message)?;
        read_body(&mut socket, MAX_REPLY_BYTES)
    }
}
