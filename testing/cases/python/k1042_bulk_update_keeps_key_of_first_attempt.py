"""Input: the function of Django's `run_transaction` saves a new customer, and links an existing ticket to it with `bulk_update`,
or with `save` in the control. Both objects were built before the call. Another device inserts a customer during the first attempt.
Expected (PY5, K1021): the ticket refers to the saved customer, or the call raises.
Fault: `bulk_update` records no instance, so the ticket keeps the key of the first attempt, which is the other device's customer.
"""

import django
from django.conf import settings
from django.db import models

import lazypage.django
from support import Cluster, check_result, exit_with_status

cluster = Cluster("--shards", 1)
volume = cluster.create_volume(
    """CREATE TABLE customer(id INTEGER PRIMARY KEY AUTOINCREMENT, name);
    CREATE TABLE ticket(id INTEGER PRIMARY KEY AUTOINCREMENT, customer_id);"""
)
options = {"replica": str(cluster.create_path())}
settings.configure(
    DATABASES={"default": {"ENGINE": "lazypage.django", "NAME": volume, "OPTIONS": options}}
)
django.setup()


class Customer(models.Model):
    name = models.TextField()

    class Meta:
        app_label, db_table = "tickets", "customer"


class Ticket(models.Model):
    customer = models.ForeignKey(Customer, models.CASCADE, null=True)

    class Meta:
        app_label, db_table = "tickets", "ticket"


def check_link(name: str, is_bulk: bool) -> None:
    pending_inserts = ["INSERT INTO customer(name) VALUES ('theirs')"]
    ticket = Ticket.objects.create()
    ticket.customer = customer = Customer(name="mine")

    def run_attempt() -> None:
        customer.save()
        if is_bulk:
            Ticket.objects.bulk_update([ticket], ["customer"])
        else:
            ticket.save()
        while pending_inserts:
            cluster.client.execute_remote(volume, pending_inserts.pop())

    lazypage.django.run_transaction(run_attempt)
    sql = f"SELECT name FROM customer WHERE id = (SELECT customer_id FROM ticket WHERE id = {ticket.pk})"
    rows = cluster.read_committed_rows(volume, sql)
    check_result(name, rows == [("mine",)], rows)


check_link("control: save", False)
check_link("bulk_update", True)
exit_with_status()
