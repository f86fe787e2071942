"""Lets the connections of one process share a replica directory, as a connection pool needs."""

import contextlib
import os
import threading
import weakref
from collections.abc import Callable, Hashable

from ._native import Replica
from .errors import Error, build_error

_lock = threading.RLock()
_shared_replicas: weakref.WeakValueDictionary[Hashable, "SharedReplica"] = (
    weakref.WeakValueDictionary()
)
# The replicas that outlast their connections, least recently used first. The pool closes idle ones.
_retained_replicas: dict[Hashable, "SharedReplica"] = {}
_MAX_RETAINED_COUNT = 4096


def _replace_lock() -> None:
    """A thread of the parent, which the child does not have, may hold the lock during a fork."""
    global _lock
    _lock = threading.RLock()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_replace_lock)


class SharedReplica:
    """A replica that is closed with the last of its connections, unless it is retained."""

    def __init__(self, replica: Replica, config_content: bytes, cache_bytes: int | None) -> None:
        self.replica = replica
        self.config_content = config_content
        self.cache_bytes = cache_bytes
        self.users: weakref.WeakSet[ReplicaReference] = weakref.WeakSet()


def _end_retention(location: Hashable) -> None:
    shared = _retained_replicas.pop(location, None)
    if shared is not None and not shared.users:
        shared.replica.close()


class ReplicaReference:
    """One connection's use of a replica. Those with equal `location` and `token` share it.

    Another `config_content`, which may have a renewed token, opens a new replica. Unless the
    location `is_shared`, that must wait until the previous one has no connection.
    """

    def __init__(
        self,
        location: Hashable,
        token: str | None,
        open_replica: Callable[[], Replica],
        *,
        config_content: bytes,
        is_shared: bool,
        cache_bytes: int | None,
    ) -> None:
        self._location = (os.getpid(), location)
        key = (self._location, token)
        with _lock:
            shared = _shared_replicas.get(key)
            if (
                shared is None
                or shared.replica.is_closed
                or (shared.config_content != config_content and (is_shared or not shared.users))
            ):
                # Otherwise each new token would take a further directory and lease.
                _end_retention(self._location)
                shared = SharedReplica(open_replica(), config_content, cache_bytes)
                _shared_replicas[key] = shared
            if cache_bytes not in (None, shared.cache_bytes):
                message = (
                    f"cache_bytes is {cache_bytes}, but the replica is already open with "
                    f"cache_bytes={shared.cache_bytes}"
                )
                raise build_error({"error": "InvalidArgument", "message": message})
            shared.users.add(self)
        self._shared = shared
        self.replica = shared.replica

    def retain_replica(self) -> None:
        """Keeps the replica after its last connection, until another token uses its location."""
        with _lock:
            _end_retention(self._location)
            _retained_replicas[self._location] = self._shared
            if len(_retained_replicas) > _MAX_RETAINED_COUNT:
                _end_retention(next(iter(_retained_replicas)))

    def release_replica(self, deletes_if_unsynced: bool = False) -> None:
        """With `deletes_if_unsynced`, the last user deletes a replica that has never had data."""
        with _lock:
            self._shared.users.discard(self)
            if self._shared.users or _retained_replicas.get(self._location) is self._shared:
                return
            # The deletion is refused if the outbox has a write.
            with contextlib.suppress(Error):
                if deletes_if_unsynced and self.replica.get_status().lsn is None:
                    self.replica.set_offline(True)
                    self.replica.delete()
            self.replica.close()
