//! Chooses the rowids that SQLite would assign in a `checked`, `script` or queued `strict` write.
//!
//! Invariant: the id of a row depends only on the script, on its statement and origin, and on how many
//! rows that origin has inserted into the same table before. Only substitutes, ids in the surplus lane
//! and numbers of sequential tables depend on the data.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use lazypage_core::script::write_set::compute_rowid_key;
use lazypage_core::script::{
    AssignedRowid, ColumnTag, Conflict, ConflictKind, OriginRowids, RowidAllocator, RowidSequence,
    RowidSource, Rows, Script, Statement, Value, convert_to_placeholder, is_placeholder,
};
use lazypage_core::{Error, Result};

use crate::rowids::origins::{InsertSite, ScriptOrigins, TableOrigins};
use crate::schema::Table;
use crate::{RunMode, RunOptions};

/// Selects the reserved id of a row.
#[derive(Clone, Copy)]
pub enum RowidRule {
    /// The next one of its origin.
    ByOrigin(InsertSite),
    /// For a script without origins: the next one of its statement.
    ByPosition,
    /// For such a script: none, so that the next row receives that one.
    Surplus,
}

/// The assignments of the running statement in one table.
struct TableCursor {
    root_page: u32,
    row_count: u64,
    /// The latest id, and whether it is from the reservation.
    latest: Option<(i64, bool)>,
    origins: Option<TableOrigins>,
}

/// The assignments of one transaction. The default keeps SQLite's rule.
#[derive(Default)]
pub struct RowidAssigner {
    sequence: Option<RowidSequence>,
    /// Extends the reservation, in a write's first run.
    allocator: Option<RowidAllocator>,
    /// Whether this run is the one that commits.
    is_commit: bool,
    /// Whether sequential tables keep SQLite's rule, and their numbers are compared by value.
    uses_native_numbers: bool,
    /// The value for [`Script::has_native_numbers`].
    pub has_native_numbers: bool,
    /// Whether it lists the tables that get final ids, since no expectation will cover them.
    lists_final_tables: bool,
    /// The lowercase names in [`SEQUENTIAL_TABLE`], once they are loaded.
    pub sequential_names: Option<HashSet<String>>,
    /// By root page: the numbers or placeholders that sequential tables have received, each with
    /// its ordinal among them.
    sequential_rowids: HashMap<u32, HashMap<i64, u64>>,
    sequential_count: u64,
    /// By root page: the name of each table in `sequential_rowids`.
    sequential_tags: HashMap<u32, ColumnTag>,
    /// The value for [`Rows::sequential_rowids`].
    pub sequential_ranges: Vec<(String, Range<i64>)>,
    /// The rest of [`RunOptions::committed_numbers`].
    committed_numbers: Vec<(String, Range<i64>)>,
    /// By root page: the next position in the surplus lane.
    surplus_positions: HashMap<u32, u64>,
    /// The position in `sequence` of the running statement's first id.
    first_position: u64,
    /// [`Statement::rowid_count`](lazypage_core::script::Statement::rowid_count).
    recorded_count: Option<u32>,
    cursors: Vec<TableCursor>,
    origins: Option<ScriptOrigins>,
    /// Whether the run records expectations, which cover its rowids.
    is_checked: bool,
    /// Whether an earlier run has listed the origins of the running statement, which has no expectation.
    follows_origins: bool,
    /// By table and row index: the ids that the running statement's origin lists, if it does.
    explicit_rowids: Option<HashMap<(String, u64), i64>>,
    /// The ids that the origin of any statement lists. The surplus lane skips them.
    inherited_rowids: HashSet<i64>,
}

impl RowidAssigner {
    pub fn new(script: &Script, options: &RunOptions) -> Self {
        let lists_final_tables = options.mode == RunMode::RecordScript;
        let mut sequence =
            RowidSequence::from_script(script).filter(|_| options.mode != RunMode::Plain);
        if let Some(sequence) = sequence.as_mut().filter(|_| options.mode.is_recording()) {
            sequence.reservation.final_tables.clear();
        }
        let allocator = options.rowid_allocator.clone().filter(|allocator| {
            let Some(RowidSequence { reservation, .. }) = &sequence else { return false };
            reservation.blocks.is_empty() || reservation.slot == allocator.get_slot()
        });
        let origins = script.statements.iter().flat_map(|statement| &statement.origin);
        Self {
            sequence,
            inherited_rowids: origins.flat_map(|it| &it.rowids).map(|it| it.1.rowid).collect(),
            allocator,
            lists_final_tables,
            uses_native_numbers: options.is_strict || script.has_native_numbers,
            origins: ScriptOrigins::new(script, options),
            is_checked: options.mode == RunMode::RecordChecked,
            committed_numbers: options.committed_numbers.clone(),
            is_commit: options.mode == RunMode::Verify,
            ..Self::default()
        }
    }

