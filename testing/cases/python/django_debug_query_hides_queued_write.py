"""Input: Django logs its queries, as with DEBUG. The link fails while an INSERT commits.
Expected: (C20) the error says that the write is queued.
Fault: the query that quotes the logged parameters fails too. Its error has no `transaction_id`, so
the application repeats the write.
"""

import django
from django.conf import settings
from django.db import DatabaseError, connections

from support import Cluster, Relay, check_result, exit_with_status
from support.connectors import JOBS_SQL

cluster = Cluster()
relay = Relay(cluster)
DATABASES = {
    alias: {
        "ENGINE": "lazypage.django",
        "NAME": cluster.create_volume(JOBS_SQL),
        "OPTIONS": {
            "replica": cluster.create_path(),
            "config": relay.write_config(),
            "timeout": 15,
        },
    }
    for alias in ("default", "debug")
}
settings.configure(DATABASES=DATABASES)
django.setup()


def cut_link(value: str) -> str:
    relay.is_dropping_all = True
    return value


for name, alias in (("control: no log", "default"), ("query log", "debug")):
    relay.reset_faults()
    connection = connections[alias]
    connection.force_debug_cursor = alias == "debug"
    cursor = connection.cursor()
    cursor.execute("PRAGMA integrity_check")
    connection.connection.create_function("cut_link", 1, cut_link)
    cause = None
    try:
        cursor.execute("INSERT INTO note(body) VALUES (cut_link(%s))", ["leak"])
    except DatabaseError as error:
        cause = error.__cause__
    except connection.Database.Error as error:
        cause = error
    check_result(name, cause and cause.is_queued, repr(cause))
exit_with_status()
