"""Input: a process that has created a `Client` forks three workers, as a preloading web server or a
`multiprocessing` pool does. Each worker creates its own `Client`, as python.md requires. It makes one remote
write or one management call. In the control, the workers are spawned as new processes.
Expected (B1, RS15, PY10, P2.3): each call that returns has taken effect, and no call is refused.
Fault: the workers inherit the state of the generator of transaction ids, so their ids are equal. An equal write
is acknowledged with the first worker's outcome and is lost. Another write gets `TransactionIdReused`.
"""

import subprocess
import sys

from support import Cluster, check_result, exit_with_status, run_lazypage

WORKER_COUNT = 3
PROGRAM = """
import multiprocessing, sys
import lazypage

def run_worker(statement, volume, index):
    client = lazypage.Client()
    exec(statement)

if __name__ == "__main__":
    start_method, statement, volume, worker_count = sys.argv[1:]
    lazypage.Client()
    for index in range(int(worker_count)):
        context = multiprocessing.get_context(start_method)
        worker = context.Process(target=run_worker, args=(statement, volume, index))
        worker.start()
        worker.join()
        print(worker.exitcode)
"""
CALLS = {
    "equal writes": "client.execute_remote(volume, 'UPDATE counter SET value = value + 1')",
    "different writes": (
        "client.execute_remote(volume, 'UPDATE counter SET value = value + 1, worker = ?', [index])"
    ),
    "create_volume": "client.create_volume(f'{volume}-{index}')",
    "fork_volume": "client.fork_volume(volume, f'{volume}-{index}')",
}

cluster = Cluster("--shards", 1)
program_path = cluster.directory / "server.py"
program_path.write_text(PROGRAM)


def count_effects(volume: str) -> int:
    [(value,)] = cluster.client.query_remote(volume, "SELECT value FROM counter").rows
    listing = run_lazypage("volume", "list", check=True).stdout
    return int(value) + sum(f"{volume}-{index}" in listing for index in range(WORKER_COUNT))


for prefix, start_method in [("control: ", "spawn"), ("", "fork")]:
    for name, statement in CALLS.items():
        volume = cluster.create_volume(
            "CREATE TABLE counter(value, worker); INSERT INTO counter VALUES (0, NULL)"
        )
        arguments = [program_path, start_method, statement, volume, str(WORKER_COUNT)]
        result = subprocess.run([sys.executable, *arguments], capture_output=True, text=True)
        success_count, effect_count = result.stdout.split().count("0"), count_effects(volume)
        check_result(
            f"{prefix}{start_method}, {name}",
            success_count == effect_count == WORKER_COUNT,
            f"{success_count} calls have returned, {effect_count} have taken effect; "
            f"{result.stderr.splitlines()[-1:]}",
        )
exit_with_status()
