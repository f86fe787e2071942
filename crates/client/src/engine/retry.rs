//! The timeout, backoff and token refresh of one blocking call.

use std::{cell::Cell, sync::Arc, time::Duration};

use lazypage_core::{Error, ErrorKind, Result, error};
use lazypage_replica::Backoff;

use super::Engine;
use crate::Client;

/// A callback that returns expired tokens must not cause an endless loop.
const MAX_REFRESH_COUNT: u32 = 2;
/// After this many attempts that have reported progress and then failed, reports extend no deadline.
const MAX_FAILED_EXTENSION_COUNT: u32 = 8;

pub(crate) struct Retry {
    timeout: Duration,
    client: Client,
    deadline: Cell<Duration>,
    /// The transport's count when `deadline` was last set.
    storage_progress_count: Cell<u64>,
    /// Whether a report has extended `deadline` since the last failure.
    is_extended: Cell<bool>,
    failed_extension_count: u32,
    backoff: Backoff,
    token: Arc<str>,
    refresh_count: u32,
    last_error: Option<Error>,
}

impl Retry {
    pub fn new(engine: &Engine) -> Self {
        Self::with_timeout(engine, engine.client.get_call_timeout())
    }

    pub fn with_timeout(engine: &Engine, timeout: Duration) -> Self {
        Self {
            timeout,
            client: engine.client.clone(),
            deadline: engine.get_time().saturating_add(timeout).into(),
            storage_progress_count: engine.client.transport.count_storage_progress().into(),
            is_extended: false.into(),
            failed_extension_count: 0,
            backoff: Backoff::default(),
            token: engine.client.get_token(),
            refresh_count: 0,
            last_error: None,
        }
    }

    pub fn get_timeout(&self) -> Duration {
        self.timeout
    }

    /// The deadline moves while a server reports reads from object storage or recorded writes for this
    /// client, unless the caller has asked for a shorter timeout than the client's.
    pub fn get_deadline(&self) -> Duration {
        let count = self.client.transport.count_storage_progress();
        if self.storage_progress_count.replace(count) != count
            && self.timeout >= self.client.get_call_timeout()
            && self.failed_extension_count < MAX_FAILED_EXTENSION_COUNT
        {
            self.is_extended.set(true);
            self.deadline
                .set(self.client.platform.get_monotonic_time().saturating_add(self.timeout));
        }
        self.deadline.get()
    }

    /// Restarts the timeout and the backoff.
    pub fn record_progress(&mut self, engine: &Engine) {
        *self = Self::with_timeout(engine, self.timeout);
    }

    /// Sets the error that a timeout reports.
    pub fn set_error(&mut self, error: Error) {
        self.failed_extension_count += u32::from(self.is_extended.take());
        self.last_error = Some(error);
    }

    pub fn describe_timeout(&self) -> Error {
        let timeout = self.timeout;
        let error = self.last_error.clone();
        error
            .unwrap_or_else(|| error!(Unavailable, "no progress within the timeout of {timeout:?}"))
    }

    /// Returns `error` if the call must fail, and otherwise returns when it is time to try again.
    pub fn recover_from(&mut self, engine: &Engine, mut error: Error) -> Result<()> {
        if error.restore.is_some() {
            error = engine.lock().state.follow_restore(error);
        }
        if error.kind == ErrorKind::TokenExpired && self.refresh_count < MAX_REFRESH_COUNT {
            self.refresh_count += 1;
            let is_refreshed = engine.client.refresh_token(&self.token)?;
            self.token = engine.client.get_token();
            return if is_refreshed { Ok(()) } else { Err(error) };
        }
        if !error.kind.is_transient() {
            return Err(error);
        }
        let delay = self.backoff.choose_delay(&error, engine.client.generate_random_number());
        let (retry_time, deadline) = (engine.get_time() + delay, self.get_deadline());
        let offline = engine
            .wait_until(retry_time.min(deadline), |shared, _| shared.is_offline.then_some(()));
        if offline.is_some() || retry_time >= deadline {
            return Err(error);
        }
        self.set_error(error);
        Ok(())
    }
}
