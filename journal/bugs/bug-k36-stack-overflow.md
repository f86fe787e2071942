# K36: a nested expression overflows the stack

Status: fixed

Found by a model tester of `checked` and `script` writes. One legal query of 32 KB aborted all three nodes, and a deep
view aborted a device.

**Cause.** The stack was checked only when SQLite allocates, and only in the sandbox. Flattening composed an expression
of any depth, and the recursions over it allocate nothing.

**Fix.** `recursion.patch` declines a flattening or push-down whose result would exceed the parser's depth limit, so
such queries return their rows. It also ends AND chains after the depth error, and checks the stack in LIKE. Every
connection now limits its stack, by the size of its thread's. A worker's SIGSEGV or SIGABRT is `LimitExceeded`, so its
write is decided.

**Cost.** A device refuses SQL that needs over 768 KiB of stack (a quarter of a large stack, three quarters of a small
one).

**Tests.** `sandbox/nested_expression_aborts_nodes`, `writes/nested_view_aborts_device`, and 35 further shapes in
`crates/script/tests/runner/nesting.rs`.

**Rejected.** A limit of a quarter of the stack refused an ordinary expression of 900 terms on a thread of 1 MiB.
Running SQLite on a separate stack was not built, since the callbacks of Python and Java expect their thread's own.

**Follow-up.** The test of further shapes later overflowed a stack of 1 MiB in name resolution, whose frames are larger
than those of the expansion before it. Resolution and code generation now check the stack themselves.

## Closing the class
Guards on known functions had failed twice, so a node's own process now runs no SQL of a device.

| Option | Verdict |
| --- | --- |
| An allowlist of compiled opcodes | Not built. K36 happened during compilation, and K247 in the runner's own hook, so it would have stopped neither. |
| The existing workers for every script | A model tester measured a seventh of the inline rate. There are four, and they send no early rows. |
| **A child process that the request's thread waits for** | Chosen. The sequencer, admission and early rows stay as they were. |

An inline worker keeps the connection pool, and asks for each page over its socket. It is interrupted after 10 ms of CPU
time, and killed at 50 ms, at 32 MiB of heap growth, or after 2 s of silence. Any death sends the script to the pool's
workers, which alone can refuse it. `call_guard.c`, its nine patches of SQLite and the limit on a block are deleted.
`recursion.patch` stays, since devices need it.

**Cost.** Development builds ran alternately, twice each, on 32 cores with a load of 50 to 70 from other work.

| Workload | In the node's process | In a child process |
| --- | --- | --- |
| `peak_few_rows.toml`, `checked`, scale 0.1, one core for each node: the nodes' CPU time for a commit | 4.87, 4.32 ms | 5.31, 5.21 ms |
| `saturation.toml`, `script`, 2,000 commits/s offered to one volume: the same | 1.85, 1.94 ms | 3.37, 2.51 ms |
| Its commits/s | 1,303, 1,638 | 801, 862 |

So one volume's highest rate about halves, and is still twice the brief's 400. Each busy thread also has a process.

**Tests.** `short_script_commits_once_although_its_process_dies_or_hangs`, `single_calls_that_would_take_minutes_are_refused`,
`endless_scripts_do_not_hold_up_another_volume`.

**Review.** A model tester of this change found three faults, all fixed. The workers' connections took 2.1 GB on four
cores; each now keeps 32 MiB (`sandbox/inline_workers_exceed_memory_budget`). A read failed if no process could be
started; its device now fetches pages on demand (`sandbox/read_fails_without_inline_worker`). One call of 10 to 50 ms
succeeded without a penalty, and slowed other volumes tenfold; such a result is now discarded. Its case passes, but
compares latencies, and so is not in the suite.

The nesting test passes on eleven stack sizes from 256 KiB to 2 MiB. Its two earlier overflows did not recur, and
were probably those of the follow-up above.
