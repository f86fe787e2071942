//! The global allocator: mimalloc, behind a stack of freed blocks for each thread and size class.
//!
//! Pages are allocated on one thread and freed on another, which glibc's allocator serializes.
//! mimalloc hands a freed block out again only after the other free blocks of its page, when it has
//! left the processor's caches. The stack returns the latest one. See `journal/decisions/request-batches.md`.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::UnsafeCell;

use libmimalloc_sys::{mi_collect, mi_free, mi_malloc};
use mimalloc::MiMalloc;

/// `mi_malloc` aligns a block whose size is a multiple of this.
const ALIGNMENT: usize = 16;
/// Up to this size the classes are [`ALIGNMENT`] apart. Above it there are four for each power of
/// two, as in mimalloc, so the rounding wastes no further memory.
const MAX_LINEAR_BYTES: usize = 128;
const MAX_BLOCK_BYTES: usize = 64 << 10;
const CLASS_COUNT: usize = 44;
const MAX_STACK_LENGTH: usize = 64;
/// With this limit on each stack, a thread keeps at most 5 MiB.
const MAX_STACK_BYTES: usize = 192 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct SizeClass {
    index: usize,
    block_bytes: usize,
}

impl SizeClass {
    /// Returns `None` for a layout that goes directly to mimalloc. Its size must not be 0.
    #[inline]
    fn from_layout(layout: Layout) -> Option<Self> {
        if layout.size() > MAX_BLOCK_BYTES || layout.align() > ALIGNMENT {
            return None;
        }
        let last_offset = layout.size() - 1;
        let shift = (last_offset | (MAX_LINEAR_BYTES / 2)).ilog2() - 2;
        let step_count = last_offset >> shift;
        let index = 4 * (shift - ALIGNMENT.ilog2()) as usize + step_count;
        Some(Self { index, block_bytes: (step_count + 1) << shift })
    }
}

/// The blocks are oldest first. They are listed here, so that no operation touches one.
struct Stacks {
    lengths: [u8; CLASS_COUNT],
    blocks: [[*mut u8; MAX_STACK_LENGTH]; CLASS_COUNT],
}

impl Stacks {
    #[inline]
    fn pop_block(&mut self, class: SizeClass) -> Option<*mut u8> {
        let length = self.lengths[class.index].checked_sub(1)?;
        self.lengths[class.index] = length;
        Some(self.blocks[class.index][usize::from(length)])
    }

    /// # Safety
    /// `block` is from `mi_malloc`, has the size of `class`, and is not used again.
    #[inline]
    unsafe fn push_block(&mut self, class: SizeClass, block: *mut u8) {
        let length = usize::from(self.lengths[class.index]);
        if length == MAX_STACK_LENGTH || (length + 1) * class.block_bytes > MAX_STACK_BYTES {
            self.free_oldest_blocks(class.index, length.div_ceil(4));
        }
        self.blocks[class.index][usize::from(self.lengths[class.index])] = block;
        self.lengths[class.index] += 1;
    }

    fn free_all_blocks(&mut self) {
        for index in 0..CLASS_COUNT {
            self.free_oldest_blocks(index, self.lengths[index].into());
        }
    }

    #[cold]
    fn free_oldest_blocks(&mut self, class_index: usize, block_count: usize) {
        let blocks = &mut self.blocks[class_index][..usize::from(self.lengths[class_index])];
        // SAFETY: guaranteed by the callers of `push_block`.
        blocks[..block_count].iter().for_each(|block| unsafe { mi_free(block.cast()) });
        blocks.copy_within(block_count.., 0);
        self.lengths[class_index] -= block_count as u8;
    }
}

impl Drop for Stacks {
    fn drop(&mut self) {
        self.free_all_blocks();
    }
}

thread_local! {
    static STACKS: UnsafeCell<Stacks> = const {
        let blocks = [[std::ptr::null_mut(); MAX_STACK_LENGTH]; CLASS_COUNT];
        UnsafeCell::new(Stacks { lengths: [0; CLASS_COUNT], blocks })
    };
}

