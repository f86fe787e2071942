"""Input: device_a inserts a job under a supplied transaction id, and syncs. Offline, it repeats the
insert with that id, as an application does after a crash, and adds a note with the returned rowid.
device_b inserts a job of its own. device_a syncs.
Expected: a write commits with the rowids of its local run or is refused, and a write that names a
rowid of a run that was not applied is blocked. So the note belongs to device_a's job, or a refusal
is reported (P9.1, P7.4, W14, W17). The offline repetition succeeds, but may return no rowid (P2.3).
bb9feb3: the sync reports both writes as committed. The note's job does not exist (`checked`), or is
that of device_b (`strict`), also with a foreign key.
"""

import uuid

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

INSERT = "INSERT INTO job(owner) VALUES (?)"
cluster = Cluster()


def check_note(name, mode, foreign_key, run_count, has_other_write=True):
    volume = cluster.create_volume(
        f"CREATE TABLE job(id INTEGER PRIMARY KEY, owner); CREATE TABLE note(job_id {foreign_key});"
    )
    device_a, device_b = (cluster.open_resident_replica(volume) for _ in range(2))
    options = {"mode": mode, "transaction_id": str(uuid.uuid4())}
    if run_count == 2:
        device_a.execute(INSERT, ["device_a"], **options)
        device_a.sync()
        device_a.query("PRAGMA integrity_check")
    device_a.set_offline(True)
    result, error = capture_error(device_a.execute, INSERT, ["device_a"], **options)
    if result and result.last_insert_rowid:
        device_a.execute("INSERT INTO note VALUES (?)", [result.last_insert_rowid])
    if has_other_write:
        device_b.execute(INSERT, ["device_b"], retry=True)
    refusals = upload_outbox(device_a)
    owners = cluster.read_committed_rows(
        volume, "SELECT owner FROM note LEFT JOIN job ON id = job_id"
    )
    actual = f"owner of the note's job {owners}, refusals {refusals}, error {error}"
    may_omit_note = run_count == 2 and result and (refusals or not result.last_insert_rowid)
    check_result(
        name, not error and (owners == [("device_a",)] or (may_omit_note and not owners)), actual
    )


check_note("control: checked, not repeated", "checked", "", 1)
check_note("control: strict, not repeated", "strict", "REFERENCES job", 1, has_other_write=False)
check_note("checked, repeated", "checked", "", 2)
check_note("strict, repeated", "strict", "REFERENCES job", 2)
exit_with_status()
