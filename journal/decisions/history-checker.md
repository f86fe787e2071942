# The history checker

**Problem.** The promises must be checked under faults by something that shares no logic with the servers, page bytes
included, in all three write modes, and for millions of operations. It was written by a model that wrote no other part of
the product.

## Design

| Question | Options | Choice |
| --- | --- | --- |
| How to check linearizability | A search over orders, as in Knossos or Porcupine; or use the LSNs | Every reply names its LSN, so the order is given. Each check is a lookup in the model, plus one running maximum over real time |
| What to record of a page | Its bytes, about 1.5 KB compressed; or a fingerprint | A fingerprint of 24 bytes. A delta carries the checksum of its result, so the checker needs no base. The replica's page observer shows what the delta really decoded to |
| How to know the pages of a `checked` or `script` commit | Run the SQL again; only compare readers with each other; or read each commit and verify its hash | Running SQL would share the VFS and runner. Comparing readers misses a page that is wrong for all of them. So an auditor reads each commit's summary and pages, and the checker chains them to the acknowledged hash. That also checks P2 literally: the hash depends on the previous snapshot's |
| How to find a write that is applied twice when one acknowledgement is lost | Trust the volume's log; or count | Both. The log comes from the very records that may be missing, so the snapshots without a known write may not outnumber the writes without a known outcome |

With a retention of 1 to 2 s, the auditor still completes 78% to 100% of the commits; it misses those that expire during
an outage. The rest is checked by comparing readers.

Checking 1,377,828 events (131 MB; 2.1 million fetched pages, 3.7 million revalidated ones) took 7.0 s on one core of a
virtual machine, in the development profile. That is about 200,000 events/s, and 35 times the rate at which they were
recorded, so it was not optimized.

The simulator's workloads never truncate, rarely stage, and use one mode per run. `lazypage-stress` adds raw pages, whose
every byte the checker knows from the requests, and counters that expose a lost update or a repeated write (P8).

## Mutations

Each was compiled into real server and client processes, and never committed. Most affect one case in 16, to be nearer to
a real bug. Runs are `lazypage-stress --duration 20s --volume-count 2` (about 2,000 commits on a busy machine) unless
stated. *Simulator* is `faults.toml` at scale 0.5 for 60 s in `script` mode, with the campaign's faults (8,100 commits).

| Mutation | Result |
| --- | --- |
| None | No violation |
| The node skips the base check for a base that is one commit old | 33 `WrongBase`; devices read inconsistent counters |
| Only the state machine skips the base check | **Not caught** by either workload: the node checks first, and no run broke a chain of proposals within one term. `a_write_needs_the_head_lsn_hash_outcome_count_and_term` fails |
| Outcome records are forgotten once they are flushed | Missed at 20 s. At 60 s with 3 volumes: 24 `DuplicateCommit`, 16 `OutcomeNotFinal`, 4 `MisreportedOutcome`. Simulator: 11, 4 and 2, and false invariants |
| A leader without a quorum answers a sync from its own state | Missed by `lazypage-stress`, which has no partitions. Simulator: 10 `StaleRead` |
| A node's cache is keyed without the version | 4,106 `WrongPage`, 458 `WrongReplicaPage` |
| A device's cache ignores how long a version is valid | 7 `WrongReplicaPage`, while every application-level check passed |
| A lease is acknowledged but not stored | 45 `LeasedSnapshotExpired` |
| Compaction ignores a lease that is stored | Missed at 20 s. At 60 s with 3 volumes: 113 `WrongPage`, 144 `WrongReplicaPage`, 1 `WrongSummary`, while every application-level check passed |
| The read token is not uploaded | 195 inconsistent reads of the counters. The history is clean, as expected: it does not cover P8 |

Wrong guess: that the first workload was strong enough because it passed with high coverage figures. It missed the
forgotten record and the lease that compaction ignores. Its devices restored only their latest backup, whose writes were
mostly not yet flushed, and it had about 25 reads of an old leased snapshot per run. Older backups and sleeping readers
were added; even so, 20 s is too short for a bug that affects one case in 16. The 10 s run in the test suite is a smoke
test.

### Repeated at `d030d82`

One build held all mutations, and an environment variable enabled one at a time. **None survived.** *Simulation* is seeds 0 to 199, and counts
only violations of a promise, not assertions in openraft. *Stress* is one run of 60 s with the defaults (3,800 to 19,200 commits, all modes).
Without a mutation both were clean. *Tests* counts the failures among the tests of the mutated crate. A dash means not run.

