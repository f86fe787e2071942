//! Runs blocking code, such as the client's API, in the simulation's order.
//!
//! Invariant: at any time, either the runtime's thread or one other thread runs. The other thread
//! passes control back when it waits, so the operating system never chooses the order.

use std::cell::OnceCell;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::Notify;

const STACK_BYTES: usize = 8 << 20;

/// What a suspended thread waits for: a notification, or else a timeout.
type Wait = (Arc<Notify>, Duration);

thread_local! {
    static CHANNELS: OnceCell<(SyncSender<Wait>, Receiver<()>)> = const { OnceCell::new() };
}

/// Runs `work` on a new thread. Simulated time passes only inside [`suspend_thread`].
pub async fn run_thread<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let ((wait_sender, waits), (resume_sender, resumptions)) = (sync_channel(1), sync_channel(1));
    let runtime = Handle::current();
    let thread = std::thread::Builder::new().stack_size(STACK_BYTES).spawn(move || {
        let _guard = runtime.enter();
        CHANNELS.with(|channels| _ = channels.set((wait_sender, resumptions)));
        work()
    });
    // The sender is dropped when the thread ends.
    while let Ok((notify, timeout)) = waits.recv() {
        let _ = tokio::time::timeout(timeout, notify.notified()).await;
        resume_sender.send(()).expect("the thread is suspended");
    }
    thread.expect("a new thread").join().expect("a panic exits the process")
}

/// Blocks a thread of [`run_thread`] until the next notification, or for `timeout`.
pub fn suspend_thread(notify: &Arc<Notify>, timeout: Duration) {
    CHANNELS.with(|channels| {
        let (wait_sender, resumptions) = channels.get().expect("a thread of `run_thread`");
        wait_sender.send((notify.clone(), timeout)).expect("the runtime waits");
        resumptions.recv().expect("the runtime resumes the thread");
    });
}
