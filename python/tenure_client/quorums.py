"""Tells the cluster of quorums, in such a way that a copy of a call which comes late undoes nothing."""
import asyncio
from typing import Any, Awaitable, Callable, NamedTuple, Sequence

from .clock import POLL
from .errors import Refused
from .positions import uint64

MAX_QUORUMS = 128  # So many fit in one request, however long their lists of members are.


class Quorum(NamedTuple):
    """Every write that the holder confirms is on `copies` of the `members`, which are names of nodes. The holder's own copy counts."""
    members: Sequence[str]
    copies: int


def fields_of(members: Sequence[str], copies: int) -> dict[str, Any]:
    """Returns the field `quorum` of a request, or nothing for no quorum."""
    if isinstance(members, str):
        raise TypeError(f"members is a list of names, such as [{members!r}]")
    return {"quorum": {"members": list(members), "copies": uint64(copies)}} if members or copies else {}


class Quorums:
    def __init__(self, call: Callable[..., Awaitable[object]]) -> None:
        self._call = call
        self._revision = 0  # The newest that we have been told of.
        self._busy: set[str] = set()  # A shard has one call at a time.

    async def tell(self, shards: list[dict[str, Any]]) -> None:
        names = {shard["shard"] for shard in shards}
        while not self._busy.isdisjoint(names):
            await asyncio.sleep(POLL)
        self._busy |= names
        try:
            for i in range(0, len(shards), MAX_QUORUMS):
                await self._tell_some(shards[i:i + MAX_QUORUMS])
        finally:
            self._busy -= names

    async def _tell_some(self, shards: list[dict[str, Any]]) -> None:
        """It takes a newer date only until it is cancelled, which is when its caller ceases to wait."""
        while True:
            date = self._revision = max(self._revision, *(shard["token"] for shard in shards))
            try:
                await self._call("lease/quorum", shards=shards, if_none_since=date)
                return
            except Refused as refusal:
                if refusal.reason != "TOO_OLD" or refusal.revision <= date:
                    raise
                self._revision = max(self._revision, refusal.revision)
