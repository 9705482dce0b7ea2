"""Turns names into addresses. Each address of a name is a server of its own, and no call waits for a name server."""
import functools
import ipaddress
import socket
from typing import Iterable, NamedTuple
from urllib.parse import urlsplit

from .clock import now
from .tasks import start_thread

LOOK_UP_EVERY = 1  # At most.


class Place(NamedTuple):
    """An HTTP port, as the program or the cluster names it."""
    host: str
    port: int

    def __str__(self) -> str:
        return f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"


class Server(NamedTuple):
    place: Place
    ip: str

    @property
    def address(self) -> tuple[str, int]:
        """Is the same under whatever name."""
        return self.ip, self.place.port

    def __str__(self) -> str:
        return str(self.place) if self.ip == self.place.host else f"{self.place} ({self.ip})"


def places_of(servers: str | Iterable[str], scheme: str) -> list[Place]:
    listed = servers if isinstance(servers, str) else ",".join(servers)
    if not (places := [place_of(server, scheme) for server in listed.replace(",", " ").split()]):
        raise ValueError("name at least one server")
    return list(dict.fromkeys(places))


def place_of(server: str, scheme: str) -> Place:
    """Takes the URL of a server's HTTP port, or its address as `tenure --servers` would."""
    if ":" in server and is_ip(server):
        server = f"[{server}]"
    try:
        url = urlsplit(server if "://" in server else f"//{server}")
        port = (url.port or 7402) if url.scheme else (url.port or 7400) + 2
    except ValueError as error:
        raise ValueError(f"the server {server!r} is not HOST, HOST:PORT or a URL: {error}") from None
    if not (host := url.hostname) or url.path.strip("/"):
        raise ValueError(f"the server {server!r} must have a host, and no path")
    if port > 65535:
        raise ValueError(f"the server {server!r} cannot have {port} as its HTTP port; give the URL of that")
    if url.scheme not in ("", scheme):
        raise ValueError(f"the server {server!r} must begin with {scheme}://, since certs were {'not ' * (scheme == 'http')}given")
    return Place(host, port)


def is_ip(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True


class Name:
    """A host's last known addresses. One look-up at a time replaces them, from its own thread."""

    def __init__(self, host: str) -> None:
        self.ips: list[str] = []
        self.failure = ""
        self._host, self._due = host, float("inf")
        if is_ip(host):
            self.ips = [host]
        else:
            self._due = 0
            self.refresh()

    def refresh(self) -> None:
        if now() >= self._due:
            self._due = float("inf")
            try:
                start_thread("look_up", self._look_up)
            except RuntimeError:
                self._due = 0

    def _look_up(self) -> None:
        try:
            self.ips = list(dict.fromkeys(str(found[4][0]) for found in socket.getaddrinfo(self._host, None, type=socket.SOCK_STREAM)))
        except (OSError, ValueError) as error:
            self.failure = f"{self._host} could not be looked up: {error}"
        self._due = now() + LOOK_UP_EVERY


class Names:
    def __init__(self) -> None:
        self.of = functools.cache(Name)

    def servers(self, places: Iterable[Place]) -> list[Server]:
        return [Server(place, ip) for place in places for ip in self.of(place.host).ips]

    def refresh(self, places: Iterable[Place]) -> None:
        for place in places:
            self.of(place.host).refresh()
