"""The database of workloads/field_service.toml, and the SQL that every system runs on it."""

import contextlib
import pathlib
import random
import sqlite3
import tomllib
import uuid
from collections.abc import Sequence
from typing import Any

Row = Sequence[Any]
Parameters = Sequence[int | str]
Transaction = Sequence[tuple[str, Parameters]]

WORKLOAD_DIRECTORY = pathlib.Path(__file__).parents[2] / "workloads"
SCHEMA = tomllib.loads((WORKLOAD_DIRECTORY / "field_service.toml").read_text())["schemas"][
    "field_service"
]
LIST_JOBS: str = SCHEMA["transactions"]["list_jobs"]["statements"][0]["sql"].replace(
    ":technician_id", "?"
)
OPEN_JOB_COUNT = 8
FIRST_EVENT_ID = 10**9
# The events of this benchmark, and the parts that the hot database's writers have used.
COUNT_WRITES = (
    f"SELECT (SELECT count(*) FROM job_event WHERE id >= {FIRST_EVENT_ID}), "
    "(SELECT 1000000 - stock_quantity FROM part WHERE id = 1)"
)
DECREMENT_STOCK = ("UPDATE part SET stock_quantity = stock_quantity - 1 WHERE id = ?", (1,))


def select_constant_columns(job_rows: Sequence[Row]) -> list[list[Any]]:
    """Returns the id and the address from rows of `LIST_JOBS`. No update changes them."""
    return [[row[0], row[5]] for row in job_rows]


def build_update(job_id: int, event_number: int) -> Transaction:
    """Changes a job and logs it. The event id is explicit, so no two devices pick the same."""
    return [
        ("UPDATE job SET status = 'on_site', version = version + 1 WHERE id = ?", (job_id,)),
        (
            "INSERT INTO job_event VALUES (?, ?, 1, 'status', 1799000000000, ?, ?)",
            (
                FIRST_EVENT_ID + event_number,
                job_id,
                str(uuid.uuid4()),
                "arrived and checked the unit",
            ),
        ),
    ]


def create_database(path: pathlib.Path, row_count: int) -> None:
    generator = random.Random(row_count)
    phrases = (WORKLOAD_DIRECTORY / SCHEMA["text_file"]).read_text().splitlines()
    template = " ".join(generator.choices(phrases, k=400_000))
    text = "".join(generator.choice("0123456789") if char == "#" else char for char in template)

    def generate_text(min_length: int, max_length: int) -> str:
        offset = generator.randrange(len(text) - max_length)
        return text[offset : offset + generator.randint(min_length, max_length)]

    with contextlib.closing(sqlite3.connect(path)) as connection:
        connection.create_function("random_int", 2, generator.randint)
        connection.create_function("random_text", 2, generate_text)
        connection.create_function("random_uuid", 0, lambda: str(uuid.uuid4()))
        connection.executescript(SCHEMA["schema_sql"])
        for statement in SCHEMA["populate"]:
            connection.execute(statement, {"row_count": row_count})
        connection.commit()
