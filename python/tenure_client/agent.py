"""All that a node says to its cluster, from registering to leaving. The numbered rules are those of docs/use/writing-a-node.md."""
import asyncio
import contextlib
import itertools
import math
import secrets
from typing import Any, Coroutine, TypeVar

from . import discovery
from .clock import POLL, Flag, Generation, compare_clocks, now, sleep_until
from .cluster import Cluster
from .errors import Refused
from .leases import Lease, Leases
from .log import Log
from .namelock import NameLock
from .positions import Positions
from .quorums import MAX_QUORUMS, Quorums
from .tasks import disregard, within

MAX_BATCH = 4096  # The most shards in one request.
PATIENCE = 0.25  # Before a call other than a heartbeat is copied to another server. It costs the cluster more, and no lease hangs on it.

T = TypeVar("T")


def batches(items: list[T], size: int = MAX_BATCH) -> list[list[T]]:
    return [items[i:i + size] for i in range(0, len(items), size)]


class Agent:
    """Other threads may only read its public fields, and set `ended`."""

    def __init__(self, name: str, ttl: float, interval: float, cluster: Cluster, leases: Leases, positions: Positions, log: Log,
                 quorums: dict[str, dict[str, Any]]) -> None:
        self.started = Flag()  # It stands for all of its shards, or has ended.
        self.ended = Flag()
        self.error: Exception | None = None
        self.machine = Generation()
        self.name_lock = NameLock()
        self.leaving_since = 0.0  # The time limits of leaving count from here. It moves on while last positions are waited for.
        self._me = {"node": name}
        self._ttl, self._interval = ttl, interval
        self._cluster, self._leases, self._positions, self._log = cluster, leases, positions, log
        self.quorums = Quorums(self._call)
        self._undeclared = quorums  # See declare.
        self._invitations: dict[str, None] = {}
        self._accepting: set[str] = set()  # Those of the accept that is under way, but for any that have restarted since.
        self._standing = asyncio.Lock()  # A stand that overtook another would have it taken for a repeat.
        self._bid_sent = math.inf  # When the bid that is under way was.
        self._ids = itertools.count(1)
        self._tasks: set[asyncio.Task[None]] = set()
        self._errands: set[asyncio.Task[None]] = set()
        self._beat_now, self._invited, self._ending = asyncio.Event(), asyncio.Event(), asyncio.Event()
        self._planned, self._leave_within = False, 2.0

    async def run(self, cluster_id: str, registration: dict[str, Any], shards: list[str], timeout: float | None) -> None:
        joining = self._spawn(self._join_within(timeout, self._join(cluster_id, registration, shards)))
        await self._ending.wait()
        joining.cancel()
        try:
            if "incarnation" in self._me and not self.machine.has_changed():  # The original may be running, and leading.
                await self._leave()
        except (TimeoutError, Refused) as error:
            self._log.warning(f"any leases that have not been released will run out: {error}")

    def close(self, planned: bool, timeout: float) -> None:
        if not self._ending.is_set():
            self._planned, self._leave_within = planned, timeout
            self._ending.set()

    def _spawn(self, work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._finished)
        return task

    def _finished(self, task: asyncio.Task[None]) -> None:
        """Rule 5: STALE_INCARNATION ends the node, as does any other failure of a task."""
        self._tasks.remove(task)
        if task.cancelled() or not isinstance(error := task.exception(), Exception) or self._ending.is_set():
            return
        if self.started.is_set():
            self._log.error(f"node {self._me['node']} has ended, and leads nothing: {error}", None if isinstance(error, Refused) else error)
        self.error = error
        self.ended.set()
        self.started.set()
        self._ending.set()

    async def _call(self, path: str, **request: Any) -> dict[str, Any]:
        return await self._cluster.call(path, self._me | request, PATIENCE)

    async def _join_within(self, timeout: float | None, joining: Coroutine[Any, Any, None]) -> None:
        try:
            await within(timeout, joining)
        except TimeoutError:
            raise TimeoutError(f"no leader has answered; the last failure was: {self._cluster.last_failure}") from None
        self.started.set()

    async def _join(self, cluster_id: str, registration: dict[str, Any], shards: list[str]) -> None:
        await discovery.identify(self._cluster, cluster_id)
        self._spawn(discovery.follow(self._cluster))
        if self._cluster.version >= 11:
            registration["name_lock"] = self.name_lock.take(self._cluster.id, self._me["node"])
        self._me["incarnation"] = await self._register(registration | {"heartbeat_interval": f"{self._interval:.3f}s"})
        for work in self._heartbeats, self._positions.run_readers, self._bid, self._accept:
            self._spawn(work())
        for batch in batches(shards, MAX_QUORUMS if self._undeclared else MAX_BATCH):
            await self._stand(candidacies=[self._candidacy(shard) for shard in batch])
        self._spawn(self._declare_after_an_upgrade())

    async def _stand(self, **request: Any) -> None:
        async with self._standing:
            await self._call("node/stand", request_id=next(self._ids), **request)

    def declare(self, quorums: dict[str, dict[str, Any]]) -> asyncio.Task[None]:
        """Takes the field `quorum` of some shards' candidacies. A cluster that would refuse those is told once it has been upgraded."""
        self._undeclared |= quorums
        return self._go_on(self._declare())

    async def _declare(self) -> None:
        while self._undeclared and self._cluster.version >= 11 and not self.ended.is_set():
            await self._stand(candidacies=[self._candidacy(shard) for shard in list(self._undeclared)[:MAX_QUORUMS]])

    async def _declare_after_an_upgrade(self) -> None:
        while self._cluster.version < 11:
            await asyncio.sleep(discovery.DESCRIBE_EVERY)
        while self._undeclared and not self.ended.is_set():
            try:
                return await self._declare()
            except Refused as refusal:  # To end the node would stop every shard of every node that has the same mistake, all at once.
                self._log.error(f"some quorums are not declared, since the upgraded cluster has refused them: {refusal}", None)

    def _candidacy(self, shard: str) -> dict[str, Any]:
        return {"shard": shard} | (self._undeclared.pop(shard, {}) if self._cluster.version >= 11 else {})

    def restarted(self, shards: list[str]) -> asyncio.Task[None]:
        """Voids what has been read of the replicas, at once. They are declined until the cluster has heard, whatever it says meanwhile."""
        async def tell() -> None:
            for batch in batches(shards):
                while True:
                    try:
                        await self._stand(restarted=batch)
                        break
                    except Refused as refusal:
                        self._log.warning(f"the report of a restart was refused, and is being tried again: {refusal}")
                        await asyncio.sleep(discovery.DESCRIBE_EVERY)
            self._positions.restart_told(shards)

        self._positions.restarted(shards)
        self._leases.restarted(shards)
        self._forfeit()
        self._accepting.difference_update(shards)
        for shard in shards:
            self._invitations.pop(shard, None)
        return self._go_on(tell())

    def release(self, shards: list[str]) -> asyncio.Task[None]:
        return self._give_up(self._leases.of(shards), "as the program has asked")

    def _forfeit(self) -> None:
        if not self.ended.is_set() and (forfeited := self._leases.forfeited()):  # A node that is closing hands them on by plan.
            self._give_up(forfeited, "whose replica has restarted")

    def _give_up(self, leases: list[Lease], why: str) -> asyncio.Task[None]:
        """Releases them as a failure, with no last position."""
        async def release() -> None:
            await sleep_until(idle_at)  # Rule 3.
            for batch in batches(leases):
                await self._release(batch, "WHY_UNSPECIFIED")

        leases, idle_at = self._leases.stop(lease.token for lease in leases)
        for lease in leases:
            self._log.info(f"giving up {lease.shard}, {why}")
        return self._go_on(release())

    def _go_on(self, work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        """Starts work that outlasts its caller's patience, and whose failure does not end the node."""
        task = asyncio.create_task(work)
        self._errands.add(task)
        task.add_done_callback(self._errands.remove)
        task.add_done_callback(disregard)
        return task

    async def follows(self, shard: str, token: int) -> None:
        await self._call("node/follows", shards=[shard], tokens=[token])

    async def _register(self, request: dict[str, Any]) -> str:
        revision = 0
        while True:
            try:
                answer = await self._call("node/register", if_none_since=revision, request_id=secrets.randbits(64), **request)
                return str(answer["incarnation"])
            except Refused as refusal:
                if refusal.reason != "TOO_OLD":
                    raise
                revision = refusal.revision

    async def _heartbeats(self) -> None:
        lapses_at, late_until, was_kept = now() + self._ttl, 0.0, True
        while True:
            if self.machine.has_changed():
                raise RuntimeError("its machine has been resumed from an image of its memory")
            self._beat_now.clear()
            compare_clocks()
            renewal = self._leases.renewal()
            lapsed = renewal.sent >= lapses_at
            request = self._me | renewal.request() | {"late": lapsed or renewal.sent < late_until}
            try:
                answer = await within(None if lapsed else lapses_at - renewal.sent, self._cluster.call("node/heartbeat", request))
            except TimeoutError:
                continue  # Its copies may be arriving, and keeping shards that we cannot lead. The next says so.
            if now() > lapses_at:
                if now() > late_until:
                    self._log.warning(f"no heartbeat was answered in time, so this node led nothing for {now() - lapses_at:.1f} s")
                late_until = now() + 1
            lapses_at = renewal.sent + self._leases.usable_for
            for lease in self._leases.count(renewal, answer):
                self._log.warning(f"lost {lease.shard}: token {lease.token} has expired or was revoked")
            self._heed(answer.get("notice", {}))
            self._forfeit()
            kept = answer.get("kept", False)
            if kept or not was_kept:  # Otherwise all must be named at once (rule 7).
                with contextlib.suppress(TimeoutError):
                    await within(renewal.sent + self._interval - now(), self._beat_now.wait())
            was_kept = kept

    def _heed(self, notice: dict[str, Any]) -> None:
        for i, shard in enumerate(notice.get("canvass", [])):
            self._positions.ask(shard, int(notice["revision"]), vacant=i < notice.get("vacant", 0))
        for shard in notice.get("invite", []):
            if self._positions.may_lead(shard):
                self._invitations[shard] = None
                self._invited.set()
            else:
                self._positions.decline(shard, int(notice.get("revision", 0)))
        leases, idle_at = self._leases.stop(map(int, notice.get("yield", [])))
        if leases:
            self._spawn(self._yield(leases, idle_at))

    async def _bid(self) -> None:
        while bids := await self._positions.bids(MAX_BATCH):
            self._bid_sent = now()
            try:
                await self._call("node/bid", bids=bids)
            except Refused as refusal:  # We shall be asked again.
                self._log.warning(f"a bid was refused: {refusal}")
            self._bid_sent = math.inf
            self._positions.answered(bids)
            self._beat_now.set()

    async def _accept(self) -> None:
        while await self._invited.wait() and not self.ended.is_set():
            self._invited.clear()
            while shards := list(itertools.islice(self._invitations, MAX_BATCH)):
                for shard in shards:
                    del self._invitations[shard]
                await self._accept_some(shards)

    async def _accept_some(self, shards: list[str]) -> None:
        first_sent, self._accepting = now(), set(shards)  # Rule 1.
        try:
            answer = await self._call("lease/accept", shards=shards, ttl=f"{self._ttl}s", request_id=next(self._ids))
        except Refused as refusal:
            if refusal.reason in ("INVALID", "FORBIDDEN", "STALE_INCARNATION"):  # So would every other accept be.
                raise
            return self._log.warning(f"an invitation could not be accepted: {refusal}")
        unwanted = []
        for shard, token in zip(shards, map(int, answer["tokens"])):
            if token and shard not in self._accepting:
                unwanted.append(Lease(shard, token, first_sent))
            elif self._leases.grant(shard, token, first_sent):
                self._log.info(f"leading {shard} under token {token}")
        self._beat_now.set()
        if unwanted:
            with contextlib.suppress(Refused):  # Nothing renews them, so they run out.
                await self._release(unwanted)

    async def _yield(self, leases: list[Lease], idle_at: float) -> None:
        for lease in leases:
            self._log.info(f"giving up {lease.shard}, as an operator has asked")
        await sleep_until(idle_at)  # Rule 3.
        try:
            await self._part_with(leases, None)
        except Refused as refusal:
            self._leases.forget(leases)
            self._log.warning(f"a release was refused, so its leases will run out: {refusal}")

    async def _part_with(self, leases: list[Lease], timeout: float | None) -> None:
        """Releases each once the cluster has its last position, or there is none to give. A release that came first could promote a laggard."""
        began = now()
        for lease in leases:
            self._positions.ask_last(lease.shard, lease.token)
        while leases:
            await asyncio.sleep(POLL)
            if timeout is not None and now() > max(began, self._bid_sent) + timeout:
                raise TimeoutError("no answer came in time")
            told = [lease for lease in leases if not self._positions.owes(lease.shard)]
            tokens = {lease.token for lease in told}
            leases = [lease for lease in leases if lease.token not in tokens]
            self.leaving_since = now()
            for batch in batches(told):
                await within(timeout, self._release(batch))

    async def _release(self, leases: list[Lease], why: str = "PLANNED") -> None:
        self._leases.forget(leases)  # So that they run out if the release never gets through.
        await self._call("lease/releasemany", shards=[lease.shard for lease in leases], tokens=[lease.token for lease in leases], why=why)

    async def _leave(self) -> None:
        await sleep_until(self._leases.idle_at())  # Rule 3, and the proof that rule 6 asks for.
        if self._planned:
            await self._hand_over()
        await within(self._leave_within, self._call("node/deregister", release_all=True))

    async def _hand_over(self) -> None:
        """To deregister alone would count as a death, and leave the cluster not knowing how far a successor must have got."""
        await within(self._leave_within, self._stand(withdraw_all=True))
        await self._part_with(self._leases.held(), self._leave_within)
