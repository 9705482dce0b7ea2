"""python_servers.py PAGE runs the client that PAGE shows against make-believe servers, and fails if it chooses among them badly."""
import contextlib, io, json, sys, threading
from typing import Any
from unittest import mock

from page import Node, TryAgain

servers, number, failing, asked = ["a", "b", "c"], 1, set[str](), list[str]()
described = threading.Semaphore(0)


class Response(io.StringIO):
    headers = {"tenure-stamp": "02"}


def urlopen(post: Any, *_: object, **__: object) -> Response:
    server, _, path = getattr(post, "full_url", post).removeprefix("http://").partition("/v1/")
    if path == "lease/get":
        asked.append(server)
        if (stamp := post.get_header("Tenure-stamp")) != "02":
            sys.exit(f"it sends the stamp {stamp}, which is not the greatest that it was given")
        Response.headers = {"tenure-stamp": "01"}
    if server in failing:
        raise OSError
    listed = [{"http_address": name} for name in servers]
    if path == "cluster/describe":
        described.release()
    return Response(json.dumps({
        "cluster/status": {"cluster_id": "ours", "config": number, "revision": "5", "servers": listed},
        "cluster/describe": {"configuration": {"number": number, "servers": listed}},
        "node/register": {"incarnation": "6"},
    }.get(path, {})))


def tries() -> list[str]:
    """The servers that a call goes to until it is answered."""
    asked.clear()
    while len(asked) < 10:
        with contextlib.suppress(TryAgain):
            node.call("lease/get")
            return asked
    sys.exit(f"it has lost the cluster, and asks {asked}")


mock.patch("urllib.request.urlopen", urlopen).start()
mock.patch("page.Node.heartbeats", lambda self: threading.Event().wait()).start()
node = Node([f"http://{name}" for name in servers], "n", [], lambda shard: 0)
for _ in range(30):
    failing = {node.url.removeprefix("http://")}
    if len(tries()) > 2:
        sys.exit(f"it went back to the server that had just failed: {asked}")

failing, servers, number = set(), ["d", "e", "f"], 2
while described.acquire(blocking=False):
    pass
for _ in range(3):  # The first may have been on its way, and the third shows that the second has been heeded.
    if not described.acquire(timeout=30):
        sys.exit("it does not ask for the configuration")
failing = {"a", "b", "c", "d"}
tries()
