"""python_programs.py SERVERS STORY is a program that is awkward for the Python client, on a real cluster. It hangs or fails if the client does.

The ttl is so long that no lease runs out within a test's patience.
"""
import asyncio, contextlib, logging, os, signal, sys, threading, time
from types import FrameType
from typing import Any, Callable
from unittest import mock

from tenure_client import Node, Position, Quorum, Refused, for_vacancy, positions
from tenure_client.cluster import Cluster

servers, story = sys.argv[1:]


def join(name: str, shards: list[str], position: Callable[[str], Position | None] = lambda shard: 1, margin: float = 0.1) -> Node:
    return Node(servers, name, shards, position, ttl=60, margin=margin)


def leads(node: Node, *shards: str) -> None:
    while not all(map(node.token, shards)):
        assert not node.ended.is_set(), f"it has ended: {node.error}"
        time.sleep(0.01)


def slow_positions() -> None:
    """One is stuck for good, and none of the others returns until all of them have been asked for."""
    shards, asked = [f"s/{i}" for i in range(100)], list[str]()

    def position(shard: str) -> int:
        asked.append(shard)
        while shard == "stuck" or len(set(asked)) <= len(shards):
            time.sleep(0.05)
        return 1

    leads(join("a", ["stuck", *shards], position), *shards)
    time.sleep(1)
    assert asked.count("stuck") == 1, "readings of one shard pile up"


def canvassed(read: Callable[[str], int], shards: int, passes: Callable[[], float]) -> list[dict[str, Any]]:
    """Canvasses again and again, with two readers and by a clock of the story's, until each shard has had a bid."""
    mock.patch.multiple(positions, MAX_READERS=2, now=passes).start()
    mock.patch("tenure_client.clock.ThreadClock.read", lambda _: 0).start()

    async def canvass() -> list[dict[str, Any]]:
        replica, bids = positions.Positions(read, mock.Mock()), dict[str, dict[str, Any]]()
        readers, answer = asyncio.create_task(replica.run_readers()), asyncio.create_task(replica.bids(shards))
        while unanswered := [shard for shard in map(str, range(shards)) if shard not in bids]:
            for shard in unanswered:
                replica.ask(shard, 1)
            await asyncio.sleep(0.001)
            if answer.done():
                bids = {bid["shard"]: bid for bid in answer.result()} | bids
                answer = asyncio.create_task(replica.bids(shards))
        readers.cancel()
        return list(bids.values())

    return asyncio.run(canvass())


def more_hung_positions_than_threads() -> None:
    assert all(bid.get("decline") for bid in canvassed(lambda _: threading.Event().wait(), 10, lambda: 100 * time.monotonic()))


def sound_positions_behind_hung_ones() -> None:
    """Every thread is taken by a reading that never returns. Time passes only as those begin."""
    hung = list[str]()

    def position(shard: str) -> int:
        if int(shard) < 6:
            hung.append(shard)
            threading.Event().wait()
        return 1

    declined = {bid["shard"] for bid in canvassed(position, 10, lambda: positions.HUNG_AFTER * len(hung)) if bid.get("decline")}
    assert declined == set(hung), declined


def positions_that_queue() -> None:
    """The first is the last to get the connection, and each of the others has that for 7 s."""
    read = list[str]()

    def position(shard: str) -> int:
        while shard == "0" and len(set(read)) < 9:
            time.sleep(0.01)
        time.sleep(0.02)
        read.append(shard)
        return 1

    assert not any(bid.get("decline") for bid in canvassed(position, 10, lambda: 7 * len(set(read))))


def positions_that_overtake() -> None:
    """The first is passed again and again by two others, each of which has the connection for 7 s. Then they leave it free."""
    turns = positions.Turns()
    for began in range(0, 700, 7):
        turns.note(began + 0.5, began + 14.5)
        assert turns.had_since(0) == began + 14.5
    turns.note(708, 800)
    assert turns.had_since(0) == 707.5 and turns.had_since(708) == 800

    replica, clock = positions.Positions(lambda _: 1, mock.Mock()), [0.0]
    mock.patch.object(positions, "now", lambda: clock[0]).start()

    def begin(shard: str) -> positions.Reading:
        replica.ask(shard, 1)
        reading = replica._waiting.popleft()
        reading.began, reading.canvass = clock[0], replica._asked.pop(shard)
        return reading

    def first_is_declined() -> bool:
        replica.ask("first", 1)
        return "first" in replica._bids

    begin("first")
    ahead = begin("a")
    for shard in "ba" * 50:
        behind = begin(shard)
        clock[0] += 7
        replica._finish(ahead, {"position": 1}, ahead.began, clock[0])
        ahead = behind
        assert not first_is_declined(), clock
    clock[0] += positions.HUNG_AFTER
    assert first_is_declined()


