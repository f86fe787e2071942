# One field says whether a failed write may have been applied

A remote write that timed out was reported like a write that was never stored, and the documented retry applied it twice (K541).

| Option | Result |
| --- | --- |
| Set `is_queued` for a remote write | Rejected. The manual says that a sync sends such a write, so a write that never arrived would be lost |
| Only change the kind to `OutcomeUnknown` | Rejected. An expired token can follow a lost reply, and its remedy is a new token. One kind cannot say both |
| Only add a field | Rejected. A program that follows the guide of 0.4.0 would still repeat the write |
| Add `may_be_applied`, and replace the transient kinds of a write by `OutcomeUnknown` | Chosen |

Management calls get the field and keep their kinds. Their loops retry on `Unavailable`, and an import resumes after it. A repeated creation fails with
`VolumeExists`, and a repeated commit of pages with `StaleSnapshot`.

The field is optional on the wire, so a device of 0.4.0 skips it. No server stores an error that has it. A client counts `Overloaded` as undecided, because a node
of 0.4.0 can send it in place of an outcome. A false "may be applied" costs a repetition with the same id. A false "not applied" costs a duplicate.
