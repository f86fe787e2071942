//! Eras: the periods between two forced recoveries of a group.
//!
//! Logs of different eras may disagree on committed entries.

use crate::entry::Vote;

/// The bits of a term above these count how often the group was forced on after a lost majority.
const ERA_SHIFT: u32 = 24;

pub(crate) fn get_era(vote: Option<Vote>) -> u64 {
    vote.map_or(0, |vote| vote.term >> ERA_SHIFT)
}

/// Returns the first term of the era after that of `term`.
pub(crate) fn get_forced_term(term: u64) -> u64 {
    ((term >> ERA_SHIFT) + 1) << ERA_SHIFT
}
