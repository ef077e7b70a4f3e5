"""Polling with a deadline."""

import time
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")

TIMEOUT_S = 60.0


def wait_until(
    get_result: Callable[[], T | None],
    description: str,
    timeout_s: float = TIMEOUT_S,
    interval_s: float = 0.05,
) -> T:
    """Calls `get_result` until it returns a true value, and returns that value."""
    deadline = time.monotonic() + timeout_s
    while not (result := get_result()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {timeout_s} s waiting for {description}")
        time.sleep(interval_s)
    return result
