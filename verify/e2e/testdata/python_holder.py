"""python_holder.py SERVERS NAME CERTS [HOST...] stands for orders/1 until SIGTERM, and prints each change of its token. It cannot reach the HOSTs."""
import logging, os, signal, sys
from typing import Any

from tenure_client import Node


def firewall(event: str, arguments: tuple[Any, ...]) -> None:
    if event == "socket.connect" and arguments[1][0] in unreachable:
        raise ConnectionRefusedError


servers, name, certs, *unreachable = sys.argv[1:]
sys.addaudithook(firewall)
logging.basicConfig(level=logging.INFO)
signal.signal(signal.SIGTERM, lambda *_: sys.exit())
last: int | None = -1
with Node(servers, name, ["orders/1"], lambda shard: 0, ttl=int(os.environ.get("TTL", 60)), margin=0.1, certs=certs) as node:
    while not node.ended.wait(0.02):
        if (token := node.token("orders/1")) != last:
            print("token", last := token, flush=True)
print("ended")
sys.exit(1)