    /// Returns whether SQLite's own rule applies to every table.
    pub fn is_native(&self) -> bool {
        self.sequence.is_none()
    }

    /// Returns the value for the recorded script.
    pub fn get_source(&self) -> RowidSource {
        self.sequence.clone().map_or(RowidSource::Native, RowidSequence::into_source)
    }

    /// Returns the value for the recorded script.
    pub fn list_origins(&self) -> Option<Vec<OriginRowids>> {
        self.origins.as_ref().map(ScriptOrigins::list_rowids)
    }

    /// Starts a statement. An earlier one that was not ended leaves its ids to it.
    pub fn begin_statement(&mut self, statement: &Statement) {
        self.recorded_count = statement.rowid_count;
        self.follows_origins =
            statement.rowid_count.is_some() && statement.expect.is_none() && !self.is_checked;
        let origin = statement.origin.as_ref().filter(|origin| origin.has_explicit_rowids);
        self.explicit_rowids = origin.map(|origin| {
            let rowids = origin.rowids.iter();
            rowids.map(|(table, it)| ((table.clone(), it.row_index.into()), it.rowid)).collect()
        });
        self.cursors.clear();
    }

    /// Moves past the statement's ids, and returns their number.
    pub fn end_statement(&mut self) -> u32 {
        let row_count = self.cursors.iter().map(|cursor| cursor.row_count).max().unwrap_or(0);
        for cursor in self.cursors.drain(..) {
            if let Some((origins, table)) = self.origins.as_mut().zip(cursor.origins) {
                origins.end_table(table);
            }
        }
        let count = self.recorded_count.take().unwrap_or(row_count.try_into().unwrap_or(u32::MAX));
        self.first_position += u64::from(count);
        count
    }

    /// Returns the positions in the surplus lane, for a run that will be rolled back.
    pub fn save_surplus_positions(&self) -> HashMap<u32, u64> {
        self.surplus_positions.clone()
    }

    /// Makes the running statement receive the same ids again.
    pub fn restart_statement(&mut self, surplus_positions: HashMap<u32, u64>) {
        self.surplus_positions = surplus_positions;
        self.cursors.clear();
    }

    fn is_sequential(&self, table: &Table) -> bool {
        let names = self.sequential_names.as_ref().filter(|names| !names.is_empty());
        names.is_some_and(|names| names.contains(&table.owner.to_ascii_lowercase()))
    }

