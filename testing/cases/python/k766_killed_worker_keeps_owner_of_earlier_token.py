"""Input: a worker's token expires, and `refresh_token` returns one of the same device with other table lists. The worker
commits with it, queues a write in an outage, and is killed. The next worker has that same new token. In the control,
the first worker has the new token from its start.
Expected (P12.1, PY16): the owner of a queued write is the token that has queued it, so the next worker uploads it.
Fault: the owner file still names the expired token's rights, because only an orderly close updates it. The next worker
gets another slot, and the write stays queued without a report.
"""

import signal
import subprocess
import sys

import lazypage
from support import Cluster, Relay, check_result, exit_with_status, get_json, wait_until

WORKER_SOURCE = """
import os, signal, sys, time
import lazypage

volume, directory, config, first_token, new_token, wait_s = sys.argv[1:]
connection = lazypage.connect(
    volume, directory, config=config, token=first_token, refresh_token=lambda: new_token,
    shared=True, mode="script", timeout=3,
)
time.sleep(float(wait_s))
connection.execute("INSERT INTO note VALUES ('online')")
connection.commit()
print("committed", flush=True)
sys.stdin.readline()
connection.execute("INSERT INTO note VALUES ('queued')")
try:
    connection.commit()
except lazypage.UnavailableError as error:
    assert error.is_queued
    os.kill(os.getpid(), signal.SIGKILL)
"""
TOKEN_LIFETIME_S = 6

cluster = Cluster()
relay = Relay(cluster)


def check_upload(name, refreshes_token):
    volume = cluster.create_volume("CREATE TABLE note(text); CREATE TABLE photo(name)")
    directory = cluster.create_path()
    flags = ["token", "create", "--volume", volume, "--access", "submit", "--device", "server"]
    new_token = get_json(*flags, "--allow-insert", "note,photo")["token"]
    old_token = get_json(*flags, "--allow-insert", "note", f"--expires={TOKEN_LIFETIME_S}s")[
        "token"
    ]
    first_token, wait_s = (old_token, TOKEN_LIFETIME_S + 2) if refreshes_token else (new_token, 0)
    arguments = [volume, directory, relay.write_config(), first_token, new_token, str(wait_s)]
    command = [sys.executable, "-c", WORKER_SOURCE, *arguments]
    worker = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert worker.stdout.readline() == "committed\n"
    relay.is_dropping_all = True
    worker.communicate("\n")
    assert worker.returncode == -signal.SIGKILL, worker.returncode
    relay.reset_faults()

    def read_notes():
        return cluster.client.query_remote(volume, "SELECT text FROM note").rows

    connection = lazypage.connect(volume, directory, token=new_token, shared=True)
    is_uploaded = wait_until(lambda: ("queued",) in read_notes(), timeout=12)
    check_result(name, is_uploaded, f"{read_notes()}, outbox {connection.replica.list_outbox()}")


check_upload("control: no refresh", refreshes_token=False)
check_upload("a refreshed token", refreshes_token=True)
exit_with_status()
