"""K15, a documented limit of C21. Requires Django.
Input: in `checked` mode, `bulk_create` inserts a ticket into a sequential table. The object is then
edited and saved.
Expected: (C21, W18) its key is the committed number, or None, as on a backend that returns no keys.
bb9feb3: its key is a negative placeholder.
"""

import django
from django.conf import settings
from django.db import Error, models, transaction

from support import Cluster, check_result, exit_with_status

cluster = Cluster("--shards", 1)
volume = cluster.create_volume(
    """CREATE TABLE ticket(id INTEGER PRIMARY KEY AUTOINCREMENT, title TEXT);
    CREATE TABLE lazypage_sequential_table(name TEXT PRIMARY KEY);
    INSERT INTO lazypage_sequential_table VALUES ('ticket')"""
)
options = {"replica": str(cluster.create_path()), "mode": "checked"}
database = {"ENGINE": "lazypage.django", "NAME": volume, "OPTIONS": options}
settings.configure(DATABASES={"default": database})
django.setup()


class Ticket(models.Model):
    title = models.TextField()

    class Meta:
        app_label, db_table = "tickets", "ticket"


for name, create_ticket in (
    ("control: create", lambda: Ticket.objects.create(title="single")),
    ("bulk_create", lambda: Ticket.objects.bulk_create([Ticket(title="bulk")])[0]),
):
    key, save_error = None, None
    try:
        with transaction.atomic():
            ticket = create_ticket()
        key = ticket.pk
        ticket.title += " edited"
        ticket.save()
    except Error as error:
        save_error = error
    rows = cluster.read_committed_rows(volume, "SELECT * FROM ticket")
    is_saved = save_error is None and key is not None and (key, ticket.title) in rows
    is_correct = is_saved or (key is None and not name.startswith("control"))
    check_result(name, is_correct, f"{key=}, {rows=}, {save_error=}")
exit_with_status()
