# The last check of the promises for 0.5.0

It ran on 57510af7, after the last fix, on one idle 32-core machine with four clusters at a time. The seeds, 91000 to 91009, were new.
An independent test wrote the replay and chose the runs. The replay's scripts are not in this repository.

| Part | Runs | Commits | Server faults | Violations |
| --- | --- | --- | --- | --- |
| `testing/promises`, with 3 nodes and with 6 in zones. A further rule verified each listed `mine` | 2 | 18,901 | 39 | 0 |
| A replay of every commit in plain SQLite 3.40, which compares returned rows, reads, exports and 49 final databases | 8 | 888,639 | 173 | 0 |

The runs had 259,209 reads, 465 device faults, and 50 kinds of fault. Beside those of `testing/promises`, they include dropped unsynced writes, full and stalled disks,
clock jumps, killed SQL processes, and 300 writers with small limits. The replay's self-test detects nine kinds of changed record.

| Coverage, by [promise](promises-0.4.md) | Promises |
| --- | --- |
| Both parts | B1-B5, P1.1, P1.2, P2.1, P2.2, P3.1, P4.1, P5.1-P5.3, P6.1, P7.1, P8.1, P9.1, Z2, O4, O8, O9, S1, S5, W2, W3, W8, W15, C1, C2, H1-H4 |
| The replay | B6 without fairness, P6.2, R2, `may_be_applied` |
| `testing/promises` | P1.5, P3.2, P3.3, P10.1-P10.3, P11.1, P12.1, A6, BK1, BK2, FK7, L1, L3, C6-C9, E2, N3 |
| Not checked | B7, B8, P1.3, P1.4, P2.3, P2.4, P3.4, P5.4, P5.5, P6.3, P8.2, S3, every bound on time or memory, most of A, U, O, Z, BK and FD, the browser, mobile, ORMs, and whether a `Conflict` is founded |

## Earlier runs, on 38ddfc40 and a busy machine

The replay had 29 runs and 698,035 commits, and `testing/promises` 9 runs and 33,976. None showed a loss, a duplicate or a wrong answer. Four did not pass:

| Run | Cause |
| --- | --- |
| An `UnfoundedRefusal` | [K1006](../bugs/bug-k1006-vacuum-blocks-mine.md) |
| A `StuckCluster` of the replay | A store refilled 3,100 objects in 61 s, at the configured rate. The replay's timeout was raised to 150 s |
| A `StuckCluster` of `testing/promises` | A store refilled about 8 objects a second at a load average near 200. It resembles K645, and that seed was not repeated |
| No result | The time limit ended it before its check |

A second reading accepted the checker's change of K995, with two gaps: a clone's write counts as superseding, and the listed `mine` is not verified.
The exemption of K782 is wider than C10, since a later write of that column in any row excuses a refusal. That of K1006 also accepts a VACUUM that has failed.
