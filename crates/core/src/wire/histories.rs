//! Decides whether a position that a client has kept, such as an LSN, is in a volume's history.
//!
//! A name and an LSN do not identify a snapshot. A recovery that loses commits uses their LSNs again, and
//! so does a new volume with the name of a deleted one. Each of them gives the volume a new id.

use serde::{Deserialize, Serialize};

use super::VolumeInfo;
use crate::{Lsn, Result, VolumeId, bail};

/// A history that a volume has replaced, or from which it was forked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlierHistory {
    /// Absent for an unrelated volume of the same name.
    pub volume_id: Option<VolumeId>,
    /// The two histories are equal up to this LSN.
    pub last_shared_lsn: Lsn,
    /// The Unix time from which the name no longer meant that history. Absent if it had another name.
    pub end_time_ms: Option<u64>,
    /// The Unix time before which the name did not mean that history, or 0.
    pub start_time_ms: u64,
}

/// An LSN that a client has kept, with what is known about its history.
#[derive(Clone, Copy, Debug, Default)]
pub struct HistoryPosition {
    pub lsn: Lsn,
    pub volume_id: Option<VolumeId>,
    /// A Unix time at which `lsn` was of the volume that had the name, or 0. It counts without `volume_id`.
    pub time_ms: u64,
}

impl HistoryPosition {
    /// Returns whether it is provably a position of the volume `volume_id`, which has `earlier_histories`.
    pub fn is_in_history(&self, volume_id: VolumeId, earlier_histories: &[EarlierHistory]) -> bool {
        let is_shared = |history: &EarlierHistory| self.lsn <= history.last_shared_lsn;
        match self.volume_id {
            Some(id) if id == volume_id || self.lsn == 0 => true,
            Some(id) => {
                earlier_histories.iter().any(|it| it.volume_id == Some(id) && is_shared(it))
            }
            None => (earlier_histories.iter())
                .filter(|history| history.end_time_ms >= Some(self.time_ms))
                .filter(|history| self.time_ms == 0 || history.start_time_ms <= self.time_ms)
                .all(is_shared),
        }
    }
}

impl VolumeInfo {
    /// Fails with `VolumeRecreated` unless `lsn` of the volume `volume_id` is in this volume's history.
    /// Without `volume_id`, that must hold for every history that has had this name.
    pub fn check_position(&self, volume_id: Option<VolumeId>, lsn: Lsn) -> Result<()> {
        let (name, id) = (&self.name, self.head.volume_id);
        let position = HistoryPosition { lsn, volume_id, time_ms: 0 };
        match volume_id {
            _ if position.is_in_history(id, &self.earlier_histories) => Ok(()),
            Some(other_id) => bail!(
                VolumeRecreated,
                "volume {name:?} now has the id {id}, and lacks LSN {lsn} of the id {other_id}"
            ),
            None => bail!(
                VolumeRecreated,
                "volume {name:?} was recovered or created again, so LSN {lsn} may be of an earlier \
                 history; pass the volume id that came with that LSN"
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
            /// A history is the list of its commits, each of which is the number of the history that made it.
            #[test]
            fn position_is_accepted_exactly_if_its_commits_are_in_the_current_history(
                steps in prop::collection::vec((0..4usize, 1..4usize, any::<bool>()), 1..6),
            ) {
                let get_id = |number: usize| VolumeId([number as u8; 16]);
                let (mut histories, mut earlier) = (vec![vec![0; 3]], Vec::new());
                let mut first_lsn = 0;
                for (number, (lost_count, new_count, is_recovery)) in (1..).zip(steps) {
                    let mut commits = histories[number - 1].clone();
                    // A recovered cluster has stored the state that it started with.
                    first_lsn = commits.len().saturating_sub(lost_count).max(first_lsn) * usize::from(is_recovery);
                    earlier.retain(|_| is_recovery);
                    earlier.push(EarlierHistory {
    start_time_ms: 0,
                        volume_id: is_recovery.then(|| get_id(number - 1)),
                        last_shared_lsn: first_lsn as Lsn,
                        end_time_ms: Some(number as u64),
                    });
                    commits.truncate(first_lsn);
                    commits.extend(vec![number; new_count]);
                    histories.push(commits);
                }
                let (current_id, current) = (get_id(histories.len() - 1), histories.last().unwrap());
                for (number, commits) in histories.iter().enumerate() {
                    for lsn in 0..=commits.len() {
                        let is_shared = current.starts_with(&commits[..lsn]);
                        let bare = HistoryPosition { lsn: lsn as Lsn, ..Default::default() };
                        let exact = HistoryPosition { volume_id: Some(get_id(number)), ..bare };
                        let dated = HistoryPosition { time_ms: number as u64 + 1, ..bare };
                        prop_assert_eq!(exact.is_in_history(current_id, &earlier), is_shared);
                        prop_assert_eq!(dated.is_in_history(current_id, &earlier), is_shared);
                        prop_assert!(is_shared || !bare.is_in_history(current_id, &earlier));
                    }
                }
            }
        }
}
