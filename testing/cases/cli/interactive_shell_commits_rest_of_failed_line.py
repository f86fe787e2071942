"""Input: on a terminal, one line holds a whole transfer: BEGIN, a credit, a debit that violates a
CHECK constraint, and COMMIT.
Expected: nothing commits, as with the same line in `sqlite3`, in a pipe or as an argument (K77).
The user cannot react to the error before the line's COMMIT.
Fault: the credit commits alone. run_statements in cli/src/commands/shell.rs continues after an
error, whereas `sqlite3` skips the rest of the line.
"""

import contextlib
import os
import pty
import subprocess

from support import EXECUTABLE, Cluster, check_result, exit_with_status

SETUP_SQL = """CREATE TABLE account(id INTEGER PRIMARY KEY, balance CHECK (balance >= 0));
    INSERT INTO account VALUES (1, 5), (2, 5)"""
TRANSFER_SQL = (
    "BEGIN; UPDATE account SET balance = balance + {0} WHERE id = 1; "
    "UPDATE account SET balance = balance - {0} WHERE id = 2; COMMIT;"
)
cluster = Cluster()


def check_transfer(label: str, amount: int, expected: list[tuple[int]]) -> None:
    volume = cluster.create_volume(SETUP_SQL)
    controller, terminal = pty.openpty()
    command = [EXECUTABLE, "sql", volume, "--replica", cluster.create_path()]
    environment = {**os.environ, "TERM": "xterm"}
    process = subprocess.Popen(command, stdin=terminal, stdout=terminal, env=environment)
    os.close(terminal)
    output = b""
    while b"> " not in output:
        output += os.read(controller, 4096)
    os.write(controller, f"{TRANSFER_SQL.format(amount)}\r.quit\r".encode())
    with contextlib.suppress(OSError):  # EIO follows the exit of the shell.
        while os.read(controller, 4096):
            pass
    process.wait()
    rows = cluster.read_committed_rows(volume, "SELECT balance FROM account ORDER BY id")
    check_result(label, rows == expected, rows)


check_transfer("control: a valid transfer commits", 3, [(8,), (2,)])
check_transfer("a failed transfer commits nothing", 9, [(5,), (5,)])
exit_with_status()
