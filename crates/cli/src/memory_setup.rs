//! Chooses the page size of a long-running process, and when its free memory returns to the kernel.
//!
//! See `journal/decisions/huge-pages.md` and `journal/decisions/node-memory.md`.

use lazypage_layers::HUGE_PAGE_BYTES;
use libmimalloc_sys::{mi_option_set, mi_option_t};

/// `mi_option_purge_delay` of mimalloc.h, which the bindings do not name.
const PURGE_DELAY_OPTION: mi_option_t = 15;
/// `mi_option_minimal_purge_size`, in KiB.
const MIN_PURGE_SIZE_OPTION: mi_option_t = 44;
/// Memory that a flush frees is used again before it is returned to the kernel.
const PURGE_DELAY_MS: libc::c_long = 10_000;

#[derive(Clone, Copy)]
pub enum MemoryPages {
    /// For a process that streams data. Its resident memory stays near the size of its heap.
    Small,
    /// For a node, whose requests would miss the TLB in most functions and on most objects.
    Huge,
}

/// Call it before any other thread is started.
pub fn configure_server_memory(pages: MemoryPages) {
    // SAFETY: this takes only integers, and no other thread reads the option.
    unsafe { mi_option_set(PURGE_DELAY_OPTION, PURGE_DELAY_MS) };
    match pages {
        MemoryPages::Small => disable_huge_pages(),
        MemoryPages::Huge => use_huge_pages(),
    }
}

fn disable_huge_pages() {
    // SAFETY: this takes only integers.
    #[cfg(target_os = "linux")]
    unsafe {
        libc::prctl(libc::PR_SET_THP_DISABLE, 1usize, 0usize, 0usize, 0usize)
    };
}

/// mimalloc requests huge pages. If it returned a part of one, the kernel would fill that part again.
pub fn purge_whole_huge_pages() {
    // SAFETY: this takes only integers. A thread that reads the option meanwhile may use either value.
    unsafe { mi_option_set(MIN_PURGE_SIZE_OPTION, (HUGE_PAGE_BYTES >> 10) as libc::c_long) };
}

/// Runs `purge` while mimalloc also returns parts of huge pages.
#[cfg(target_os = "linux")]
pub fn purge_partial_huge_pages(purge: impl FnOnce()) {
    // SAFETY: this takes only integers. A thread that reads the option meanwhile may use either value.
    unsafe { mi_option_set(MIN_PURGE_SIZE_OPTION, 0) };
    purge();
    purge_whole_huge_pages();
}

fn use_huge_pages() {
    purge_whole_huge_pages();
    // SAFETY: the callback has the expected signature, and ignores its last argument.
    #[cfg(target_os = "linux")]
    unsafe {
        libc::dl_iterate_phdr(Some(collapse_read_only_segments), std::ptr::null_mut())
    };
}

/// Maps the code and constants of the first object, which is the executable, with huge pages. Those
/// are in the kernel's page cache, so a node and its workers share them.
#[cfg(target_os = "linux")]
unsafe extern "C" fn collapse_read_only_segments(
    object: *mut libc::dl_phdr_info,
    _: usize,
    _: *mut libc::c_void,
) -> libc::c_int {
    // SAFETY: `dl_iterate_phdr` passes a valid object, with `dlpi_phnum` headers.
    let (base_address, headers) = unsafe {
        let object = &*object;
        (object.dlpi_addr, std::slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into()))
    };
    for header in headers {
        if header.p_type == libc::PT_LOAD && header.p_flags & libc::PF_W == 0 {
            let start_address = (base_address + header.p_vaddr) as usize;
            lazypage_layers::collapse_huge_pages(
                start_address..start_address + header.p_memsz as usize,
            );
        }
    }
    1
}

#[cfg(test)]
mod tests {
    use super::*;

    /// mimalloc has no lookup by name, so the defaults of an option and its neighbors identify it.
    #[test]
    fn option_numbers_match_the_linked_mimalloc() {
        // SAFETY: this takes only an integer.
        let get_option = |option| unsafe { libmimalloc_sys::mi_option_get(option) };
        assert_eq!(get_option(PURGE_DELAY_OPTION), 1000);
        let neighbors = [-2, -1, 0].map(|offset| get_option(MIN_PURGE_SIZE_OPTION + offset));
        assert_eq!(neighbors, [32, 1, 0]);
    }
}
