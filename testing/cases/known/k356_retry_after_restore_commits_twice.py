"""Input: a queued write is backed up, and its volume is restored from an export. The device retries the
write, which commits. That outcome expires. Then the backup syncs, and retries the write.
Expected: (P2.4, P7.5) the second retry gets `OutcomeUnknown`, and is not applied.
Fault: it commits, if the write's LSN in the old volume is above the new volume's record floor.
"""

import shutil
from pathlib import Path

import lazypage
from support import capture_error, check_result, exit_with_status, get_json, wait_until
from support_operator import Deployment

TUNING = '[tuning]\nretention = "1s"\nlease = "8s"\noutcome_retention = "8s"'
NOTE_SQL = "UPDATE account SET note = note + 1"
deployment = Deployment(tables=TUNING)
assert deployment.start_machines("--bootstrap")


def retry_write(volume: str, directory: Path) -> None:
    with lazypage.Client().open_replica(volume, directory) as replica:
        capture_error(replica.sync)
        (write,) = replica.sync().conflicts
        replica.retry_write(write.transaction_id)
        replica.sync()


def run_scenario(name: str, volume: str, earlier_commit_count: int) -> None:
    get_json("volume", "create", volume)
    setup_sql = "CREATE TABLE account(balance, note); INSERT INTO account VALUES (0, 0)"
    for sql in [setup_sql] + [NOTE_SQL] * earlier_commit_count:
        assert deployment.run_sql(volume, sql) == []
    with lazypage.Client().open_replica(volume, original := deployment.create_path()) as replica:
        replica.sync()
        replica.queue_script("UPDATE account SET balance = balance + 100", mode="script")
    backup = shutil.copytree(original, deployment.create_path())
    get_json("export", volume, path := deployment.create_path())
    get_json("volume", "delete", volume, "--purge")
    get_json("import", path, volume)
    retry_write(volume, original)
    assert deployment.run_sql(volume, NOTE_SQL) == []
    assert wait_until(lambda: len(get_json("volume", "log", volume)["commits"]) == 1, 100)
    get_json("gc", volume)
    retry_write(volume, backup)
    rows = deployment.run_sql(volume, "SELECT balance FROM account")
    check_result(name, rows == [[100]], rows)


run_scenario("control: queued at LSN 1", "short", 0)
run_scenario("queued at LSN 11", "long", 10)
exit_with_status()