| Mutation | Simulation: seeds, and the main violation | Stress | Tests |
| --- | --- | --- | --- |
| An append is acknowledged before its fsync | 10: two snapshots have one LSN; a sync goes backwards | - | 2, such as `failed_disks_never_acknowledge` |
| The state machine skips the base check | 196: two snapshots have one LSN | Missed, as before | `a_write_needs_the_head_lsn_hash_outcome_count_and_term` |
| The node's engine accepts a base that is one commit old | - | 394 `WrongBase` | - |
| A flush drops one outcome record in 16 | 182: P2, the outcome of a transaction | 9 `DuplicateCommit`, 32 `OutcomeNotFinal`, 42 `DroppedWrite`, 25 `MisreportedOutcome` | 2 |
| A read barrier skips ReadIndex | 3: a sync goes backwards | - | `isolated_leader_neither_commits_nor_confirms_a_read` |
| A sync whose lease fails to commit returns the local head | 192: a sync goes backwards; a leased LSN is unreadable | 2 `StaleRead` | 1 |
| A node's cache is keyed without the version | - | 105,507 `WrongPage`, 67,401 `WrongReplicaPage` | - |
| A device's cache ignores the validity of one page in 16 | - | 17 `WrongReplicaPage` | Missed |
| A recovering replica ignores its bound | 8: two snapshots have one LSN; a sync goes backwards | - | 6, such as `node_below_its_bound_supports_no_shorter_log` |
| It ignores the bound only when it votes | At least 6: the same | - | The same 6 |
| It starts after one peer's answer | 15: the same | - | 5 |
| One lease in 16 is acknowledged but not stored | 96: a leased LSN is unreadable | 58 `LeasedSnapshotExpired` | 4 |
| Compaction ignores the oldest lease | 132: a page is wrong | **Missed** | 8 |
| Compaction ignores the leases on one LSN in 16 | - | Two runs: 125 and 138 `WrongPage` | - |

Stress probably misses the oldest lease because no device reads it; that was not confirmed. The campaign is a weak check for the sync from
a deposed leader: it failed in 2 of 6 runs. One had 8 `LeasedSnapshotExpired`, and the other's report was deleted unread.

Trap: the first mutation seemed to survive. The scratch tree had a copied `target` directory that was newer than the edits, so Cargo had not
compiled them.

## Bugs found

None was found by random load first: each came from reading the code, or from directed cases that the reading suggested.

| Bug | Reproduction | Fix |
| --- | --- | --- |
| A staged commit named only the number of its chunks. A late chunk of an earlier attempt with the same id and base replaced one, and the acknowledged commit had pages of both attempts | `late_chunk_of_an_earlier_attempt_is_not_committed` failed | The commit carries the digest of its content |
| A restored device whose snapshot had expired reported a write as refused that the original had committed (P7) | `restored_device_does_not_report_an_applied_write_as_refused` failed, and so did 3 of 3 stress runs of 60 s. The same seeds pass after the fix | The outcome is looked up before a local refusal |
| A write with an id from the application carried no LSN, so a resend after its record had expired was applied again (P2) | Not run: it takes 45 days. The test checks the request and the shard's answer apart | It carries the LSN, and a flag to search all records |
| A different write that reused an id and failed on the device was reported as committed | `supplied_id_makes_a_write_idempotent` | The server compares the digests |
| A rowid that the application saw through a generated column (`id + 1000`) was not pinned, so a later write pointed at another device's row (P8) | Two devices on the command line | Such a read pins the rowid |
| The same, through `sqlite_sequence` | The same | The same |
| After an insert with a low explicit key, `checked` mode ignored the keys of all higher rows, and accepted an update of another row with equal values (P8) | The same | Existing rows keep their keys in the digest |
| A replica that was opened after a kill acted on journal records that had never been synced (P4, P7 after a later power loss) | Not run | It syncs the journal when it opens |

Each reproduction was run again after its fix, and passes. Other findings became limits in `docs/reference/guarantees.md`: a token
that is revoked during a failover, the lease that a copied replica shares with its original, and what `checked` mode does
not compare (added columns in an UPDATE, DDL, the order in a view, values that a trigger derives from a rowid).

One suspicion was wrong. Six command-line devices on real files, two in each mode, were killed 984 times at random moments
and repeated their writes by id: all 677 writes were applied exactly once.

