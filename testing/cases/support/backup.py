"""Runs `lazypage backup` for the cluster in $LAZYPAGE_CONFIG."""

import json
import subprocess
from pathlib import Path

from support import run_lazypage


def run_backup(directory: Path, *flags: str) -> subprocess.CompletedProcess[str]:
    return run_lazypage("backup", "run", "--once", "--target", directory.as_uri(), *flags)


def run_restore(directory: Path) -> subprocess.CompletedProcess[str]:
    flags = ("--source", directory.as_uri(), "--old-cluster-is-stopped")
    return run_lazypage("backup", "restore", *flags)


def count_backed_up_volumes(directory: Path, *flags: str) -> int | None:
    """Runs a backup. Returns its number of volumes, or None if it fails and adds no restore point."""
    backup = run_backup(directory, *flags)
    status = run_lazypage("backup", "status", "--verify", "--json", "--target", directory.as_uri())
    if backup.returncode and status.returncode:
        return None
    return json.loads(status.stdout)["volume_count"]
