//! A thread of its own for a QUIC endpoint and its batch, whose data then stays in one core's caches.

use std::io;
use std::sync::{Arc, Weak};

use lazypage_core::locks::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};

/// They run the long computations of requests. Each keeps the memory that it has freed.
const MAX_BLOCKING_THREAD_COUNT: usize = 16;

static RUNTIMES: Mutex<Vec<Weak<Handle>>> = Mutex::new(Vec::new());

/// Returns the runtimes of this process's QUIC endpoints.
pub fn list_endpoint_runtimes() -> Vec<Handle> {
    RUNTIMES.lock().iter().filter_map(Weak::upgrade).map(Arc::unwrap_or_clone).collect()
}

/// Dropping it ends its tasks.
pub(super) struct EndpointThread(Option<Runtime>, Arc<Handle>);

impl EndpointThread {
    pub fn start() -> io::Result<Self> {
        // Unlike a current-thread runtime, this kind lets a request call `block_in_place`.
        let mut builder = Builder::new_multi_thread();
        builder.max_blocking_threads(MAX_BLOCKING_THREAD_COUNT);
        let runtime =
            builder.worker_threads(1).thread_name("lazypage-quic").enable_all().build()?;
        let (handle, mut runtimes) = (Arc::new(runtime.handle().clone()), RUNTIMES.lock());
        runtimes.retain(|handle| handle.strong_count() > 0);
        runtimes.push(Arc::downgrade(&handle));
        Ok(Self(Some(runtime), handle))
    }

    pub fn get_runtime(&self) -> &Handle {
        &self.1
    }
}

impl Drop for EndpointThread {
    fn drop(&mut self) {
        // An async task must not wait for a thread.
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
