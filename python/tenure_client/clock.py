import sys
import time


def now() -> float:
    """Reads a clock that runs through suspend, as rule 2 requires."""
    if sys.platform == "darwin":
        return time.clock_gettime(time.CLOCK_MONOTONIC_RAW)
    return time.clock_gettime(time.CLOCK_BOOTTIME)
