//! Runs short requests on the thread of the QUIC endpoint that received them.
//!
//! Handing a request to another thread costs a wake-up, and runs it with cold caches. A task of a
//! [`Batch`] is instead polled in the rounds of its endpoint, between receiving and sending. While
//! the endpoint has a tick, waking such a task wakes no thread.
//!
//! A task moves to the multi-threaded runtime for good if its round has no time left, if one poll
//! takes long, or if it waits often. So the endpoint keeps up with its socket, all cores are used
//! under load, and a long request does not wait for ticks. See `journal/decisions/request-batches.md`.
//!
//! Invariant: a task that is woken is polled, by the batch or by the runtime, even if the batch is
//! dropped.

use std::cell::{Cell, RefCell};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::BoxFuture;
use lazypage_core::locks::Mutex;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::coop::unconstrained;

/// A task whose poll takes longer moves to the runtime.
const TIME_SLICE: Duration = Duration::from_millis(1);
/// A write is polled once for each datagram of its request, for its turn and for its outcome.
const MAX_POLL_COUNT: u32 = 8;

thread_local! {
    /// The batch that [`spawn_task`] adds to.
    static CURRENT_QUEUE: RefCell<Option<Queue>> = const { RefCell::new(None) };
    /// Whether the running poll is of a batched task.
    static IS_IN_BATCH: Cell<bool> = const { Cell::new(false) };
    /// When the running poll started, if it is of a batched task or in [`run_time_slice`].
    static POLL_START_TIME: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Runs `future` in the batch of the endpoint that is running on this thread, or else as a task of
/// the current runtime.
pub fn spawn_task(future: impl Future<Output = ()> + Send + 'static) {
    let Some(queue) = CURRENT_QUEUE.with_borrow(Option::clone) else {
        tokio::spawn(future);
        return;
    };
    let state = TaskState { future: Some(future.boxed()), status: Status::Waiting, poll_count: 0 };
    Arc::new(Task { queue, state: Mutex::new(state) }).wake();
}

/// Returns whether the caller is a task of a batch. The time of a round bounds the number of those.
pub fn is_in_batch() -> bool {
    IS_IN_BATCH.get()
}

/// Moves the calling task from its batch to the runtime after this poll. The runtime polls it at once.
pub fn leave_batch() {
    IS_IN_BATCH.set(false);
}

/// Calls `poll` for a task of the runtime, so that [`yield_if_overdue`] applies to it too.
pub fn run_time_slice<T>(poll: impl FnOnce() -> T) -> T {
    POLL_START_TIME.set(Some(Instant::now()));
    let result = poll();
    POLL_START_TIME.set(None);
    result
}

/// Yields if the calling task has used up its time slice, which moves it from its batch to the
/// runtime. Call it in any loop that need not wait between iterations.
pub async fn yield_if_overdue() {
    let mut is_overdue = POLL_START_TIME.get().is_some_and(|time| time.elapsed() > TIME_SLICE);
    std::future::poll_fn(|context| {
        if !std::mem::take(&mut is_overdue) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

/// Each task is in it at most once, and the limits on streams bound the number of tasks.
type Queue = mpsc::UnboundedSender<Arc<Task>>;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Status {
    Waiting,
    /// It is in the queue, is being polled, or has left the batch.
    Scheduled,
    /// It was woken while it was scheduled.
    Notified,
}

struct TaskState {
    /// Absent during a poll, and after the task has ended or left.
    future: Option<BoxFuture<'static, ()>>,
    status: Status,
    poll_count: u32,
}

struct Task {
    queue: Queue,
    state: Mutex<TaskState>,
}

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        let mut state = self.state.lock();
        let is_waiting = state.status == Status::Waiting;
        state.status = if is_waiting { Status::Scheduled } else { Status::Notified };
        drop(state);
        if is_waiting {
            // This fails only once the runtime has shut down.
            let _ = self.queue.send(self.clone());
        }
    }
}

impl Task {
    /// Takes the future of a task that was in the queue.
    fn take_future(&self) -> BoxFuture<'static, ()> {
        let mut state = self.state.lock();
        state.status = Status::Scheduled;
        state.future.take().expect("a queued task has its future")
    }

    /// Polls a task that was in the queue, from `start_time` on. Returns the time afterwards.
    fn poll_once(self: Arc<Self>, start_time: Instant) -> Instant {
        let (mut future, waker) = (self.take_future(), Waker::from(self.clone()));
        POLL_START_TIME.set(Some(start_time));
        IS_IN_BATCH.set(true);
        // The tasks of a round would otherwise share the budget of the endpoint's task.
        let poll = || unconstrained(&mut future).poll_unpin(&mut Context::from_waker(&waker));
        let result = catch_unwind(AssertUnwindSafe(poll));
        POLL_START_TIME.set(None);
        let must_leave = !IS_IN_BATCH.replace(false);
        let end_time = Instant::now();
        let Ok(Poll::Pending) = result else { return end_time };
        let mut state = self.state.lock();
        state.poll_count += 1;
        if must_leave || state.poll_count >= MAX_POLL_COUNT || end_time - start_time > TIME_SLICE {
            drop(state);
            tokio::spawn(future);
        } else {
            state.future = Some(future);
            if std::mem::replace(&mut state.status, Status::Waiting) == Status::Notified {
                drop(state);
                waker.wake();
            }
        }
        end_time
    }
}

/// The tasks of one endpoint.
pub(crate) struct Batch {
    runtime: Handle,
    queue: Queue,
    woken_tasks: mpsc::UnboundedReceiver<Arc<Task>>,
}

/// Makes [`spawn_task`] add to a batch until it is dropped.
pub(crate) struct RoundGuard(());

impl Drop for RoundGuard {
    fn drop(&mut self) {
        CURRENT_QUEUE.set(None);
    }
}

impl Batch {
    /// Tasks use the timers and sockets of `runtime`, and leave for it.
    #[cfg_attr(not(feature = "server"), allow(dead_code))]
    pub fn new(runtime: Handle) -> Self {
        let (queue, woken_tasks) = mpsc::unbounded_channel();
        Self { runtime, queue, woken_tasks }
    }

    pub fn begin_round(&self) -> RoundGuard {
        CURRENT_QUEUE.set(Some(self.queue.clone()));
        RoundGuard(())
    }

    /// Polls the woken tasks in order until `end_time`. Returns whether any remain.
    pub fn run_tasks(&mut self, end_time: Instant) -> bool {
        let (_runtime_guard, mut now) = (self.runtime.enter(), Instant::now());
        while now < end_time {
            let Ok(task) = self.woken_tasks.try_recv() else { return false };
            now = task.poll_once(now);
        }
        !self.woken_tasks.is_empty()
    }

    /// Moves the woken tasks to the runtime.
    pub fn move_tasks_to_runtime(&mut self) {
        while let Ok(task) = self.woken_tasks.try_recv() {
            self.runtime.spawn(task.take_future());
        }
    }

    /// Wakes the task of `context` once, as soon as a task of the batch is woken.
    pub fn register_waker(&mut self, context: &mut Context<'_>) {
        if let Poll::Ready(Some(task)) = self.woken_tasks.poll_recv(context) {
            let _ = self.queue.send(task);
            context.waker().wake_by_ref();
        }
    }
}

impl Drop for Batch {
    fn drop(&mut self) {
        let mut tasks = std::mem::replace(&mut self.woken_tasks, mpsc::unbounded_channel().1);
        self.runtime.spawn(async move {
            while let Some(task) = tasks.recv().await {
                tokio::spawn(task.take_future());
            }
        });
    }
}

#[cfg(test)]
mod tests;
