"""`PRAGMA data_version`, which follows the rows that a connection sees."""

from collections.abc import Callable
from typing import Any

import pytest

import lazypage


def test_the_version_changes_with_the_visible_rows(create_volume: Callable[[str], str]) -> None:
    volume = create_volume("CREATE TABLE note (body)")
    poller = lazypage.connect(volume, "a", isolation_level=None)

    def read_state() -> list[Any]:
        queries = ["PRAGMA data_version", "SELECT count(*) FROM note"]
        return [poller.execute(sql).fetchone()[0] for sql in queries]

    poller.execute("BEGIN")
    assert read_state() == [1, 0]
    poller.replica.queue_script("INSERT INTO note VALUES (1)")
    assert read_state() == [1, 0]
    poller.execute("COMMIT")
    assert read_state() == read_state() == [2, 1]
    for sql in ["PRAGMA main.data_version", "SELECT * FROM pragma_data_version"]:
        with pytest.raises(lazypage.OperationalError, match="data_version"):
            poller.replica.query(sql)
