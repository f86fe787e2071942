"""Input: all packets are dropped. One thread calls execute(), whose strict write waits for a page, or
has `retry`. Another thread calls queue_script(). Kotlin's queueScript runs the same code.
Expected (C29, C22): "queueScript saves without waiting for the network", as it does beside a checked
write (control).
bb9feb3: it waits until the other call times out, because that call holds the writer lock.
"""

import time

import lazypage
from support import (
    Cluster,
    Relay,
    build_visits,
    capture_error,
    check_result,
    exit_with_status,
    start_call,
)

TIMEOUT = 15
cluster = Cluster()
relay = Relay(cluster)
volume = cluster.create_volume(build_visits(3000) + "CREATE TABLE note(text);")
for name, sql, options in [
    ("control", "UPDATE visit SET counter = 1 WHERE id = 2000", {"mode": "checked"}),
    ("strict write with a missing page", "UPDATE visit SET counter = 1 WHERE id = 2000", {}),
    ("strict write with retry", "INSERT INTO note VALUES ('a')", {"retry": True}),
]:
    relay.is_dropping_all = False
    replica = cluster.open_replica(volume, lazypage.Client(relay.write_config(), timeout=TIMEOUT))
    replica.query("SELECT * FROM note")
    relay.is_dropping_all = True
    start_call(replica.execute, sql, **options)
    time.sleep(1)
    start_time = time.monotonic()
    _, error = capture_error(replica.queue_script, "INSERT INTO note VALUES ('b')")
    duration = time.monotonic() - start_time
    check_result(name, not error and duration < TIMEOUT / 2, f"{duration:.1f} s, error {error}")
    replica.set_offline(True)
exit_with_status()
