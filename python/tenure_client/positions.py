"""Turns canvasses into bids. A shard has one reading at a time, and one that is slow or stuck holds up no other."""
import asyncio
import bisect
import collections
import contextlib
import dataclasses
import math
import operator
import queue
import threading
from typing import Any, Callable, Iterable, NamedTuple, Sequence

from .clock import ThreadClock, now
from .errors import ReplicaDown
from .log import Log
from .tasks import post, start_thread

HUNG_AFTER = 15  # Seconds. A replica whose reading has had its turn for so long counts as down until that returns.
QUEUE_TIME = 1  # A reading reaches the program's own queue, if it has one, within so many seconds.
MAX_READERS = 1024  # Threads, apart from those that have hung.
ADD_READER_EVERY = 0.001  # While readings wait. So quick ones share a few threads, and slow ones have one each.
SHARE_OF_A_CORE = 0.2  # None is added while they use more than this between them...
MAX_DEBT = 0.25  # ...or have within so many seconds.

# A bare number; or an epoch and an offset, and perhaps how much further the replica may be, if it cannot tell.
Position = int | tuple[int, int] | tuple[int, int, int]

DOWN: dict[str, Any] = {}  # The reading of a replica that is known to have failed.

_this_thread = threading.local()


def for_vacancy() -> bool:
    """Reports whether the call of `position` that this thread is in is for a vacant shard."""
    return getattr(_this_thread, "vacant", False)


class Canvass(NamedTuple):
    revision: int
    vacant: bool = False


@dataclasses.dataclass(slots=True)
class Reading:
    shard: str
    asked: float
    began: float = math.inf  # When a thread took it up. That thread also sets the next two.
    canvass: Canvass = Canvass(0)
    last: int = 0  # The token whose last position it is.
    spoiled: bool = False  # The replica has restarted since it was asked for.


class Turns:
    """A pool may serve in any order, so a reading may be waiting for its turn for as long as others follow each other without a gap."""

    def __init__(self) -> None:
        self._busy: list[tuple[float, float]] = []  # The times throughout which some reading was open that has since returned.

    def note(self, began: float, ended: float) -> None:
        while self._busy and self._busy[-1][1] > began:
            earlier = self._busy.pop()
            began, ended = min(began, earlier[0]), max(ended, earlier[1])
        self._busy.append((began, ended))

    def had_since(self, began: float) -> float:
        before = bisect.bisect(self._busy, (began + QUEUE_TIME, math.inf))
        return max(began, self._busy[before - 1][1]) if before else began

    def forget(self, before: float) -> None:
        del self._busy[:bisect.bisect_left(self._busy, before, key=operator.itemgetter(1))]


