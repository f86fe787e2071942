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

use lazypage_core::{Result, bail, error, limits::MAX_MESSAGE_BYTES};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, BufReader},
    net::UnixStream,
    process::{Child, Command},
    runtime::{Handle, RuntimeFlavor},
    time::timeout,
};

use super::{
    WORKER_COMMAND,
    protocol::{WorkerMessage, decode_message},
};

/// A recorded script holds its staged parameters.
const MAX_REPLY_BYTES: usize = 8 * MAX_MESSAGE_BYTES;
const EXIT_TIMEOUT: Duration = Duration::from_secs(5);

/// The limit at which a script has ended its worker.
pub enum ExceededLimit {
    CpuTime,
    /// Rust aborts after a failed allocation or a stack overflow. A repetition would do the same.
    Memory,
}

/// Dropping it kills the process.
pub struct Worker {
    process: Child,
    socket: BufReader<UnixStream>,
}

/// On Linux this is the running executable, even after an upgrade has replaced its file.
fn find_executable() -> std::io::Result<PathBuf> {
    let link = PathBuf::from("/proc/self/exe");
    if link.exists() { Ok(link) } else { std::env::current_exe() }
}

impl Worker {
    pub fn start() -> Result<Self> {
        let start = || {
            let (socket, worker_socket) = std::os::unix::net::UnixStream::pair()?;
            let process = Command::new(find_executable()?)
                .arg0("lazypage")
                .arg(WORKER_COMMAND)
                // The node's environment may hold credentials.
                .env_clear()
                .envs(["TMPDIR", "TZ"].iter().filter_map(|it| Some((it, std::env::var_os(it)?))))
                .stdin(OwnedFd::from(worker_socket))
                .stdout(Stdio::null())
                .kill_on_drop(true)
                .spawn()?;
            socket.set_nonblocking(true)?;
            std::io::Result::Ok(Self {
                process,
                socket: BufReader::new(UnixStream::from_std(socket)?),
            })
        };
        metrics::counter!("lazypage_sql_workers_started_total").increment(1);
        start().map_err(|cause| error!(Unavailable, "cannot start a SQL worker: {cause}"))
    }

    pub fn is_running(&mut self) -> bool {
        matches!(self.process.try_wait(), Ok(None))
    }

    /// Sends the encoded `message`, and returns the reply.
    pub async fn exchange_message(
        &mut self,
        message: Vec<u8>,
    ) -> Result<Result<WorkerMessage, ExceededLimit>> {
        let cause = match self.exchange_bytes(message).await {
            Ok(body) => return decode_message(&body).map(Ok),
            Err(cause) => cause,
        };
        match timeout(EXIT_TIMEOUT, self.process.wait()).await {
            Ok(Ok(status)) if status.signal() == Some(libc::SIGPROF) => {
                Ok(Err(ExceededLimit::CpuTime))
            }
            Ok(Ok(status)) => {
                tracing::warn!(%status, "a SQL worker has ended");
                if matches!(status.signal(), Some(libc::SIGABRT | libc::SIGSEGV)) {
                    return Ok(Err(ExceededLimit::Memory));
                }
                bail!(Unavailable, "the SQL worker has ended with {status}")
            }
            _ => bail!(Unavailable, "the SQL worker does not answer: {cause}"),
        }
    }

    async fn exchange_bytes(&mut self, message: Vec<u8>) -> std::io::Result<Vec<u8>> {
        if Handle::current().runtime_flavor() == RuntimeFlavor::CurrentThread {
            return self.exchange_bytes_blocking(&message);
        }
        self.socket.write_all(&message).await?;
        drop(message);
        let length = self.socket.read_u32_le().await? as usize;
        if length > MAX_REPLY_BYTES {
            return Err(std::io::Error::other(format!("its reply has {length} bytes")));
        }
        let mut body = vec![0; length];
        self.socket.read_exact(&mut body).await?;
        Ok(body)
    }

    /// For the seeded simulation, whose clock must not advance while the process works.
    fn exchange_bytes_blocking(&mut self, message: &[u8]) -> std::io::Result<Vec<u8>> {
        use std::io::{Read, Write};
        let descriptor = self.socket.get_ref().as_fd().try_clone_to_owned()?;
        let mut socket = std::os::unix::net::UnixStream::from(descriptor);
        socket.set_nonblocking(false)?;
        socket.write_all(message)?;
        let mut length = [0; 4];
        socket.read_exact(&mut length)?;
        let mut body = vec![0; u32::from_le_bytes(length) as usize];
        socket.read_exact(&mut body).map(|()| body)
    }
}
