"""Input: the INTEGER PRIMARY KEY of `booking` is a date. Offline, an UPDATE of the extension moves
a booking to the day after the last booked one. Another device books that day first.
Expected: (C34, K228) "mine" is refused, because the application chose the key.
cc8123e, bb9feb3: only an INSERT can mark a key as supplied. "mine" commits the following day.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import call_function, open_offline_extension, recover_commits

SETUP_SQL = """
    CREATE TABLE booking(day INTEGER PRIMARY KEY, customer TEXT);
    INSERT INTO booking VALUES (20270105, 'mine'), (20270107, 'first');"""
cluster = Cluster()
for name, day in (("control: a later day", 20270110), ("the next day", 20270108)):
    volume = cluster.create_volume(SETUP_SQL)
    connection = open_offline_extension(cluster, volume)
    connection.execute("UPDATE booking SET day = ? WHERE customer = 'mine'", (day,))
    with cluster.open_replica(volume) as office:
        office.execute("INSERT INTO booking VALUES (?, 'theirs')", (day,))
    for conflict in recover_commits(connection):
        capture_error(call_function, connection, "lazypage_resolve(?, 'mine')", conflict["token"])
    call_function(connection, "lazypage_sync()")
    rows = cluster.read_committed_rows(volume, "SELECT day FROM booking WHERE customer = 'mine'")
    check_result(name, rows in ([(20270105,)], [(day,)]), f"moved to {day}, committed {rows}")
exit_with_status()
