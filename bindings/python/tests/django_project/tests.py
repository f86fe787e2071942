"""Tests for Django's own runner, which test_django.py starts."""

from datetime import UTC, datetime
from decimal import Decimal

from django.db import IntegrityError, transaction
from django.db.models import F, StdDev
from django.test import TestCase, TransactionTestCase

from .models import Job, Note

DUE_AT = datetime(2027, 3, 4, 5, 6, tzinfo=UTC)


class QueryTests(TestCase):
    def test_fields_round_trip(self) -> None:
        job = Job.objects.create(title="100%", is_done=True, due_at=DUE_AT, price=Decimal("9.95"))
        Note.objects.bulk_create(Note(job=job, details={"index": index}) for index in range(3))
        job = Job.objects.get(title__contains="0%", note__details__index=2)
        self.assertEqual((job.is_done, job.due_at, job.price), (True, DUE_AT, Decimal("9.95")))


class CommitTests(TransactionTestCase):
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
