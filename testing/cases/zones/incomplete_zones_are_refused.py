"""Input: cluster files in which one machine lacks `zone`, or with two zones; `cluster up --zones`.
Expected: no server starts with such a file, and the message names the cause. `--zones 3` puts
machine N in zone N % 3, and the last node or store of a zone cannot be drained.
"""

from support import Cluster, check_result, describe_exit, exit_with_status, run_lazypage, wait_until

cluster = Cluster("--nodes=4", "--zones=3", "--shards=4")


def check_refusal(expected: str, *arguments: object) -> None:
    result = run_lazypage(*arguments)
    check_result(
        expected, result.returncode == 1 and expected in result.stderr, describe_exit(result)
    )


def has_expected_zones() -> bool:
    status = cluster.run_command("status")
    zones = [server["zone"] for server in status["nodes"] + status["stores"]]
    return zones == ["zone1", "zone2", "zone0", "zone1"] * 2 and "unsafe_placements" not in status


check_result("machine N is in zone N % 3", wait_until(has_expected_zones, timeout=60), "")
for role in ("node", "store"):
    check_refusal(f"fewer than 3 zones would have an active {role}", "cluster", "drain", f"{role}2")
check_refusal("at least 3 zones", "cluster", "up", "--zones=2", "--data-dir", cluster.create_path())
settings = (cluster.data_directory / "cluster.toml").read_text()
for replacement, expected in [
    ("", "machine 2 has no `zone`"),
    ('zone = ""', "the `zone` of machine 2 is invalid"),
    ('zone = "zone1"', 'the nodes are only in the zones {"zone0", "zone1"}'),
]:
    path = cluster.create_path()
    path.write_text(settings.replace('zone = "zone2"', replacement))
    check_refusal(expected, "serve", "--config", path, "--machine=1")
exit_with_status()
