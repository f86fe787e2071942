//! Hashes the pages of `sqlite_schema`, to tell apart two schemas that have the same cookie.
//!
//! Malformed pages end the traversal without an error: SQLite reports them itself.

use std::ops::Range;
use std::sync::Arc;

use lazypage_core::{PageIndex, PageSet, Result};
use lazypage_sqlite_format::btree::BtreePage;
use lazypage_sqlite_format::header::{HEADER_BYTES, read_u32, read_usable_size};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::math_indexes::{list_math_roots, read_schema_rows};
use crate::{PageSource, PageStamp};

/// The header's page size, reserved bytes, schema cookie and format, and text encoding.
const SCHEMA_HEADER_FIELDS: [Range<usize>; 4] = [16..18, 20..21, 40..48, 56..60];

/// Equal for two databases only if SQLite parses the same schema from both.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SchemaKey([u8; 32]);

impl SchemaKey {
    /// Reads the key of the current snapshot of `source`. A volume without pages has none.
    pub fn read_from(source: &mut impl PageSource) -> Result<Option<Self>> {
        let page_count = source.begin_read()?.page_count;
        let key = (page_count > 0).then(|| Self::hash_schema(source, page_count)).transpose();
        source.end_read();
        key
    }

    /// The hash is cryptographic, since the two databases may belong to different customers.
    fn hash_schema(source: &mut impl PageSource, page_count: u32) -> Result<Self> {
        let mut first_page = vec![0; source.get_page_size().as_usize()];
        source.read_page(0, &mut first_page)?;
        let mut header = [0; HEADER_BYTES];
        for field in SCHEMA_HEADER_FIELDS {
            header[field.clone()].copy_from_slice(&first_page[field]);
        }
        first_page[..HEADER_BYTES].copy_from_slice(&header);
        // BLAKE3 hashes the chunks of an input in parallel only if each update is aligned. The
        // header may state another page size than the source's.
        let mut key = [0; 32];
        key[..8].copy_from_slice(&(first_page.len() as u64).to_le_bytes());
        let mut hasher = blake3::Hasher::new_keyed(&key);
        hasher.update(&first_page);
        let read_page = |index, page: &mut [u8]| source.read_page(index, page);
        visit_linked_pages(&first_page, 1, page_count, read_page, |page| _ = hasher.update(page))?;
        Ok(Self(hasher.finalize().into()))
    }
}

/// The digest of a b-tree's pages, with what confirms it for another snapshot of the same volume.
#[derive(Clone, Default)]
pub struct TreeDigest {
    pub digest: u64,
    /// Covers what leads to the pages: the root's number, or page 0 if that is the root.
    seed: u64,
    /// Absent unless the source has had a stamp for each page.
    stamps: Option<Arc<[(PageIndex, PageStamp)]>>,
}

impl TreeDigest {
    /// `first_page` is page 0, and `root_page` is not 1.
    pub(crate) fn compute(
        source: &mut (impl PageSource + ?Sized),
        first_page: &[u8],
        root_page: u32,
        page_count: u32,
        previous: Option<&Self>,
    ) -> Result<Self> {
        let seed = u64::from(root_page) << 32 | read_usable_size(first_page) as u64;
        if let Some(previous) = previous.filter(|tree| tree.is_current(source, seed, page_count)) {
            return Ok(previous.clone());
        }
        let mut indexes = Vec::new();
        let digest =
            compute_tree_digest(first_page, root_page, page_count, seed, |index, page| {
                indexes.push(index);
                source.read_page(index, page)
            })?;
        Ok(Self::new(source, digest, seed, indexes))
    }

    fn new(
        source: &mut (impl PageSource + ?Sized),
        digest: u64,
        seed: u64,
        indexes: impl IntoIterator<Item = PageIndex>,
    ) -> Self {
        let stamps = indexes.into_iter().map(|index| Some((index, source.find_page_stamp(index)?)));
        Self { digest, seed, stamps: stamps.collect() }
    }

