//! Reads that only the kernel's page cache may answer. They fail instead of waiting for the disk,
//! and always fail on systems other than Linux.

pub(crate) use platform::{disable_read_ahead, open_cached, read_cached};

#[cfg(target_os = "linux")]
mod platform {
    use std::fs::File;
    use std::io::{self, IoSliceMut};
    use std::ops::Range;
    use std::path::Path;

    use rustix::fs::{Advice, CWD, Mode, OFlags, ResolveFlags, fadvise, openat2};
    use rustix::io::{ReadWriteFlags, preadv2};

    pub fn open_cached(path: &Path) -> io::Result<File> {
        let flags = OFlags::RDONLY | OFlags::CLOEXEC;
        Ok(openat2(CWD, path, flags, Mode::empty(), ResolveFlags::CACHED)?.into())
    }

    /// Otherwise the kernel reads up to several MiB around a random read (journal/cold-start.md).
    pub fn disable_read_ahead(file: &File) {
        _ = fadvise(file, 0, None, Advice::Random);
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

    pub fn read_cached(_: &File, _: Range<u64>) -> io::Result<Vec<u8>> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
