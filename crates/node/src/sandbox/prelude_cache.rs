//! The effects of the writes that a node has run on a device's snapshot.
//!
//! Each fetch and recording of a device repeats its *prelude*: the writes that its snapshot lacks. A
//! prelude grows with latency. With this cache, the node runs each of those writes once per snapshot.
//! See `journal/decisions/prelude-cache.md`.
//!
//! Invariant: equal [`StateDigest`]s name equal pages. A digest covers the snapshot and the content of
//! every change on top of it, so a step applies only to the pages on which its script has run.
//! A key has no options and no token, so only the [`Purpose`] may decide the options of such a run.

use std::sync::Arc;

use bytes::Bytes;
use lazypage_core::{
    Digest, PageDelta, PageIndex, PageSet, Result, count_memory_bytes, count_message_bytes,
    script::{Script, WriteSet},
    wire::SnapshotInfo,
};
use lazypage_executor::{ContentVersion, RunMode};
use lazypage_layers::{WeightedCache, build_cache};
use quick_cache::{Weighter, sync::DefaultLifecycle};
use serde::Serialize;

use super::Changes;

/// The cache takes `memory_cache_bytes` divided by this.
pub const PRELUDE_CACHE_DIVISOR: u64 = 32;
/// A larger script is not cached, and neither is one with a larger step.
const MAX_STEP_BYTES: usize = 256 << 10;
const MEAN_STEP_BYTES: u64 = 4 << 10;
/// The memory of a step's key and table entry, and of each allocation.
const OVERHEAD_BYTES: usize = 64;

/// Names a snapshot with the changes of some writes.
#[derive(Clone, Copy, Serialize)]
pub struct StateDigest(Digest);

/// Names one script on one state.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct StepKey(Digest);

/// Why a write runs. Its step also serves the purposes that precede this one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
    /// Its changes only decide which pages a device gets.
    Prefetch,
    /// Later writes are recorded on its changes.
    Replay,
    /// They also require it if they use one of its keys.
    WrittenKeys,
    /// Its expectations are needed. No step has them.
    Expectations,
}

impl Purpose {
    pub fn get_run_mode(self) -> RunMode {
        match self {
            Self::Prefetch | Self::Replay => RunMode::Replay,
            Self::WrittenKeys => RunMode::RecordScript,
            Self::Expectations => RunMode::RecordChecked,
        }
    }
}

#[derive(Serialize)]
enum PageChange {
    Whole(Bytes),
    /// Against the page before the write.
    Delta(PageDelta),
}

/// The effect of one successful write.
pub struct Step {
    purpose: Purpose,
    /// The volume's page count and the changed pages, unless the write has changed nothing.
    changes: Option<(u32, Vec<(PageIndex, PageChange)>)>,
    pub next_state: StateDigest,
    /// The pages of the snapshot that the write has read. It may omit those of earlier steps.
    pub read_indexes: Vec<PageIndex>,
    /// See [`WriteSet::written_keys`]. Empty for a purpose before [`Purpose::WrittenKeys`].
    written_keys: Vec<u64>,
    byte_count: usize,
}

fn hash_value(value: &impl Serialize) -> Option<Digest> {
    postcard::to_stdvec(value).ok().map(|bytes| Digest::hash_bytes(&bytes))
}

impl StateDigest {
    pub fn from_snapshot(info: SnapshotInfo) -> Option<Self> {
        hash_value(&(info.volume_id, info.id)).map(Self)
    }

    /// Returns the version under which SQLite may cache these pages.
    pub fn get_version(self) -> ContentVersion {
        u128::from_le_bytes(self.0.0)
    }

    /// Returns `None` if `script` is too large to be cached.
    pub fn compute_step_key(self, script: &Script) -> Option<StepKey> {
        let is_cacheable = count_message_bytes(script) <= MAX_STEP_BYTES;
        is_cacheable.then(|| hash_value(&(self, script)))?.map(StepKey)
    }
}

/// Replaces the empty buffer that stands for a page of zeros.
fn expand_zero_page(page: Bytes, page_bytes: usize) -> Bytes {
    if page.is_empty() { vec![0; page_bytes].into() } else { page }
}

