//! The objects that keep a replica's directory locked, and are therefore closed with it.

use std::cell::RefCell;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use lazypage_client::Result;
use lazypage_core::{bail, locks::RawMutex};
use parking_lot::{RawThreadId, lock_api::ReentrantMutex};

pub trait Close: Send + Sync {
    /// Returns `false` if another thread is using it.
    fn try_close(&self) -> Result<bool>;
}

/// A value until it is closed. The lock is reentrant, so that a call from a user function fails
/// instead of waiting forever.
pub struct Handle<T> {
    slot: ReentrantMutex<RawMutex, RawThreadId, RefCell<Option<T>>>,
    /// The next access drops the value.
    is_closing: AtomicBool,
}

impl<T> Handle<T> {
    pub fn new(value: T) -> Self {
        Self { slot: ReentrantMutex::new(RefCell::new(Some(value))), is_closing: false.into() }
    }

    pub fn access_slot<R>(&self, call: impl FnOnce(&mut Option<T>) -> Result<R>) -> Result<R> {
        let guard = self.slot.lock();
        let Ok(mut slot) = guard.try_borrow_mut() else {
            bail!(InvalidArgument, "a function or collation cannot use its own connection");
        };
        drop(slot.take_if(|_| self.is_closing.load(Relaxed)));
        call(&mut slot)
    }

    pub fn close(&self) -> Result<()> {
        self.access_slot(|slot| Ok(slot.take())).map(drop)
    }
}

impl<T: Send> Close for Handle<T> {
    fn try_close(&self) -> Result<bool> {
        self.is_closing.store(true, Relaxed);
        self.slot.try_lock().map_or(Ok(false), |_guard| self.close().map(|()| true))
    }
}
