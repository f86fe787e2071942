//! Keeps the descriptors of a database file on a thread with a descriptor table of its own.
//!
//! On Linux a POSIX lock belongs to a descriptor table, so a close on that thread releases none of the
//! application's. Other systems, and Linux before 5.9, rely on [`super::descriptor`].

#[cfg(unix)]
use std::cell::Cell;
use std::io;
use std::path::Path;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::JoinHandle;
use std::time::Duration;

use super::{SourceError, SqliteFile};

#[cfg(unix)]
thread_local! {
    pub(super) static HAS_OWN_DESCRIPTOR_TABLE: Cell<bool> = const { Cell::new(false) };
}

/// Returns whether this thread now has its own table, with only the standard streams.
#[cfg(target_os = "linux")]
fn unshare_descriptor_table() -> bool {
    // SAFETY: `signals` is initialized before it is read. Only this thread's mask and table change,
    // and it owns no descriptor yet.
    unsafe {
        // A signal handler would not find its descriptors here.
        let mut signals = std::mem::MaybeUninit::uninit();
        libc::sigfillset(signals.as_mut_ptr());
        libc::pthread_sigmask(libc::SIG_BLOCK, signals.as_ptr(), std::ptr::null_mut());
        libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_UNSHARE) == 0
    }
}

/// No descriptor may pass into or out of `operation`.
pub(super) fn spawn_isolated<T: Send + 'static>(
    operation: impl FnOnce() -> T + Send + 'static,
) -> io::Result<JoinHandle<T>> {
    std::thread::Builder::new().name("lazypage-file".into()).spawn(|| {
        #[cfg(target_os = "linux")]
        HAS_OWN_DESCRIPTOR_TABLE.set(unshare_descriptor_table());
        operation()
    })
}

type Operation = Box<dyn FnOnce(&SqliteFile) + Send>;

/// A [`SqliteFile`] on its own thread. Dropping it waits until the file is closed.
pub struct IsolatedFile {
    pub page_size: u32,
    pub page_count: u32,
    /// It is dropped before `_thread`, which ends that thread.
    operations: SyncSender<Operation>,
    _thread: JoinGuard,
}

struct JoinGuard(Option<JoinHandle<()>>);

impl Drop for JoinGuard {
    fn drop(&mut self) {
        self.0.take().map(JoinHandle::join);
    }
}

fn create_panic_error<E>(_cause: E) -> io::Error {
    io::Error::other("the thread that reads it has panicked")
}

impl IsolatedFile {
    /// See [`SqliteFile::open`].
    pub fn open(path: &Path, lock_timeout: Duration) -> Result<Self, SourceError> {
        let (path, (result_sender, result)) = (path.to_owned(), sync_channel(1));
        let (operations, receiver) = sync_channel::<Operation>(0);
        let thread = spawn_isolated(move || match SqliteFile::open(&path, lock_timeout) {
            Ok(file) => {
                _ = result_sender.send(Ok((file.get_page_size(), file.get_page_count())));
                receiver.iter().for_each(|operation| operation(&file));
            }
            Err(error) => _ = result_sender.send(Err(error)),
        });
        let thread = JoinGuard(Some(thread?));
        let (page_size, page_count) = result.recv().map_err(create_panic_error)??;
        Ok(Self { page_size, page_count, operations, _thread: thread })
    }

    /// Runs `operation` on the file's thread.
    pub fn run_operation<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&SqliteFile) -> Result<T, SourceError> + Send + 'static,
    ) -> Result<T, SourceError> {
        let (result_sender, result) = sync_channel(1);
        _ = self.operations.send(Box::new(move |file| _ = result_sender.send(operation(file))));
        result.recv().map_err(create_panic_error)?
    }
}
