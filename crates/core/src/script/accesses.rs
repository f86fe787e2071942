//! The columns that a write can read and change, as SQLite reports them when it compiles the SQL.

use serde::{Deserialize, Serialize};

use super::ShortHash;

/// The part of a table that is read or written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TablePart {
    /// Every column, and which rows exist.
    All,
    /// Only which rows exist.
    Rows,
    Column(ShortHash),
    /// Like `All`, for a statement that only adds rows.
    NewRows,
    /// Like `Rows`, for the lookup of a foreign key's parent.
    ParentRows,
}

/// A table, by [`hash_name`](super::hash_name), and a part of it.
pub type TableAccess = (ShortHash, TablePart);

/// The reads of a write that the keys of its changed rows do not cover. Both lists are ascending.
///
/// `UPDATE job SET total = total + 1 WHERE id = 7` has none, because it reads only the row that it changes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RowInputs {
    /// What can make it change other rows, or store other values, if an earlier write is missing.
    pub searched: Vec<TableAccess>,
    /// What a later write must not change before this one has run, such as the source of a copy.
    pub copied: Vec<TableAccess>,
    /// Whether it assigns a column of a PRIMARY KEY or UNIQUE constraint.
    pub assigns_key: bool,
}

/// The accesses of a write, including those of its views, triggers, foreign keys and read token.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum ScriptAccesses {
    /// It may access anything and change the schema, so later writes must be compiled on top of it.
    #[default]
    Unknown,
    /// It may access any row, and does not change the schema.
    AnyRows,
    /// Both lists are ascending. Release 0.4.0 has stored no `inputs`, so all of `read` counts.
    Listed { read: Vec<TableAccess>, written: Vec<TableAccess>, inputs: Option<RowInputs> },
}

/// Adds the accesses `added` to the ascending `list`.
fn merge_accesses(list: &mut Vec<TableAccess>, added: &[TableAccess]) {
    for access in added {
        if let Err(index) = list.binary_search(access) {
            list.insert(index, *access);
        }
    }
}

fn has_overlap(left: &[TableAccess], right: &[TableAccess]) -> bool {
    left.iter().any(|(table, part)| {
        let mut parts = right.iter().filter(|other| other.0 == *table).map(|other| other.1);
        let is_whole = |part| matches!(part, TablePart::All | TablePart::NewRows);
        parts.any(|other| other == *part || is_whole(other) || is_whole(*part))
    })
}

impl ScriptAccesses {
    /// The accesses of a write without statements.
    pub const EMPTY: Self = Self::Listed {
        read: Vec::new(),
        written: Vec::new(),
        inputs: Some(RowInputs { searched: Vec::new(), copied: Vec::new(), assigns_key: false }),
    };

    /// Returns [`RowInputs::searched`] and [`RowInputs::copied`], unless it may read anything.
    pub fn get_inputs(&self) -> Option<(&[TableAccess], &[TableAccess])> {
        let Self::Listed { read, inputs, .. } = self else { return None };
        Some(inputs.as_ref().map_or((read, read), |inputs| (&inputs.searched, &inputs.copied)))
    }

    /// Returns whether other rows can make this write change other rows, or store other values.
    pub fn may_search(&self) -> bool {
        self.get_inputs().is_none_or(|(searched, _)| !searched.is_empty())
    }

    /// Returns whether this write searches something that `earlier` writes.
    pub fn may_search_writes_of(&self, earlier: &Self) -> bool {
        match (self.get_inputs(), earlier) {
            (Some((searched, _)), Self::Listed { written, .. }) => has_overlap(searched, written),
            (Some((searched, _)), _) => !searched.is_empty(),
            (None, Self::Listed { written, .. }) => !written.is_empty(),
            (None, _) => true,
        }
    }

    /// Returns whether this write changes something that `earlier` copies. A statement that only adds
    /// rows counts if `includes_inserts`.
    pub fn may_change_inputs_of(&self, earlier: &Self, includes_inserts: bool) -> bool {
        let copied = earlier.get_inputs().map(|(_, copied)| copied);
        let Self::Listed { written, .. } = self else { return copied != Some(&[]) };
        let mut changes =
            written.iter().filter(|it| includes_inserts || it.1 != TablePart::NewRows);
        changes.any(|change| copied.is_none_or(|copied| has_overlap(copied, &[*change])))
    }

    /// Returns whether it can store a value of a key, in a new or an existing row.
    pub fn may_store_key(&self) -> bool {
        self.may_create_key()
            || matches!(self, Self::Listed { inputs: Some(inputs), .. } if inputs.assigns_key)
    }

    /// Returns whether this write can read or overwrite something that `other` writes.
    pub fn may_use_writes_of(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Listed { read, written, .. }, Self::Listed { written: other_written, .. }) => {
                has_overlap(read, other_written) || has_overlap(written, other_written)
            }
            (_, Self::Listed { written, .. }) => !written.is_empty(),
            _ => true,
        }
    }

    /// Returns whether this write can change or reference a row that `other` inserts.
    pub fn may_use_rows_stored_by(&self, other: &Self) -> bool {
        let (Self::Listed { read, written, .. }, Self::Listed { written: stored, .. }) =
            (self, other)
        else {
            return other.may_create_key();
        };
        let changed = written.iter().filter(|(_, part)| *part != TablePart::NewRows);
        read.iter().chain(changed).any(|&(table, _)| {
            [TablePart::All, TablePart::NewRows].iter().any(|&part| stored.contains(&(table, part)))
        })
    }

    /// Returns whether this write and the `earlier` one have the same results in either order.
    pub fn commutes_with(&self, earlier: &Self) -> bool {
        let (Self::Listed { written, .. }, Self::Listed { read, .. }) = (self, earlier) else {
            return false;
        };
        // A new row does not affect the lookup of a parent that exists.
        let affects_read = |access: &TableAccess| {
            let is_harmless =
                |it: &&TableAccess| (access.1, it.1) == (TablePart::NewRows, TablePart::ParentRows);
            read.iter().filter(|it| !is_harmless(it)).any(|it| has_overlap(&[*it], &[*access]))
        };
        !self.may_use_writes_of(earlier) && !written.iter().any(affects_read)
    }

    /// Returns whether it can read or write `table`.
    pub fn may_access_table(&self, table: ShortHash) -> bool {
        let Self::Listed { read, written, .. } = self else { return true };
        read.iter().chain(written).any(|access| access.0 == table)
    }

    /// Returns whether it can read `column` of `table`.
    pub fn may_read_column(&self, table: ShortHash, column: ShortHash) -> bool {
        let Self::Listed { read, .. } = self else { return true };
        has_overlap(read, &[(table, TablePart::Column(column))])
    }

    /// Returns whether it can give a row a new key, which any later write can store.
    pub fn may_create_key(&self) -> bool {
        let Self::Listed { written, .. } = self else { return true };
        written.iter().any(|access| matches!(access.1, TablePart::All | TablePart::NewRows))
    }

    /// Adds the accesses of `other`.
    pub fn add_accesses(&mut self, other: &Self) {
        let (
            Self::Listed { read, written, inputs },
            Self::Listed { read: more_read, written: more_written, inputs: more_inputs },
            Some((searched, copied)),
        ) = (&mut *self, other, other.get_inputs())
        else {
            return *self = Self::Unknown;
        };
        merge_accesses(read, more_read);
        merge_accesses(written, more_written);
        if let Some(inputs) = inputs {
            merge_accesses(&mut inputs.searched, searched);
            merge_accesses(&mut inputs.copied, copied);
            inputs.assigns_key |= more_inputs.as_ref().is_some_and(|it| it.assigns_key);
        }
    }
}
