"""Input: one device stops syncing, and another has a write refused. Then the volume is compacted, and its
leader restarts.
Expected: `device list` and `volume log --refused` name them each time, only for an administrator.
"""

import time

import lazypage
from support import Cluster, check_result, create_token, exit_with_status, get_json, run_lazypage

EXIT_DENIED = 7
cluster = Cluster()
volume = cluster.create_volume(
    "CREATE TABLE job(id INTEGER PRIMARY KEY, status); INSERT INTO job VALUES (1, 'new')"
)


def open_device(device):
    token = get_json(
        "token", "create", "--volume", volume, "--access", "submit", "--device", device
    )["token"]
    return cluster.open_resident_replica(volume, lazypage.Client(token=token))


sleeper = open_device("sleeper")
time.sleep(0.1)
cutoff_time = time.time()
time.sleep(4)
tablet = open_device("tablet")
transaction_id = tablet.queue_script("UPDATE job SET status = 'done'").transaction_id
cluster.client.execute_remote(volume, "UPDATE job SET status = 'cancelled'")
tablet.sync()


def check_answers(phase):
    devices = get_json("device", "list")["devices"]
    actual = [(it["device"], it["volume"], it["missed_commit_count"]) for it in devices]
    check_result(
        f"{phase}: all devices", actual == [("sleeper", volume, 1), ("tablet", volume, 0)], devices
    )
    lagging = get_json(
        "device", "list", "--behind", f"{int((time.time() - cutoff_time) * 1000)}ms"
    )["devices"]
    check_result(
        f"{phase}: the lagging device", [it["device"] for it in lagging] == ["sleeper"], lagging
    )
    refusals = get_json("volume", "log", volume, "--refused")["refusals"]
    actual = [
        (it["device"], it["transaction_id"], it["error"], it["conflict"]["table"])
        for it in refusals
    ]
    check_result(
        f"{phase}: the refusal", actual == [("tablet", transaction_id, "Conflict", "job")], refusals
    )
    for flags in (["--device", "sleeper"], ["--until", 1], ["--limit", 0]):
        refusals = get_json("volume", "log", volume, "--refused", *flags)["refusals"]
        check_result(f"{phase}: none with {flags}", not refusals, refusals)


check_answers("at once")
get_json("gc", volume)
leader = get_json("volume", "info", volume)["leader"]
cluster.run_command("stop", leader)
cluster.run_command("start", leader)
check_answers("after compaction and a restart")

for level in ("read", "submit", "write"):
    environment = {"LAZYPAGE_TOKEN": create_token("*", level)}
    for command in (["device", "list"], ["volume", "log", volume, "--refused"]):
        code = run_lazypage(*command, environment=environment).returncode
        check_result(f"{level} access cannot run {command}", code == EXIT_DENIED, code)
exit_with_status()
