"""Lets the connections of one process share a replica directory, as a connection pool needs."""

import os
import threading
import weakref
from collections.abc import Callable, Hashable

from ._native import Replica
from .errors import build_error

_lock = threading.RLock()
_shared_replicas: weakref.WeakValueDictionary[Hashable, "SharedReplica"] = (
    weakref.WeakValueDictionary()
)
# The replicas that outlast their connections, least recently used first. The pool closes idle ones.
_retained_replicas: dict[Hashable, "SharedReplica"] = {}
_MAX_RETAINED_COUNT = 4096


class SharedReplica:
    """A replica that is closed with the last of its connections, unless it is retained."""

    def __init__(self, replica: Replica, cache_bytes: int | None) -> None:
        self.replica = replica
        self.cache_bytes = cache_bytes
        self.users: weakref.WeakSet[ReplicaReference] = weakref.WeakSet()


class ReplicaReference:
    """One connection's use of a replica. References with equal keys share the replica."""

    def __init__(
        self,
        key: Hashable,
        open_replica: Callable[[], Replica],
        cache_bytes: int | None,
        is_retained: bool,
    ) -> None:
        key = self._key = (os.getpid(), key)
        with _lock:
            shared = _shared_replicas.get(key)
            if shared is None or shared.replica.is_closed:
                shared = _shared_replicas[key] = SharedReplica(open_replica(), cache_bytes)
            if cache_bytes not in (None, shared.cache_bytes):
                message = (
                    f"cache_bytes is {cache_bytes}, but the replica is already open with "
                    f"cache_bytes={shared.cache_bytes}"
                )
                raise build_error({"error": "InvalidArgument", "message": message})
            shared.users.add(self)
            if _retained_replicas.pop(key, None) or is_retained:
                _retained_replicas[key] = shared
            if len(_retained_replicas) > _MAX_RETAINED_COUNT:
                del _retained_replicas[next(iter(_retained_replicas))]
        self._shared = shared
        self.replica = shared.replica

    def release_replica(self) -> None:
        with _lock:
            self._shared.users.discard(self)
            if not self._shared.users and self._key not in _retained_replicas:
                self.replica.close()
