# Workloads whose result is known in every cell

**The problem.** The `sql` workload failed 1 of 2,000 seeds on a build that lost data in plain use. Its five devices conflict with
each other, so it has to accept every refusal, and it skips what the product does not know.

**Two workloads without that excuse.**
- `single-writer`: with one writer, plain SQLite gives the right answer for every read, result and the head.
- `resolutions`: two devices write on one snapshot, and one resolves. The head must be their merge by cell.

Rows are compared by a unique tag, and a rowid only with the one that the device first showed for that tag.

| Build | `single-writer` | `resolutions` |
| --- | --- | --- |
| 0.2.0 | 22 of 40 seeds fail, with shared tokens | 30 of 40 fail: 20 by a wrong merge, and 10 by a sync that leaves a write queued |
| With the first fixes of the device | 9 of 60 fail with shared tokens, and 2 of 150 without | 0 of 120 |

`resolutions` also found two faults of the new resolution code; see bug K58.

**What they leave out.** `resolutions` has no view, cascade, `script` write or discard, and keeps mine for each side effect. If it
keeps a row that the device deleted, it compares only the cells that were listed or that the other device changed.

**Exemptions of the `sql` workload.** It no longer lets a resolved write with unknown changes vanish, or a write be withdrawn
without a failed predecessor. It checks the resolutions of copied writes, and cut values with their hash. A seed that halts
checks what was committed before. Two gaps remain:
- It accepts `NotResident` from an online call under faults, and counts it as `online_page_misses`: 20 in 120 seeds.
- Nothing is known to catch the mutation "a read with own writes accepts early rows".
