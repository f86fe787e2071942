"""Django's migrations, fixtures and test runner, on the project in django_project."""

import os
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest


def run_django(*arguments: str, **variables: str) -> str:
    environment = {**os.environ, "PYTHONPATH": str(Path(__file__).parent), **variables}
    command = [sys.executable, "-m", "django", *arguments, "--settings", "django_project.settings"]
    result = subprocess.run(command, env=environment, capture_output=True, text=True, input="")
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout + result.stderr


@pytest.mark.parametrize("mode", ["strict", "checked"])
def test_migrations_and_fixtures_reach_the_volume(
    create_volume: Callable[[str], str],
    read_committed_rows: Callable[[str, str], list[Any]],
    mode: str,
) -> None:
    variables = {"TEST_VOLUME": create_volume(""), "TEST_MODE": mode}
    run_django("migrate", **variables)
    run_django("dumpdata", "django_project", "--output", "rows.json", **variables)
    run_django("flush", "--no-input", **variables)
    assert "Installed 2 object(s)" in run_django("loaddata", "rows.json", **variables)
    sql = "SELECT title, is_done FROM django_project_job AS job, django_project_note"
    rows = read_committed_rows(variables["TEST_VOLUME"], f"{sql} WHERE job_id = job.id")
    assert rows == [("first", 0)]


@pytest.mark.parametrize("mode", ["strict", "checked"])
def test_the_test_runner_uses_a_volume_of_its_own(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, mode: str
) -> None:
    monkeypatch.chdir(tmp_path)
    assert "Ran 8 tests" in run_django("test", "django_project", TEST_MODE=mode)
    assert list(tmp_path.iterdir()) == []
