"""Input: one program on `sqlite3` and on the DB-API: an aggregate over no rows, an adapter for a
built-in type, and a write after a read that calls a nondeterministic function. No other device writes.
Expected: (C19, C21) the results of `sqlite3`. CPython tests the first two in `test_aggr_no_match` and
`test_caster_is_used`.
bb9feb3: the aggregate returns the result of `finalize` instead of NULL, so Django's `StdDev` and
`Variance` raise on an empty queryset. The adapter is ignored, and the unadapted value is stored. The
write raises ConflictError, as does Django's `order_by("?")` before a write in `atomic()`.
"""

import itertools
import sqlite3

import lazypage
from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = "CREATE TABLE reading(value); INSERT INTO reading VALUES (3)"


class Total:
    value = 0

    def step(self, value):
        self.value += value

    def finalize(self):
        return self.value


def aggregate_rows(connection, condition):
    connection.create_aggregate("python_total", 1, Total)
    return connection.execute(
        f"SELECT python_total(value) FROM reading WHERE {condition}"
    ).fetchall()


def insert_value(connection, value):
    return connection.execute("INSERT INTO reading VALUES (?) RETURNING value", (value,)).fetchall()


def insert_function_result(connection, step):
    connection.create_function("next_number", 0, itertools.count(1, step).__next__)
    return insert_value(connection, *connection.execute("SELECT next_number()").fetchone())


cluster = Cluster()
volume = cluster.create_volume(SETUP_SQL)
sqlite3.register_adapter(complex, str)
sqlite3.register_adapter(float, lambda value: round(value, 2))
for name, function, argument in [
    ("control: aggregate of one row", aggregate_rows, "true"),
    ("aggregate of no row", aggregate_rows, "false"),
    ("control: adapter for complex", insert_value, 1j),
    ("adapter for float", insert_value, 1.23456),
    ("control: write after a constant function", insert_function_result, 0),
    ("write after a nondeterministic function", insert_function_result, 1),
]:
    reference = sqlite3.connect(":memory:")
    reference.executescript(SETUP_SQL)
    expected = function(reference, argument)
    actual, error = capture_error(
        function, lazypage.connect(volume, cluster.create_path()), argument
    )
    check_result(name, actual == expected, f"expected {expected}, found {error or actual}")
exit_with_status()
