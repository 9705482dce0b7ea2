"""python_bids.py fails unless the Python client says of its replicas just what is true."""
import asyncio, contextlib
from typing import Any
from unittest import mock

from python_world import TOKEN, World, play
from tenure_client import Quorum, Refused, ReplicaDown, for_vacancy, positions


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
    restarted = asyncio.shield(node._agent.restarted(["s"]))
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


async def a_replica_that_is_down_gives_no_last_word(w: World) -> None:
    await w.leading()
    w.position = mock.Mock(side_effect=ReplicaDown)
    await notice(w, **{"yield": [TOKEN]})
    await asyncio.sleep(1)
    assert not bids(w) and w.requests("lease/releasemany"), bids(w)


async def a_closing_node_reports_a_restart(w: World) -> None:
    node = await w.leading()
    node.close()
    await asyncio.sleep(0.1)
    with contextlib.suppress(RuntimeError):  # Here it does not wait.
        node.restarted("s", "another's", timeout=0)
    await asyncio.sleep(1)
    told = [request.get("restarted") or path for _, _, path, request, _ in w.calls if path == "node/bid" or "restarted" in request]
    assert told == [["s"], "node/bid"], told


async def a_lapsed_lease_resumes_unless_its_replica_has_restarted(w: World, restarts: bool) -> None:
    node = await w.leading()
    w.ills = dict.fromkeys(w.members, "dead")
    await asyncio.sleep(1)
    if restarts:
        node._agent.restarted(["s"])
    w.ills = {}
    resumed = False
    for _ in range(300):
        await asyncio.sleep(0.005)
        resumed |= node.token("s") == TOKEN
    assert resumed != restarts and bool(w.requests("lease/releasemany")) == restarts


async def a_restart_ends_a_lease_that_has_come_unseen(w: World, resumes: bool) -> None:
    node = await w.leading() if resumes else w.node()
    w.ills = dict.fromkeys(w.members if resumes else [], "dead")
    await asyncio.sleep(1)
    w.ills = {}
    await asyncio.sleep(1)
    node._agent.restarted(["s"])
    assert node.token("s") is None
    await asyncio.sleep(1)
    assert w.requests("lease/releasemany")[0]["tokens"] == [TOKEN]


async def a_restart_in_a_promotion_ends_no_lease(w: World) -> None:
    node = await w.leading()
    node._agent.restarted(["s"])
    await w.keeps(node, 2)
    node._agent.release(["s"])
    await asyncio.sleep(0.4)
    assert node.token("s") is None and not w.requests("lease/releasemany")
    await asyncio.sleep(0.2)
    assert w.requests("lease/releasemany")[0]["tokens"] == [TOKEN]


async def a_quorum_is_declared_once_the_cluster_takes_it(w: World, version: int) -> None:
    plain: Any = [{"shard": "s"}]
    declared = [{"shard": "s", "quorum": {"members": ["n", "m"], "copies": 2}}]
    w.version = version
    await w.leading(quorums={"s": Quorum(["n", "m"], 2)})
    w.version, w.config = 11, 2
    await asyncio.sleep(3)
    assert [request["candidacies"] for request in w.requests("node/stand")] == ([declared] if version == 11 else [plain, declared])


async def a_quorum_that_is_refused_after_an_upgrade_ends_no_lease(w: World) -> None:
    async def refuse(_: Any) -> Any:
        raise Refused("INVALID", "that is no name")

    w.version = 10
    node = await w.leading(quorums={"s": Quorum(["n", " m"], 2)})
    w.version, w.config, w.instead = 11, 2, {"node/stand": refuse}
    await w.keeps(node, 3)
    assert len(w.requests("node/stand")) == 2


play(it_bids_what_is_read, 5, False, {"position": 5})
play(it_bids_what_is_read, 5, True, {"position": 5, "ordered": True})
play(it_bids_what_is_read, (0, 5), True, {"epoch": 0, "position": 5})
play(it_bids_what_is_read, [3, 5], False, {"epoch": 3, "position": 5})
play(it_bids_what_is_read, (3, 5, 2), False, {"epoch": 3, "position": 5, "unsure": 2})
for wrong in (1, 2, 3, 4), (1, 2, -1), (None, 5), (-1, 5), (3, 2**64), "35", b"35":
    play(it_bids_what_is_read, wrong, False, {"decline": True})
play(it_says_which_readings_are_for_a_vacancy)
play(a_vacancy_gets_a_reading_of_its_own)
play(nothing_from_before_a_restart_counts)
play(a_planned_release_says_why_it_has_no_position, False)
play(a_planned_release_says_why_it_has_no_position, True)
play(a_replica_that_is_down_gives_no_last_word)
play(a_closing_node_reports_a_restart)
play(a_lapsed_lease_resumes_unless_its_replica_has_restarted, False)
play(a_lapsed_lease_resumes_unless_its_replica_has_restarted, True)
play(a_restart_ends_a_lease_that_has_come_unseen, False)
play(a_restart_ends_a_lease_that_has_come_unseen, True)
play(a_restart_in_a_promotion_ends_no_lease)
play(a_quorum_is_declared_once_the_cluster_takes_it, 10)
play(a_quorum_is_declared_once_the_cluster_takes_it, 11)
play(a_quorum_that_is_refused_after_an_upgrade_ends_no_lease)
