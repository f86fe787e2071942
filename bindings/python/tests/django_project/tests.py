"""Tests for Django's own runner, which test_django.py starts."""

import random
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from tempfile import TemporaryDirectory
from zoneinfo import ZoneInfo

from django.db import IntegrityError, connection, transaction
from django.db.models import DateField, F, StdDev, TimeField
from django.db.models.functions import Coalesce, Extract, Trunc, TruncDate, TruncTime
from django.test import TestCase, TransactionTestCase
from django.utils import timezone

import lazypage
from lazypage.django import run_transaction

from .models import Job, Note

DUE_AT = datetime(2027, 3, 4, 5, 6, tzinfo=UTC)


class QueryTests(TestCase):
    def test_fields_round_trip(self) -> None:
        job = Job.objects.create(title="100%", is_done=True, due_at=DUE_AT, price=Decimal("9.95"))
        Note.objects.bulk_create(Note(job=job, details={"index": index}) for index in range(3))
        job = Job.objects.get(title__contains="0%", note__details__index=2)
        self.assertEqual((job.is_done, job.due_at, job.price), (True, DUE_AT, Decimal("9.95")))

    def test_date_lookup_in_a_fixed_offset_zone(self) -> None:
        Job.objects.create(title="pump", due_at=DUE_AT)
        for zone in (ZoneInfo("Etc/GMT+6"), *map(timezone.get_fixed_timezone, (-330, 345))):
            with timezone.override(zone):
                expected = DUE_AT.astimezone(zone)
                jobs = Job.objects.filter(
                    due_at__date=expected.date(), due_at__time=expected.time()
                )
                self.assertEqual(jobs.count(), 1)


class CommitTests(TransactionTestCase):
    def test_transaction_runs_again_after_another_commit(self) -> None:
        Job.objects.create(title="pump")
        read_titles: list[str] = []

        def extend_title() -> None:
            job = Job.objects.get()
            read_titles.append(job.title)
            if len(read_titles) == 1:
                volume = connection.settings_dict["NAME"]
                with TemporaryDirectory() as directory:
                    replica = lazypage.Client().open_replica(volume, directory)
                    replica.execute(f"UPDATE {Job._meta.db_table} SET title = 'valve'")
                    replica.close()
            job.title += " repair"
            job.save()
            Note.objects.create(job=job)

        run_transaction(extend_title)
        self.assertEqual(read_titles, ["pump", "valve"])
        self.assertEqual((Job.objects.get().title, Note.objects.count()), ("valve repair", 1))

    def test_functions_savepoints_and_constraints(self) -> None:
        with transaction.atomic():
            job = Job.objects.create(title="pump", due_at=DUE_AT)
            with self.assertRaises(IntegrityError), transaction.atomic():
                Job.objects.create(title="pump")
            Job.objects.filter(pk=job.pk).update(price=F("price") + 2)
        with self.assertRaises(IntegrityError), transaction.atomic():
            Note.objects.create(job_id=job.pk + 1)
        jobs = Job.objects.filter(due_at__month=3, title__regex="^p", price=2)
        self.assertEqual(jobs.aggregate(value=StdDev("id")), {"value": 0})
        self.assertEqual(jobs.delete()[0], 1)

    def test_write_follows_a_date_lookup(self) -> None:
        Job.objects.create(title="pump", due_at=DUE_AT)
        with transaction.atomic(), timezone.override("America/Chicago"):
            job = Job.objects.get(due_at__date="2027-03-03", due_at__hour=23)
            job.is_done = True
            job.save()
        self.assertEqual(Job.objects.filter(due_at__week_day=4).update(price=1), 1)
        self.assertTrue(Job.objects.get(price=1).is_done)

    def test_date_lookups_equal_those_of_the_python_functions(self) -> None:
        generator = random.Random(1)
        times = [DUE_AT + timedelta(days=generator.uniform(-70_000, 70_000)) for _ in range(300)]
        # The last microsecond before a transition of Chicago, and the first one after it.
        for year, day in [(2027, 14), (2400, 12)]:
            transition = datetime(year, 3, day, 8, tzinfo=UTC)
            times += [transition - timedelta(microseconds=1), transition]
        Job.objects.bulk_create(Job(title=str(time), due_at=time) for time in [*times, None])
        units = ["year", "quarter", "month", "week", "day", "hour", "minute", "second"]
        for zone in map(ZoneInfo, ["UTC", "America/Chicago", "Australia/Lord_Howe", "Asia/Tokyo"]):
            results = []
            # Only a lookup on a plain column is written in SQL.
            for source in (F("due_at"), Coalesce("due_at", "due_at")):
                names = [*units, "iso_year", "week_day", "iso_week_day"]
                lookups = [Extract(source, name, zone) for name in names]
                lookups += [Trunc(source, unit, tzinfo=zone) for unit in units]
                lookups += [Trunc(source, unit, DateField(), zone) for unit in units[:5]]
                lookups += [Trunc(source, unit, TimeField(), zone) for unit in units[5:]]
                lookups += [TruncDate(source, tzinfo=zone), TruncTime(source, tzinfo=zone)]
                rows = Job.objects.order_by("id").values_list(*lookups)
                results.append((list(rows), "django_date" in str(rows.query)))
            self.assertEqual(results, [(results[1][0], False), (results[1][0], True)])

    def test_object_of_a_sequential_table_has_its_number_after_the_commit(self) -> None:
        with connection.cursor() as cursor:
            cursor.execute(
                "CREATE TABLE lazypage_sequential_table AS SELECT 'django_project_job' name"
            )
        with transaction.atomic():
            jobs = [Job.objects.create(title=title) for title in ("pump", "valve")]
        jobs += Job.objects.bulk_create([Job(title="wall"), Job(title="window")])
        self.assertEqual(
            [job.pk for job in jobs], [job.pk for job in Job.objects.order_by("title")]
        )
        with connection.cursor() as cursor:
            cursor.execute("DROP TABLE lazypage_sequential_table")

    def test_aggregate_of_no_row_is_none(self) -> None:
        self.assertEqual(
            Job.objects.filter(title="").aggregate(value=StdDev("id")), {"value": None}
        )