impl Step {
    /// Describes a write that has run on `state`, and has made `changes`. `find_base` returns a page
    /// of `state`, if it is in memory. The result is `None` if the step is too large.
    pub fn encode_write(
        state: StateDigest,
        find_base: impl Fn(PageIndex) -> Option<Bytes>,
        purpose: Purpose,
        changes: Option<&Changes>,
        recording: Option<&Script>,
        mut read_indexes: Vec<PageIndex>,
    ) -> Option<Self> {
        if changes.is_some_and(|changes| changes.has_more) {
            return None;
        }
        let encode_page = |(index, page): &(PageIndex, Bytes)| {
            let base = find_base(*index).map(|base| expand_zero_page(base, page.len()));
            let delta = base.and_then(|base| PageDelta::encode_ranges(&base, page, page.len() / 2));
            // `page` shares its buffer with the other pages of the worker's message.
            let copy_page = || PageChange::Whole(Bytes::copy_from_slice(page));
            (*index, delta.map_or_else(copy_page, PageChange::Delta))
        };
        let changes = changes.map(|changes| {
            (changes.page_count, Vec::from_iter(changes.pages.iter().map(encode_page)))
        });
        let mut listed_indexes = PageSet::default();
        read_indexes.retain(|index| listed_indexes.insert(*index));
        read_indexes.shrink_to_fit();
        let written_keys =
            recording.map(|script| script.write_set.written_keys.clone()).unwrap_or_default();
        let allocation_count = 4 + changes.as_ref().map_or(0, |(_, pages)| pages.len());
        let byte_count = size_of::<Self>()
            + allocation_count * OVERHEAD_BYTES
            + count_memory_bytes(&changes)
            + size_of_val(&read_indexes[..])
            + size_of_val(&written_keys[..]);
        if byte_count > MAX_STEP_BYTES {
            return None;
        }
        let next_state = StateDigest(hash_value(&(state, &changes))?);
        let purpose = purpose.min(Purpose::WrittenKeys);
        Some(Self { purpose, changes, next_state, read_indexes, written_keys, byte_count })
    }

    /// Lists the pages whose earlier content [`Self::decode_changes`] needs.
    pub fn list_base_indexes(&self) -> Vec<PageIndex> {
        let pages = self.changes.iter().flat_map(|(_, pages)| pages);
        let deltas = pages.filter(|(_, change)| matches!(change, PageChange::Delta(_)));
        deltas.map(|(index, _)| *index).collect()
    }

    /// Returns the changes of the write. `base_pages` are those of [`Self::list_base_indexes`].
    pub fn decode_changes(
        &self,
        base_pages: Vec<Bytes>,
        page_bytes: usize,
    ) -> Result<Option<Changes>> {
        let Some((page_count, pages)) = &self.changes else { return Ok(None) };
        let mut base_pages = base_pages.into_iter();
        let decode_page = |(index, change): &(PageIndex, PageChange)| match change {
            PageChange::Whole(page) => Ok((*index, page.clone())),
            PageChange::Delta(delta) => {
                let base = expand_zero_page(base_pages.next().unwrap_or_default(), page_bytes);
                Ok((*index, delta.apply(&base)?))
            }
        };
        let pages = pages.iter().map(decode_page).collect::<Result<_>>()?;
        Ok(Some(Changes {
            page_count: *page_count,
            pages,
            has_more: false,
            keys: Default::default(),
        }))
    }

    /// Returns a script that has only the written keys.
    pub fn create_recording(&self) -> Box<Script> {
        let write_set = WriteSet { written_keys: self.written_keys.clone(), ..WriteSet::default() };
        Box::new(Script { write_set: write_set.into(), ..Script::default() })
    }
}

#[derive(Clone)]
struct StepWeighter;

impl Weighter<StepKey, Arc<Step>> for StepWeighter {
    fn weight(&self, _: &StepKey, step: &Arc<Step>) -> u64 {
        step.byte_count as u64
    }
}

/// The steps of all volumes of a node.
pub struct PreludeCache(WeightedCache<StepKey, Arc<Step>, StepWeighter>);

impl PreludeCache {
    pub fn new(byte_limit: u64) -> Self {
        Self(build_cache(byte_limit, MEAN_STEP_BYTES, StepWeighter, DefaultLifecycle::default()))
    }

