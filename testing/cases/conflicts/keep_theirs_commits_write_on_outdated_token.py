"""Offline, a device claims a job, reads that it is the owner, and completes the job with that read token. Another device has
claimed the job first. The conflict is resolved with "theirs".

Expected: the second write does not commit, since its token's result never held on the servers (W5, P8.1).
Fault: the resolution records the token again, and the other device's job is completed. No listed row names that write's change.
"""

from support import Cluster, check_result, exit_with_status, upload_outbox

SETUP_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, owner, status); INSERT INTO job VALUES (101, NULL, 'open');"

cluster = Cluster()
for name, is_discarded in [("control: discard_write of the claim", True), ("theirs", False)]:
    for mode in ("checked", "script"):
        volume = cluster.create_volume(SETUP_SQL)
        replica = cluster.open_resident_replica(volume)
        replica.set_offline(True)
        claim = replica.execute("UPDATE job SET owner = 'me' WHERE id = 101")
        screen = replica.query("SELECT id, owner FROM job WHERE id = 101")
        replica.execute(
            "UPDATE job SET status = 'done' WHERE id = 101", based_on=screen.read_token, mode=mode
        )
        with cluster.open_replica(volume) as other_replica:
            other_replica.execute("UPDATE job SET owner = 'them' WHERE id = 101")
        upload_outbox(replica)
        conflicts = replica.list_conflicts()
        listed_rows = [
            [(row.cause, [column.name for column in row.columns]) for row in it.rows]
            for it in conflicts
        ]
        if is_discarded:
            replica.discard_write(claim.transaction_id)
        else:
            replica.resolve_conflict(conflicts[0], "theirs")
        refusals = upload_outbox(replica)
        rows = cluster.read_committed_rows(volume, "SELECT owner, status FROM job")
        check_result(
            f"{name}, {mode}",
            rows == [("them", "open")],
            f"listed {listed_rows}, {len(refusals)} refusals, committed {rows}",
        )
exit_with_status()
