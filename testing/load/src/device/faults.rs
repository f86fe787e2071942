//! Faults of a device: it is killed, restored from a backup or cloned, and its clock jumps.

use std::sync::Arc;
use std::time::Duration;

use crate::link::Link;
use rand::Rng;

use super::process::{Process, ProcessStart};
use super::{Device, Inner};
use crate::driver::StoreImage;
use crate::random::{RandomStream, draw_interarrival_s};

/// A commit or a sync changes the store about this often.
const MAX_OPERATIONS_BEFORE_CRASH: u32 = 12;
const MAX_CLOCK_OFFSET_MS: i64 = 400 * 24 * 60 * 60 * 1000;
const MAX_CLONE_DELAY_S: f64 = 3.0;

/// The fault state of one device.
pub struct DeviceFaults {
    random: RandomStream,
    /// Taken at an earlier fault.
    backup: Option<StoreImage>,
    is_restore_due: bool,
}

impl DeviceFaults {
    pub fn new(random: RandomStream) -> Self {
        Self { random, backup: None, is_restore_due: false }
    }

    /// Returns the times of the faults, a Poisson process of `mean_interval_s`.
    pub fn draw_times(&mut self, mean_interval_s: f64, duration_s: f64) -> Vec<f64> {
        let draw_next = |time_s: &f64| {
            Some(time_s + draw_interarrival_s(&mut self.random, 1.0 / mean_interval_s))
        };
        std::iter::successors(Some(0.0), draw_next)
            .skip(1)
            .take_while(|it| *it < duration_s)
            .collect()
    }

    /// Returns what follows the crash of `process`.
    pub fn recover_store(&mut self, process: &Process) -> ProcessStart {
        let clock_offset_ms = self.random.random_range(-MAX_CLOCK_OFFSET_MS..MAX_CLOCK_OFFSET_MS);
        let backup = self.backup.clone().filter(|_| std::mem::take(&mut self.is_restore_due));
        let is_restored = backup.is_some();
        let power_loss = self.random.random_bool(0.5).then_some(&mut self.random);
        let image = backup.unwrap_or_else(|| process.driver.store.crash_store(power_loss));
        ProcessStart { image, copy_name: None, is_restored, clock_offset_ms }
    }
}

impl Device {
    pub(super) fn inject_fault(self: &Arc<Self>, inner: &mut Inner) {
        let (Some(faults), Some(process)) = (&mut inner.faults, &inner.process) else { return };
        inner.state.log.counters.device_fault_count += 1;
        let image = process.driver.store.copy_image();
        match faults.random.random_range(0..5) {
            0 => drop(process.driver.store.crash_store(None)),
            1 | 2 => process
                .driver
                .store
                .crash_after(faults.random.random_range(0..MAX_OPERATIONS_BEFORE_CRASH)),
            3 => {
                faults.is_restore_due = true;
                faults.backup.get_or_insert(image);
                process.driver.store.crash_store(None);
                return;
            }
            _ => {
                let delay =
                    Duration::from_secs_f64(faults.random.random::<f64>() * MAX_CLONE_DELAY_S);
                let link = Link::new(
                    self.environment.get_link_profile(self.get_group()),
                    faults.random.random(),
                );
                let (device, image) = (self.clone(), image.clone());
                std::thread::spawn(move || device.run_clone(&link, image, delay));
            }
        }
        faults.backup = Some(image);
    }

    /// Syncs a copy of the device once, which sends the writes in its outbox a second time.
    fn run_clone(&self, link: &Link, image: StoreImage, delay: Duration) {
        std::thread::sleep(delay);
        let copy_name = Some(format!("{}-clone-{:08x}", self.name, rand::random::<u32>()));
        match Process::open_process(
            self,
            link,
            ProcessStart { image, copy_name, ..Default::default() },
        ) {
            Ok(process) => {
                process.set_online(true);
                // The original device and the checks show whether it did any harm.
                let _ = process.sync_replica();
            }
            Err(error) => {
                self.inner.lock().state.add_violation(format!("cannot open a clone: {error:#}"))
            }
        }
    }
}
