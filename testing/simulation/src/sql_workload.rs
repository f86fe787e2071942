//! Real clients that run SQL through the nodes, under the history checker and the SQL checker.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use lazypage_core::wire::{AdminReply, Frame, Operation, VolumeAdminOperation};
use lazypage_core::{Access, VolumeId};
use lazypage_history::{Recorder, VolumeReader, check_history};
use lazypage_sql_checker::{
    Application, Observer, ResolvingWriter, SingleWriter, Workload, audit_observed_commits,
    audit_workload,
};
use rand::{SeedableRng, random, random_bool, random_range, rngs::StdRng};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::clock::get_elapsed_time;
use crate::device::{
    SimulatedMachine,
    network::{DeviceTransport, MAX_REPLAY_DELAY},
};
use crate::keys::issue_token;
use crate::run::WorkloadKind;
use crate::scheduler::{run_thread, suspend_thread};
use crate::world::{World, retry_operation};

const VOLUME_NAME: &str = "jobs";
const DEVICE_COUNT: usize = 5;
/// Below the shortest retention of a snapshot.
const OBSERVATION_INTERVAL: Duration = Duration::from_millis(50);
const LEASE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Enough for a node to treat the volume as hot.
const BURST_STEP_COUNT: usize = 80;
const MAX_EXACT_THINK_TIME: Duration = Duration::from_millis(100);

enum Device {
    Application(Box<Application<SimulatedMachine>>),
    SingleWriter(Box<SingleWriter<SimulatedMachine>>),
    ResolvingWriter(Box<ResolvingWriter<SimulatedMachine>>),
}

impl Device {
    fn run_step(&mut self) {
        match self {
            Self::Application(application) => application.run_step(),
            Self::SingleWriter(writer) => writer.run_step(),
            Self::ResolvingWriter(writer) => writer.run_round(),
        }
    }

    fn stop_device(&mut self) {
        match self {
            Self::Application(application) => application.stop_device(),
            Self::SingleWriter(_) => {}
            Self::ResolvingWriter(writer) => writer.stop_devices(),
        }
    }

    fn drain_outbox(&mut self) {
        match self {
            Self::Application(application) => application.drain_outbox(),
            Self::SingleWriter(writer) => writer.drain_outbox(),
            Self::ResolvingWriter(_) => {}
        }
    }
}

/// Runs the devices of a workload whose result is known in every cell.
fn run_exact_workload(
    kind: WorkloadKind,
    world: Arc<World>,
    workload: Arc<Workload>,
    access: Access,
    is_stopping: &AtomicBool,
) -> Device {
    let create_machine = |name| SimulatedMachine::new(world.clone(), name, access);
    let random = StdRng::seed_from_u64(random());
    let mut device = match kind {
        WorkloadKind::SingleWriter | WorkloadKind::SharedTokens => Device::SingleWriter(
            SingleWriter::start(
                workload,
                create_machine("device0"),
                random,
                kind == WorkloadKind::SharedTokens,
            )
            .into(),
        ),
        _ => Device::ResolvingWriter(
            ResolvingWriter::start(workload, ["device0", "device1"].map(create_machine), random)
                .into(),
        ),
    };
    while !is_stopping.load(Relaxed) {
        device.run_step();
        suspend_thread(&Arc::default(), random_range(Duration::ZERO..MAX_EXACT_THINK_TIME));
    }
    device.stop_device();
    device
}

pub struct SqlWorkload {
    kind: WorkloadKind,
    world: Arc<World>,
    workload: Arc<Workload>,
    recorder: Recorder,
    is_stopping: Arc<AtomicBool>,
    device_tasks: Vec<JoinHandle<Device>>,
    drained_devices: Vec<Device>,
    observer: Arc<tokio::sync::Mutex<Observer>>,
}

/// From `burst_time` on, the device makes [`BURST_STEP_COUNT`] steps without a pause.
fn run_steps(mut device: Device, burst_time: Duration, is_stopping: &AtomicBool) -> Device {
    let max_think_time = Duration::from_millis(random_range(200..1200));
    let mut burst_steps = 0..BURST_STEP_COUNT;
    while !is_stopping.load(Relaxed) {
        device.run_step();
        if get_elapsed_time() < burst_time || burst_steps.next().is_none() {
            // A sleeping device keeps an old snapshot leased through many compactions.
            let max_time = if random_bool(0.01) { Duration::from_secs(15) } else { max_think_time };
            suspend_thread(&Arc::default(), random_range(Duration::ZERO..max_time));
        }
    }
    device.stop_device();
    device
}

async fn check_leases(world: Arc<World>, reader: VolumeReader) {
    loop {
        sleep(LEASE_CHECK_INTERVAL).await;
        let released_ids = world.lease_log.lock().released_ids.clone();
        let reply = reader.send_call(Operation::Admin(VolumeAdminOperation::ListLeases)).await;
        if let Ok([Frame::Admin(AdminReply::Leases(holds))]) = reply.as_deref() {
            world.lease_log.lock().check_holds(holds, &released_ids);
            world.count_event("checked_lease_lists");
        }
    }
}

