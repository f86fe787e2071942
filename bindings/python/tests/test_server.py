"""A server with many volumes and several processes. Each process runs a function of this module."""

import json
import multiprocessing
import os
import resource
import signal
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Any

import pytest
import sqlalchemy

import lazypage

SCHEMA = "CREATE TABLE counter (id INTEGER PRIMARY KEY, count); INSERT INTO counter VALUES (1, 0)"
READ_COUNT = "SELECT count FROM counter"
INCREMENT = "UPDATE counter SET count = count + 1"
SPAWN = multiprocessing.get_context("spawn")

ReadRows = Callable[[str, str], list[tuple[object, ...]]]


@pytest.fixture
def volume(create_volume: Callable[[str], str]) -> str:
    return create_volume(SCHEMA)


def run_in_process(function: Callable[..., Any], *arguments: Any) -> Any:
    with ProcessPoolExecutor(1, SPAWN) as executor:
        return executor.submit(function, *arguments).result(300)


def use_volumes_under_a_descriptor_limit(volumes: list[str]) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (100, 100))
    connections = [lazypage.connect(volume, f"replicas/{volume}") for volume in volumes]
    stale_reader, writer, offline_writer, *others = connections
    assert stale_reader.execute(READ_COUNT).fetchall() == [(0,)]
    writer.create_function("get_step", 0, lambda: 5)
    writer.execute("UPDATE counter SET count = get_step()")
    offline_writer.execute(READ_COUNT)
    offline_writer.replica.set_offline(True)
    offline_writer.execute(INCREMENT)
    offline_writer.commit()
    for connection in others:
        with connection:
            connection.execute(INCREMENT)

    # The transaction has kept its replica open and locked, and the idle one has closed.
    client = lazypage.Client()
    with pytest.raises(lazypage.Error, match="already open"):
        client.open_replica(volumes[1], f"replicas/{volumes[1]}")
    with client.open_replica(volumes[0], f"replicas/{volumes[0]}") as replica:
        replica.execute(INCREMENT)
    writer.commit()
    with pytest.raises(lazypage.ConflictError):
        stale_reader.execute("UPDATE counter SET count = 100")
    status = offline_writer.replica.get_status()
    assert (status.is_offline, status.queued_write_count) == (True, 1)
    for connection in others:
        assert connection.execute(READ_COUNT).fetchall() == [(1,)]
    assert writer.execute("SELECT count + get_step() FROM counter").fetchall() == [(10,)]


def test_idle_replicas_close_and_keep_their_connections(
    create_volume: Callable[[str], str],
) -> None:
    run_in_process(use_volumes_under_a_descriptor_limit, [create_volume(SCHEMA) for _ in range(20)])


def serve_requests(volume: str, barrier: Any) -> None:
    engine = sqlalchemy.create_engine(f"sqlite+lazypage:///{volume}?replica=web&mode=script")
    for _ in range(10):
        with engine.begin() as connection:
            barrier.wait(120)
            connection.execute(sqlalchemy.text(INCREMENT))


# The parent has network threads, as a server that loads its application before it forks.
@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
@pytest.mark.parametrize("start_method", ["spawn", "fork"])
def test_worker_processes_share_a_directory(
    volume: str, read_committed_rows: ReadRows, start_method: str
) -> None:
    context: Any = multiprocessing.get_context(start_method)
    barrier = context.Barrier(4)
    workers = [context.Process(target=serve_requests, args=(volume, barrier)) for _ in range(4)]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join()
    assert [worker.exitcode for worker in workers] == [0] * 4
    assert read_committed_rows(volume, READ_COUNT) == [(40,)]
    assert len(list(Path("web").glob("process-*"))) == 3


def queue_write_and_die(volume: str, location: dict[str, Any]) -> None:
    connection = lazypage.connect(volume, **location)
    connection.replica.queue_script(INCREMENT, mode="script")
    os.kill(os.getpid(), signal.SIGKILL)


def run_dying_worker(volume: str, location: dict[str, Any]) -> None:
    worker = SPAWN.Process(target=queue_write_and_die, args=(volume, location))
    worker.start()
    worker.join()
    assert worker.exitcode == -signal.SIGKILL


def wait_for_marker_count(expected_count: int) -> None:
    deadline = time.monotonic() + 120
    while len(list(Path("web").rglob("lazypage-upload"))) > expected_count:
        assert time.monotonic() < deadline
        time.sleep(0.1)


@pytest.mark.parametrize("has_root", [False, True])
def test_the_outbox_of_a_dead_worker_is_uploaded(
    create_volume: Callable[[str], str], read_committed_rows: ReadRows, has_root: bool
) -> None:
    location: dict[str, Any] = (
        {"replica_root": "web"} if has_root else {"directory": "web", "shared": True}
    )
    volume = create_volume(SCHEMA)
    # Under a root, the survivor need not have opened the volume.
    with closing(lazypage.connect(create_volume(SCHEMA) if has_root else volume, **location)):
        run_dying_worker(volume, location)
        wait_for_marker_count(1)
    assert read_committed_rows(volume, READ_COUNT) == [(1,)]


