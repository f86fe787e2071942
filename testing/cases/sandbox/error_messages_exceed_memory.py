"""Input: a device with a `submit` token uploads 200 queued scripts of 70 bytes. Each fails on the
node with an SQL error whose message quotes a value of 14 MB.
Expected (R3, R4, R5): the node's memory grows by at most `request_memory_bytes`, 1,536 MiB.
bb9feb3: the messages are neither truncated nor charged to the budget, and the exchange keeps all of
them until its last write is decided: 2.8 GB for this request. The case stops it at 1,536 MiB.
"""

import subprocess

import lazypage
from support import EXECUTABLE, Cluster, check_result, exit_with_status, wait_until
from support.transport import create_device_token, get_leader_name, read_memory_mib

REQUEST_MEMORY_MIB = 1536

cluster = Cluster()
for label, value_bytes in (("control", 100), ("trigger", 14_000_000)):
    volume = cluster.create_volume("CREATE TABLE setting(size); CREATE TABLE result(content)")
    token, directory = create_device_token(volume, "submit", "device_a"), cluster.create_path()
    with lazypage.Client(token=token).open_replica(volume, directory) as device:
        device.sync()
        sql = "INSERT INTO result SELECT '{}' ->> ('$' || hex(zeroblob(size))) FROM setting"
        for _ in range(200):
            device.queue_script(sql, mode="script")
    cluster.open_replica(volume).execute("INSERT INTO setting VALUES (?)", (value_bytes // 2,))

    pid = cluster.get_node_pids()[get_leader_name(volume)]
    limit_mib = read_memory_mib(pid) + REQUEST_MEMORY_MIB
    command = [EXECUTABLE, "sync", volume, "--replica", directory]
    environment = {
        "LAZYPAGE_CONFIG": cluster.data_directory / "client.toml",
        "LAZYPAGE_TOKEN": token,
    }
    sync = subprocess.Popen(
        command, env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    wait_until(lambda: sync.poll() is not None or read_memory_mib(pid, "VmHWM") > limit_mib, 90)
    sync.kill()
    peak_mib = read_memory_mib(pid, "VmHWM")
    name = f"{label}: peak memory of the node with messages of {value_bytes} bytes"
    check_result(name, peak_mib <= limit_mib, f"{peak_mib} MiB, limit {limit_mib} MiB")
    if label == "control":
        exit_code = sync.wait()
        with lazypage.Client(token=token).open_replica(volume, directory) as device:
            error_count = sum("bad JSON path" in str(write.error) for write in device.list_outbox())
        actual = f"exit {exit_code}, {error_count} SQL errors"
        check_result(
            "control: the sync decides all 200 scripts",
            exit_code >= 0 and error_count == 200,
            actual,
        )
exit_with_status()