def slow_last_position() -> None:
    """It outlasts close's timeout, and the other shard is released meanwhile."""
    closing, read = False, list[str]()

    def position(shard: str) -> int:
        if closing and shard == "slow":
            time.sleep(6)
            leads(b, "quick")
            read.append(shard)
        return 1

    leads(a := join("a", ["slow", "quick"], position), "slow", "quick")
    b, closing = join("b", ["slow", "quick"]), True
    a.close(timeout=5)
    assert read, "it closed without the position"
    leads(b, "slow")


def last_position_in_a_drain() -> None:
    """The process may end as soon as it has released, so the cluster must have the position by then. The test drains node a."""
    call, told, at_release = Cluster.call, list[int](), list[list[int]]()

    async def record(self: Cluster, path: str, request: dict[str, Any], *rest: Any) -> dict[str, Any]:
        if path == "lease/releasemany":
            at_release.append(told.copy())
        answer = await call(self, path, request, *rest)
        told.extend(bid["position"] for bid in request.get("bids", []) if bid.get("last"))
        return answer

    mock.patch.object(Cluster, "call", record).start()
    leads(join("a", ["s"]), "s")
    b = join("b", ["s"])
    print("ready", flush=True)
    leads(b, "s")
    assert at_release[0], "the release came first"


def last_positions_that_queue() -> None:
    shards, connection, closing, read = [f"s/{i}" for i in range(40)], threading.Lock(), False, set[str]()

    def position(shard: str) -> int:
        if closing:
            with connection:
                time.sleep(0.2)
                read.add(shard)
        return 1

    leads(node := join("a", shards, position), *shards)
    closing = True
    node.close(timeout=5)
    assert len(read) == len(shards), f"only {len(read)} were read"


def positions_that_compute() -> None:
    """Each thread that computes delays every step of a heartbeat. These seem to have a whole core, however busy the machine is."""
    mock.patch("tenure_client.clock.ThreadClock.read", lambda _: time.monotonic()).start()
    shards, reading, most = [f"s/{i}" for i in range(100)], set[str](), 0

    def position(shard: str) -> int:
        nonlocal most
        reading.add(shard)
        most = max(most, len(reading))
        time.sleep(0.03)
        reading.remove(shard)
        return 1

    leads(join("a", shards, position), *shards)
    assert most < 10, f"{most} were computed at once"


def positions_that_raise() -> None:
    errors = {"cancelled": asyncio.CancelledError(), "exits": SystemExit(), "interrupted": KeyboardInterrupt(), "fails": OSError()}
    shards = list(errors)

    def position(shard: str) -> int:
        if shard in errors:
            raise errors.pop(shard)
        return 1

    leads(join("a", shards, position), *shards)


def close_in_a_handler() -> None:
    """The signal comes at each line of token() and of ended.wait() in turn, and while the program is writing to its log."""
    logging.basicConfig(level=logging.DEBUG, filename=os.devnull)
    lines_left = 0
    node: Node

    def trace(_frame: FrameType, event: str, _argument: object) -> Any:
        nonlocal lines_left
        if event == "line" and (lines_left := lines_left - 1) == 0:
            signal.raise_signal(signal.SIGTERM)
        return trace

    signal.signal(signal.SIGTERM, lambda *_: node.close(timeout=30))
    nodes = {f"s/{i}": join(f"n{i}", [f"s/{i}"], margin=0) for i in range(20)}
    for line, (shard, node) in enumerate(nodes.items(), 1):
        leads(node, shard)
        lines_left = line
        sys.settrace(trace)
        node.token(shard)
        while lines_left > 0:
            node.ended.wait(0)
        sys.settrace(None)
    node = join("logging", list(nodes))
    leads(node, *nodes)  # So all have released.
    logging.root.handlers[0].acquire()
    signal.raise_signal(signal.SIGTERM)
    leads(join("last", list(nodes)), *nodes)
    logging.root.handlers[0].release()


