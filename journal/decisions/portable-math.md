# The same math functions in every build

## Problem

SQLite calls the C library for `exp`, `sin` and the like. Results differ in the last bit between libraries, so an index on such a function misses
rows, and a `checked` write conflicts with itself (K120). The wrong guess was that only browsers are affected. glibc selects code by
processor: with FMA disabled, an index on `exp(x)` in plain SQLite missed 59 of 100,000 rows.

## The functions

[bug-k120-browser-math-functions.md](../bugs/bug-k120-browser-math-functions.md) has the differences of each candidate from glibc.
`crates/vfs/src/math_functions.rs` takes the closer one for each function, so that an export without a REINDEX misses as few rows as possible:

- `pxfm`, which rounds correctly, for the exponential, logarithmic and trigonometric functions. It differs from glibc for up to 0.3% of arguments.
- `libm` for the hyperbolic functions, and fdlibm's formula for `log10`. They use only exactly defined operations.

`pxfm` also selects code by processor. With and without FMA, each of its 11 functions gave equal bits for 10 million random arguments on x86-64.
AArch64 was not tested.

Both versions are pinned. The private SQLite calls them through `math.patch`, also for the rank of FTS5, and is compiled without
fused multiply-add. The extension registers them on each connection that opens or attaches a volume.

## Existing indexes

An index that the C library has built is wrong for the new functions.

| Option | Verdict |
| --- | --- |
| Tell users to run REINDEX | Wrong answers by default. |
| Only rebuild on the server | An offline device, an old snapshot and a failed rebuild get wrong answers that 0.3.0 did not give. |
| Let the planner ignore such an index | The extension's SQLite cannot be patched, and writes would still mix two libraries in one index. |
| A flag in the volume's metadata | It would not follow restores, old snapshots or queued schema changes. |
| A marker in the database header selects the library, and the server rebuilds | Chosen. |

The marker is a reserved field of page 0, so it belongs to the snapshot. The VFS sets it in the commit that creates the first math index, and keeps it
across VACUUM. `REINDEX EXPRESSIONS` sets it before it rebuilds. A database without a math index never has it, so its bytes are as before.
A snapshot with a math index and no marker uses the C library, exactly as 0.3.0 did. The schema is searched only at a schema change, and when a math function is first called.
The first version read the schema from the source at the commit, which failed offline after an eviction. The VFS now keeps a copy of those pages.

An import rebuilds in the client, over the file's pages, so the volume still starts at LSN 1. For a volume of an earlier release, the leader
rebuilds during the first sync. It does so after that device's writes, which therefore stay valid. Other volumes pay one cache lookup per sync.

## Limits

- A function cannot tell for which attached database it is called. So the extension chooses a library for each statement (see the bug's page).
- The rebuild covers all expression indexes and partial indexes of the volume, with default settings. It fails if one of them needs a function
  of the application.
- SQLite's conversions between text and REAL changed between its versions, and are not replaced in the extension.

## Tests

`writes/math_indexes_find_all_rows` covers imports, the extension, attached databases and the upgrade.
`browser/browser_math_functions_differ_in_last_bit` compares wasm32 with a native build.
