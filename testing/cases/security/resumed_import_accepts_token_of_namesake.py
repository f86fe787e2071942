"""Input: an import is killed. Another volume then takes its name, gets a token, commits a remote write,
is exported over the import's file and is deleted. The import is repeated, and resumes.
Expected: the token of the deleted volume gets PermissionDenied, and a repetition of the remote write is
not applied again. In the control, the import does not resume.
"""

import contextlib
import os
import sqlite3
import subprocess
import uuid
from pathlib import Path

from support import (
    EXECUTABLE,
    Cluster,
    build_series,
    check_result,
    create_token,
    describe_exit,
    exit_with_status,
    get_json,
    run_lazypage,
    wait_until,
)

RESUME_DIRECTORY = Path(os.environ["XDG_CACHE_HOME"]) / "lazypage/imports"


def list_resume_files() -> list[Path]:
    return [path for path in RESUME_DIRECTORY.glob("*") if path.stat().st_size]


def interrupt_import(path: Path, volume: str) -> None:
    with contextlib.closing(sqlite3.connect(path)) as connection:
        connection.executescript(
            f"CREATE TABLE photo AS {build_series(2000)} SELECT randomblob(50000) FROM series"
        )
    with subprocess.Popen([EXECUTABLE, "import", path, volume]) as process:
        assert wait_until(list_resume_files)
        process.kill()
    assert run_lazypage("volume", "info", volume).returncode


cluster = Cluster("--shards", "1")
for volume, resumes in (("control", False), ("resumed", True)):
    interrupt_import(path := cluster.create_path(), volume)
    get_json("volume", "create", volume)
    token = create_token(volume, "write")
    get_json("sql", volume, "--remote", "CREATE TABLE payment(amount)")
    write = ("sql", volume, "--remote", "INSERT INTO payment VALUES (1)")
    write += ("--transaction-id", str(uuid.uuid4()))
    get_json(*write)
    get_json("export", volume, path)
    get_json("volume", "delete", volume)
    if not resumes:
        for resume_path in list_resume_files():
            resume_path.unlink()
    get_json("import", path, volume)

    query = ("sql", volume, "--remote", "SELECT count(*) FROM payment")
    result = run_lazypage(*query, environment={"LAZYPAGE_TOKEN": token})
    is_refused = "PermissionDenied" in result.stderr
    repetition = run_lazypage(*write)
    rows = get_json(*query)["rows"]
    assert resumes or (is_refused and rows == [[1]]), (result, repetition, rows)
    check_result(f"{volume}: the earlier token is refused", is_refused, describe_exit(result))
    check_result(f"{volume}: one row exists", rows == [[1]], (rows, describe_exit(repetition)))
exit_with_status()
