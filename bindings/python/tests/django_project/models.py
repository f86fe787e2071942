from django.db import models


class Job(models.Model):
    title = models.CharField(max_length=80, unique=True)
    is_done = models.BooleanField(default=False)
    due_at = models.DateTimeField(null=True)
    price = models.DecimalField(max_digits=8, decimal_places=2, default=0)


class Note(models.Model):
    job = models.ForeignKey(Job, on_delete=models.CASCADE)
    details = models.JSONField(default=dict)