def test_max_staleness_skips_only_the_syncs_of_recent_reads(volume: str) -> None:
    office = lazypage.Client().open_replica(volume, "office")

    def read_count(max_staleness: float | None) -> object:
        options: dict[str, Any] = {"auto_sync": True, "max_staleness": max_staleness}
        with closing(lazypage.connect(volume, "web", **options)) as connection:
            return connection.execute(READ_COUNT).fetchall()[0][0]

    assert read_count(3600) == 0
    office.execute(INCREMENT)
    assert read_count(3600) == 0
    time.sleep(0.02)
    assert read_count(0.01) == 1
    office.execute(INCREMENT)
    assert read_count(None) == 2

    office.execute(INCREMENT)
    connection = lazypage.connect(volume, "web", auto_sync=True, max_staleness=3600)
    assert connection.execute(READ_COUNT).fetchall() == [(2,)]
    with pytest.raises(lazypage.ConflictError):
        connection.execute("UPDATE counter SET count = 2 + 1")
    connection.rollback()
    office.execute(INCREMENT)
    assert connection.execute(f"{INCREMENT} RETURNING count").fetchall() == [(5,)]
    connection.commit()


def test_a_shared_replica_is_deleted_with_its_marker(volume: str) -> None:
    lazypage.connect(volume, "web", shared=True).replica.delete()
    assert not Path("web").exists()


def create_token(volume: str, device: str) -> str:
    flags = ["--volume", volume, "--access", "submit", "--device", device]
    return subprocess.check_output(["lazypage", "token", "create", *flags], text=True).strip()


def test_only_its_own_device_uploads_a_write_under_a_root(
    volume: str, read_committed_rows: ReadRows
) -> None:
    def read_count(token: str | None) -> object:
        with closing(lazypage.connect(volume, replica_root="web", token=token)) as connection:
            return connection.execute(READ_COUNT).fetchall()[0][0]

    location = {"replica_root": "web", "token": create_token(volume, "ana")}
    run_dying_worker(volume, location)
    assert read_count(None) == 0
    # A sweep has passed once it has uploaded a later write of this process's own device.
    run_dying_worker(volume, {"replica_root": "web"})
    wait_for_marker_count(2)
    assert read_committed_rows(volume, READ_COUNT) == [(1,)]
    read_count(create_token(volume, "ana"))
    wait_for_marker_count(1)
    assert read_committed_rows(volume, READ_COUNT) == [(2,)]


def test_new_tokens_and_missing_volumes_leave_no_directories(volume: str) -> None:
    for device in ("ana", "ben", "ana", "cem"):
        lazypage.connect(volume, replica_root="web", token=create_token(volume, device)).close()
    with pytest.raises(lazypage.Error, match="no volume is named"):
        lazypage.connect("missing", replica_root="web")
    assert len(list(Path("web").rglob("lazypage-replica"))) == len(os.listdir("web")) == 1


def test_a_refused_write_stays_with_its_device_under_a_root(volume: str) -> None:
    def list_states(device: str) -> list[str]:
        token = create_token(volume, device)
        with closing(lazypage.connect(volume, replica_root="web", token=token)) as connection:
            return [write.state for write in connection.replica.list_outbox()]

    token = create_token(volume, "ana")
    with closing(lazypage.connect(volume, replica_root="web", token=token)) as connection:
        connection.execute(READ_COUNT)
        connection.replica.queue_script("UPDATE counter SET count = 7", mode="checked")
    lazypage.Client().execute_remote(volume, INCREMENT)
    assert list_states("ana") == ["refused"]
    assert list_states("ben") == []
    assert list_states("ana") == ["refused"]


@pytest.mark.parametrize(
    "location", [{"replica_root": "web"}, {"directory": "web", "max_staleness": 60}]
)
def test_a_new_token_in_the_config_replaces_a_retained_replica(
    volume: str, location: dict[str, Any]
) -> None:
    for device in ("ana", "ben"):
        flags = ["--volume", volume, "--access", "submit", "--device", device]
        subprocess.check_call(["lazypage", "token", "create", *flags, "--write-config", "new.toml"])
        os.replace("new.toml", "web.toml")
        with closing(lazypage.connect(volume, config="web.toml", **location)) as connection:
            connection.execute(INCREMENT)
            connection.commit()
    log = json.loads(subprocess.check_output(["lazypage", "--json", "volume", "log", volume]))
    assert {"ana", "ben"} <= {commit["device"] for commit in log["commits"]}


def test_offline_writes_in_a_shared_directory_keep_their_owner(
    volume: str, read_committed_rows: ReadRows
) -> None:
    def connect_device(device: str, is_offline: bool = False) -> closing[lazypage.Connection]:
        token = create_token(volume, device)
        return closing(
            lazypage.connect(volume, "web", shared=True, token=token, offline=is_offline)
        )

    with connect_device("ben") as connection:
        connection.execute(READ_COUNT)
    with connect_device("ana", is_offline=True) as connection:
        connection.replica.queue_script(INCREMENT, mode="script")
    with pytest.raises(lazypage.PermissionDeniedError, match='writes of device "ana"'):
        connect_device("ben", is_offline=True)
    with connect_device("ben") as connection:
        assert connection.execute(READ_COUNT).fetchall() == [(0,)]
    with connect_device("ana"):
        assert read_committed_rows(volume, READ_COUNT) == [(1,)]


def test_an_automatic_sync_logs_a_refusal_once(
    volume: str, caplog: pytest.LogCaptureFixture
) -> None:
    with closing(lazypage.connect(volume, "web")) as connection:
        connection.execute(READ_COUNT)
        write = connection.replica.queue_script("UPDATE counter SET count = 7")
    lazypage.Client().execute_remote(volume, INCREMENT)
    for _ in range(2):
        with closing(lazypage.connect(volume, "web", auto_sync=True)) as connection:
            assert connection.execute(READ_COUNT).fetchall() == [(1,)]
    [record] = [record for record in caplog.records if volume in record.getMessage()]
    assert (record.name, record.levelname) == ("lazypage", "WARNING")
    assert str(write.transaction_id) in record.getMessage()
