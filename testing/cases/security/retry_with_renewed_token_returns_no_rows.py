"""Input: a replica claims a job with `UPDATE ... RETURNING id` and a supplied transaction id. Its
token is then renewed with `token create`, whose default device name is random. The same replica
repeats the call with that id.
Expected: the first outcome with its row, or `is_truncated` or an error if the row is withheld
(P2.3, C9).
bb9feb3: `remove_rows` in crates/sequencer/src/rules.rs returns an empty result without
`is_truncated`. The application reads that it has claimed no job, although job 1 is assigned to it.
"""

import uuid

import lazypage
from support import Cluster, capture_error, check_result, exit_with_status, get_json

CLAIM = """UPDATE job SET owner = 'me'
    WHERE id = (SELECT min(id) FROM job WHERE owner IS NULL) RETURNING id"""

cluster = Cluster("--shards=1")
for name, flags in (("control: same device name", ["--device=tablet"]), ("default name", [])):
    volume = cluster.create_volume(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, owner); INSERT INTO job(id) VALUES (1), (2)"
    )
    directory, transaction_id, outcomes = cluster.create_path(), str(uuid.uuid4()), []
    for _ in range(2):
        token = get_json("token", "create", "--volume", volume, "--access=submit", *flags)["token"]
        with lazypage.Client(token=token).open_replica(volume, directory) as replica:
            replica.sync()
            options = {"mode": "script", "transaction_id": transaction_id}
            outcomes.append(capture_error(replica.execute, CLAIM, **options))
    (first, _), (repeated, error) = outcomes
    assert first.rows == [(1,)], first
    check_result(
        f"{name}: the retry returns the first rows, or says that it lacks them",
        error or repeated.rows == first.rows or repeated.is_truncated,
        error or f"{repeated.status}, rows {repeated.rows}, is_truncated {repeated.is_truncated}",
    )
exit_with_status()
