//! The order of one device's SQL writes, which decides whether a retry may be refused as superseded.

use lazypage_client::WriteMode;

/// What a write can change in the existing rows.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum WriteTarget {
    /// The value of the counter with this id.
    Counter(i64),
    /// No cell. The write inserts rows with new rowids, or is a migration.
    NoCell,
}

/// The key and the target of each write that the device has started, in order.
#[derive(Default)]
pub struct Submissions(Vec<(i64, WriteTarget)>);

impl Submissions {
    pub fn add_write(&mut self, key: i64, target: WriteTarget) {
        self.0.push((key, target));
    }

    /// Records that the application has submitted the SQL of the write `key` as a new write.
    pub fn repeat_write(&mut self, key: Option<i64>) {
        self.0.extend(self.find_index(key).map(|index| self.0[index]));
    }

    fn find_index(&self, key: Option<i64>) -> Option<usize> {
        self.0.iter().position(|(other_key, _)| Some(*other_key) == key)
    }

    /// Returns whether a later write can have assigned a cell of the write `key`, which has `mode`.
    ///
    /// A write whose accesses the replica does not know counts as assigning every cell of a `script`
    /// write. The application cannot tell which writes those are.
    pub fn has_superseding_write(&self, key: Option<i64>, mode: WriteMode) -> bool {
        let Some(index) = self.find_index(key) else { return false };
        let (target, is_script) = (self.0[index].1, mode == WriteMode::Script);
        let mut later_writes = self.0[index + 1..].iter().filter(|it| Some(it.0) != key);
        later_writes.any(|later| is_script || (target != WriteTarget::NoCell && later.1 == target))
    }
}

#[cfg(test)]
mod tests {
    use lazypage_client::WriteMode::{Checked, Script};

    use super::{WriteTarget::*, *};

    #[test]
    fn checked_write_needs_a_later_write_of_its_cell() {
        // The targets of the writes with the keys 0 and 1, and whether 1 can supersede 0.
        for (targets, mode, expected) in [
            ([Counter(1), Counter(1)], Checked, true),
            ([Counter(1), Counter(2)], Checked, false),
            ([Counter(1), Counter(2)], Script, true),
            ([NoCell, NoCell], Checked, false),
        ] {
            let mut submissions = Submissions((0..).zip(targets).collect());
            assert_eq!(submissions.has_superseding_write(Some(0), mode), expected, "{targets:?}");
            submissions.repeat_write(Some(1));
            for key in [Some(1), Some(2), None] {
                assert!(!submissions.has_superseding_write(key, mode), "{targets:?}, {key:?}");
            }
            submissions.repeat_write(Some(0));
            assert_eq!(submissions.has_superseding_write(Some(1), mode), expected, "{targets:?}");
        }
    }
}
