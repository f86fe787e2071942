//! Synchronizes the phases of one run across machines.
//!
//! Every machine runs the same command and calls [`Rendezvous::gather_all`] at the same points.
//! Machine 0 relays. The connections carry only values that the program merges, never commands.

use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::framing::{read_message, write_message};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(300);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// One machine's connections: on machine 0, to the others in index order; elsewhere, to machine 0.
#[derive(Default)]
pub struct Rendezvous {
    machine_index: usize,
    streams: Vec<TcpStream>,
}

fn retry_until<T>(deadline: Instant, attempt: impl Fn() -> std::io::Result<T>) -> Result<T> {
    loop {
        match attempt() {
            Err(_) if Instant::now() < deadline => std::thread::sleep(RETRY_INTERVAL),
            result => return Ok(result?),
        }
    }
}

impl Rendezvous {
    /// Connects `machine_count` machines through `address`, on which machine 0 listens. All must
    /// pass the same `fingerprint` of their workload and options.
    pub fn connect_machines(
        address: &str,
        machine_index: usize,
        machine_count: usize,
        fingerprint: &str,
    ) -> Result<Self> {
        let deadline = Instant::now() + CONNECT_TIMEOUT;
        if machine_index > 0 {
            let mut stream = retry_until(deadline, || TcpStream::connect(address))
                .with_context(|| format!("cannot connect to machine 0 at {address}"))?;
            write_message(&mut stream, &(machine_index, fingerprint))?;
            return Ok(Self { machine_index, streams: vec![stream] });
        }
        let listener =
            TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        listener.set_nonblocking(true)?;
        let mut streams = std::collections::BTreeMap::new();
        while streams.len() + 1 < machine_count {
            let (mut stream, _) =
                retry_until(deadline, || listener.accept()).with_context(|| {
                    format!("only {} of {machine_count} machines connected", streams.len() + 1)
                })?;
            stream.set_nonblocking(false)?;
            stream.set_read_timeout(Some(CONNECT_TIMEOUT))?;
            let (index, other_fingerprint): (usize, String) = read_message(&mut stream)?;
            stream.set_read_timeout(None)?;
            ensure!(other_fingerprint == fingerprint, "machine {index} has other workload options");
            ensure!((1..machine_count).contains(&index), "machine index {index} is out of range");
            ensure!(streams.insert(index, stream).is_none(), "two machines have index {index}");
        }
        Ok(Self { machine_index, streams: streams.into_values().collect() })
    }

    /// Waits for all machines, and returns each one's `value` in index order.
    pub fn gather_all<T: Serialize + DeserializeOwned>(&mut self, value: T) -> Result<Vec<T>> {
        if self.machine_index > 0 {
            write_message(&mut self.streams[0], &value)?;
            return read_message(&mut self.streams[0]).context("another machine failed");
        }
        let mut values = vec![value];
        for (index, stream) in self.streams.iter_mut().enumerate() {
            values.push(read_message(stream).with_context(|| format!("machine {}", index + 1))?);
        }
        self.streams.iter_mut().try_for_each(|stream| write_message(stream, &values))?;
        Ok(values)
    }
}