    pub fn find_step(&self, key: StepKey, purpose: Purpose) -> Option<Arc<Step>> {
        self.0.get(&key).filter(|step| step.purpose >= purpose)
    }

    pub fn insert_step(&self, key: StepKey, step: Step) {
        self.0.insert(key, Arc::new(step));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    const PAGE_BYTES: usize = 512;
    const STATE: StateDigest = StateDigest(Digest([1; 16]));

    fn create_changes(page_count: u32, pages: Vec<(PageIndex, Bytes)>) -> Changes {
        Changes { page_count, pages, has_more: false, keys: Default::default() }
    }

    fn encode_step(state: StateDigest, purpose: Purpose, changes: &Changes) -> Option<Step> {
        Step::encode_write(state, |_| None, purpose, Some(changes), None, Vec::new())
    }

    #[test]
    fn step_reproduces_its_pages_from_zero_missing_and_random_bases() {
        for seed in 0..200 {
            let mut random = StdRng::seed_from_u64(seed);
            let (mut bases, mut pages) = (BTreeMap::new(), Vec::new());
            for index in 0..random.random_range(0..8) {
                let (mut page, kind) = (vec![0; PAGE_BYTES], random.random_range(0..3));
                if kind == 0 {
                    bases.insert(index, Bytes::new());
                } else if kind == 1 {
                    random.fill(&mut page[..]);
                    bases.insert(index, Bytes::from(page.clone()));
                }
                random.clone().fill(&mut page[random.random_range(0..PAGE_BYTES)..]);
                pages.push((index, Bytes::from(page)));
            }
            let (changes, find_base) =
                (create_changes(9, pages), |index| bases.get(&index).cloned());
            let step = Step::encode_write(
                STATE,
                find_base,
                Purpose::Replay,
                Some(&changes),
                None,
                vec![4, 2, 4],
            );
            let step = step.unwrap();
            let base_pages = step.list_base_indexes().into_iter().flat_map(find_base).collect();
            let decoded = step.decode_changes(base_pages, PAGE_BYTES).unwrap().unwrap();
            assert_eq!((decoded.page_count, decoded.pages), (9, changes.pages), "seed {seed}");
            assert_eq!(step.read_indexes, [4, 2]);
        }
    }

    #[test]
    fn next_state_depends_on_the_state_the_page_count_and_each_index_and_content() {
        let other_state = StateDigest(Digest([2; 16]));
        let cases = [
            (STATE, 9, 3, 7),
            (other_state, 9, 3, 7),
            (STATE, 8, 3, 7),
            (STATE, 9, 4, 7),
            (STATE, 9, 3, 6),
        ];
        let versions = cases.map(|(state, page_count, index, byte)| {
            let changes = create_changes(page_count, vec![(index, vec![byte; PAGE_BYTES].into())]);
            encode_step(state, Purpose::Replay, &changes).unwrap().next_state.get_version()
        });
        assert_eq!(std::collections::BTreeSet::from(versions).len(), cases.len());
    }

    #[test]
    fn step_serves_no_later_purpose_and_never_expectations() {
        use Purpose::*;
        let (cache, purposes) =
            (PreludeCache::new(1 << 20), [Prefetch, Replay, WrittenKeys, Expectations]);
        let key = STATE.compute_step_key(&Script::default()).unwrap();
        for (purpose, expected_count) in purposes.into_iter().zip([1, 2, 3, 3]) {
            cache.insert_step(
                key,
                encode_step(STATE, purpose, &create_changes(1, Vec::new())).unwrap(),
            );
            let is_served = purposes.map(|purpose| cache.find_step(key, purpose).is_some());
            assert_eq!(is_served, [0, 1, 2, 3].map(|index| index < expected_count));
        }
    }

    #[test]
    fn large_or_partial_changes_have_no_step() {
        let large = create_changes(1, vec![(0, vec![1; MAX_STEP_BYTES].into())]);
        let partial = Changes { has_more: true, ..create_changes(1, Vec::new()) };
        for changes in [large, partial] {
            assert!(encode_step(STATE, Purpose::Replay, &changes).is_none());
        }
    }
}
