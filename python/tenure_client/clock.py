"""Every deadline is checked against now(). Nothing here may wait for a lock, an event or a queue with a timeout: in some builds of Python
those go by the time of day, and end early or late when that is stepped.
"""
import asyncio
import math
import sys
import threading
import time

POLL = 0.02


def now() -> float:
    """Reads a clock that runs through suspend, as rule 2 requires."""
    if sys.platform == "darwin":
        return time.clock_gettime(time.CLOCK_MONOTONIC_RAW)
    return time.clock_gettime(time.CLOCK_BOOTTIME)


async def sleep_until(deadline: float) -> None:
    while (left := deadline - now()) > 0:
        await asyncio.sleep(left)


class Flag(threading.Event):
    """An event that takes no lock, so that a signal handler can set it while the code that it has interrupted waits for it."""
    _up = False

    def set(self) -> None:
        self._up = True

    def is_set(self) -> bool:
        return self._up

    def wait(self, timeout: float | None = None) -> bool:
        deadline = math.inf if timeout is None else now() + timeout
        while not self._up and (left := deadline - now()) > 0:
            time.sleep(min(left, POLL))
        return self._up
