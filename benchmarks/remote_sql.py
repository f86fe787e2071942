#!/usr/bin/env python3
"""Times SQL without a replica on a loopback cluster, through HTTPS and the Python library.

Usage: remote_sql.py [BINARY_DIRECTORY]. The interpreter must have the `lazypage` wheel.
"""

import contextlib
import http.client
import json
import socket
import sqlite3
import ssl
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
import uuid
from collections.abc import Callable
from pathlib import Path

import lazypage

ROW_COUNT = 1_000_000
SETUP_SQL = f"""
    CREATE TABLE visit(id INTEGER PRIMARY KEY, owner INT, note TEXT);
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < {ROW_COUNT})
    INSERT INTO visit SELECT n, n % 50, hex(randomblob(100)) FROM series"""
# The SQL, and the number of timed requests.
STATEMENTS = [
    ("SELECT * FROM visit WHERE id = 7", 300),
    ("UPDATE visit SET owner = owner + 1 WHERE id = 7", 300),
    ("SELECT * FROM visit LIMIT 50000", 5),
    ("SELECT owner, count(*) FROM visit GROUP BY owner", 5),
]


def measure_median_ms(run_sql: Callable[[str], object], sql: str, request_count: int) -> float:
    durations = []
    for _ in range(1 + request_count):
        start_time = time.perf_counter()
        run_sql(sql)
        durations.append(time.perf_counter() - start_time)
    return 1000 * statistics.median(durations[1:])


def connect_https(config_path: Path) -> Callable[[str], object]:
    config = tomllib.loads(config_path.read_text())
    host, _, port = config["endpoints"][0].rpartition(":")
    stream = socket.create_connection((host, int(port)))
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection = http.client.HTTPConnection("lazypage")
    context = ssl.create_default_context(cadata=config["ca"])
    connection.sock = context.wrap_socket(stream, server_hostname="lazypage")
    headers = {"Authorization": f"Bearer {config['token']}"}

    def post_sql(sql: str) -> object:
        body = json.dumps({"statements": [sql], "transaction_id": str(uuid.uuid4())})
        connection.request("POST", "/v1/volumes/visits/execute", body, headers)
        return json.loads(connection.getresponse().read())["rows"]

    return post_sql


def run_main() -> None:
    executable = Path(sys.argv[1] if sys.argv[1:] else "target/release", "lazypage")
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        command, flags = [str(executable), "cluster"], ["--data-dir", str(directory / "cluster")]
        subprocess.run([*command, "up", "--detach", *flags], check=True, capture_output=True)
        stack.callback(subprocess.run, [*command, "down", *flags], capture_output=True)
        plain = sqlite3.connect(directory / "visits.db", isolation_level=None)
        plain.executescript(SETUP_SQL)
        client = lazypage.Client(directory / "cluster/client.toml")
        client.import_file(directory / "visits.db", "visits")
        interfaces: dict[str, Callable[[str], object]] = {
            "HTTPS": connect_https(directory / "cluster/client.toml"),
            "Python": lambda sql: client.execute_remote("visits", sql).rows,
            "SQLite": lambda sql: plain.execute(sql).fetchall(),
        }
        for sql, request_count in STATEMENTS:
            for name, run_sql in interfaces.items():
                print(f"{measure_median_ms(run_sql, sql, request_count):9.2f} ms  {name:6}  {sql}")


if __name__ == "__main__":
    run_main()
