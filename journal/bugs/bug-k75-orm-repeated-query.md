# K75: SQLAlchemy loses an update after a repeated query

Status: fixed

## Found by
A model tester of the connectors.

## Symptom
A session loaded a stock of 10, repeated its query after another device had taken 5, and stored 9.

## Cause
A repeated query replaced its recorded result, while the ORM keeps the attributes of the first.

## Fix
Under SQLAlchemy and Django, the write is based on every result. Sending BEGIN from the dialect was rejected: it breaks
`PRAGMA foreign_keys` in migrations, and applications that send their own.

## Cost
A session that sees a result change must roll back before it writes, even after `refresh`.

## Tests
`python/sqlalchemy_repeated_query_loses_update`, and `test_sqlalchemy.py`, also with `module=lazypage`.
