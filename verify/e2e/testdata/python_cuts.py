"""python_cuts.py cuts answers short at every byte, and fails if the Python client takes one for a final refusal, or dies."""
import asyncio, contextlib, socket, sys, threading

from tenure_client import Refused, TryAgain
from tenure_client.addresses import Place
from tenure_client.cluster import Cluster
from tenure_client.credentials import Credentials
from tenure_client.log import Log

sent = b""


def answer(status: str, header: str, body: str) -> bytes:
    return f"HTTP/1.1 {status}\r\nTenure-Answered-By: ours\r\nConnection: close\r\n{header}\r\n\r\n{body}".encode()


def sized(status: str, body: str) -> bytes:
    return answer(status, f"Content-Length: {len(body)}", body)


def serve() -> None:
    while True:
        with listener.accept()[0] as connection:
            request = b""
            while not request.endswith(b"}"):
                request += connection.recv(4096)
            connection.sendall(sent)


async def taken_for(reply: bytes) -> object:
    global sent
    sent = reply
    return (await cluster.send(cluster.servers()[0], "node/heartbeat", b"{}")).fields


async def main() -> None:
    successes = sized("200 OK", '{"kept": true}'), answer("200 OK", "Transfer-Encoding: chunked", '3\r\n{"k\r\nb\r\nept": true}\r\n0\r\n\r\n')
    final = sized("409 Conflict", '{"reason": "STALE_INCARNATION"}')
    for whole in *successes, final, sized("409 Conflict", '{"reason": "WRONG_CLUSTER"}'), sized("429 Too Many Requests", '{"reason": "OVERLOADED"}'):
        for length in range(len(whole)):
            with contextlib.suppress(TryAgain):
                sys.exit(f"{whole[:length]!r} was taken for {await taken_for(whole[:length])}")
    for whole in successes:
        assert await taken_for(whole) == {"kept": True}
    with contextlib.suppress(Refused):
        sys.exit(f"a final refusal was taken for {await taken_for(final)}")


listener = socket.create_server(("127.0.0.1", 0))
threading.Thread(target=serve, daemon=True).start()
cluster = Cluster([Place(*listener.getsockname())], Credentials(None, None, Log()), 0, Log())
asyncio.run(main())
