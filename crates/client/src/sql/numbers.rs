//! Matches the placeholders of a write's local run with the numbers of its commit.

use std::collections::BTreeMap;

use lazypage_core::script::Rows;

/// The rowid that a new row of a sequential table received at its commit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AssignedNumber {
    /// The table's name.
    pub table: String,
    /// The rowid that the device showed before the commit.
    pub placeholder: i64,
    /// The committed rowid.
    pub number: i64,
}

/// Leaves out a table in which the two runs inserted different counts of rows. That happens if the
/// local run lacked the pages of a trigger.
pub(super) fn match_numbers(local: &Rows, committed: &Rows) -> Vec<AssignedNumber> {
    let mut placeholders = BTreeMap::<&String, Vec<i64>>::new();
    for (table, range) in &local.sequential_rowids {
        placeholders.entry(table).or_default().extend(range.clone());
    }
    let mut assigned = Vec::new();
    for (table, placeholders) in placeholders {
        let ranges = committed.sequential_rowids.iter().filter(|(name, _)| name == table);
        let numbers = ranges.flat_map(|(_, range)| range.clone()).take(placeholders.len() + 1);
        let numbers: Vec<_> = numbers.collect();
        if numbers.len() == placeholders.len() && numbers != placeholders {
            assigned.extend(placeholders.into_iter().zip(numbers).map(|(placeholder, number)| {
                AssignedNumber { table: table.clone(), placeholder, number }
            }));
        }
    }
    assigned
}
