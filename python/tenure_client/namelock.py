"""Tells a node's restart from a copy of the node that runs elsewhere. internal/process/namelock does the same, and says how."""
import hashlib
import os
import pathlib
import secrets
import socket
import sys


class NameLock:
    def __init__(self) -> None:
        self._socket: socket.socket | None = None

    def take(self, cluster: str, node: str) -> int:
        if sys.platform != "linux":
            return 0
        try:
            self._socket = socket.socket(socket.AF_UNIX)
            self._socket.bind("\0tenure-" + hashlib.sha256(f"{cluster} {node}".encode(errors="replace")).hexdigest())
            place = pathlib.Path("/proc/sys/kernel/random/boot_id").read_text().strip() + " " + os.readlink("/proc/self/ns/net")
        except OSError:
            return secrets.randbits(64) | 1
        return int.from_bytes(hashlib.sha256(place.encode()).digest()[:8], "big") | 1

    def release(self) -> None:
        if self._socket:
            self._socket.close()
