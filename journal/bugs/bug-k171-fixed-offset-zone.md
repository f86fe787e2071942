# K171: Django's date lookups fail in a fixed-offset time zone

Status: fixed

## Found by
A model tester of the connectors.

## Symptom
ZoneInfoNotFoundError for the keys `-0500` and `-05`.

## Cause
Only an offset with a colon was recognized.

## Fix
Every form of a fixed offset becomes a modifier of `datetime`.

## Cost
None.

## Tests
`python/django_date_lookup_fails_in_fixed_offset_zone`, and the Django project's tests.
