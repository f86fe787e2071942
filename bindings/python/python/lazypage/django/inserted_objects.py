"""Undoes what a refused attempt of `run_transaction` has done to model instances.

Another device's row can take the key of a refused INSERT. An instance that kept it would update
that row in the next attempt, or refer to it. A deleted instance has lost its key.
"""

import functools
import itertools
from collections.abc import Iterable
from contextvars import ContextVar
from typing import Any

from django.db.models import QuerySet
from django.db.models.deletion import Collector
from django.db.models.signals import pre_save


class AttemptObjects:
    """The instances that one attempt has saved to the database `alias`, or deleted from it."""

    def __init__(self, alias: str) -> None:
        self.alias = alias
        # By `id`: each instance, with its earlier key columns and `_state.adding`.
        self._states: dict[int, tuple[Any, dict[str, object], bool]] = {}

    def add_instances(self, instances: Iterable[Any]) -> None:
        """Call it before the keys of `instances` change."""
        for instance in instances:
            if id(instance) not in self._states:
                models = (instance, *instance._meta.get_parent_list())
                names = [model._meta.pk.attname for model in models]
                keys = {name: vars(instance)[name] for name in names if name in vars(instance)}
                self._states[id(instance)] = (instance, keys, instance._state.adding)

    def restore_keys(self) -> None:
        """Restores the instances. `save` fills in the foreign keys to the new ones again."""
        for instance, keys, is_adding in self._states.values():
            vars(instance).update(keys)
            instance._state.adding = is_adding
        for instance, _, _ in self._states.values():
            for field in instance._meta.concrete_fields:
                related = field.get_cached_value(instance, None) if field.is_relation else None
                if id(related) in self._states and getattr(related, "pk", None) is None:
                    # An assignment would also remove the related instance.
                    vars(instance)[field.attname] = None
        self._states.clear()


current_attempts: ContextVar[tuple[AttemptObjects, ...]] = ContextVar("attempts", default=())


def record_instances(instances: list[Any], alias: str) -> None:
    """Notes `instances` in the running attempt on the database `alias`, if there is one."""
    for attempt in current_attempts.get():
        if attempt.alias == alias:
            attempt.add_instances(instances)


def _record_saved_instance(instance: Any, using: str, **_arguments: object) -> None:
    record_instances([instance], using)


_delete_instances = Collector.delete
_update_instances = QuerySet.bulk_update


@functools.wraps(_update_instances)
def _record_and_update_instances(queryset: Any, objs: Any, *arguments: Any, **options: Any) -> Any:
    if attempts := current_attempts.get():
        objs = list(objs)
        # The database is not yet selected. The keys of another one's instance stay as they are.
        attempts[-1].add_instances(objs)
    return _update_instances(queryset, objs, *arguments, **options)


def _record_and_delete_instances(collector: Any) -> Any:
    if current_attempts.get():
        record_instances([*itertools.chain(*collector.data.values())], collector.using)
    return _delete_instances(collector)


pre_save.connect(_record_saved_instance)
# A receiver of `pre_delete` would make every deletion load its rows.
Collector.delete = _record_and_delete_instances
# It sends no signal.
QuerySet.bulk_update = _record_and_update_instances
