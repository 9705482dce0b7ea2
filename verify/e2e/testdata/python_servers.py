"""python_servers.py fails if the Python client chooses badly among servers. Its node has the shortest ttl, and the longest margin for that."""
import asyncio

from python_world import World, play
from tenure_client import Refused
from tenure_client.addresses import Place, places_of

ELECTION = 0.2


async def a_minority_fails_with_the_leader(w: World, size: int, ill: str) -> None:
    w.members = list(range(1, size + 1))
    node = await w.leading()
    for turn in range(10):
        first = w.members.index(w.in_use())
        w.ills = dict.fromkeys((2 * w.members)[first:first + size // 2], ill)
        w.elected_at = w.clock.time + ELECTION
        await w.keeps(node, 1 + turn / 100)


async def it_leaves_a_server_that_has_failed(w: World) -> None:
    node = await w.leading()
    for _ in range(30):
        w.ills = {w.in_use(): "dead"}
        w.calls.clear()
        await w.keeps(node, 0.5)
        assert sum(n in w.ills and path == "node/heartbeat" for _, n, path, _, _ in w.calls) <= 1, "it went back to the server that had just failed"


async def every_server_is_replaced(w: World, ill: str) -> None:
    w.members = old = [1, 2, 3, 4, 5, 6, 7]
    node = await w.leading()
    w.members, w.config = [11, 12, 13], 2
    await w.keeps(node, 1.1)
    assert w.in_use() in w.members, "it stays with a server that has been removed"
    w.ills = dict.fromkeys(old, ill)
    for _ in range(8):
        await w.keeps(node, 1)
        w.ills = dict.fromkeys(old, ill) | {w.in_use(): "dead"}
        w.elected_at = w.clock.time + ELECTION


async def it_has_only_a_forwarded_port(w: World, size: int, at_first: str) -> None:
    w.members = list(range(1, size + 1))
    w.ills = dict.fromkeys(w.members, at_first)
    node = w.node("s9.test")
    await asyncio.sleep(3)
    w.ills = dict.fromkeys(w.members, "silent")
    await asyncio.sleep(1)
    w.calls.clear()
    await w.keeps(node, 10)
    assert {n for _, n, _, _, _ in w.calls} == {9}, "it goes on waiting at addresses that it cannot reach"
    w.ills = {9: "silent"}
    await w.keeps(node, 3)


async def a_stranger_has_one_address_of_a_name_in_an_outage(w: World) -> None:
    w.records, w.ills = {"all.test": [1, 2, 9]}, {1: "dead", 2: "dead", 9: "distrustful"}
    node = w.node("all.test")
    await asyncio.sleep(3)
    w.ills = {9: "distrustful"}
    await asyncio.sleep(1)
    await w.keeps(node, 1)
    w.ills = dict.fromkeys([1, 2, 9], "distrustful")
    node = w.node("all.test")
    await asyncio.sleep(1)
    assert isinstance(node.error, Refused) and node.error.reason == "UNAUTHENTICATED", node.error


async def a_retired_server_points_the_way(w: World) -> None:
    node = await w.leading(ttl=10)
    w.ills = {1: "silent", 2: "silent", 3: "silent"} | {w.in_use() % 3 + 1: "retired"}
    w.members, w.config = [11, 12, 13], 2
    await w.keeps(node, 12)


async def a_name_points_the_way(w: World) -> None:
    w.records = {"all.test": [1, 2, 3]}
    node = await w.leading("all.test", ttl=10)
    w.ills = dict.fromkeys(w.members, "silent")
    w.members, w.config, w.records = [11, 12, 13], 2, {"all.test": [11, 12, 13]}
    await w.keeps(node, 12)


async def the_name_server_dies(w: World) -> None:
    node = await w.leading("s1.test")
    w.records = None
    w.elected_at = w.clock.time + ELECTION
    for victim in 1, 2, 3:
        w.ills = {victim: "silent"}
        await w.keeps(node, 3)


async def one_name_has_a_bad_first_address(w: World, ill: str) -> None:
    w.records, w.ills = {"all.test": [9, 2, 3]}, {9: ill}
    await w.leading("all.test")


async def only_a_stranger_answers(w: World, ill: str) -> None:
    node = await w.leading()
    w.ills = {1: ill, 2: "dead", 3: "dead"}
    await asyncio.sleep(0.5)
    for _ in range(500):
        assert node.token("s") is None and not node.ended.is_set(), "it heeded a stranger"
        await asyncio.sleep(0.01)
    del w.ills[2]
    await asyncio.sleep(0.5)
    await w.keeps(node, 1)


async def a_lone_stranger_captures_nobody(w: World, servers: str) -> None:
    w.records, w.ills = {"all.test": [1, 2, 3]}, {1: "dead", 2: "dead", 3: "foreign"}
    w.node(servers)
    await asyncio.sleep(10)
    assert not w.requests("node/register")


async def the_servers_disagree(w: World) -> None:
    w.ills = {1: "slow", 2: "slow", 3: "foreign"}
    for cluster_id in "", "a third":
        node = w.node(cluster_id=cluster_id)
        await asyncio.sleep(2)
        assert isinstance(node.error, Refused) and node.error.reason == "WRONG_CLUSTER", node.error
        assert "cluster ours is at s1.test" in str(node.error) and "cluster theirs is at s3.test" in str(node.error), node.error
    assert not w.requests("node/register")
    w.ills = {1: "foreign", 3: "foreign"}
    await w.leading(cluster_id="ours\n")


async def a_server_is_left_over_from_before_a_restore(w: World) -> None:
    w.ills = {1: "dead", 2: "dead", 3: "left over"}
    node = w.node()
    await asyncio.sleep(10)
    w.ills = {3: "left over"}
    await asyncio.sleep(1)
    await w.keeps(node, 1)


async def it_is_given_only_a_retired_server(w: World) -> None:
    w.ills = {9: "retired"}
    await w.leading("s9.test")


async def it_sends_the_greatest_stamp(w: World) -> None:
    node = await w.leading()
    w.stamp = "01"
    await w.keeps(node, 1)
    assert w.calls[-1][4]["tenure-stamp"] == "02"


async def it_holds_back(w: World) -> None:
    await w.leading(ttl=10)
    w.ills = dict.fromkeys(w.members, "overloaded")
    w.calls.clear()
    await asyncio.sleep(5)
    assert len(w.requests("node/heartbeat")) <= 11, "it sends more to a cluster that is overloaded"


for fault in "silent", "dead", "spare", "a web service":
    for servers in 3, 5, 7:
        play(a_minority_fails_with_the_leader, servers, fault)
    play(every_server_is_replaced, fault)
    play(one_name_has_a_bad_first_address, fault)
for servers in 3, 5, 7:
    play(it_has_only_a_forwarded_port, servers, "silent")
    play(it_has_only_a_forwarded_port, servers, "well")
play(a_stranger_has_one_address_of_a_name_in_an_outage)
for given in "all.test", "s1.test s2.test s3.test":
    play(a_lone_stranger_captures_nobody, given)
for host in "::1", "2001:db8::7400":
    assert places_of(f"{host},[{host}],[{host}]:7400", "http") == [Place(host, 7402)]
for fault in "a web service", "a web service that refuses", "foreign":
    play(only_a_stranger_answers, fault)
for each in (it_leaves_a_server_that_has_failed, a_retired_server_points_the_way, a_name_points_the_way, the_name_server_dies, the_servers_disagree,
             a_server_is_left_over_from_before_a_restore, it_is_given_only_a_retired_server, it_sends_the_greatest_stamp, it_holds_back):
    play(each)
