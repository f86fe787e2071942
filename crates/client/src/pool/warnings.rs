//! Reports the queued writes that the pool skips because they have another owner.

use std::{collections::HashSet, io::Write as _, path::Path, sync::Arc};

use lazypage_core::TransactionId;

use super::{Pool, owner::Owner};
use crate::Replica;

/// Beyond this, the ids are forgotten, and an outbox may be reported again.
const MAX_REPORTED_ID_COUNT: usize = 65_536;

type WarningObserver = Arc<dyn Fn(&str) + Send + Sync>;

#[derive(Default)]
pub(super) struct WarningLog {
    pub observer: Option<WarningObserver>,
    /// The last undecided write of each reported outbox.
    reported_ids: HashSet<TransactionId>,
}

impl Pool {
    /// Warns once of the undecided writes of `replica`, which is open in `slot`, if it has any.
    pub(super) fn warn_of_skipped_writes(&self, slot: &Path, replica: &Replica) {
        let (volume, ids) = {
            let state = &replica.engine.lock_current().state;
            let ids = Vec::from_iter(state.iterate_undecided_entries().map(|entry| entry.get_id()));
            (state.get_volume_ref().name, ids)
        };
        let Some(&last_id) = ids.last() else { return };
        let observer = {
            let mut log = self.warning_log.lock();
            if log.reported_ids.len() >= MAX_REPORTED_ID_COUNT {
                log.reported_ids.clear();
            }
            if !log.reported_ids.insert(last_id) {
                return;
            }
            log.observer.clone()
        };
        let device = Owner::read_file(slot).ok().flatten().and_then(|owner| owner.device);
        let owner = device.map_or("an unknown device".into(), |name| format!("device {name:?}"));
        let message = format!(
            "replica {slot:?} has {} queued write(s) of {owner}, which a token with another device \
             name or other rights neither reads nor uploads. Unless that device is revoked, connect \
             with a token that has its name (`token create --renew` or `--device`) and its rights, or run \
             `lazypage sync {volume} --replica {slot:?}`",
            ids.len()
        );
        match observer {
            Some(observer) => observer(&message),
            None => drop(writeln!(std::io::stderr(), "lazypage: warning: {message}")),
        }
    }
}
