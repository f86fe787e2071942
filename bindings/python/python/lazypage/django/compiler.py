"""Django's SQL compilers. An INSERT gives new objects of a sequential table their numbers."""

from typing import Any

from django.db.models.sql import compiler

from .inserted_objects import record_instances

SQLCompiler = compiler.SQLCompiler
SQLDeleteCompiler = compiler.SQLDeleteCompiler
SQLUpdateCompiler = compiler.SQLUpdateCompiler
SQLAggregateCompiler = compiler.SQLAggregateCompiler


class SQLInsertCompiler(compiler.SQLInsertCompiler):
    def execute_sql(self, returning_fields: Any = None) -> Any:
        # `bulk_create` sends no signal.
        record_instances(list(self.query.objs), self.connection.alias)
        rows = super().execute_sql(returning_fields)
        database, table = self.connection, self.query.get_meta().db_table.lower()
        instances = list(self.query.objs)

        def replace_placeholders() -> None:
            numbers = database.connection.assigned_numbers
            for instance in instances if numbers else ():
                instance.pk = numbers.get((table, instance.pk), instance.pk)

        has_placeholder = any(isinstance(value, int) and value < 0 for row in rows for value in row)
        if has_placeholder and database.in_atomic_block:
            # It runs before the application's callbacks, which may commit again or read a number.
            callback = (set(database.savepoint_ids), replace_placeholders, False)
            database.run_on_commit.insert(0, callback)
        return rows