/// Gives up the calling thread's free blocks and pages, and returns all unowned pages to the kernel.
pub fn release_free_memory() {
    // SAFETY: `free_all_blocks` does not allocate, so this reference to the stacks is the only one.
    unsafe {
        let _ = STACKS.try_with(|stacks| (*stacks.get()).free_all_blocks());
        mi_collect(true);
    }
}

pub struct Allocator;

// SAFETY: a block of a size class is from `mi_malloc`, with the size of its class, and is in at most
// one stack. Any other block is `MiMalloc`'s. The methods of `Stacks` do not allocate, so each
// reference to a thread's stacks is the only one.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: see above.
        unsafe {
            let Some(class) = SizeClass::from_layout(layout) else { return MiMalloc.alloc(layout) };
            let block = STACKS.try_with(|stacks| (*stacks.get()).pop_block(class));
            block.ok().flatten().unwrap_or_else(|| mi_malloc(class.block_bytes).cast())
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: see above. The stacks are gone while a thread ends.
        unsafe {
            let push_block =
                |class| STACKS.try_with(|it| (*it.get()).push_block(class, block)).ok();
            if SizeClass::from_layout(layout).and_then(push_block).is_none() {
                mi_free(block.cast());
            }
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: see above.
        unsafe {
            if SizeClass::from_layout(layout).is_none() {
                return MiMalloc.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: see above. The caller guarantees that `new_size` makes a valid layout.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match [layout, new_layout].map(SizeClass::from_layout) {
                [None, None] => MiMalloc.realloc(block, layout, new_size),
                [old_class, new_class] if old_class == new_class => block,
                _ => {
                    let new_block = self.alloc(new_layout);
                    if !new_block.is_null() {
                        new_block.copy_from_nonoverlapping(block, new_size.min(layout.size()));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    #[test]
    fn each_size_has_the_smallest_class_that_fits_and_that_mimalloc_does_not_round() {
        let mut previous = SizeClass { index: 0, block_bytes: ALIGNMENT };
        for size in 1..=MAX_BLOCK_BYTES {
            let class = SizeClass::from_layout(Layout::from_size_align(size, 1).unwrap()).unwrap();
            if size <= previous.block_bytes {
                assert_eq!(class, previous);
            } else {
                assert_eq!(class.index, previous.index + 1);
                // SAFETY: the function takes only an integer.
                assert_eq!(class.block_bytes, unsafe {
                    libmimalloc_sys::mi_good_size(class.block_bytes)
                });
                assert!(class.block_bytes >= size && class.block_bytes.is_multiple_of(ALIGNMENT));
            }
            previous = class;
        }
        assert_eq!(previous, SizeClass { index: CLASS_COUNT - 1, block_bytes: MAX_BLOCK_BYTES });
    }

    proptest! {
        #[test]
        fn blocks_are_aligned_disjoint_and_keep_their_content(
            steps in vec((0..8_u32, 0..18_u32, 0..18_u32, 0..100_usize), 1..300),
        ) {
            let mut blocks = Vec::new();
            for (index, (alignment_bits, size_bits, new_size_bits, extra)) in steps.into_iter().enumerate() {
                let [layout, new_layout] = [size_bits, new_size_bits]
                    .map(|bits| Layout::from_size_align((1 << bits) + extra, 1 << alignment_bits).unwrap());
                // SAFETY: each block is used within its layout.
                unsafe {
                    let block = Allocator.alloc_zeroed(layout);
                    prop_assert!(std::slice::from_raw_parts(block, layout.size()).iter().all(|it| *it == 0));
                    block.write_bytes(index as u8, layout.size());
                    let new_block = Allocator.realloc(block, layout, new_layout.size());
                    prop_assert!([block, new_block].iter().all(|it| it.addr().is_multiple_of(layout.align())));
                    blocks.push((new_block, new_layout, layout.size().min(new_layout.size())));
                }
            }
            for (index, (block, layout, kept_bytes)) in blocks.into_iter().enumerate() {
                // SAFETY: the block is live, and its first `kept_bytes` are initialized.
                unsafe {
                    prop_assert!(std::slice::from_raw_parts(block, kept_bytes).iter().all(|it| *it == index as u8));
                    Allocator.dealloc(block, layout);
                }
            }
        }
    }
}
