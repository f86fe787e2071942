use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use tokio::sync::{mpsc, oneshot};

use super::*;

fn get_far_deadline() -> Instant {
    Instant::now() + Duration::from_secs(3600)
}

fn spawn_in_batch(batch: &Batch, future: impl Future<Output = ()> + Send + 'static) {
    let _round = batch.begin_round();
    spawn_task(future);
}

/// Starts a task that answers each message with whether it is in a batch.
fn spawn_echo(batch: &Batch) -> (mpsc::UnboundedSender<()>, mpsc::UnboundedReceiver<bool>) {
    let ((sender, mut messages), (replies, receiver)) =
        (mpsc::unbounded_channel(), mpsc::unbounded_channel());
    spawn_in_batch(batch, async move {
        while messages.recv().await.is_some() {
            replies.send(is_in_batch()).unwrap();
        }
    });
    (sender, receiver)
}

#[derive(Default)]
struct WakeCounter(AtomicUsize);

impl Wake for WakeCounter {
    fn wake(self: Arc<Self>) {
        self.0.fetch_add(1, SeqCst);
    }
}

#[tokio::test]
async fn task_runs_in_the_batch_until_it_has_waited_often() {
    let mut batch = Batch::new(Handle::current());
    let (sender, mut replies) = spawn_echo(&batch);
    let mut locations = Vec::new();
    for _ in 0..2 * MAX_POLL_COUNT {
        sender.send(()).unwrap();
        batch.run_tasks(get_far_deadline());
        locations.push(replies.recv().await.unwrap());
    }
    // A preempted poll makes it leave earlier.
    let batched_count = locations.iter().take_while(|is_in_batch| **is_in_batch).count();
    assert!((1..=MAX_POLL_COUNT as usize).contains(&batched_count), "{locations:?}");
    assert!(!locations[batched_count..].contains(&true), "{locations:?}");
}

#[tokio::test]
async fn tasks_past_the_deadline_run_on_the_runtime() {
    let mut batch = Batch::new(Handle::current());
    let (sender, mut replies) = spawn_echo(&batch);
    sender.send(()).unwrap();
    assert!(batch.run_tasks(Instant::now()));
    batch.move_tasks_to_runtime();
    assert!(!batch.run_tasks(get_far_deadline()));
    assert_eq!(replies.recv().await, Some(false));
}

#[tokio::test]
async fn queued_and_waiting_tasks_outlive_their_batch() {
    let mut batch = Batch::new(Handle::current());
    let waiting = spawn_echo(&batch);
    batch.run_tasks(get_far_deadline());
    let queued = spawn_echo(&batch);
    drop(batch);
    for (sender, mut replies) in [waiting, queued] {
        sender.send(()).unwrap();
        assert_eq!(replies.recv().await, Some(false));
    }
}

#[tokio::test]
async fn overdue_task_continues_on_the_runtime() {
    let (mut batch, (sender, receiver)) = (Batch::new(Handle::current()), oneshot::channel());
    spawn_in_batch(&batch, async {
        let was_in_batch = is_in_batch();
        std::thread::sleep(2 * TIME_SLICE);
        yield_if_overdue().await;
        sender.send([was_in_batch, is_in_batch()]).unwrap();
    });
    batch.run_tasks(get_far_deadline());
    assert_eq!(receiver.await, Ok([true, false]));
}

#[tokio::test]
async fn panic_ends_only_its_task() {
    let mut batch = Batch::new(Handle::current());
    spawn_in_batch(&batch, async { panic!("the task fails on purpose") });
    let (sender, mut replies) = spawn_echo(&batch);
    sender.send(()).unwrap();
    batch.run_tasks(get_far_deadline());
    assert_eq!((replies.recv().await, is_in_batch()), (Some(true), false));
}

#[tokio::test]
async fn task_wakes_the_endpoint_once_for_each_registration() {
    let (mut batch, counter) = (Batch::new(Handle::current()), Arc::new(WakeCounter::default()));
    let waker = Waker::from(counter.clone());
    let context = &mut Context::from_waker(&waker);
    spawn_in_batch(&batch, async {});
    assert_eq!(counter.0.load(SeqCst), 0);
    batch.register_waker(context);
    assert_eq!(counter.0.load(SeqCst), 1);
    batch.run_tasks(get_far_deadline());
    batch.register_waker(context);
    assert_eq!(counter.0.load(SeqCst), 1);
    (0..2).for_each(|_| spawn_in_batch(&batch, async {}));
    assert_eq!(counter.0.load(SeqCst), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_wake_from_another_thread_is_lost() {
    const TASK_COUNT: usize = 2000;
    let (mut batch, finished_count) =
        (Batch::new(Handle::current()), Arc::new(AtomicUsize::new(0)));
    for index in 0..TASK_COUNT {
        let finished_count = finished_count.clone();
        spawn_in_batch(&batch, async move {
            for _ in 0..index % 12 {
                tokio::spawn(async {}).await.unwrap();
            }
            finished_count.fetch_add(1, SeqCst);
        });
        batch.run_tasks(get_far_deadline());
    }
    let deadline = Instant::now() + Duration::from_secs(60);
    while finished_count.load(SeqCst) < TASK_COUNT {
        assert!(Instant::now() < deadline, "{finished_count:?} tasks have finished");
        batch.run_tasks(deadline);
    }
}
