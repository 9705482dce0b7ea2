"""Every deadline is checked against now(). Nothing here may wait for a lock, an event or a queue with a timeout: in some builds of Python
those go by the time of day, and end early or late when that is stepped.
"""
import asyncio
import contextlib
import math
import mmap
import sys
import threading
import time

POLL = 0.02
VMCLOCK = "/dev/vmclock0"
SLACK = 0.005  # Half of what rule 1 allows for the rate of a clock.

_compared = math.inf, 0.0, 0.0  # The boot clock and the raw one at one moment, and what the first had lost by then.


def _boot() -> float:
    """Runs through suspend, as rule 2 requires."""
    if sys.platform == "darwin":
        return time.clock_gettime(time.CLOCK_MONOTONIC_RAW)
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def _raw() -> float:
    return time.clock_gettime(time.CLOCK_MONOTONIC_RAW)


def _lost(boot: float, raw: float) -> float:
    last_boot, last_raw, lost = _compared
    return lost + max(0, (1 - SLACK) * (raw - last_raw) - (boot - last_boot)) if boot >= last_boot else lost


def now() -> float:
    """Reads the boot clock, and adds what that has lost while a time daemon slewed it. internal/process/leaseclock does the same."""
    raw, boot = _raw(), _boot()  # In this order, a pause between them is not taken for a slew.
    return boot + _lost(boot, raw)


def compare_clocks() -> None:
    """Starts both counts afresh. It is called for each heartbeat."""
    global _compared
    before, raw, boot = _boot(), _raw(), _boot()
    if boot - before < SLACK * POLL:
        _compared = boot, raw, _lost(boot, raw)


async def sleep_until(deadline: float) -> None:
    while (left := deadline - now()) > 0:
        await asyncio.sleep(left)


class Generation:
    """The hypervisor's count of the times that this machine has been resumed from an image of its memory, which now() does not show.

    internal/process/vmclock has the layout.
    """

    def __init__(self) -> None:
        self._page: mmap.mmap | bytes = b""
        with contextlib.suppress(OSError, ValueError), open(VMCLOCK, "rb") as device:
            page = mmap.mmap(device.fileno(), 112, prot=mmap.PROT_READ)
            if page[:4] == b"VCLK" and page[25] & 1:
                self._page = page
        self._first = self._page[104:112]

    def has_changed(self) -> bool:
        return self._page[104:112] != self._first


class ThreadClock:
    """The processor time of the thread that made it, for any other to read. On macOS, which has no such clock, it stands still."""

    def __init__(self) -> None:
        self._id = None if sys.platform == "darwin" else time.pthread_getcpuclockid(threading.get_ident())
        self._last = 0.0

    def read(self) -> float:
        if self._id is not None:
            with contextlib.suppress(OSError):  # The thread has ended.
                self._last = time.clock_gettime(self._id)
        return self._last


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
