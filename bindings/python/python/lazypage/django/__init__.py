"""The Django database backend: set `ENGINE` to "lazypage.django"."""

from collections.abc import Callable
from typing import TypeVar

from django.db import DEFAULT_DB_ALIAS, connections, transaction

_Result = TypeVar("_Result")


def run_transaction(callback: Callable[[], _Result], using: str = DEFAULT_DB_ALIAS) -> _Result:
    """Runs `callback` in `atomic`, and again if another commit has come first.

    See `lazypage.Connection.run_transaction`.
    """
    connections[using].ensure_connection()
    run_atomically = transaction.atomic(using)(callback)
    result: _Result = connections[using].connection.run_transaction(lambda _: run_atomically())
    return result
