# A browser's wake over HTTP/3

The target is a p99 of 2.5 s from a browser's wake to its first acknowledged write, on the bad link (300 ms round trip,
1 Mbit/s down, 256 kbit/s up, 2% loss). **It is met by a warm wake over HTTP/3, and missed by a device's first wakes.**

## Results

`benchmarks/peers/browser_wakes.py`: Chromium 156 behind a TUN device, `checked`, three nodes (dev build) on one 8-core VM, a
database of 50,000 jobs, 12 devices with 40 wakes each. Every wake opens a new connection. The timer starts at the first call of
the library, so it excludes loading the page. A run has 456 warm wakes and 24 cold ones. In each run, the volume held exactly
the 1,920 acknowledged writes. Times are in ms; each line is one run.

| Transport | Warm p50 | Warm p99 | Cold p50 | p99 of all wakes |
| --- | --- | --- | --- | --- |
| HTTP/2 | 1,854 | 3,477 | 2,614 | 3,525 |
| HTTP/3 | 1,369 | 2,282 | 2,574 | 2,880 |
| HTTP/3 | 1,391 | 2,332 | 2,770 | 2,970 |
| HTTP/3 | 1,401 | 2,369 | 2,775 | 3,099 |

A p99 of 456 wakes is the fifth slowest, so runs differ by some 100 ms. An earlier harness restarted Chromium for each wake and
overloaded the VM: it gave HTTP/3 a warm p99 of 2,562 to 2,706 in three runs, and HTTP/2 3,455.

## Where the round trips are

- There is no CORS preflight: a request is a POST with no custom header.
- TLS resumption saves no round trip, because a browser sends no POST as early data.
- HTTP/3 saves TCP's handshake. A browser learns of it from `Alt-Svc`, so its first connection is HTTP/2.
- The remaining tail is a lost ClientHello or Finished, which costs about 1.05 s. A page cannot set that timer.

Chromium uses HTTP/3 only with a certificate of a public authority. The harness lifts that rule with
`--origin-to-force-quic-on` for an unused port, so discovery by `Alt-Svc` is still measured. No other browser was tested.

## Dropped

- **WebTransport** needs a CONNECT round trip before its first stream. It was not built.
- **HEAD requests as tail-loss probes**: warm p50 1,380, p99 2,682. They probably restart Chromium's probe timer.
- **Hedging a tab's first request to the next node**: warm p50 1,403, p99 2,381, no better than without.
