//! A volume's table ids, and the last commit that removed a row from each table.
//!
//! The catalog is replicated state. It changes only with a commit that deletes or rewrites rows,
//! changes a table as a whole, or is the first to list a table. Its size does not depend on the rows.
//!
//! Invariant: no two names have the same table id at the same time.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{
    KeyCoverage, KeyList, TableChange, TableId, TableLineage,
    lineage::{LineageMember, UnlistedCommits},
};
use crate::{Digest, Lsn, script::RowidHistory};

/// The tables that are remembered for one name. All rows of an older view count as replaced.
const MAX_BINDING_COUNT: usize = 64;
/// Beyond this many names without a table, the older half is forgotten.
const MAX_UNBOUND_NAME_COUNT: usize = 1024;
/// Beyond this many names, all are forgotten, and all rows of an earlier view count as replaced.
const MAX_NAME_COUNT: usize = 1 << 17;
/// Beyond this many undone periods, the two oldest are merged, which can only add conflicts.
const MAX_UNDONE_PERIOD_COUNT: usize = 64;

fn hash_name(name: &str) -> Digest {
    Digest(xxhash_rust::xxh3::xxh3_128(name.to_ascii_lowercase().as_bytes()).to_le_bytes())
}

/// One effect of a commit on a [`KeyCatalog`]. A name is given by its hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CatalogChange {
    /// The name already had this table, which no list had mentioned under it.
    Register(Digest, TableId),
    /// The table of this name was dropped or renamed.
    Unbind(Digest),
    Create(Digest, TableId),
    /// The table was given this name.
    Rename(Digest, TableId),
    DeleteRows(TableId),
    RewriteRows(TableId),
    RewriteTable(TableId),
    RewriteAllTables,
    Restore {
        to_lsn: Lsn,
    },
}

/// A period in which a name meant one table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Binding {
    table: TableId,
    /// The rows that were inserted up to this LSN came to the name with the table.
    arrival_lsn: Lsn,
    /// The commit that dropped or renamed the table.
    end_lsn: Option<Lsn>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct NameHistory {
    /// Oldest first. Only the last one can lack an `end_lsn`.
    bindings: Vec<Binding>,
    /// Bindings that ended up to this LSN may be missing.
    floor_lsn: Lsn,
}

impl NameHistory {
    fn get_end_lsn(&self) -> Option<Lsn> {
        self.bindings.last()?.end_lsn
    }

    fn end_binding(&mut self, lsn: Lsn) {
        if let Some(binding) = self.bindings.last_mut() {
            binding.end_lsn.get_or_insert(lsn);
        }
    }
}

/// The last commit of each kind in one table, or 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct TableLsns {
    pub deleted_rows: Lsn,
    pub rewritten_rows: Lsn,
    pub rewritten_table: Lsn,
}

/// The summary of a volume's key lists.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyCatalog {
    names: BTreeMap<Digest, NameHistory>,
    tables: BTreeMap<TableId, TableLsns>,
    last_table_id: TableId,
    /// The first commit that has a key list. A [`RowidHistory`] covers the earlier ones.
    first_lsn: Option<Lsn>,
    /// The last commit after which a row of an earlier view may not be kept.
    last_removal_lsn: Lsn,
    /// The last commit with [`KeyCoverage::Unknown`].
    unknown_lsn: Lsn,
    /// The last restore, and the LSN whose content it has.
    restore_lsns: Option<(Lsn, Lsn)>,
    /// Names that lost their tables up to this LSN may be missing.
    unbound_floor_lsn: Lsn,
    /// Nothing is known of the commits up to this LSN.
    floor_lsn: Lsn,
    /// Disjoint and ascending. Each period extends from the target of a restore to that restore.
    undone_periods: Vec<(Lsn, Lsn)>,
}

impl KeyCatalog {
    /// Returns whether the volume's first commit has a key list, so that no earlier release has written it.
    pub fn has_all_commits(&self) -> bool {
        self.first_lsn == Some(1)
    }

