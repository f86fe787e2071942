"""Input: the leader's clock is wrong by hours for a few commits, and is then corrected. The operator exports with `--at`.
Expected (P10.1): the newest retained snapshot whose commit time is at or before TIME, and never one with a correctly
dated commit from after TIME. If the clock has read TIME twice, and either may be right, the lookup fails.
Fault: the binary search follows the wrong times. After a clock that was ahead, it returns a snapshot from before that
period, and omits all later commits. After one that was behind, it returns a snapshot with a commit from 3 hours after TIME.
"""

import time
from datetime import UTC, datetime, timedelta

import lazypage
from support import check_result, exit_with_status
from support.offset_clock import OffsetClock
from support.storage import TunedCluster

HOUR_SECONDS = 3600
clock = OffsetClock()
cluster = TunedCluster(environment=clock.environment)
client = lazypage.Client(cluster.client_path)


def commit_rows(volume: str, offset_hours: int, commit_count: int) -> int:
    """Commits with the servers' clock `offset_hours` ahead, and returns the last LSN."""
    clock.set_offset(offset_hours * HOUR_SECONDS)
    sql = "CREATE TABLE IF NOT EXISTS job(id); INSERT INTO job VALUES (1)"
    return [client.execute_remote(volume, sql).lsn for _ in range(commit_count)][-1]


def check_lookup(name: str, volume: str, lookup_time: datetime, expected_lsn: int) -> None:
    report = cluster.get_json(
        "export", volume, cluster.create_path(), "--at", lookup_time.isoformat()
    )
    check_result(
        name, report["lsn"] == expected_lsn, f"LSN {report['lsn']}, expected {expected_lsn}"
    )


def check_clock_ahead(name: str, volume: str, error_hours: int) -> None:
    client.create_volume(volume)
    commit_rows(volume, 0, 2)
    commit_rows(volume, error_hours, 6)
    expected_lsn = commit_rows(volume, 0, 4)
    time.sleep(0.1)
    check_lookup(name, volume, datetime.now(UTC), expected_lsn)


def check_clock_behind(name: str, volume: str, error_hours: int) -> None:
    client.create_volume(volume)
    expected_lsn = commit_rows(volume, 0, 2)
    lookup_time = datetime.now(UTC) + timedelta(hours=1)
    commit_rows(volume, 4, 1)
    commit_rows(volume, 4 - error_hours, 6)
    commit_rows(volume, 4, 2)
    if not error_hours:
        check_lookup(name, volume, lookup_time, expected_lsn)
        return
    flags = ("--at", lookup_time.isoformat())
    result = cluster.run_client("export", volume, cluster.create_path(), *flags)
    check_result(name, "ambiguous" in result.stderr and "LSN 4" in result.stderr, result.stderr)


check_clock_ahead("control: a correct clock, the latest commits", "a", 0)
check_clock_ahead("the clock was 2 hours ahead", "b", 2)
check_clock_behind("control: a correct clock, an earlier time", "c", 0)
check_clock_behind("the clock was 4 hours behind", "d", 4)
exit_with_status()
