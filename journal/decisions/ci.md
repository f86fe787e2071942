# Running the checks side by side

## Problem

`.ci/run` took 2,119 s on 32 cores. Its steps ran one after another, and so did the test executables. Several steps also
rebuilt the workspace, because `cargo build`, `cargo test` and `cargo build -p` each select other features.

## Changes

| Change | Why |
| --- | --- |
| Each check is a script, and one runs at a time per three cores | Most are a release build whose last crates use few cores. Two cores still run them in turn |
| Every check builds the workspace with the same arguments | One build serves all, and none replaces a binary that another is running |
| Clippy and each binding have their own build directory | Cargo locks a build directory. The cost is that the C dependencies are compiled once more for each |
| `cargo nextest` runs all test executables at once, and a cluster test takes two slots | 549 tests took 101 s after the build, on a machine with a load of 110 |
| Checks other than the tests run at a lower priority | Compilers must not starve a test cluster's heartbeats |

The changes were timed only together. No check was dropped, and the linters of [structure-review.md](../results/structure-review.md) were added.

## Result

From a clean clone of `08a660d`, on 26 cores that other work also used, with the tools already installed: **541 s**, one run.

| Check | Seconds | Check | Seconds |
| --- | --- | --- | --- |
| `mobile` | 541 | `install` | 417 |
| `lint-rust` | 476 | `s3` | 377 |
| `browser` | 467 | `doc-examples` | 352 |
| `tests` | 434 | `sqlite-extension` | 339 |
| `python` | 419 | `lint-scripts` | 161 |

These times include waiting for the shared build. In that run `s3` failed: under the compilers' load, a request exceeded the
5 s timeout that the test had set for its outage step. The other steps now use the default timeout. A run on two cores, and one
that installs every tool, were not timed.

## A hang at exit under Wine

On a loaded machine, `wake_cycle.exe` once printed its last line and never exited. Only its main thread was left, waiting in
`pthread_mutex_lock` within Wine's `ntdll.so`. We infer that `ExitProcess` had ended a network thread that held this mutex.
The example now owns its runtime and joins those threads before it exits, and the check accepts no timeout.

## A wait that threw instead of waiting

"a subscription delivers commits and uploads writes, across an outage and a takeover" failed one CI run, and 9 of the first
31 runs on a loaded machine. All nine were a TypeError in the test: its predicate read the last `change` event before the
first had arrived. A reply and an event use different channels, and no order is promised. It now waits for both.

## Two tests that failed at a load of 180

- `flushed_pages_are_read_from_object_storage` expected a cache miss. One second after its start, a node pins the layer's metadata, whose block also had the
  only page. With a pause of 2 s the test failed 3 of 3 times. It now keeps that pause, and has 32 random pages between the two.
- `new_device_goes_to_the_leader_that_its_hints_name_and_then_to_its_successor` counts requests. By reading, a stall of 300 ms hedged one. It now
  compares the counts after each of 40 calls, except after an interactive one that took that long. Half are bulk calls, which are never hedged.

## A shared cluster for the fault cases

Each case starts a cluster of its own, and the guess was that this takes much of their time. It does not. In one run on a busy machine, 705
cases took 8,641 s in total. The 152 cases above 15 s took 74% of that.

343 cases use the default cluster and appear to inject no fault. Starting a cluster, creating a volume and stopping the cluster took 1.5 s
in each of three runs. Sharing would save at most 515 s, or about 32 s of wall time with 16 jobs. In exchange, one case's load or crash
could fail another. It was not built.
