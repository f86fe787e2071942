"""Several lines are pasted into the interactive shell, and the first is a dot command or a `#` comment.

Expected: each line runs, as if it were typed (compare K221 and K77).
Fault: the other lines are dropped without a message. With BEGIN among them, a later DELETE commits and ROLLBACK fails.
"""

import os
import pty
import select
import subprocess

from support import EXECUTABLE, Cluster, check_result, exit_with_status
from support.connectors import JOBS_SQL

PASTE_MODE_SEQUENCE = b"\x1b[?2004h"


def wait_for_prompt(terminal: int) -> bytes:
    output = b""
    while PASTE_MODE_SEQUENCE not in output:
        assert select.select([terminal], [], [], 20)[0], output
        output += os.read(terminal, 65536)
    return output


cluster = Cluster()
for name, paste in [
    ("control: SQL comment", "-- trial\nBEGIN;"),
    ("control: a failure skips the COMMIT", "BEGIN;\nSELECT missing_column;\nCOMMIT;"),
    ("# comment", "# trial\nBEGIN;"),
    ("dot command", ".schema job\nBEGIN;"),
    ("dot command after SQL", "SELECT 1;\n.schema job\nBEGIN;"),
]:
    volume = cluster.create_volume(JOBS_SQL)
    terminal, device = pty.openpty()
    command = [EXECUTABLE, "sql", volume, "--replica", cluster.create_path()]
    process = subprocess.Popen(
        command, stdin=device, stdout=device, stderr=device, env={**os.environ, "TERM": "xterm"}
    )
    output = b""
    for text in [f"\x1b[200~{paste}\x1b[201~", "DELETE FROM job;", "ROLLBACK;", ".quit"]:
        output += wait_for_prompt(terminal)
        os.write(terminal, f"{text}\r".encode())
    process.wait(20)
    rows = cluster.read_committed_rows(volume, "SELECT id FROM job")
    check_result(name, len(rows) == 2, f"committed {rows}")
    is_reported = b"Skipped the rest" in output
    check_result(f"{name}: skipped lines are reported", is_reported == ("missing" in paste), output)
exit_with_status()
