//! Starts, identifies and signals server processes.
//!
//! Invariant: a signal goes only to a process whose pid and start time both match its pid file, so
//! a pid that the kernel has reused is never signalled.

use std::fs::{self, File};
use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::{LazyLock, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use lazypage_transport::keys::write_private_file;

pub(crate) const KILL_TIMEOUT: Duration = Duration::from_secs(120);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// A process that was alive when this value was made.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct ProcessIdentity {
    pub pid: u32,
    start_time: String,
}

impl ProcessIdentity {
    /// Returns `None` if `pid` has exited.
    pub fn from_pid(pid: u32) -> Option<Self> {
        read_start_time(pid).map(|start_time| Self { pid, start_time })
    }

    /// Returns the process that `pid_file` names, if it is still running. One that has been killed
    /// is waited for, so that a restart straight after `kill -9` neither finds it nor its ports.
    pub fn read_pid_file(pid_file: &Path) -> Option<Self> {
        let text = fs::read_to_string(pid_file).ok()?;
        let (pid, start_time) = text.split_once('\n')?;
        let process = Self::from_pid(pid.parse().ok()?).filter(|it| it.start_time == start_time)?;
        if is_exiting(process.pid) {
            process.wait_for_exit(Instant::now() + KILL_TIMEOUT);
        }
        process.is_running().then_some(process)
    }

    pub fn write_pid_file(&self, pid_file: &Path) -> Result<()> {
        Ok(write_private_file(pid_file, &format!("{}\n{}", self.pid, self.start_time))?)
    }

    pub fn is_running(&self) -> bool {
        Self::from_pid(self.pid).as_ref() == Some(self)
    }

    /// Does nothing if the process has exited.
    pub fn send_signal(&self, signal: libc::c_int) -> Result<()> {
        // SAFETY: `kill` has no memory preconditions.
        if self.is_running() && unsafe { libc::kill(self.pid as libc::pid_t, signal) } != 0 {
            let error = io::Error::last_os_error();
            if error.raw_os_error() != Some(libc::ESRCH) {
                bail!("cannot send signal {signal} to pid {}: {error}", self.pid);
            }
        }
        Ok(())
    }

    /// Returns whether the process exited, and so released its ports and locks, before `deadline`.
    pub fn wait_for_exit(&self, deadline: Instant) -> bool {
        while self.is_running() {
            if Instant::now() >= deadline {
                return false;
            }
            std::thread::sleep(EXIT_POLL_INTERVAL);
        }
        true
    }
}

/// Starts `command` in its own session with its output appended to `log_file`, and returns its
/// pid. Unless `is_detached`, Linux kills it when this process dies.
pub(crate) fn spawn_server(
    mut command: Command,
    log_file: &Path,
    is_detached: bool,
) -> Result<u32> {
    let log = File::options()
        .create(true)
        .append(true)
        .open(log_file)
        .with_context(|| format!("cannot open {}", log_file.display()))?;
    command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
    let parent_pid = std::process::id();
    // SAFETY: the closure makes only async-signal-safe system calls.
    unsafe {
        command.pre_exec(move || {
            libc::setsid();
            if is_detached { Ok(()) } else { request_kill_on_parent_death(parent_pid) }
        });
    }
    let program = Path::new(command.get_program()).to_owned();
    let (reply_sender, reply_receiver) = mpsc::sync_channel(1);
    SPAWNER.send((command, reply_sender)).ok().context("the spawner thread has exited")?;
    let mut child =
        reply_receiver.recv()?.with_context(|| format!("cannot start {}", program.display()))?;
    let pid = child.id();
    std::thread::Builder::new().name(format!("reap-{pid}")).spawn(move || child.wait())?;
    Ok(pid)
}

type SpawnRequest = (Command, mpsc::SyncSender<io::Result<Child>>);