    /// Sets the table ids of `list`, which is the next commit's, and returns that commit's changes.
    pub fn assign_ids(&self, list: &mut KeyList) -> Vec<CatalogChange> {
        use CatalogChange::*;
        let mut last_id = self.last_table_id;
        let mut allocate_id = || {
            last_id += 1;
            last_id
        };
        // All old names are released before a new one is bound, since two tables can swap names.
        let (mut changes, mut later_changes) = (Vec::new(), Vec::new());
        for table in &mut list.tables {
            let name = hash_name(&table.name);
            let old_name = match &table.change {
                TableChange::RenamedFrom(old_name) => hash_name(old_name),
                _ => name,
            };
            if table.change == TableChange::Created {
                table.id = allocate_id();
                later_changes.push(Create(name, table.id));
                continue;
            }
            let binding = self.names.get(&old_name).and_then(|history| history.bindings.last());
            // A restore or a commit of raw pages can bring a name back. It gets a new id, since
            // another name may have its previous one.
            let binding = binding.filter(|binding| binding.end_lsn.is_none());
            table.id = binding.map_or_else(&mut allocate_id, |binding| binding.table);
            if binding.is_none() {
                changes.push(Register(old_name, table.id));
            }
            match table.change {
                TableChange::None | TableChange::Created => {}
                TableChange::Dropped => {
                    changes.push(Unbind(name));
                    continue;
                }
                TableChange::RenamedFrom(_) => {
                    changes.push(Unbind(old_name));
                    later_changes.push(Rename(name, table.id));
                }
                TableChange::Rewritten => later_changes.push(RewriteTable(table.id)),
            }
            if !table.deleted.rowids.is_empty() {
                later_changes.push(DeleteRows(table.id));
            }
            if !table.rewritten.rowids.is_empty() {
                later_changes.push(RewriteRows(table.id));
            }
        }
        changes.extend(later_changes);
        changes.extend(match list.coverage {
            KeyCoverage::Complete => None,
            KeyCoverage::Unknown => Some(RewriteAllTables),
            KeyCoverage::Restore { to_lsn } => Some(Restore { to_lsn }),
        });
        changes
    }

    /// Applies the result of [`Self::assign_ids`] for the commit `lsn`. Call it for every commit.
    pub fn apply_commit(&mut self, lsn: Lsn, changes: &[CatalogChange]) {
        use CatalogChange::*;
        self.first_lsn.get_or_insert(lsn);
        for &change in changes {
            match change {
                Register(name, table) => self.bind_name(name, table, lsn, 0),
                Create(name, table) => self.bind_name(name, table, lsn, lsn.saturating_sub(1)),
                Rename(name, table) => self.bind_name(name, table, lsn, lsn),
                Unbind(name) => self.names.entry(name).or_default().end_binding(lsn),
                DeleteRows(table) => self.tables.entry(table).or_default().deleted_rows = lsn,
                RewriteRows(table) => self.tables.entry(table).or_default().rewritten_rows = lsn,
                RewriteTable(table) => self.tables.entry(table).or_default().rewritten_table = lsn,
                RewriteAllTables => self.unknown_lsn = lsn,
                Restore { to_lsn } => self.apply_restore(lsn, to_lsn),
            }
            if !matches!(change, Register(..)) {
                self.last_removal_lsn = lsn;
            }
        }
        if changes.iter().any(|change| matches!(change, Register(..) | Create(..) | Unbind(_))) {
            self.limit_size(lsn);
        }
    }

    fn apply_restore(&mut self, lsn: Lsn, to_lsn: Lsn) {
        self.restore_lsns = Some((lsn, to_lsn));
        let periods = &mut self.undone_periods;
        let mut start_lsn = to_lsn;
        while let Some((earlier_start_lsn, _)) = periods.pop_if(|(_, end_lsn)| *end_lsn > to_lsn) {
            start_lsn = start_lsn.min(earlier_start_lsn);
        }
        periods.push((start_lsn, lsn));
        if periods.len() > MAX_UNDONE_PERIOD_COUNT {
            periods[0].0 = periods.remove(0).0;
        }
    }

    /// Returns the LSN after which a commit can make the head's rows differ from those of `view_lsn`.
    fn find_divergence_lsn(&self, view_lsn: Lsn) -> Lsn {
        match self.restore_lsns {
            Some((lsn, to_lsn)) if to_lsn == view_lsn => lsn,
            // A restore to an earlier snapshot brings back rows that the view's rows had replaced.
            _ => (self.undone_periods.iter().find(|(_, end_lsn)| *end_lsn > view_lsn))
                .map_or(view_lsn, |(start_lsn, _)| view_lsn.min(*start_lsn)),
        }
    }

    /// Applies the commit `lsn`, which a release without key lists has logged.
    pub fn apply_unlisted_commit(&mut self, lsn: Lsn) {
        if self.first_lsn.is_some() {
            self.apply_commit(lsn, &[CatalogChange::RewriteAllTables]);
        }
    }

    /// `arrival_lsn` is 0 if the name has had `table` before the commit `lsn`.
    fn bind_name(&mut self, name: Digest, table: TableId, lsn: Lsn, arrival_lsn: Lsn) {
        self.last_table_id = self.last_table_id.max(table);
        let floor_lsn = self.unbound_floor_lsn.min(arrival_lsn);
        let history =
            self.names.entry(name).or_insert(NameHistory { bindings: Vec::new(), floor_lsn });
        history.end_binding(lsn);
        history.bindings.push(Binding { table, arrival_lsn, end_lsn: None });
        if history.bindings.len() > MAX_BINDING_COUNT {
            history.floor_lsn = history.bindings.remove(0).end_lsn.unwrap_or(lsn);
        }
    }

