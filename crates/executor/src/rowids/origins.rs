//! Gives each reserved rowid to a row of the origin that had it in the recorded run.
//!
//! A trigger that inserts more or fewer rows on the server therefore moves no other row's id.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use lazypage_core::script::{InsertOrigin, OriginRowids, Script, ShortHash};

use crate::{RunMode, RunOptions};

/// By origin: its [`OriginRowids::indexes`].
type IndexesByOrigin = BTreeMap<InsertOrigin, VecDeque<Range<u32>>>;

/// Describes the row that needs a rowid.
#[derive(Clone, Copy)]
pub struct InsertSite {
    /// See [`OriginRowids::location`].
    pub location: ShortHash,
    pub origin: InsertOrigin,
    /// Whether the statement inserts a VALUES clause into the row's table.
    pub is_values_table: bool,
}

impl InsertSite {
    /// Returns the index that its origin has without being listed.
    fn get_default_index(&self) -> Option<u32> {
        (self.is_values_table && self.origin.trigger_hash == 0).then_some(self.origin.values_index)
    }
}

/// The origins of the running statement in one table.
pub enum TableOrigins {
    /// Each row takes the next index, which is added here.
    Recording(InsertSite, IndexesByOrigin),
    /// Each row takes the next index of its origin from `remaining`.
    Following { remaining: IndexesByOrigin, listed_ranges: Vec<Range<u32>> },
}

impl TableOrigins {
    /// Returns the index of the reserved rowid for the row at `site`, or `None` for a surplus row.
    /// The statement has inserted `row_count` rows into the table before.
    pub fn take_index(&mut self, site: &InsertSite, row_count: u64) -> Option<u64> {
        match self {
            Self::Recording(_, indexes) => {
                let end = u32::try_from(row_count + 1).ok()?;
                let ranges = indexes.entry(site.origin).or_default();
                match ranges.back_mut() {
                    Some(last) if last.end == end - 1 => last.end = end,
                    _ => ranges.push_back(end - 1..end),
                }
                Some(row_count)
            }
            Self::Following { remaining, listed_ranges } => {
                let Some(ranges) = remaining.get_mut(&site.origin) else {
                    let index = site.get_default_index()?;
                    let position = listed_ranges.partition_point(|range| range.end <= index);
                    let next_range = listed_ranges.get(position);
                    return next_range
                        .is_none_or(|range| index < range.start)
                        .then_some(index.into());
                };
                let index = ranges.front_mut()?.next();
                ranges.pop_front_if(|range| range.start >= range.end);
                index.map(u64::from)
            }
        }
    }
}

/// The origins of one transaction, by [`OriginRowids::location`].
pub struct ScriptOrigins(BTreeMap<ShortHash, IndexesByOrigin>);

impl ScriptOrigins {
    /// Returns whether the run assigns by origin. A recording of an earlier release keeps its rule.
    pub fn is_used(script: &Script, options: &RunOptions) -> bool {
        let is_first_run = || script.statements.iter().all(|each| each.rowid_count.is_none());
        script.get_rowid_origins().is_some()
            || options.mode == RunMode::RecordChecked
            || (options.mode == RunMode::RecordScript && is_first_run())
    }

    /// Returns `None` unless [`Self::is_used`] holds.
    pub fn new(script: &Script, options: &RunOptions) -> Option<Self> {
        let mut origins = Self::is_used(script, options).then(|| Self(BTreeMap::new()))?;
        // The rowids of a `checked` write are part of its expectations.
        let listed = script.get_rowid_origins().filter(|_| options.mode != RunMode::RecordChecked);
        for OriginRowids { location, origin, indexes } in listed.unwrap_or_default() {
            origins.0.entry(*location).or_default().insert(*origin, indexes.clone().into());
        }
        Some(origins)
    }

    /// Starts the table of `site`. A statement that `is_recorded` keeps the indexes that it has.
    pub fn begin_table(&self, site: &InsertSite, is_recorded: bool) -> TableOrigins {
        let listed = self.0.get(&site.location);
        if !is_recorded || (listed.is_none() && !site.is_values_table) {
            return TableOrigins::Recording(*site, IndexesByOrigin::new());
        }
        let remaining = listed.cloned().unwrap_or_default();
        let mut listed_ranges = Vec::from_iter(remaining.values().flatten().cloned());
        listed_ranges.sort_unstable_by_key(|range| range.end);
        TableOrigins::Following { remaining, listed_ranges }
    }

    /// Keeps what a statement has recorded in `table`.
    pub fn end_table(&mut self, table: TableOrigins) {
        let TableOrigins::Recording(site, mut indexes) = table else { return };
        indexes.retain(|&origin, ranges| {
            let default_index = InsertSite { origin, ..site }.get_default_index();
            !ranges.iter().cloned().flatten().eq(default_index)
        });
        self.0.insert(site.location, indexes);
    }

    /// Returns the value for the recorded script.
    pub fn list_rowids(&self) -> Vec<OriginRowids> {
        let lists = self.0.iter().flat_map(|(&location, origins)| {
            origins.iter().map(move |(&origin, indexes)| OriginRowids {
                location,
                origin,
                indexes: indexes.clone().into(),
            })
        });
        lists.collect()
    }
}
