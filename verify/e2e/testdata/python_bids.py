"""python_bids.py fails unless the Python client says of its replicas just what is true."""
import asyncio
from typing import Any
from unittest import mock

from python_world import TOKEN, World, play
from tenure_client import for_vacancy, positions


def bids(w: World) -> list[Any]:
    return [bid for request in w.requests("node/bid") for bid in request["bids"]]


async def notice(w: World, **fields: Any) -> None:
    w.notice = fields
    await asyncio.sleep(0.3)


async def it_bids_what_is_read(w: World, position: Any, ordered: bool, bid: dict[str, Any]) -> None:
    w.position, w.notice = mock.Mock(return_value=position), {"canvass": ["s"], "revision": "9"}
    w.node(ordered=ordered, generation=2**64 - 1)
    await asyncio.sleep(2)
    assert bids(w) == [{"shard": "s", "canvassed_at": 9} | bid], bids(w)
    assert w.requests("node/register")[0]["generation"] == 2**64 - 1


async def it_says_which_readings_are_for_a_vacancy(w: World) -> None:
    await w.leading()
    w.position = lambda _: int(for_vacancy())
    await notice(w, canvass=["vacant", "s"], vacant=1, revision="9")
    assert {bid["shard"]: bid["position"] for bid in bids(w)} == {"vacant": 1, "s": 0}


async def a_vacancy_gets_a_reading_of_its_own(w: World) -> None:
    replica = (await w.leading())._agent._positions

    def position(shard: str) -> int:
        if not for_vacancy():
            replica.ask(shard, 9, vacant=True)
        return int(for_vacancy())

    w.position = position
    await notice(w, canvass=["s"], revision="9")
    assert [bid["position"] for bid in bids(w)] == [1], bids(w)


async def nothing_from_before_a_restart_counts(w: World) -> None:
    answered = asyncio.Event()

    async def hold_back(_: Any) -> Any:
        await answered.wait()
        return {"tokens": [TOKEN]}

    w.members, w.instead = [1], {"lease/accept": hold_back}
    node = w.node()
    await asyncio.sleep(1.5)
    w.instead["node/stand"] = hold_back
    assert w.requests("lease/accept")
    node._agent._positions.ask("s", 8)
    restarted = asyncio.create_task(node._agent.restarted(["s"]))
    await notice(w)
    restarted.cancel()  # As at a timeout.
    await notice(w, canvass=["s"], revision="9")
    answered.set()
    await notice(w, invite=["s"], revision="8")
    assert w.requests("node/stand")[-1]["restarted"] == ["s"]
    assert node.token("s") is None and w.requests("lease/releasemany")[0]["tokens"] == [TOKEN]
    assert len({request["request_id"] for request in w.requests("lease/accept")}) == 1
    assert len(bids(w)) == 2 and all(bid["decline"] for bid in bids(w)), bids(w)
    await notice(w, canvass=["s"], revision="10")
    assert bids(w)[-1] == {"shard": "s", "position": 5, "canvassed_at": 10}
    w.instead.clear()
    await notice(w, invite=["s"], revision="10")
    assert len({request["request_id"] for request in w.requests("lease/accept")}) == 2


async def a_planned_release_says_why_it_has_no_position(w: World, hangs: bool) -> None:
    node = await w.leading()
    w.position = lambda _: None
    if hangs:
        mock.patch.object(positions.Positions, "_finish").start()
    await notice(w, **{"yield": [TOKEN]})
    await asyncio.sleep(positions.HUNG_AFTER + 1)
    assert [bid for bid in bids(w) if bid.get("last")] == [{"shard": "s", "canvassed_at": TOKEN, "last": True, "decline": True, "unread": True}], bids(w)
    assert [path for _, _, path, _, _ in w.calls if path in ("node/bid", "lease/releasemany")][-1] == "lease/releasemany"
    assert node.token("s") is None


play(it_bids_what_is_read, 5, False, {"position": 5})
play(it_bids_what_is_read, 5, True, {"position": 5, "ordered": True})
play(it_bids_what_is_read, (0, 5), True, {"epoch": 0, "position": 5})
play(it_bids_what_is_read, [3, 5], False, {"epoch": 3, "position": 5})
for wrong in (1, 2, 3), (None, 5), (-1, 5), (3, 2**64), "35", b"35":
    play(it_bids_what_is_read, wrong, False, {"decline": True})
play(it_says_which_readings_are_for_a_vacancy)
play(a_vacancy_gets_a_reading_of_its_own)
play(nothing_from_before_a_restart_counts)
play(a_planned_release_says_why_it_has_no_position, False)
play(a_planned_release_says_why_it_has_no_position, True)
