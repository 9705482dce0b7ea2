"""Turns canvasses into bids. A shard has one reading at a time, and one that is slow or stuck holds up no other."""
import asyncio
import collections
import contextlib
import math
import operator
import queue
from typing import Any, Callable

from .clock import ThreadClock, now
from .log import Log
from .tasks import post, start_thread

HUNG_AFTER = 15  # Seconds. A replica whose reading has stood still for so long counts as down until that returns.
ROUND = 1  # Readings that are asked for within so many seconds may queue in any order.
MAX_READERS = 1024  # Threads. While so many readings are stuck, the rest wait.
ADD_READER_EVERY = 0.001  # While readings wait. So quick ones share a few threads, and slow ones have one each.
SHARE_OF_A_CORE = 0.2  # None is added while they use more than this between them...
MAX_DEBT = 0.25  # ...or have within so many seconds.


class Round:
    """Readings that were asked for together. They may queue for a thread or a connection, so none is late while those that it may be behind succeed."""

    def __init__(self) -> None:
        self.began = self.moved = now()
        self.open = 0


class Positions:
    def __init__(self, read: Callable[[str], int | None], log: Log) -> None:
        self._read, self._log = read, log
        self._open: dict[str, Round] = {}  # The shards that have a bid to come.
        self._rounds: list[Round] = []  # Theirs, oldest first. Readers range over it, so it is replaced and not changed.
        self._unread: set[str] = set()  # Those whose reading has yet to return.
        self._read_at: dict[str, float] = {}  # Each shard's last success.
        self._asked: dict[str, int] = {}  # The revision of each one's latest canvass, until a reading begins.
        self._owed: dict[str, int] = {}  # The token of each shard whose last position the cluster has yet to hear of.
        self._hung: dict[str, int] = {}  # The canvasses to decline for those that have hung.
        self._waiting: collections.deque[str] = collections.deque()  # Readers take from this...
        self._done: collections.deque[tuple[str, int, int, int | None]] = collections.deque()  # ...and add to this.
        self._readers: set[ThreadClock] = set()  # Each adds and removes its own.
        self._paid_at = 0.0  # When they will be back within their share.
        self._wanted, self._ready = asyncio.Event(), asyncio.Event()

    def ask(self, shard: str, revision: int) -> None:
        self._asked[shard] = max(revision, self._asked.get(shard, 0))
        if shard not in self._open:
            if not self._rounds or now() - self._rounds[-1].began > ROUND:
                self._rounds = [each for each in self._rounds if each.open] + [Round()]
            self._open[shard] = self._rounds[-1]
            self._open[shard].open += 1
            self._unread.add(shard)
            self._waiting.append(shard)
            self._wanted.set()
        elif self._has_hung(shard):
            self._hung[shard] = revision
            self._ready.set()

    def ask_last(self, shard: str, token: int) -> None:
        """For a token under which the program has ceased to act."""
        self._owed[shard] = max(token, self._owed.get(shard, 0))
        self.ask(shard, token)

    def owes(self, shard: str) -> bool:
        """Reports whether the shard's release has to wait for its last position."""
        return shard in self._owed and not self._has_hung(shard)

    def answered(self, bids: list[dict[str, Any]]) -> None:
        for bid in bids:
            if "last" in bid and self._owed.get(bid["shard"]) == bid["canvassed_at"]:
                del self._owed[bid["shard"]]

    def _has_hung(self, shard: str) -> bool:
        return shard in self._unread and now() - self._open[shard].moved >= HUNG_AFTER

    def _succeed(self, shard: str) -> None:
        """A pool may serve in any order, so earlier rounds may be behind a reading that has had to wait too.

        Each shard counts once in that way, or one that is asked about every second would keep a hung one from ever being declined.
        """
        began, before = self._open[shard].began, self._read_at.get(shard, -math.inf)
        for other in self._rounds:
            if began <= other.began or now() - began > ROUND and before < other.began + ROUND:
                other.moved = now()
        self._read_at[shard] = now()

    async def bids(self, limit: int) -> list[dict[str, Any]]:
        """Waits until there are some."""
        while not self._done and not self._hung:
            await self._ready.wait()
            self._ready.clear()
        bids: list[dict[str, Any]] = []
        while self._hung and not self._done and len(bids) < limit:
            shard, revision = self._hung.popitem()
            bids.append({"shard": shard, "canvassed_at": revision, "decline": True})
        if bids:
            return bids
        while self._done and len(bids) < limit:
            shard, revision, last, position = self._done.popleft()
            bids.append({"shard": shard, "canvassed_at": revision, "position": position or 0, "decline": position is None})
            if last:
                bids[-1] |= {"canvassed_at": last, "last": True}
            self._open.pop(shard).open -= 1
            self._hung.pop(shard, None)
            if shard in self._asked:  # That may be for a later vacancy, for which this reading began too soon.
                self.ask(shard, self._asked[shard])
        return bids

    async def run_readers(self) -> None:
        """One thread stays for good, since a process may come to have no more. Python 3.12.1 starts none once the main thread has returned."""
        def stay() -> None:
            while calls.get():
                self._work(loop)

        loop, calls = asyncio.get_running_loop(), queue.SimpleQueue[bool]()
        start_thread("resident", stay)
        try:
            while await self._wanted.wait():
                while self._waiting:
                    if calls.empty():
                        calls.put(True)
                    if await self._blocked() and self._waiting and len(self._readers) < MAX_READERS:
                        with contextlib.suppress(RuntimeError):
                            start_thread("position", lambda: self._work(loop))
                self._wanted.clear()
        finally:
            calls.put(False)

    async def _blocked(self) -> bool:
        """Watches the readers for a moment. If they compute, more would only take turns with the heartbeats at the interpreter's lock."""
        began, before = now(), {clock: clock.read() for clock in self._readers.copy()}
        await asyncio.sleep(ADD_READER_EVERY)
        computed = sum(clock.read() - used for clock, used in before.items())
        self._paid_at = min(max(self._paid_at, began) + computed / SHARE_OF_A_CORE, now() + MAX_DEBT)
        return now() >= self._paid_at

    def _work(self, loop: asyncio.AbstractEventLoop) -> None:
        self._readers.add(clock := ThreadClock())
        with contextlib.suppress(IndexError):
            while True:
                shard = self._waiting.popleft()
                revision = self._asked.pop(shard)  # Before the reading, which must not answer a canvass that came after it began.
                last = self._owed.get(shard, 0)
                if (position := self._position(shard)) is not None:
                    self._succeed(shard)
                self._unread.remove(shard)
                self._done.append((shard, revision, last, position))
                post(loop, self._ready.set)
        self._readers.remove(clock)

    def _position(self, shard: str) -> int | None:
        try:
            if (position := self._read(shard)) is None:
                return None
            if not 0 <= operator.index(position) < 2**64:
                raise ValueError(f"{position} is not from 0 to 2**64 - 1")
            return int(position)
        except BaseException as error:  # Such as asyncio.CancelledError, or SystemExit.
            self._log.error(f"declining {shard}, since its position could not be read", error)
            return None
