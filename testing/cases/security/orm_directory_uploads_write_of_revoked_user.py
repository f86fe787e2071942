"""Input: two SQLAlchemy engines have one `replica` directory, the default `shared`, and a token each. user_a's DELETE
times out, its worker exits, and user_a is revoked. user_b then runs a SELECT.
Expected (A6): the DELETE does not commit, as under `replica_root` (control).
Fault: the owner of the directory's first slot is not checked, so user_b's sync commits it under user_b's name.
"""

import subprocess
import sys

import sqlalchemy

from support import Cluster, Relay, check_result, exit_with_status, get_json

WORKER_SOURCE = """
import os, sys, sqlalchemy
engine = sqlalchemy.create_engine(sys.argv[1], connect_args={"token": sys.argv[2]})
try:
    with engine.begin() as connection:
        connection.exec_driver_sql("DELETE FROM job")
        print("ready", flush=True)
        input()
except sqlalchemy.exc.DBAPIError as error:
    os._exit(0 if error.orig.is_queued else 1)
os._exit(1)
"""


def create_user_token(volume, device):
    flags = ("--volume", volume, "--access", "submit", "--device", device)
    return get_json("token", "create", *flags)["token"]


cluster = Cluster()
relay = Relay(cluster)
for name, option in [("control: replica_root", "replica_root"), ("replica", "replica")]:
    volume = cluster.create_volume("CREATE TABLE job(status); INSERT INTO job VALUES ('open')")
    url, device = (
        f"sqlite+lazypage:///{volume}?{option}={cluster.create_path()}",
        f"user_a_{option}",
    )
    worker_url = f"{url}&timeout=2&config={relay.write_config('quic')}"
    command = [sys.executable, "-c", WORKER_SOURCE, worker_url, create_user_token(volume, device)]
    worker = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert worker.stdout.readline() == "ready\n"
    relay.is_dropping_all = True
    worker.communicate("\n")
    assert worker.returncode == 0, "the commit did not time out with is_queued"
    relay.reset_faults()
    get_json("device", "revoke", device)

    engine = sqlalchemy.create_engine(
        url, connect_args={"token": create_user_token(volume, "user_b")}
    )
    with engine.connect() as connection:
        connection.exec_driver_sql("SELECT * FROM job").fetchall()
    rows = cluster.read_committed_rows(volume, "SELECT status FROM job")
    devices = [commit["device"] for commit in get_json("volume", "log", volume)["commits"]]
    check_result(name, rows == [("open",)], f"rows {rows}, devices in the log {devices}")
exit_with_status()
