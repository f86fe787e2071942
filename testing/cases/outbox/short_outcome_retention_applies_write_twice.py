"""Input: `outcome_retention` and `lease` are below 7 days (here 2 s). A device queues a `script` write before its first
sync. Its directory is backed up, and the write commits. After the outcome has expired, the backup syncs. Clocks are exact.
Expected: the write gets `OutcomeUnknown` and is not applied again (B2, P2.4).
bb9feb3: it is applied twice. The age up to which an undated write counts as new is the constant 7 days, not a value
derived from the configured retention.
"""

import shutil
import time

from support import check_result, describe_exit, exit_with_status
from support.storage import TunedCluster

cluster = TunedCluster('retention = "1s"\nlease = "2s"\noutcome_retention = "2s"')


def run_sql(volume, sql):
    return cluster.get_json("sql", volume, sql, "--replica", cluster.create_path())["rows"]


def run_scenario(volume, syncs_before_write):
    cluster.get_json("volume", "create", volume)
    run_sql(
        volume,
        "CREATE TABLE account(balance); INSERT INTO account VALUES (100); CREATE TABLE note(body)",
    )
    replica, backup = cluster.create_path(), cluster.create_path()
    if syncs_before_write:
        cluster.get_json("sync", volume, "--replica", replica)
    flags = ("--replica", replica, "--mode=script", "--offline")
    cluster.get_json("sql", volume, "UPDATE account SET balance = balance - 10", *flags)
    shutil.copytree(replica, backup)
    cluster.get_json("sync", volume, "--replica", replica)
    run_sql(volume, "INSERT INTO note VALUES ('a later commit')")
    time.sleep(14)  # The outcome expires, and the idle sequencer is dropped.
    cluster.get_json("gc", volume)
    result = cluster.run_client("sync", volume, "--replica", backup, "--timeout=5s")
    rows = run_sql(volume, "SELECT balance FROM account")
    check_result(
        f"{volume}: the write is applied once", rows == [[90]], f"{rows}; {describe_exit(result)}"
    )


run_scenario("control_synced_first", syncs_before_write=True)
run_scenario("never_synced", syncs_before_write=False)
exit_with_status()
