# K305: resolution accepts outdated token

Status: open

Found by a model tester of the clients. `KeepTheirs` or `Values` commits a later write whose read token showed the discarded value.


- Promise: W5, P8.1. A device claims a job, reads owner = me, and completes it on that token. After 'theirs', the other device's job is completed. The listing shows only the owner column; after discard_write the same write is refused. It also happens with a SELECT or subquery in a later checked write, and with a subquery in a later extension COMMIT (probe6.py, probe3.py). rust-client.md says that other changes are kept, so this may be intended, but W5 has no such limit.
- Cause: crates/replica/src/conflict/rebase/comparison.rs rebase_read_token records the token again under the choice. The listing is computed with KeepMine, where that read is unchanged, so it has no Read row. rebase.rs rebase_script accepts unlisted Read rows whenever was_listed. Suggested: a write with a Read difference that the listing lacks keeps its expectations, and so gets its own conflict.

Its test, and any candidate fix, are in the patches of `unmerged/`.
