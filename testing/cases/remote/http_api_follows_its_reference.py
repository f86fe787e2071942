"""Input: valid and invalid requests to `/query` and `/execute`, on each node.
Expected: the results, errors and status codes of docs/reference/http-api.md, and no lease.
"""

import uuid

from support import Cluster, build_series, check_result, create_token, exit_with_status, get_json
from support.http_api import HttpClient

cluster = Cluster()
volume = cluster.create_volume("""
    CREATE TABLE job(id INTEGER PRIMARY KEY, status TEXT UNIQUE, photo BLOB);
    CREATE TABLE ticket(id INTEGER PRIMARY KEY, title TEXT);
    CREATE TABLE lazypage_sequential_table(name TEXT PRIMARY KEY);
    INSERT INTO lazypage_sequential_table VALUES ('ticket');
    INSERT INTO job VALUES (1, 'new', x'00ff')""")
client = HttpClient()


def check_rows(name, response, expected_rows):
    check_result(
        name, (response.status, response.body.get("rows")) == (200, expected_rows), response
    )


def check_error(name, response, status, kind):
    check_result(name, (response.status, response.body.get("error")) == (status, kind), response)


def run_query(*statements, **fields):
    return client.post_script(volume, "query", *statements, **fields)


def run_write(*statements, **fields):
    return client.post_script(volume, "execute", *statements, **fields)


for node_index in range(3):
    sql = {"sql": "SELECT status, photo FROM job WHERE id = ?", "parameters": [1]}
    response = HttpClient(node_index).post_script(volume, "query", sql)
    check_rows(f"a query on node {node_index}", response, [["new", {"hex": "00ff"}]])

text = "'; DROP TABLE job; -- é\u0000"
insert = {"sql": "INSERT INTO job(status) VALUES (?) RETURNING id, status", "parameters": [text]}
transaction_id = str(uuid.uuid4())
responses = [
    HttpClient(node_index).post_script(volume, "execute", insert, transaction_id=transaction_id)
    for node_index in range(3)
]
check_rows("an insert gets the next rowid", responses[0], [[2, text]])
check_result(
    "a repetition has the same body",
    all(it.body == responses[0].body for it in responses),
    responses,
)
reused = run_write("DELETE FROM job", transaction_id=transaction_id)
check_error("another write with that id", reused, 409, "TransactionIdReused")
for number in (1, 2):
    response = run_write("INSERT INTO ticket(title) VALUES ('a') RETURNING id")
    check_rows("a sequential table gets its number", response, [[number]])

check_rows(
    "a DELETE of no row", run_write("DELETE FROM job WHERE id = 9", "SELECT changes()"), [[0]]
)
check_error(
    "the same in script mode",
    run_write("DELETE FROM job WHERE id = 9", mode="script"),
    409,
    "Conflict",
)
check_rows("a read through /execute", run_write("SELECT count(*) FROM job"), [[2]])
check_rows(
    "localtime is UTC",
    run_query("SELECT datetime(0, 'unixepoch', 'localtime')"),
    [["1970-01-01 00:00:00"]],
)
check_rows("BEGIN and COMMIT", run_write("BEGIN", "UPDATE job SET photo = NULL", "COMMIT"), [])

READ_STATUS, EDIT_STATUS = (
    "SELECT status FROM job WHERE id = 2",
    "UPDATE job SET status = 'done' WHERE id = 2",
)
read_token = run_query(READ_STATUS).body["read_token"]
run_write("DELETE FROM job WHERE id = 2")
check_rows("SQLite reuses the rowid", run_write(insert), [[2, text]])
check_error(
    "an edit of the replaced row", run_write(EDIT_STATUS, based_on=read_token), 409, "Conflict"
)
read_token = run_query(READ_STATUS).body["read_token"]
check_rows("an edit of the current row", run_write(EDIT_STATUS, based_on=[read_token]), [])
check_error(
    "an edit of a changed row", run_write(EDIT_STATUS, based_on=read_token), 409, "Conflict"
)

before = run_query("SELECT * FROM job").body
reader, submitter = (HttpClient(token=create_token(volume, level)) for level in ("read", "submit"))
DELETE = "DELETE FROM job"
for name, response, status, kind in [
    (
        "no token",
        HttpClient(token="").post_script(volume, "query", "SELECT 1"),
        401,
        "PermissionDenied",
    ),
    (
        "an invalid token",
        HttpClient(token="a.b.c").post_script(volume, "query", "SELECT 1"),
        401,
        "PermissionDenied",
    ),
    ("another volume", reader.post_script("other", "query", "SELECT 1"), 403, "PermissionDenied"),
    (
        "a write with a read token",
        reader.post_script(volume, "execute", DELETE),
        403,
        "PermissionDenied",
    ),
    (
        "DDL with a submit token",
        submitter.post_script(volume, "execute", "DROP TABLE job"),
        403,
        "PermissionDenied",
    ),
    ("a write through /query", run_query(DELETE), 403, "PermissionDenied"),
    ("a missing volume", client.post_script("a/b c", "query", "SELECT 1"), 404, "VolumeNotFound"),
    (
        "a write without transaction_id",
        client.send_request("POST", f"/v1/volumes/{volume}/execute", f'["{DELETE}"]'.encode()),
        400,
        "InvalidArgument",
    ),
    ("an unmatched BEGIN", run_write("BEGIN", DELETE), 400, "SqlError"),
    ("an unmatched ROLLBACK", run_write("ROLLBACK"), 400, "SqlError"),
    ("a later statement fails", run_write(DELETE, "SELECT missing"), 400, "SqlError"),
    ("a misspelt field", run_write(DELETE, transactionId=transaction_id), 400, "InvalidArgument"),
    (
        "a large result",
        run_query(f"{build_series(20)} SELECT zeroblob(1 << 20) FROM series"),
        400,
        "LimitExceeded",
    ),
    ("ATTACH", run_query("ATTACH 'other.db' AS other"), 400, "SqlError"),
    (
        "no JSON",
        client.send_request("POST", f"/v1/volumes/{volume}/query", b"\xff"),
        400,
        "InvalidArgument",
    ),
    ("GET", client.send_request("GET", f"/v1/volumes/{volume}/query", b""), 405, "InvalidArgument"),
]:
    check_error(name, response, status, kind)
    check_result(f"{name}: no may_be_applied", "may_be_applied" not in response.body, response)
after = run_query("SELECT * FROM job").body
check_result(
    "no refused request has an effect",
    (before["lsn"], before["rows"]) == (after["lsn"], after["rows"]),
    after,
)

check_rows("a read token reads", reader.post_script(volume, "query", READ_STATUS), [["done"]])
check_rows("a submit token writes", submitter.post_script(volume, "execute", DELETE), [])
rows = run_query(f"{build_series(100_000)} SELECT n, hex(n) FROM series").body.get("rows", [])
check_result("100,000 rows", len(rows) == 100_000, len(rows))
get_json("device", "revoke", "device_a")
check_error(
    "a revoked device", reader.post_script(volume, "query", READ_STATUS), 401, "PermissionDenied"
)
leases = get_json("lease", "list", volume)["leases"]
check_result("no lease", not leases, leases)
exit_with_status()