    fn is_current(
        &self,
        source: &mut (impl PageSource + ?Sized),
        seed: u64,
        page_count: u32,
    ) -> bool {
        let is_unchanged = |&(index, stamp): &(PageIndex, PageStamp)| {
            index < page_count && source.find_page_stamp(index) == Some(stamp)
        };
        self.seed == seed
            && self.stamps.as_ref().is_some_and(|stamps| stamps.iter().all(is_unchanged))
    }

    /// Returns the size of its allocation.
    pub fn count_bytes(&self) -> usize {
        self.stamps.as_deref().map_or(0, size_of_val)
    }
}

/// A copy of the pages of `sqlite_schema`, except page 0. A commit needs them even if the source has
/// evicted them.
#[derive(Default)]
pub struct SchemaPages {
    /// Its digest is the result of [`compute_schema_digest`].
    pub tree: TreeDigest,
    /// The index of each page, ascending, with its offset in `bytes`.
    offsets: Vec<(PageIndex, usize)>,
    /// Empty if stamps have confirmed the pages, until [`Self::copy_deferred_pages`].
    bytes: Vec<u8>,
    /// The result of `list_math_roots`, once it is known.
    math_roots: Option<PageSet>,
}

impl SchemaPages {
    /// Switches to the snapshot of `source`. Reads no page if `previous` is still its digest.
    pub fn load(
        &mut self,
        source: &mut (impl PageSource + ?Sized),
        first_page: &[u8],
        page_count: u32,
        previous: TreeDigest,
    ) -> Result<()> {
        let seed = hash_first_page(first_page);
        if !previous.is_current(source, seed, page_count) {
            self.copy_pages(first_page, page_count, |index, page| source.read_page(index, page))?;
            let indexes = self.offsets.iter().map(|entry| entry.0);
            self.tree = TreeDigest::new(source, self.tree.digest, seed, indexes);
            return Ok(());
        }
        let stamps = previous.stamps.iter().flat_map(|stamps| stamps.iter());
        self.offsets.clear();
        self.offsets.extend(stamps.map(|entry| entry.0).zip((0..).step_by(first_page.len())));
        self.bytes.clear();
        self.math_roots.take_if(|_| self.tree.digest != previous.digest);
        self.tree = previous;
        Ok(())
    }

    /// Precedes each use of the pages' content. `source` has the snapshot of [`Self::load`], or a later
    /// one with the same schema pages.
    pub fn copy_deferred_pages(&mut self, source: &mut (impl PageSource + ?Sized)) -> Result<()> {
        if self.bytes.is_empty() {
            let page_size = source.get_page_size().as_usize();
            let mut bytes = vec![0; self.offsets.len() * page_size];
            for &(index, offset) in &self.offsets {
                source.read_page(index, &mut bytes[offset..][..page_size])?;
            }
            self.bytes = bytes;
        }
        Ok(())
    }

    /// Replaces the copy, and reads each page once. After an error, the copy is incomplete.
    pub fn copy_pages(
        &mut self,
        first_page: &[u8],
        page_count: u32,
        mut read_page: impl FnMut(PageIndex, &mut [u8]) -> Result<()>,
    ) -> Result<()> {
        self.offsets.clear();
        self.bytes.clear();
        let digest = compute_schema_digest(first_page, page_count, |index, page| {
            read_page(index, page)?;
            self.offsets.push((index, self.bytes.len()));
            self.bytes.extend_from_slice(page);
            Ok(())
        })?;
        self.offsets.sort_unstable();
        self.math_roots.take_if(|_| self.tree.digest != digest);
        self.tree = TreeDigest { digest, ..TreeDigest::default() };
        Ok(())
    }

    /// Returns whether the page `index` is the root of a math index. `first_page` is page 0.
    pub fn is_math_root(&mut self, first_page: &[u8], index: PageIndex) -> Result<bool> {
        if self.math_roots.is_none() {
            let read_page = &mut |index, page: &mut [u8]| self.read_page(index, page);
            let rows = read_schema_rows(first_page, u32::MAX, read_page)?;
            self.math_roots = Some(list_math_roots(&rows));
        }
        Ok(self.math_roots.as_ref().is_some_and(|numbers| numbers.contains(index + 1)))
    }

