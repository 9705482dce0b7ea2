"""python_deadlines.py fails unless the Python client ends a lease, and gives one up, just when it should."""
import asyncio
import tempfile
from typing import Any
from unittest import mock

from python_world import TOKEN, World, play
from tenure_client import clock


async def one_late_grant_and_one_heartbeat(w: World, arrives: float, answer: Any, ends: float) -> None:
    """The accept is first sent at 0 s and the heartbeat at 3 s. Each is good for 9.9 s, less the margin of 1 s."""
    began = w.clock.time

    async def until(time: float) -> None:
        await asyncio.sleep(began + time - w.clock.time)

    async def accept(_: Any) -> Any:
        if w.clock.time < began + 2:
            await until(2)
            raise ConnectionResetError
        await until(3)
        return {"tokens": [TOKEN]}

    async def heartbeat(request: Any) -> Any:
        if not request["if_token_sum"]:
            return w.answer("node/heartbeat")
        await until(arrives if w.clock.time < began + arrives else 3600)
        return answer

    w.members, w.instead = [1], {"lease/accept": accept, "node/heartbeat": heartbeat}
    node = w.node(ttl=10, margin=1)
    for time, want in [(ends - 0.01, TOKEN), (ends + 0.01, None)] if ends else [(arrives + 0.01, None)]:
        await until(time)
        assert node.token("s") == want, f"at {time} s its token is {node.token('s')}, and should be {want}"


async def it_says_that_it_is_late(w: World) -> None:
    node = await w.leading()
    w.ills = dict.fromkeys(w.members, "silent")
    await asyncio.sleep(0.6)
    assert node.token("s") is None and w.requests("node/heartbeat")[-1]["late"]


async def it_yields_after_the_margin(w: World) -> None:
    async def lose_the_first(_: Any) -> Any:
        del w.instead["lease/releasemany"]
        raise ConnectionResetError

    node = await w.leading(ttl=10, margin=4)
    w.notice, w.instead = {"yield": [TOKEN]}, {"lease/releasemany": lose_the_first}
    while node.token("s"):
        await asyncio.sleep(0.001)
    await asyncio.sleep(3.99)
    assert not w.requests("lease/releasemany")
    await asyncio.sleep(0.1)
    assert [(r["tokens"], r["why"]) for r in w.requests("lease/releasemany")] == 2 * [([TOKEN], "PLANNED")]
    w.notice = {"invite": ["s"]}
    await asyncio.sleep(1)
    assert node.token("s") is None, "it uses a token that it has released"


async def it_leaves_after_the_margin(w: World, why: BaseException, calls: list[str]) -> None:
    node = await w.leading(ttl=10, margin=4)
    w.calls.clear()
    closed_at = w.clock.time
    node.__exit__(None, why, None)
    assert node.token("s") is None
    await asyncio.sleep(4.2)
    made = [(at, path) for at, _, path, _, _ in w.calls if path not in ("node/heartbeat", "cluster/describe")]
    assert [path for _, path in made] == calls and made[0][0] >= closed_at + 4, made


async def resumed_from_an_image(w: World) -> None:
    with tempfile.NamedTemporaryFile(buffering=0) as device, mock.patch.object(clock, "VMCLOCK", device.name):
        device.write(b"VCLK" + bytes(21) + b"\1" + bytes(86))
        node = await w.leading()
        device.seek(104)
        device.write(b"\1")
    assert node.token("s") is None
    await asyncio.sleep(2)
    assert "resumed" in str(node.error) and not w.requests("node/deregister") and not w.requests("lease/releasemany")


async def a_slewed_clock_prolongs_no_lease(w: World) -> None:
    began = w.clock.time
    mock.patch.object(clock, "_compared", clock._compared).start()  # So that it is put back.
    mock.patch.object(clock, "_boot", lambda: began + 0.92 * (w.clock.time - began)).start()
    node = await w.leading(ttl=10, margin=0)
    w.ills = dict.fromkeys(w.members, "dead")
    await asyncio.sleep(10)
    assert node.token("s") is None
    w.ills = {}


for case in (
    (5, {"kept": True}, 11.9),
    (5, {}, 8.9),
    (5, {"kept": True, "withheld": ["7"]}, 8.9),
    (10, {"kept": True}, 0),  # It is heard of after the lease has run out.
    (5, {"kept": True, "stale": ["7"]}, 0),
):
    play(one_late_grant_and_one_heartbeat, *case)
play(it_says_that_it_is_late)
play(it_yields_after_the_margin)
play(it_leaves_after_the_margin, SystemExit(), ["node/stand", "node/bid", "lease/releasemany", "node/deregister"])
play(it_leaves_after_the_margin, OSError("a crash"), ["node/deregister"])
play(resumed_from_an_image)
play(a_slewed_clock_prolongs_no_lease)