class Positions:
    def __init__(self, read: Callable[[str], Position | None], log: Log, ordered: bool = False) -> None:
        self._read, self._log, self._ordered = read, log, ordered
        self._open = collections.OrderedDict[str, Reading]()  # Those that have yet to return, in the order in which they were asked for.
        self._asked: dict[str, Canvass] = {}  # Each shard's latest, until a reading begins.
        self._owed: dict[str, int] = {}  # The token of each shard whose last position the cluster has yet to hear of.
        self._bids: dict[str, dict[str, Any]] = {}  # Those that are ready to be sent.
        self._restarting = collections.Counter[str]()  # How many restarts of each shard the cluster has yet to hear of.
        self._unread: set[str] = set()  # The shards that have not been read since a restart.
        self._turns, self._returned_at = Turns(), 0.0
        self._waiting: collections.deque[Reading] = collections.deque()  # Readers take from this.
        self._readers: dict[ThreadClock, Reading | None] = {}  # Each keeps its own entry.
        self._paid_at = 0.0  # When they will be back within their share.
        self._wanted, self._ready = asyncio.Event(), asyncio.Event()

    def ask(self, shard: str, revision: int, vacant: bool = False) -> None:
        if self._restarting[shard]:
            return self.decline(shard, revision)
        self._asked[shard] = max(Canvass(revision, vacant), self._asked.get(shard, Canvass(0)))
        if shard not in self._open:
            self._open[shard] = Reading(shard, now())
            self._waiting.append(self._open[shard])
            self._wanted.set()
        elif self._has_hung(self._open[shard]):
            self.decline(shard, revision)

    def decline(self, shard: str, revision: int) -> None:
        self._gather(shard, {"canvassed_at": revision, "decline": True})

    def ask_last(self, shard: str, token: int) -> None:
        """For a token under which the program has ceased to act."""
        self._owed[shard] = max(token, self._owed.get(shard, 0))
        if self._restarting[shard]:
            self._tell_unread(shard, self._owed[shard])
        else:
            self.ask(shard, token)

    def _tell_unread(self, shard: str, token: int) -> None:
        """The replica may have writes that no other has, so the shard must wait for it."""
        self._gather(shard, {"canvassed_at": token, "last": True, "decline": True, "unread": True})

    def owes(self, shard: str) -> bool:
        """Reports whether the shard's release has to wait. If its last position takes too long, the cluster is told that instead."""
        if shard in self._owed and (reading := self._open.get(shard)) and "last" not in self._bids.get(shard, {}):
            if self._has_hung(reading) or now() - max(reading.asked, self._returned_at) >= HUNG_AFTER:
                self._tell_unread(shard, self._owed[shard])
        return shard in self._owed

    def answered(self, bids: list[dict[str, Any]]) -> None:
        for bid in bids:
            if "last" in bid and self._owed.get(bid["shard"]) == bid["canvassed_at"]:
                del self._owed[bid["shard"]]

    def restarted(self, shards: Iterable[str]) -> None:
        """Declines the shards until restart_told, and lets nothing that was read of them so far count."""
        for shard in shards:
            self._restarting[shard] += 1
            self._unread.add(shard)
            self._bids.pop(shard, None)
            if shard in self._owed:
                self._tell_unread(shard, self._owed[shard])
            if shard in self._open:
                self._open[shard].spoiled = True

    def restart_told(self, shards: Iterable[str]) -> None:
        self._restarting -= collections.Counter(shards)

    def may_lead(self, shard: str) -> bool:
        return shard not in self._unread

    def _has_hung(self, reading: Reading) -> bool:
        return now() - self._turns.had_since(reading.began) >= HUNG_AFTER

    def _gather(self, shard: str, bid: dict[str, Any]) -> None:
        if "last" in bid or "last" not in self._bids.get(shard, {}):
            self._bids[shard] = {"shard": shard} | bid
            self._ready.set()

    def _finish(self, reading: Reading, position: dict[str, Any] | None, busy_since: float, ended: float) -> None:
        shard = reading.shard
        if not self._has_hung(reading):
            self._turns.note(busy_since, ended)
        self._returned_at = ended
        del self._open[shard]
        self._turns.forget(before=next(iter(self._open.values())).asked if self._open else math.inf)
        later = self._asked.pop(shard, None)
        if reading.spoiled:
            later = later or (Canvass(self._owed[shard]) if shard in self._owed else None)
        elif reading.last and position:
            self._gather(shard, position | {"canvassed_at": reading.last, "last": True})
        elif reading.last and position is DOWN and "last" not in self._bids.get(shard, {}):
            if self._owed.get(shard) == reading.last:  # Nothing is said, so the shard goes on as if the node had died.
                del self._owed[shard]
        elif reading.last:
            self._tell_unread(shard, reading.last)
        elif not position:
            self.decline(shard, reading.canvass.revision)
        elif reading.canvass.vacant or not (later and later.vacant):  # Otherwise the replica may have gone on receiving.
            self._unread.discard(shard)
            self._gather(shard, position | {"canvassed_at": reading.canvass.revision})
        if later:  # That may be for a later vacancy, for which this reading began too soon.
            self.ask(shard, *later)

    async def bids(self, limit: int) -> list[dict[str, Any]]:
        """Waits until there are some."""
        while not self._bids:
            await self._ready.wait()
            self._ready.clear()
        return [self._bids.pop(shard) for shard in list(self._bids)[:limit]]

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
                    if await self._blocked() and self._waiting and self._may_add_reader():
                        with contextlib.suppress(RuntimeError):
                            start_thread("position", lambda: self._work(loop))
                self._wanted.clear()
        finally:
            calls.put(False)

    def _may_add_reader(self) -> bool:
        """A thread that has hung cannot be taken back, so another has its place."""
        readings = list(self._readers.values())
        return len(readings) < MAX_READERS or sum(not (reading and self._has_hung(reading)) for reading in readings) < MAX_READERS

    async def _blocked(self) -> bool:
        """Watches the readers for a moment. If they compute, more would only take turns with the heartbeats at the interpreter's lock."""
        began, before = now(), {clock: clock.read() for clock in self._readers.copy()}
        await asyncio.sleep(ADD_READER_EVERY)
        computed = sum(clock.read() - used for clock, used in before.items())
        self._paid_at = min(max(self._paid_at, began) + computed / SHARE_OF_A_CORE, now() + MAX_DEBT)
        return now() >= self._paid_at

    def _work(self, loop: asyncio.AbstractEventLoop) -> None:
        self._readers[clock := ThreadClock()] = None
        busy_since = now()  # A thread that goes straight on to the next reading leaves no gap: it may take a lock again before any waiter wakes.
        with contextlib.suppress(IndexError):
            while True:
                reading = self._readers[clock] = self._waiting.popleft()
                reading.canvass = self._asked.pop(reading.shard)  # Before the reading, which must not answer a canvass that came after it began.
                reading.last = self._owed.get(reading.shard, 0)
                reading.began = now()
                _this_thread.vacant = reading.canvass.vacant
                post(loop, self._finish, reading, self._position(reading.shard), busy_since, now())
        del self._readers[clock]

    def _position(self, shard: str) -> dict[str, Any] | None:
        """Returns the fields of a bid."""
        try:
            if (position := self._read(shard)) is None:
                return None
            if isinstance(position, Sequence) and not isinstance(position, (str, bytes, bytearray)):
                epoch, offset, unsure = (*position, 0) if len(position) == 2 else position
                return {"epoch": uint64(epoch), "position": uint64(offset)} | ({"unsure": int(unsure)} if uint64(unsure) else {})
            return {"position": uint64(position)} | ({"ordered": True} if self._ordered else {})
        except ReplicaDown:
            return DOWN
        except BaseException as error:  # Such as asyncio.CancelledError, or SystemExit.
            self._log.error(f"declining {shard}, since its position could not be read", error)
            return None


def uint64(number: Any) -> int:
    if not 0 <= operator.index(number) < 2**64:
        raise ValueError(f"{number} is not from 0 to 2**64 - 1")
    return int(number)
