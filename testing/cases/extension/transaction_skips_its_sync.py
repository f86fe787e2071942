"""Input 1: with `pool_pre_ping`, another device commits between a checkout and `begin()`.
Input 2: after SQLITE_BUSY_SNAPSHOT, the extension's implicit sync fails in an outage, which ends.
Expected (K377, C21; docs/reference/sqlite-extension.md, "The next transaction syncs"): the read sees the commit.
Fault: it does not sync, and returns the older value.
"""

from functools import partial

import sqlalchemy

import lazypage.sqlalchemy
from support import Cluster, Relay, capture_error, check_result, connect_extension, exit_with_status

SETUP_SQL = "CREATE TABLE counter(value); INSERT INTO counter VALUES (0);"
QUERY = "SELECT value FROM counter"
cluster = Cluster()
relay = Relay(cluster)


def commit_value(volume: str) -> None:
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute("UPDATE counter SET value = 5")


for name, has_ping, has_dialect in [
    ("control: no ping", False, True),
    ("pool_pre_ping", True, True),
    ("control: module=lazypage, no ping", False, False),
    ("module=lazypage, pool_pre_ping", True, False),
]:
    volume = cluster.create_volume(SETUP_SQL)
    if has_dialect:
        url, arguments = f"sqlite+lazypage:///{volume}?replica={cluster.create_path()}", {}
    else:
        creator = partial(lazypage.connect, volume, cluster.create_path(), auto_sync=True)
        url, arguments = "sqlite://", {"module": lazypage, "creator": creator}
    engine = sqlalchemy.create_engine(url, pool_pre_ping=has_ping, **arguments)
    engine.connect().close()
    with engine.connect() as connection:
        commit_value(volume)
        with connection.begin():
            value = connection.scalar(sqlalchemy.text(QUERY))
    check_result(name, value == 5, value)

for name, has_outage in (("control: no outage", False), ("extension after an outage", True)):
    volume = cluster.create_volume(SETUP_SQL)
    options = f"&config={relay.write_config()}&timeout=20s"
    database = connect_extension(volume, cluster.create_path(), options)
    database.execute(QUERY).fetchall()
    commit_value(volume)
    assert capture_error(database.execute, "UPDATE counter SET value = 1")[1]
    if has_outage:
        relay.is_dropping_all = True
        assert capture_error(database.execute, QUERY)[1]
        # This cancels the request, which could otherwise complete the sync later.
        database.executescript("SELECT lazypage_set_offline(1); SELECT lazypage_set_offline(0)")
        relay.reset_faults()
    rows = database.execute(QUERY).fetchall()
    check_result(name, rows == [(5,)], rows)
exit_with_status()
