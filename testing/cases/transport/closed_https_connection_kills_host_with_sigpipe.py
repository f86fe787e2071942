"""Input: the sqlite3 shell loads the extension, uses `protocol = "https"`, and commits a 3 MB value. A TCP
proxy closes each of the first connections after 300 kB of the upload, or (control) closes none.
Like most C programs, the shell leaves SIGPIPE at its default action.
Expected: the upload resumes, or COMMIT fails (B5, P5.1, C13).
bb9feb3: the transport calls writev on the closed socket, and SIGPIPE kills the host process.
Requires the sqlite3 shell.
"""

import contextlib
import os
import re
import socket
import subprocess
import threading

from support import EXTENSION, Cluster, check_result, exit_with_status, reserve_ports

RUN_COUNT, MAX_CLOSED_CONNECTION_COUNT, MAX_FORWARDED_BYTES = 10, 3, 300_000
cluster = Cluster()
listener = socket.create_server(("127.0.0.1", reserve_ports()))
remaining_close_count = 0


def copy_stream(source, destination, is_upload):
    global remaining_close_count
    byte_count = 0
    with contextlib.suppress(OSError):
        while data := source.recv(16384):
            destination.sendall(data)
            byte_count += len(data)
            if is_upload and byte_count > MAX_FORWARDED_BYTES and remaining_close_count > 0:
                remaining_close_count -= 1
                break
    for connection in (source, destination):
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)
    source.close()


def accept_connections():
    while True:
        device, _ = listener.accept()
        node = socket.create_connection(("127.0.0.1", cluster.base_port))
        for arguments in ((device, node, True), (node, device, False)):
            threading.Thread(target=copy_stream, args=arguments, daemon=True).start()


threading.Thread(target=accept_connections, daemon=True).start()
config = (cluster.data_directory / "client.toml").read_text()
config = re.sub(r"(?ms)^endpoints = \[.*?\]$|^protocol = .*?$", "", config)
config_path, port = cluster.create_path(), listener.getsockname()[1]
config_path.write_text(f'endpoints = ["127.0.0.1:{port}"]\nprotocol = "https"\n{config}')
for name, close_count in (
    ("control: no closed connection", 0),
    ("closed connections", MAX_CLOSED_CONNECTION_COUNT),
):
    exit_codes = []
    for _ in range(RUN_COUNT):
        volume, remaining_close_count = (
            cluster.create_volume("CREATE TABLE photo(content)"),
            close_count,
        )
        commands = (
            f".load {EXTENSION}\n.open file:{volume}?vfs=lazypage&replica={cluster.create_path()}\n"
            "INSERT INTO photo VALUES (randomblob(3000000));"
        )
        environment = {**os.environ, "LAZYPAGE_CONFIG": str(config_path)}
        exit_codes.append(
            subprocess.run(["sqlite3"], input=commands, text=True, env=environment).returncode
        )
    is_correct = min(exit_codes) >= 0 if close_count else not any(exit_codes)
    check_result(name, is_correct, f"exit codes {exit_codes}")
exit_with_status()
