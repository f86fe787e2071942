# K500: after a `checked` write, a `strict` write overwrites a commit that the device never saw

Status: partly fixed. An unrelated read still ends the protection.

An independent test of a field application found it, in 3 of 3 runs. A device committed a `checked` write, read a counter, and wrote that value plus 1 in the
default mode. Another device's earlier increment was lost, although the application had called no sync.

**Cause.** A `strict` write needs a snapshot that includes the device's earlier writes, so `prepare_strict_base` synced. The write then ran on the head, and
the application's read on the old snapshot. The sync in the reply to a `script` write, and that of a write which overtakes a background write, did the same.

**Fix.** The replica counts its *foreign moves*: those over a commit that is not in its outbox. It also keeps that count as of the application's last read or
requested sync. A `strict` write whose call began with an older count gets `StaleSnapshot` on the device. One check, in `submit_entry`, covers scripts,
interactive transactions and raw pages. A write is exempt if it has a read token, or if the caller named `retry`, `reserve` or `run_transaction`.

Rejected options:

- Compare the snapshots before and after `prepare_strict_base`. That misses a sync that arrived earlier, with the reply to another write.
- Run the write as `checked` on the old snapshot. That snapshot's lease and pages may be gone, and VACUUM cannot run in that mode.
- Apply the check to `checked` writes too. A replica syncs at every 17th write, so a busy volume would refuse those writes without any conflict.

**Limits.** The count is per replica and per opening, so a read of another thread counts too. The sync of a watch or subscription counts as requested. A
`checked` write has its own check, which [K767](bug-k767-repeated-increment-hides-unseen-commit.md) describes. A read token has none of these limits.

**Cost.** A `strict` write that follows a write of another mode now gets `StaleSnapshot` if another device has committed, as it would without that write. The
refusal needs no round trip.

**Tests.** `writes/strict_write_overwrites_commit_behind_checked_write`, and `crates/cli/tests/client/hidden_syncs.rs`. The latter generates the order of a
read, another device's commit and unrelated writes. It requires `StaleSnapshot` exactly if the read has missed the commit.

**Why any read still counts.** The device cannot tell which earlier read a write is computed from. These were examined, and none was built:

- Keep the seen snapshot until a requested sync. A program that reads the new value and then updates it would get a false conflict.
- Advance it only for the tables that a read uses. That needs a snapshot, a lease and a replay for each table, and a write to two tables has no one view to run on. A read of another row would still end the protection.
- Base each write on the tokens of all earlier reads. That is an edit. For a whole replica, one request's read would refuse the writes of all others (K767).

`writes/k500_unrelated_read_ends_protection` is expected to fail.