impl SqlWorkload {
    /// Creates the volume, and starts the devices and the observer.
    pub async fn start(world: Arc<World>, kind: WorkloadKind) -> Self {
        let recorder = Recorder::open(Some(&world.directory.join("history"))).expect("a recorder");
        let create_generator = || StdRng::seed_from_u64(random());
        let workload = match kind {
            WorkloadKind::Sql => {
                Workload::generate(VOLUME_NAME, true, recorder.clone(), &mut create_generator())
            }
            WorkloadKind::Contention => {
                Workload::generate_contended(VOLUME_NAME, recorder.clone(), &mut create_generator())
            }
            _ => Workload::generate_exact(VOLUME_NAME, recorder.clone(), &mut create_generator()),
        };
        let transport =
            recorder.wrap_transport(Arc::new(DeviceTransport::new(world.clone(), None)));
        let token = issue_token(&world.directory, "observer", Access::Admin);
        let reader = VolumeReader::new(transport, &token, VOLUME_NAME);
        let (id, page_size) = (VolumeId(random()), workload.get_page_size());
        let creation = Operation::Admin(VolumeAdminOperation::Create {
            id,
            page_size,
            is_importing: false,
            is_restore: false,
            keeps_tokens: false,
            is_declared_new: false,
        });
        retry_operation(async || reader.send_call(creation.clone()).await)
            .await
            .expect("a new volume");

        let (is_stopping, mut device_tasks) = (Arc::new(AtomicBool::new(false)), Vec::new());
        let start_device = async |index, name: &str, access| {
            let (machine, workload) =
                (SimulatedMachine::new(world.clone(), name, access), workload.clone());
            run_thread(move || Application::start(workload, index, machine, create_generator()))
                .await
        };
        let mut loader = start_device(DEVICE_COUNT, "loader", Access::Write).await;
        run_thread(move || loader.load_database()).await;
        let burst_time =
            Duration::from_secs(if random_bool(0.2) { random_range(5..50) } else { u64::MAX });
        let access = match random_range(0..10) {
            0..3 => Access::Submit,
            3..7 if kind == WorkloadKind::Contention => Access::Admin,
            _ => Access::Write,
        };
        if !kind.has_applications() {
            let (world, workload, is_stopping) =
                (world.clone(), workload.clone(), is_stopping.clone());
            device_tasks.push(tokio::spawn(run_thread(move || {
                run_exact_workload(kind, world, workload, access, &is_stopping)
            })));
        }
        for index in (0..DEVICE_COUNT).filter(|_| kind.has_applications()) {
            // Clones have one token. With `submit` access, another one would hide their results.
            let name = format!("device{}", if access == Access::Submit { 0 } else { index % 3 });
            let device = Device::Application(start_device(index, &name, access).await.into());
            let is_stopping = is_stopping.clone();
            device_tasks.push(tokio::spawn(run_thread(move || {
                run_steps(device, burst_time, &is_stopping)
            })));
        }
        tokio::spawn(check_leases(world.clone(), reader.clone()));
        let observer = Arc::new(tokio::sync::Mutex::new(Observer::new(reader)));
        let shared_observer = observer.clone();
        tokio::spawn(async move {
            loop {
                let _ = shared_observer.lock().await.copy_new_snapshots().await;
                sleep(OBSERVATION_INTERVAL).await;
            }
        });
        let drained_devices = Vec::new();
        Self {
            kind,
            world,
            workload,
            recorder,
            is_stopping,
            device_tasks,
            drained_devices,
            observer,
        }
    }

    pub fn stop_devices(&self) {
        self.is_stopping.store(true, Relaxed);
    }

    /// Waits until each stopped device has sent its outbox. A stuck sequencer, reservation or worker
    /// makes that fail.
    pub async fn drain_outboxes(&mut self) {
        let drain_outbox = async |task: JoinHandle<Device>| {
            let mut device = task.await.expect("a panic exits the process");
            let drain = move || {
                device.drain_outbox();
                device
            };
            run_thread(drain).await
        };
        self.drained_devices = join_all(self.device_tasks.drain(..).map(drain_outbox)).await;
    }

    /// Checks the history. If the cluster `is_available`, every outbox has been drained, and it
    /// also checks all SQL. Otherwise it checks the SQL of the commits before the halt.
    pub async fn check_history(mut self, is_available: bool) {
        let mut last_device = None;
        if is_available {
            let mut device = self.drained_devices.remove(0);
            // A delayed request may still commit a write whose device was restored.
            sleep(MAX_REPLAY_DELAY).await;
            let collect_outcomes = move || {
                if let Device::Application(application) = &mut device {
                    application.collect_outcomes();
                }
                device
            };
            last_device = Some(run_thread(collect_outcomes).await);
            let copy_snapshots = async || self.observer.lock().await.copy_new_snapshots().await;
            retry_operation(copy_snapshots).await.expect("the head is readable");
        } else if self.kind.has_applications() {
            // Each call in progress ends with its timeout.
            join_all(self.device_tasks).await;
            audit_observed_commits(&self.workload, &*self.observer.lock().await);
        }
        self.recorder.flush().expect("the history is written");
        let report = check_history(&self.world.directory.join("history")).expect("a valid history");
        if let Some(violation) = report.violations.first() {
            panic!("{violation}");
        }
        match last_device {
            Some(Device::Application(_)) => {
                audit_workload(&self.workload, &*self.observer.lock().await)
            }
            Some(Device::SingleWriter(writer)) => writer.check_head(&*self.observer.lock().await),
            Some(Device::ResolvingWriter(_)) | None => {}
        }
        for (name, count) in self.workload.get_coverage().into_iter().chain(report.coverage) {
            self.world.record_history(name, count, count);
        }
    }
}
