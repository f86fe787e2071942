//! Consensus batches: a host without groups handles them without a panic.
#![no_main]

use lazypage_consensus::testing::MemoryDisk;
use lazypage_fuzz::{open_host, run_async};

libfuzzer_sys::fuzz_target!(|batch: &[u8]| {
    run_async(async {
        let host = open_host(&MemoryDisk::new(0)).await.unwrap();
        _ = host.handle_request(batch.to_vec().into()).await;
        host.shutdown().await;
    });
});
