"""Follows a folder of certificates as it is renewed. New files replace the old only once the cluster has served the node under them."""
import os
import pathlib
import ssl
import time

from .clock import Flag, now
from .log import Log

FILES = "ca.crt", "tls.crt", "tls.key"
REREAD_EVERY = 1
RETRY_AFTER = 30  # A renewal that was refused may only have come before the servers' own.


def read(folder: pathlib.Path) -> list[bytes]:
    return [(folder / name).read_bytes() for name in FILES]


def load(folder: pathlib.Path) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False  # A server is known by its role, so that a new one needs no new certificate.
    context.load_verify_locations(folder / "ca.crt")
    context.load_cert_chain(folder / "tls.crt", folder / "tls.key", password="")
    return context


class Credentials:
    """In plain text every context is None."""

    def __init__(self, tls: ssl.SSLContext | None, certs: str | os.PathLike[str] | None, log: Log) -> None:
        if tls and certs:
            raise ValueError("give certs or tls, not both")
        self.scheme = "https" if tls or certs else "http"
        self._folder = pathlib.Path(certs).absolute() if certs else None
        if self._folder:
            try:
                self._files = read(self._folder)
                tls = load(self._folder)
            except OSError as error:
                raise OSError(f"{certs} must have ca.crt, tls.crt and tls.key, as `tenure certs issue node` writes them: {error}") from error
        self._proven = tls
        self._newest = tls  # Only follow() changes it.
        self._shelved: ssl.SSLContext | None = None
        self._shelved_until = 0.0
        self._log = log

    def choose(self) -> ssl.SSLContext | None:
        newest = self._newest
        return self._proven if newest is self._shelved and now() < self._shelved_until else newest

    def accepted(self, context: ssl.SSLContext | None) -> None:
        """Takes one under which a call in the node's name has succeeded."""
        if context is self._newest and context is not self._proven:
            self._proven = context
            self._log.info(f"reloaded the certificates in {self._folder}")

    def rejected(self, context: ssl.SSLContext | None, why: str) -> bool:
        """Turns to the other, if there are two. It reports whether this one was only on trial."""
        if context is self._proven:
            self._shelved_until = 0
            return False
        if context is not self._shelved:
            self._log.warning(f"keeping the certificates in use, since the new ones in {self._folder} do not work: {why}")
        self._shelved, self._shelved_until = context, now() + RETRY_AFTER
        return True

    def follow(self, until: Flag) -> None:
        """Runs on a thread of its own, since the disk may hang."""
        complaint = ""
        while self._folder and not until.is_set():
            time.sleep(REREAD_EVERY)
            try:
                if (files := read(self._folder)) != self._files:
                    self._newest = load(self._folder)
                    self._files = files
                complaint = ""
            except OSError as error:
                if str(error) != complaint:
                    self._log.warning(f"keeping the certificates in use, since those in {self._folder} cannot be loaded: {error}")
                complaint = str(error)
