"""Input: a cluster of each of the releases 0.1.0 to 0.4.0 has layers, a named snapshot, a lease, a
revoked device and a minimum user version. All its processes and three writing devices are killed
under load. The servers are upgraded, an old device tries to sync, and the devices are upgraded.
The cluster then collects garbage, loses its nodes' disks and is rebuilt. Then the backups that the
earlier release has made are opened: an export, a copy of the stores, and since 0.4.0 a backup target.
Expected: every acknowledged or queued write commits once, and all other state is kept (B1, B2, F2,
F3, F4, O13).
"""

import contextlib
import json
import os
import shutil
import sqlite3
import subprocess
import sys
from pathlib import Path
from typing import Any

import lazypage
from support import capture_error, check_result, exit_with_status, get_json, wait_until
from support.deployment import Deployment, get_release_directory

SLEEPER_PROGRAM = """
import sys
import lazypage

client = lazypage.Client()
client.create_volume("jobs")
with client.open_replica("jobs", sys.argv[1]) as replica:
    replica.sync()
    replica.execute('''PRAGMA user_version = 3;
        CREATE TABLE event(id INTEGER PRIMARY KEY, name, body);
        CREATE TABLE job(id INTEGER PRIMARY KEY, status); INSERT INTO job VALUES (1, 'open')''')
    replica.sync()
    print(replica.query("SELECT * FROM job").read_token)
    print(replica.query("SELECT count(*) FROM event").read_token)
    replica.set_offline(True)
    for mode in ("checked", "script"):
        for size in (10, 5000, 900_000):
            parameters = (f"{mode}-{size}", bytes(size))
            replica.execute("INSERT INTO event(name, body) VALUES (?, ?)", parameters, mode=mode)
"""
WRITER_PROGRAM = """
import itertools
import os
import sys
import lazypage

replica = lazypage.Client().open_replica("jobs", sys.argv[1])
replica.sync()
for index in itertools.count():
    name = f"{os.path.basename(sys.argv[1])}-{index}"
    sql = "INSERT INTO event(name, body) VALUES (?, randomblob(2000))"
    result = replica.execute(sql, (name,), mode="script")
    os.write(1, f"{name} {result.transaction_id} {result.lsn}\\n".encode())
"""
TUNING = """[tuning]
    retention = "2s"
    flush_interval = "1s"
    checkpoint_interval = "2s"
    memory_cache_bytes = 50_000_000"""
QUEUED_NAMES = {f"{mode}-{size}" for mode in ("checked", "script") for size in (10, 5000, 900_000)}
NAMES_SQL = "SELECT name FROM event ORDER BY name"
# These have no `backup` command, and their devices cannot sync with later servers.
LEGACY_RELEASES = ("0.1.0", "0.2.0", "0.3.0")


def dump_database(path: Path) -> list[str]:
    with contextlib.closing(sqlite3.connect(path)) as connection:
        assert connection.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
        return list(connection.iterdump())


def check_recovered_volume(
    label: str, deployment: Deployment, named_lsn: int, old_export: Path, expected_names: set[str]
) -> None:
    """Compares snapshot `named_lsn` with `old_export`, and requires `expected_names` in the head."""
    path = deployment.create_path()
    get_json("export", "jobs", path, f"--snapshot={named_lsn}")
    is_equal = path.read_bytes() == old_export.read_bytes()
    check_result(f"{label} has the named snapshot", is_equal, named_lsn)
    rows = deployment.run_sql("jobs", "PRAGMA integrity_check")
    check_result(f"{label} has valid pages", rows == [["ok"]], rows)
    missing_names = expected_names - {name for (name,) in deployment.run_sql("jobs", NAMES_SQL)}
    check_result(f"{label} has the acknowledged rows", not missing_names, missing_names)


