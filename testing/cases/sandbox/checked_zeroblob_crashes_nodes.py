"""Input: a device inserts `zeroblob(500000)` into a table's last column, in `checked` mode, which
is the default offline.
Expected: the write commits, and the nodes keep running (P9.1, P5.2, R3).
bb9feb3: each node that runs the write ends with SIGSEGV. The device repeats it on the next leader,
until the cluster has no quorum. The write stays in the outbox.
"""

import lazypage
from support import capture_error, check_result, exit_with_status
from support.deployment import Deployment

deployment = Deployment()
assert deployment.start_machines("--bootstrap")
client = lazypage.Client(timeout=10)
client.create_volume("photos")
replica = client.open_replica("photos", deployment.create_path())
replica.sync()
replica.execute("CREATE TABLE photo(id INTEGER PRIMARY KEY, content BLOB)")

for name, function, mode in (
    ("control: randomblob, checked", "randomblob", "checked"),
    ("control: zeroblob, script", "zeroblob", "script"),
    ("zeroblob, checked", "zeroblob", "checked"),
):
    sql = f"INSERT INTO photo(content) VALUES ({function}(500000))"
    _, error = capture_error(replica.execute, sql, mode=mode)
    exit_codes = [process.poll() for process in deployment.processes.values()]
    check_result(name, not error and not any(exit_codes), f"{error}, exit codes {exit_codes}")
exit_with_status()
