//! Sends requests without a replica, which would first run each script itself.

use std::time::{Duration, UNIX_EPOCH};

use futures::{StreamExt, executor::block_on};
use lazypage_client::{Error, TransactionId, parse_script};
use lazypage_core::{
    Outcome,
    transport::{CallOptions, FrameStream, Transport},
    wire::{Envelope, Exchange, Frame, Operation, Request, VolumeRef, Write, WriteBody, WriteRef},
};
use lazypage_transport::NativeTransport;

use crate::support::Volume;

pub struct Connection {
    transport: NativeTransport,
    volume_name: String,
    pub token: String,
}

/// Returns an exchange with one `script` write.
pub fn create_write(sql: &str) -> Operation {
    let mut script = parse_script(sql, &[]);
    // An undated write from before the import of its volume is `unknown`.
    script.time_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let write = Write {
        reference: WriteRef { id: TransactionId(rand::random()), ..WriteRef::default() },
        digest: script.compute_digest(),
        after: None,
        requires: Vec::new(),
        body: WriteBody::Script(Box::new(script)),
    };
    Operation::Exchange(Exchange { writes: vec![write], ..Exchange::default() })
}

/// Returns the outcome of the only write, or why it is undecided.
pub fn wait_for_outcome(mut frames: FrameStream) -> Result<Outcome, Error> {
    match block_on(frames.next()).expect("the reply has a frame")? {
        Frame::Outcome { outcome, .. } => Ok(outcome),
        Frame::Undecided { error, .. } => Err(error),
        frame => panic!("unexpected frame {frame:?}"),
    }
}

impl Connection {
    pub fn open(volume: &Volume) -> Self {
        let config = volume.cluster.get_client_config().unwrap();
        let transport = NativeTransport::new(&config).unwrap();
        Self { transport, volume_name: volume.name.clone(), token: config.token }
    }

    pub fn start_call(&self, operation: Operation) -> FrameStream {
        let volume = VolumeRef { name: self.volume_name.clone(), id: None };
        let request = Request::Volume { volume, operation };
        let options = CallOptions::new(Duration::from_secs(60));
        self.transport.start_call(Envelope { token: self.token.clone(), request }, options)
    }

    pub fn decide_script(&self, sql: &str) -> Outcome {
        wait_for_outcome(self.start_call(create_write(sql))).unwrap()
    }
}
