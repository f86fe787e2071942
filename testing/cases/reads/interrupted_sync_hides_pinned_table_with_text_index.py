"""Input: a device pins the notes of a job. Their table has an FTS5 trigger. Offline, the device queues a
note and a background photo, while another device commits a note. The link fails during the sync, after
the device's note has committed.
Expected: the pinned query works offline. "The replica stays usable" (docs/guide/sync-after-a-wake.md).
Fault: the replica has moved to the snapshot before its own commit, where the table `note` is unreadable
until a later sync succeeds. That depends on the order of two replies, so the case makes several trials.
"""

import os
import time

import lazypage
from support import (
    Cluster,
    Relay,
    build_series,
    capture_error,
    check_result,
    exit_with_status,
    start_call,
    wait_until,
)

SETUP_SQL = f"""
    CREATE TABLE job(id INTEGER PRIMARY KEY, title TEXT);
    CREATE TABLE note(id INTEGER PRIMARY KEY, job_id INT REFERENCES job, body TEXT);
    CREATE INDEX note_by_job ON note(job_id);
    CREATE TABLE photo(id INTEGER PRIMARY KEY, data BLOB);
    {build_series(20_000)} INSERT INTO job SELECT n, hex(randomblob(50)) FROM series;
    INSERT INTO note SELECT id, id, title FROM job;"""
INDEX_SQL = """
    CREATE VIRTUAL TABLE note_fts USING fts5(body, content=note, content_rowid=id);
    INSERT INTO note_fts(note_fts) VALUES ('rebuild');
    CREATE TRIGGER note_inserted AFTER INSERT ON note BEGIN
        INSERT INTO note_fts(rowid, body) VALUES (new.id, new.body);
    END;"""
QUERY = "SELECT body FROM note WHERE job_id = 7"
INSERT = "INSERT INTO note(job_id, body) VALUES (?, 'new seal')"
TRIAL_COUNT = 16


def run_trial(volume):
    """Returns the error of the pinned query after an interrupted sync, or None."""
    relay.reset_faults()
    directory = cluster.create_path()
    with cluster.client.open_replica(volume, directory) as device:
        device.pin_query("notes", QUERY)
        device.sync()
    device = lazypage.Client(relay_config, timeout=1).open_replica(volume, directory)
    device.set_offline(True)
    device.queue_script(INSERT, (7,))
    photo = os.urandom(2_000_000)
    device.queue_script("INSERT INTO photo(data) VALUES (?)", (photo,), background=True)
    cluster.client.execute_remote(volume, INSERT, (10_000,))
    relay.one_way_delay, relay.bytes_per_second = 0.01, 300_000
    device.set_offline(False)
    sync = start_call(device.sync)
    assert wait_until(lambda: len(device.list_outbox()) == 1), "the note has not committed"
    time.sleep(0.2)
    relay.is_dropping_all = True
    assert sync.result()[1], "the sync has ended before the link failed"
    device.set_offline(True)
    with device:
        return capture_error(device.query, QUERY)[1]


cluster = Cluster("--shards", 1)
relay = Relay(cluster)
relay_config = relay.write_config()
for name, index_sql in (("control: no FTS5 trigger", ""), ("FTS5 trigger", INDEX_SQL)):
    volume = cluster.create_volume(SETUP_SQL + index_sql)
    errors = [error for _ in range(TRIAL_COUNT) if (error := run_trial(volume))]
    check_result(name, not errors, f"{len(errors)} of {TRIAL_COUNT} trials fail: {errors[:1]}")
exit_with_status()
