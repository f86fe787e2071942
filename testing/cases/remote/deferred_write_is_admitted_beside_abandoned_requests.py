"""K896 (R3): a deferred write is admitted when it returns after `retry_after`.

Input: 1000 HTTP connections send slow writes to one volume, and do not repeat one that gets 429.
Probes send a write, wait for `Retry-After`, and repeat it with the same `transaction_id`.
Expected: no repetition gets 429. The control starts at the first refusal.
Fault: the abandoned writes fill the volume's table of due times for 135 s. A further deferral is
not stored, so its repetition is deferred again.
"""

import resource
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from support import Cluster, build_series, check_result, exit_with_status, wait_until
from support.http_api import HttpClient

WRITER_COUNT, PROBE_COUNT, MAX_DEFERRED_COUNT = 1000, 40, 16_384
SLOW_VALUE = f"{build_series(8_000)} SELECT min(n) FROM series"
SLOW_WRITE = f"UPDATE counter SET value = value + ({SLOW_VALUE})"

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
cluster = Cluster()
volume = cluster.create_volume("CREATE TABLE counter(value); INSERT INTO counter VALUES (0)")
refusals: list[int] = []
refusal_limit = MAX_DEFERRED_COUNT // 2


def send_writes() -> None:
    """Abandons each write that gets 429. Above `refusal_limit`, it does so every 2 s."""
    client = HttpClient(timeout=300)
    while True:
        try:
            response = client.post_script(volume, "execute", SLOW_WRITE)
        except OSError:
            time.sleep(1)
            continue
        if is_deferral(response.status, response.body):
            refusals.append(1)
            wait_until(lambda: len(refusals) < refusal_limit, 2)


def is_deferral(status: int, body: dict[str, str]) -> bool:
    return status == 429 and "too many requests" in body["message"]


def probe_repetition(_: int) -> tuple[float, int]:
    """Returns the `Retry-After` of a deferred write, and the status of its repetition."""
    client = HttpClient(timeout=300)
    while True:
        fields = {"transaction_id": str(uuid.uuid4())}
        response = client.post_script(volume, "execute", SLOW_WRITE, **fields)
        if is_deferral(response.status, response.body):
            time.sleep(delay := float(response.headers["Retry-After"]))
            return delay, client.post_script(volume, "execute", SLOW_WRITE, **fields).status


def run_probes(refusal_count: int) -> list[tuple[float, int]]:
    assert wait_until(lambda: len(refusals) >= refusal_count, 200), len(refusals)
    with ThreadPoolExecutor(PROBE_COUNT) as pool:
        return list(pool.map(probe_repetition, range(PROBE_COUNT)))


for _ in range(WRITER_COUNT):
    threading.Thread(target=send_writes, daemon=True).start()
results = run_probes(1)
print("control:", results, len(refusals))
assert all(status == 200 for _, status in results), results
refusal_limit = 100 * MAX_DEFERRED_COUNT
results = run_probes(MAX_DEFERRED_COUNT + 500)
check_result("each repetition is admitted", all(status == 200 for _, status in results), results)
exit_with_status()
