"""Undoes what a refused attempt of `run_transaction` has done to model instances.

Another device's row can take the key of a refused INSERT. An instance that kept it would update
that row in the next attempt, or refer to it.
"""

from collections.abc import Iterable
from contextvars import ContextVar
from typing import Any

from django.db.models.signals import pre_save


class AttemptObjects:
    """The instances that one attempt has saved to the database `alias`."""

    def __init__(self, alias: str) -> None:
        self.alias = alias
        self._keyless_instances: list[Any] = []
        self._saved_instances: list[Any] = []

    def add_instances(self, instances: Iterable[Any]) -> None:
        """Call it before `instances` get their keys from the database."""
        for instance in instances:
            self._saved_instances.append(instance)
            if instance.pk is None:
                self._keyless_instances.append(instance)

    def remove_assigned_keys(self) -> None:
        """Makes the inserted instances new again. `save` fills in the foreign keys to them."""
        inserted_ids = {id(instance) for instance in self._keyless_instances}
        for instance in self._saved_instances:
            for field in instance._meta.concrete_fields:
                if field.is_relation and id(field.get_cached_value(instance, None)) in inserted_ids:
                    # An assignment would also remove the related instance.
                    instance.__dict__[field.attname] = None
        for instance in self._keyless_instances:
            for model in (instance, *instance._meta.get_parent_list()):
                instance.__dict__[model._meta.pk.attname] = None
            instance._state.adding = True
        self._keyless_instances, self._saved_instances = [], []


current_attempts: ContextVar[tuple[AttemptObjects, ...]] = ContextVar("attempts", default=())


def record_instances(instances: list[Any], alias: str) -> None:
    """Notes `instances` in the running attempt on the database `alias`, if there is one."""
    for attempt in current_attempts.get():
        if attempt.alias == alias:
            attempt.add_instances(instances)


def _record_saved_instance(instance: Any, using: str, **_arguments: object) -> None:
    record_instances([instance], using)


pre_save.connect(_record_saved_instance)
