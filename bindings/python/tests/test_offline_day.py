"""The offline day of bindings/conformance, through the replica API and through the DB-API."""

import json
import os
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

import lazypage

FIXTURE_DIRECTORY = Path(__file__).parents[2] / "conformance"
DAY = json.loads((FIXTURE_DIRECTORY / "day.json").read_text())


def write_with_replica(replica: lazypage.Replica, edit: Any, parameters: list[Any]) -> list[Any]:
    based_on = replica.query(edit["based_on"]).read_token if "based_on" in edit else None
    return replica.execute(edit["sql"], parameters, based_on=based_on).rows


def write_with_dbapi(replica: lazypage.Replica, edit: Any, parameters: list[Any]) -> list[Any]:
    with lazypage.Connection(replica) as connection:
        connection.execute(edit.get("based_on", ""))
        return connection.execute(edit["sql"], parameters).fetchall()


def read_pin(replica: lazypage.Replica, name: str) -> list[list[Any]]:
    return [list(row) for row in replica.query(DAY["pins"][name]).rows]


@pytest.mark.parametrize("write_edit", [write_with_replica, write_with_dbapi])
def test_a_day_of_offline_edits_has_one_conflict(
    create_volume: Callable[[str], str], write_edit: Callable[..., list[Any]]
) -> None:
    client, volume = lazypage.Client(), create_volume((FIXTURE_DIRECTORY / "day.sql").read_text())
    tablet = client.open_replica(volume, "tablet")
    for name, sql in DAY["pins"].items():
        tablet.pin_query(name, sql)
    tablet.sync()

    tablet.set_offline(True)
    returned_id = None
    for edit in DAY["edits"]:
        parameters = [
            os.urandom(value["random_bytes"]) if isinstance(value, dict) else value
            for value in edit["parameters"]
        ]
        parameters = [returned_id if value == "$id" else value for value in parameters]
        if rows := write_edit(tablet, edit, parameters):
            ((returned_id,),) = rows
        assert edit["row"] in read_pin(tablet, edit["pin"])
    progress = tablet.get_upload_progress()
    assert progress.sent_bytes == 0 and progress.total_bytes > 1_500_000

    with client.open_replica(volume, "office") as office:
        for sql in DAY["dispatcher"]:
            office.execute(sql)

    tablet.set_offline(False)
    assert len(tablet.sync().committed) == 28
    (conflict,) = tablet.list_conflicts()
    (row,) = conflict.rows
    (column,) = row.columns
    values = {name: getattr(column, name) for name in ("name", "base", "mine", "theirs")}
    assert {"table": row.table, "key": row.key, **values} == DAY["conflict"]
    tablet.resolve_conflict(conflict, "mine")
    assert tablet.sync().conflicts == tablet.list_outbox() == []

    for replica in (tablet, client.open_replica(volume, "new")):
        assert {name: read_pin(replica, name) for name in DAY["pins"]} == DAY["final_rows"]