    fn find_offset(&self, index: PageIndex) -> Option<usize> {
        let position = self.offsets.binary_search_by_key(&index, |entry| entry.0).ok()?;
        Some(self.offsets[position].1)
    }

    pub fn has_any_page(&self, indexes: &PageSet) -> bool {
        indexes.iter().any(|index| self.find_offset(index).is_some())
    }

    /// Any other page reads as zeros.
    pub fn read_page(&self, index: PageIndex, page: &mut [u8]) -> Result<()> {
        match self.find_offset(index) {
            Some(offset) => page.copy_from_slice(&self.bytes[offset..][..page.len()]),
            None => page.fill(0),
        }
        Ok(())
    }
}

/// A one-based page number that is still to be hashed.
enum Link {
    Tree(u32),
    Overflow(u32),
}

/// Returns the digest of the b-tree rooted in `first_page`.
pub fn compute_schema_digest(
    first_page: &[u8],
    page_count: u32,
    read_page: impl FnMut(PageIndex, &mut [u8]) -> Result<()>,
) -> Result<u64> {
    compute_tree_digest(first_page, 1, page_count, hash_first_page(first_page), read_page)
}

fn hash_first_page(first_page: &[u8]) -> u64 {
    xxh3_64_with_seed(&first_page[HEADER_BYTES..], read_usable_size(first_page) as u64)
}

/// Returns the digest of the b-tree `root_page`, without `first_page`.
fn compute_tree_digest(
    first_page: &[u8],
    root_page: u32,
    page_count: u32,
    seed: u64,
    read_page: impl FnMut(PageIndex, &mut [u8]) -> Result<()>,
) -> Result<u64> {
    let mut digest = seed;
    let add_bytes = |bytes: &[u8]| digest = xxh3_64_with_seed(bytes, digest);
    visit_linked_pages(first_page, root_page, page_count, read_page, add_bytes)?;
    Ok(digest)
}

/// Passes each page of the b-tree `root_page`, except `first_page`, to `visit_bytes`.
fn visit_linked_pages(
    first_page: &[u8],
    root_page: u32,
    page_count: u32,
    mut read_page: impl FnMut(PageIndex, &mut [u8]) -> Result<()>,
    mut visit_bytes: impl FnMut(&[u8]),
) -> Result<()> {
    let usable_size = read_usable_size(first_page);
    let mut pending = vec![Link::Tree(root_page)];
    if root_page == 1 {
        collect_links(0, &first_page[..usable_size], &mut pending);
    }
    let mut visited = PageSet::default();
    let mut page = Vec::new();
    while let Some(link) = pending.pop() {
        let (Link::Tree(number) | Link::Overflow(number)) = link;
        if !(2..=page_count).contains(&number) || !visited.insert(number) {
            continue;
        }
        page.resize(first_page.len(), 0);
        read_page(number - 1, &mut page)?;
        visit_bytes(&page);
        match link {
            Link::Tree(_) => _ = collect_links(number - 1, &page[..usable_size], &mut pending),
            Link::Overflow(_) => pending.extend(read_u32(&page, 0).map(Link::Overflow)),
        }
    }
    Ok(())
}

/// Appends the children and the overflow pages of `page`, the usable part of the page `index`.
fn collect_links(index: PageIndex, page: &[u8], links: &mut Vec<Link>) -> Option<()> {
    let page = BtreePage::parse(index, page)?;
    links.extend(page.read_right_child_number().map(Link::Tree));
    for cell in page.iterate_cells() {
        let cell = cell?;
        links.extend(cell.child_number.map(Link::Tree));
        links.extend(cell.overflow.map(|(number, _)| Link::Overflow(number)));
    }
    Some(())
}
