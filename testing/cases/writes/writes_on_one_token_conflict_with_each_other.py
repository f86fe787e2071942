"""Input: one device makes two writes that are based on one read token. No other device writes.
(a) The first is a background photo, and the second closes the job that the token has read.
(b) The first also updates a row that is not resident, online or offline.
(c) The token comes from early rows on a link with a round trip of 100 ms.
Expected: both writes commit (W6).
bb9feb3: one gets Conflict, because the other has changed the token's result.
"""

import os

import lazypage
from support import Cluster, Relay, capture_error, check_result, exit_with_status, upload_outbox
from support.device import JOBS_SQL

QUERY = "SELECT status FROM job WHERE id = 7"
cluster = Cluster()


def check_photo(name, is_background):
    device = cluster.open_resident_replica(cluster.create_volume(JOBS_SQL))
    device.set_offline(True)
    token = device.query(QUERY).read_token
    sql = "INSERT INTO photo(job_id, content) VALUES (7, ?)"
    device.execute(sql, (os.urandom(200_000),), based_on=token, background=is_background)
    device.execute("UPDATE job SET status = 'done' WHERE id = 7", based_on=token)
    refusals = upload_outbox(device)
    check_result(name, not refusals, refusals)


def check_correction(name, other_id, is_offline=False, client=None, query=QUERY):
    device = cluster.open_replica(cluster.create_volume(JOBS_SQL), client)
    options = {"based_on": device.query(query).read_token, "mode": "checked"}
    device.set_offline(is_offline)
    device.execute("UPDATE job SET status = 'done' WHERE id IN (7, ?)", (other_id,), **options)
    sql = "UPDATE job SET status = 'billed' WHERE id = 7"
    refusals = capture_error(device.execute, sql, **options)[1] or upload_outbox(device)
    check_result(name, not refusals, refusals)


check_photo("control: foreground photo", False)
check_photo("(a) background photo", True)
check_correction("control: all rows are resident", 8)
check_correction("(b) online", 900)
check_correction("(b) offline", 900, is_offline=True)
relay = Relay(cluster)
relay.one_way_delay, relay.bytes_per_second = 0.05, 125_000
slow_client = lazypage.Client(relay.write_config())
check_correction("(c)", 8, client=slow_client, query="SELECT status FROM job WHERE id < 100")
exit_with_status()
