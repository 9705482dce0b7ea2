"""python_holder.py SERVERS NAME CERTS stands for orders/1 until SIGTERM, and prints each change of its token."""
import logging, signal, sys

from tenure_client import Node

servers, name, certs = sys.argv[1:]
logging.basicConfig(level=logging.INFO)
signal.signal(signal.SIGTERM, lambda *_: sys.exit())
last: int | None = -1
with Node(servers, name, ["orders/1"], lambda shard: 0, ttl=60, margin=0.1, certs=certs) as node:
    while not node.ended.wait(0.02):
        if (token := node.token("orders/1")) != last:
            print("token", last := token, flush=True)
sys.exit(1)
