"""The checker finds each planted anomaly, and accepts what a correct run can contain."""

import pytest

from fault_matrix.checker import (
    Acknowledgement,
    FatalError,
    FaultEnd,
    History,
    Send,
    StoredRecord,
    find_anomalies,
)

FIRST = StoredRecord(0, 0, "a", "A", producer_id=7, epoch=0, sequence=0)
SECOND = StoredRecord(1, 0, "b", "B", producer_id=7, epoch=0, sequence=0)
COPY = SECOND._replace(offset=1)


@pytest.fixture
def history() -> History:
    """`FIRST` and `SECOND` are sent at time 101, and acknowledged at time 102."""
    return History(
        partition_count=2,
        sends={"a": Send(101, 0, "A"), "b": Send(101, 1, "B")},
        acknowledgements=[Acknowledgement(102, "a", 0, 0), Acknowledgement(102, "b", 1, 0)],
    )


def find_kinds(history: History, *records: StoredRecord) -> list[str]:
    return sorted(find_anomalies(history, [FIRST, *records], [FaultEnd(100, "kill_node")]))


@pytest.mark.parametrize(
    ("records", "expected"),
    [
        ([SECOND], []),
        ([], ["missing"]),
        ([COPY], ["wrong_offset"]),
        ([SECOND._replace(partition=0)], ["unsent", "wrong_offset"]),
        ([SECOND._replace(value="X")], ["unsent"]),
        ([SECOND._replace(key="x")], ["missing", "unsent"]),
        ([SECOND, COPY], ["duplicated"]),
        ([SECOND, COPY._replace(producer_id=-1)], ["duplicated"]),
        ([SECOND, COPY, COPY._replace(offset=2, epoch=1)], ["duplicated"]),
        ([SECOND, COPY._replace(sequence=1)], ["resequenced"]),
        ([SECOND, COPY._replace(epoch=1)], ["resequenced"]),
        ([SECOND, COPY._replace(producer_id=8)], ["resequenced"]),
    ],
)
def test_stored_records(history: History, records: list[StoredRecord], expected: list[str]) -> None:
    assert find_kinds(history, *records) == expected


def test_acknowledgement_without_offset_needs_a_stored_record(history: History) -> None:
    history.acknowledgements[1] = Acknowledgement(102, "b", 1, -1)
    assert find_kinds(history, COPY) == []
    assert find_kinds(history) == ["missing"]


def test_failed_record_is_stored_at_most_once(history: History) -> None:
    history.sends["c"] = Send(101, 1, "B")
    history.failures["c"] = "timeout"
    failed = COPY._replace(key="c", sequence=1)
    assert find_kinds(history, SECOND) == find_kinds(history, SECOND, failed) == []
    assert find_kinds(history, SECOND, failed, failed._replace(offset=2)) == ["duplicated"]


@pytest.mark.parametrize(
    ("fatal_times", "expected"), [([], ["stalled"]), ([99, 111], ["stalled"]), ([109], [])]
)
def test_late_delivery_needs_a_fatal_error_within_the_timeout(
    history: History, fatal_times: list[float], expected: list[str]
) -> None:
    history.acknowledgements[1] = Acknowledgement(111, "b", 1, 0)
    history.fatal_errors = [FatalError(time, "fenced") for time in fatal_times]
    assert find_kinds(history, SECOND) == expected


def test_record_sent_before_the_fault_ended_shows_no_recovery(history: History) -> None:
    history.sends["b"] = Send(99, 1, "B")
    assert find_kinds(history, SECOND) == ["stalled"]


@pytest.mark.parametrize(("time", "expected"), [(111, []), (113, ["stalled"])])
def test_delivery_of_the_backlog_restarts_the_timeout(
    history: History, time: float, expected: list[str]
) -> None:
    history.sends |= {"b": Send(99, 1, "B"), "c": Send(101, 1, "B")}
    history.acknowledgements.append(Acknowledgement(time, "c", 1, 1))
    assert find_kinds(history, SECOND, COPY._replace(key="c", sequence=1)) == expected


@pytest.mark.parametrize(
    ("is_acknowledged", "epoch", "expected"),
    [(True, 0, ["reordered"]), (True, 1, ["reordered"]), (False, 0, ["reordered"]), (False, 1, [])],
)
def test_record_follows_one_that_was_sent_later(
    history: History, is_acknowledged: bool, epoch: int, expected: list[str]
) -> None:
    history.sends = {"c": Send(100, 1, "B")} | history.sends
    history.acknowledgements += [Acknowledgement(103, "c", 1, 1)] * is_acknowledged
    assert find_kinds(history, SECOND, COPY._replace(key="c", epoch=epoch, sequence=1)) == expected


def test_unkeyed_record_is_stored_in_exactly_one_partition(history: History) -> None:
    history.partition_count, history.is_unkeyed = 1, True
    history.sends["b"] = Send(101, 0, "B")
    assert find_kinds(history, SECOND) == []
    assert find_kinds(history, SECOND, COPY._replace(partition=0, sequence=1)) == ["resequenced"]
    assert find_kinds(history, COPY._replace(partition=0, sequence=1)) == ["wrong_offset"]
