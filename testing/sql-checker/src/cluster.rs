//! Runs a workload on a real cluster, with one thread for each device.

use std::{
    path::PathBuf,
    sync::Arc,
    thread::{JoinHandle, scope, sleep},
    time::{Duration, Instant},
};

use futures::executor::block_on;
use lazypage_client::{
    Client, ClientConfig, DeviceStore, FileStore, MemoryStore, SystemPlatform, Transport,
};
use lazypage_core::Access;
use lazypage_history::{Recorder, VolumeReader};
use lazypage_transport::NativeTransport;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tempfile::TempDir;

use crate::{Application, Coverage, Files, Hardware, Machine, Observer, Workload, audit_workload};

const DEVICE_COUNT: usize = 5;
const OBSERVATION_INTERVAL: Duration = Duration::from_millis(50);
const FINAL_OBSERVATION_TIMEOUT: Duration = Duration::from_secs(180);

/// The settings of [`check_volumes`].
#[derive(Clone)]
pub struct ClusterRun {
    /// Its token needs `admin` access.
    pub config: ClientConfig,
    pub recorder: Recorder,
    /// The parent of the replicas' directories. Without it, they are in memory.
    pub replica_directory: Option<PathBuf>,
    /// Whether calls may fail. The faults must end with the steps.
    pub has_faults: bool,
    /// Of each device.
    pub step_count: usize,
    /// The steps start at even intervals within this time, unless the device is late.
    pub duration: Duration,
}

impl ClusterRun {
    fn connect_transport(&self) -> Arc<dyn Transport> {
        Arc::new(NativeTransport::new(&self.config).expect("a valid configuration"))
    }
}

struct RealMachine<'a> {
    run: &'a ClusterRun,
    directory: Option<TempDir>,
    memory_store: MemoryStore,
    threads: Vec<JoinHandle<()>>,
}

impl Machine for RealMachine<'_> {
    fn start_device(&mut self, replacement: Option<&Files>) -> Hardware {
        let store: Arc<dyn DeviceStore> = if let Some(parent) = &self.run.replica_directory {
            self.directory.take_if(|_| replacement.is_some());
            let directory = self.directory.get_or_insert_with(|| TempDir::new_in(parent).unwrap());
            let store = FileStore::open(directory.path()).unwrap();
            for (name, content) in replacement.into_iter().flatten() {
                store.open_file(name).and_then(|file| file.write_at(0, content)).unwrap();
            }
            Arc::new(store)
        } else {
            if let Some(files) = replacement {
                self.memory_store = MemoryStore::from_files(files.clone());
            }
            Arc::new(self.memory_store.clone())
        };
        let (transport, token) = (self.run.connect_transport(), self.run.config.token.clone());
        Hardware {
            transport,
            platform: Arc::new(SystemPlatform::default()),
            store,
            token,
            access: Access::Admin,
        }
    }

    /// A thread cannot crash by itself. The application also continues on copies of its open files.
    fn schedule_crash(&mut self) {}

    fn has_crashed(&self) -> bool {
        false
    }

    fn start_thread(&mut self, work: Box<dyn FnOnce() + Send>) {
        self.threads.push(std::thread::spawn(work));
    }

    fn join_threads(&mut self) {
        self.threads.drain(..).for_each(|thread| thread.join().expect("a sync does not panic"));
    }

    fn sleep(&self, duration: Duration) {
        sleep(duration);
    }
}

/// Calls `work` for all `devices` at once, and copies the new snapshots meanwhile.
fn run_devices<D: Send>(devices: &mut [D], observer: &mut Observer, work: impl Fn(&mut D) + Sync) {
    scope(|scope| {
        let threads: Vec<_> = devices.iter_mut().map(|it| scope.spawn(|| work(it))).collect();
        while !threads.iter().all(|thread| thread.is_finished()) {
            let _ = block_on(observer.copy_new_snapshots());
            sleep(OBSERVATION_INTERVAL);
        }
    });
}

/// Creates the volume `volume_name`, runs its devices and audits it. A violation is a panic.
fn check_volume(run: &ClusterRun, volume_name: &str, seed: u64) -> Coverage {
    let random = &mut StdRng::seed_from_u64(seed);
    let workload = Workload::generate(volume_name, run.has_faults, run.recorder.clone(), random);
    let (transport, token) =
        (run.recorder.wrap_transport(run.connect_transport()), &run.config.token);
    let admin = Client::new(transport.clone(), token).get_admin();
    admin.create_volume(volume_name, workload.get_page_size()).expect("a new volume");
    let start_device = |index| {
        let machine = RealMachine {
            run,
            directory: None,
            memory_store: MemoryStore::default(),
            threads: Vec::new(),
        };
        Application::start(workload.clone(), index, machine, StdRng::seed_from_u64(random.random()))
    };
    let mut devices: Vec<_> = (0..DEVICE_COUNT).map(start_device).collect();
    devices[0].load_database();
    let (observer, start_time) =
        (&mut Observer::new(VolumeReader::new(transport, token, volume_name)), Instant::now());
    run_devices(&mut devices, observer, |device| {
        for step_index in 0..run.step_count {
            let step_time = run.duration.mul_f64(step_index as f64 / run.step_count as f64);
            sleep(step_time.saturating_sub(start_time.elapsed()));
            device.run_step();
        }
    });
    run_devices(&mut devices, observer, Application::drain_outbox);
    devices[0].collect_outcomes();
    let deadline = Instant::now() + FINAL_OBSERVATION_TIMEOUT;
    while let Err(error) = block_on(observer.copy_new_snapshots()) {
        assert!(Instant::now() < deadline, "P5: volume {volume_name} is unreadable: {error}");
        sleep(OBSERVATION_INTERVAL);
    }
    audit_workload(&workload, observer);
    workload.get_coverage()
}

/// Runs and audits a new volume for each of `seeds`, on `thread_count` threads. Returns the total
/// coverage and the seeds that failed, whose panics are on the standard error.
pub fn check_volumes(
    run: &ClusterRun,
    name_prefix: &str,
    seeds: std::ops::Range<u64>,
    thread_count: usize,
) -> (Coverage, Vec<u64>) {
    let state = parking_lot::Mutex::new((seeds, Coverage::new(), Vec::new()));
    let run_worker = || {
        while let Some(seed) = { state.lock().0.next() } {
            let name = format!("{name_prefix}{seed}");
            let check = std::panic::AssertUnwindSafe(|| check_volume(run, &name, seed));
            let result = std::panic::catch_unwind(check);
            let (_, totals, failed_seeds) = &mut *state.lock();
            failed_seeds.extend(result.is_err().then_some(seed));
            for (name, count) in result.unwrap_or_default() {
                *totals.entry(name).or_default() += count;
            }
        }
    };
    scope(|scope| (0..thread_count).for_each(|_| _ = scope.spawn(run_worker)));
    let (_, coverage, failed_seeds) = state.into_inner();
    (coverage, failed_seeds)
}
