"""A consumer of the change feed, which keeps a plain SQLite copy of each volume."""

import sqlite3
import time
from pathlib import Path

from common import (
    SCAN_QUERY,
    TRANSIENT_ERRORS,
    Event,
    create_database,
    encode_rows,
    inspect_export,
)
from workload import DeviceConfig, Workload

import lazypage

CONSUMER_NAME = "checker"
# All tables are compared at the multiples of this LSN, and those of SCAN_QUERY at every LSN.
FULL_COMPARISON_INTERVAL = 50


def apply_change(copy: sqlite3.Connection, change: lazypage.RowChange) -> bool:
    """Returns whether `copy` had the row `change.old`, or no row if that is None."""
    ((key_column, key),) = change.key.items()
    cursor = copy.execute(f"DELETE FROM {change.table} WHERE {key_column} = ? RETURNING *", [key])
    columns = [description[0] for description in cursor.description]
    old_rows = [dict(zip(columns, row, strict=True)) for row in cursor]
    if change.new is not None:
        placeholders = ", ".join(f":{column}" for column in columns)
        copy.execute(f"INSERT INTO {change.table} VALUES ({placeholders})", change.new)
    return old_rows == ([] if change.old is None else [change.old])


class FeedDevice(Workload):
    """Follows docs/guide/feed-another-system.md. `config.volume` lists the copied volumes."""

    def __init__(self, config: DeviceConfig) -> None:
        super().__init__(config)
        del self.recorder.common_fields["volume"]
        client = lazypage.Client(config.get_client_config(), timeout=3)
        self.consumer = client.open_consumer(CONSUMER_NAME)
        self.copies = {volume: self.open_copy(volume) for volume in config.volume.split()}

    def get_copy_path(self, volume: str) -> Path:
        return Path(f"{self.config.replica_directory}-{volume}.db")

    def open_copy(self, volume: str) -> sqlite3.Connection:
        """The `user_version` of a copy is its LSN."""
        if not (path := self.get_copy_path(volume)).exists():
            temporary_path = path.with_suffix(f".{self.config.process_id}")
            copy = create_database(temporary_path)
            copy.executescript("PRAGMA user_version = 1; PRAGMA journal_mode = WAL")
            copy.close()
            temporary_path.rename(path)
        copy = sqlite3.connect(path, isolation_level=None)
        copy.execute("PRAGMA synchronous = OFF")
        return copy

    def apply_commit(self, commit: lazypage.FeedCommit, start_time: float) -> None:
        """Records the delivery, and the rows of the copy unless it already has `commit`."""
        copy = self.copies[commit.volume]
        (copy_lsn,) = copy.execute("PRAGMA user_version").fetchone()
        fields: Event = {"volume": commit.volume, "start": start_time, "lsn": commit.lsn}
        wrong_keys = []
        copy.execute("BEGIN")
        if commit.lsn > copy_lsn:
            wrong_keys = [(it.table, it.key) for it in commit.changes if not apply_change(copy, it)]
            copy.execute(f"PRAGMA user_version = {commit.lsn}")
        self.recorder.record_event(
            "feed_commit",
            transaction_id=commit.transaction_id,
            is_complete=commit.is_complete,
            wrong_keys=wrong_keys,
            **fields,
        )
        copy.execute("COMMIT")
        if commit.lsn > copy_lsn:
            if commit.lsn % FULL_COMPARISON_INTERVAL == 0:
                fields |= inspect_export(self.get_copy_path(commit.volume))
            else:
                fields |= {"sql": SCAN_QUERY, "rows": encode_rows(copy.execute(SCAN_QUERY))}
            self.recorder.record_event("feed_state", **fields)

    def consume_batch(self) -> bool:
        """Returns whether the feed has answered that no commit is unread."""
        commits = None
        with self.recorder.record_call("feed_read") as event:
            commits = self.consumer.read_commits()
            copied_commits = [commit for commit in commits if commit.volume in self.copies]
            for commit in copied_commits:
                self.apply_commit(commit, event["start"])
            if self.random.random() < 0.9:
                self.consumer.acknowledge_commits(commits)
                for volume, lsn in {it.volume: it.lsn for it in copied_commits}.items():
                    self.recorder.record_event("feed_acknowledgement", volume=volume, lsn=lsn)
        if "error" in event and event["error"] not in TRANSIENT_ERRORS:
            raise RuntimeError(f"the consumer {CONSUMER_NAME} has failed: {event}")
        return commits == []

    def run_consumer(self) -> None:
        while True:
            self.consume_batch()
            time.sleep(self.config.delay_seconds)
