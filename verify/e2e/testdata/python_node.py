"""python_node.py SEED RULE NAME URLS SHARDS runs the Python client on a bad network until SIGUSR1.
Even after that, the grants of node a come late, and just ahead of the answer to a heartbeat.

For each time that it may act it prints: SHARD TOKEN FROM TO, in seconds of the machine's boot clock.
With the RULE "orphans" it releases the leases that a complete list leaves out, unless it is still asking for their shards.
"""
import contextlib, random, signal, sys, threading, time
from typing import Any, Callable, Sequence

from tenure_client import Node, TryAgain
from tenure_client.clock import now

seed, rule, name, urls, shards = sys.argv[1:]
TTL, MARGIN = 2, 0.1
dice, mended = random.Random(seed), threading.Event()
signal.signal(signal.SIGUSR1, lambda *_: mended.set())


class OnABadNetwork(Node):
    withheld: int | None = None  # While the answer to an accept is: how many more heartbeats are to be answered first.
    passed, deaf_until = threading.Event(), 0.0

    def call(self, path: str, **request: Any) -> Any:
        send: Callable[[], Any] = lambda: Node.call(self, path, **request)
        roll = 1 if mended.is_set() else dice.random()
        if path == "node/heartbeat" and now() < self.deaf_until:
            time.sleep(0.02)
            raise TryAgain
        if roll < 0.03:  # The request is lost...
            raise TryAgain
        if roll < 0.06:  # ...or only seems to be.
            threading.Timer(dice.uniform(0, 2 * TTL), self.ignore, [send]).start()
            raise TryAgain
        answer = send()
        if roll < 0.09:
            raise TryAgain
        if roll < 0.10:
            time.sleep(dice.uniform(0, 2 * TTL))
        elif path == "lease/accept" and name == "a":  # The others are quick to take what it lets fall.
            self.withhold()
        if path == "node/heartbeat":
            self.overtake()
        return answer

    def ignore(self, send: Callable[[], object]) -> None:
        with contextlib.suppress(TryAgain, RuntimeError):
            send()

    def withhold(self) -> None:
        self.passed.clear()
        self.withheld = 4
        self.beat_now.set()
        self.passed.wait(TTL)
        self.withheld = None

    def overtake(self) -> None:
        """Lets a grant arrive just before an answer that was made while it was on its way, and then lets no news follow."""
        if left := self.withheld:
            self.withheld = left - 1
            self.beat_now.set()
            if left == 1:
                self.passed.set()
                time.sleep(0.1)
                self.deaf_until = now() + 0.8 * TTL  # Not for so long that it lapses.


class ReleasingOrphans(OnABadNetwork):
    asking: Sequence[str] = ()
    differences = 0, 0

    def accept(self, shards: list[str]) -> None:
        self.asking = shards
        super().accept(shards)
        self.asking = ()

    def call(self, path: str, **request: Any) -> Any:
        if path != "node/heartbeat":
            return super().call(path, **request)
        own = request.pop("if_token_sum")
        if self.differences[0] == self.differences[1] != 0:
            request |= {"tokens": list(self.deadlines), "complete": {"last": 2**64 - 1}}
        answer = super().call(path, **request)
        self.differences = self.differences[1], int(answer.get("token_sum", 0)) - own
        for orphan in answer.get("orphans", []):
            if orphan["shard"] not in self.asking:
                self.differences = 0, 0
                self.try_once("lease/release", **orphan)
        return answer


kind = ReleasingOrphans if rule == "orphans" else OnABadNetwork
node = kind(urls.split(","), name, shards.split(","), lambda shard: 0, TTL, MARGIN)
while not node.ended.wait(0.02):
    for shard in shards.split(","):
        before = now()
        if token := node.token(shard):
            print(shard, token, now(), before + MARGIN, flush=True)
sys.exit("the node has ended")
