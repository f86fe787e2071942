# The promises that are weaker in 0.3.0

A model compared each changed sentence of the documents with [the promises of 0.2.0](promises-0.2.md). The README's known issues list the
cases in which the product still breaks a promise. This file lists the promises whose text is narrower.

## The stronger promise cannot be kept

| Promise | The documents now say | Why |
| --- | --- | --- |
| P1.3 | An older disk together with an empty one is not detected. | Proof in K5 |
| P1.5 | A cluster of one store keeps one copy. | K35, X4 |
| P2.3 | A supplied id can run again after `SnapshotExpired`. | C9 already said so: K35, X6 |
| P7.3 | With a `read` token, the replica refuses a write itself. | Such a token cannot store a refusal: K35, X5 |
| P7.4 | An independent write passes a background write. | C12 already said so, and its effect is the same in either order: K53 |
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
