"""Input: a queued write is backed up, and commits. Its outcome expires, or its volume is restored
from an export. The backup calls `find_outcome`, before and after a sync.
Expected: (P2.4, P7.2) it gets the LSN or an error, since the servers can no longer tell.
Fault: it gets None, which means that the write is undecided, although the volume contains it.
"""

import shutil

import lazypage
from support import capture_error, check_result, exit_with_status, get_json, wait_until
from support.deployment import Deployment

TUNING = '[tuning]\nretention = "1s"\nlease = "8s"\noutcome_retention = "8s"'
deployment = Deployment(tables=TUNING)
assert deployment.start_machines("--bootstrap")


def run_scenario(volume: str) -> None:
    get_json("volume", "create", volume)
    setup_sql = "CREATE TABLE account(balance, note); INSERT INTO account VALUES (0, '')"
    assert deployment.run_sql(volume, setup_sql) == []
    client, original = lazypage.Client(), deployment.create_path()
    with client.open_replica(volume, original) as replica:
        replica.sync()
        replica.queue_script("UPDATE account SET balance = balance + 100", mode="script")
        transaction_id = replica.list_outbox()[0].transaction_id
    directory = shutil.copytree(original, deployment.create_path())
    with client.open_replica(volume, original) as replica:
        assert len(replica.sync().committed) == 1
    if volume == "expired":
        assert deployment.run_sql(volume, "UPDATE account SET note = 'later'") == []
        assert wait_until(lambda: len(get_json("volume", "log", volume)["commits"]) == 1, 100)
        get_json("gc", volume)
    elif volume == "restored":
        get_json("export", volume, path := deployment.create_path())
        get_json("volume", "delete", volume, "--purge")
        get_json("import", path, volume)
    assert deployment.run_sql(volume, "SELECT balance FROM account") == [[100]]
    with lazypage.Client().open_replica(volume, directory) as replica:
        for name in ("before a sync", "after a sync"):
            answer = capture_error(replica.find_outcome, transaction_id)
            states = [write.state for write in replica.list_outbox()]
            check_result(f"{volume}: {name}", answer != (None, None), (answer, states))
            capture_error(replica.sync)
            replica.sync()


for scenario in ("control", "expired", "restored"):
    run_scenario(scenario)
exit_with_status()