Two changes to the simulator's application were reviewed, since they altered a fault test: keeping a refusal that
arrives just before a crash, and a new id after a recorded refusal. Neither weakens it. The refusal is still checked
against the history, and a new id after a false refusal would show as a duplicate in the invariants.

## Second review: what the checks did not cover

A second checker compared the promises with what the workloads did, not with what the checker could detect. The checker was
nearly complete; the applications were too tame.

| Promise or feature | Gap | Now |
| --- | --- | --- |
| P7, retries | Stress devices discarded every refused write | They retry, force and repeat them, from restored copies too. A write is followed by a key in its row, since its id changes |
| P7, copies | A clone's reports were ignored | They are recorded and checked |
| P7, checker | A false refusal was excused if any copy sent the id again later. A cancellation counted as an attempt that could commit | Both are detected |
| P2, `StaleSnapshot` | Nothing checked that another commit held the next LSN | `UnfoundedRefusal` if the base is read as the head afterwards |
| P2, messages | Only the simulator had message faults, and it sends one `strict` write at a time | Stress devices have them, with chains of `strict` writes |
| P8, rowids | One directed test, without faults | Notes name queued jobs by rowid, without a foreign key |
| P8, phantoms | Every counter update changed the row that it read, so no query digest was needed | Tickets are numbered by counting |
| Migrations, reservations, subscriptions, pins, named snapshots, a full device disk, two threads on one replica, HTTPS | In no fault run | In `lazypage-stress` |
| Rebalancing | Only on separate machines | `lazypage-stress --nodes 4` |
| The final state | Read through a replica only | Also exported, and read with plain SQLite |
| `SchemaOutdated` | No test | One on a running cluster |

The first two runs of 30 s found three wrong answers, on a build that had passed 1,000,000 operations of the campaign. None needs a
server fault.

| Bug | Runs of 40 s that showed it | Fix |
| --- | --- | --- |
| After any refusal in an exchange, a `strict` write on a still pending commit got `StaleSnapshot`. A duplicate then committed it (P2) | 9 of 11; committed after the refusal in 6 | `c7b9667`: the node first waits for pending commits |
| A `strict` write in flight was reported as `Blocked`, and committed (P7). It required a write that it was not built on, and `strict` writes send no requirements | 1 of the first 2 | `2d9ca59`: only the server refuses |
| A row pointed at another device's row (P8), by five paths on which the insert was not replayed beneath the write that named its rowid | 10 of 11 | `4d98607`: see `write-cancellation.md` |

Two more came later. `create_snapshot` reported a failure when its own retry named a newer head (2 of 43 stress runs). And after all
servers were restored from an older copy, a `checked` write without resident pages was recorded on the servers' snapshot of the same
LSN, and overwrote it before the device got `VolumeRecreated` (P8). That is an edge case which had no test; it was found by hand.

The new checks can fail. With a server that ignores query digests, 15 s showed repeated ticket numbers on both volumes, while the
counters and the history were clean. With all servers rolled back by 5 s under load, the checker reported 1,860 `LostCommit` and 44,247
`ForkedSnapshot`, which no earlier run on processes had exercised.

Wrong guess: that the counts of the campaign measured its strength. Its application waits for each `strict` write and never names a
rowid in a later write, so no number of runs could have found these.

## Review of changed fault tests

| Change | Verdict |
| --- | --- |
| `e33bd8a`: stress accepts `SnapshotExpired` for a restored device's writes | The old test was wrong: the servers cannot retain a snapshot for a backup that they have never seen. The new one was too wide. It now accepts only a `checked` write without expectations |
| `9097e81`: the collection tests allow for extra leases | It hid a leak: a late sync took a lease after its own release. The leak is fixed, and `4e12c1b` restores both assertions |
| `a6b9022`: no random data loss beside a workload's wipe | The old test was wrong, since two lost disks are outside the promises, but the new one lost all random wipes and rollbacks. They now go to the workload's node, and the halt that they had exposed is fixed in `8f2630c` |
| `8f2630c`: a quarter of the simulation's seeds overlap restarts with a lost disk, and may halt if they report it | Stricter for safety. The share of seeds that must stay available fell from 85% to 60%, so the final check adds seeds of that model |
| `20ec16d`, `2757c74`: two tests repeat a request until it has an outcome | As strict: the assertions are unchanged, and each write's first outcome counts |
| `e84b570`: the S3 conformance steps without an outage use the default timeout | As strict: no fault step changed |
| `c966aa0`: stress clones have their own instance id | The checker's own change, so another author reviewed it. The assertion is unchanged, and the campaign still clones with a shared id |
