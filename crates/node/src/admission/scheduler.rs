//! Bounds the runnable requests of each volume, so that one volume's backlog delays no other volume.
//!
//! A request needs one of its volume's permits from its wake-up to the end of the following poll. It
//! holds none while it waits for anything else, so no code has to release one. The runtime's queue
//! therefore has only a few requests of each volume. The others wait here, in the order of their
//! [`Priority`]. See `journal/decisions/volume-admission.md`.
//!
//! A task of an endpoint's batch needs no permit, which it would hold until the next tick. It leaves
//! the batch if its volume has a queue.
//!
//! Invariant: a request waits for a permit only while all permits belong to runnable requests.

use std::{
    collections::{BTreeMap, HashMap},
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll, Wake, Waker, ready},
};

use futures::task::AtomicWaker;
use lazypage_transport::batch::{is_in_batch, leave_batch, run_time_slice};
use parking_lot::Mutex;

use super::queue::VolumeKey;

/// While both wait, wakes get this many permits for each one of the other requests.
const WAKE_WEIGHT: usize = 3;

/// The order in a queue: the priority, and the arrival number.
type Rank = (Priority, u64);

/// Decides which waiting request of a volume runs next. It delays no request while a permit is free.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// It precedes all others.
    Urgent,
    /// It belongs to an admitted wake. Those have a queue of their own, with [`WAKE_WEIGHT`].
    Wake,
    Normal,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Status {
    /// It waits for an event.
    Idle,
    /// It waits for a permit.
    Queued,
    /// It has a permit, and its task is woken.
    Runnable,
    Running,
    /// It was woken while it was running.
    Notified,
    Finished,
}

struct VolumeState {
    free_permit_count: usize,
    /// Those of the other priorities, and that of wakes.
    queues: [BTreeMap<Rank, Arc<Request>>; 2],
    /// The consecutive permits that wakes have got.
    wake_grant_count: usize,
}

impl VolumeState {
    fn count_queued(&self) -> usize {
        self.queues.iter().map(BTreeMap::len).sum()
    }

    /// Returns the next queued request with a permit, if one is free. The caller must wake its task.
    fn grant_permit(&mut self) -> Option<Arc<Request>> {
        let remaining_count = self.free_permit_count.checked_sub(1)?;
        let [others, wakes] = &mut self.queues;
        let is_wake_next = others.first_key_value().is_none_or(|((priority, _), _)| {
            *priority != Priority::Urgent
                && !wakes.is_empty()
                && self.wake_grant_count < WAKE_WEIGHT
        });
        let (_, request) = if is_wake_next { wakes } else { others }.pop_first()?;
        self.wake_grant_count = if is_wake_next { self.wake_grant_count + 1 } else { 0 };
        self.free_permit_count = remaining_count;
        *request.status.lock() = Status::Runnable;
        Some(request)
    }
}

struct Request {
    volume: Arc<Mutex<VolumeState>>,
    rank: Rank,
    /// It changes only under the lock of `volume`.
    status: Mutex<Status>,
    task_waker: AtomicWaker,
}

impl Request {
    /// Sets the status to `transition` of it, and passes on any free permit.
    fn update_status(self: &Arc<Self>, transition: impl FnOnce(Status) -> Status) {
        let has_permit =
            |status| matches!(status, Status::Runnable | Status::Running | Status::Notified);
        let mut volume = self.volume.lock();
        let old_status = *self.status.lock();
        let new_status = transition(old_status);
        *self.status.lock() = new_status;
        volume.free_permit_count += usize::from(has_permit(old_status) && !has_permit(new_status));
        let queue = &mut volume.queues[usize::from(self.rank.0 == Priority::Wake)];
        if new_status == Status::Queued {
            queue.insert(self.rank, self.clone());
        } else if old_status == Status::Queued {
            queue.remove(&self.rank);
        }
        let granted = volume.grant_permit();
        drop(volume);
        granted.inspect(|request| request.task_waker.wake());
    }
}

impl Wake for Request {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.update_status(|status| match status {
            Status::Idle => Status::Queued,
            Status::Running => Status::Notified,
            status => status,
        });
    }
}