    fn limit_size(&mut self, lsn: Lsn) {
        let mut end_lsns = Vec::from_iter(self.names.values().filter_map(NameHistory::get_end_lsn));
        if end_lsns.len() > MAX_UNBOUND_NAME_COUNT {
            let last_index = end_lsns.len() - MAX_UNBOUND_NAME_COUNT / 2;
            let floor_lsn = *end_lsns.select_nth_unstable(last_index).1;
            self.names.retain(|_, history| history.get_end_lsn().is_none_or(|end| end > floor_lsn));
            self.unbound_floor_lsn = floor_lsn;
        }
        if self.names.len() > MAX_NAME_COUNT {
            (self.names, self.floor_lsn, self.last_removal_lsn) = (BTreeMap::new(), lsn, lsn);
        }
        let bindings = self.names.values().flat_map(|history| &history.bindings);
        let find_entry =
            |binding: &Binding| Some((binding.table, *self.tables.get(&binding.table)?));
        self.tables = bindings.filter_map(find_entry).collect();
    }

    /// Returns whether a commit after `view_lsn` may lack a key list.
    fn precedes_lists(&self, view_lsn: Lsn) -> bool {
        self.first_lsn.is_none_or(|first_lsn| view_lsn.saturating_add(1) < first_lsn)
    }

    /// Returns whether every row of the snapshot `view_lsn` is certainly kept. `old_history` covers
    /// the commits that have no key list.
    pub fn keeps_all_rows(&self, view_lsn: Lsn, old_history: &RowidHistory) -> bool {
        self.last_removal_lsn <= view_lsn
            && (!self.precedes_lists(view_lsn) || old_history.keeps_all_rows(view_lsn))
    }

    /// Returns [`TableLineage::foreign_tables`] for a name that has had `bindings` since the divergence.
    fn list_foreign_tables(&self, bindings: &[Binding], view_lsn: Lsn) -> Vec<(TableId, Lsn)> {
        let (Some(first), Some(last)) = (bindings.first(), bindings.last()) else {
            return Vec::new();
        };
        let Some((restore_lsn, to_lsn)) = self.restore_lsns.filter(|(lsn, _)| *lsn > view_lsn)
        else {
            return Vec::from_iter(
                (last.table != first.table).then_some((last.table, last.arrival_lsn)),
            );
        };
        // A restore does not move the ids. So a table that returns to the name across a restore may
        // be another one, and a later rename can move an id whose own rename was undone.
        let is_return = |earlier: &Binding, binding: &Binding| {
            let is_crossed = |&(start_lsn, end_lsn): &(Lsn, Lsn)| {
                start_lsn < binding.arrival_lsn && Some(end_lsn) > earlier.end_lsn
            };
            earlier.table == binding.table && !self.undone_periods.iter().any(is_crossed)
        };
        let is_undone = |binding: &Binding| {
            binding.arrival_lsn > to_lsn.max(view_lsn) && last.arrival_lsn < restore_lsn
        };
        let is_foreign = |&(index, binding): &(usize, &Binding)| {
            // Without an arrival, a restore has brought back the table of an earlier binding.
            binding.arrival_lsn > 0
                && !is_undone(binding)
                && !bindings[..index].iter().any(|earlier| is_return(earlier, binding))
        };
        let foreign = bindings.iter().enumerate().skip(1).filter(is_foreign);
        foreign.map(|(_, binding)| (binding.table, binding.arrival_lsn)).collect()
    }

    /// Describes what has happened since `view_lsn` to the tables called `name`.
    pub fn trace_lineage(
        &self,
        name: &str,
        view_lsn: Lsn,
        old_history: &RowidHistory,
    ) -> TableLineage {
        let restore_lsn = self.restore_lsns.map(|(lsn, _)| lsn).filter(|lsn| *lsn > view_lsn);
        let since = self.find_divergence_lsn(view_lsn);
        let history = self.names.get(&hash_name(name));
        let bindings = history.map_or(&[][..], |history| &history.bindings);
        let has_ended = |binding: &Binding| binding.end_lsn.is_some_and(|end| end <= since);
        let first_index = bindings.partition_point(has_ended);
        let create_member = |binding: &Binding| LineageMember {
            table: binding.table,
            lsns: self.tables.get(&binding.table).copied().unwrap_or_default(),
            arrival_lsn: (binding.table != bindings[first_index].table)
                .then_some(binding.arrival_lsn),
        };
        let last_arrival_lsn = bindings.last().map_or(0, |binding| binding.arrival_lsn);
        TableLineage {
            since,
            members: bindings[first_index..].iter().map(create_member).collect(),
            unknown_lsn: self.unknown_lsn,
            restore_lsn,
            min_fate_lsn: last_arrival_lsn.max(restore_lsn.unwrap_or(0)),
            // A commit without a list may have renamed tables, so two ids can mean one table.
            foreign_tables: match self.unknown_lsn > since {
                true => Vec::new(),
                false => self.list_foreign_tables(&bindings[first_index..], view_lsn),
            },
            floor_lsn: self.floor_lsn.max(history.map_or(0, |history| history.floor_lsn)),
            unlisted: match self.precedes_lists(since) {
                true => old_history.describe_table(name, since),
                false => UnlistedCommits::default(),
            },
        }
    }
}
