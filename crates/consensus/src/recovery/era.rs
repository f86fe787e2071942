//! Eras: the periods between two forced recoveries of a group.

use std::io;

use crate::GroupId;
use crate::raft::Vote;
use crate::wal::Wal;

/// The bits of a term above these count how often the group was forced on after a lost majority.
const ERA_SHIFT: u32 = 24;

/// Logs of different eras may disagree on committed entries.
pub(super) fn get_era(vote: Option<Vote>) -> u64 {
    vote.map_or(0, |vote| vote.leader_id.term >> ERA_SHIFT)
}

/// Refuses a vote of a later era than the local log's. Applied commands cannot be undone, so only
/// the recovery of a new start can enter that era.
pub(crate) fn check_era(wal: &Wal, group_id: GroupId, vote: Vote) -> io::Result<()> {
    let era = get_era(Some(vote));
    if era > 0 && era > wal.read_group(group_id, |log| get_era(log.state.vote)) {
        return Err(io::Error::other(format!(
            "group {group_id} was forced on another node; restart this node"
        )));
    }
    Ok(())
}

/// Returns the first term of the era after that of `term`.
pub(crate) fn get_forced_term(term: u64) -> u64 {
    ((term >> ERA_SHIFT) + 1) << ERA_SHIFT
}
