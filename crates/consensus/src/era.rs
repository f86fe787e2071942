//! Eras: the periods between two forced recoveries of a group.
//!
//! Logs of different eras may disagree on committed entries.

use crate::entry::{LogId, Vote};
use crate::{Error, GroupId};

/// The bits of a term above these count how often the group was forced on after a lost majority.
const ERA_SHIFT: u32 = 24;

pub(crate) fn get_era(vote: Option<Vote>) -> u64 {
    vote.map_or(0, |vote| vote.term >> ERA_SHIFT)
}

/// Fails if `other` is of a later era than `own`. Applied commands cannot be undone, so only the
/// recovery of a new start enters a new era.
pub(crate) fn check_same_era(
    group_id: GroupId,
    own: Option<Vote>,
    other: Option<Vote>,
) -> Result<(), Error> {
    if get_era(other) > get_era(own) {
        let reason = format!("group {group_id} was forced on another node; restart this node");
        return Err(Error::Refused(reason));
    }
    Ok(())
}

/// Returns an id below every entry of the era of `term`, and above those of earlier eras.
pub(crate) fn get_era_start(term: u64) -> LogId {
    LogId::new(get_first_term_of_era(term), 0)
}

/// Returns the term of the last force before `term`, or 0. It has no leader.
pub fn get_first_term_of_era(term: u64) -> u64 {
    term >> ERA_SHIFT << ERA_SHIFT
}

/// Iterates over the starts of all eras up to that of `term`.
pub(crate) fn iter_era_starts(term: u64) -> impl Iterator<Item = LogId> {
    (0..=term >> ERA_SHIFT).map(|era| get_era_start(era << ERA_SHIFT))
}

/// Returns the id of the marker which says that a force has ended the era of `term`.
pub(crate) fn get_era_end(term: u64) -> LogId {
    LogId::new(get_first_term_of_era(term), u64::MAX)
}

/// Iterates over the end markers of all eras before that of `term`.
pub(crate) fn iter_earlier_era_ends(term: u64) -> impl Iterator<Item = LogId> {
    (0..term >> ERA_SHIFT).map(|era| get_era_end(era << ERA_SHIFT))
}

impl crate::LogPosition {
    /// Returns how often the group had been forced when the entry was appended.
    pub fn get_era(&self) -> u64 {
        self.term >> ERA_SHIFT
    }
}

/// Returns the first term of the era after that of `term`.
pub(crate) fn get_forced_term(term: u64) -> u64 {
    ((term >> ERA_SHIFT) + 1) << ERA_SHIFT
}
