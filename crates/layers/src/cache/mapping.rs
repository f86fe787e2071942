//! Memory that its creator can write, and that other processes can map only for reading.

use std::ffi::c_void;
use std::io::Result;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::ptr::null_mut;

use rustix::mm::{MapFlags, MprotectFlags, ProtFlags, mmap, mmap_anonymous, mprotect, munmap};

use crate::HUGE_PAGE_BYTES;

/// Initially zeros. Only the parts that have been accessed take memory.
pub(super) struct Mapping {
    pub address: *mut u8,
    pub length: usize,
    descriptor: Option<OwnedFd>,
    /// The start of an inaccessible range around `address`, which is [`HUGE_PAGE_BYTES`] longer.
    reserved_address: *mut c_void,
}

// SAFETY: the mapping belongs to no thread. Users of `address` synchronize their accesses.
unsafe impl Send for Mapping {}
// SAFETY: as above.
unsafe impl Sync for Mapping {}

impl Mapping {
    /// Creates writable memory. It has no descriptor if the system cannot seal one against writes.
    pub fn create(length: usize) -> Result<Self> {
        #[cfg(target_os = "linux")]
        match Self::create_sealed(length) {
            Ok(mapping) => return Ok(mapping),
            Err(error) => tracing::warn!(%error, "SQL workers cannot share the page cache"),
        }
        let mapping = Self::reserve_addresses(length)?;
        let protection = MprotectFlags::READ | MprotectFlags::WRITE;
        // SAFETY: `mapping` owns the range.
        unsafe { mprotect(mapping.address.cast(), length, protection)? };
        Ok(mapping)
    }

    /// Returns an inaccessible mapping whose `address` is aligned for huge pages.
    fn reserve_addresses(length: usize) -> Result<Self> {
        let (reserved_bytes, protection) = (length + HUGE_PAGE_BYTES, ProtFlags::empty());
        // SAFETY: the kernel chooses an unused address.
        let reserved_address =
            unsafe { mmap_anonymous(null_mut(), reserved_bytes, protection, MapFlags::PRIVATE)? };
        let address = reserved_address.map_addr(|start| start.next_multiple_of(HUGE_PAGE_BYTES));
        Ok(Self { address: address.cast(), length, descriptor: None, reserved_address })
    }

    #[cfg(target_os = "linux")]
    fn create_sealed(length: usize) -> Result<Self> {
        use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, ftruncate, memfd_create};
        use rustix::process::{Resource, getrlimit};

        // A larger file would end the process with SIGXFSZ.
        if getrlimit(Resource::Fsize).current.is_some_and(|limit| limit < length as u64) {
            return Err(std::io::Error::other(format!("RLIMIT_FSIZE is below {length} bytes")));
        }
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let descriptor = memfd_create("lazypage-pages", flags)?;
        ftruncate(&descriptor, length as u64)?;
        let mut mapping = Self::map_file(descriptor.as_fd(), ProtFlags::READ | ProtFlags::WRITE)?;
        let seals = SealFlags::FUTURE_WRITE | SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL;
        fcntl_add_seals(&descriptor, seals)?;
        mapping.descriptor = Some(descriptor);
        Ok(mapping)
    }

    pub fn open_read_only(descriptor: BorrowedFd<'_>) -> Result<Self> {
        Self::map_file(descriptor, ProtFlags::READ)
    }

    fn map_file(descriptor: BorrowedFd<'_>, protection: ProtFlags) -> Result<Self> {
        let length = rustix::fs::fstat(descriptor)?.st_size as usize;
        let (mapping, flags) =
            (Self::reserve_addresses(length)?, MapFlags::SHARED | MapFlags::FIXED);
        // SAFETY: `mapping` owns the range, and nothing refers to it.
        let address =
            unsafe { mmap(mapping.address.cast(), length, protection, flags, descriptor, 0)? };
        // A core dump would allocate all of the memory, and store the pages of every volume.
        // SAFETY: the range is mapped, and the advice does not change its content.
        #[cfg(target_os = "linux")]
        let _ = unsafe { rustix::mm::madvise(address, length, rustix::mm::Advice::LinuxDontDump) };
        Ok(mapping)
    }

    pub fn get_descriptor(&self) -> Option<BorrowedFd<'_>> {
        self.descriptor.as_ref().map(OwnedFd::as_fd)
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: the range is mapped, and every reference into it borrows `self`.
        _ = unsafe { munmap(self.reserved_address, self.length + HUGE_PAGE_BYTES) };
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use rustix::io::Errno;

    use super::*;

    #[test]
    fn descriptor_permits_no_write() {
        let mapping = Mapping::create(4096).unwrap();
        let descriptor = mapping.get_descriptor().unwrap();
        assert_eq!(rustix::io::write(descriptor, &[1]), Err(Errno::PERM));
        assert_eq!(rustix::fs::ftruncate(descriptor, 0), Err(Errno::PERM));
        assert!(Mapping::map_file(descriptor, ProtFlags::WRITE).is_err());
        let reader = Mapping::open_read_only(descriptor).unwrap();
        // SAFETY: the range is mapped, and nothing accesses it.
        assert!(unsafe { mprotect(reader.address.cast(), 4096, MprotectFlags::WRITE) }.is_err());
    }
}