#[derive(Default)]
struct Volumes {
    /// Each with the number of its unfinished requests.
    states: HashMap<VolumeKey, (Arc<Mutex<VolumeState>>, usize)>,
    arrival_count: u64,
}

/// The permits of all volumes of a node.
pub struct Scheduler {
    permit_count: usize,
    volumes: Mutex<Volumes>,
}

impl Scheduler {
    /// Each volume gets `permit_count` permits.
    pub fn new(permit_count: usize) -> Self {
        Self { permit_count, volumes: Mutex::default() }
    }

    /// Returns the number of requests of `volume` that wait for a permit.
    pub fn count_queued(&self, volume: VolumeKey) -> usize {
        self.volumes.lock().states.get(&volume).map_or(0, |(state, _)| state.lock().count_queued())
    }

    /// Registers a request of `volume`.
    pub fn register_request(&self, volume: VolumeKey, priority: Priority) -> ScheduledRequest<'_> {
        let create_state = || VolumeState {
            free_permit_count: self.permit_count,
            queues: Default::default(),
            wake_grant_count: 0,
        };
        let volumes = &mut *self.volumes.lock();
        volumes.arrival_count += 1;
        let (state, request_count) =
            volumes.states.entry(volume).or_insert_with(|| (Arc::new(create_state().into()), 0));
        *request_count += 1;
        let request = Arc::new(Request {
            volume: state.clone(),
            rank: (priority, volumes.arrival_count),
            status: Status::Idle.into(),
            task_waker: AtomicWaker::new(),
        });
        ScheduledRequest { scheduler: self, volume, request }
    }
}

/// A request of a [`Scheduler`]. Dropping it returns its permit.
pub struct ScheduledRequest<'a> {
    scheduler: &'a Scheduler,
    volume: VolumeKey,
    request: Arc<Request>,
}

impl ScheduledRequest<'_> {
    /// Returns whether the request waits for a permit.
    pub fn is_queued(&self) -> bool {
        *self.request.status.lock() == Status::Queued
    }

    /// Polls `work` only with a permit. The caller must poll the result whenever its task is woken.
    pub fn run_work<F: Future + Unpin>(&self, mut work: F) -> impl Future<Output = F::Output> {
        let (request, mut waker, mut has_yielded) = (&self.request, None, false);
        let has_queue = || request.volume.lock().count_queued() > 0;
        std::future::poll_fn(move |context| {
            if is_in_batch() {
                if !has_queue() {
                    return Pin::new(&mut work).poll(context);
                }
                leave_batch();
                return Poll::Pending;
            }
            let waker = waker.get_or_insert_with(|| {
                request.wake_by_ref();
                Waker::from(request.clone())
            });
            request.task_waker.register(context.waker());
            if *request.status.lock() != Status::Runnable {
                return Poll::Pending;
            }
            // A worker with local tasks rarely takes one that another thread has woken. A yield
            // lets it run all of those first.
            if !std::mem::take(&mut has_yielded) && has_queue() {
                has_yielded = true;
                ready!(pin!(tokio::task::yield_now()).poll(context));
            }
            request.update_status(|_| Status::Running);
            let poll = || Pin::new(&mut work).poll(&mut Context::from_waker(waker));
            let result = run_time_slice(poll);
            request.update_status(|status| match status {
                _ if result.is_ready() => Status::Finished,
                Status::Notified => Status::Queued,
                _ => Status::Idle,
            });
            result
        })
    }
}

