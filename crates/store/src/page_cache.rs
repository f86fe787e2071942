//! Reads that only the kernel's page cache may answer. They fail instead of waiting for the disk,
//! and always fail on systems other than Linux.

pub(crate) use platform::{disable_read_ahead, is_known_absent, open_cached, read_cached};

#[cfg(target_os = "linux")]
mod platform {
    use std::fs::File;
    use std::io::{self, IoSliceMut};
    use std::ops::Range;
    use std::os::fd::AsRawFd;
    use std::path::Path;

    use rustix::fs::{Advice, CWD, Mode, OFlags, ResolveFlags, fadvise, openat2};
    use rustix::io::{ReadWriteFlags, preadv2};

    pub fn open_cached(path: &Path) -> io::Result<File> {
        let flags = OFlags::RDONLY | OFlags::CLOEXEC;
        Ok(openat2(CWD, path, flags, Mode::empty(), ResolveFlags::CACHED)?.into())
    }

    /// Otherwise the kernel reads up to several MiB around a random read (journal/decisions/cold-start.md).
    pub fn disable_read_ahead(file: &File) {
        _ = fadvise(file, 0, None, Advice::Random);
    }

    /// Returns whether the page cache lacks a part of `range`. Unlike a read, it starts no disk I/O.
    /// It returns false before Linux 6.5, and for a file that this user neither owns nor may write.
    pub fn is_known_absent(file: &File, range: &Range<u64>) -> bool {
        const SYS_CACHESTAT: libc::c_long = 451;
        let (request, mut counts) = ([range.start, range.end - range.start], [0_u64; 5]);
        // SAFETY: the arrays have the layouts of `struct cachestat_range` and `struct cachestat`.
        let code = unsafe {
            libc::syscall(SYS_CACHESTAT, file.as_raw_fd(), request.as_ptr(), counts.as_mut_ptr(), 0)
        };
        let page_bytes = rustix::param::page_size() as u64;
        code == 0 && counts[0] < range.end.div_ceil(page_bytes) - range.start / page_bytes
    }

    pub fn read_cached(file: &File, range: Range<u64>) -> io::Result<Vec<u8>> {
        let mut buffer = vec![0; (range.end - range.start) as usize];
        let slices = &mut [IoSliceMut::new(&mut buffer)];
        let byte_count = preadv2(file, slices, range.start, ReadWriteFlags::NOWAIT)?;
        if byte_count < buffer.len() { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(buffer) }
    }
}

#[cfg(not(target_os = "linux"))]
mod platform {
    use std::fs::File;
    use std::io;
    use std::ops::Range;
    use std::path::Path;

    pub fn open_cached(_: &Path) -> io::Result<File> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn disable_read_ahead(_: &File) {}

    pub fn is_known_absent(_: &File, _: &Range<u64>) -> bool {
        false
    }

    pub fn read_cached(_: &File, _: Range<u64>) -> io::Result<Vec<u8>> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
