"""python_node.py SEED RULE NAME URLS SHARDS runs the Python client on a bad network until SIGUSR1.
Even after that, the grants of node a come late, and just ahead of the answer to a heartbeat.

For each time that it may act it prints: SHARD TOKEN FROM TO, in seconds of the machine's boot clock.
With the RULE "orphans" it releases the leases that a complete list leaves out, unless it is still asking for their shards.
"""
import asyncio, contextlib, random, signal, sys
from typing import Any, Sequence
from unittest import mock

from tenure_client import Node, Refused, TryAgain
from tenure_client.addresses import Server
from tenure_client.agent import Agent
from tenure_client.clock import Flag, now
from tenure_client.cluster import HEDGE_AFTER, Answer, Cluster
from tenure_client.tasks import disregard, within

seed, rule, name, urls, shards = sys.argv[1:]
TTL, MARGIN = 2, 0.1
dice, mended = random.Random(seed), Flag()
signal.signal(signal.SIGUSR1, lambda *_: mended.set())
agent: Agent


class NotedAgent(Agent):
    def __init__(self, *arguments: Any) -> None:
        global agent
        super().__init__(*arguments)
        agent = self


class OnABadNetwork(Cluster):
    withheld: int | None = None  # While the answer to an accept is: how many more heartbeats are to be answered first.
    passed, deaf_until = asyncio.Event(), 0.0

    async def _attempt(self, server: Server, path: str, body: bytes) -> Answer:
        roll, attempt = 1 if mended.is_set() else dice.random(), super()._attempt
        if path == "node/heartbeat" and now() < self.deaf_until:
            raise TryAgain
        if roll < 0.03:  # The request is lost...
            raise TryAgain
        if roll < 0.06:  # ...or only seems to be.
            asyncio.get_running_loop().call_later(dice.uniform(0, 2 * TTL), lambda: asyncio.create_task(attempt(server, path, body)).add_done_callback(disregard))
            raise TryAgain
        answer = await attempt(server, path, body)
        if roll < 0.09:
            raise TryAgain
        return answer

    async def call(self, path: str, request: dict[str, Any], patience: float = HEDGE_AFTER) -> dict[str, Any]:
        """Delays are made here, where no copy of the call can get round them."""
        answer = await super().call(path, request, patience)
        if not mended.is_set() and dice.random() < 0.01 / 0.91:
            await asyncio.sleep(dice.uniform(0, 2 * TTL))
        elif path == "lease/accept" and name == "a":  # The others are quick to take what it lets fall.
            await self.withhold()
        if path == "node/heartbeat":
            await self.overtake()
        return answer

    async def withhold(self) -> None:
        self.passed.clear()
        self.withheld = 4
        agent._beat_now.set()
        with contextlib.suppress(TimeoutError):
            await within(TTL, self.passed.wait())
        self.withheld = None

    async def overtake(self) -> None:
        """Lets a grant arrive just before an answer that was made while it was on its way, and then lets no news follow."""
        if left := self.withheld:
            self.withheld = left - 1
            agent._beat_now.set()
            if left == 1:
                self.passed.set()
                await asyncio.sleep(0.1)
                self.deaf_until = now() + 0.8 * TTL  # Not for so long that it lapses.


class ReleasingOrphans(OnABadNetwork):
    asking: Sequence[str] = ()
    differences = 0, 0

    async def call(self, path: str, request: dict[str, Any], patience: float = HEDGE_AFTER) -> dict[str, Any]:
        if path == "lease/accept":
            self.asking = request["shards"]
            try:
                return await super().call(path, request, patience)
            finally:
                self.asking = ()
        if path != "node/heartbeat":
            return await super().call(path, request, patience)
        own = request.pop("if_token_sum")
        if self.differences[0] == self.differences[1] != 0:
            request |= {"tokens": [lease.token for lease in agent._leases.held()], "complete": {"last": 2**64 - 1}}
        answer = await super().call(path, request, patience)
        self.differences = self.differences[1], int(answer.get("token_sum", 0)) - own
        for orphan in answer.get("orphans", []):
            if orphan["shard"] not in self.asking:
                self.differences = 0, 0
                with contextlib.suppress(Refused):
                    await agent._call("lease/release", **orphan)
        return answer


mock.patch.multiple("tenure_client.node", Agent=NotedAgent, Cluster=ReleasingOrphans if rule == "orphans" else OnABadNetwork).start()
node = Node(urls.split(","), name, shards.split(","), lambda shard: 0, TTL, MARGIN)
while not node.ended.wait(0.02):
    for shard in shards.split(","):
        before = now()
        if token := node.token(shard):
            print(shard, token, now(), before + MARGIN, flush=True)
sys.exit("the node has ended")
