//! A thread of its own for a QUIC endpoint and its batch, whose data then stays in one core's caches.

use std::io;

use tokio::runtime::{Builder, Handle, Runtime};

/// They run the long computations of requests. Each keeps the memory that it has freed.
const MAX_BLOCKING_THREAD_COUNT: usize = 16;

/// Dropping it ends its tasks.
pub(super) struct EndpointThread(Option<Runtime>);

impl EndpointThread {
    pub fn start() -> io::Result<Self> {
        // Unlike a current-thread runtime, this kind lets a request call `block_in_place`.
        let mut builder = Builder::new_multi_thread();
        builder.max_blocking_threads(MAX_BLOCKING_THREAD_COUNT);
        let runtime =
            builder.worker_threads(1).thread_name("lazypage-quic").enable_all().build()?;
        Ok(Self(Some(runtime)))
    }

    pub fn get_runtime(&self) -> &Handle {
        self.0.as_ref().expect("the thread is not dropped").handle()
    }
}

impl Drop for EndpointThread {
    fn drop(&mut self) {
        // An async task must not wait for a thread.
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
