"""Date and time lookups on a column in plain SQL, so that a server can run them.

Django's SQLite backend uses Python functions for them, which a `checked` write cannot be based on.
Any other expression keeps those functions, since an index or a constraint allows no subquery.
"""

import calendar
import contextlib
import functools
import re
import sqlite3
from bisect import bisect_left
from collections.abc import Sequence
from datetime import UTC, datetime
from typing import Any
from zoneinfo import ZoneInfo

from django.db.backends.sqlite3 import operations as sqlite_operations

Fragment = tuple[str, Sequence[Any]]

_QUALIFIED_COLUMN = re.compile(r'("[^"]+"|\w+)\."[^"]+"')
# The names of fixed offsets, such as "-05", "-0500" and "UTC-05:00".
_FIXED_OFFSET = re.compile(r"(?:UTC)?([+-])(\d\d):?(\d\d)?:?(\d\d)?")
_DAY_S = 86_400
# No time zone changes its offset before the first year. After the last, each repeats a yearly rule.
_FIRST_YEAR, _LAST_YEAR = 1840, 2099

_EXTRACTIONS = {
    "year": "strftime('%%Y', {}) + 0",
    "iso_year": "strftime('%%G', {}) + 0",
    "quarter": "(strftime('%%m', {}) + 2) / 3",
    "month": "strftime('%%m', {}) + 0",
    "week": "strftime('%%V', {}) + 0",
    "day": "strftime('%%d', {}) + 0",
    "week_day": "strftime('%%w', {}) + 1",
    "iso_week_day": "strftime('%%u', {}) + 0",
    "hour": "strftime('%%H', {}) + 0",
    "minute": "strftime('%%M', {}) + 0",
    "second": "strftime('%%S', {}) + 0",
}
_DATE_TRUNCATIONS = {
    "year": "date({0}, 'start of year')",
    "quarter": "date({0}, 'start of month', -((strftime('%%m', {0}) - 1) %% 3) || ' months')",
    "month": "date({0}, 'start of month')",
    "week": "date({0}, '-6 days', 'weekday 1')",
    "day": "date({0})",
}
_TIME_FORMATS = {"hour": "%%H:00:00", "minute": "%%H:%%M:00", "second": "%%H:%%M:%%S"}
_TIME_TRUNCATIONS = {name: f"strftime('{text}', {{}})" for name, text in _TIME_FORMATS.items()}
_DATETIME_TRUNCATIONS = {
    **{name: f"{sql} || ' 00:00:00'" for name, sql in _DATE_TRUNCATIONS.items()},
    **{name: f"strftime('%%F {text}', {{}})" for name, text in _TIME_FORMATS.items()},
}


@functools.lru_cache(maxsize=64)
def _format_offset(zone_name: str) -> str:
    """Returns SQL for the zone's offset in seconds at the Unix time `t`: a binary search."""
    zone = ZoneInfo(zone_name)

    def get_offset(time_s: int) -> int:
        offset = datetime.fromtimestamp(time_s, zone).utcoffset()
        return int(offset.total_seconds()) if offset else 0

    start_s, end_s = (
        int(datetime(year, 1, 1, tzinfo=UTC).timestamp()) for year in (_FIRST_YEAR, _LAST_YEAR + 1)
    )
    transitions = [(start_s, get_offset(start_s))]
    for day_s in range(start_s, end_s, _DAY_S):
        if (offset := get_offset(day_s)) != transitions[-1][1]:
            times = range(day_s - _DAY_S, day_s + 1)
            index = bisect_left(times, True, key=lambda it: get_offset(it) != transitions[-1][1])
            transitions.append((times[index], offset))
    return _format_search(transitions)


