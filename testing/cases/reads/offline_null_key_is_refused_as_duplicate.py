"""Input: a device has read the table `person`, but not its unique index. Offline, it inserts rows
whose unique key has a NULL, as that of a resident row has.
Expected: (L3) the insert is queued and commits, because NULLs are distinct in a unique index.
Fault: it fails with "UNIQUE constraint failed". `lazypage_is_field_equal` takes two NULLs as equal.
"""

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

cluster = Cluster("--shards", 1)


def check_insert(name: str, key: str, values: list[str], is_resident: bool = False) -> None:
    volume = cluster.create_volume(
        f"""CREATE TABLE person(id INTEGER PRIMARY KEY, team DEFAULT 1, email TEXT, UNIQUE({key}));
        INSERT INTO person(email) VALUES ('A'), (NULL);"""
    )
    device = (cluster.open_resident_replica if is_resident else cluster.open_replica)(volume)
    device.query("SELECT * FROM person NOT INDEXED")
    device.set_offline(True)
    rows_sql = ", ".join(f"({value})" for value in values)
    _, error = capture_error(device.execute, f"INSERT INTO person(email) VALUES {rows_sql}")
    refusals = upload_outbox(device)
    rows = cluster.read_committed_rows(volume, "SELECT count(*) FROM person")
    check_result(name, rows == [(2 + len(values),)], f"{error!r}, {refusals}, {rows}")


check_insert("control: the index is resident", "email", ["NULL"], is_resident=True)
check_insert("control: no NULL", "email", ["'a'", "x'41'"])
check_insert("one NULL", "email", ["NULL"])
check_insert("a NULL after a value", "email", ["'b'", "NULL"])
check_insert("a NULL in a composite key", "team, email", ["NULL"])
exit_with_status()
