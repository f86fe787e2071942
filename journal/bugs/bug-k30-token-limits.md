# K30: documented limits of tokens

Status: closed. Deleted values are erased: [erasing-deleted-values.md](../decisions/erasing-deleted-values.md). Triggers are no wrong answer (see the proof). The two limits of first flights are stated in docs/operating/security.md.

Found by the developers. `security/k30_token_limits` shows the first two.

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

## Proof that triggers are no wrong answer

A table list limits the changes that a token's statements name. The manual has said so since lists exist. The question is whether a token
can thereby make a change that the volume's owner has not authorized.

1. A change outside the lists comes only from a trigger or a foreign key action. The runner checks each statement's own target, and
   also the deletes of REPLACE and the updates of an upsert (`crates/script/tests/runner/permissions.rs`).
2. Triggers and foreign keys are part of the schema. Only a `write` or `admin` token can change the schema, and such a token may itself
   change every row.
3. Lists exist only for `submit` tokens. Those cannot create, alter or drop a trigger, not even a temporary one. They cannot switch off
   triggers or foreign keys, and cannot commit pages.

So each such change is the result of code that a fully authorized token has stored, run on an event that the list permits. These are
definer's rights. The committed rows are those that plain SQLite gives for the same statement. Skipping the trigger would be a wrong answer.
Refusing it would refuse every write to a table with an audit trigger or a full-text index, unless the token could also forge those tables.

A statement's conflict clause also applies inside its triggers, and is checked there (K435).

`security/k30_token_limits` asserts point 3 for triggers, and that the owner's trigger runs.
