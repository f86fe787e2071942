//! Huge pages for mapped files and shared memory. See `journal/decisions/huge-pages.md`.

use std::ops::Range;

/// The size of a huge page on x86-64, and on AArch64 with base pages of 4 KiB.
pub const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Asks Linux to back each aligned [`HUGE_PAGE_BYTES`] within the mapped `addresses` with a huge page.
/// That allocates their memory, and changes no content. If the kernel refuses, the small pages stay.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub fn collapse_huge_pages(addresses: Range<usize>) {
    #[cfg(target_os = "linux")]
    for index in addresses.start.div_ceil(HUGE_PAGE_BYTES)..addresses.end / HUGE_PAGE_BYTES {
        /// From Linux 6.1 on. The `libc` crate has it only for glibc.
        const MADV_COLLAPSE: libc::c_int = 25;
        let address = (index * HUGE_PAGE_BYTES) as *mut libc::c_void;
        // SAFETY: neither advice changes the content or the protection of any memory.
        unsafe {
            // The kernel does not collapse a range that has no page.
            libc::madvise(address, 1, libc::MADV_POPULATE_READ);
            libc::madvise(address, HUGE_PAGE_BYTES, MADV_COLLAPSE);
        }
    }
}
