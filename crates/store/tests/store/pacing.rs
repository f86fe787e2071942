//! The transmission rate of low-priority puts.

use std::time::{Duration, Instant};

use lazypage_core::UploadPriority;
use object_store::{ObjectStore, ObjectStoreExt, PutOptions};

use crate::support::*;

const PACING_RATE: u64 = 50_000_000;
const OBJECT_BYTES: u64 = 50_000_000;
/// The offsets of `tcpi_max_pacing_rate` and `tcpi_bytes_acked` in `struct tcp_info`, in words.
const MAX_PACING_RATE_INDEX: usize = 14;
const BYTES_ACKED_INDEX: usize = 15;

/// Returns the bytes that this process has sent over the TCP sockets that the kernel paces.
fn count_paced_bytes() -> u64 {
    let names = std::fs::read_dir("/proc/self/fd").unwrap().map(|entry| entry.unwrap().file_name());
    let descriptors = names.map(|name| name.to_str().unwrap().parse().unwrap());
    let read_tcp_info = |descriptor| {
        let mut info = [0_u64; BYTES_ACKED_INDEX + 1];
        let (pointer, mut length) = (info.as_mut_ptr().cast(), size_of_val(&info) as u32);
        // SAFETY: `pointer` is valid for `length` bytes. Any other descriptor leaves them zero.
        unsafe {
            libc::getsockopt(descriptor, libc::IPPROTO_TCP, libc::TCP_INFO, pointer, &mut length)
        };
        info
    };
    let paced =
        descriptors.map(read_tcp_info).filter(|it| it[MAX_PACING_RATE_INDEX] == PACING_RATE);
    paced.map(|info| info[BYTES_ACKED_INDEX]).sum()
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_low_priority_put_is_paced() {
    let cluster = TestCluster::start(3).await;
    let content = build_content(0, OBJECT_BYTES as usize);
    cluster.client.put(&build_path(0), content.clone().into()).await.unwrap();
    assert_eq!(count_paced_bytes(), 0);

    let (path, mut options) = (build_path(1), PutOptions::default());
    options.extensions.insert(UploadPriority::Low);
    let start_time = Instant::now();
    cluster.client.put_opts(&path, content.clone().into(), options).await.unwrap();
    let elapsed = start_time.elapsed();
    assert!(elapsed > Duration::from_millis(900), "50 MB took {elapsed:?} at 50 MB/s");
    // A slow machine takes that long without pacing, so the kernel's counters decide.
    wait_until(async || count_paced_bytes() >= 2 * OBJECT_BYTES).await;
    assert!(cluster.client.get(&path).await.unwrap().bytes().await.unwrap() == content);
}
