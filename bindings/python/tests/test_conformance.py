"""The scenario that every client passes. Run it under bindings/conformance/with-cluster."""

import json
import subprocess
import time
from pathlib import Path
from typing import Any

import pytest

import lazypage

VOLUME = "conformance"
LIST_JOBS = "SELECT id, status FROM job WHERE technician_id = ? ORDER BY id"
READ_STATUS = "SELECT status FROM job WHERE id = ?"
SET_STATUS = "UPDATE job SET status = ? WHERE id = ?"


def run_command(*arguments: str) -> Any:
    output = subprocess.run(["lazypage", "--json", *arguments], capture_output=True, check=False)
    return json.loads(output.stdout)


def expire_snapshot(lsn: int) -> None:
    for lease in run_command("lease", "list", VOLUME)["leases"]:
        run_command("lease", "revoke", VOLUME, lease["lease_id"])
    deadline = time.monotonic() + 120
    while "error" not in run_command("page", "read", VOLUME, "0", "--snapshot", str(lsn)):
        assert time.monotonic() < deadline
        run_command("gc", VOLUME)


def test_conformance_scenario(tmp_path: Path) -> None:
    client = lazypage.Client()
    tablet = client.open_replica(VOLUME, tmp_path / "tablet")
    office = client.open_replica(VOLUME, tmp_path / "office")

    # Lazy read
    tablet.sync()
    jobs = tablet.query(LIST_JOBS, (7,))
    assert jobs.rows == [(7 + 2500 * index, "scheduled") for index in range(8)]
    assert 0 < jobs.pages_fetched < 30 and jobs.round_trips == 1
    assert tablet.query(LIST_JOBS, (7,)).pages_fetched == 0

    # Stale refusal
    office.sync()
    assert office.execute(SET_STATUS, ("urgent", 7)).status == "committed"
    with pytest.raises(lazypage.StaleSnapshotError):
        tablet.execute(SET_STATUS, ("started", 7))
    assert tablet.list_outbox() == []

    # Pinned query
    tablet.pin_query("other jobs", LIST_JOBS, (900,))
    office.execute(SET_STATUS, ("urgent", 900))
    tablet.sync()
    tablet.set_offline(True)
    assert tablet.query(LIST_JOBS, (900,)).rows[0] == (900, "urgent")
    with pytest.raises(lazypage.NotResidentError):
        tablet.query(READ_STATUS, (1700,))

    # Offline write across a restart
    queued = tablet.execute(SET_STATUS, ("done", 2507))
    assert queued.status == "queued"
    tablet.close()
    tablet = client.open_replica(VOLUME, tmp_path / "tablet")
    assert tablet.query(READ_STATUS, (2507,)).rows == [("done",)]
    office.execute(SET_STATUS, ("urgent", 1700))
    assert [write_id for write_id, _ in tablet.sync().committed] == [queued.transaction_id]
    office.sync()
    assert office.query(READ_STATUS, (2507,)).rows == [("done",)]

    # Read token
    screen = tablet.query(READ_STATUS, (5007,))
    office.execute(SET_STATUS, ("cancelled", 5007))
    tablet.sync()
    for mode in ("strict", "checked", "script"):
        with pytest.raises(lazypage.ConflictError):
            tablet.execute(SET_STATUS, ("done", 5007), mode=mode, based_on=screen.read_token)

    # Conflict
    tablet.set_offline(True)
    tablet.execute(SET_STATUS, ("done", 7507))
    office.execute(SET_STATUS, ("cancelled", 7507))
    tablet.set_offline(False)
    (refused,) = tablet.sync().conflicts
    assert (refused.state, refused.statements) == ("refused", [SET_STATUS])
    assert isinstance(refused.error, lazypage.ConflictError)
    assert "cancelled" in str(refused.error.conflict)
    tablet.discard_write(refused.transaction_id)
    assert tablet.query(READ_STATUS, (7507,)).rows == [("cancelled",)]

    # Reset
    office.execute(SET_STATUS, ("cancelled", 1200))
    old_lsn = tablet.sync().lsn
    office.execute(SET_STATUS, ("urgent", 1200))
    expire_snapshot(old_lsn)
    with pytest.raises(lazypage.ResetError):
        tablet.query(READ_STATUS, (1200,))
    tablet.sync()
    assert tablet.query(READ_STATUS, (1200,)).rows == [("urgent",)]
    assert tablet.query(LIST_JOBS, (900,)).pages_fetched == 0
