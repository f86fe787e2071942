//! Finds the objects that the shard refers to and object storage lacks.
//!
//! An audit costs two listings, so it runs only when the cluster's status is requested.

use std::{collections::BTreeSet, time::Duration};

use lazypage_core::Result;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout_at},
};

use crate::{Shard, checkpoint::list_checkpoints};

/// For this long after an audit, requests get its result.
const MIN_AUDIT_INTERVAL: Duration = Duration::from_secs(10);
/// While an audit takes longer than this, requests get the result of the previous one.
const AUDIT_WAIT_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_LISTED_VOLUME_COUNT: usize = 20;

/// The result of an audit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MissingObjects {
    /// The number of referenced objects that a listing lacked.
    pub object_count: usize,
    /// The name of one of them.
    pub first_object: Option<String>,
    /// The names of the first volumes that refer to them.
    pub volumes: Vec<String>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum AuditPhase {
    #[default]
    Idle,
    /// Requests wait for the result until this time.
    Running(Instant),
    Finished,
}

/// The audits of the current term.
#[derive(Default)]
pub(super) struct AuditState {
    phase: AuditPhase,
    /// `None` if the last audit has failed.
    result: Option<MissingObjects>,
}

impl Shard {
    /// On the leader, starts an audit if one is due. Returns the latest result, or `None` if object
    /// storage has not been listed.
    pub async fn find_missing_objects(&self) -> Option<MissingObjects> {
        let audit = &self.background.audit;
        audit.send_if_modified(|state| {
            let is_due = state.phase == AuditPhase::Idle;
            if is_due {
                state.phase = AuditPhase::Running(Instant::now() + AUDIT_WAIT_TIMEOUT);
            }
            is_due
        });
        let phase = audit.borrow().phase;
        if let AuditPhase::Running(deadline) = phase {
            let _ = timeout_at(deadline, wait_for_phase_end(audit, phase)).await;
        }
        audit.borrow().result.clone()
    }

    pub(super) async fn run_audit_loop(&self) {
        let audit = &self.background.audit;
        audit.send_replace(AuditState::default());
        loop {
            wait_for_phase_end(audit, AuditPhase::Idle).await;
            let result = self.audit_objects().await.ok();
            audit.send_replace(AuditState { phase: AuditPhase::Finished, result });
            sleep(MIN_AUDIT_INTERVAL).await;
            audit.send_modify(|state| state.phase = AuditPhase::Idle);
        }
    }

    async fn audit_objects(&self) -> Result<MissingObjects> {
        let stored_id =
            self.background.committed_checkpoint.borrow().as_ref().map(|summary| summary.id);
        let checkpoint_id = stored_id.max(*self.group.get_state_machine().loaded_checkpoint.lock());
        let referenced = self.collect_referenced_objects();
        let mut layer_ids = BTreeSet::from_iter(referenced.iter().map(|object| object.id));
        if !layer_ids.is_empty() {
            let listed = self.list_readable_objects(&referenced).await?;
            layer_ids.retain(|id| !listed.contains_key(id));
        }
        // One listing can miss both a new checkpoint and the one that it replaces.
        let mut missing_checkpoint = checkpoint_id;
        for _ in 0..2 {
            if let Some(expected_id) = missing_checkpoint {
                let listed = list_checkpoints(&*self.object_store, self.id).await?;
                missing_checkpoint.take_if(|_| listed.iter().any(|id| *id >= expected_id));
            }
        }
        if layer_ids.is_empty() && missing_checkpoint.is_none() {
            return Ok(MissingObjects::default());
        }
        // A sweep, also that of a later leader, may have deleted objects that are no longer referenced.
        self.read_barrier().await?;
        let mut paths = BTreeSet::from_iter(missing_checkpoint.map(|id| id.to_path()));
        let mut volumes = BTreeSet::new();
        for volume in self.lock_state().iter_volumes() {
            for extent in volume.iter_extents().filter(|extent| layer_ids.contains(&extent.object))
            {
                paths.insert(extent.object.to_path());
                volumes.insert(volume.name.clone());
            }
        }
        Ok(MissingObjects {
            object_count: paths.len(),
            first_object: paths.first().map(ToString::to_string),
            volumes: volumes
                .iter()
                .take(MAX_LISTED_VOLUME_COUNT)
                .map(ToString::to_string)
                .collect(),
        })
    }
}

async fn wait_for_phase_end(audit: &watch::Sender<AuditState>, phase: AuditPhase) {
    let _ = audit.subscribe().wait_for(|state| state.phase != phase).await;
}
