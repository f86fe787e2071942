# K30: documented limits of tokens

Status: partly fixed. A related leak of hashes is fixed. The four documented limits were judged not to be serious holes, and remain

Found by the developers. `known/k30_token_limits` shows the first two.

| Limit | Why it stays |
| --- | --- |
| Triggers and cascades bypass table lists | Only a `write` token can define them, so they are the owner's code, and a limited token cannot change or disable them. Checking them would refuse each write that maintains an audit table or a full-text index, unless the token could also write those directly. |
| Free pages show deleted rows | The reader may read every row of the volume, and a VACUUM removes the rest. The remedy would refuse ordinary writes: in plain SQLite, deleting 20 values of 5.1 MB changed 27 pages, and 24,932 with `secure_delete = ON`, which is above the sandbox's 64 MiB. `FAST` left 99.9% of the text. Neither covers imported files or the extension's own SQLite. |
| A first flight can be replayed once to each node | It commits nothing twice, and its sender cannot decrypt the reply. Preventing it needs agreement between all nodes before each wake. |
| The buffers that copied a first-flight key are not erased | Reading them takes access to a node's memory, which also holds `peer.pem` and so all data. |

## Hashes in another device's outcome
Found by the developers, by reading. `FindOutcome` removed the rows of another device's write, but not the unsalted hashes
of its changes. The log lists the ids, so a new `read` token could guess a short deleted value offline (A7). The hashes
now go only to a request with the write's digest, as a retry under a renewed token has. Whoever guesses a write's whole
SQL and parameters can still confirm that, with one request for each guess. Test:
`new_device_reads_no_earlier_snapshot_and_no_rows_of_another_device`.