impl Drop for ScheduledRequest<'_> {
    fn drop(&mut self) {
        self.request.update_status(|_| Status::Finished);
        // A waker of the work can outlive the request, and must not keep its task.
        self.request.task_waker.take();
        let states = &mut self.scheduler.volumes.lock().states;
        let (_, request_count) = states.get_mut(&self.volume).expect("the request is counted");
        *request_count -= 1;
        if *request_count == 0 {
            states.remove(&self.volume);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use rand::{Rng, SeedableRng, rngs::StdRng};
    use tokio::{sync::oneshot, task::JoinSet};

    use super::*;

    const NORMAL: Priority = Priority::Normal;

    /// Receives the name of a request at each of its polls.
    type PollLog = Arc<Mutex<Vec<usize>>>;

    /// Yields as a time slice ends: without waiting for any event.
    async fn yield_once() {
        let mut has_yielded = false;
        std::future::poll_fn(|context| {
            if std::mem::replace(&mut has_yielded, true) {
                return Poll::Ready(());
            }
            context.waker().wake_by_ref();
            Poll::Pending
        })
        .await;
    }

    /// Runs requests of three polls each, given by volume and priority. Returns the index of
    /// the request of each poll.
    async fn list_polls(requests: Vec<(VolumeKey, Priority)>) -> Vec<usize> {
        let (scheduler, log) = (Arc::new(Scheduler::new(1)), PollLog::default());
        let mut tasks = JoinSet::new();
        for (index, (volume, priority)) in requests.into_iter().enumerate() {
            let (scheduler, log) = (scheduler.clone(), log.clone());
            tasks.spawn(async move {
                let work = async {
                    for _ in 0..3 {
                        log.lock().push(index);
                        yield_once().await;
                    }
                };
                scheduler.register_request(volume, priority).run_work(work.boxed()).await;
            });
        }
        tasks.join_all().await;
        assert!(scheduler.volumes.lock().states.is_empty());
        std::mem::take(&mut log.lock())
    }

    #[tokio::test]
    async fn backlog_runs_in_order_and_after_the_request_of_another_volume() {
        let mut requests = vec![(1, NORMAL); 40];
        requests.push((2, NORMAL));
        let mut polls = list_polls(requests).await;
        assert_eq!(polls[..6], [0, 40, 40, 40, 0, 0]);
        polls.retain(|index| *index != 40);
        assert!(polls.is_sorted() && polls.len() == 120, "{polls:?}");
    }

    #[tokio::test]
    async fn urgent_request_does_not_wait_for_a_backlog() {
        let mut requests = vec![(1, NORMAL); 40];
        requests.push((1, Priority::Urgent));
        let polls = list_polls(requests).await;
        assert_eq!(polls[..6], [0, 0, 40, 40, 40, 0]);
    }

    #[tokio::test]
    async fn wakes_get_their_weight_of_the_permits_and_follow_an_urgent_request() {
        let priorities = [(NORMAL, 40), (Priority::Wake, 40), (Priority::Urgent, 1)];
        let requests = priorities.into_iter().flat_map(|(it, count)| vec![(1, it); count]);
        let polls = list_polls(requests.collect()).await;
        assert_eq!(polls[..5], [0, 0, 80, 80, 80]);
        let wake_poll_count = polls[5..105].iter().filter(|index| **index >= 40).count();
        assert_eq!(wake_poll_count, 100 * WAKE_WEIGHT / (WAKE_WEIGHT + 1));
    }

    /// Each request waits for an event of the next one, which is younger. Some are cancelled.
    #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
    async fn waiting_and_cancelled_requests_keep_no_permit() {
        for seed in 0..50 {
            let mut random = StdRng::seed_from_u64(seed);
            let scheduler = Arc::new(Scheduler::new(random.random_range(1..4)));
            let (mut tasks, mut previous_sender) = (JoinSet::new(), None);
            let mut expected_count = 0;
            for _ in 0..100 {
                let (sender, receiver) = oneshot::channel::<()>();
                let (scheduler, sender) = (scheduler.clone(), previous_sender.replace(sender));
                let yield_count = random.random_range(0..4);
                let work = async move {
                    for _ in 0..yield_count {
                        yield_once().await;
                    }
                    _ = receiver.await;
                    drop(sender);
                };
                let is_cancelled = random.random_bool(0.3);
                let task = tasks.spawn(async move {
                    let request = scheduler.register_request(1, NORMAL);
                    request.run_work(work.boxed()).await;
                    usize::from(!is_cancelled)
                });
                match is_cancelled {
                    true => task.abort(),
                    false => expected_count += 1,
                }
            }
            drop(previous_sender);
            let mut finished_count = 0;
            while let Some(result) = tasks.join_next().await {
                finished_count += result.unwrap_or(0);
            }
            assert_eq!(finished_count, expected_count, "seed {seed}");
        }
    }
}
