# Fuzzing the decoders

## Problem

Seventeen targets existed. The store's messages and files, peer frames, QUIC parity, placement requests, tokens, the
SQLite file import and the schema digest had none, and several had no public function that takes bytes.

| Option for private decoders | Result |
| --- | --- |
| Export them, behind a feature or `#[doc(hidden)]` | Not built: it changes the visibility of many items in three crates just before a release |
| Send the input to a running server | Not built: TLS in each execution, and a store would connect to the addresses in a gossip message |
| Compile the source files into the target with `#[path]` | Chosen. No product change. Moving a file breaks `.ci/run fuzz`, and the fuzz crate repeats the dependencies |

The file decoders read temporary files. That limits them to 200-600 executions/s, but includes the code that opens them.

## Runs

cargo-fuzz 0.13.2, Rust 1.95, no sanitizer, overflow checks on, inputs up to 4,096 bytes, empty initial corpus. The 32-core
machine had a load average near 100, so the rates are low. Coverage is from replaying the corpus in a build with
`-Cinstrument-coverage`, and counts whole files, including their functions that decode nothing.

| Target | Seconds | Executions | Lines covered |
| --- | --- | --- | --- |
| `store_message` | 180 | 12,237,000 | `protocol.rs` 23/23 |
| `store_files` | 180 | 36,000 | `object_file.rs` 64/66 |
| `peer_frames` | 365 | 399,000 | `frame.rs` 28/28, and all of `read_frames` |
| `parity` | 365 | 3,117,000 | `parity.rs` 107/107, `galois.rs` 32/32 |
| `placement_request` | 305 | 40,000 | `format.rs` 18/18, `controller.rs` 139/149 |
| `access_token` | 365 | 1,913,000 | all of `verify_signature`, and the client's `token.rs` 6/6 |
| `sqlite_file` | 545 | 247,000 | `header.rs` 48/49, `wal.rs` 50/53, `journal.rs` 65/67 |
| `schema_digest` | 365 | 9,436,000 | 83/93: all but `compute_schema_digest`, which shares the traversal |
| `resume_file` | 125 | 49,000 | 16/19 |
| `replica_files` | 1,145 | 10,439,000 | `index.rs` 122/168, `ledger.rs` 51/88 |

`envelope` ran for 180 s and the other fifteen older targets for 120 s each, without a failure. Their coverage was not
measured. Placement replies share `decode_value` with requests, and have only a property test of their own.

## Findings

| Found by | Defect | Fix |
| --- | --- | --- |
| `replica_files`, earlier | A slot number in the cache index determined the size of the slot table: 24 bytes a slot, up to 100 GB | Entries past the end of the page file are dropped on open. The cache's capacity is no valid bound, because it can be lowered between two opens |
| Reading that code | Duplicate slots or versions made the index inconsistent, and `last_use` could overflow | Duplicates are dropped, and the counter saturates |
| Reading that code | A summary or revalidation looked up each page of its set, up to 2^32. The regression test took 212 s | A set that is larger than the index is first intersected with it: 0.2 s |
| `store_files`, after about 1,750 executions | An object header with a valid checksum made a read allocate 2^54 bytes, which aborts the process | `MAX_OBJECT_BYTES` is enforced on open and on put. Only the client had checked it |
| Writing the test of the token check | We believed that no request was decompressed before its token was checked. The first one on a QUIC connection was, for the dictionary | The check comes first. With decoding moved before it, all four tests of the order fail |
| Reading `read_dimensions` | A truncated database with a `-wal` or hot `-journal` file was imported with zeros for its missing pages | It is refused unless the side file has those pages |
| `store_message` | The target's own: it compared a NaN with `==` | It compares encodings |
| Coverage | `replica_files` applied no ledger record in 3.9 million executions (16/88 lines), because the checkpoint must name the volume | The target supplies the name and pads records with zeros. It still does not reach `Change::Moved` |

## Memory of a decoded request

These are constructed `Record` requests of 1.1 KB that decompress to 32 MiB, run once
each through the instrumented `envelope` target:

| Filled with | Peak RSS | Time |
| --- | --- | --- |
| Empty scripts | 690 MB | 5.2 s |
| Empty statements in one script | 998 MB | 7.6 s |
| NULL parameters in one statement | 1,084 MB | 7.6 s |

Checking `MAX_SCRIPTS_PER_REQUEST` at the length prefix would remove only the first row. So the decoder counts the memory of
list elements as they arrive, and stops at 128 MiB. Boxed fields and the allocator's overhead come on top. A device must never
send such a request, or the refusal would block its outbox, so the size of a script is now the larger of its encoding and
a quarter of that memory, on devices and nodes alike. Revocation is now checked before decoding too.

## Not fixed

**Page sets in a replica's journal** have no total limit. The limit for a message is too low for a whole journal, and a
limit for each record would not bound the total, since all records are decoded before any is applied.
