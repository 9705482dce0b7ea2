"""python_servers.py runs the Python client against make-believe servers, and fails if it chooses among them badly."""
import contextlib, http.client, json, sys, threading
from unittest import mock

from tenure_client import Node, TryAgain
from tenure_client.connections import Reply

servers, number, failing, asked = ["a", "b", "c"], 1, set[str](), list[str]()
described = threading.Semaphore(0)
stamped = http.client.HTTPMessage()
stamped["tenure-stamp"] = "02"


def post(_: object, server: str, path: str, body: bytes, headers: dict[str, str]) -> Reply:
    server, path = server.removeprefix("http://").removesuffix(":7402"), path.removeprefix("/v1/")
    if path == "lease/get":
        asked.append(server)
        if (stamp := headers.get("tenure-stamp")) != "02":
            sys.exit(f"it sends the stamp {stamp}, which is not the greatest that it was given")
        stamped.replace_header("tenure-stamp", "01")
    if server in failing:
        raise OSError
    listed = [{"http_address": f"{name}:7402"} for name in servers]
    if path == "cluster/describe":
        described.release()
    return Reply(200, stamped, json.dumps({
        "cluster/status": {"cluster_id": "ours", "config": number, "revision": "5", "servers": listed},
        "cluster/describe": {"configuration": {"number": number, "servers": listed}},
        "node/register": {"incarnation": "6"},
    }.get(path, {})).encode())


def tries() -> list[str]:
    """The servers that a call goes to until it is answered."""
    asked.clear()
    while len(asked) < 10:
        with contextlib.suppress(TryAgain):
            node.call("lease/get")
            return asked
    sys.exit(f"it has lost the cluster, and asks {asked}")


mock.patch("tenure_client.connections.Connections.post", post).start()
mock.patch("tenure_client.Node._heartbeats", lambda self: threading.Event().wait()).start()
node = Node([f"http://{name}" for name in servers], "n", [], lambda shard: 0)
for _ in range(30):
    failing = {node.url.removeprefix("http://").removesuffix(":7402")}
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
