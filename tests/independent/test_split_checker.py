"""Each check of the split workload's checker reports a mutation of a valid history."""

import pytest

from independent.history import Event
from independent.split_checker import check_split_history

HISTORY: list[Event] = [
    {"kind": "shards", "count": 1},
    {"kind": "shards", "count": 2},
    {"kind": "wide_append"},
    {"kind": "fork_read", "open_value": "open", "values": ["earlier"]},
    {"kind": "end_offsets", "partition_counts": [[1, 3]]},
]


def test_valid_history_passes() -> None:
    assert not check_split_history(HISTORY)


@pytest.mark.parametrize(
    ("promise", "index", "fields"),
    [
        ("progress", 1, {"count": 1}),
        ("no_open_read", 3, {"values": ["open"]}),
        ("exactly_once", 4, {"partition_counts": [[1, 2], [0, 1]]}),
        ("exactly_once", 4, {"partition_counts": [[2, 3]]}),
    ],
)
def test_mutation_is_reported(promise: str, index: int, fields: Event) -> None:
    history = [*HISTORY[:index], HISTORY[index] | fields, *HISTORY[index + 1 :]]
    assert list(check_split_history(history)) == [promise]