def clock_steps_forward() -> None:
    """Every timed wait for an event ends at once, as it does in a Python whose locks go by the time of day. The test drains node a."""
    wait, margin = threading.Event.wait, 3
    mock.patch("threading.Event.wait", lambda event, timeout=None: wait(event, timeout and 0.01)).start()
    a = join("a", ["s"], margin=margin)
    promised_at = time.monotonic()
    leads(a, "s")
    b = join("b", ["s"])
    print("ready", flush=True)
    while not b.token("s"):
        asked = time.monotonic()
        if a.token("s"):
            promised_at = asked
        time.sleep(0.01)
    assert time.monotonic() >= promised_at + margin, "the margin was cut short"


def no_more_threads() -> None:
    a = join("a", ["s"])
    leads(a, "s")
    b = join("b", ["s"], lambda shard: 2)
    mock.patch("threading.Thread.start", side_effect=RuntimeError("can't start new thread")).start()
    a.close(timeout=30)
    leads(b, "s")


def epochs_and_quorums() -> None:
    """Node c is a fork, with the highest offset and no token."""
    at, vacancies = {"a": (0, 100), "b": (0, 100), "c": (0, 900)}, set[str]()

    def replica(name: str) -> Node:
        def position(_: str) -> Position:
            if for_vacancy():
                vacancies.add(name)
            return at[name]
        return Node(servers, name, ["s"], position, ttl=60, margin=0, generation=7)

    def lease() -> Any:
        return asyncio.run_coroutine_threadsafe(b._cluster.call("lease/get", {"shard": "s", "explain": True}), b._loop).result()

    def refused(reason: str, call: Callable[[], object]) -> None:
        try:
            call()
        except Refused as refusal:
            assert refusal.reason == reason, refusal
        else:
            sys.exit(f"it was not refused as {reason}")

    leads(a := replica("a"), "s")
    token = a.token("s") or 0
    at["a"] = at["b"] = token, 100
    b, c = replica("b"), replica("c")
    a.set_quorum("s", ["a", "b", "c"], 3, timeout=None)
    a.set_quorum("s", timeout=None)
    assert "quorum" not in lease()
    a.set_quorums({"s": Quorum(["a", "b", "c"], 2)}, timeout=None)
    assert lease()["quorum"] == {"members": ["a", "b", "c"], "copies": 2}
    refused("INVALID", lambda: a.set_quorum("s", ["a", "a"], 1, timeout=None))
    refused("STALE_TOKEN", lambda: b.set_quorum("s"))
    b.follows("s", token, timeout=None)

    at["a"] = at["b"] = token, 200
    b.restarted("s", timeout=None)
    while lease()["known_position"] != "200":  # Only the restart makes the cluster ask.
        time.sleep(0.05)
    assert vacancies == {"a"}
    a.close(timeout=30)
    leads(b, "s")
    assert vacancies == {"a"} and c.token("s") is None  # Before a final position, a standby must go on receiving.
    with contextlib.suppress(RuntimeError):
        a.restarted("s")
        sys.exit("a node that has ended has reported a restart")


def no_margin() -> None:
    try:
        Node(servers, "a", ["s"], len)
    except TypeError as error:
        assert "give a margin" in str(error)
    else:
        sys.exit("it has made up a margin")


def busy_threads() -> None:
    node, go = Node(servers, "a", ["s"], len, ttl=2, margin=1), threading.Event()

    def spin() -> None:
        go.wait()
        while time.monotonic() < until and node.token("s"):
            for _ in range(100_000):
                pass
        os.write(1, b"lapsed\n" if time.monotonic() < until else b"kept\n")
        os._exit(0)

    for _ in range(100):
        threading.Thread(target=spin).start()
    leads(node, "s")
    until = time.monotonic() + 20
    go.set()


def many_shards() -> None:
    shards = [f"s/{i}" for i in range(5000)]
    for name in "a", "b":
        node = join(name, shards)
        leads(node, *shards)
        node.close(timeout=30)


globals()[story]()
