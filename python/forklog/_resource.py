"""The `with` protocol of topics, forks and branches."""

from abc import ABC, abstractmethod
from types import TracebackType
from typing import TypeVar

from forklog._flushing_blocks import register_block, unregister_block

Self = TypeVar("Self", bound="Resource")


class Resource(ABC):
    name: str

    def __repr__(self) -> str:
        return f"{type(self).__name__}({self.name!r})"

    def __enter__(self: Self) -> Self:
        register_block(self)
        return self

    def __exit__(
        self,
        error_type: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        unregister_block(self)
        self._exit_block(has_failed=error is not None)

    @abstractmethod
    def _exit_block(self, has_failed: bool) -> None:
        """With `has_failed`, an exception is leaving the block. Only a record's failure that
        nothing else would report may replace it."""
