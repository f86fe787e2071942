# The promises that are weaker in 0.3.0

A model compared each changed sentence of the documents with [the promises of 0.2.0](promises-0.2.md). The known issues list the
cases in which the product still breaks a promise. This file lists the promises whose text is narrower.

## The stronger promise cannot be kept

| Promise | The documents now say | Why |
| --- | --- | --- |
| P1.3 | An older disk together with an empty one is not detected. | Proof in K5. It assumes that the shard keeps serving, so it justifies a preference for availability |
| O1, P5.2 | A crash within 6 s of another node's death needs `cluster recover`. | Proof in K20 |
| S4 | Disk images at the addresses of a stopped original count as a restart. | Proof in K1 |
| O22 | An export that is killed between two system calls leaves a temporary file. | `linkat` cannot replace a file, so the new one needs a name before `rename` |
| W17 | Rows that only the server inserts sort after those of later statements. | Proof in K289 |

## It collided with data or a right answer

| Promise | The documents now say | Bug |
| --- | --- | --- |
| O12 | A forced shard accepts writes only with a second node. | K291: P1.1 needs two disks |
| O15 | A rebuild needs evidence that the old cluster has stopped, or `--force`. | K2 |
| O3, O9 | Restarts and removals also wait for the stores' copies. | P1.3 |
| W16 | A DROP TABLE that leaves orphans fails under the default setting. | K16 |
| A4 | A `submit` token cannot use `case_sensitive_like` on a table whose schema uses LIKE. | K92 |
| C12 | A later write waits if a background write can change what it reads or writes, or the reverse. | K53 |
| C24 | A killed tab's waiting write becomes a `script` if the replica has never synced. | K80: it has no snapshot to be checked against |

## Narrower without a proof

| Promise | The documents now say | Bug |
| --- | --- | --- |
| W21 | More resolutions fail with `InvalidArgument`. In 0.2.0 they committed wrong rows. | K105, K219, K269 |
| W15 | The browser's math functions can differ in the last bit. | K120 |
| F4 | More queued writes of 0.1.0 are refused. | K31, K275 |
| P2.4 | An undated write is `unknown` after half of a retention below 14 days. | K86 |
| W4, W25, L9 | VACUUM and temporary tables need a `strict` script. A connection ignores `journal_mode = OFF`. | The documents contradicted each other: K35, X8 to X10 |

## Two documents disagreed

The weaker text was chosen, without a proof that the stronger one cannot be kept.

| Promise | The documents now say | Why |
| --- | --- | --- |
| P1.5 | A cluster of one store keeps one copy. | K35, X4 |
| P2.3 | A supplied id can run again after `SnapshotExpired`. | C9 already said so: K35, X6 |
| P7.3 | With a `read` token, the replica refuses a write itself. | Such a token cannot store a refusal: K35, X5 |
| P7.4 | An independent write passes a background write. | C12 already said so, and its effect is the same in either order: K53 |

## Missed by this comparison

A later check of the release found these narrower statements.

| Promise | The documents of 0.3.0 say |
| --- | --- |
| P2.4, P6.2 | The node's wall clock can make a write `unknown` (K266). So can a retry after 38 days, of a write from before a reset. |
| O10 | `cluster recover` needs object storage to replace one of two voters. |
| O12 | A forced survivor needs a storage listing, and must start before any old disk (K390). |
| O8 | If all addresses or directories change, no checkpoint is stored until `cluster activate`. |
| R4, R5 | Each request thread may use 32 MiB outside the memory budget. |
| C12 | An interactive `strict` transaction always waits for a background write (K166). |
| C35, L6 | More offline COMMITs and reads fail: exchanged UNIQUE values, `auto_vacuum`, `sqlite_sequence`. |
