"""The SQLAlchemy dialect for `sqlite+lazypage:///VOLUME?replica=DIRECTORY`."""

import importlib
from collections.abc import Callable
from typing import Any, TypeVar

from sqlalchemy import URL, Connection, Engine, event, exc, inspect, orm, pool, util
from sqlalchemy.dialects.sqlite.pysqlite import SQLiteDialect_pysqlite

from . import dbapi

_OPTION_PARSERS: dict[str, Callable[[Any], object]] = {
    "replica": str,
    "replica_root": str,
    "shared": util.asbool,
    "max_staleness": float,
    "config": str,
    "mode": str,
    "offline": util.asbool,
    "auto_sync": util.asbool,
    "reserve": util.asbool,
    "timeout": float,
    "user_version": int,
    "cache_bytes": int,
}
_CONNECTIONS_KEY = "lazypage_connections"
_Result = TypeVar("_Result")


def run_transaction(engine: Engine, callback: Callable[[orm.Session], _Result]) -> _Result:
    """Runs `callback` in a new session and commits, and repeats both if another commit came first.

    It raises that conflict instead if its rollback has discarded the edit of a detached object.
    See `lazypage.Connection.run_transaction`.
    """
    # The changed attributes of detached objects. A rollback expires them.
    all_edits: set[tuple[object, str]] = set()
    last_error: Exception | None = None
    with engine.connect() as connection:

        def run_attempt(_dbapi_connection: dbapi.Connection) -> _Result:
            nonlocal last_error
            edits: set[tuple[object, str]] = set()

            def record_edits(_session: orm.Session, instance: object) -> None:
                state: Any = inspect(instance)
                if state.has_identity:
                    new_edits = [(state.key, name) for name in state.committed_state]
                    edits.update(new_edits)
                    all_edits.update(new_edits)

            try:
                with orm.Session(connection, expire_on_commit=False) as session, session.begin():
                    event.listen(session, "before_attach", record_edits)
                    result = callback(session)
                    if last_error is not None and edits != all_edits:
                        raise last_error
                    return result
            except Exception as error:
                last_error = error
                raise

        dbapi_connection: Any = connection.connection.dbapi_connection
        result: _Result = dbapi_connection.run_transaction(run_attempt)
        return result


def _ping_connection(dbapi_connection: Any) -> bool:
    """Runs no statement, because that would begin the next transaction and take its sync."""
    dbapi_connection.cursor().close()
    return True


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

    def on_connect(self) -> Callable[[Any], None]:
        """Keeps SQLite's own `floor`. pysqlite's dialect replaces it by a Python function, which a
        `checked` write cannot call."""
        configure_connection: Callable[[Any], None] = super().on_connect()

        def configure_without_floor(dbapi_connection: dbapi.Connection) -> None:
            configure_connection(dbapi_connection)
            dbapi_connection.create_function("floor", 1, None)

        return configure_without_floor

    def do_ping(self, dbapi_connection: Any) -> bool:
        return _ping_connection(dbapi_connection)

    def create_connect_args(self, url: URL) -> tuple[list[Any], dict[str, Any]]:
        has_directory = "replica" in url.query or "replica_root" in url.query
        if not url.database or not has_directory or url.host or url.username:
            raise exc.ArgumentError(
                f"URL {url} does not have the form sqlite+lazypage:///VOLUME?replica=DIRECTORY"
            )
        options: dict[str, Any] = {"auto_sync": True, "shared": True}
        for name, text in url.query.items():
            if name not in _OPTION_PARSERS:
                raise exc.ArgumentError(f"URL option {name!r} is not one of {[*_OPTION_PARSERS]}")
            options[name] = _OPTION_PARSERS[name](text)
        return [url.database, options.pop("replica", None)], options


@event.listens_for(pool.Pool, "connect")
def _configure_connection(dbapi_connection: object, _record: object) -> None:
    if isinstance(dbapi_connection, dbapi.Connection):
        dbapi_connection._configure_for_orm()


@event.listens_for(Engine, "engine_connect")
def _replace_ping(connection: Connection) -> None:
    """An engine with `module=lazypage` has SQLite's dialect. It does not ping a new connection."""
    dbapi_connection: object = connection.connection.dbapi_connection
    if isinstance(dbapi_connection, dbapi.Connection):
        dialect: Any = connection.dialect
        dialect.do_ping = _ping_connection


@event.listens_for(orm.Session, "after_begin")
def _record_connection(session: orm.Session, _transaction: object, connection: Connection) -> None:
    dbapi_connection: object = connection.connection.dbapi_connection
    if isinstance(dbapi_connection, dbapi.Connection):
        session.info.setdefault(_CONNECTIONS_KEY, {})[connection.engine] = dbapi_connection


@event.listens_for(orm.Session, "after_commit")
def _replace_placeholders(session: orm.Session) -> None:
    """Gives each new object of a sequential table the number that its commit has assigned."""
    if session.in_nested_transaction():
        return
    for engine, connection in session.info.get(_CONNECTIONS_KEY, {}).items():
        numbers = connection.assigned_numbers
        for instance in list(session.identity_map.values()) if numbers else ():
            state = inspect(instance)
            column = state.mapper.primary_key[0]
            key = (column.table.name.lower(), state.identity[0])
            if key in numbers and session.get_bind(state.mapper).engine is engine:
                # Only an object outside the session can change its identity without an UPDATE.
                orm.make_transient(instance)
                setattr(instance, state.mapper.get_property_by_column(column).key, numbers[key])
                orm.make_transient_to_detached(instance)
                session.add(instance)


@event.listens_for(orm.Session, "after_transaction_end")
def _forget_connections(session: orm.Session, transaction: orm.SessionTransaction) -> None:
    if transaction.parent is None:
        session.info.pop(_CONNECTIONS_KEY, None)
