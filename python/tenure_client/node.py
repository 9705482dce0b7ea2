"""What the program sees of a node. Nothing here takes a lock once the node has started, so it may all be called from a signal handler."""
import asyncio
import os
import selectors
import ssl
from typing import Any, Callable, Coroutine, Iterable, Mapping, Sequence

from .addresses import places_of
from .agent import MAX_BATCH, Agent
from .clock import POLL, Flag, now
from .cluster import Cluster
from .credentials import Credentials
from .errors import Refused
from .leases import Leases
from .log import Log
from .positions import Position, Positions, uint64
from .quorums import Quorum
from .tasks import cancel_others, post, start_thread, within

MAX_SHARDS = 65536  # The most tokens that one heartbeat can name.
CALL_TIMEOUT = 10  # Seconds for which a call of the program's is tried, unless it says otherwise.
LOG_GRACE = 0.5  # How long close() waits for the last lines of the log.


class Node:
    """Stands for shards. Act on one only if token(shard) says so, and be done within `margin` seconds of asking.

    It returns once it has registered. It raises Refused if that can never succeed, and TimeoutError after `timeout` seconds.
    `position` says how far the replica of a shard has got, as (epoch, offset) or as a bare number. If it returns None or raises, the
    node declines that shard for now. It is called on other threads, for several shards at once.
    """

    def __init__(self, servers: str | Iterable[str], name: str, shards: Iterable[str], position: Callable[[str], Position | None],
                 ttl: float = 10, margin: float | None = None, tls: ssl.SSLContext | None = None, *, certs: str | os.PathLike[str] | None = None,
                 cluster_id: str = "", address: str = "", zone: str = "", timeout: float | None = None,
                 ordered: bool = False, generation: int = 0) -> None:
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
        registration: dict[str, Any] = {"address": address, "zone": zone}
        if uint64(generation):
            registration["generation"] = int(generation)
        self._log = Log()
        credentials = Credentials(tls, certs, self._log)
        self._cluster = Cluster(places_of(servers, credentials.scheme), credentials, interval, self._log)
        self._leases = Leases(ttl, margin)
        self._agent = Agent(name, ttl, interval, self._cluster, self._leases, Positions(position, self._log, ordered), self._log)
        self.ended = self._agent.ended  # Set once the node will never hold a lease again.
        self._margin, self._calls_to_leave = margin, 3 + len(standing) // MAX_BATCH
        self._pid = os.getpid()
        self._finished = Flag()
        self._loop = asyncio.SelectorEventLoop(selectors.PollSelector())  # A forked child would share an epoll, and could take our sockets out of it.
        try:
            start_thread("log", self._log.write)
            start_thread("certs", lambda: credentials.follow(until=self.ended))
            start_thread("loop", lambda: self._run(self._agent.run(cluster_id, registration, standing, timeout)))
            self._agent.started.wait()
            if self.error:
                raise self.error
        except BaseException:
            self._close(planned=False)
            raise

    def token(self, shard: str) -> int | None:
        """Returns the shard's fencing token if this node may lead it for the next `margin` seconds."""
        self._refuse_a_fork()
        token = self._leases.token(shard)
        return None if self.ended.is_set() or self._agent.machine.has_changed() else token

    def set_quorum(self, shard: str, members: Sequence[str] = (), copies: int = 0, *, timeout: float | None = CALL_TIMEOUT) -> None:
        """Says that every write which this holder confirms is on `copies` of the `members`. With neither, it removes the shard's quorum.

        To weaken a quorum, wait for this to return before telling the database. To strengthen one, tell the database first.
        """
        self.set_quorums({shard: Quorum(members, copies)}, timeout=timeout)

    def set_quorums(self, quorums: Mapping[str, Quorum], *, timeout: float | None = CALL_TIMEOUT) -> None:
        """Is set_quorum for many shards, in few calls. If it raises, some may have been set."""
        shards: list[dict[str, Any]] = []
        for shard, (members, copies) in quorums.items():
            if isinstance(members, str):
                raise TypeError(f"members is a list of names, such as [{members!r}]")
            if (token := self.token(shard)) is None:
                raise Refused("STALE_TOKEN", f"this node does not lead shard {shard}")
            shards.append({"shard": shard, "token": token})
            if members or copies:
                shards[-1]["quorum"] = {"members": list(members), "copies": uint64(copies)}
        self._wait_for(lambda: self._agent.quorums.tell(shards), timeout)

    def restarted(self, *shards: str, timeout: float | None = CALL_TIMEOUT) -> None:
        """Says that the replicas of these shards have restarted, and may have lost data. Call it before they can be read again.

        The node declines them until the cluster has heard, which goes on after a TimeoutError. It releases no lease.
        """
        if not all(isinstance(shard, str) for shard in shards):
            raise TypeError("give each shard as an argument of its own, as in restarted(*shards)")
        self._wait_for(lambda: self._agent.restarted(list(shards)), timeout)

    def follows(self, shard: str, token: int, *, timeout: float | None = CALL_TIMEOUT) -> None:
        """Says that the replica, which gives bare numbers, follows the holder of that token and has no write which that one lacks."""
        self._wait_for(lambda: self._agent.follows(shard, uint64(token)), timeout)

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

    def _refuse_a_fork(self) -> None:
        if os.getpid() != self._pid:  # The parent could release a lease, and the child would never hear of it.
            raise RuntimeError("a Node does not survive a fork; make it in the process that uses it")

    def _wait_for(self, work: Callable[[], Coroutine[Any, Any, None]], timeout: float | None) -> None:
        """Has the loop make a call. It raises Refused or TimeoutError, or RuntimeError if the node ends."""
        def start() -> None:
            asyncio.create_task(attempt()).add_done_callback(outcomes.append)

        async def attempt() -> None:
            await within(timeout, work())

        self._refuse_a_fork()
        outcomes: list[asyncio.Task[None]] = []
        if not self.ended.is_set():
            post(self._loop, start)
        while not outcomes and not self.ended.wait(POLL / 10):
            pass
        if not outcomes or outcomes[0].cancelled():
            raise RuntimeError("the node has ended") from self.error
        outcomes[0].result()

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
