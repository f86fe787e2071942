//! What a device has used recently, and therefore refreshes with every sync.
//!
//! Queries say which pages the next snapshot must have, whatever splits have happened since.
//! Recent pages say which resident pages are worth declaring, so that the reply omits them or
//! sends deltas. Both are bounded, because they are uploaded on a wake's critical path.

use lazypage_core::{PageIndex, PageSet, script::Script};
use serde::{Deserialize, Serialize};

/// Pages in each of the two generations of a [`RecentPages`].
const GENERATION_PAGE_COUNT: u64 = 192;
/// An operation that touches more pages is a scan, and is not learned.
pub const MAX_LEARNED_PAGE_COUNT: u64 = 256;
/// Learned scripts with the same SQL and different parameters.
const MAX_VARIANT_COUNT: usize = 4;
const MAX_LEARNED_SCRIPT_COUNT: usize = 24;
/// Encoded bytes of all learned scripts, before compression.
const MAX_LEARNED_BYTES: usize = 8 << 10;

/// An approximation of the most recently used pages.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct RecentPages {
    current: PageSet,
    previous: PageSet,
}

impl RecentPages {
    /// Returns whether the set has changed.
    fn insert_page(&mut self, index: PageIndex) -> bool {
        let is_new = self.current.insert(index);
        if self.current.len() >= GENERATION_PAGE_COUNT {
            self.previous = std::mem::take(&mut self.current);
        }
        is_new
    }

    fn get_pages(&self) -> PageSet {
        (&*self.current | &*self.previous).into()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct LearnedScript<S> {
    script: S,
    byte_count: usize,
}

/// The learned queries and pages, and the pages of the pinned queries.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WorkingSet<S = Script> {
    /// Most recently used first.
    scripts: Vec<LearnedScript<S>>,
    recent_pages: RecentPages,
    /// Pages that were read by index, so that no script stands for them.
    raw_pages: RecentPages,
    pinned_pages: PageSet,
    /// The pages that the pinned queries may need since their last trace: those that the last two syncs
    /// have declared or received, newest first.
    pin_candidates: [PageSet; 2],
    #[serde(skip)]
    is_changed: bool,
}

impl<S: Into<Script>> WorkingSet<S> {
    /// Converts the scripts of an older format.
    pub(crate) fn convert_scripts(self) -> WorkingSet {
        let Self { scripts, recent_pages, raw_pages, pinned_pages, pin_candidates, is_changed } =
            self;
        let convert = |it: LearnedScript<S>| LearnedScript {
            script: it.script.into(),
            byte_count: it.byte_count,
        };
        let scripts = scripts.into_iter().map(convert).collect();
        WorkingSet { scripts, recent_pages, raw_pages, pinned_pages, pin_candidates, is_changed }
    }
}

impl WorkingSet {
    /// Learns a script that was stripped of its expectations. Of a write, whose parameters are
    /// mostly new content, only the latest variant is kept.
    pub fn add_script(&mut self, script: Script, is_write: bool) {
        let byte_count = lazypage_core::count_message_bytes(&script);
        if byte_count > MAX_LEARNED_BYTES / 2 {
            return;
        }
        let variant_limit = if is_write { 1 } else { MAX_VARIANT_COUNT };
        let (mut variant_count, mut total_bytes) = (1, byte_count);
        let has_same_sql = |other: &Script| {
            let other_sql = other.statements.iter().map(|statement| &statement.sql);
            other_sql.eq(script.statements.iter().map(|statement| &statement.sql))
        };
        self.scripts.retain(|learned| {
            if has_same_sql(&learned.script) {
                if learned.script == script || variant_count == variant_limit {
                    return false;
                }
                variant_count += 1;
            }
            total_bytes += learned.byte_count;
            total_bytes <= MAX_LEARNED_BYTES
        });
        self.scripts.insert(0, LearnedScript { script, byte_count });
        self.scripts.truncate(MAX_LEARNED_SCRIPT_COUNT);
        self.is_changed = true;
    }

    /// Forgets a learned script that no longer runs.
    pub(crate) fn forget_script(&mut self, script: &Script) {
        self.scripts.retain(|learned| learned.script != *script);
        self.is_changed = true;
    }

    /// Forgets all learned scripts. Those that are still in use are learned again.
    pub(crate) fn forget_scripts(&mut self) {
        self.is_changed |= !std::mem::take(&mut self.scripts).is_empty();
    }

    /// Notes that an operation touched `pages`. `is_raw` means that no script stands for them.
    pub fn learn_pages(&mut self, pages: &PageSet, is_raw: bool) {
        if pages.len() > MAX_LEARNED_PAGE_COUNT {
            return;
        }
        for index in pages.iter() {
            self.is_changed |= self.recent_pages.insert_page(index);
            self.is_changed |= is_raw && self.raw_pages.insert_page(index);
        }
    }

    /// Sets the pages that the pinned queries touch, which are never evicted.
    pub fn set_pinned_pages(&mut self, pages: PageSet) {
        self.is_changed |= self.pinned_pages != pages;
        self.pinned_pages = pages;
    }

    /// Adds one page to those that are never evicted.
    pub fn pin_page(&mut self, index: PageIndex) {
        self.is_changed |= self.pinned_pages.insert(index);
    }

    /// Returns the pages that are never evicted.
    pub fn get_pinned_pages(&self) -> &PageSet {
        &self.pinned_pages
    }

    /// Protects `pages`, which a sync with pinned queries has declared or received.
    pub(crate) fn add_pin_candidates(&mut self, pages: &PageSet) {
        *self.pin_candidates[0] |= &**pages - &*self.pinned_pages;
    }

    /// Notes that the pinned queries need at most `pages` on the replica's new snapshot.
    pub(crate) fn replace_pin_candidates(&mut self, pages: &PageSet) {
        let newest = (&**pages - &*self.pinned_pages).into();
        let previous = std::mem::replace(&mut self.pin_candidates[0], newest);
        self.is_changed |= !self.pin_candidates[0].is_empty();
        self.pin_candidates[1] = previous;
    }

    /// Notes that the pinned pages are exact for the replica's snapshot.
    pub fn clear_pin_candidates(&mut self) {
        self.pin_candidates = Default::default();
    }

    /// Returns the pages that are protected besides the pinned ones.
    pub(crate) fn list_pin_candidates(&self) -> PageSet {
        (&*self.pin_candidates[0] | &*self.pin_candidates[1]).into()
    }

    pub(crate) fn get_recent_pages(&self) -> PageSet {
        self.recent_pages.get_pages()
    }

    pub(crate) fn get_raw_pages(&self) -> PageSet {
        self.raw_pages.get_pages()
    }

    pub(crate) fn iterate_scripts(&self) -> impl Iterator<Item = &Script> {
        self.scripts.iter().map(|learned| &learned.script)
    }

    pub(crate) fn clear_pages(&mut self) {
        *self = Self { scripts: std::mem::take(&mut self.scripts), ..Self::default() };
    }

    pub(crate) fn take_change_flag(&mut self) -> bool {
        std::mem::take(&mut self.is_changed)
    }
}
