"""python_cuts.py cuts answers short at every byte, and fails if the Python client takes one for a final refusal, or dies."""
import contextlib, socket, sys, threading, time

from tenure_client.cluster import Cluster, TryAgain
from tenure_client.connections import Connections


def answer(status: str, header: str, body: str) -> bytes:
    return f"HTTP/1.1 {status}\r\n{header}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()


def serve() -> None:
    while True:
        with listener.accept()[0] as connection:
            request = b""
            while not request.endswith(b"}"):
                request += connection.recv(4096)
            connection.sendall(sent)


listener = socket.create_server(("127.0.0.1", 0))
threading.Thread(target=serve, daemon=True).start()
time.sleep = lambda _: None
cluster = Cluster(f"http://127.0.0.1:{listener.getsockname()[1]}", Connections(None, None), 0)
for whole in (
    answer("200 OK", "Content-Type: application/json", '{"kept": true}'),
    answer("409 Conflict", "Content-Type: application/json", '{"reason": "WRONG_CLUSTER"}'),
    answer("429 Too Many Requests", "Retry-After: 1", '{"reason": "OVERLOADED"}'),
):
    for length in range(len(whole)):
        sent = whole[:length]
        try:
            sys.exit(f"{sent!r} was taken for {cluster.call('node/heartbeat')}")
        except TryAgain:
            pass

sent = answer("409 Conflict", "Content-Type: application/json", '{"reason": "STALE_INCARNATION"}')
with contextlib.suppress(RuntimeError):
    sys.exit(f"a final refusal was taken for {cluster.call('node/heartbeat')}")
