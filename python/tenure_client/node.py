"""A candidate for shards. The numbered rules are those of docs/use/protocol.md."""
import contextlib
import itertools
import math
import operator
import os
import queue
import secrets
import ssl
import threading
import time
from typing import Any, Callable, Iterable, TypeVar

from .clock import now
from .cluster import Cluster, Refused, TryAgain, log
from .connections import Connections

MAX_BATCH = 4096  # The most shards in one request.
MAX_SHARDS = 65536  # The most tokens that one heartbeat can name.

T = TypeVar("T")


def batches(items: list[T]) -> list[list[T]]:
    return [items[i:i + MAX_BATCH] for i in range(0, len(items), MAX_BATCH)]


class Node:
    """Stands for shards. Act on one only if token(shard) says so, and be done within `margin` seconds of asking.

    It returns once it has registered. It raises Refused if that can never succeed, and TimeoutError after `timeout` seconds.
    `position` says how far the replica of a shard has got. If it returns None or raises, the node declines that shard for now.

    `certs`, or `tls`, gains authentication, roles and privacy. It is off because it needs the cluster's certificates.
    Turn it on for anything beyond loopback. See journal/handshakes.md.
    """

    def __init__(self, servers: str | Iterable[str], name: str, shards: Iterable[str], position: Callable[[str], int | None],
                 ttl: float = 10, margin: float = 1, tls: ssl.SSLContext | None = None, *,
                 certs: str | os.PathLike[str] | None = None, address: str = "", zone: str = "", timeout: float | None = None) -> None:
        if isinstance(shards, str):
            raise TypeError(f"shards is a list of names, such as [{shards!r}]")
        if len(standing := list(dict.fromkeys(shards))) > MAX_SHARDS:
            raise ValueError(f"a node may stand for {MAX_SHARDS} shards, and not {len(standing)}")
        if not 1 <= ttl <= 60:
            raise ValueError(f"the ttl is {ttl}; it must be from 1 to 60 seconds")
        if not 0 <= margin <= ttl / 2:
            raise ValueError(f"the margin is {margin}; it must be from 0 to half of the ttl, to leave time for renewing")
        self.ended = threading.Event()  # Set once the node will never hold a lease again.
        self.error: Exception | None = None  # Why it ended, unless it was closed.
        self.beat_now = threading.Event()
        self.deadlines: dict[int, float] = {}  # By token.
        self._shards: dict[int, str] = {}  # By token.
        self._newest: dict[str, int] = {}  # Each shard's latest token, which may be dead.
        self._acting_until = 0.0  # The last moment at which the program may act on what token() has told it.
        self._position, self._ttl, self._margin = position, round(ttl, 3), margin
        self._interval = min(0.5, (ttl - margin) / 5)
        self._cluster = Cluster(servers, Connections(tls, certs), self._interval)
        self._lock = threading.Lock()
        self._notices = queue.Queue[Any]()
        self._ids = itertools.count(1)
        self._pid = os.getpid()
        self._me = {"node": name}
        self._give_up_at = math.inf if timeout is None else now() + timeout
        try:
            self._me |= self._register(address=address, zone=zone)
            self._forever(self._heartbeats)
            self._forever(self._follow_reshapes)
            for batch in batches(standing):
                self.insist("node/stand", candidacies=[{"shard": shard} for shard in batch], request_id=next(self._ids))
        except BaseException:
            self.close()
            raise
        self._give_up_at = math.inf
        self._forever(self._answer_notices)  # Beside the heartbeats, which must not wait for a grant.

    def token(self, shard: str) -> int | None:
        """Returns the shard's fencing token if this node may lead it for the next `margin` seconds."""
        if os.getpid() != self._pid:  # The parent could release a lease, and the child would never hear of it.
            raise RuntimeError("a Node does not survive a fork; make it in the process that uses it")
        with self._lock:
            token, until = self._newest.get(shard, 0), now() + self._margin
            if self.ended.is_set() or until >= self.deadlines.get(token, 0):
                return None
            self._acting_until = until
            return token

    @property
    def url(self) -> str:
        """The server to which the next call goes."""
        return self._cluster.url

    def close(self, timeout: float = 2) -> None:
        """Stops giving out tokens, waits out the margin of the last one, and hands every shard on.

        If the cluster cannot be told within about `timeout` seconds more, the leases run out instead.
        """
        if os.getpid() != self._pid:
            return
        self._end(None)
        time.sleep(max(0, self._acting_until - now()))  # Rule 3, and the proof that rule 6 asks for.
        give_up_at = now() + timeout
        while "incarnation" in self._me:
            try:
                self.call("node/deregister", release_all=True)
                break
            except (TryAgain, Refused) as error:
                if isinstance(error, Refused) or now() > give_up_at:
                    log.warning("the leases were not released, and will run out: %s", error)
                    break
        self._cluster.close()

    def __enter__(self) -> "Node":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def call(self, path: str, **request: Any) -> Any:
        """Makes one attempt at a call about the cluster, or one that a node makes under its own name."""
        return self._cluster.call(path, **(request if path.startswith("cluster/") else self._me | request))

    def insist(self, path: str, **request: Any) -> Any:
        """Repeats such a call until it is answered, or the node has ended."""
        while True:
            try:
                return self.call(path, **request)
            except TryAgain as error:
                if self.ended.is_set():
                    raise
                if now() > self._give_up_at:
                    raise TimeoutError(f"no leader has answered; the last try was {error}") from None

    def try_once(self, path: str, **request: Any) -> None:
        """If a bid is lost we are asked again, and if a release is, the lease runs out."""
        try:
            self.call(path, **request)
        except (TryAgain, Refused) as error:
            log.info("%s failed: %s", path, error)

    def accept(self, shards: list[str]) -> None:
        first_sent = now()  # Rule 1.
        answer = self.insist("lease/accept", shards=shards, ttl=f"{self._ttl}s", request_id=next(self._ids))
        won = {token: shard for shard, token in zip(shards, map(int, answer["tokens"])) if token}
        with self._lock:
            for token, shard in won.items():
                self._shards[token] = shard
                self._newest[shard] = token
                self.deadlines[token] = first_sent + 0.99 * self._ttl
        for token, shard in won.items():
            log.info("leading %s under token %d", shard, token)

    def _register(self, **request: Any) -> Any:
        request |= {"request_id": secrets.randbits(64), "heartbeat_interval": f"{self._interval:.3f}s"}
        while True:
            status = self.insist("cluster/status")
            self._cluster.adopt(status)
            try:
                return self.insist("node/register", if_none_since=status["revision"], **request)
            except Refused as refusal:
                if refusal.reason != "TOO_OLD":
                    raise

    def _end(self, error: Exception | None) -> None:
        with self._lock:
            if self.ended.is_set():
                return
            self.error = error
            self.ended.set()
        self.beat_now.set()
        self._notices.put(None)
        if error:
            log.error("node %s has ended, and leads nothing: %s", self._me["node"], error, exc_info=not isinstance(error, Refused))

    def _forever(self, work: Callable[[], None]) -> None:
        def run() -> None:
            try:
                work()
            except Exception as error:  # Rule 5: STALE_INCARNATION is raised like any other final refusal.
                self._end(error)
            finally:
                self._end(None)
        threading.Thread(target=run, name=f"tenure{work.__name__}", daemon=True).start()

    def _follow_reshapes(self) -> None:
        while not self.ended.wait(1):  # A newcomer is listed for longer than this before the old servers may go.
            with contextlib.suppress(TryAgain, Refused):
                if config := self.call("cluster/describe").get("configuration"):
                    self._cluster.learn(int(config["number"]), config["servers"])

    def _heartbeats(self) -> None:
        kept, lapses_at, late_until = True, now() + self._ttl, 0.0
        while not self.ended.is_set():
            with self._lock:
                token_sum, soon = sum(self.deadlines) % 2**64, now() + self._margin
                named = {token for token, deadline in self.deadlines.items() if not kept or soon >= deadline}
            sent = now()  # Rule 1.
            try:
                answer = self.call("node/heartbeat", keep_all=True, if_token_sum=token_sum, tokens=list(named),
                                   in_part=True, late=sent > lapses_at or sent < late_until)
            except TryAgain:
                continue
            if now() > lapses_at:
                log.warning("no heartbeat was answered in time, so this node led nothing for %.1f s", now() - lapses_at)
                late_until = now() + 1
            lapses_at = sent + 0.99 * self._ttl - self._margin
            if kept and not answer.get("kept"):
                self.beat_now.set()
            kept = answer.get("kept", False)
            self._count(answer, named, sent)
            if "notice" in answer:
                self._notices.put(answer["notice"])
            self.beat_now.wait(sent + self._interval - now())
            self.beat_now.clear()

    def _count(self, answer: Any, named: set[int], sent: float) -> None:
        lost = self._forget(answer.get("stale", []))  # Rule 4.
        withheld = set(map(int, answer.get("withheld", [])))
        with self._lock:
            arrived = now()
            for token, deadline in self.deadlines.items():
                if token not in withheld and (token in named or answer.get("kept") and arrived < deadline):  # Rules 7 and 8.
                    self.deadlines[token] = max(deadline, sent + 0.99 * self._ttl)
        for token, shard in lost.items():
            log.warning("lost %s: token %d has expired or was revoked", shard, token)

    def _forget(self, tokens: list[str]) -> dict[int, str]:
        with self._lock:
            known = {token: self._shards[token] for token in map(int, tokens) if token in self._shards}
            for token in known:
                del self._shards[token], self.deadlines[token]
        return known

    def _answer_notices(self) -> None:
        while (notice := self._notices.get()) is not None and not self.ended.is_set():
            for shards in batches(notice.get("canvass", [])):
                self.try_once("node/bid", bids=[self._bid(shard) | {"canvassed_at": notice["revision"]} for shard in shards])
                self.beat_now.set()
            for shards in batches(notice.get("invite", [])):
                self.accept(shards)
            # Rule 3. Only a new accept wins a token, so one that is forgotten cannot come back.
            if yielded := self._forget(notice.get("yield", [])):
                threading.Timer(self._margin, self._release, [yielded]).start()

    def _bid(self, shard: str) -> dict[str, object]:
        try:
            if (position := self._position(shard)) is not None:
                if not 0 <= operator.index(position) < 2**64:
                    raise ValueError(f"{position} is not from 0 to 2**64 - 1")
                return {"shard": shard, "position": int(position)}
        except Exception:
            log.exception("declining %s, since its position could not be read", shard)
        return {"shard": shard, "decline": True}

    def _release(self, leases: dict[int, str]) -> None:
        for token, shard in leases.items():
            log.info("giving up %s, as an operator has asked", shard)
        for tokens in batches(list(leases)):
            self.try_once("lease/releasemany", shards=[leases[token] for token in tokens], tokens=tokens)
