//! A thread that waits for a stream's events.

use std::{
    thread::{self, JoinHandle},
    time::Duration,
};

use lazypage_core::{Result, error};

use super::{Event, EventStream};

/// The stack of a main thread, on which the application's own queries would run.
const STACK_BYTES: usize = 8 << 20;

/// The thread of [`EventStream::start_driver`]. Dropping it closes the stream, and waits for the
/// thread unless the callback does that.
pub struct Driver {
    stream: EventStream,
    thread: Option<JoinHandle<()>>,
}

impl EventStream {
    /// Starts a thread that waits for the stream's events, and passes each to `callback`. While
    /// `callback` runs, that thread does not sync.
    pub fn start_driver(&self, mut callback: impl FnMut(Event) + Send + 'static) -> Result<Driver> {
        let stream = self.clone();
        let deliver_events = move || {
            while !stream.is_closed() {
                stream.wait_for_events(Duration::MAX).into_iter().for_each(&mut callback);
            }
        };
        let builder = thread::Builder::new().name("lazypage-driver".into()).stack_size(STACK_BYTES);
        let thread = builder.spawn(deliver_events);
        let thread = thread.map_err(|cause| error!(Io, "cannot start a thread: {cause}"))?;
        Ok(Driver { stream: self.clone(), thread: Some(thread) })
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.stream.close();
        let is_other = |thread: &mut JoinHandle<()>| thread.thread().id() != thread::current().id();
        if let Some(thread) = self.thread.take_if(is_other) {
            // The panic hook has already reported a panic of the callback.
            let _ = thread.join();
        }
    }
}