def _format_search(transitions: Sequence[tuple[int, int]]) -> str:
    if len(transitions) == 1:
        return str(transitions[0][1])
    earlier, later = transitions[: len(transitions) // 2], transitions[len(transitions) // 2 :]
    return f"iif(t<{later[0][0]},{_format_search(earlier)},{_format_search(later)})"


def _format_local_time(column: str, zone_name: str) -> str:
    """Returns SQL for the UTC time in `column`, in whole seconds, as a time of `zone_name`."""
    if fixed_offset := _FIXED_OFFSET.fullmatch(zone_name):
        return "datetime(substr({}, 1, 19), '{}{}:{}:{}')".format(
            column, *fixed_offset.groups("00")
        )
    # A year after the last one has the transitions of any year whose March starts on the same day.
    years = {
        (calendar.weekday(it, 3, 1) + 1) % 7: it for it in range(_LAST_YEAR - 11, _LAST_YEAR + 1)
    }
    cases = " ".join(f"WHEN '{weekday}' THEN '{year}'" for weekday, year in years.items())
    year = f"substr({column}, 1, 4)"
    equivalent_year = f"CASE strftime('%%w', {year} || '-03-01') {cases} END"
    time = f"iif({year} > '{_LAST_YEAR}', {equivalent_year}, {year}) || substr({column}, 5, 15)"
    # OFFSET keeps SQLite from computing `t` again for each comparison.
    source = f"SELECT unixepoch({time}) AS t LIMIT 1 OFFSET 0"
    offset = f"(SELECT {_format_offset(zone_name)} FROM ({source}))"
    return f"datetime(substr({column}, 1, 19), {offset} || ' seconds')"


def _quote_value(connection: sqlite3.Connection, value: object) -> str:
    try:
        return str(connection.execute("SELECT quote(?)", (value,)).fetchone()[0])
    except (sqlite3.Error, OverflowError, ValueError):
        return repr(value)


class DatabaseOperations(sqlite_operations.DatabaseOperations):
    compiler_module = "lazypage.django.compiler"

    def _quote_params_for_last_executed_query(self, params: Sequence[Any]) -> tuple[str, ...]:
        """Django would query the volume after each logged statement. A failure of that query would
        replace the statement's result or error, which says whether its write is queued."""
        with contextlib.closing(sqlite3.connect(":memory:")) as connection:
            return tuple(_quote_value(connection, value) for value in params)

    def _format_lookup(self, template: str | None, sql: str, tzname: str | None) -> Fragment | None:
        """Applies `template` to the local time of `sql`. Returns None if that needs Python."""
        zone_name, stored_zone_name = self._convert_tznames_to_sql(tzname)
        if template is None or not _QUALIFIED_COLUMN.fullmatch(sql):
            return None
        if zone_name == stored_zone_name:
            # SQLite would round the fraction of a second.
            time = f"substr({sql}, 1, iif(substr({sql}, 3, 1) = ':', 8, 19))"
        elif stored_zone_name == "UTC" and (
            _FIXED_OFFSET.fullmatch(zone_name) or not re.search(r"\d:\d", zone_name)
        ):
            time = _format_local_time(sql, zone_name)
        else:
            return None
        return f"({template.format(time, column=sql)})", ()

    def date_extract_sql(self, lookup_type: str, sql: str, params: Any) -> Any:
        fragment = self._format_lookup(_EXTRACTIONS.get(lookup_type), sql, None)
        return fragment or super().date_extract_sql(lookup_type, sql, params)

    def time_extract_sql(self, lookup_type: str, sql: str, params: Any) -> Any:
        fragment = self._format_lookup(_EXTRACTIONS.get(lookup_type), sql, None)
        return fragment or super().time_extract_sql(lookup_type, sql, params)

    def datetime_extract_sql(self, lookup_type: str, sql: str, params: Any, tzname: Any) -> Any:
        fragment = self._format_lookup(_EXTRACTIONS.get(lookup_type), sql, tzname)
        return fragment or super().datetime_extract_sql(lookup_type, sql, params, tzname)

    def date_trunc_sql(self, lookup_type: str, sql: str, params: Any, tzname: Any = None) -> Any:
        fragment = self._format_lookup(_DATE_TRUNCATIONS.get(lookup_type), sql, tzname)
        return fragment or super().date_trunc_sql(lookup_type, sql, params, tzname)

    def time_trunc_sql(self, lookup_type: str, sql: str, params: Any, tzname: Any = None) -> Any:
        fragment = self._format_lookup(_TIME_TRUNCATIONS.get(lookup_type), sql, tzname)
        return fragment or super().time_trunc_sql(lookup_type, sql, params, tzname)

    def datetime_trunc_sql(self, lookup_type: str, sql: str, params: Any, tzname: Any) -> Any:
        fragment = self._format_lookup(_DATETIME_TRUNCATIONS.get(lookup_type), sql, tzname)
        return fragment or super().datetime_trunc_sql(lookup_type, sql, params, tzname)

    def datetime_cast_date_sql(self, sql: str, params: Any, tzname: Any) -> Any:
        fragment = self._format_lookup("date({})", sql, tzname)
        return fragment or super().datetime_cast_date_sql(sql, params, tzname)

    def datetime_cast_time_sql(self, sql: str, params: Any, tzname: Any) -> Any:
        fragment = self._format_lookup("time({}) || substr({column}, 20)", sql, tzname)
        return fragment or super().datetime_cast_time_sql(sql, params, tzname)
