//! Synthetic 4 KiB pages that compress to about 2 KB, and change by 60 bytes a version.

use lazypage_core::{CompressedPage, Lsn, PageIndex, PageSize};
use lazypage_layers::{FlushCommit, VolumeFlush};
use rand::Rng;

use crate::support::{create_commit, create_flush};

const FAMILY_COUNT: usize = 61;
const VERSION_COUNT: usize = 256;

/// Precomputed versions of a few pages, so that generating a commit compresses nothing.
pub struct PagePool(Vec<Vec<CompressedPage>>);

impl PagePool {
    pub fn generate(rng: &mut impl Rng) -> Self {
        let generate_family = |_| {
            let mut page: Vec<u8> = (0..4096).map(|_| rng.random_range(0..16)).collect();
            let generate_version = |_| {
                let offset = rng.random_range(0..4096 - 60);
                page[offset..offset + 60].fill_with(|| rng.random_range(0..16));
                CompressedPage::compress(&page)
            };
            (0..VERSION_COUNT).map(generate_version).collect()
        };
        Self((0..FAMILY_COUNT).map(generate_family).collect())
    }

    /// Returns the content of `page` after it was overwritten `write_count` times.
    pub fn get_page(&self, page: PageIndex, write_count: u32) -> CompressedPage {
        self.0[page as usize % FAMILY_COUNT][write_count as usize % VERSION_COUNT].clone()
    }

    /// Returns a commit of the header page, the current tail page and three uniform pages.
    pub fn generate_commit(
        &self,
        lsn: Lsn,
        write_counts: &mut [u32],
        rng: &mut impl Rng,
    ) -> FlushCommit {
        let page_count = write_counts.len() as u32;
        let mut pages = vec![0, (lsn / 20) as u32 % page_count];
        pages.extend((0..3).map(|_| rng.random_range(0..page_count)));
        let write_page = |page: u32| {
            write_counts[page as usize] += 1;
            (page, self.get_page(page, write_counts[page as usize]))
        };
        create_commit(lsn, (page_count, page_count), pages.into_iter().map(write_page).collect())
    }
}

/// Returns a flush with the default page size.
pub fn create_default_flush(commits: Vec<FlushCommit>) -> VolumeFlush {
    VolumeFlush { page_size: PageSize::default(), ..create_flush(commits) }
}
