//! The hardware of a simulated device: its clock, and the power that its disk and network share.

mod disk;
pub mod leases;
pub mod network;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use lazypage_client::Platform;
use lazypage_core::Access;
use lazypage_sql_checker::{FaultyMachine, Files, Hardware, Machine};
use parking_lot::Mutex;
use rand::{random, random_bool, random_range};
use tokio::sync::Notify;

use self::{disk::Disk, network::DeviceTransport};
use crate::clock::{START_UNIX_TIME, get_elapsed_time};
use crate::keys::{issue_expired_token, issue_token};
use crate::scheduler::{run_thread, suspend_thread};
use crate::world::World;

const DAY_MS: i64 = 24 * 60 * 60 * 1000;

/// The power of a device from one start to the next.
#[derive(Default)]
pub struct Power {
    /// If set, the power fails after this many more disk operations and messages.
    remaining_step_count: Mutex<Option<u32>>,
    /// If set, the disk is full, and a file can grow only to the next multiple of this size.
    full_disk_block_bytes: Mutex<Option<u64>>,
}

impl Power {
    /// Counts a step, and returns whether the power lasts for it.
    fn take_step(&self) -> bool {
        self.remaining_step_count.lock().iter_mut().for_each(|it| *it = it.saturating_sub(1));
        !self.has_failed()
    }

    fn has_failed(&self) -> bool {
        *self.remaining_step_count.lock() == Some(0)
    }
}

struct DevicePlatform {
    power: Arc<Power>,
    clock_error_ms: i64,
    /// After a crash, the calls in progress reach their timeouts at once.
    skipped_ns: AtomicU64,
    notify: Arc<Notify>,
}

impl Platform for DevicePlatform {
    fn get_unix_time_ms(&self) -> u64 {
        let time_ms = (START_UNIX_TIME + get_elapsed_time()).as_millis() as u64;
        time_ms.saturating_add_signed(self.clock_error_ms)
    }

    fn get_monotonic_time(&self) -> Duration {
        get_elapsed_time() + Duration::from_nanos(self.skipped_ns.load(Relaxed))
    }

    fn generate_random_bytes(&self) -> [u8; 16] {
        random()
    }

    fn is_cooperative(&self) -> bool {
        true
    }

    fn wait_for_wakeup(&self, timeout: Duration) {
        let timeout = timeout.max(Duration::from_millis(1));
        match self.power.has_failed() {
            true => _ = self.skipped_ns.fetch_add(timeout.as_nanos() as u64, Relaxed),
            false => suspend_thread(&self.notify, timeout),
        }
    }

    fn wake_waiters(&self) {
        self.notify.notify_waiters();
    }
}

pub struct SimulatedMachine {
    world: Arc<World>,
    token: String,
    access: Access,
    power: Arc<Power>,
    disk: Disk,
}

impl SimulatedMachine {
    pub fn new(world: Arc<World>, name: &str, access: Access) -> Self {
        let token = issue_token(&world.directory, name, access);
        let power = Arc::<Power>::default();
        Self { world, token, access, disk: Disk::new(power.clone(), random(), Files::new()), power }
    }
}

impl Machine for SimulatedMachine {
    fn start_device(&mut self, replacement: Option<&Files>) -> Hardware {
        // Requests in flight continue, and their replies are lost.
        *std::mem::take(&mut self.power).remaining_step_count.lock() = Some(0);
        let power = self.power.clone();
        self.disk = match replacement {
            Some(files) => Disk::new(power.clone(), random(), files.clone()),
            None => self.disk.restart_disk(power.clone()),
        };
        let clock_error_ms = if random_bool(0.3) { random_range(-DAY_MS..DAY_MS) } else { 0 };
        let (skipped_ns, notify) = Default::default();
        Hardware {
            transport: Arc::new(DeviceTransport::new(self.world.clone(), Some(power.clone()))),
            platform: Arc::new(DevicePlatform { power, clock_error_ms, skipped_ns, notify }),
            store: Arc::new(self.disk.clone()),
            token: self.token.clone(),
            access: self.access,
        }
    }

    fn schedule_crash(&mut self) {
        let max_step_count = if random_bool(0.5) { 10 } else { 100 };
        self.power.remaining_step_count.lock().get_or_insert(random_range(1..max_step_count));
    }

    fn has_crashed(&self) -> bool {
        self.power.has_failed()
    }

    fn start_thread(&mut self, work: Box<dyn FnOnce() + Send>) {
        tokio::spawn(run_thread(work));
    }

    /// A thread runs only while the caller waits, which an offline call never does.
    fn join_threads(&mut self) {}

    fn sleep(&self, duration: Duration) {
        suspend_thread(&Arc::default(), duration);
    }
}

impl FaultyMachine for SimulatedMachine {
    fn set_disk_full(&mut self, is_full: bool) {
        // With large blocks, the journal can still grow while the cache cannot.
        let draw_block_bytes = || if random_bool(0.3) { 1 } else { 4096 };
        *self.power.full_disk_block_bytes.lock() = is_full.then(draw_block_bytes);
    }

    fn get_token(&self, is_valid: bool) -> String {
        match is_valid {
            true => self.token.clone(),
            false => issue_expired_token(&self.world.directory, self.access),
        }
    }
}
