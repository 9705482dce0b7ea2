"""python_deadlines.py gives the Python client one late grant and one heartbeat on a make-believe clock, and fails unless its lease ends when it should."""
import http.client, json, sys
from typing import Any
from unittest import mock

from tenure_client import Node
from tenure_client.connections import Reply

clock = 0.0
script: list[tuple[float, Any]] = []  # When each answer arrives. None is one that was lost.


class Over(Exception):
    pass


def post(*_: object) -> Reply:
    global clock
    if not script:
        raise Over
    clock, answer = script.pop(0)
    if answer is None:
        raise OSError
    return Reply(200, http.client.HTTPMessage(), json.dumps(answer).encode())


mock.patch("tenure_client.connections.Connections.post", post).start()
mock.patch("tenure_client.node.now", lambda: clock).start()
mock.patch("tenure_client.Node._forever").start()

# The accept is first sent at 0 s and the heartbeat at 3 s. Each is good for 9.9 s, less the margin of 1 s.
for what, arrives, answer, ends in (
    ("kept", 5, {"kept": True}, 11.9),
    ("not kept", 5, {}, 8.9),
    ("withheld", 5, {"kept": True, "withheld": ["7"]}, 8.9),
    ("kept, but heard of after the lease had lapsed", 10, {"kept": True}, 0),
    ("stale", 5, {"kept": True, "stale": ["7"]}, 0),
):
    script = [(0, {"cluster_id": "ours", "config": 1, "revision": "5", "servers": []}), (0, {"incarnation": "6"}), (0, {}),
              (2, None), (3, {"tokens": ["7"]}), (arrives, answer)]
    node = Node("a", "n", ["s"], lambda shard: 0)
    node.accept(["s"])
    try:
        node._heartbeats()
    except Over:
        pass
    for clock, want in [(ends - 0.01, 7), (ends + 0.01, None)] if ends else [(arrives, None)]:
        if node.token("s") != want:
            sys.exit(f"{what}: at {clock} s its token is {node.token('s')}, and should be {want}")
