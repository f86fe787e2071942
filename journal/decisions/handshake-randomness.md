# The random numbers of a device's handshake

## Problem
The first `lazypage.connect` of a process took 65 to 72 ms of CPU time, and the second 3 to 4 ms. AWS-LC seeds its generator from CPU jitter at its first use.
That had 80% of the samples of `lazypage sync`.

## Options
| Option | Verdict |
| --- | --- |
| Build with `AWS_LC_SYS_NO_JITTER_ENTROPY=1` | It reaches only builds inside this repository. A Rust application that depends on the crate keeps the delay, and `aws-lc-sys` has no such feature. |
| Seed on another thread | The first handshake follows at once, so it would still wait, and the CPU time stays. |
| Switch to `ring` | Its provider for rustls has no HPKE and no ML-KEM. |
| Seal with the crate `hpke` | It adds a second implementation of X25519, SHA-2 and AES to every client. |
| Take the keys from the operating system | Chosen. |

A handshake needs four random values: the TLS random, the X25519 key, the first flight's secret, and the key that seals it. Each now comes from the
operating system, which is also where AWS-LC seeds from if jitter is disabled. AWS-LC still does all the arithmetic.

rustls has no way to supply HPKE's ephemeral key. So `sealing.rs` has the sender's key schedule of RFC 9180. Nodes open its output with rustls, and a test does so too.

## Result
CPU time of a process's first `lazypage.connect`, 11 processes each, on a busy machine: 37 to 67 ms before, and 6 to 13 ms after.

With `post_quantum = true`, ML-KEM still uses AWS-LC's generator, and the delay stays. So it does if a proxy in front of the nodes demands P-256.
