//! The work that other tasks hand to the loop of an endpoint.

use std::task::Waker;

use lazypage_core::locks::Mutex;
use quinn::udp::RecvMeta;
use quinn_proto::ConnectionHandle;

/// Further datagrams are dropped, as by a full socket.
const MAX_DATAGRAM_COUNT: usize = 1024;

#[derive(Default)]
pub(crate) struct Inbox(Mutex<(Work, Option<Waker>)>);

#[derive(Default)]
pub(super) struct Work {
    /// Connections that have something to do. A connection is listed once until its driver has run.
    pub handles: Vec<ConnectionHandle>,
    /// Datagrams that arrived at another socket of the same port.
    pub datagrams: Vec<(RecvMeta, Vec<u8>)>,
}

impl Work {
    fn is_empty(&self) -> bool {
        self.handles.is_empty() && self.datagrams.is_empty()
    }
}

impl Inbox {
    pub(super) fn add_connection(&self, handle: ConnectionHandle) {
        self.add_work(|work| work.handles.push(handle));
    }

    pub(super) fn add_datagram(&self, metadata: RecvMeta, datagram: &[u8]) {
        self.add_work(|work| {
            if work.datagrams.len() < MAX_DATAGRAM_COUNT {
                work.datagrams.push((metadata, datagram.to_vec()));
            }
        });
    }

    fn add_work(&self, add: impl FnOnce(&mut Work)) {
        let mut guard = self.0.lock();
        add(&mut guard.0);
        let waker = guard.1.take();
        drop(guard);
        waker.into_iter().for_each(Waker::wake);
    }

    /// Exchanges the pending work for `work`, which is empty. Later work wakes nobody.
    pub(super) fn swap_work(&self, work: &mut Work) {
        debug_assert!(work.is_empty());
        let mut guard = self.0.lock();
        std::mem::swap(&mut guard.0, work);
        guard.1 = None;
    }

    /// Calls `waker` as soon as there is work, which may be at once.
    pub(super) fn register_waker(&self, waker: &Waker) {
        let mut guard = self.0.lock();
        if guard.0.is_empty() { guard.1 = Some(waker.clone()) } else { waker.wake_by_ref() }
    }
}
