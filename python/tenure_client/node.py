"""What the program sees of a node. Nothing here takes a lock once the node has started, so it may all be called from a signal handler."""
import asyncio
import os
import selectors
import ssl
from typing import Any, Callable, Coroutine, Iterable

from .addresses import places_of
from .agent import MAX_BATCH, Agent
from .clock import Flag, now
from .cluster import Cluster
from .credentials import Credentials
from .leases import Leases
from .log import Log
from .positions import Positions
from .tasks import cancel_others, post, start_thread

MAX_SHARDS = 65536  # The most tokens that one heartbeat can name.
LOG_GRACE = 0.5  # How long close() waits for the last lines of the log.


class Node:
    """Stands for shards. Act on one only if token(shard) says so, and be done within `margin` seconds of asking.

    It returns once it has registered. It raises Refused if that can never succeed, and TimeoutError after `timeout` seconds.
    `position` says how far the replica of a shard has got. If it returns None or raises, the node declines that shard for now.
    It is called on other threads, for several shards at once.
    """

    def __init__(self, servers: str | Iterable[str], name: str, shards: Iterable[str], position: Callable[[str], int | None],
                 ttl: float = 10, margin: float | None = None, tls: ssl.SSLContext | None = None, *, certs: str | os.PathLike[str] | None = None,
                 cluster_id: str = "", address: str = "", zone: str = "", timeout: float | None = None) -> None:
        if isinstance(shards, str):
            raise TypeError(f"shards is a list of names, such as [{shards!r}]")
        if len(standing := list(dict.fromkeys(shards))) > MAX_SHARDS:
            raise ValueError(f"a node may stand for {MAX_SHARDS} shards, and not {len(standing)}")
        if not 1 <= ttl <= 60:
            raise ValueError(f"the ttl is {ttl}; it must be from 1 to 60 seconds")
        if margin is None:
            raise TypeError("give a margin: the most seconds that a piece of work takes, from asking token() to its last effect")
        if not 0 <= margin <= ttl / 2:
            raise ValueError(f"the margin is {margin}; it must be from 0 to half of the ttl, to leave time for renewing")
        ttl, interval = round(ttl, 3), min(0.5, (ttl - margin) / 5)
        cluster_id = cluster_id.strip()  # As it may have been read from a file.
        self._log = Log()
        credentials = Credentials(tls, certs, self._log)
        self._cluster = Cluster(places_of(servers, credentials.scheme), credentials, interval, self._log)
        self._leases = Leases(ttl, margin)
        self._agent = Agent(name, ttl, interval, self._cluster, self._leases, Positions(position, self._log), self._log)
        self.ended = self._agent.ended  # Set once the node will never hold a lease again.
        self._margin, self._calls_to_leave = margin, 3 + len(standing) // MAX_BATCH
        self._pid = os.getpid()
        self._finished = Flag()
        self._loop = asyncio.SelectorEventLoop(selectors.PollSelector())  # A forked child would share an epoll, and could take our sockets out of it.
        try:
            start_thread("log", self._log.write)
            start_thread("certs", lambda: credentials.follow(until=self.ended))
            start_thread("loop", lambda: self._run(self._agent.run(cluster_id, {"address": address, "zone": zone}, standing, timeout)))
            self._agent.started.wait()
            if self.error:
                raise self.error
        except BaseException:
            self._close(planned=False)
            raise

    def token(self, shard: str) -> int | None:
        """Returns the shard's fencing token if this node may lead it for the next `margin` seconds."""
        if os.getpid() != self._pid:  # The parent could release a lease, and the child would never hear of it.
            raise RuntimeError("a Node does not survive a fork; make it in the process that uses it")
        token = self._leases.token(shard)
        return None if self.ended.is_set() else token

    @property
    def error(self) -> Exception | None:
        """Why it ended, unless it was closed."""
        return self._agent.error

    @property
    def url(self) -> str:
        """The server that answered last."""
        return self._cluster.url

    def close(self, timeout: float = 2) -> None:
        """Stops giving out tokens, waits out the margin, and hands every shard on.

        If the cluster leaves a call of that unanswered for `timeout` seconds, the leases run out instead. A last position is waited for until it has hung for 15 s.
        """
        self._close(planned=True, timeout=timeout)

    def __enter__(self) -> "Node":
        return self

    def __exit__(self, _kind: object, error: BaseException | None, _traceback: object) -> None:
        self._close(planned=not isinstance(error, Exception))  # A program that crashes whenever it leads must not be chosen for ever.

    def _close(self, planned: bool, timeout: float = 2) -> None:
        if os.getpid() != self._pid:
            return
        self.ended.set()
        post(self._loop, self._agent.close, planned, timeout)
        began, patience = now(), self._margin + self._calls_to_leave * timeout
        while not self._finished.wait(began + patience - now()) and self._agent.leaving_since > began:
            began = self._agent.leaving_since
        self._log.written.wait(LOG_GRACE)

    def _run(self, work: Coroutine[Any, Any, None]) -> None:
        try:
            self._loop.run_until_complete(work)
        finally:
            self._loop.run_until_complete(cancel_others())
            self._cluster.close()
            self._loop.run_until_complete(asyncio.sleep(0))  # That closes the sockets.
            self._loop.close()
            self._log.close()
            self._finished.set()
