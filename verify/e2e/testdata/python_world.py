"""Runs the Python client against make-believe servers, on a clock that jumps. So a test can hold it to the shortest ttl, and never fail by chance."""
import asyncio, json, random, selectors, socket
from typing import Any, Callable, Coroutine
from unittest import mock

from tenure_client import Node, Position
from tenure_client.addresses import Server
from tenure_client.connections import Reply
from tenure_client.tasks import cancel_others

ROUND_TRIP = 0.002
TOKEN = 7


class Clock(selectors.SelectSelector):
    time = 1000.0

    def select(self, timeout: float | None = None) -> list[Any]:
        assert timeout is not None, "nothing will ever happen"
        self.time += timeout + 1e-6
        return []


class World:
    """A server goes by the last number of its address. It serves, unless `ills` says that it is otherwise."""

    def __init__(self) -> None:
        self.clock = Clock()
        self.members, self.config, self.version = [1, 2, 3], 1, 11
        self.ills: dict[int, str] = {}
        self.records: dict[str, list[int]] | None = {}  # Beside sN.test for each. None while the name server is dead.
        self.elected_at = 0.0  # Until then followers keep a node's calls.
        self.notice: dict[str, Any] = {"invite": ["s"]}  # For the next heartbeat.
        self.stamp = "02"
        self.position: Callable[[str], Position | None] = lambda shard: 5
        self.calls: list[tuple[float, int, str, Any, dict[str, str]]] = []
        self.instead: dict[str, Callable[[Any], Coroutine[Any, Any, Any]]] = {}  # Answers, by path.

    def node(self, servers: str = "", ttl: float = 1, margin: float = 0.5, **more: Any) -> Node:
        return Node(servers or [f"s{n}.test" for n in self.members], "n", ["s"], lambda shard: self.position(shard), ttl, margin, **more)

    async def leading(self, servers: str = "", **more: Any) -> Node:
        node = self.node(servers, **more)
        await asyncio.sleep(1.9)
        assert node.token("s") == TOKEN, f"it does not lead ({node.error})"
        return node

    async def keeps(self, node: Node, seconds: float) -> None:
        for step in range(int(seconds * 200)):
            assert node.token("s") == TOKEN, f"it lapsed after {step / 200} s, beside {self.ills} ({node.error})"
            await asyncio.sleep(0.005)

    def in_use(self) -> int:
        return [n for _, n, path, _, _ in self.calls if path == "node/heartbeat"][-1]

    def requests(self, path: str) -> list[Any]:
        return [request for _, _, called, request, _ in self.calls if called == path]

    def look_up(self, host: str, *_: object, **__: object) -> list[Any]:
        if self.records is None:
            raise socket.gaierror("the name server is dead")
        return [(0, 0, 0, "", (f"127.0.0.{n}", 0)) for n in self.records.get(host) or [int(host[1:].removesuffix(".test"))]]

    async def post(self, server: Server, _: object, path: str, headers: dict[str, str], body: bytes) -> Reply:
        n, request = int(server.ip.rpartition(".")[2]), json.loads(body)
        self.calls.append((self.clock.time, n, path, request, headers))
        await asyncio.sleep(ROUND_TRIP)
        ill = self.ills.get(n)
        cluster = "theirs" if ill in ("foreign", "left over") else "ours"
        signed = {"tenure-answered-by": cluster, "tenure-stamp": self.stamp}
        if ill == "silent":
            await asyncio.sleep(3600)
        if ill == "slow":
            await asyncio.sleep(1.5)
        if ill == "dead":
            raise ConnectionRefusedError
        if ill == "a web service":
            return Reply(200, headers, b'{"status": "ok"}')
        if ill == "a web service that refuses":
            return Reply(403, {}, b'{"reason": "FORBIDDEN"}')
        if ill == "distrustful":
            return Reply(401, {}, b"")
        if ill == "spare":
            return Reply(200, {}, b'{"stage": "SPARE"}') if path == "cluster/describe" else Reply(503, {}, b'{"reason": "NOT_LEADER"}')
        if path == "cluster/describe":
            listed = [{"http_address": f"s{m}.test:7402"} for m in ([n] if ill == "foreign" else self.members)]
            led: dict[str, object] = {} if ill in ("retired", "left over") else {"leader": "somebody"}
            config = {"cluster_id": cluster, "number": self.config, "version": self.version, "servers": listed}
            return Reply(200, signed, json.dumps({"configuration": config, **led}).encode())
        if ill in ("retired", "left over", "overloaded"):
            return Reply(503, signed, json.dumps({"reason": "OVERLOADED" if ill == "overloaded" else "NOT_LEADER"}).encode())
        await asyncio.sleep(self.elected_at - self.clock.time)
        return Reply(200, signed, json.dumps(await self.instead[path](request) if path in self.instead else self.answer(path)).encode())

    def answer(self, path: str) -> Any:
        if path == "node/heartbeat":
            notice, self.notice = self.notice, {}
            return {"kept": True, "notice": notice}
        return {"node/register": {"incarnation": "6", "kept": 1}, "lease/accept": {"tokens": [str(TOKEN)]}}.get(path, {})


def play(story: Callable[..., Coroutine[Any, Any, None]], *arguments: object) -> None:
    """The node shares the story's thread and loop, and its constructor returns at once."""
    print(story.__name__, *arguments)
    world = World()
    loop = asyncio.SelectorEventLoop(world.clock)
    running = []
    for target, fake in dict[str, object]({
        "time.clock_gettime": lambda _: world.clock.time,
        "time.monotonic": lambda: world.clock.time,
        "random.SystemRandom": lambda: random.Random(1),
        "socket.getaddrinfo": world.look_up,
        "asyncio.SelectorEventLoop": lambda _: loop,
        "threading.Thread.start": lambda thread: thread.name in ("tenure_log", "tenure_resident") or thread.run(),
        "tenure_client.clock.Flag.wait": lambda *_: True,
        "tenure_client.Node._run": lambda node, work: running.append((node, loop.create_task(work))),
        "tenure_client.connections.Connections._post": world.post,
    }).items():
        mock.patch(target, fake).start()
    loop.run_until_complete(story(world, *arguments))
    for node, task in running:
        node.close()
        loop.run_until_complete(task)
    loop.run_until_complete(cancel_others())
    loop.close()
    mock.patch.stopall()
