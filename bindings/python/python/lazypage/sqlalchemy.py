"""The SQLAlchemy dialect for `sqlite+lazypage:///VOLUME?replica=DIRECTORY`."""

import importlib
from collections.abc import Callable
from typing import Any

from sqlalchemy import URL, exc, pool, util
from sqlalchemy.dialects.sqlite.pysqlite import SQLiteDialect_pysqlite

_OPTION_PARSERS: dict[str, Callable[[Any], object]] = {
    "replica": str,
    "config": str,
    "mode": str,
    "offline": util.asbool,
    "auto_sync": util.asbool,
    "timeout": float,
    "user_version": int,
}


class LazypageDialect(SQLiteDialect_pysqlite):
    """SQLite's dialect on `lazypage.connect`. Each transaction begins with a sync by default."""

    driver = "lazypage"
    supports_statement_cache = True

    @classmethod
    def import_dbapi(cls) -> Any:
        return importlib.import_module("lazypage")

    @classmethod
    def get_pool_class(cls, url: URL) -> type[pool.Pool]:
        return pool.QueuePool

    def create_connect_args(self, url: URL) -> tuple[list[Any], dict[str, Any]]:
        if not url.database or "replica" not in url.query or url.host or url.username:
            raise exc.ArgumentError(
                f"URL {url} does not have the form sqlite+lazypage:///VOLUME?replica=DIRECTORY"
            )
        options: dict[str, Any] = {"auto_sync": True}
        for name, text in url.query.items():
            if name not in _OPTION_PARSERS:
                raise exc.ArgumentError(f"URL option {name!r} is not one of {[*_OPTION_PARSERS]}")
            options[name] = _OPTION_PARSERS[name](text)
        return [url.database, options.pop("replica")], options
