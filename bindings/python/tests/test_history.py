"""Earlier snapshots of a volume."""

from collections.abc import Callable
from datetime import UTC, datetime, timedelta

import pytest

import lazypage

SCHEMA = "CREATE TABLE job (id INTEGER PRIMARY KEY, state TEXT); INSERT INTO job VALUES (1, 'open')"
ReadRows = Callable[[str, str], list[tuple[object, ...]]]


def test_restore_by_time(
    create_volume: Callable[[str], str], read_committed_rows: ReadRows
) -> None:
    client, volume = lazypage.Client(), create_volume(SCHEMA)
    client.set_retention(volume, timedelta(days=30))
    imported = client.find_snapshot(volume, datetime.now(UTC))
    with client.open_replica(volume, "office") as replica:
        replica.sync()
        replica.execute("DELETE FROM job")
    assert client.find_snapshot(volume, datetime.now(UTC)).lsn == 2
    assert client.find_snapshot(volume, imported.time).lsn == imported.lsn == 1
    with pytest.raises(lazypage.Error, match="no commit at or before"):
        client.find_snapshot(volume, imported.time - timedelta(milliseconds=1))
    with pytest.raises(lazypage.StaleSnapshotError):
        client.restore_volume(volume, imported.lsn, base=1)
    with pytest.raises(TypeError, match="base"):
        client.restore_volume(volume, imported.lsn)  # type: ignore[call-arg]
    assert client.restore_volume(volume, imported.lsn, base=2) == 3
    assert read_committed_rows(volume, "SELECT * FROM job") == [(1, "open")]


def test_fork_changes_independently(
    create_volume: Callable[[str], str], read_committed_rows: ReadRows
) -> None:
    client, volume = lazypage.Client(), create_volume(SCHEMA)
    fork = f"{volume}-staging"
    assert client.fork_volume(volume, fork) == 1
    with client.open_replica(fork, "tester") as replica:
        replica.sync()
        replica.execute("UPDATE job SET state = 'done'")
    assert read_committed_rows(volume, "SELECT * FROM job") == [(1, "open")]
    assert read_committed_rows(fork, "SELECT * FROM job") == [(1, "done")]


def test_feed_lists_rows_and_schema_changes(create_volume: Callable[[str], str]) -> None:
    client, volume = lazypage.Client(), create_volume(SCHEMA)
    client.create_consumer(volume, retention=timedelta(hours=1))
    with lazypage.connect(volume, "office") as connection:
        connection.create_collation("reversed", lambda left, right: (left < right) - (left > right))
        connection.execute("ALTER TABLE job ADD photo DEFAULT x'01' COLLATE reversed")
        connection.commit()
        connection.execute("UPDATE job SET state = 'done'")
    connection.close()
    migration, update = client.open_feed(volume, since=1).read_commits()
    assert len(client.open_feed(volume, 2, volume_id=migration.volume_id).read_commits()) == 1
    with pytest.raises(lazypage.Error, match="lacks LSN 2"):
        client.open_feed(volume, 2, volume_id="00000000-0000-0000-0000-000000000001")
    assert (migration.events, migration.schema_changes[0].new_name) == (["schema"], "job")
    (change,) = update.changes
    assert (change.table, change.operation, change.key) == ("job", "update", {"id": 1})
    assert change.old == {"id": 1, "state": "open", "photo": b"\x01"}

    consumer = client.open_consumer(volume)
    for expected_lsns in [2, 3], []:
        commits = consumer.read_commits()
        assert [commit.lsn for commit in commits if commit.volume == volume] == expected_lsns
        consumer.acknowledge_commits(commits)
    client.delete_consumer(volume)
