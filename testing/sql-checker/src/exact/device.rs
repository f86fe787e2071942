//! One replica, and the calls that are repeated until the faults let them succeed.

use std::{sync::Arc, time::Duration};

use lazypage_client::{
    Client, EarlyRows, Error, ErrorKind, Replica, ReplicaOptions, Result, SyncReport, WriteMode,
    WriteOptions, WriteState,
};
use rand::{Rng, rngs::StdRng, seq::IndexedRandom};

use super::generator::{Tables, read_tables};
use crate::{
    application::{FAULT_TIMEOUTS_MS, RETRY_DELAY},
    link::Link,
    machine::{FaultyMachine, Hardware},
    workload::Workload,
};

/// More than the attempts that fit into the faults of a run and the recovery after them.
const MAX_ATTEMPT_COUNT: usize = 2000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    FullDisk,
    ExpiredToken,
}

pub struct Device<M> {
    pub workload: Arc<Workload>,
    pub machine: M,
    pub random: StdRng,
    /// `None` is the default size.
    cache_page_count: Option<u64>,
    process: Option<(Replica, Arc<Link>, Client)>,
    /// It lasts until [`Self::set_fault`] ends it, or until the next start.
    fault: Option<Fault>,
}

impl<M: FaultyMachine> Device<M> {
    pub fn start(
        workload: Arc<Workload>,
        machine: M,
        random: StdRng,
        cache_page_count: Option<u64>,
    ) -> Self {
        let mut device =
            Self { workload, machine, random, cache_page_count, process: None, fault: None };
        device.restart_process();
        device
    }

    pub fn stop_process(&mut self) {
        self.process.take().inspect(|(replica, ..)| replica.set_offline(true));
    }

    pub fn restart_process(&mut self) {
        tracing::debug!("starting");
        self.stop_process();
        let Hardware { transport, platform, store, token, .. } = self.machine.start_device(None);
        let inner = self.workload.recorder.wrap_transport(transport);
        let link =
            Arc::new(Link { inner, workload: self.workload.clone(), max_frame_count: None.into() });
        let timeout = Duration::from_millis(*FAULT_TIMEOUTS_MS.choose(&mut self.random).unwrap());
        let mut client =
            Client::with_platform(link.clone(), &token, platform).with_timeout(timeout);
        if self.random.random() {
            client = client.with_early_rows(EarlyRows::Always);
        }
        let mut options = ReplicaOptions::default();
        if let Some(page_count) = self.cache_page_count {
            options.cache_bytes = page_count * self.workload.get_page_size().as_usize() as u64;
        }
        let replica = client.open_replica_in(&self.workload.volume_name, store, options);
        self.process = Some((replica.expect("P7: the replica is lost"), link, client));
        self.fault = None;
    }

    pub fn set_fault(&mut self, fault: Option<Fault>) {
        if std::mem::replace(&mut self.fault, fault) != fault {
            // This cancels the calls that have the previous token.
            self.get_replica().set_offline(true);
            tracing::debug!(?fault, "the device's fault changes");
            self.machine.set_disk_full(fault == Some(Fault::FullDisk));
            let token = self.machine.get_token(fault != Some(Fault::ExpiredToken));
            self.process.as_ref().expect("the device is started").2.set_token(&token);
        }
    }

    pub fn get_replica(&self) -> &Replica {
        &self.process.as_ref().expect("the device is started").0
    }

    pub fn count_event(&self, name: &'static str, count: impl Into<u64>) {
        self.workload.log.lock().count_event(name, count);
    }

    /// Panics unless a fault explains `error`.
    pub fn check_error(&self, error: &Error) {
        tracing::debug!(%error, "a call failed");
        let is_full = self.fault == Some(Fault::FullDisk)
            && error.kind == ErrorKind::Io
            && error.message.contains("the disk is full");
        let is_expired =
            self.fault == Some(Fault::ExpiredToken) && error.kind == ErrorKind::TokenExpired;
        self.count_event("serial_full_disks", is_full);
        self.count_event("serial_refused_tokens", is_expired);
        let is_explained = self.machine.has_crashed()
            || is_full
            || is_expired
            || error.kind.is_transient()
            || (error.kind == ErrorKind::Io && error.message.contains("the link was cut"))
            || (error.kind == ErrorKind::NotResident && self.get_replica().get_status().is_offline);
        assert!(is_explained, "P5, P8: no fault explains {:?}: {error}", error.kind);
    }

    /// Repeats `call` online until it succeeds without a crash.
    pub fn repeat_until_success<T>(&mut self, call: impl Fn(&Replica) -> Result<T>) -> T {
        for _ in 0..MAX_ATTEMPT_COUNT {
            if self.machine.has_crashed() {
                self.restart_process();
            }
            self.get_replica().set_offline(false);
            match call(self.get_replica()) {
                Ok(value) if !self.machine.has_crashed() => return value,
                Ok(_) => {}
                Err(error) => self.check_error(&error),
            }
            self.set_fault(None);
            self.machine.sleep(RETRY_DELAY);
        }
        panic!("P5: a call has failed {MAX_ATTEMPT_COUNT} times");
    }

    /// Syncs until that succeeds, which must leave no write without an outcome.
    pub fn send_outbox(&mut self) -> SyncReport {
        let report = self.repeat_until_success(|replica| replica.sync());
        tracing::debug!(?report.committed, "synced");
        let outbox = self.get_replica().list_outbox();
        if let Some(write) = outbox.iter().find(|write| write.state == WriteState::Queued) {
            panic!("P5: a sync has succeeded, and write {} is still queued", write.transaction_id);
        }
        report
    }

    /// It changes no row, so a model need not know whether it commits.
    pub fn run_vacuum(&self) {
        tracing::debug!("running VACUUM");
        let options = WriteOptions::default().with_mode(WriteMode::Strict);
        match self.get_replica().execute("VACUUM", &[], &options) {
            Ok(_) => self.count_event("vacuums", true),
            Err(error) if error.message.contains("the token has submit access") => {}
            Err(error) => self.check_error(&error),
        }
    }

    /// Syncs, and loses the reply after at most two frames.
    pub fn cut_sync(&mut self) {
        let link = self.process.as_ref().expect("the device is started").1.clone();
        *link.max_frame_count.lock() = Some(self.random.random_range(0..3));
        self.get_replica().set_offline(false);
        let result = self.get_replica().sync_before_write(&[]);
        *link.max_frame_count.lock() = None;
        result.map(drop).unwrap_or_else(|error| self.check_error(&error));
        self.get_replica().set_offline(true);
    }
}

pub fn read_replica(replica: &Replica) -> Result<Tables> {
    read_tables(|sql| Ok(replica.query(sql, &[])?.rows.rows))
}
