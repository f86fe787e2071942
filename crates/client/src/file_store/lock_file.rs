//! The lock file of a replica.
//!
//! Invariant: a forked child has no descriptor of it. An `flock` belongs to the open file description,
//! so a child would otherwise keep the replica locked after its parent was killed.

use std::{fs::File, io, path::Path};

use same_file::Handle;

use super::system;

/// Why [`LockFile::acquire`] has not taken the lock.
pub(super) enum LockRefusal {
    Locked,
    /// A deletion has unlinked the file, whose lock then excludes nobody.
    Deleted,
}

/// An exclusive lock until it is dropped, or its process ends.
#[derive(Debug)]
pub(super) struct LockFile {
    /// Absent only while it is dropped.
    file: Option<File>,
    process_id: u32,
}

impl LockFile {
    pub fn acquire(path: &Path) -> io::Result<Result<Self, LockRefusal>> {
        let mut descriptors = registry::lock_descriptors();
        let file = system::open_or_create(path)?;
        if !system::try_lock_file(&file)? {
            return Ok(Err(LockRefusal::Locked));
        }
        if Handle::from_file(file.try_clone()?)? != Handle::from_path(path)? {
            return Ok(Err(LockRefusal::Deleted));
        }
        descriptors.add_file(&file);
        Ok(Ok(Self { file: Some(file), process_id: std::process::id() }))
    }
}

impl Drop for LockFile {
    fn drop(&mut self) {
        let mut descriptors = registry::lock_descriptors();
        let Some(file) = self.file.take() else { return };
        descriptors.remove_file(&file);
        // A child of `posix_spawn` shares the description until its `exec`.
        if std::process::id() == self.process_id {
            let _ = system::unlock_file(&file);
        }
    }
}

#[cfg(unix)]
mod registry {
    use std::{
        cell::Cell,
        collections::BTreeSet,
        fs::File,
        os::fd::{AsRawFd, RawFd},
        sync::{Mutex, MutexGuard, Once, PoisonError},
    };

    /// The descriptors of this process's lock files. No fork happens while it is locked.
    pub struct Descriptors(MutexGuard<'static, BTreeSet<RawFd>>);

    /// The standard mutex is one word, so a child can unlock it without any state of other threads.
    static DESCRIPTORS: Mutex<BTreeSet<RawFd>> = Mutex::new(BTreeSet::new());

    thread_local! {
        static FORK_GUARD: Cell<Option<Descriptors>> = const { Cell::new(None) };
    }

    pub fn lock_descriptors() -> Descriptors {
        static REGISTRATION: Once = Once::new();
        // SAFETY: the handlers are functions of this library, and do not unwind.
        REGISTRATION.call_once(|| unsafe {
            libc::pthread_atfork(Some(prepare_fork), Some(resume_parent), Some(start_child));
        });
        lock_registry()
    }

    fn lock_registry() -> Descriptors {
        Descriptors(DESCRIPTORS.lock().unwrap_or_else(PoisonError::into_inner))
    }

    impl Descriptors {
        pub fn add_file(&mut self, file: &File) {
            self.0.insert(file.as_raw_fd());
        }

        pub fn remove_file(&mut self, file: &File) {
            self.0.remove(&file.as_raw_fd());
        }
    }

    extern "C" fn prepare_fork() {
        let _ = FORK_GUARD.try_with(|guard| guard.set(Some(lock_registry())));
    }

    extern "C" fn resume_parent() {
        let _ = FORK_GUARD.try_with(Cell::take);
    }

    /// Replaces each lock file by `/dev/null`, since the child's `File` will still close its number.
    extern "C" fn start_child() {
        let Ok(Some(descriptors)) = FORK_GUARD.try_with(Cell::take) else { return };
        // SAFETY: these calls are async-signal-safe, and each of `descriptors` is open.
        unsafe {
            let null = libc::open(c"/dev/null".as_ptr(), libc::O_RDONLY | libc::O_CLOEXEC);
            if null < 0 {
                return;
            }
            for &descriptor in descriptors.0.iter() {
                libc::dup2(null, descriptor);
                libc::fcntl(descriptor, libc::F_SETFD, libc::FD_CLOEXEC);
            }
            libc::close(null);
        }
    }
}

/// Windows has no fork.
#[cfg(not(unix))]
mod registry {
    use std::fs::File;

    pub struct Descriptors;

    pub fn lock_descriptors() -> Descriptors {
        Descriptors
    }

    impl Descriptors {
        pub fn add_file(&mut self, _file: &File) {}

        pub fn remove_file(&mut self, _file: &File) {}
    }
}
