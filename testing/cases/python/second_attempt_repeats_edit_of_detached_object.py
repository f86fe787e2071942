"""Input: the function of SQLAlchemy's `run_transaction` builds a detached object, from a cache or from its key, edits it and adds it.
Another device commits during the first attempt. In the control, the function loads the object through its session.
Expected (PY5): the second attempt repeats the edit, and commits.
Fault: the call raises the first conflict. It compares edits by the identity of their objects, and each attempt has a new one.
"""

import pickle
from collections.abc import Callable

import sqlalchemy
from sqlalchemy import orm

from lazypage.sqlalchemy import run_transaction
from support import Cluster, check_result, exit_with_status


class Base(orm.DeclarativeBase):
    pass


class Ticket(Base):
    __tablename__ = "ticket"
    id: orm.Mapped[int] = orm.mapped_column(primary_key=True)
    title: orm.Mapped[str]


cluster = Cluster("--shards", 1)
volume = cluster.create_volume(
    "CREATE TABLE ticket(id INTEGER PRIMARY KEY, title); INSERT INTO ticket VALUES (1, 'draft')"
)
engine = sqlalchemy.create_engine(f"sqlite+lazypage:///{volume}?replica={cluster.create_path()}")
cached_ticket = pickle.dumps(run_transaction(engine, lambda session: session.get_one(Ticket, 1)))


def build_detached_ticket(_session: orm.Session) -> Ticket:
    ticket = Ticket(id=1)
    orm.make_transient_to_detached(ticket)
    return ticket


def check_edit(name: str, get_ticket: Callable[[orm.Session], Ticket]) -> None:
    pending_inserts, error = ["INSERT INTO ticket(title) VALUES ('theirs')"], None

    def save_edit(session: orm.Session) -> None:
        ticket = get_ticket(session)
        ticket.title = name
        session.add(ticket)
        session.flush()
        while pending_inserts:
            cluster.client.execute_remote(volume, pending_inserts.pop())

    try:
        run_transaction(engine, save_edit)
    except sqlalchemy.exc.OperationalError as failure:
        error = failure
    rows = cluster.read_committed_rows(volume, "SELECT title FROM ticket WHERE id = 1")
    check_result(name, rows == [(name,)], (rows, error))


check_edit("control: a loaded object", lambda session: session.get_one(Ticket, 1))
check_edit("a cached object", lambda _session: pickle.loads(cached_ticket))
check_edit("an object with only its key", build_detached_ticket)
exit_with_status()
