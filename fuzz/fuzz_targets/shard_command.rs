//! Shard commands: applying them does not panic, and the resulting checkpoint loads.
#![no_main]

use std::sync::Arc;

use lazypage_consensus::{LogPosition, StateMachine};
use lazypage_fuzz::{FORMAT_VERSION, open_shard, run_async};

libfuzzer_sys::fuzz_target!(|commands: Vec<(u8, &[u8])>| {
    run_async(async {
        let (host, shard) = open_shard(Arc::default()).await;
        let machine = shard.get_group().get_state_machine();
        let mut position = LogPosition { term: 1, index: 0, offset: 0 };
        for (version, body) in commands {
            position.index += 1;
            _ = machine.apply([&[1 + version % FORMAT_VERSION], body].concat().into(), position);
        }
        if let Ok(pointer) = machine.build_snapshot(position).await {
            machine.load_snapshot(pointer).await.unwrap();
        }
        host.shutdown().await;
    });
});
