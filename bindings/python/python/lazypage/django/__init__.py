"""The Django database backend: set `ENGINE` to "lazypage.django"."""

from collections.abc import Callable
from typing import TypeVar

from django.db import DEFAULT_DB_ALIAS, connections, transaction

from .inserted_objects import AttemptObjects, current_attempts

_Result = TypeVar("_Result")


def run_transaction(callback: Callable[[], _Result], using: str = DEFAULT_DB_ALIAS) -> _Result:
    """Runs `callback` in `atomic`, and again if another commit has come first.

    See `lazypage.Connection.run_transaction`.
    """
    connections[using].ensure_connection()
    run_atomically = transaction.atomic(using)(callback)
    objects = AttemptObjects(using)

    def run_attempt(_connection: object) -> _Result:
        objects.restore_keys()
        result: _Result = run_atomically()
        return result

    token = current_attempts.set((*current_attempts.get(), objects))
    try:
        result: _Result = connections[using].connection.run_transaction(run_attempt)
    finally:
        current_attempts.reset(token)
    return result
