"""Input: a thread runs queries of about 0.2 s on a connection, in a loop. Another calls `close`.
Expected: `Replica.close` waits only for the running query, and the next one fails.
d770f3a: many more queries succeed, and `close` takes seconds. It polls the connection's lock
once per millisecond, and misses the interval between two calls.
"""

import time

import lazypage
from support import Cluster, build_series, capture_error, check_result, exit_with_status, start_call

QUERY = f"{build_series(1_000_000)} SELECT count(*) FROM series"
cluster = Cluster()
volume = cluster.create_volume("CREATE TABLE job(status)")


def check_close(name: str, pause_seconds: float) -> None:
    replica = cluster.open_resident_replica(volume)
    connection = lazypage.Connection(replica)
    end_times: list[float] = []

    def run_queries() -> None:
        while True:
            connection.execute(QUERY).fetchall()
            end_times.append(time.monotonic())
            if pause_seconds:
                time.sleep(pause_seconds)

    start_call(run_queries)
    time.sleep(0.5)
    start_time = time.monotonic()
    error = capture_error(replica.close)[1]
    query_count = sum(end_time > start_time for end_time in end_times)
    actual = f"{time.monotonic() - start_time:.1f} s, {query_count} more queries, error: {error}"
    check_result(name, not error and query_count <= 2, actual)


check_close("control: 20 ms between queries", 0.02)
for trial_index in range(3):
    check_close(f"no pause, trial {trial_index}", 0)
exit_with_status()
