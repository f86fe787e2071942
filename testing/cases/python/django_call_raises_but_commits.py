"""Input: with Django's backend, (a) offline, `create()` on a table that has been read, but whose
`sqlite_sequence` page is not resident; (b) `save()` of an existing object in `script` mode.
Requires django~=5.2.
Expected: (C21, C20, P2.2) the call succeeds and its row commits, or it raises and has no effect.
bb9feb3: (a) raises TypeError, and the INSERT is queued and commits, so each retry adds a duplicate.
(b) commits the UPDATE, and then raises IntegrityError.
"""

import django
from django.conf import settings
from django.db import connections, models

from support import Cluster, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE app_job(id INTEGER PRIMARY KEY AUTOINCREMENT, title TEXT);
    INSERT INTO app_job(title) VALUES ('pump')"""
MODES_BY_ALIAS = {"default": None, "partial": None, "checked": "checked", "script": "script"}

cluster = Cluster()
volumes = {alias: cluster.create_volume(SETUP_SQL) for alias in MODES_BY_ALIAS}
settings.configure(
    DATABASES={
        alias: {
            "ENGINE": "lazypage.django",
            "NAME": volumes[alias],
            "OPTIONS": {"replica": cluster.create_path(), "mode": mode},
        }
        for alias, mode in MODES_BY_ALIAS.items()
    }
)
django.setup()


class Job(models.Model):
    title = models.TextField()

    class Meta:
        app_label = "app"


def create_job_offline(alias):
    list(Job.objects.using(alias))
    replica = connections[alias].connection.replica
    if alias == "default":
        replica.download_volume()
    replica.set_offline(True)
    try:
        Job.objects.using(alias).create(title="roof")
    finally:
        upload_outbox(replica)


def save_job(alias):
    job = Job.objects.using(alias).get()
    job.title = "roof"
    job.save()


for name, function, alias in [
    ("control: offline create, all pages resident", create_job_offline, "default"),
    ("offline create", create_job_offline, "partial"),
    ("control: save in checked mode", save_job, "checked"),
    ("save in script mode", save_job, "script"),
]:
    error = None
    try:
        function(alias)
    except Exception as exception:
        error = exception
    rows = cluster.read_committed_rows(volumes[alias], "SELECT 1 FROM app_job WHERE title = 'roof'")
    expected_row_count = 0 if error and not name.startswith("control") else 1
    check_result(name, len(rows) == expected_row_count, f"{error!r}, {len(rows)} rows committed")
exit_with_status()
