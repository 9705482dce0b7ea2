"""Finds the leader, and follows the cluster as its servers change."""
import http.client
import json
import logging
import random
import ssl
import threading
import time
from typing import Any, Iterable
from urllib.parse import urlsplit

from .clock import now
from .connections import Connections, Reply

log = logging.getLogger("tenure_client")

COMPLAIN_EVERY = 5  # In an outage dozens of calls fail each second.


class TryAgain(Exception):
    """A call was not answered, or was refused for now. It may have taken effect."""


class Refused(RuntimeError):
    """A refusal that asking again would not change. `reason` is its name in the API, such as "FORBIDDEN"."""

    def __init__(self, reason: str, message: str) -> None:
        super().__init__(reason, message)
        self.reason, self.message = reason, message

    def __str__(self) -> str:
        return f"{self.reason}: {self.message}"


def url_of(server: str, scheme: str) -> str:
    """Takes the URL of a server's HTTP port, or its address as `tenure --servers` would."""
    try:
        url = urlsplit(server if "://" in server else f"//{server}")
        port = (url.port or 7402) if url.scheme else (url.port or 7400) + 2
    except ValueError as error:
        raise ValueError(f"the server {server!r} is not HOST, HOST:PORT or a URL: {error}") from None
    if not (host := url.hostname) or url.path.strip("/"):
        raise ValueError(f"the server {server!r} must have a host, and no path")
    if url.scheme not in ("", scheme):
        raise ValueError(f"the server {server!r} must begin with {scheme}://, since certs were {'not ' * (scheme == 'http')}given")
    return f"{scheme}://[{host}]:{port}" if ":" in host else f"{scheme}://{host}:{port}"


class Cluster:
    def __init__(self, servers: str | Iterable[str], connections: Connections, max_pause: float) -> None:
        listed = servers if isinstance(servers, str) else ",".join(servers)
        self._given = [url_of(server, connections.scheme) for server in listed.replace(",", " ").split()]
        if not self._given:
            raise ValueError("name at least one server")
        self.url = random.choice(self._given)  # Where the next call goes.
        self._urls = list(self._given)
        self._config = 0
        self._headers: dict[str, str] = {}
        self._connections = connections
        self._max_pause = max_pause
        self._distrusting: set[str] = set()  # The servers with which TLS has failed.
        self._failing_since: float | None = None
        self._quiet_until = 0.0
        self._lock = threading.Lock()

    def call(self, path: str, **request: Any) -> Any:
        """Makes one attempt. After a failure it pauses, and the next goes to the leader or to another server."""
        url, body = self.url, json.dumps(request).encode()
        try:
            reply = self._connections.post(url, f"/v1/{path}", body, self._headers)
        except (OSError, http.client.HTTPException) as error:
            if type(error) in (ssl.SSLError, ssl.SSLCertVerificationError):  # The other kinds are broken connections.
                self._distrusted(url, str(error))
            raise self._failed(url, f"{type(error).__name__}: {error}") from error
        try:
            answer = json.loads(reply.body)
        except ValueError:  # Half a refusal is no answer: the rest might have said WRONG_CLUSTER.
            if b"HTTP request to an HTTPS server" in reply.body:
                self._distrusted(url, "it uses TLS, so give certs")
            raise self._failed(url, f"status {reply.status} with {reply.body[:100]!r}") from None
        if reply.status != 200:
            raise self._refusal(url, reply, Refused(answer.get("reason", ""), answer.get("message", "")))
        with self._lock:
            self._failing_since = None
            if (stamp := reply.headers.get("tenure-stamp", "")) > self._headers.get("tenure-stamp", ""):
                self._headers = self._headers | {"tenure-stamp": stamp}
        return answer

    def adopt(self, status: Any) -> None:
        """Keeps from now on to the cluster that gave this status."""
        with self._lock:
            self._headers = self._headers | {"tenure-cluster": status["cluster_id"]}
        self.learn(int(status["config"]), status["servers"])

    def close(self) -> None:
        self._connections.close()

    def learn(self, number: int, servers: list[Any]) -> None:
        urls = [f"{self._connections.scheme}://{server['http_address']}" for server in servers]
        with self._lock:
            if number <= self._config:
                return
            self._config = number
            self._urls = urls + [url for url in self._given if url not in urls]
        log.info("the servers are %s", " ".join(urls))

    def _refusal(self, url: str, reply: Reply, refusal: Refused) -> Exception:
        if reply.status in (400, 403, 404, 409) and refusal.reason not in ("", "WRONG_CLUSTER"):
            return refusal
        if refusal.reason == "UNAUTHENTICATED":
            self._distrusted(url, refusal.message)
        elif refusal.reason in ("OVERLOADED", "QUOTA_EXCEEDED"):
            time.sleep(self._max_pause)
        return self._failed(url, str(refusal), reply.headers.get("Location", "").partition("/v1/")[0])

    def _distrusted(self, url: str, why: str) -> None:
        """Gives up if no server has ever accepted us. Later it waits, since a renewal or the end of a ban cures this."""
        if "tenure-cluster" in self._headers:
            time.sleep(self._max_pause)
            return
        self._distrusting.add(url)
        if self._distrusting.issuperset(self._given):
            raise Refused("UNAUTHENTICATED", f"{url}: {why}") from None

    def _failed(self, url: str, why: str, leader: str = "") -> TryAgain:
        level = logging.DEBUG  # A redirect or an election is no news.
        with self._lock:
            self._urls.sort(key=url.__eq__)  # The one that has just failed comes last.
            if self.url == url:  # Or another call has moved on already.
                self.url = leader or self._urls[0]
            self._failing_since = self._failing_since or now()
            if not leader and now() > max(self._failing_since + 1, self._quiet_until):
                self._quiet_until = now() + COMPLAIN_EVERY
                level = logging.WARNING
        log.log(level, "a call to %s failed, and will be tried again: %s", url, why)
        time.sleep(0.02)
        return TryAgain(f"{url}: {why}")