/// The parent-death signal fires when the spawning thread exits, so all servers are spawned by one
/// thread that lives as long as the process.
static SPAWNER: LazyLock<mpsc::SyncSender<SpawnRequest>> = LazyLock::new(|| {
    let (sender, receiver) = mpsc::sync_channel::<SpawnRequest>(0);
    std::thread::spawn(move || {
        for (mut command, reply_sender) in receiver {
            let _ = reply_sender.send(command.spawn());
        }
    });
    sender
});

#[cfg(target_os = "linux")]
fn request_kill_on_parent_death(parent_pid: u32) -> io::Result<()> {
    // SAFETY: this `prctl` option takes one integer argument.
    if unsafe { libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL) } != 0 {
        return Err(io::Error::last_os_error());
    }
    if std::os::unix::process::parent_id() != parent_pid {
        return Err(io::ErrorKind::NotFound.into());
    }
    Ok(())
}

#[cfg(not(target_os = "linux"))]
fn request_kill_on_parent_death(_parent_pid: u32) -> io::Result<()> {
    Ok(())
}

/// Whether SIGKILL is pending, which it is until the process is gone. Always false without `/proc`.
fn is_exiting(pid: u32) -> bool {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    let mask = status.lines().find_map(|line| line.strip_prefix("ShdPnd:"));
    let mask = mask.and_then(|digits| u64::from_str_radix(digits.trim(), 16).ok());
    mask.is_some_and(|mask| mask & 1 << (libc::SIGKILL - 1) != 0)
}

#[cfg(target_os = "linux")]
fn read_start_time(pid: u32) -> Option<String> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // Fields 3, 20 and 22 of proc_pid_stat(5). Field 2, the command name, may contain spaces.
    let fields: Vec<&str> = stat.rsplit_once(") ")?.1.split(' ').collect();
    let (state, thread_count, start_ticks) = (*fields.first()?, *fields.get(17)?, fields.get(19)?);
    // The main thread is a zombie before the other threads have closed the process's files.
    if matches!(state, "Z" | "X") && matches!(thread_count, "0" | "1") {
        return None;
    }
    let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    Some(format!("{} {start_ticks}", boot_id.trim()))
}

#[cfg(not(target_os = "linux"))]
fn read_start_time(pid: u32) -> Option<String> {
    let mut command = Command::new("ps");
    command.args(["-o", "state=,lstart=", "-p", &pid.to_string()]);
    let output = String::from_utf8(command.env("LC_ALL", "C").output().ok()?.stdout).ok()?;
    let (state, start_time) = output.trim().split_once(' ')?;
    (!state.starts_with('Z')).then(|| start_time.trim().to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn identifies_a_process_by_pid_and_start_time() {
        let directory = tempfile::tempdir().unwrap();
        let pid_file = directory.path().join("sleep.pid");
        let log_file = directory.path().join("sleep.log");
        let mut command = Command::new("sleep");
        command.arg("600");
        // The server must outlive the thread that asked for it.
        let spawning_thread = std::thread::spawn(move || spawn_server(command, &log_file, false));
        let pid = spawning_thread.join().unwrap().unwrap();
        let process = ProcessIdentity::from_pid(pid).unwrap();

        let previous_owner = ProcessIdentity { pid, start_time: "earlier".into() };
        previous_owner.write_pid_file(&pid_file).unwrap();
        assert_eq!(ProcessIdentity::read_pid_file(&pid_file), None);
        previous_owner.send_signal(libc::SIGKILL).unwrap();
        assert!(!process.wait_for_exit(Instant::now() + Duration::from_millis(50)));

        process.write_pid_file(&pid_file).unwrap();
        assert_eq!(ProcessIdentity::read_pid_file(&pid_file).as_ref(), Some(&process));
        process.send_signal(libc::SIGKILL).unwrap();
        #[cfg(not(target_os = "linux"))]
        assert!(process.wait_for_exit(Instant::now() + KILL_TIMEOUT));
        assert_eq!(ProcessIdentity::read_pid_file(&pid_file), None);
    }
}
