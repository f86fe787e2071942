# An independent test of the fixes of dependencies and resolutions

The build was 1441ea70, with three nodes and three stores as processes. The oracle was these five rules:

1. No write commits after the failure of a write that it depends on.
2. Only a force lets a device's older assignment replace its newer one.
3. A resolution discards only what its conflict lists.
4. "mine" and "theirs" end a conflict, or raise an error that says what to do.
5. An unread refusal does not block edits of committed rows.

## Finds

| Id | Rank | Regression against 0.4.0 | Effect |
| --- | --- | --- | --- |
| K730 | 1 | No | After a retry, "mine" overwrites the device's newer commit |
| K731 | 1 | Yes | "mine" drops a blocked `json_set` or `max` |
| K732 | 2 | Yes | An equal integer in a UNIQUE column refuses an unrelated write for good |
| K733 | 1 | Yes | A newer `coalesce`, `replace` or append makes "mine" drop an unlisted edit |
| K734 | 1 | Yes | "theirs" discards an unrelated blocked write that has no recording |
| K735 | 1 | Yes | "theirs" commits a copy of an outdated value |
| K736 | 2 | No | A retried `script` write overwrites a newer value in another row |
| K737 | 2 | No | A read through a trigger or a generated column is no dependency |
| K738 | 2 | No | "mine" overwrites a newer commit that release 0.4.0 has made |
| K739 | 2 | No | "mine" lets an older write's trigger overwrite a newer commit |

Each case failed in at least two runs, and its control passed. The five regressions pass with release 0.4.0.

## Runs

| Run | Count | Result |
| --- | --- | --- |
| Handwritten scenarios, on this build and on 0.4.0 | 123 | All ten finds. Five scenarios upgrade the device midway. |
| The first 27 of them: a new device with servers of 0.4.0, and the reverse | 2 x 27 | No further fault. K517 needs new servers. |
| The same 27, with the device upgraded before and after the refusal | 2 x 27 | Every outbox loads and can be resolved |
| `generated_technician_programs`, from seed 73000 | 200 | No violation |
| The same with a partial cache and servers of 0.4.0, from 74000 | 60 | No violation |
| The same while one node at a time is paused for 2 s (7 pauses), from 75000 | 50 | No violation |
| The same with threads and interruptions, from 76000 | 60 | No violation |
| `generated_dependencies`, from 73000 | 200 | No violation |
| `generated_statement_races`, from 73000 | 150 | One: seed 73114, below |
| `generated_concurrent_resolutions`, from 73000 | 8 | No violation |

A newer constant stayed after "mine" when it came from each write mode, a view, a trigger or the extension, also across a reopening.
An FTS5 index with external content passed its integrity check after merged edits and after a resolution.

The generators found none of the ten. They have no oracle that compares with release 0.4.0, and an over-blocked write passes unless it is of one fixed table.

## The changed tests

| Test | As strict as before? |
| --- | --- |
| `client/conflicts.rs` | Yes. Two "mine" calls must now fail, and the later assertions remain. |
| `client/conflicts/results.rs`, `rows.rs` | Yes for the earlier rows. They ignore discardable rows, so a false one shows only in `discards.rs` and one cascade test. |
| `sql/sandbox/recording.rs` | Yes. It now requires the last write to wait, and then to commit once. |
| `keep_mine_deletes_rows_that_did_not_match` | Yes. It also checks the exact discardable rows. |
| `dependent_of_unrecorded_write_commits` | Stricter: four obstacles, the state `blocked`, and an empty outbox. It allows one round of forces, not three. |
| `failed_read_omits_guard_of_shown_row` | Stricter: it adds ENOMEM. |
| `sql-checker`, `refusals.rs` | **Weaker.** `may_be_superseded` trusts the listing, and needs only some later write of the device. With any blocked write, every listed column passes. It would accept a loss such as K733. It should find the newer assignment in its own log. |
| `sql-checker`, `resolutions.rs` | Slightly weaker. If `mine` equals `theirs`, it expects the previous value, and does not check that a newer write exists. |
| `promises/checker.py`, `stress/outcomes.rs` | **Weaker.** They accept the refusal of a superseded retry by its message alone. A false refusal passes, and the stress test discards that write. |
| The three generators that moved into CI | Stricter about losses and blocked edits. Weaker about rule 4: any `InvalidArgument` passes if the other choice succeeds, so a "mine" that always fails would pass. By default they omit threads and interruptions. |

## Leads

- Seed 73114 of `generated_statement_races`: without pages and with a large parameter, a cascading UPDATE is refused on its own instead of blocked
  behind a DELETE. The final rows then differ from those with all pages. It repeats.
- "mine" fails for an ordinary conflict after the device's own VACUUM, a COMMIT of the extension with a schema change, or an UPDATE of 6,000 other rows.
  It worked in 0.4.0. The error names a remedy, and the design records this cost.
- `retry_write` refuses a `script` increment as superseded if its local run fails on an outdated snapshot. The message says to repeat the call online,
  although the device is online. It worked in 0.4.0.
- In an outbox of 0.4.0, every read counts as a search. A refused edit of job 1 then also blocks a DELETE of job 3, and a `script` edit of job 2.
- A refused edit through a view blocks those of other rows, and so does `WHERE id IN (1)` for a later DELETE. A resolution releases them.
- Not tested: K557 and K538, whose fix was not in the build; K524, K531, K624 and K676; watches and web workers (K535, K536); killed nodes; the browser.
