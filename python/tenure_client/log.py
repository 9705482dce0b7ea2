"""A log that never keeps the event loop waiting. The program's handlers may be stuck, or their lock held by code that a signal has interrupted."""
import contextlib
import logging
import queue

from .clock import Flag

MAX_UNWRITTEN = 2 * 65536  # A line for each shard, twice over. More are dropped.

logger = logging.getLogger("tenure_client")


class Log:
    def __init__(self) -> None:
        self.written = Flag()  # It has been closed, and has nothing left to write.
        self._lines: queue.SimpleQueue[tuple[int, str, BaseException | None] | None] = queue.SimpleQueue()

    def debug(self, text: str) -> None:
        self._add(logging.DEBUG, text)

    def info(self, text: str) -> None:
        self._add(logging.INFO, text)

    def warning(self, text: str) -> None:
        self._add(logging.WARNING, text)

    def error(self, text: str, cause: BaseException | None) -> None:
        self._add(logging.ERROR, text, cause)

    def close(self) -> None:
        self._lines.put(None)

    def write(self) -> None:
        """Runs on a thread of its own."""
        while line := self._lines.get():
            level, text, cause = line
            with contextlib.suppress(Exception):
                logger.log(level, text, exc_info=cause)
        self.written.set()

    def _add(self, level: int, text: str, cause: BaseException | None = None) -> None:
        if self._lines.qsize() < MAX_UNWRITTEN:
            self._lines.put((level, text, cause))
