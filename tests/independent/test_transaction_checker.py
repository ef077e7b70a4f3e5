"""Each check of the transaction checker reports a mutation of a valid history."""

from collections.abc import Callable

import pytest

from independent.history import Event
from independent.transaction_checker import check_transaction_history

FIRST_TRANSACTION, SECOND_TRANSACTION, TAIL, BRANCH, FINAL = range(5)
ABORTED_RECORD = ["ledger", 0, 2, "writer|2|0|"]


def build_history() -> list[Event]:
    partitions = [["ledger", 0], ["journal", 0], ["balances", 0]]
    records = [[*item, 0, f"writer|1|{index}|"] for index, item in enumerate(partitions)]
    transaction: Event = {"kind": "transaction", "writer": "writer", "partitions": partitions}
    transaction |= {"error": None, "is_fenced": False}
    view = {"kind": "view", "starts": [[*item, 0] for item in partitions], "end": 9}
    branch = {"source": "branch", "start": 5, "created": 6}
    return [
        {**transaction, "number": 1, "outcome": "committed", "ending_start": 1, "end": 2},
        {**transaction, "number": 2, "outcome": "aborted", "ending_start": 3, "end": 4},
        {"kind": "tail", "records": records[:1], "end": 2},
        {**view, **branch, "records": records[:], "offsets": {"writer": 1}},
        {**view, "source": "final", "records": records[:], "offsets": {"writer": 1}},
    ]


MUTATIONS: dict[str, Callable[[list[Event]], object]] = {
    "atomicity": lambda history: history[FINAL]["records"].pop(1),
    "fencing": lambda history: history[SECOND_TRANSACTION].update(is_fenced=True),
    "no_aborted_read": lambda history: history[TAIL]["records"].append(ABORTED_RECORD),
    "no_loss": lambda history: history[TAIL].update(records=[["ledger", 0, 7, "writer|1|0|"]]),
    "no_open_read": lambda history: history[TAIL].update(end=0),
    "no_spurious_error": lambda history: history[SECOND_TRANSACTION].update(error="fenced"),
    "offsets": lambda history: history[BRANCH].update(offsets={"writer": 2}),
    "progress": lambda history: history.pop(FINAL),
    "whole_transactions": lambda history: history[BRANCH]["records"].pop(1),
}


def test_valid_history_passes() -> None:
    assert not check_transaction_history(build_history())


@pytest.mark.parametrize("promise", MUTATIONS)
def test_mutation_is_reported(promise: str) -> None:
    MUTATIONS[promise](history := build_history())
    assert promise in check_transaction_history(history)
