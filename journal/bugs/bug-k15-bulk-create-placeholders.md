# K15: Django's `bulk_create` leaves placeholders as keys

Status: fixed

## Found by
A documented limit of 0.2.0, reproduced by a model tester of the known issues.

## Symptom
Objects of a sequential table kept negative keys, and could not be saved again.

## Cause
The numbers were assigned from `post_save`, which `bulk_create` does not send.

## Fix
The INSERT compiler registers the callback, for every way of inserting.

## Cost
None.

## Tests
`python/k15_django_bulk_create_placeholders`, and the Django project's tests.
