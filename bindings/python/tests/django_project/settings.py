"""The settings of the project that test_django.py runs."""

import os

SECRET_KEY = "test"
INSTALLED_APPS = ["django.contrib.auth", "django.contrib.contenttypes", "django_project"]
DEFAULT_AUTO_FIELD = "django.db.models.BigAutoField"
DATABASES = {
    "default": {
        "ENGINE": "lazypage.django",
        "NAME": os.environ.get("TEST_VOLUME", "missing"),
        "OPTIONS": {"replica": "replica", "mode": os.environ.get("TEST_MODE")},
    }
}
