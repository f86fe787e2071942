# Tagged formats

## Problem

Messages and records were postcard, which encodes fields by position. Each new field needed a new version, and both
upgrades locked out every device. Old layouts were read through a thread-local and about 60 field annotations. To avoid
a version, metadata had moved into SQL comments and error messages.

Version 4 had to skip an unknown optional field, refuse an unknown required one, refuse every unknown field of a
stored record, and add at most 5% to the bytes and CPU time of a wake.

## Libraries

The input is a model of one `checked` write: two statements with their expectations, in three struct types.
Instructions were counted with callgrind, in release builds.

| Option | Bytes | Instructions to encode | To decode | Unknown fields | Change to the types |
| --- | --- | --- | --- | --- | --- |
| postcard, as in 0.3.0 | 246 | 4,100 | 6,600 | Not possible | |
| prost 0.14 | 248 | 3,400 | 8,100 | Dropped silently | Protobuf's shapes only, so a second set of types with conversions |
| minicbor 2.3, derived | 277 | 8,500 | 7,800 | Dropped silently | An attribute on each field, beside serde's |
| minicbor-serde 0.7, with field names | 586 | 13,500 | 17,600 | Chosen per type, not per field or use | A default for each new field |
| **Our serde format on minicbor** | 261 | 9,500 | 11,600 | As required | None |

prost is the smallest and fastest. But neither derive macro reports an unknown field, so a command with one would be
applied without it. Serde would also have to stay, for JSON and the sandbox. We chose the last option. Its cost is about
1,000 lines of our own between serde and minicbor, and twice postcard's instructions. The output is plain CBOR: the
cases encode and decode it in 40 lines of Python.

## Decisions

- **Zero values are omitted.** A new field that is not set leaves the bytes unchanged. The cluster version therefore only
  decides whether a field is set, and no encoder has a mode for each release.
- **The sign of the key marks an optional field.** Required is the default, so a forgotten annotation fails closed.
- **Tags follow the declaration order,** and `tags.txt` records them. Writing a number on each field would not have
  prevented a renumbering without that test.
- **Old data is converted by frozen schemas,** generated from the source of 0.3.0. Frozen copies of the types would have needed
  a conversion for each type, to be edited with every later change. A schema names no current type.
- **Digests name their inputs.** A read token's digest was a hash of its encoding in the old layout. It now lists those fields.
  A test compares both stored digests with values that 0.3.0 computed. Snapshot hashes never covered an encoding.
- **Size limits still count the bytes without tags,** so tags do not make a queued script too large.
- **The decoder also bounds the memory of all lists.** An empty map is one byte, and decodes as a whole struct.
- **The operator raises the cluster version.** An automatic raise would end the chance of a rollback with the last restart.

## Cost of a wake

`morning.toml` at scale 0.01 in `checked` mode, with 400 wakes and 1,806 writes. The builds are 0.3.0, and 0.3.0 with only
the new encoding. They ran alternately, on a machine whose other load varied tenfold.

| | 0.3.0 | Tagged | Change of the mean |
| --- | --- | --- | --- |
| Bytes up | 15,166; 15,192; 15,173 | 15,614; 15,584; 15,585 | 2.8% |
| Bytes down | 10,047; 10,081; 9,990 | 10,505; 10,458; 10,564 | 4.7% (5.7% in the worst pair) |
| Both | | | 3.5% |
| Server CPU seconds of the run | 34.3; 28.5; 26.9 | 38.0; 30.8; 29.7 | 10% |
| Share of the servers' samples in encoding and decoding, third pair | 1.9% | 3.4% | 1.5 points |

The bytes meet the target. **The CPU times do not, and they are unreliable.** In the profiled pair, SQLite, zstd and QUIC, whose code
is the same, took 15% more samples, and the kernel 10% more. That points to the machine's load, and to a true cost near 1.5%.
The share counts only functions that are named after serde or a codec. At this scale idle work also dilutes it.
A run at scale 1 on an idle machine is still needed.

The browser module grew by 121 KB after gzip, together with three other features. The encoding's part was not measured.

## Wrong guesses

- The generated schema had a vote's node id as a number, but a custom serializer had stored it as an option. A schema must
  follow every `with` attribute.
- Serde writes `[u8; 16]` as 16 integers, which take up to two bytes each in CBOR. The encoder writes a byte string instead.
- Tests that wrote a tuple in place of a struct failed, since only postcard encodes the two alike.

## The rolling upgrade in CI

`upgrade/rolling_upgrade_and_rollback_under_load` upgrades, rolls back and upgrades three machines from a pinned earlier commit, while that
commit's devices run under its history check. It takes about 35 s.

| Earlier commit | Verdict |
| --- | --- |
| The first one with format version 4 | Rejected. Every field that 0.4.0 has gained since would need a cluster version, for a release that never existed |
| **The oldest one that reads all that 0.4.0 writes by default** | Chosen. After the release, it becomes the release's commit |

So no real field is behind a cluster version yet. A test hook lets the later servers claim one more version, which exercises the raise and the refusal
of a later rollback. The case can fail: from a commit that was 20 minutes older, the earlier servers halted on `field 6 of Rows`, and the rollback never became ready.

A review of the cluster version found no wrong result. `finish-upgrade` used to succeed without effect while a node was not upgraded, and to fail just
after a restart, when a new controller had no heartbeats yet. It now refuses the first, and retries for 5 s. A force of the metadata group can lower it, and `finish-upgrade` does not check the stores. The manual states both.
