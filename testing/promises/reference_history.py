"""A fixed, correct history. The self-test mutates it, so its result does not depend on a run."""

import contextlib
from typing import Any

from common import (
    JOB_QUERY,
    LIST_QUERY_PREFIX,
    SCAN_QUERY,
    TOTAL_QUERY,
    Event,
    build_statement,
    create_database,
    encode_rows,
    encode_tables,
)

LIST_QUERY = f"{LIST_QUERY_PREFIX}0"


class HistoryBuilder:
    """Runs sequential calls of two devices in plain SQLite, and records them as devices do."""

    def __init__(self) -> None:
        self.database = create_database(":memory:")
        self.events: list[Event] = []
        self.lsn = 1

    def add_event(self, event_type: str, device_index: int = 1, **fields: Any) -> None:
        start_time = 10.0 * len(self.events)
        self.events.append(
            {"type": event_type, "volume": "data", "start": start_time, "time": start_time + 1}
            | {key: f"{key[0]}{device_index}" for key in ("device", "replica", "process")}
            | fields
        )

    def select_rows(self, sql: str) -> list[Any]:
        return self.database.execute(sql).fetchall()

    def commit_write(self, workload: str, sql: str, device_index: int = 1, **fields: Any) -> str:
        """Appends to list 0, and runs `sql`, whose `{}` is the operation id. Returns that id."""
        operation_id = f"p{device_index}.{self.lsn}"
        statements = [
            f"INSERT INTO journal (operation_id) VALUES ('{operation_id}')",
            f"UPDATE list SET elements = elements || ' {operation_id}' WHERE key = 0",
            sql.format(operation_id),
        ]
        invocation: Event = {
            "operation_id": operation_id,
            "workload": workload,
            "statements": list(map(build_statement, statements)),
            "mode": "checked",
            "first_lsn": self.lsn,
            "list_key": 0,
            "preconditions": [],
            **dict.fromkeys(("thread", "retry", "row_name", "job_cell")),
        } | fields
        self.add_event("write_invoke", device_index, **invocation)
        *_, rows = map(self.select_rows, statements)
        self.lsn += 1
        result: Event = {"operation": operation_id, "status": "committed", "lsn": self.lsn}
        result |= {"rows": encode_rows(rows), "last_lsn": invocation["first_lsn"]}
        self.add_event("write", device_index, **result)
        delivery: Event = {"transaction_id": operation_id, "is_complete": True, "wrong_keys": []}
        self.add_event("feed_commit", lsn=self.lsn, **delivery)
        self.add_event("feed_acknowledgement", lsn=self.lsn)
        return operation_id

    def add_read(self, sql: str, included_write_count: int = 0, **fields: Any) -> None:
        self.add_event(
            "read",
            sql=sql,
            rows=encode_rows(self.select_rows(sql)),
            lsn=self.lsn - included_write_count,
            included_write_count=included_write_count,
            missing_write_count=0,
            confirmed_only=False,
            **fields,
        )

    def add_resolved_conflict(self) -> None:
        sql, cell, base_lsn = "UPDATE job SET status = '{}' WHERE id = 0", [0, "status"], self.lsn
        their_id = self.commit_write("job", sql, device_index=2, job_cell=cell)
        own_id = self.commit_write("job", sql, job_cell=cell, first_lsn=base_lsn)
        self.add_event(
            "resubmit",
            operation=own_id,
            action="resolve",
            blocked=[],
            lsn_range=[base_lsn, self.lsn],
            cells=[{"cell": cell, "theirs": their_id, "choice": "mine", "chosen": own_id}],
        )

    def add_superseded_conflict(self) -> None:
        """Keeps mine for a cell that the device has assigned again. Another edit commits first."""
        sql, cell, base_lsn = "UPDATE job SET owner = '{}' WHERE id = 1", [1, "owner"], self.lsn
        self.commit_write("job", sql, device_index=2, job_cell=cell)
        invocation_time = self.events[-1]["time"] + 1
        self.commit_write("job", sql, job_cell=cell, row_name="newer")
        their_id = self.commit_write("job", sql, device_index=2, job_cell=cell)
        self.add_event(
            "resubmit",
            operation=f"p1.{self.lsn + 1}",
            action="resolve",
            blocked=[],
            lsn_range=[self.lsn, self.lsn],
            cells=[{"cell": cell, "theirs": their_id, "choice": "mine", "chosen": their_id}],
        )
        self.commit_write("job", sql, device_index=2, job_cell=cell)
        fields = {"job_cell": cell, "first_lsn": base_lsn, "time": invocation_time}
        self.commit_write("job", "SELECT '{}'", **fields)

    def add_copies(self) -> None:
        """Adds a fork by time, a restored backup and the consumer's copy, all of the head."""
        content: Event = {"integrity": "ok", "tables": encode_tables(self.database)}
        now = self.events[-1]["time"]
        self.add_event("time_lookup", snapshot=self.lsn, named_lsn=self.lsn, requested_time=now)
        self.add_event("fork_export", snapshot=self.lsn, **content)
        self.add_event("backup_export", lsn=self.lsn, **content)
        rows = encode_rows(self.select_rows(SCAN_QUERY))
        self.add_event("feed_state", lsn=self.lsn, sql=SCAN_QUERY, rows=rows)

    def add_final_state(self) -> None:
        self.add_event(
            "final",
            lsn=self.lsn,
            log=[],
            integrity="ok",
            tables=encode_tables(self.database),
            jobs=self.select_rows(JOB_QUERY),
            journal=self.select_rows("SELECT * FROM journal"),
            lists=self.select_rows("SELECT * FROM list"),
            parents=self.select_rows("SELECT * FROM parent"),
            wrong_parents=[],
        )


def build_reference_history() -> list[Event]:
    builder = HistoryBuilder()
    with contextlib.closing(builder.database):
        parent_sql = "INSERT INTO parent (operation_id) VALUES ('{}') RETURNING id"
        builder.commit_write("parent", parent_sql)
        builder.commit_write("document", "INSERT INTO document (body) VALUES ('{}')")
        builder.add_resolved_conflict()
        builder.add_superseded_conflict()
        builder.add_copies()
        for _ in range(2):
            builder.commit_write("append", LIST_QUERY)
        elements = builder.select_rows(LIST_QUERY)[0][0].split()
        builder.add_read(LIST_QUERY, 1, element_count=len(elements), last_elements=elements)
        builder.add_event("sync", lsn=builder.lsn)
        builder.add_read(SCAN_QUERY)
        builder.add_read(TOTAL_QUERY)
        builder.add_final_state()
    return builder.events