    /// Returns the rowid of a new row of `table`, or `None` for SQLite's rule.
    ///
    /// SQLite inserts it without a uniqueness check, which would replace a row and corrupt its
    /// indexes. So `is_taken` has been false for it. `is_avoided` selects the reserved ids that the
    /// device has shown for other rows.
    pub fn choose_rowid(
        &mut self,
        table: &Table,
        rule: RowidRule,
        mut is_taken: impl FnMut(i64) -> Result<bool>,
        is_avoided: impl Fn(i64) -> bool,
    ) -> Result<Option<i64>> {
        let is_sequential = self.is_sequential(table);
        let Some(sequence) = &mut self.sequence else { return Ok(None) };
        if is_sequential && self.uses_native_numbers {
            self.has_native_numbers = true;
            return Ok(None);
        }
        let root_page = table.root_page;
        let index = self.cursors.iter().position(|cursor| cursor.root_page == root_page);
        let index = index.unwrap_or_else(|| {
            self.cursors.push(TableCursor { root_page, row_count: 0, latest: None, origins: None });
            self.cursors.len() - 1
        });
        let cursor = &mut self.cursors[index];
        let row_index = cursor.row_count;
        let is_surplus = matches!(rule, RowidRule::Surplus)
            && !is_sequential
            && self.recorded_count.is_some()
            && self.explicit_rowids.is_none();
        cursor.row_count += u64::from(!is_surplus);
        if row_index == 0 && (is_sequential || self.lists_final_tables) {
            let tag = ColumnTag::from_name(&table.owner);
            match (is_sequential, sequence.reservation.final_tables.contains(&tag)) {
                (true, true) => {
                    return Err(create_conflict(ConflictKind::RowsChanged, table, None));
                }
                (false, false) => sequence.reservation.final_tables.push(tag),
                _ => {}
            }
        }
        if is_sequential && self.is_commit {
            return Ok(None);
        }
        let mut numbers =
            self.committed_numbers.iter_mut().filter(|it| is_sequential && it.0 == table.owner);
        if let Some(number) = numbers.find_map(|(_, range)| range.next())
            && !is_taken(number)?
        {
            self.record_assignment(table, number);
            return Ok(Some(number));
        }
        let convert_rowid =
            |rowid| if is_sequential { convert_to_placeholder(rowid) } else { rowid };
        let reserved_index = match (rule, &self.origins) {
            (RowidRule::ByOrigin(site), Some(origins)) if !is_sequential => (cursor.origins)
                .get_or_insert_with(|| origins.begin_table(&site, self.follows_origins))
                .take_index(&site, row_index),
            _ => (!is_surplus).then_some(row_index),
        };
        let (mut reserved_rowid, mut is_reserved) = (None, true);
        if let Some(rowids) = &self.explicit_rowids {
            reserved_rowid = rowids.get(&(table.name.clone(), row_index)).copied();
            is_reserved = reserved_rowid.is_some_and(|rowid| sequence.is_reserved_rowid(rowid));
            let is_assignable = |rowid| match is_sequential {
                true => is_placeholder(rowid),
                false => compute_rowid_key(rowid).is_some(),
            };
            if !reserved_rowid.is_none_or(is_assignable) {
                return Err(create_conflict(ConflictKind::RowsChanged, table, None));
            }
        } else if let Some(index) = reserved_index
            && self.recorded_count.is_none_or(|count| index < count.into())
        {
            let position = self.first_position + index;
            if let Some(allocator) = &self.allocator
                && sequence.get_reserved_rowid(position).is_none()
            {
                sequence.reserve_blocks(allocator, 1)?;
            }
            reserved_rowid = sequence.get_reserved_rowid(position).map(convert_rowid);
        }
        if let Some(rowid) = reserved_rowid
            && is_taken(rowid)?
        {
            // A replica without a slot has no claim to its ids until a run has shown them.
            let is_unclaimed = sequence.reservation.slot.is_none()
                && self.is_commit
                && self.recorded_count.is_none();
            if !is_unclaimed && !is_sequential {
                return Err(create_conflict(ConflictKind::RowidTaken, table, Some(rowid)));
            }
            reserved_rowid = None;
        }
        let avoided_rowid = reserved_rowid.take_if(|rowid| is_avoided(*rowid));
        let substitute = match avoided_rowid.map(|rowid| sequence.get_substitute_rowid(rowid)) {
            Some(rowid) if !is_taken(rowid)? => Some(rowid),
            _ => None,
        };
        let rowid = match reserved_rowid.or(substitute) {
            Some(rowid) => rowid,
            None => {
                let get_rowid = |position| sequence.get_surplus_rowid(position).map(convert_rowid);
                let next_position = self.surplus_positions.entry(root_page).or_default();
                let position = find_free_position(*next_position, |position| {
                    let rowid = get_rowid(position)?;
                    Ok(self.inherited_rowids.contains(&rowid) || is_taken(rowid)?)
                })?;
                *next_position = position + 1;
                get_rowid(position)?
            }
        };
        cursor.latest = Some((rowid, is_reserved && reserved_rowid.is_some()));
        self.record_assignment(table, rowid);
        Ok(Some(rowid))
    }

