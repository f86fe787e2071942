//! Shard checkpoints with a valid digest, and checkpoint pointers: loading does not panic.
#![no_main]

use std::sync::Arc;

use lazypage_consensus::{LogPosition, StateMachine};
use lazypage_core::Digest;
use lazypage_fuzz::{open_shard, run_async};
use object_store::{ObjectStoreExt, memory::InMemory};

/// Version 1, shard 1, epoch 0, sequence 0.
const POINTER: [u8; 4] = [1, 1, 0, 0];
const PATH: &str = "checkpoints/00000001/0000000000000000-0000000000000000";

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    run_async(async {
        let objects = Arc::new(InMemory::new());
        let checkpoint = [input, &Digest::hash_bytes(input).0].concat();
        objects.put(&PATH.into(), checkpoint.into()).await.unwrap();
        let (host, shard) = open_shard(objects).await;
        let machine = shard.get_group().get_state_machine();
        _ = machine.load_snapshot(input.to_vec().into()).await;
        if let Ok(checkpoint) = machine.load_snapshot(POINTER.to_vec().into()).await {
            machine.install_snapshot(checkpoint, LogPosition { term: 1, index: 1, offset: 0 });
        }
        host.shutdown().await;
    });
});
