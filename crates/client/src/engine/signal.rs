//! Wakes every thread that waits on a replica, whenever a stream or the shared state changes.

use std::{sync::Arc, task::Wake, time::Duration};

use lazypage_core::locks::{Condvar, Mutex};

use crate::Platform;

pub(super) struct Signal {
    /// A cooperative platform does the waiting itself, without `condition`.
    platform: Arc<dyn Platform>,
    generation: Mutex<u64>,
    condition: Condvar,
}

impl Signal {
    pub fn new(platform: Arc<dyn Platform>) -> Self {
        Self { platform, generation: Mutex::new(0), condition: Condvar::new() }
    }

    pub fn get_generation(&self) -> u64 {
        *self.generation.lock()
    }

    pub fn notify_waiters(&self) {
        *self.generation.lock() += 1;
        if self.platform.is_cooperative() {
            self.platform.wake_waiters();
        } else {
            self.condition.notify_all();
        }
    }

    /// Blocks for at most `timeout`, unless there was a notification after `generation`.
    pub fn wait_for_change(&self, generation: u64, timeout: Duration) {
        let mut current = self.generation.lock();
        if *current != generation {
            return;
        }
        if self.platform.is_cooperative() {
            drop(current);
            self.platform.wait_for_wakeup(timeout);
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
