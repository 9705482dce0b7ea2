"""Posts to one server at a time. Connections are kept, since a handshake costs a server far more than a heartbeat."""
import http.client
import os
import ssl
import threading
from typing import Any, NamedTuple
from urllib.parse import urlsplit

from .clock import now

TIMEOUT = 2  # The cluster answers or refuses within this many seconds.
MAX_IDLE = 20  # A server hangs up after 30.


class Reply(NamedTuple):
    status: int
    headers: http.client.HTTPMessage
    body: bytes


def load_certs(folder: str | os.PathLike[str]) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False  # A server is known by its role, so that a new one needs no new certificate.
    try:
        context.load_verify_locations(os.path.join(folder, "ca.crt"))
        context.load_cert_chain(os.path.join(folder, "tls.crt"), os.path.join(folder, "tls.key"))
    except OSError as error:
        raise OSError(f"{folder} must have ca.crt, tls.crt and tls.key, as `tenure certs issue node` writes them: {error}") from error
    return context


class Connections:
    def __init__(self, tls: ssl.SSLContext | None, certs: str | os.PathLike[str] | None) -> None:
        if tls and certs:
            raise ValueError("give certs or tls, not both")
        if certs:
            load_certs(certs)
        self.scheme = "https" if tls or certs else "http"
        self._tls, self._certs = tls, certs
        self._lock = threading.Lock()
        self._idle: list[tuple[str, float, http.client.HTTPConnection]] = []
        self._closed = False

    def post(self, server: str, path: str, body: bytes, headers: dict[str, str]) -> Reply:
        connection = self._take(server) or self._dial(server)
        try:
            connection.request("POST", path, body, headers)
            response = connection.getresponse()
            reply = Reply(response.status, response.headers, response.read())
        except BaseException:
            connection.close()
            raise
        with self._lock:
            if self._closed or response.will_close or reply.status == 401:  # The certificate may have been renewed since.
                connection.close()
            else:
                self._idle.append((server, now(), connection))
        return reply

    def close(self) -> None:
        with self._lock:
            self._closed = True
            while self._idle:
                self._idle.pop()[2].close()

    def _take(self, wanted: str) -> http.client.HTTPConnection | None:
        with self._lock:
            while self._idle:
                server, since, connection = self._idle.pop()
                if server == wanted and now() < since + MAX_IDLE:
                    return connection
                connection.close()
        return None

    def _dial(self, server: str) -> http.client.HTTPConnection:
        place = urlsplit(server).netloc
        context = load_certs(self._certs) if self._certs else self._tls  # Afresh, so that a renewal needs no restart.
        if context is None:
            return http.client.HTTPConnection(place, timeout=TIMEOUT)
        connection = http.client.HTTPSConnection(place, timeout=TIMEOUT, context=context)
        connection.connect()
        verified: Any = connection.sock.getpeercert()
        subject = [field for part in verified.get("subject", ()) for field in part]
        if [value for name, value in subject if name == "organizationalUnitName"] != ["server"]:
            connection.close()
            raise ssl.SSLCertVerificationError(f"the certificate there is not verified to be a server's: {subject}")
        return connection
