"""A device that uses the Python binding."""

import contextlib
import functools
import itertools
import re
import shutil
import threading
import time
import uuid
from collections import deque
from collections.abc import Callable
from dataclasses import asdict
from pathlib import Path
from typing import Any

from common import (
    ACCOUNT_COUNT,
    CACHE_BYTES,
    DOCUMENT_COUNT,
    HEAD_QUERY,
    JOB_QUERY,
    LIST_QUERY_PREFIX,
    MODES,
    OPERATION_ID_PATTERN,
    PINNED_QUERY,
    RECOVERY_TIMEOUT_SECONDS,
    SCAN_QUERY,
    TOKEN_SECONDS,
    TOTAL_QUERY,
    Event,
    Mode,
    Row,
    build_parameters,
    build_statement,
    encode_rows,
    inspect_export,
    wait_until,
)
from workload import DeviceConfig, Workload, Write

import lazypage


class BindingDevice(Workload):
    """A device that uses the Python binding."""

    # Whether the replica runs its watches also while no thread waits for them.
    has_driver = False

    def __init__(self, config: DeviceConfig) -> None:
        super().__init__(config)
        self.open_replica(config.replica_directory)
        self.retried_operation_ids: set[str | None] = set()
        self.recent_writes: deque[tuple[str, str]] = deque(maxlen=20)
        # The encoded rows of each watch's latest report, by its SQL.
        self.watched_rows: dict[str, str | None] = {}

    def open_replica(self, directory: str) -> None:
        config = self.config
        timeouts = [1.0, 3.0] if config.has_slow_link else [0.3, 1.0, 3.0]
        timeout = self.random.choice(timeouts) if config.role in ("writer", "waker") else 30.0
        has_short_token = config.role == "writer" and self.random.random() < 0.3

        def refresh_token() -> str:
            start_time, token = time.monotonic(), config.create_token(f"{TOKEN_SECONDS}s")
            self.recorder.record_event("token_refresh", start=start_time)
            return token

        self.client = lazypage.Client(
            config.get_client_config(),
            timeout=timeout,
            token=config.create_token("2s") if has_short_token else None,
            refresh_token=refresh_token,
        )
        is_cache_small = config.role == "lease_reader" or self.random.random() < 0.5
        self.replica = self.client.open_replica(
            config.volume, directory, cache_bytes=CACHE_BYTES if is_cache_small else 16 << 20
        )

    def choose_mode(self) -> Mode:
        return self.random.choice(MODES if self.config.access == "write" else MODES[1:])

    def describe_result(self, sql: str, result: lazypage.QueryResult) -> Event:
        fields: Event = {
            "lsn": result.lsn,
            "rows": encode_rows(result.rows),
            "included_write_count": result.included_write_count,
            "missing_write_count": result.missing_write_count,
            "pages_fetched": result.pages_fetched,
            "round_trips": result.round_trips,
            "has_slow_link": self.config.has_slow_link,
        }
        if sql.startswith(LIST_QUERY_PREFIX):
            elements = result.rows[0][0].split()
            fields.update(element_count=len(elements), last_elements=elements[-40:])
        if sql == JOB_QUERY:
            fields["jobs"] = result.rows
        return fields

    def record_query(
        self, sql: str, is_confirmed_only: bool, **fields: Any
    ) -> lazypage.QueryResult | None:
        result = None
        with self.recorder.record_call(
            "read", sql=sql, confirmed_only=is_confirmed_only, **fields
        ) as event:
            result = self.replica.query(sql, confirmed_only=is_confirmed_only)
            event.update(self.describe_result(sql, result))
        return result

    def run_random_query(self, **fields: Any) -> None:
        sql = self.generate_query()
        # An unconfirmed read of the journal shows the placeholder of each queued write.
        self.record_query(sql, "journal" in sql or self.random.random() < 0.3, **fields)

    def run_sync(self) -> bool:
        self.recorder.record_event("sync_invoke")
        with self.recorder.record_call("sync") as event:
            report = self.replica.sync()
            event.update(lsn=report.lsn, committed=report.committed, was_reset=report.was_reset)
        return "lsn" in event

    def run_sync_and_query(self) -> None:
        sql = self.generate_query()
        self.recorder.record_event("sync_invoke")
        with self.recorder.record_call("sync", call="sync_and_query") as event:
            report, result = self.replica.sync_and_query(sql)
            event.update(lsn=report.lsn, committed=report.committed, was_reset=report.was_reset)
            fields = self.describe_result(sql, result) | {"minimum_lsn": report.lsn}
            self.recorder.record_event(
                "read", start=event["start"], sql=sql, confirmed_only=False, **fields
            )

    def record_refusals(self) -> list[tuple[lazypage.OutboxWrite, str | None]]:
        """Records and returns each refused outbox entry, with its operation id if it has SQL."""
        refusals = []
        for entry in self.replica.list_outbox():
            if entry.state != "queued":
                match = OPERATION_ID_PATTERN.search(" ".join(entry.statements))
                refusals.append((entry, match[1] if match else None))
                self.recorder.record_event(
                    "refusal",
                    operation=refusals[-1][1],
                    transaction_id=entry.transaction_id,
                    state=entry.state,
                    error=entry.error.kind if entry.error else None,
                    message=str(entry.error)[:300],
                )
        return refusals

    def resolve_job_conflicts(self) -> None:
        """Resolves each conflict whose writes all assign a column of `job`."""
        self.record_refusals()
        entries = {entry.transaction_id: entry for entry in self.replica.list_outbox()}
        conflicts = []
        first_lsn = self.replica.get_status().lsn
        with self.recorder.record_call("list_conflicts"):
            conflicts = self.replica.list_conflicts()
        last_lsn = self.replica.get_status().lsn
        for conflict in conflicts:
            ids = [conflict.transaction_id, *conflict.blocked_ids]
            texts = [" ".join(entries[id_].statements) if id_ in entries else "" for id_ in ids]
            matches = [OPERATION_ID_PATTERN.search(text) for text in texts]
            if not all(matches) or not all(re.search(r'UPDATE "?job', text) for text in texts):
                continue
            cells, choices = [], []
            for row in conflict.rows:
                choice: Any = self.random.choice(["mine", "theirs", "values"])
                if row.table != "job" or row.cause != "assigned":
                    break
                value = f"{self.config.process_id}.v{next(self.operation_numbers)}"
                for column in row.columns:
                    values = {"mine": column.mine, "theirs": column.theirs, "values": value}
                    cell = {"cell": (row.key["id"], column.name), "chosen": values[choice]}
                    cells.append(cell | {"theirs": column.theirs, "choice": choice})
                if choice == "values":
                    choice = {column.name: value for column in row.columns}
                choices.append(choice)
            if not choices or len(choices) < len(conflict.rows):
                continue
            operation_ids = [match[1] for match in matches if match]
            self.recorder.record_event(
                "resubmit",
                action="resolve",
                operation=operation_ids[0],
                blocked=operation_ids[1:],
                cells=cells,
                lsn_range=(first_lsn, last_lsn),
            )
            with self.recorder.record_call(
                "resolve", action="resolve", operation=operation_ids[0], blocked=operation_ids[1:]
            ):
                self.replica.resolve_conflict(conflict, choices if choices[1:] else choices[0])

    def resolve_refusals(self) -> None:
        """Resolves, retries, forces or discards each refused write."""
        self.resolve_job_conflicts()
        while refusals := self.record_refusals():
            entry, operation_id = refusals[0]
            action = self.random.choice(["discard", "retry", "force"])
            # Only a relative append preserves the invariants when its expectations are dropped.
            if action == "force" and "elements ||" not in " ".join(entry.statements):
                action = "retry"
            # A write in the state `unknown` may have been applied, so it is never sent again.
            if entry.state == "unknown" or operation_id in {None, *self.retried_operation_ids}:
                action = "discard"
            if action != "discard":
                self.retried_operation_ids.add(operation_id)
                blocked_ids = [
                    match[1]
                    for other in self.replica.list_outbox()
                    if other.error is not None and other.error.kind == "Blocked"
                    if (match := OPERATION_ID_PATTERN.search(" ".join(other.statements)))
                ]
                self.recorder.record_event(
                    "resubmit", action=action, operation=operation_id, blocked=blocked_ids
                )
            with self.recorder.record_call(
                "resolve", action=action, operation=operation_id
            ) as event:
                if action == "discard":
                    self.replica.discard_write(entry.transaction_id)
                elif action == "retry":
                    event["transaction_id"] = self.replica.retry_write(entry.transaction_id)
                else:
                    event["transaction_id"] = self.replica.force_write(entry.transaction_id)
            if "error" in event:
                return

    def record_write(
        self, write: Write, commit: Callable[[], lazypage.WriteResult], **options: Any
    ) -> lazypage.WriteResult | None:
        first_lsn = self.replica.get_status().lsn
        options |= {"first_lsn": first_lsn, "thread": threading.current_thread().name}
        self.recorder.record_event("write_invoke", **asdict(write), **options)
        result = None
        with self.recorder.record_call("write", operation=write.operation_id) as event:
            result = commit()
            event.update(
                status=result.status,
                transaction_id=result.transaction_id,
                rows=encode_rows(result.rows),
            )
            if result.status == "committed":
                event["lsn"] = result.lsn
            else:
                event["last_lsn"] = result.lsn
        if transaction_id := event.get("transaction_id") or event.get("error_transaction_id"):
            self.recent_writes.append((write.operation_id, transaction_id))
        return result

    def execute_write(
        self,
        write: Write,
        mode: Mode,
        based_on: str | None = None,
        transaction_id: str | None = None,
        is_retry_enabled: bool = False,
        is_queued: bool = False,
        is_background: bool = False,
    ) -> lazypage.WriteResult | None:
        options: Event = {"mode": mode, "transaction_id": transaction_id}
        options["background"] = is_background
        submit_options = options | ({} if is_queued else {"retry": is_retry_enabled})
        submit = functools.partial(self.submit_write, write, is_queued, based_on, submit_options)
        return self.record_write(write, submit, retry=is_retry_enabled, **options)

    def submit_write(
        self, write: Write, is_queued: bool, based_on: str | None, options: Event
    ) -> lazypage.WriteResult:
        statements = [
            lazypage.Statement(
                statement["sql"],
                build_parameters(statement, write.operation_id) or None,
                bind=statement["bind"] or None,
            )
            for statement in write.statements
        ]
        submit = self.replica.queue_script if is_queued else self.replica.execute
        return submit(statements, based_on=based_on, **options)

    def run_idempotent_write(self) -> None:
        write = self.generate_idempotent_write()
        if self.execute_write(write, "script"):
            sql = f"SELECT count(*) FROM flag WHERE id = {write.flag_id}"
            self.record_query(sql, False, own_flag_operation=write.operation_id)

    def run_background_write(self) -> None:
        """Queues a large background write, and follows it with writes that may overtake it."""
        document_id = self.random.randrange(DOCUMENT_COUNT)
        write = self.generate_document_write(document_id, self.random.choice([17_000, 90_000]))
        mode = self.random.choice(MODES[1:])
        self.execute_write(write, mode, is_queued=True, is_background=True)
        if self.random.random() < 0.5:
            self.execute_write(self.generate_append(), self.choose_mode())
        else:
            self.execute_write(self.generate_document_write(document_id, 300), self.choose_mode())

    def run_pinned_query_offline(self) -> None:
        self.replica.set_offline(True)
        self.record_query(PINNED_QUERY, True, is_pinned=True)
        self.replica.set_offline(False)

    def run_token_write(self, mode: Mode, may_sync: bool) -> None:
        """Reads, optionally syncs, and writes absolute values based on the read token."""
        read_tokens = []

        def run_query(sql: str) -> list[Row]:
            result = self.record_query(sql, False)
            if result is None:
                raise LookupError(f"query {sql!r} failed")
            read_tokens.append(result.read_token)
            return result.rows

        try:
            write = self.generate_read_modify_write(run_query)
        except LookupError:
            return
        if may_sync and self.random.random() < 0.5:
            self.sleep_randomly()
            self.run_sync()
        self.execute_write(write, mode, read_tokens[0], None, self.random.random() < 0.3)

    def run_interactive_write(self, mode: Mode) -> None:
        with self.recorder.record_call("interactive_transaction"):
            transaction = self.replica.begin_write(mode=mode)
            try:
                write = self.generate_read_modify_write(
                    lambda sql: transaction.execute(lazypage.Statement(sql))[1]
                )
                if mode == "strict":
                    rows = transaction.execute(lazypage.Statement(HEAD_QUERY))[1]
                    write.preconditions.append((HEAD_QUERY, encode_rows(rows)))
                for statement in write.statements:
                    transaction.execute(lazypage.Statement(statement["sql"]))
                self.record_write(write, transaction.commit, mode=mode, retry=False)
            finally:
                transaction.rollback()

    def run_dbapi_write(self, mode: Mode) -> None:
        """Reads, syncs and writes absolute values in one DB-API transaction."""
        connection = lazypage.Connection(self.replica, mode=mode)

        def commit_transaction() -> lazypage.WriteResult:
            result = connection.commit()
            assert result is not None, "commit() returned None after a write"
            return result

        with self.recorder.record_call("interactive_transaction"), contextlib.closing(connection):
            write = self.generate_read_modify_write(lambda sql: connection.execute(sql).fetchall())
            if self.random.random() < 0.5:
                self.run_sync()
            for statement in write.statements:
                connection.execute(statement["sql"])
            self.record_write(write, commit_transaction, mode=mode, retry=False)

    def record_outcome_lookup(self) -> None:
        """Calls `find_outcome` for a recent write of this process."""
        if self.recent_writes:
            operation_id, transaction_id = self.random.choice(self.recent_writes)
            with self.recorder.record_call("outcome", operation=operation_id) as event:
                if (lsn := self.replica.find_outcome(transaction_id)) is not None:
                    event["lsn"] = lsn

    def queue_and_discard_write(self, mode: Mode) -> None:
        write = self.generate_append()
        result = self.execute_write(write, mode)
        if result is not None and result.transaction_id is not None:
            self.sleep_randomly()
            self.recorder.record_event("cancel_invoke", operation=write.operation_id)
            with self.recorder.record_call("cancel", operation=write.operation_id):
                self.replica.discard_write(result.transaction_id)

    def run_bound_transfer(self, mode: Mode) -> None:
        write = self.create_write("bound_transfer")
        source, target = self.random.sample(range(ACCOUNT_COUNT), 2)
        guard = f"SELECT balance FROM account WHERE id = {source} AND balance >= 40"
        write.statements += [
            build_statement(guard, bind=["balance"]),
            build_statement(f"UPDATE account SET balance = :balance - 40 WHERE id = {source}"),
            build_statement(f"UPDATE account SET balance = balance + 40 WHERE id = {target}"),
        ]
        self.execute_write(write, mode)

    def run_repeated_write(self, mode: Mode) -> None:
        """Sends the same write twice with one application-supplied transaction id."""
        write = self.generate_append()
        transaction_id = str(uuid.UUID(int=self.random.getrandbits(128)))
        self.execute_write(write, mode, transaction_id=transaction_id)
        if self.random.random() < 0.5:
            self.run_sync()
        self.execute_write(write, mode, transaction_id=transaction_id)

    def queue_dependent_inserts(self, choose_mode: Callable[[], Mode]) -> None:
        """Queues a parent, then children that name its rowid in later writes."""
        parent = self.create_write("parent")
        rowid_source = self.random.choice(["returning", "query", "subquery"])
        sql = f"INSERT INTO parent VALUES (NULL, '{parent.operation_id}')"
        parent.statements.append(
            build_statement(f"{sql} RETURNING id" if rowid_source == "returning" else sql)
        )
        write_result = self.execute_write(parent, choose_mode())
        if write_result is None:
            return
        query = f"SELECT id FROM parent WHERE operation_id = '{parent.operation_id}'"
        rows = write_result.rows
        if rowid_source == "query":
            query_result = self.record_query(query, False)
            rows = query_result.rows if query_result else []
        if rowid_source != "subquery" and not rows:
            return
        for _ in range(self.random.randint(1, 3)):
            child = self.create_write(f"child_by_{rowid_source}")
            table = self.random.choice(["child", "note"])
            if rowid_source == "subquery":
                child.statements.append(build_statement(query, bind=["parent_id"]))
            parent_id = ":parent_id" if rowid_source == "subquery" else rows[0][0]
            sql = f"INSERT INTO {table} VALUES (NULL, {parent_id}, '{parent.operation_id}')"
            child.statements.append(build_statement(sql))
            self.execute_write(child, choose_mode())

    def run_offline_batch(self) -> None:
        if self.random.random() < 0.7:
            self.run_sync()
        batch_mode = self.random.choice([self.choose_mode(), self.choose_mode(), "checked", None])

        def choose_mode() -> Mode:
            return batch_mode or self.choose_mode()

        self.replica.set_offline(True)
        for _ in range(self.random.randint(1, 6)):
            choice = self.random.random()
            if choice < 0.15:
                self.queue_dependent_inserts(choose_mode)
            elif choice < 0.4:
                self.execute_write(self.generate_job_write(), "checked")
            elif choice < 0.65:
                self.execute_write(self.generate_blind_write(), choose_mode())
            elif choice < 0.83:
                self.run_token_write(choose_mode(), may_sync=False)
            elif choice < 0.9:
                self.queue_and_discard_write(choose_mode())
            else:
                self.record_query(TOTAL_QUERY, False)
        self.record_query(f"{LIST_QUERY_PREFIX}{self.last_list_key}", False)
        self.sleep_randomly()
        self.replica.set_offline(False)
        if self.random.random() < 0.7:
            self.run_sync()

    def run_reader_thread(self) -> None:
        while True:
            time.sleep(0.15)
            self.run_random_query()
            if self.random.random() < 0.03:
                with self.recorder.record_call("revalidation"):
                    self.replica.revalidate_cache()

    def run_subscription_thread(self) -> None:
        """Moves the replica while the other threads read and write."""
        subscription = self.replica.subscribe()
        while True:
            time.sleep(self.random.uniform(0, 0.4))
            self.record_subscription_wait(subscription)

    def record_subscription_wait(self, subscription: lazypage.Subscription) -> None:
        with self.recorder.record_call("sync", call="subscription") as event:
            if report := subscription.wait_for_snapshot(2):
                event.update(lsn=report.lsn, committed=report.committed)

    def run_watch_thread(self, replica: lazypage.Replica, sql: str, replica_id: str) -> None:
        """Records each report as a read."""
        fields = {"sql": sql, "replica": replica_id, "watch": f"{self.config.process_id}/{sql}"}
        start_time, watch = time.monotonic(), replica.watch(sql)
        while True:
            with self.recorder.record_call("read", confirmed_only=False, **fields) as event:
                # The thread of another watch may have computed the result before this call.
                if replica is not self.replica or self.has_driver:
                    event["start"] = start_time
                event.update(self.describe_result(sql, next(watch)))
            self.watched_rows[sql] = event.get("rows")

    def run_own_watch_thread(self) -> None:
        """Watches rows that the other threads write."""
        sql = self.random.choice([JOB_QUERY, TOTAL_QUERY, *[f"{LIST_QUERY_PREFIX}0"] * 2])
        self.run_watch_thread(self.replica, sql, self.config.replica_id)

    def run_append_thread(self) -> None:
        """Keeps a write in flight beside those of the main thread."""
        while True:
            time.sleep(self.random.uniform(0, 0.3))
            self.execute_write(self.generate_append(), self.choose_mode())

    def run_writer(self) -> None:
        # Precedes the first sync, to check the snapshot that the previous process left on disk.
        self.run_random_query()
        threading.Thread(target=self.run_reader_thread, daemon=True).start()
        targets = (self.run_subscription_thread, self.run_append_thread, self.run_own_watch_thread)
        for target in targets:
            if self.random.random() < 0.3:
                threading.Thread(target=target, daemon=True).start()
        is_pinned = has_synced = False
        with self.recorder.record_call("pin"):
            if self.random.random() < 0.7:
                # A pin with more than 4 KiB of SQL is run by the device instead of the server.
                padding = f" WHERE '{'x' * 5000}' <> ''" if self.random.random() < 0.25 else ""
                self.replica.pin_query("offline pages", PINNED_QUERY + padding)
                is_pinned = True
            else:
                self.replica.unpin_query("offline pages")
        while True:
            self.sleep_randomly()
            mode = self.choose_mode()
            choice = self.random.random()
            if self.replica.get_status().queued_write_count > 30 or choice < 0.15:
                has_synced |= self.run_sync()
                self.resolve_refusals()
            elif choice < 0.19:
                self.run_sync_and_query()
            elif choice < 0.37:
                is_retry_enabled = self.random.random() < 0.25
                self.execute_write(self.generate_blind_write(), mode, None, None, is_retry_enabled)
            elif choice < 0.4:
                self.execute_write(self.generate_blind_write(), mode, is_queued=True)
            elif choice < 0.48:
                self.execute_write(self.generate_job_write(), "checked", is_queued=True)
            elif choice < 0.53:
                self.run_dbapi_write(mode)
            elif choice < 0.6:
                self.run_token_write(mode, may_sync=True)
            elif choice < 0.65:
                self.run_interactive_write("strict" if mode == "strict" else "checked")
            elif choice < 0.69:
                self.run_bound_transfer(mode)
            elif choice < 0.74:
                self.run_repeated_write(mode)
            elif choice < 0.83:
                self.run_offline_batch()
            elif choice < 0.86:
                self.record_outcome_lookup()
            elif choice < 0.89:
                self.run_background_write()
            elif choice < 0.92:
                self.run_idempotent_write()
            elif choice < 0.93 and self.config.access == "write":
                self.execute_write(self.generate_migration(mode), mode, is_retry_enabled=True)
            elif choice < 0.96 and is_pinned and has_synced:
                self.run_pinned_query_offline()
            else:
                self.run_random_query(is_online=True)

    def run_subscriber(self) -> None:
        subscription = self.replica.subscribe()
        while True:
            self.record_subscription_wait(subscription)
            self.run_random_query(is_online=True)
            time.sleep(0.1)

    def run_waker(self) -> None:
        """Connects anew for each wake, so that its request is in the first flight."""
        for wake_index in itertools.count():
            self.replica.close()
            # A new replica gets the rows of its first sync before their pages.
            replica_id = f"{self.config.replica_id}-{wake_index // 4}"
            directory = f"{self.config.replica_directory}-wake"
            if wake_index % 4 == 0:
                shutil.rmtree(directory, ignore_errors=True)
            self.recorder.common_fields["replica"] = replica_id
            self.open_replica(directory)
            if wake_index % 4 in (1, 2):
                self.execute_write(self.generate_append(), self.choose_mode(), is_queued=True)
            self.run_sync_and_query()
            self.run_random_query(is_online=True)
            if wake_index % 4 < 3:
                self.run_token_write(self.choose_mode(), may_sync=False)
            while self.replica.get_status().queued_write_count:
                self.run_sync()
                time.sleep(0.05)
            self.record_refusals()
            self.sleep_randomly()

    def run_lease_reader(self) -> None:
        """Reads a snapshot for longer than the retention, so that only its lease retains it."""
        while True:
            self.run_sync()
            deadline = time.monotonic() + self.random.uniform(5, 40)
            while time.monotonic() < deadline:
                time.sleep(0.3)
                self.record_query(self.generate_query(), True)

    def run_probe(self) -> None:
        """Commits continuously and touches a file after each commit, to measure availability."""
        for iteration in itertools.count():
            if self.execute_write(self.generate_append(), "script"):
                Path(self.config.output_directory, f"{self.config.volume}.progress").touch()
            if iteration % 5 == 0:
                self.run_sync()
            time.sleep(self.config.delay_seconds)

    def run_exporter(self) -> None:
        """Exports snapshots without a lease, on both sides of the retention limit."""
        path = Path(self.config.output_directory, f"{self.config.process_id}.db")
        while True:
            time.sleep(0.5)
            self.run_sync()
            head_lsn = self.replica.get_status().lsn or 1
            snapshot = max(1, head_lsn - self.random.randrange(self.random.choice([10, 100, 400])))
            with self.recorder.record_call("export", snapshot=snapshot) as event:
                self.client.export_file(self.config.volume, path, snapshot=snapshot)
                event.update(inspect_export(path))

    def drain_outbox(self) -> None:
        def sync_outbox() -> bool:
            self.run_sync()
            return self.replica.get_status().queued_write_count == 0

        if not wait_until(sync_outbox, RECOVERY_TIMEOUT_SECONDS):
            self.recorder.record_event("failure", kind="StuckOutbox", message="writes stay queued")
        self.record_refusals()
        self.record_query(SCAN_QUERY, False)
        self.replica.close()
