"""Input: `run_transaction` saves an object that was built before the call, as `run_transaction(form.save)` does.
Another device commits an insert during the first attempt, so the function runs again. The controls have
no such commit, or build the object in the function. Requires Django and SQLAlchemy.
Expected (PY5, B1): the call stores the object and keeps the other device's row, or it raises.
Fault: Django's object keeps the id of the refused attempt, which the other device's row has taken. The
second attempt is an UPDATE of that row. SQLAlchemy's detached object loses its edit in the rollback, so the
second attempt stores nothing. Both calls return normally.
"""

import contextlib
from collections.abc import Callable

import django
import sqlalchemy
from django.conf import settings
from django.db import models
from sqlalchemy import orm

import lazypage.django
import lazypage.sqlalchemy
from support import Cluster, check_result, exit_with_status

cluster = Cluster()
volume = cluster.create_volume(
    """CREATE TABLE ticket(id INTEGER PRIMARY KEY AUTOINCREMENT, title);
    CREATE TABLE reply(id INTEGER PRIMARY KEY AUTOINCREMENT, ticket_id);"""
)
options = {"replica": str(cluster.create_path())}
settings.configure(
    DATABASES={"default": {"ENGINE": "lazypage.django", "NAME": volume, "OPTIONS": options}}
)
django.setup()
engine = sqlalchemy.create_engine(f"sqlite+lazypage:///{volume}?replica={cluster.create_path()}")


class DjangoTicket(models.Model):
    title = models.TextField()

    class Meta:
        app_label, db_table = "tickets", "ticket"


class DjangoReply(models.Model):
    ticket = models.ForeignKey(DjangoTicket, models.CASCADE)

    class Meta:
        app_label, db_table = "tickets", "reply"


class Base(orm.DeclarativeBase):
    pass


class AlchemyTicket(Base):
    __tablename__ = "ticket"
    id: orm.Mapped[int] = orm.mapped_column(primary_key=True)
    title: orm.Mapped[str]


def save_new_ticket(commit_other_insert: Callable[[], None]) -> None:
    lazypage.django.run_transaction(
        lambda: (DjangoTicket(title="mine").save(), commit_other_insert())
    )


def save_earlier_ticket(commit_other_insert: Callable[[], None]) -> None:
    ticket = DjangoTicket(title="mine")
    lazypage.django.run_transaction(lambda: (ticket.save(), commit_other_insert()))


def save_earlier_reply(commit_other_insert: Callable[[], None]) -> None:
    ticket = DjangoTicket(title="mine")
    reply = DjangoReply(ticket=ticket)
    lazypage.django.run_transaction(
        lambda: (DjangoTicket.objects.bulk_create([ticket]), reply.save(), commit_other_insert())
    )


def edit_detached_object(commit_other_insert: Callable[[], None]) -> None:
    ticket = AlchemyTicket(title="draft")
    lazypage.sqlalchemy.run_transaction(engine, lambda session: session.add(ticket))

    def save_edit(session: orm.Session) -> None:
        ticket.title = "mine"
        session.add(ticket)
        commit_other_insert()

    lazypage.sqlalchemy.run_transaction(engine, save_edit)


def save_detached_edit(commit_other_insert: Callable[[], None]) -> None:
    ticket = AlchemyTicket(title="draft")
    lazypage.sqlalchemy.run_transaction(engine, lambda session: session.add(ticket))
    ticket.title = "mine"
    lazypage.sqlalchemy.run_transaction(
        engine, lambda session: (session.add(ticket), commit_other_insert())
    )


def check_save(name: str, save: Callable[[Callable[[], None]], None], has_other: bool) -> None:
    cluster.client.execute_remote(volume, "DELETE FROM ticket")
    pending_inserts = ["INSERT INTO ticket(title) VALUES ('theirs')"] if has_other else []
    expected_titles = {"theirs"} if has_other else set()

    def commit_other_insert() -> None:
        while pending_inserts:
            cluster.client.execute_remote(volume, pending_inserts.pop())

    may_fail = has_other and save is save_detached_edit
    with contextlib.suppress(*[sqlalchemy.exc.OperationalError] * may_fail):
        save(commit_other_insert)
        expected_titles.add("mine")
    titles = {title for (title,) in cluster.read_committed_rows(volume, "SELECT title FROM ticket")}
    check_result(name, expected_titles <= titles, f"expected {expected_titles}, stored {titles}")


check_save("control: Django, an object of the function", save_new_ticket, True)
check_save("control: Django, one attempt", save_earlier_ticket, False)
check_save("control: SQLAlchemy, one attempt", save_detached_edit, False)
check_save("Django, two attempts", save_earlier_ticket, True)
check_save("SQLAlchemy, two attempts", save_detached_edit, True)
check_save("control: SQLAlchemy, an edit in the function", edit_detached_object, True)
check_save("Django, bulk_create and a foreign key", save_earlier_reply, True)
rows = cluster.read_committed_rows(
    volume, "SELECT title FROM reply JOIN ticket ON ticket.id = ticket_id"
)
check_result("the reply refers to its own ticket", rows == [("mine",)], rows)
exit_with_status()
