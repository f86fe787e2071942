"""K34. Input: (a) `cluster remove store3` is repeated. (b) The leader gets SIGTERM during a reserved
migration, while another device writes.
Expected: (O9) the repetition succeeds; (W24, O3) the migration commits. Both are documented limits.
bb9feb3: (a) fails with `InvalidArgument`, and (b) with `StaleSnapshot`.
"""

import json

from support import (
    Cluster,
    build_series,
    build_visits,
    check_result,
    describe_exit,
    exit_with_status,
    get_json,
    run_lazypage,
    start_call,
    wait_until,
)

cluster = Cluster("--shards", 1)
volume = cluster.create_volume(build_visits(100_000))

MIGRATION = f"UPDATE visit SET counter = counter + ({build_series(20_000_000)} SELECT count(*) FROM series) WHERE id = 1"
for name, has_restart in (("control: a reserved migration", False), ("(b) a leader change", True)):
    writer, leader = cluster.open_replica(volume), get_json("volume", "info", volume)["leader"]
    arguments = (volume, cluster.create_path(), MIGRATION, "--reserve", "--json")
    migration = start_call(cluster.run_sql, *arguments)
    while not migration.done():
        sql = "UPDATE visit SET counter = counter + 1 WHERE id = 2"
        write = start_call(writer.execute, sql, mode="script")
        if not wait_until(write.done, timeout=0.6):
            break  # The reservation delays this write.
    if has_restart:
        cluster.run_command("stop", leader)
        cluster.run_command("start", leader)
    outcome, write_lsn = json.loads(migration.result()[0].stdout), write.result()[0].lsn
    actual = f"migration: {outcome.get('error') or outcome['lsn']}, {write_lsn=}"
    check_result(name, "error" not in outcome, actual)

for name in ("control: the first removal", "(a) its repetition"):
    result = run_lazypage("cluster", "remove", "store3")
    check_result(name, result.returncode == 0, describe_exit(result))
exit_with_status()
