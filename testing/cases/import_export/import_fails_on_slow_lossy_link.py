"""Input: an import of 8 chunks over QUIC. The link loses datagrams during the first chunk, and
is then slow for 70 s, with steady progress.
Expected: the import succeeds, as it does if the link stays fast, or over HTTPS (O19, R1).
Fault: the client sends its streams one after another, so the retransmission of the first chunk's
end waits for all other chunks. The node abandons that request after 60 s.
"""

import itertools
import sqlite3
import time

from support import (
    Cluster,
    Relay,
    check_result,
    describe_exit,
    exit_with_status,
    run_lazypage,
    start_call,
    wait_until,
)


def run_import(cluster: Cluster, protocol: str, slow_seconds: int) -> str:
    source_path = cluster.create_path()
    connection = sqlite3.connect(source_path)
    connection.executescript("CREATE TABLE photo AS SELECT randomblob(33000000) AS data")
    connection.close()
    relay, datagram_indexes = Relay(cluster), itertools.count(1)
    relay.bytes_per_second, relay.one_way_delay = 500_000, 0.05
    relay.udp_filter = lambda direction, *_: direction == "down" or next(datagram_indexes) % 25
    flags = ("--config", relay.write_config(protocol))
    call = start_call(run_lazypage, "import", source_path, "jobs", *flags)
    assert wait_until(lambda: relay.byte_counts["up"] > 5_500_000, 90)
    relay.udp_filter, relay.bytes_per_second = lambda *_: True, 50_000
    time.sleep(slow_seconds)
    relay.reset_faults()
    return describe_exit(call.result()[0])


calls = [
    start_call(run_import, Cluster("--shards", 1), protocol, slow_seconds)
    for protocol, slow_seconds in (("auto", 70), ("auto", 0), ("https", 70))
]
status, *controls = (call.result(240)[0] for call in calls)
assert all(control.startswith("exit 0") for control in controls), controls
check_result("the import succeeds", status.startswith("exit 0"), status)
exit_with_status()
