"""Decides whether a record may stay queued after `append_record` has returned.

A daemonic process, such as the worker of a `multiprocessing.Pool`, ends by SIGTERM at any time
after its task. It runs no code then, and nobody reads its exit status.
"""

import multiprocessing
import os

# The process ID and the client or handle of each open `with` block, whose end flushes.
_open_blocks: list[tuple[int, object]] = []


def register_block(owner: object) -> None:
    _open_blocks.append((os.getpid(), owner))


def unregister_block(owner: object) -> None:
    # A child of `os.fork` can leave a block that its parent has entered.
    if (block := (os.getpid(), owner)) in _open_blocks:
        _open_blocks.remove(block)


def has_exit_check() -> bool:
    """Returns whether the process's exit waits for the records, and reports their failures."""
    return not multiprocessing.current_process().daemon


def is_flush_guaranteed(*owners: object) -> bool:
    """Returns whether the process's exit, or a block of one of `owners`, waits for the records."""
    return has_exit_check() or any((os.getpid(), owner) in _open_blocks for owner in owners)
