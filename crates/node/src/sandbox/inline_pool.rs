//! The inline workers of a node, and the choice of one for a job.
//!
//! A thread blocks while it uses one, so there are at most as many as threads that serve requests.

use std::{sync::Arc, time::Instant};

use lazypage_core::{Result, VolumeId};
use lazypage_layers::PageArena;
use parking_lot::Mutex;

use super::{
    inline_worker::{ConnectionId, InlineWorker},
    worker_pool::IDLE_TIMEOUT,
};

pub struct InlinePool {
    /// The node's pages, which each worker maps.
    arena: Arc<PageArena>,
    /// Least recently used first, each with the time of that use.
    idle_workers: Mutex<Vec<(InlineWorker, Instant)>>,
}

impl InlinePool {
    pub fn new(arena: Arc<PageArena>) -> Self {
        Self { arena, idle_workers: Mutex::default() }
    }

    fn start_worker(&self) -> Result<InlineWorker> {
        InlineWorker::start(self.arena.get_descriptor())
    }

    /// Takes an idle worker, preferably one that has `connection` or knows the volume, or starts one.
    pub(super) fn acquire_worker(
        &self,
        volume_id: VolumeId,
        connection: Option<&ConnectionId>,
    ) -> Result<InlineWorker> {
        let idle = {
            let mut workers = self.idle_workers.lock();
            let index = connection
                .and_then(|id| workers.iter().rposition(|(worker, _)| worker.has_connection(id)))
                .or_else(|| workers.iter().rposition(|(worker, _)| worker.knows_volume(volume_id)))
                .or(workers.len().checked_sub(1));
            index.map(|index| workers.remove(index).0)
        };
        let mut worker = idle.map_or_else(|| self.start_worker(), Ok)?;
        worker.record_volume(volume_id);
        Ok(worker)
    }

    /// Makes `worker`, whose job has ended, available to other threads.
    pub(super) fn release_worker(&self, worker: InlineWorker) {
        self.idle_workers.lock().push((worker, Instant::now()));
    }

    /// Drops the workers that have died or been idle for long, and keeps one ready.
    pub fn run_maintenance(&self) {
        let mut workers = self.idle_workers.lock();
        workers.retain_mut(|(worker, _)| worker.is_running());
        while workers.len() > 1 && workers[0].1.elapsed() > IDLE_TIMEOUT {
            workers.remove(0);
        }
        if workers.is_empty() {
            drop(workers);
            // The next script reports a failure.
            _ = self.start_worker().map(|worker| self.release_worker(worker));
        }
    }
}