    /// Receives a rowid that was assigned by any rule.
    pub fn record_assignment(&mut self, table: &Table, rowid: i64) {
        if self.is_sequential(table) && !self.uses_native_numbers {
            self.sequential_count += 1;
            self.sequential_tags
                .entry(table.root_page)
                .or_insert_with(|| ColumnTag::from_name(&table.owner));
            self.sequential_rowids
                .entry(table.root_page)
                .or_default()
                .insert(rowid, self.sequential_count);
            let end = rowid.saturating_add(1);
            match self.sequential_ranges.iter_mut().rfind(|(name, _)| *name == table.owner) {
                Some((_, range)) if range.end == rowid => range.end = end,
                _ => self.sequential_ranges.push((table.owner.clone(), rowid..end)),
            }
        }
    }

    /// Returns whether `integer` stands for a number that only the commit decides.
    pub fn is_undecided_number(&self, integer: i64) -> bool {
        !self.is_commit && !self.is_native() && is_placeholder(integer)
    }

    /// Returns whether `rowid` is the latest id of `table`, and if so whether it is reserved.
    pub fn find_candidate(&self, table: &Table, rowid: i64) -> Option<bool> {
        let cursor = self.cursors.iter().find(|cursor| cursor.root_page == table.root_page)?;
        cursor
            .latest
            .filter(|(candidate, _)| *candidate == rowid)
            .map(|(_, is_reserved)| is_reserved)
    }

    /// Returns the id that the running statement has received last in `table`.
    pub fn get_latest_rowid(&self, table: &Table) -> Option<AssignedRowid> {
        let cursor = self.cursors.iter().find(|cursor| cursor.root_page == table.root_page)?;
        let row_index = cursor.row_count.saturating_sub(1).try_into().unwrap_or(u32::MAX);
        cursor.latest.map(|(rowid, _)| AssignedRowid { row_index, rowid })
    }

    /// Returns the ordinal of `rowid`, if this transaction gave it to a row of a sequential `table`.
    pub fn find_sequential_ordinal(&self, table: &Table, rowid: i64) -> Option<u64> {
        self.sequential_rowids.get(&table.root_page)?.get(&rowid).copied()
    }

    /// Iterates over the sequential tables in which this transaction assigned `rowid`, with its ordinal.
    pub fn find_sequential_rows(&self, rowid: i64) -> impl Iterator<Item = (ColumnTag, u64)> {
        (self.sequential_rowids.iter()).filter_map(move |(root_page, rowids)| {
            Some((self.sequential_tags[root_page], *rowids.get(&rowid)?))
        })
    }

    /// Returns whether this transaction has assigned a rowid in a sequential table.
    pub fn has_sequential_rowid(&self) -> bool {
        self.sequential_count > 0
    }

    /// Returns whether this transaction gave the placeholder `rowid` to a row of any table.
    pub fn is_own_placeholder(&self, rowid: i64) -> bool {
        self.sequential_rowids.values().any(|rowids| rowids.contains_key(&rowid))
    }
}

/// Returns `start` if it is free, or else a later free position that follows a taken one. A run of
/// taken positions costs a logarithmic number of lookups.
fn find_free_position(start: u64, mut is_taken: impl FnMut(u64) -> Result<bool>) -> Result<u64> {
    let (mut taken, mut free, mut step) = (start, start, 1);
    while is_taken(free)? {
        (taken, free, step) = (free, free + step, 2 * step);
    }
    while free - taken > 1 {
        let middle = taken.midpoint(free);
        *(if is_taken(middle)? { &mut taken } else { &mut free }) = middle;
    }
    Ok(free)
}

/// The caller of the statement fills in its location.
fn create_conflict(kind: ConflictKind, table: &Table, found_rowid: Option<i64>) -> Error {
    let found = found_rowid.map(|rowid| Rows {
        columns: vec![table.get_rowid_label().to_owned()],
        rows: vec![vec![Value::Integer(rowid)]],
        ..Rows::default()
    });
    Error::from(Conflict {
        kind,
        table: Some(table.owner.clone()),
        found: found.unwrap_or_default(),
        ..Conflict::default()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn run_of_taken_positions_is_skipped_in_logarithmic_lookups() {
        for end in [5, 6, 7, 1000, 1_000_000] {
            let mut lookup_count = 0;
            let is_taken = |position| {
                lookup_count += 1;
                Ok(position < end)
            };
            assert_eq!(find_free_position(5, is_taken), Ok(end));
            assert!(lookup_count <= 2 * end.ilog2() + 2, "{lookup_count} lookups for {end}");
        }
    }
}
