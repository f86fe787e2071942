"""After one `VolumeRecreated`, concurrent syncs of a replica reset it again and again.

Input: a volume is deleted and imported again, as in a restore. On a link with a round trip of 100 ms,
two threads sync one replica, or one thread syncs beside a watch. Each repeats a failed sync.
Expected: one reset. Each thread then syncs, and a write that is queued afterwards commits.
Fault: a reset fails the other thread's sync with `VolumeRecreated`, which schedules the next reset.
The threads do not recover while both repeat. If one stops, a reset stays due, and a later write to
the new volume becomes `unknown`. Beside a watch, `execute` raises `VolumeRecreated` with `is_queued`
false for a write that has committed.
"""

import time

import lazypage
from support import Cluster, Relay, capture_error, check_result, exit_with_status, start_call

INCREMENT = "UPDATE counter SET value = value + 1"
SCHEMA = "CREATE TABLE counter(value); INSERT INTO counter VALUES (0)"
QUERY = "SELECT value FROM counter"
ONE_WAY_DELAY_SECONDS = 0.05
RECOVERY_TIMEOUT_SECONDS = 5
WATCH_TRIAL_COUNT = 12

cluster = Cluster()
relay = Relay(cluster)
relay.one_way_delay = ONE_WAY_DELAY_SECONDS
client = lazypage.Client(relay.write_config("quic"))


def recreate_volume(volume):
    cluster.client.export_file(volume, path := cluster.create_path())
    cluster.client.delete_volume(volume)
    cluster.client.import_file(path, volume)


def open_replica_of_recreated_volume():
    volume = cluster.create_volume(SCHEMA)
    replica = cluster.open_replica(volume, client)
    recreate_volume(volume)
    return replica


def count_failed_syncs(replica, start_delay=0):
    """Returns the number of failures before a sync succeeds, or None after the timeout."""
    time.sleep(start_delay)
    deadline, failure_count = time.monotonic() + RECOVERY_TIMEOUT_SECONDS, 0
    while capture_error(replica.sync)[1]:
        failure_count += 1
        if time.monotonic() > deadline:
            return None
        time.sleep(0.01)
    return failure_count


def run_sync_loops(thread_count):
    replica = open_replica_of_recreated_volume()
    delays = [index * ONE_WAY_DELAY_SECONDS for index in range(thread_count)]
    calls = [start_call(count_failed_syncs, replica, delay) for delay in delays]
    return [call.result()[0] for call in calls]


def queue_write_after_recovery(has_concurrent_sync):
    """Returns the refusals of a write that is queued after a successful sync of the new volume."""
    replica = open_replica_of_recreated_volume()
    recovery = start_call(count_failed_syncs, replica)
    if has_concurrent_sync:
        time.sleep(1.8 * ONE_WAY_DELAY_SECONDS)
        capture_error(replica.sync)
    assert recovery.result()[0] is not None, "no sync has succeeded"
    replica.query(QUERY)
    replica.queue_script(INCREMENT)
    return [f"{write.state}: {write.error}" for write in replica.sync().conflicts]


def wait_for_rows_until_closed(replica, watch):
    while not replica.is_closed:
        capture_error(watch.wait_for_rows, 0.5)


def write_after_wake(has_watch, sync_delay):
    """The device is offline during the recreation. Returns its write's error, and the counter."""
    volume = cluster.create_volume(SCHEMA)
    with cluster.open_replica(volume, client) as replica:
        if has_watch:
            start_call(wait_for_rows_until_closed, replica, replica.watch(QUERY))
            time.sleep(1)
        replica.set_offline(True)
        recreate_volume(volume)
        replica.set_offline(False)
        assert count_failed_syncs(replica, sync_delay) is not None, "no sync has succeeded"
        _, error = capture_error(replica.execute, INCREMENT, mode="script")
        time.sleep(4 * ONE_WAY_DELAY_SECONDS)
    (counter,) = cluster.client.query_remote(volume, QUERY).rows[0]
    return error and f"{error.kind}, is_queued={error.is_queued}, counter={counter}"


def list_errors_after_wakes(has_watch):
    step = 2 * ONE_WAY_DELAY_SECONDS / WATCH_TRIAL_COUNT
    calls = [start_call(write_after_wake, has_watch, n * step) for n in range(WATCH_TRIAL_COUNT)]
    return [outcome for call in calls if (outcome := call.result(60)) != (None, None)]


failure_counts = run_sync_loops(1)
check_result("control: one thread recovers", failure_counts == [1], failure_counts)
refusals = queue_write_after_recovery(False)
check_result("control: a write after one thread's recovery commits", not refusals, refusals)
errors = list_errors_after_wakes(False)
check_result("control: a write after a wake without a watch succeeds", not errors, errors)
errors = list_errors_after_wakes(True)
check_result("a write after a wake beside a watch succeeds", not errors, (len(errors), errors[:2]))
failure_counts = [run_sync_loops(2) for _ in range(3)]
has_recovered = all(count in (0, 1, 2) for counts in failure_counts for count in counts)
check_result("two threads recover after at most two failures each", has_recovered, failure_counts)
refusals = [queue_write_after_recovery(True) for _ in range(3)]
check_result("a write after a recovery beside another sync commits", not any(refusals), refusals)
exit_with_status()
