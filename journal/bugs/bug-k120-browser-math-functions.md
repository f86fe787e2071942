# K120: the browser's math functions differ from the servers'

Status: fixed. Every build has the same functions: [portable-math.md](../decisions/portable-math.md). The rest of this page describes the first fix.

**Found by.** A model tester of the browser package, in Chromium at release 0.2.0.

**How it showed.** An index on `ln(x)` found 187 of 200 rows in the browser. Read tokens and `checked` writes got
`Conflict` without another writer.

**Cause.** SQLite calls the C library, which is glibc on the servers and Rust's port of musl on wasm32. Neither is
correctly rounded.

**Fix.** glibc is close to correct rounding, so the browser now uses the correctly rounded functions of the crate
`pxfm`, and glibc's formula for `log10` (`src/math.rs`).

**Cost.** 63 KB after gzip.

**Tests.** `browser/browser_math_functions_differ_from_server` passes, but only because none of its arguments is among
the rest. `browser/browser_math_functions_differ_in_last_bit` shows what remains.

**Attempts.** Matching glibc exactly would need its code, which is under the LGPL. One library in every build of
lazypage would make the browser and the servers agree. It was not chosen: the servers would then miss rows, at the rates
of the second column below, in the indexes that earlier releases, imported files and the extension's host have computed
with glibc. It needs a REINDEX at each upgrade and import, and the same functions in the host's SQLite.

Results that differ from glibc 2.36 on x86-64, of 999,999 evenly spaced arguments, in a native program:

| Function | `pxfm` | `libm`, the port of musl |
| --- | --- | --- |
| `ln` | 137 | 34,431 |
| `exp`, `pow` | 774, 811 | 96,576, 101,140 |
| `sin`, `cos`, `tan` | 1,429, 1,339, 2,449 | 30,211, 30,719, 35,632 |
| `asin`, `acos` | 1,493, 1,103 | 59,305, 54,484 |
| `atan`, `atan2` | 810, 993 | 62,010, 125,270 |
| `log2` | 261 | 2,302 |
| `log10` (neither is used) | 70,543 | 70,195 |
| `sinh`, `cosh`, `tanh` (not replaced) | 260,571, 216,969, 109,946 | 1,029, 86,421, 77,603 |
