"""Posts to one server. Connections are kept, since a handshake costs a server far more than a heartbeat."""
import asyncio
import ssl
from typing import NamedTuple

from .addresses import Server
from .clock import now
from .errors import Distrusted, TryAgain
from .tasks import within

TIMEOUT = 2.5  # A server answers or refuses within 2 s.
MAX_IDLE = 20  # A server hangs up after 30.
MAX_BODY = 16 << 20  # Four times the largest message, for the markup.


class Reply(NamedTuple):
    status: int
    headers: dict[str, str]  # By names in lower case.
    body: bytes


class Connection(NamedTuple):
    server: Server
    context: ssl.SSLContext | None
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter

    def close(self) -> None:
        self.writer.transport.abort()


class Connections:
    def __init__(self) -> None:
        self._idle: dict[Connection, float] = {}  # Since when.

    async def post(self, server: Server, context: ssl.SSLContext | None, path: str, headers: dict[str, str], body: bytes) -> Reply:
        try:
            return await within(TIMEOUT, self._post(server, context, path, headers, body))
        except (OSError, EOFError, ValueError, asyncio.LimitOverrunError) as error:
            distrust = type(error) in (ssl.SSLError, ssl.SSLCertVerificationError)  # The other kinds are broken connections.
            raise (Distrusted if distrust else TryAgain)(f"{type(error).__name__}: {error}") from error

    def close(self, idle_for: float = 0) -> None:
        for connection, since in list(self._idle.items()):
            if now() >= since + idle_for or connection.reader.at_eof() or connection.writer.is_closing():
                del self._idle[connection]
                connection.close()

    async def _post(self, server: Server, context: ssl.SSLContext | None, path: str, headers: dict[str, str], body: bytes) -> Reply:
        connection = self._take(server, context) or await dial(server, context)
        try:
            fields = headers | {"host": str(server.place), "content-length": str(len(body))}
            head = f"POST /v1/{path} HTTP/1.1\r\n" + "".join(f"{name}: {value}\r\n" for name, value in fields.items())
            connection.writer.write(f"{head}\r\n".encode() + body)
            reply = await read_reply(connection.reader)
        except BaseException:
            connection.close()
            raise
        if reply.headers.get("connection") == "close" or reply.status == 401:  # A context may be given a new certificate in place.
            connection.close()
        else:
            self._idle[connection] = now()
        return reply

    def _take(self, server: Server, context: ssl.SSLContext | None) -> Connection | None:
        self.close(idle_for=MAX_IDLE)
        for connection in reversed(self._idle):
            if connection.server == server and connection.context is context:
                del self._idle[connection]
                return connection
        return None


async def dial(server: Server, context: ssl.SSLContext | None) -> Connection:
    name = server.place.host if context else None
    connection = Connection(server, context, *await asyncio.open_connection(server.ip, server.place.port, ssl=context, server_hostname=name))
    if context:
        verified = connection.writer.get_extra_info("peercert") or {}
        subject = [field for part in verified.get("subject", ()) for field in part]
        if [value for name, value in subject if name == "organizationalUnitName"] != ["server"]:
            connection.close()
            raise ssl.SSLCertVerificationError(f"the certificate there is not verified to be a server's: {subject}")
    return connection


async def read_reply(reader: asyncio.StreamReader) -> Reply:
    """Knows as much of HTTP as a server uses. The standard library has no client for an event loop."""
    first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode("latin-1").rstrip().split("\r\n")
    _, status, *_ = first.split()
    headers = {name.lower(): value.strip() for name, _, value in (line.partition(":") for line in lines)}
    if "content-length" in headers:
        body = await reader.readexactly(bounded(int(headers["content-length"]), MAX_BODY))
    elif headers.get("transfer-encoding") == "chunked":
        body = await read_chunks(reader)
    else:  # A server says only that it wants TLS in this way.
        headers["connection"] = "close"
        body = await reader.readline()
    return Reply(int(status), headers, body)


async def read_chunks(reader: asyncio.StreamReader) -> bytes:
    body = bytearray()
    while True:
        size = int(await reader.readuntil(b"\r\n"), 16)
        body += await reader.readexactly(bounded(size, MAX_BODY - len(body)))
        if await reader.readexactly(2) != b"\r\n":
            raise ValueError("a chunk does not end where it should")
        if size == 0:
            return bytes(body)


def bounded(size: int, limit: int) -> int:
    if size > limit:
        raise ValueError(f"the answer has more than {MAX_BODY} bytes")
    return size
