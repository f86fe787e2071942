"""Django's SQLite backend on `lazypage.connect`. `NAME` is the volume."""

import uuid
from collections.abc import Iterable, Mapping
from tempfile import TemporaryDirectory
from typing import Any, Self

from django.core.exceptions import ImproperlyConfigured
from django.db.backends.base.client import BaseDatabaseClient
from django.db.backends.base.creation import BaseDatabaseCreation
from django.db.backends.sqlite3 import _functions
from django.db.backends.sqlite3 import base as sqlite_backend
from django.db.backends.sqlite3.features import DatabaseFeatures as SQLiteFeatures
from django.utils.asyncio import async_unsafe

import lazypage

from .operations import DatabaseOperations


class CursorWrapper(lazypage.Cursor):
    """Accepts Django's `%s` and `%(name)s` placeholders."""

    def execute(self, sql: str, parameters: Any = None) -> Self:
        if parameters is None:
            return super().execute(sql)
        return super().execute(_convert_placeholders(sql, parameters), parameters)

    def executemany(self, sql: str, parameter_rows: Iterable[Any]) -> Self:
        rows = list(parameter_rows)
        return super().executemany(_convert_placeholders(sql, rows[0] if rows else ()), rows)


def _convert_placeholders(sql: str, parameters: object) -> str:
    names = list(parameters) if isinstance(parameters, Mapping) else None
    # The method uses no state of its cursor.
    convert_query: Any = sqlite_backend.SQLiteCursorWrapper.convert_query
    return str(convert_query(None, sql, param_names=names))


class DatabaseFeatures(SQLiteFeatures):
    can_clone_databases = False


class DatabaseClient(BaseDatabaseClient):
    """Makes `manage.py dbshell` open the shell of `lazypage sql`."""

    executable_name = "lazypage"

    @classmethod
    def settings_to_cmd_args_env(
        cls, settings_dict: dict[str, Any], parameters: Iterable[str]
    ) -> tuple[list[str], dict[str, str] | None]:
        options = settings_dict["OPTIONS"]
        arguments = [cls.executable_name, "sql", settings_dict["NAME"]]
        for name in ("replica", "config", "mode", "user_version", "cache_bytes"):
            if options.get(name) is not None:
                arguments += [f"--{name.replace('_', '-')}", str(options[name])]
        token = options.get("token")
        return [*arguments, *parameters], {"LAZYPAGE_TOKEN": token} if token else None


class DatabaseCreation(BaseDatabaseCreation):
    """Gives a test run a new volume and a temporary replica."""

    def _create_test_db(self, verbosity: int, autoclobber: bool, keepdb: bool = False) -> str:
        if keepdb:
            raise ImproperlyConfigured("lazypage.django does not support --keepdb")
        settings = self.connection.settings_dict
        self._create_client().create_volume(self._get_test_db_name())
        self._options, self._directory = settings["OPTIONS"], TemporaryDirectory()
        settings["OPTIONS"] = {
            **self._options,
            "replica": self._directory.name,
            "replica_root": None,
        }
        return self._get_test_db_name()

    def _destroy_test_db(self, test_database_name: str, verbosity: int) -> None:
        self._create_client().delete_volume(test_database_name)
        self._directory.cleanup()
        self.connection.settings_dict["OPTIONS"] = self._options

    def _get_test_db_name(self) -> str:
        test_settings = self.connection.settings_dict["TEST"]
        # A random name never belongs to a volume with data, or to a concurrent run.
        test_settings["NAME"] = test_settings["NAME"] or f"test-{uuid.uuid4()}"
        return str(test_settings["NAME"])

    def _create_client(self) -> lazypage.Client:
        options = self.connection.settings_dict["OPTIONS"]
        return lazypage.Client(options.get("config"), token=options.get("token"))


class DatabaseWrapper(sqlite_backend.DatabaseWrapper):
    """`OPTIONS` has `replica`, the directory, and any keyword argument of `lazypage.connect`."""

    display_name = "lazypage"
    Database = lazypage
    client_class: Any = DatabaseClient
    creation_class: Any = DatabaseCreation
    features_class = DatabaseFeatures
    ops_class = DatabaseOperations

    def get_connection_params(self) -> dict[str, Any]:
        parameters: dict[str, Any] = {"auto_sync": True, "shared": True}
        parameters |= super().get_connection_params()
        if "replica" not in parameters and "replica_root" not in parameters:
            raise ImproperlyConfigured(
                f"settings.DATABASES[{self.alias!r}]['OPTIONS']['replica'] must name a directory"
            )
        del parameters["uri"]
        parameters["volume"] = parameters.pop("database")
        parameters["directory"] = parameters.pop("replica", None)
        return parameters

    @async_unsafe
    def get_new_connection(self, conn_params: dict[str, Any]) -> Any:
        connection: Any = lazypage.connect(**conn_params)
        connection._configure_for_orm()
        _functions.register(connection)
        for sql in ("PRAGMA foreign_keys = ON", *self.init_commands):
            connection.execute(sql)
        return connection

    def create_cursor(self, name: str | None = None) -> Any:
        return self.connection.cursor(factory=CursorWrapper)

    def disable_constraint_checking(self) -> bool:
        # Django expects the pragma to be ignored within a transaction, where lazypage refuses it.
        self.ensure_connection()
        return not self.connection.in_transaction and bool(super().disable_constraint_checking())

    def is_in_memory_db(self) -> bool:
        return False