def check_upgrade(release: str) -> None:
    release_directory = get_release_directory().with_name(f"release-{release}")
    old_executable = release_directory / "lazypage"
    environment = {"PYTHONPATH": str(release_directory / "packages")}
    deployment = Deployment(shard_count=4, tables=TUNING, executable=old_executable)
    assert deployment.start_machines("--bootstrap")
    sleeper_directory, log_path = deployment.create_path(), deployment.create_path()
    writer_directories = [deployment.directory / f"writer{index}" for index in range(3)]

    def run_old_command(*arguments: str) -> Any:
        return json.loads(subprocess.check_output([old_executable, *arguments, "--json"]))

    def start_program(source: str, directory: Path, output: Any) -> subprocess.Popen[str]:
        command = [sys.executable, "-c", source, str(directory)]
        return subprocess.Popen(command, env=os.environ | environment, stdout=output, text=True)

    sleeper = start_program(SLEEPER_PROGRAM, sleeper_directory, subprocess.PIPE)
    unchanged_token, changed_token = sleeper.communicate()[0].split()
    run_old_command("device", "revoke", "stolen")
    run_old_command("volume", "require-user-version", "jobs", "3")
    with log_path.open("a") as log_file:
        writers = [start_program(WRITER_PROGRAM, path, log_file) for path in writer_directories]
    try:
        assert wait_until(lambda: log_path.read_text().count("\n") >= 300, 30)
        named_lsn = run_old_command("snapshot", "create", "jobs", "named")["lsn"]
        old_export = deployment.create_path()
        run_old_command("export", "jobs", str(old_export), f"--snapshot={named_lsn}")
        saved_names = {line.split()[0] for line in log_path.read_text().splitlines()}
        run_old_command("gc", "jobs")
        backup_url = f"file://{deployment.create_path()}"
        if release not in LEGACY_RELEASES:
            run_old_command("backup", "run", "--once", f"--target={backup_url}")
        target_count = log_path.read_text().count("\n") + 300
        assert wait_until(lambda: log_path.read_text().count("\n") >= target_count, 30)
        deployment.kill_machines()
    finally:
        for writer in writers:
            writer.kill()
            writer.wait()
    store_directories = list((deployment.directory / "data").glob("store*"))
    copy_directory = deployment.create_path()
    for directory in store_directories:
        shutil.copytree(directory, copy_directory / directory.name)
    deployment.upgrade_servers()

    command = [old_executable, "sync", "jobs", "--json", f"--replica={sleeper_directory}"]
    # Later devices keep syncing, as `rolling_upgrade_and_rollback_under_load` checks.
    if release in LEGACY_RELEASES:
        output = subprocess.run([*command, "--timeout=5s"], capture_output=True, text=True).stdout
        check_result(f"{release}: an old device is refused", "UnsupportedVersion" in output, output)
    get_json("gc", "jobs")
    client, new_export = lazypage.Client(), deployment.create_path()
    _, error = capture_error(client.export_file, "jobs", new_export, snapshot=1)
    check_result(f"{release}: the leased snapshot is readable", error is None, error)
    for directory in [*writer_directories, sleeper_directory]:
        with client.open_replica("jobs", directory) as replica:
            assert not replica.sync().conflicts and not replica.list_outbox()
            rows = replica.query("PRAGMA integrity_check").rows
            check_result(f"{release}: an old replica has valid pages", rows == [("ok",)], rows)
    records = [line.split() for line in log_path.read_text().splitlines()]
    with client.open_replica("jobs", sleeper_directory) as replica:
        names = [name for (name,) in replica.query(NAMES_SQL).rows]
        missing_names = (QUEUED_NAMES | {record[0] for record in records}) - set(names)
        is_complete = not missing_names and len(names) == len(set(names))
        check_result(f"{release}: each write commits once", is_complete, missing_names)
        wrong_records = [it for it in records[::7] if replica.find_outcome(it[1]) != int(it[2])]
        check_result(f"{release}: the outcomes are kept", not wrong_records, wrong_records)
        for token, expected_kind in ((changed_token, "Conflict"), (unchanged_token, None)):
            sql = "UPDATE job SET status = 'done'"
            _, error = capture_error(replica.execute, sql, based_on=token, mode="checked")
            is_expected = (error and error.kind) == expected_kind
            check_result(f"{release}: a read token gives {expected_kind}", is_expected, error)

    get_json("gc", "jobs")
    deployment.kill_machines()
    deployment.move_node_directories()
    assert deployment.start_machines("--bootstrap")
    get_json("cluster", "rebuild", "--old-cluster-is-stopped")
    rows = deployment.run_sql("jobs", NAMES_SQL)
    check_result(f"{release}: a rebuild keeps the rows", rows == [[it] for it in names], len(rows))
    get_json("export", "jobs", new_export, f"--snapshot={named_lsn}")
    is_equal = new_export.read_bytes() == old_export.read_bytes()
    check_result(f"{release}: the named snapshot keeps its bytes", is_equal, named_lsn)
    settings = (
        [entry["device"] for entry in get_json("device", "list-revoked")["devices"]],
        get_json("volume", "info", "jobs")["minimum_user_version"],
    )
    check_result(f"{release}: the settings are kept", settings == (["stolen"], 3), settings)

    get_json("import", old_export, "imported")
    get_json("export", "imported", new_export)
    is_equal = dump_database(new_export) == dump_database(old_export)
    check_result(f"{release}: an export is imported whole", is_equal, named_lsn)

    deployment.kill_machines()
    deployment.move_node_directories()
    for directory in store_directories:
        shutil.rmtree(directory)
        (copy_directory / directory.name).rename(directory)
    assert deployment.start_machines("--bootstrap")
    flags = ["--revoked-device=stolen"] if release == "0.1.0" else []
    get_json("cluster", "rebuild", "--old-cluster-is-stopped", *flags)
    expected_state = (named_lsn, old_export, saved_names)
    check_recovered_volume(f"{release}: a copy of the stores", deployment, *expected_state)
    deployment.kill_machines()

    if release not in LEGACY_RELEASES:
        deployment = Deployment(shard_count=4, tables=TUNING)
        assert deployment.start_machines("--bootstrap")
        flags = [f"--source={backup_url}", "--old-cluster-is-stopped", "--verify"]
        get_json("backup", "restore", *flags)
        check_recovered_volume(f"{release}: the backup", deployment, *expected_state)
        deployment.kill_machines()


check_upgrade("0.1.0")
check_upgrade("0.2.0")
check_upgrade("0.3.0")
check_upgrade("0.4.0")
exit_with_status()
