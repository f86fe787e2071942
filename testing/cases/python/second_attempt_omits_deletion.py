"""Input: Django's `run_transaction` saves a formset that deletes a ticket, or a new object with a UUID key whose `save` adds a row
if `_state.adding` is set. Both were built before the call. Another device commits during the first attempt, or not in the controls.
Expected (PY5, K1021): the call stores everything, or it raises.
Fault: it returns normally without the deletion or the added row. The deleted object has no key any more, so the formset skips it.
An inserted object that had a key is not made new again.
"""

import uuid
from collections.abc import Callable
from typing import Any

import django
from django.conf import settings
from django.db import models
from django.forms import modelformset_factory

import lazypage.django
from support import Cluster, check_result, exit_with_status

cluster = Cluster("--shards", 1)
volume = cluster.create_volume(
    """CREATE TABLE ticket(id INTEGER PRIMARY KEY AUTOINCREMENT, title);
    CREATE TABLE customer(id TEXT PRIMARY KEY, name);
    CREATE TABLE log(value);"""
)
options = {"replica": str(cluster.create_path())}
settings.configure(
    DATABASES={"default": {"ENGINE": "lazypage.django", "NAME": volume, "OPTIONS": options}}
)
django.setup()


class Ticket(models.Model):
    title = models.TextField()

    class Meta:
        app_label, db_table = "tickets", "ticket"


class Customer(models.Model):
    id = models.UUIDField(primary_key=True, default=uuid.uuid4)
    name = models.TextField()

    class Meta:
        app_label, db_table = "tickets", "customer"

    def save(self, **options: Any) -> None:
        is_new = self._state.adding
        super().save(**options)
        if is_new:
            Ticket.objects.create(title=self.name)


def build_deletion(title: str) -> Callable[[], object]:
    ticket = Ticket.objects.create(title=title)
    formset_class = modelformset_factory(Ticket, fields=["title"], can_delete=True)
    values = {"TOTAL_FORMS": 1, "INITIAL_FORMS": 1, "0-id": ticket.pk, "0-DELETE": "on"}
    formset = formset_class({f"form-{name}": value for name, value in values.items()})
    assert formset.is_valid()
    return formset.save


def check_save(name: str, save: Callable[[], object], has_other: bool, expected_count: int) -> None:
    pending_inserts = ["INSERT INTO log VALUES (1)"] * has_other

    def run_attempt() -> None:
        save()
        while pending_inserts:
            cluster.client.execute_remote(volume, pending_inserts.pop())

    lazypage.django.run_transaction(run_attempt)
    rows = cluster.read_committed_rows(volume, f"SELECT * FROM ticket WHERE title = '{name}'")
    check_result(name, len(rows) == expected_count, rows)


for prefix, has_other in (("control: ", False), ("", True)):
    name = f"{prefix}a formset deletes a ticket"
    check_save(name, build_deletion(name), has_other, 0)
    name = f"{prefix}a new customer gets a ticket"
    check_save(name, Customer(name=name).save, has_other, 1)
exit_with_status()
