"""Input: on a terminal, the two UPDATEs of a transfer reach the shell together, between BEGIN and
COMMIT. That happens to lines that are typed or pasted while a statement waits for the network.
Expected: (W4, docs/reference/cli.md) each line runs, so the COMMIT stores the whole transfer.
bb9feb3: the line editor discards the input that follows the first line, without an error. Half of
the transfer commits.
"""

import os
import pty
import select
import subprocess

from support import EXECUTABLE, Cluster, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE part(id INTEGER PRIMARY KEY, stock INT);
    INSERT INTO part VALUES (1, 10), (2, 10);"""
WITHDRAWAL = "UPDATE part SET stock = stock - 3 WHERE id = 1;\n"
DEPOSIT = "UPDATE part SET stock = stock + 3 WHERE id = 2;\n"


def wait_for_prompt(descriptor: int) -> None:
    """Reads the terminal `descriptor` until a prompt has appeared and the output has paused."""
    output = b""
    while select.select([descriptor], [], [], 0.5 if b"> " in output else 30)[0]:
        output += os.read(descriptor, 65536)


cluster = Cluster()
for name, inputs in (
    ("control: one line for each prompt", [WITHDRAWAL, DEPOSIT]),
    ("two lines at once", [WITHDRAWAL + DEPOSIT]),
):
    volume = cluster.create_volume(SETUP_SQL)
    controller, terminal = pty.openpty()
    process = subprocess.Popen(
        [EXECUTABLE, "sql", volume, "--replica", cluster.create_path()],
        stdin=terminal,
        stdout=terminal,
        stderr=terminal,
        env={**os.environ, "TERM": "xterm"},
    )
    for text in ("BEGIN;\n", *inputs, "COMMIT;\n", ".quit\n"):
        wait_for_prompt(controller)
        os.write(controller, text.encode())
    process.wait(30)
    rows = cluster.read_committed_rows(volume, "SELECT stock FROM part ORDER BY id")
    check_result(name, rows == [(7,), (13,)], rows)
exit_with_status()
