"""Input: `serve` starts with a cluster file that states no memory setting, or states the cache.
Expected: the only node of a machine derives its settings from the memory, and serves. A stated value is kept.
Nodes that share a machine keep the fixed defaults.
"""

import re
from pathlib import Path

import lazypage
from support import check_result, exit_with_status
from support.deployment import Deployment

GIB = 1 << 30


def read_settings(machine_count: int, tuning: str) -> dict[str, int]:
    deployment = Deployment(machine_count, tables=f"[tuning]\n{tuning}")
    assert deployment.start_machines("--bootstrap"), "the servers are not ready"
    client = lazypage.Client()
    client.create_volume("volume")
    assert client.execute_remote("volume", "CREATE TABLE item(body)").status == "committed"
    deployment.kill_machines()
    lines = (deployment.directory / "machine1.log").read_text().splitlines()
    line = next(line for line in lines if "the node's memory settings" in line)
    return {key: int(value) for key, value in re.findall(r"(\w+_bytes)\W+(\d+)", line)}


total_bytes = int(re.findall(r"MemTotal:\s*(\d+)", Path("/proc/meminfo").read_text())[0]) << 10
settings = read_settings(1, "")
memory_bytes = settings["memory_bytes"]
check_result("the memory is at most the machine's", 0 < memory_bytes <= total_bytes, settings)
expected_bytes = (memory_bytes - 5 * GIB // 2) // 5 * 2
check_result("the cache is derived", settings["memory_cache_bytes"] == expected_bytes, settings)
settings = read_settings(1, "memory_cache_bytes = 50_000_000")
check_result("a stated cache is kept", settings["memory_cache_bytes"] == 50_000_000, settings)
settings = read_settings(3, "")
budgets = (settings["memory_cache_bytes"], settings["inline_sql_memory_bytes"])
check_result("nodes on one machine keep the defaults", budgets == (2 * GIB, GIB), settings)
exit_with_status()
