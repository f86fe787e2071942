"""Input: under release 0.1.0, a device sets job 2 from 'open' to 'done' in a `checked` write, although the
office has committed 'cancelled', which the device has not seen. The write is queued when servers and device
are upgraded, and the replica has moved to the newer snapshot in one of two ways:
- `open_transaction`: it synced while the write's transaction was open, and was offline at its commit.
- `retry`: on a slow link, the write followed the acknowledgement of an earlier one, before that one's pages
  had arrived. A sync refused it with Conflict, and the application queued `retry_write`.
Expected: the write is refused, as 0.1.0 would refuse it (P8.1, W23). CHANGELOG.md says so for the retry of a
conflict, and docs/reference/rust-client.md for a replica that has left the write's snapshot (F4).
bb9feb3: the conversion takes `created_lsn` for the snapshot that the write was made on. It drops the
expectations, records the write on the newer snapshot, and the commit silently overwrites 'cancelled'.
Requires: CASE_RELEASE_DIRECTORY with release 0.1.0.
"""

import lazypage
from support import Relay, check_result, exit_with_status, upload_outbox
from support.deployment import Deployment, get_release_directory, run_release_program

DEVICE_PROGRAM = """
import sys
import lazypage

volume, directory, relay_config = sys.argv[1:]
client = lazypage.Client()
client.create_volume(volume)
office = client.open_replica(volume, directory + "-office")
office.sync()
office.execute('''
    CREATE TABLE job(id INTEGER PRIMARY KEY, status TEXT);
    CREATE TABLE photo(content BLOB);
    INSERT INTO job VALUES (1, 'open'), (2, 'open')''')
device = lazypage.Client(relay_config).open_replica(volume, directory)
device.pin_query("jobs", "SELECT * FROM job")
device.pin_query("photos", "SELECT * FROM photo")
device.sync()
office.execute('''
    UPDATE job SET status = 'cancelled' WHERE id = 2;
    INSERT INTO photo VALUES (randomblob(300000))''')

if volume == "retry":
    device.execute("UPDATE job SET status = 'done' WHERE id = 1", mode="checked")
device.set_offline(volume != "open_transaction")
transaction = device.begin_write(mode="checked")
rows = transaction.execute(lazypage.Statement("SELECT status FROM job WHERE id = 2"))[1]
assert rows == [("open",)], rows
transaction.execute(lazypage.Statement("UPDATE job SET status = 'done' WHERE id = 2"))
if volume == "open_transaction":
    device.sync()
    device.set_offline(True)
write = transaction.commit()
if volume != "open_transaction":
    device.set_offline(False)
    assert [refused.state for refused in device.sync().conflicts] == ["refused"]
    device.set_offline(True)
    device.retry_write(write.transaction_id)
device.close()
"""
VOLUMES = ("control", "open_transaction", "retry")

deployment = Deployment(executable=get_release_directory() / "lazypage")
assert deployment.start_machines("--bootstrap")
relay = Relay(deployment)
relay.bytes_per_second = 300_000
for volume in VOLUMES:
    run_release_program(DEVICE_PROGRAM, volume, deployment.directory / volume, relay.write_config())
deployment.upgrade_servers()

for volume in VOLUMES:
    with lazypage.Client().open_replica(volume, deployment.directory / volume) as replica:
        refusals = upload_outbox(replica)
    rows = deployment.run_sql(volume, "SELECT status FROM job WHERE id = 2")
    is_correct = rows == [["cancelled"]] and refusals
    check_result(
        f"{volume}: the stale write is refused", is_correct, f"{rows}, refusals {refusals}"
    )
exit_with_status()
