"""The leases that a node holds, and until when. The numbered rules are those of docs/use/writing-a-node.md."""
import dataclasses
from typing import Any, Iterable, NamedTuple

from .clock import now


@dataclasses.dataclass(slots=True)
class Lease:
    shard: str
    token: int
    deadline: float
    stopped: bool = False  # Its token is not given out, and never will be again.
    given: bool = False  # The program has been given its token.
    resumed: bool = False
    restarted: bool = False  # Its replica has restarted under it. Only a first promotion may go on after that.


class Renewal(NamedTuple):
    """What one heartbeat speaks for."""
    sent: float
    leases: list[Lease]
    named: set[int]

    def request(self) -> dict[str, Any]:
        return {"keep_all": True, "in_part": True, "if_token_sum": sum(lease.token for lease in self.leases) % 2**64, "tokens": list(self.named)}


class Leases:
    """Only token() may be called from outside the event loop."""

    def __init__(self, ttl: float, margin: float) -> None:
        self.usable_for = 0.99 * ttl - margin  # From the sending of a renewal.
        self._lasts, self._margin = 0.99 * ttl, margin
        self._newest: dict[str, Lease] = {}  # Each shard's latest, which may be dead.
        self._renewed: dict[int, Lease] = {}  # By token.
        self._kept = True

    def token(self, shard: str) -> int | None:
        until = now() + self._margin  # First, so that whoever stops the lease after our look has read a later time.
        lease = self._newest.get(shard)
        if not lease or until >= lease.deadline or lease.stopped:
            return None
        lease.given = True
        return lease.token

    def held(self) -> list[Lease]:
        return list(self._renewed.values())

    def grant(self, shard: str, token: int, first_sent: float) -> bool:
        """Rule 1. It reports False for a zero, and for a token that has been had before (rule 3)."""
        if token <= (self._newest[shard].token if shard in self._newest else 0):
            return False
        self._newest[shard] = self._renewed[token] = Lease(shard, token, first_sent + self._lasts)
        return True

    def renewal(self) -> Renewal:
        sent, leases = now(), self.held()  # Rule 1.
        return Renewal(sent, leases, {lease.token for lease in leases if not self._kept or sent + self._margin >= lease.deadline})

    def count(self, renewal: Renewal, answer: dict[str, Any]) -> list[Lease]:
        """Returns the leases that are dead."""
        stale = list(map(int, answer.get("stale", [])))
        self.stop(stale)  # Rule 4.
        lost = [self._renewed.pop(token) for token in stale if token in self._renewed]
        arrived, withheld = now(), set(map(int, answer.get("withheld", [])))
        self._kept = answer.get("kept", False)
        for lease in renewal.leases:
            if self._forfeited(lease, arrived) and not lease.stopped:
                continue
            if lease.token not in withheld and (lease.token in renewal.named or self._kept and arrived < lease.deadline):  # Rules 7 and 8.
                lease.resumed |= lease.given and arrived + self._margin >= lease.deadline
                lease.deadline = max(lease.deadline, renewal.sent + self._lasts)
        return lost

    def restarted(self, shards: Iterable[str]) -> None:
        for lease in self.of(shards):
            lease.restarted = True

    def forfeited(self) -> list[Lease]:
        """Returns those under which a replica that has restarted could be promoted, though no choice has checked it."""
        at = now()
        return [lease for lease in self._renewed.values() if self._forfeited(lease, at) and not lease.stopped]

    def _forfeited(self, lease: Lease, at: float) -> bool:
        return lease.restarted and (lease.resumed or not lease.given or at + self._margin >= lease.deadline)

    def of(self, shards: Iterable[str]) -> list[Lease]:
        """Returns those that are being renewed."""
        return [lease for shard in shards if (lease := self._newest.get(shard)) and lease.token in self._renewed]

    def stop(self, tokens: Iterable[int]) -> tuple[list[Lease], float]:
        """Returns those that were in use, and the time until which the program may still be acting under them (rule 3)."""
        leases = [self._renewed[token] for token in tokens if token in self._renewed and not self._renewed[token].stopped]
        for lease in leases:
            lease.stopped = True
        return leases, now() + self._margin

    def idle_at(self) -> float:
        """For a node that has ceased to give out tokens: when the program will have ceased to act, under a revoked one too."""
        return min(now() + self._margin, max((lease.deadline for lease in self._newest.values()), default=0))

    def forget(self, leases: list[Lease]) -> None:
        """Ceases to renew them."""
        for lease in leases:
            self._renewed.pop(lease.token, None)
