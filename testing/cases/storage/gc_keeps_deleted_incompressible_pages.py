"""Input: a volume has 6 MB of photos, and 160 MB of pages that compress to 1.5 MB. The photos are overwritten with zeros,
the old snapshot expires, and `gc` runs twice.
Expected: the photos' space is freed. `gc` spares only a base with at most 5% garbage (O27).
bb9feb3: `stored_bytes` stays at 7.5 MB, of which 80% is garbage. The planner multiplies the overwritten page count by the
layer's mean page size. Truncated pages count in that mean too, so the same happens on a volume that was once larger.
"""

import contextlib
import sqlite3
import time

from support import build_series, check_result, exit_with_status
from support.storage import TunedCluster

cluster = TunedCluster('retention = "1s"\nlease = "5s"')


def run_scenario(volume, filler_row_count):
    with contextlib.closing(sqlite3.connect(path := cluster.create_path())) as connection:
        connection.executescript(f"""
            CREATE TABLE photo(content); CREATE TABLE filler(content);
            {build_series(1500)} INSERT INTO photo SELECT randomblob(4000) FROM series;
            {build_series(filler_row_count)} INSERT INTO filler SELECT zeroblob(4000000) FROM series;""")
    cluster.get_json("import", path, volume)
    path.unlink()
    old_bytes = cluster.get_json("gc", volume)["stored_bytes"]
    cluster.get_json(
        "sql",
        volume,
        "UPDATE photo SET content = zeroblob(4000)",
        "--replica",
        cluster.create_path(),
    )
    time.sleep(7)
    new_bytes = [cluster.get_json("gc", volume)["stored_bytes"] for _ in range(2)][-1]
    check_result(
        f"{volume}: gc frees 5 MB", old_bytes - new_bytes > 5e6, f"{old_bytes} -> {new_bytes} bytes"
    )


run_scenario("control_few_compressible_pages", filler_row_count=1)
run_scenario("many_compressible_pages", filler_row_count=40)
exit_with_status()
