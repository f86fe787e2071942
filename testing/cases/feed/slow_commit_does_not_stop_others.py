"""Input: a volume has 8 million rows. One commit creates a table, and overwrites the end of a long value, so
the node must compare all rows. Another volume gets a commit before each read. The client's timeout is 2 s.
Expected (FD1, FD6): no read fails. The other volume's commits arrive, and so does the slow one, complete.
0.4.0: the comparison keeps the node from sending keep-alive frames, so every read fails.
"""

import time

import lazypage
from support import Cluster, build_series, capture_error, check_result, exit_with_status

cluster = Cluster("--shards", 1)
large_volume = cluster.create_volume(f"""
    CREATE TABLE draft AS SELECT zeroblob(20000) AS body;
    CREATE TABLE reading(id INTEGER PRIMARY KEY, value);
    {build_series(8_000_000)} INSERT INTO reading SELECT n, n % 100 FROM series""")
other_volume = cluster.create_volume("CREATE TABLE note(id)")
cluster.client.create_consumer("erp")
consumer = lazypage.Client(timeout=2).open_consumer("erp")
assert consumer.read_commits() == []
cluster.client.execute_remote(
    large_volume,
    "CREATE TABLE archive(id); UPDATE draft SET body = CAST(zeroblob(19999) || x'01' AS BLOB)",
)

expected_lsns, delivered, error, start_time = (
    [],
    {large_volume: [], other_volume: []},
    None,
    time.monotonic(),
)
while not error and not delivered[large_volume] and time.monotonic() - start_time < 120:
    expected_lsns.append(
        cluster.client.execute_remote(other_volume, "INSERT INTO note VALUES (1)").lsn
    )
    commits, error = capture_error(consumer.read_commits)
    for commit in commits or []:
        delivered[commit.volume].append(commit)
    consumer.acknowledge_commits(commits or [])
lsns = [commit.lsn for commit in delivered[other_volume]]
actual = f"{len(lsns)} of {len(expected_lsns)} commits in {time.monotonic() - start_time:.0f} s, {error=}"
check_result("the other volume", not error and lsns == expected_lsns, actual)
changes = [
    (it.table, it.new["body"][-1]) for commit in delivered[large_volume] for it in commit.changes
]
check_result("the slow commit", changes == [("draft", 1)], changes)
exit_with_status()
