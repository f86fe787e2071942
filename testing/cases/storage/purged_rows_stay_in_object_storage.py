"""Input: two volumes of one shard each commit a row within one flush interval. One volume is purged, and
the operator runs `gc` on the other, which has a base of 6 MB.
Expected: `--purge` erases the volume's data (CHANGELOG.md), and its objects are deleted after the next
checkpoint (O24, O27). If shared objects are meant to stay, the documents must state that limit.
bb9feb3: a flush packs both volumes into one object. No compaction, not even that of `gc`, rewrites the other
volume's small layer, so the object stays, with the purged row readable in it.
"""

import os

import lazypage
from support import (
    build_series,
    check_result,
    exit_with_status,
    get_json,
    start_s3_mock,
    wait_until,
)
from support.deployment import Deployment

s3_mock = start_s3_mock()
deployment = Deployment(s3_mock=s3_mock)
assert deployment.start_machines("--bootstrap")


def create_replica(volume, row_count):
    get_json("volume", "create", volume)
    replica = lazypage.Client().open_replica(volume, deployment.create_path())
    replica.sync()
    replica.execute(
        f"CREATE TABLE note(content); {build_series(row_count)} "
        "INSERT INTO note SELECT randomblob(3000) FROM series"
    )
    get_json("gc", volume)
    return replica


def list_objects_with(content):
    return [name for name, stored in list(s3_mock.objects.items()) if content in stored]


remaining_replica = create_replica("remaining", row_count=2000)
for volume, shares_flush in (("control", False), ("shared", True)):
    row = os.urandom(3000)  # Compression keeps random bytes as they are.
    row_part = row[1500:1524]
    create_replica(volume, row_count=2000).execute("INSERT INTO note VALUES (?)", (row,))
    if shares_flush:
        remaining_replica.execute("INSERT INTO note VALUES ('pump')")
    assert wait_until(lambda: list_objects_with(row_part)), "no flush has stored the row"
    get_json("volume", "delete", volume, "--purge")
    get_json("gc", "remaining")
    wait_until(lambda: not list_objects_with(row_part), timeout=40)
    names = list_objects_with(row_part)
    check_result(f"{volume}: no object has the purged row", not names, names)
exit_with_status()
