"""Input: a SQLAlchemy program with one `replica` directory commits a write offline. It starts again online with a second
token, from `token create` with the same flags. That token has the same `--device`, has `--renew`, or has neither.
Expected (C1, PY11): the write is uploaded. With neither flag, the token may be another user's. The connection then fails
and names the remedies, the write is not uploaded, and a token with the name in that error uploads it.
Fault: the connection silently opens the empty slot `process-1`. The write vanishes from its reads, its outbox is
empty, and nothing is logged.
"""

import re

import sqlalchemy

from support import Cluster, check_result, exit_with_status, get_json, wait_until

QUERY = "SELECT status FROM job"

cluster = Cluster()


def create_token(volume: str, *flags: str) -> str:
    return get_json("token", "create", "--volume", volume, "--access", "write", *flags)["token"]


def run_statement(url: str, token: str, sql: str) -> list | str | None:
    """Returns the rows, or the message of the error."""
    engine = sqlalchemy.create_engine(url, connect_args={"token": token})
    try:
        with engine.begin() as connection:
            result = connection.exec_driver_sql(sql)
            return result.all() if result.returns_rows else None
    except sqlalchemy.exc.DBAPIError as error:
        return str(error.orig)
    finally:
        engine.dispose()


def queue_write(*flags: str) -> tuple[str, str, str]:
    """Returns the volume, the URL and the token."""
    volume = cluster.create_volume("CREATE TABLE job(status); INSERT INTO job VALUES ('open')")
    url = f"sqlite+lazypage:///{volume}?replica={cluster.create_path()}"
    token = create_token(volume, *flags)
    assert run_statement(url, token, QUERY) == [("open",)]
    assert run_statement(f"{url}&offline=true", token, "UPDATE job SET status = 'done'") is None
    return volume, url, token


def check_upload(name: str, volume: str, url: str, *flags: str) -> None:
    rows = run_statement(url, create_token(volume, *flags), QUERY)
    is_committed = wait_until(lambda: cluster.read_committed_rows(volume, QUERY) == [("done",)])
    check_result(name, rows == [("done",)] and is_committed, f"read {rows}, {is_committed=}")


volume, url, _ = queue_write("--device", "tablet")
check_upload("control: --device", volume, url, "--device", "tablet")
volume, url, token = queue_write()
check_upload("--renew", volume, url, "--renew", token)
rows = run_statement(url, create_token(volume), QUERY)
check_result("another generated name, after the upload", rows == [("done",)], rows)

volume, url, _ = queue_write()
message = str(run_statement(url, create_token(volume), QUERY))
remedy = re.search(r"--renew.*--device (device-[\w-]+)", message)
check_result("another generated name gets an error", remedy, message)
rows = run_statement(url, create_token(volume, "--device", "other-user"), QUERY)
check_result("a named user neither sees nor uploads the write", rows == [("open",)], rows)
if remedy:
    check_upload("the name in that error", volume, url, "--device", remedy[1])
exit_with_status()
