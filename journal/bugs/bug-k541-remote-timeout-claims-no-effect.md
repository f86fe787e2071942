# K541: a remote write that has committed times out with `is_queued` false

Status: fixed

An independent test of the connectors found it, in every run. The reply to `execute_remote` was lost. The error was `Unavailable` with `is_queued` false, after
which the guide says to submit the write again. It was applied twice.

**Cause.** `is_queued` answered two questions: whether the outbox has the write, and whether it may be applied. Only for a replica are those the same.

**Fix.** Every error has `may_be_applied`, in all bindings. Each layer that repeats a request sets it, since its last error says nothing about earlier attempts.

| Layer | Sets it |
| --- | --- |
| Outbox | For a queued write, and for one whose state is `Unknown` |
| `Admin`, and so remote writes | For a change, once any attempt has failed with a transient kind, `Io`, `Corrupt` or `Internal`. A recorded refusal is final, and lacks it |
| Native transport | For a change that it has started on more than one connection |
| Node | If it has lost the reply of a leader, or interrupts a running change because its token was revoked |
| Browser tab | For a write, edit or deletion that an owner has received and not answered |

A write without an outbox entry also changes its kind from `Unavailable` or `Overloaded` to `OutcomeUnknown`. A program that follows the guide of 0.4.0 then
stops instead of repeating it. See [the decision](../decisions/may-be-applied.md).

**Cost.** The field is conservative. A remote write gets `OutcomeUnknown` even if no node was reachable, because a handshake's first flight carries the request.

**Tests.** `remote/timed_out_remote_write_claims_no_effect`, and `crates/cli/tests/client/unknown_outcomes.rs`.
