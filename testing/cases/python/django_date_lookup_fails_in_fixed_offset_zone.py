"""Input: a Django `__date` lookup while the current time zone is a fixed offset, from
`get_fixed_timezone`, or `Etc/GMT+5`. Requires django~=5.2.
Expected: (C21) one row, or the count of Django's own SQLite backend.
bb9feb3: ZoneInfoNotFoundError for the key '-0500' or '-05'.
"""

import datetime
import sqlite3
import zoneinfo

import django
from django.conf import settings
from django.db import models
from django.utils import timezone

from support import Cluster, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE app_visit(id INTEGER PRIMARY KEY, start_time datetime);
    INSERT INTO app_visit VALUES (1, '2027-01-08 02:00:00')"""

cluster = Cluster()
reference_path = cluster.create_path()
sqlite3.connect(reference_path).executescript(SETUP_SQL)
settings.configure(
    USE_TZ=True,
    DATABASES={
        "default": {
            "ENGINE": "lazypage.django",
            "NAME": cluster.create_volume(SETUP_SQL),
            "OPTIONS": {"replica": cluster.create_path()},
        },
        "reference": {"ENGINE": "django.db.backends.sqlite3", "NAME": reference_path},
    },
)
django.setup()


class Visit(models.Model):
    start_time = models.DateTimeField()

    class Meta:
        app_label = "app"


for name, zone in [
    ("control: America/New_York", zoneinfo.ZoneInfo("America/New_York")),
    ("get_fixed_timezone(-300)", timezone.get_fixed_timezone(-300)),
    ("Etc/GMT+5", zoneinfo.ZoneInfo("Etc/GMT+5")),
]:
    with timezone.override(zone):
        visits = Visit.objects.filter(start_time__date=datetime.date(2027, 1, 7))
        expected = visits.using("reference").count()
        try:
            actual = visits.count()
        except Exception as error:
            actual = repr(error)
    check_result(name, actual in (1, expected), f"Django's own backend {expected}, found {actual}")
exit_with_status()
