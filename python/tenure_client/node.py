"""What the program sees of a node. Nothing here takes a lock once the node has started, so it may all be called from a signal handler."""
import asyncio
import os
import selectors
import ssl
from typing import Any, Awaitable, Callable, Coroutine, Iterable, Mapping, Sequence

from .addresses import places_of
from .agent import MAX_BATCH, Agent
from .clock import POLL, Flag, now
from .cluster import Cluster
from .credentials import Credentials
from .errors import Refused
from .leases import Leases
from .log import Log
from .positions import Position, Positions, uint64
from .quorums import Quorum, fields_of
from .tasks import cancel_others, post, start_thread, within

MAX_SHARDS = 65536  # The most tokens that one heartbeat can name.
CALL_TIMEOUT = 10  # Seconds for which a call of the program's is tried, unless it says otherwise.
LOG_GRACE = 0.5  # How long close() waits for the last lines of the log.


class Node:
    """Stands for shards. Act on one only if token(shard) says so, and be done within `margin` seconds of asking.

    It returns once it has registered. It raises Refused if that can never succeed, and TimeoutError after `timeout` seconds.
    `position` says how far the replica of a shard has got, as (epoch, offset), (epoch, offset, unsure) or a bare number. If it returns
    None or raises, the node declines that shard for now, and a shard that it is handing on waits for it, unless it raises ReplicaDown.
    It is called on other threads, for several shards at once. `quorums` is as for declare_quorums.
    """

    def __init__(self, servers: str | Iterable[str], name: str, shards: Iterable[str], position: Callable[[str], Position | None],
                 ttl: float = 10, margin: float | None = None, tls: ssl.SSLContext | None = None, *, certs: str | os.PathLike[str] | None = None,
                 cluster_id: str = "", address: str = "", zone: str = "", timeout: float | None = None,
                 ordered: bool = False, generation: int = 0, quorums: Mapping[str, Quorum] | None = None) -> None:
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
        self._shards = frozenset(standing)
        declared = self._fields_of(quorums or {})
        self._log = Log()
        credentials = Credentials(tls, certs, self._log)
        self._cluster = Cluster(places_of(servers, credentials.scheme), credentials, interval, self._log)
        self._leases = Leases(ttl, margin)
        self._agent = Agent(name, ttl, interval, self._cluster, self._leases, Positions(position, self._log, ordered), self._log, declared)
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
            quorum = fields_of(members, copies)
            if (token := self.token(shard)) is None:
                raise Refused("STALE_TOKEN", f"this node does not lead shard {shard}")
            shards.append({"shard": shard, "token": token} | quorum)
        self._wait_for(lambda: self._agent.quorums.tell(shards), timeout)

    def declare_quorums(self, quorums: Mapping[str, Quorum], *, timeout: float | None = CALL_TIMEOUT) -> None:
        """Says which quorums these replicas keep to from their first write as holders, so that a first choice has one. It goes on after a TimeoutError."""
        declared = self._fields_of(quorums)
        self._wait_for(lambda: asyncio.shield(self._agent.declare(declared)), timeout)

    def restarted(self, *shards: str, timeout: float | None = CALL_TIMEOUT) -> None:
        """Says that the replicas of these shards have restarted, and may have lost data. Call it before they can be read again, even in a close.

        The node declines them until the cluster has heard, which goes on after a TimeoutError. A promotion may restart its replica on
        purpose, so a token that the program has been given stays good: release a shard that has been led. But it is given up after any lapse.
        """
        ours = self._ours(shards)
        self._wait_for(lambda: asyncio.shield(self._agent.restarted(ours)), timeout, closing_too=True)

    def release(self, *shards: str, timeout: float | None = CALL_TIMEOUT) -> None:
        """Stops giving out the shards' tokens, and releases them after the margin, as a failure to lead. It goes on after a TimeoutError."""
        ours = self._ours(shards)
        self._wait_for(lambda: asyncio.shield(self._agent.release(ours)), None if timeout is None else self._margin + timeout)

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

    def _ours(self, shards: Sequence[str]) -> list[str]:
        if not all(isinstance(shard, str) for shard in shards):
            raise TypeError("give each shard as an argument of its own, as in restarted(*shards)")
        return [shard for shard in dict.fromkeys(shards) if shard in self._shards]

    def _fields_of(self, quorums: Mapping[str, Quorum]) -> dict[str, dict[str, Any]]:
        if strangers := quorums.keys() - self._shards:
            raise ValueError(f"a quorum is declared for {min(strangers)}, which is not among the node's shards")
        return {shard: fields_of(*quorum) for shard, quorum in quorums.items()}

    def _wait_for(self, work: Callable[[], Awaitable[None]], timeout: float | None, closing_too: bool = False) -> None:
        """Has the loop make a call. It raises Refused or TimeoutError, or RuntimeError if the node ends."""
        def start() -> None:  # What work() does at once comes before any reading that ends later, however short the timeout is.
            asyncio.create_task(within(timeout, work())).add_done_callback(outcomes.append)

        self._refuse_a_fork()
        outcomes: list[asyncio.Task[None]] = []
        over = self._finished if closing_too else self.ended
        if not over.is_set():
            post(self._loop, start)
        while not outcomes and not over.wait(POLL / 10):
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
            self._agent.name_lock.release()
            self._loop.run_until_complete(asyncio.sleep(0))  # That closes the sockets.
            self._loop.close()
            self._log.close()
            self._finished.set()
