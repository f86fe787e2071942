//! Wakes every thread that waits on a replica, whenever a stream or the shared state changes.

use std::{sync::Arc, task::Wake, time::Duration};

use lazypage_core::transport::Transport;
use parking_lot::{Condvar, Mutex};

/// wasm32 has one thread and cannot block on a condition variable, so it polls at this interval.
const POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Signal {
    generation: Mutex<u64>,
    condition: Condvar,
}

impl Signal {
    pub fn get_generation(&self) -> u64 {
        *self.generation.lock()
    }

    pub fn notify_waiters(&self) {
        *self.generation.lock() += 1;
        self.condition.notify_all();
    }

    /// Blocks for at most `timeout`, unless there was a notification after `generation`.
    pub fn wait_for_change(&self, generation: u64, timeout: Duration, transport: &dyn Transport) {
        let mut current = self.generation.lock();
        if *current != generation {
            return;
        }
        if cfg!(target_family = "wasm") {
            drop(current);
            futures::executor::block_on(transport.sleep(timeout.min(POLL_INTERVAL)));
        } else {
            self.condition.wait_for(&mut current, timeout);
        }
    }
}

impl Wake for Signal {
    fn wake(self: Arc<Self>) {
        self.notify_waiters();
    }
}
