//! Lets an exchange decide its slow writes after its device has cancelled the call.
//!
//! The device sends a queued write until it has an outcome. If each cancellation ended the run, a write
//! that needs more time than a wake would never commit. Only an exchange that has begun a slow step is
//! detached, and only one for each first write. See `journal/decisions/attempt-progress.md`.

use std::{collections::HashSet, sync::Arc, time::Duration};

use lazypage_core::{TransactionId, VolumeId};
use parking_lot::Mutex;

/// A detached exchange ends after a period of this length in which it has begun no slow step.
const STEP_TIMEOUT: Duration = Duration::from_secs(120);

/// The first write of an exchange.
type WriteKey = (VolumeId, TransactionId);

/// The first writes of a node's detached exchanges. Each entry belongs to a running request.
#[derive(Clone, Default)]
pub struct DetachedWrites(Arc<Mutex<HashSet<WriteKey>>>);

/// Holds an entry of [`DetachedWrites`] until it is dropped.
struct DetachedGuard(DetachedWrites, WriteKey);

impl Drop for DetachedGuard {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}

#[derive(Default)]
struct State {
    /// Present while the request decides writes that its device would send again.
    key: Option<WriteKey>,
    slow_step_count: u64,
    guard: Option<DetachedGuard>,
}

/// Whether one request continues after its cancellation.
#[derive(Default)]
pub struct Detachment(Mutex<State>);

impl Detachment {
    /// Permits a detachment until [`Self::end_writes`].
    pub fn begin_writes(&self, volume_id: VolumeId, first_id: TransactionId) {
        self.0.lock().key = Some((volume_id, first_id));
    }

    /// Forbids a later detachment.
    pub fn end_writes(&self) {
        self.0.lock().key = None;
    }

    /// Notes the start of work that a repetition of the request could not reuse.
    pub fn record_slow_step(&self) {
        self.0.lock().slow_step_count += 1;
    }

    /// Returns whether the request, which is cancelled, continues.
    pub fn try_detach(&self, writes: &DetachedWrites) -> bool {
        let mut state = self.0.lock();
        let Some(key) = state.key.filter(|_| state.slow_step_count > 0) else { return false };
        if state.guard.is_none() && writes.0.lock().insert(key) {
            state.guard = Some(DetachedGuard(writes.clone(), key));
        }
        state.guard.is_some()
    }

    /// Completes when the request, which is cancelled, must end.
    pub async fn delay_cancellation(&self, writes: &DetachedWrites) {
        let mut step_count = 0;
        while self.try_detach(writes) {
            let earlier_count = std::mem::replace(&mut step_count, self.0.lock().slow_step_count);
            if step_count == earlier_count {
                return;
            }
            tokio::time::sleep(STEP_TIMEOUT).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    fn start_slow_exchange(first_id: u8) -> Detachment {
        let detachment = Detachment::default();
        detachment.begin_writes(VolumeId([1; 16]), TransactionId([first_id; 16]));
        detachment.record_slow_step();
        detachment
    }

    #[test]
    fn only_one_slow_exchange_of_a_write_is_detached() {
        let (writes, other) = (DetachedWrites::default(), Detachment::default());
        other.begin_writes(VolumeId([1; 16]), TransactionId([1; 16]));
        assert!(!other.try_detach(&writes));
        other.record_slow_step();
        other.end_writes();
        assert!(!other.try_detach(&writes));

        let [original, duplicate, later] = [1, 1, 2].map(start_slow_exchange);
        let results = [&original, &duplicate, &later, &original].map(|it| it.try_detach(&writes));
        assert_eq!(results, [true, false, true, true]);
        drop(original);
        assert!(duplicate.try_detach(&writes));
    }

    #[tokio::test(start_paused = true)]
    async fn only_steps_extend_a_detached_exchange() {
        let (writes, detachment) = (DetachedWrites::default(), start_slow_exchange(1));
        let start_time = Instant::now();
        let run_step = async {
            sleep(STEP_TIMEOUT / 2).await;
            detachment.record_slow_step();
        };
        tokio::join!(detachment.delay_cancellation(&writes), run_step);
        assert_eq!(start_time.elapsed(), 2 * STEP_TIMEOUT);
    }
}
