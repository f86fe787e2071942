"""Input: a SQLAlchemy program with one `replica` directory commits a write offline. It starts again online with a
renewed token. Both tokens come from `token create` with the same flags and no `--device`. The control names a device.
Expected (C1, PY11): as in release 0.4.0, the write is uploaded. If the token may not do that, an error or a warning
of the logger `lazypage` says that the directory has a write which nobody uploads.
Fault: the connection silently opens the empty slot `process-1`. The write vanishes from its reads, its outbox is
empty, and nothing is logged.
"""

import logging.handlers
import time

import sqlalchemy

from support import Cluster, check_result, exit_with_status, get_json

QUERY = "SELECT status FROM job"
SWEEP_WAIT_S = 7

cluster = Cluster()
log_handler = logging.handlers.BufferingHandler(1000)
logging.getLogger("lazypage").addHandler(log_handler)


def create_engine(url, token):
    return sqlalchemy.create_engine(url, connect_args={"token": token})


def run_statement(engine, sql):
    with engine.begin() as connection:
        result = connection.exec_driver_sql(sql)
        return result.all() if result.returns_rows else None


for name, device_flags in [("control: --device", ["--device", "tablet"]), ("default tokens", [])]:
    volume = cluster.create_volume("CREATE TABLE job(status); INSERT INTO job VALUES ('open')")
    url = f"sqlite+lazypage:///{volume}?replica={cluster.create_path()}"
    flags = ["--volume", volume, "--access", "write", *device_flags]
    first_token, renewed_token = (get_json("token", "create", *flags)["token"] for _ in range(2))
    for options, sql in [("", QUERY), ("&offline=true", "UPDATE job SET status = 'done'")]:
        engine = create_engine(url + options, first_token)
        run_statement(engine, sql)
        engine.dispose()

    log_handler.buffer.clear()
    engine = create_engine(url, renewed_token)
    try:
        run_statement(engine, QUERY)
        time.sleep(SWEEP_WAIT_S)
        seen_rows, is_reported = run_statement(engine, QUERY), bool(log_handler.buffer)
    except sqlalchemy.exc.DBAPIError as error:
        seen_rows, is_reported = error.orig, True
    committed_rows = cluster.read_committed_rows(volume, QUERY)
    check_result(
        name,
        committed_rows == [("done",)] or is_reported,
        f"read {seen_rows}, committed {committed_rows}, reported {is_reported}",
    )
exit_with_status()
