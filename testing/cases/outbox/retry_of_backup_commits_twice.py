"""Input: a queued write is backed up. Its volume is replaced, or it was queued before the first sync and is
refused. The device retries the write, which commits. That outcome expires. Then the backup retries it.
Expected: (P2.4, P7.5, K356) the second retry gets `OutcomeUnknown`, and only a force applies it.
Fault: it commits, because the LSN that dates it is above the record floor.
"""

import shutil
from pathlib import Path

import lazypage
from support import capture_error, check_result, exit_with_status, get_json, wait_until
from support.clocks import InheritedClock
from support.deployment import Deployment

TUNING = '[tuning]\nretention = "1s"\nlease = "8s"\noutcome_retention = "8s"'
SETUP_SQL = "CREATE TABLE account(balance, note); INSERT INTO account VALUES (0, 0)"
NOTE_SQL = "UPDATE account SET note = note + 1"
PAYMENT_SQL = "UPDATE account SET balance = balance + 100 WHERE note > 0"

# With a manual clock, a slow setup cannot age a write.
clock = InheritedClock()
deployment = Deployment(tables=TUNING)
assert deployment.start_machines("--bootstrap")


def create_account(volume: str, note_count: int) -> None:
    get_json("volume", "create", volume)
    for sql in [SETUP_SQL] + [NOTE_SQL] * note_count:
        assert deployment.run_sql(volume, sql) == []


def queue_payment(volume: str, is_synced: bool) -> tuple[Path, Path]:
    """Returns the directories of the replica and of its backup."""
    with lazypage.Client().open_replica(volume, original := deployment.create_path()) as replica:
        if is_synced:
            replica.sync()
        replica.queue_script(PAYMENT_SQL, mode="script")
    return original, shutil.copytree(original, deployment.create_path())


def sync_failed_write(volume: str, directory: Path, method: str | None = None) -> list[str]:
    """Applies `method` to the replica's one failed write. Returns the states of the failed writes."""
    with lazypage.Client().open_replica(volume, directory) as replica:
        capture_error(replica.sync)
        (write,) = replica.sync().conflicts
        if method:
            getattr(replica, method)(write.transaction_id)
        return [write.state for write in replica.sync().conflicts]


def retry_after_replacement(volume: str, note_count: int, is_import: bool) -> tuple[str, Path]:
    create_account(volume, note_count)
    original, backup = queue_payment(volume, True)
    assert deployment.run_sql(volume, NOTE_SQL) == []
    get_json("export", volume, path := deployment.create_path())
    get_json("volume", "delete", volume, "--purge")
    if is_import:
        get_json("import", path, volume)
    else:
        create_account(volume, 1)
    assert sync_failed_write(volume, original, "retry_write") == []
    return volume, backup


def retry_after_refusal(volume: str) -> tuple[str, Path]:
    create_account(volume, 0)
    original, backup = queue_payment(volume, False)
    assert sync_failed_write(volume, original) == ["refused"]
    with lazypage.Client().open_replica(volume, original) as replica:
        (write,) = replica.list_outbox()
        replica.queue_script(NOTE_SQL, mode="script")
        replica.retry_write(write.transaction_id)
        replica.queue_script(NOTE_SQL, mode="script")
        assert len(replica.sync().committed) == 3
    sync_failed_write(volume, backup)
    return volume, backup


scenarios = {
    "control: queued at LSN 1, and restored": retry_after_replacement("short", 0, True),
    "queued at LSN 11, and restored": retry_after_replacement("long", 10, True),
    "queued at LSN 11, and created again": retry_after_replacement("created", 10, False),
    "queued before the first sync, and refused": retry_after_refusal("refused"),
}
for volume, _ in scenarios.values():
    if volume != "refused":
        assert deployment.run_sql(volume, NOTE_SQL) == []
clock.advance_time(8)
for name, (volume, backup) in scenarios.items():
    assert wait_until(lambda it=volume: len(get_json("volume", "log", it)["commits"]) == 1, 100)
    get_json("gc", volume)
    states = sync_failed_write(volume, backup, "retry_write")
    rows = deployment.run_sql(volume, "SELECT balance FROM account")
    check_result(name, (rows, states) == ([[100]], ["unknown"]), (rows, states))
    if states:
        states = sync_failed_write(volume, backup, "force_write")
        rows = deployment.run_sql(volume, "SELECT balance FROM account")
        check_result(f"{name}: force", (rows, states) == ([[200]], []), (rows, states))
exit_with_status()
