"""What the event loop needs beyond asyncio."""
import asyncio
import contextlib
import threading
from typing import Any, Awaitable, Callable, TypeVar

T = TypeVar("T")


def post(loop: asyncio.AbstractEventLoop, work: Callable[..., object], *arguments: object) -> None:
    """Has the loop do something for another thread, unless the node has finished."""
    with contextlib.suppress(RuntimeError):
        loop.call_soon_threadsafe(work, *arguments)


def start_thread(name: str, work: Callable[[], object]) -> None:
    """Raises RuntimeError if the process can have no more just now. An executor's would keep it from exiting while one was stuck."""
    threading.Thread(target=work, name=f"tenure_{name}", daemon=True).start()


async def within(seconds: float | None, work: Awaitable[T]) -> T:
    """Raises TimeoutError. Before Python 3.12, asyncio.wait_for can swallow a cancellation."""
    task = asyncio.ensure_future(work)
    task.add_done_callback(disregard)
    try:
        await asyncio.wait([task], timeout=seconds)
        if not task.done():
            raise TimeoutError("no answer came in time")
        return task.result()
    finally:
        task.cancel()


async def cancel_others() -> None:
    while others := asyncio.all_tasks() - {asyncio.current_task()}:
        for task in others:
            task.cancel()
        await asyncio.wait(others)


def disregard(task: asyncio.Future[Any]) -> None:
    """Keeps asyncio from logging a failure that nobody has waited for."""
    if not task.cancelled():
        task.exception()
