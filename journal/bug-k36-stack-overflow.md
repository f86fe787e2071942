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
one). Short scripts still run in the node's process.

**Tests.** `sql/nested_expression_aborts_nodes`, `siblings/nested_view_aborts_device`, and 35 further shapes in
`crates/script/tests/runner/nesting.rs`.

**Rejected.** A limit of a quarter of the stack refused an ordinary expression of 900 terms on a thread of 1 MiB.
Running SQLite on a separate stack was not built, since the callbacks of Python and Java expect their thread's own.

**Follow-up.** The test of further shapes later overflowed a stack of 1 MiB in name resolution, whose frames are larger
than those of the expansion before it. Resolution and code generation now check the stack themselves.
