"""Creates the tables and a row in each, and then rebuilds the parent table."""

from django.db import migrations, models


class Migration(migrations.Migration):
    operations = (
        migrations.CreateModel(
            "Job",
            [
                ("id", models.BigAutoField(primary_key=True)),
                ("title", models.CharField(max_length=80, unique=True)),
                ("due_at", models.DateTimeField(null=True)),
            ],
        ),
        migrations.CreateModel(
            "Note",
            [
                ("id", models.BigAutoField(primary_key=True)),
                ("job", models.ForeignKey("Job", on_delete=models.CASCADE)),
                ("details", models.JSONField(default=dict)),
            ],
        ),
        migrations.RunSQL("INSERT INTO django_project_job (id, title) VALUES (1, 'first')"),
        migrations.RunSQL("INSERT INTO django_project_note VALUES (1, 1, '{}')"),
        migrations.AddField("Job", "is_done", models.BooleanField(default=False)),
        migrations.AddField(
            "Job", "price", models.DecimalField(max_digits=8, decimal_places=2, default=0)
        ),
    )
