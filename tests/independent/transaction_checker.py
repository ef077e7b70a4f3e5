"""Checks the history of `transaction_workload.py`. README.md lists the promises."""

from collections import Counter, defaultdict

from independent.history import Event, Violations, collect_violations, describe_event

# These keep every record, so the final view has all of each committed transaction.
COMPLETE_TOPICS = ("ledger", "journal", "promoted")
# (writer, number)
TransactionId = tuple[str, int]
# (topic, partition, offset, value)
Record = tuple[str, int, int, str]


def get_transaction_id(record: Record) -> TransactionId:
    writer, number, _ = record[3].split("|", 2)
    return writer, int(number)


class Model:
    def __init__(self, events: list[Event]) -> None:
        self.events = defaultdict(list)
        for event in events:
            self.events[event["kind"]].append(event)
        self.transactions = {(e["writer"], e["number"]): e for e in self.events["transaction"]}
        self.final = next((e for e in self.events["view"] if e["source"] == "final"), None)
        self.final_records: dict[TransactionId, list[Record]] = defaultdict(list)
        for record in self.final["records"] if self.final else []:
            if record[0] in COMPLETE_TOPICS:
                self.final_records[get_transaction_id(record)].append(tuple(record))
        # With an unknown outcome, any read record shows the commit.
        reads = self.events["view"] + self.events["tail"]
        read_ids = {get_transaction_id(record) for e in reads for record in e["records"]}
        self.committed_ids = {
            key
            for key, event in self.transactions.items()
            if event["outcome"] == "committed"
            or (event["outcome"] == "unknown" and key in read_ids)
        }


def check_outcomes(model: Model) -> Violations:
    for event in model.events["failure"]:
        yield "progress", describe_event(event)
    if not model.final:
        yield "progress", "the history has no final view"
        return
    for key, event in model.transactions.items():
        if event["is_fenced"] and not event["error"]:
            yield "fencing", describe_event(event)
        if event["error"] and not event["is_fenced"] and not key[0].startswith("abandoned"):
            yield "no_spurious_error", describe_event(event)
        expected = [
            (topic, partition, f"{key[0]}|{key[1]}|{index}|")
            for index, (topic, partition) in enumerate(event["partitions"])
            if topic in COMPLETE_TOPICS and key in model.committed_ids
        ]
        actual = [(record[0], record[1], record[3]) for record in model.final_records.get(key, [])]
        if sorted(actual) != sorted(expected):
            yield "atomicity", f"the topics have {actual} of {describe_event(event)}"


def check_reads(model: Model) -> Violations:
    for event in model.events["view"] + model.events["tail"]:
        for record in event["records"]:
            key = get_transaction_id(record)
            if key not in model.committed_ids:
                yield "no_aborted_read", f"{record} in {describe_event(event)}"
            elif model.transactions[key]["ending_start"] > event.get("created", event["end"]):
                yield "no_open_read", f"{record} in {describe_event(event)}"


def check_tail(model: Model) -> Violations:
    expected, actual = defaultdict(list), defaultdict(list)
    for topic, partition, *rest in model.final["records"] if model.final else []:
        expected[topic, partition].append(rest)
    for event in model.events["tail"]:
        for topic, partition, *rest in event["records"]:
            actual[topic, partition].append(rest)
    for (name, partition), records in actual.items():
        topic = "ledger" if name == "ledger-follower" else name
        is_prefix = records == expected[topic, partition][: len(records)]
        if model.final and topic in COMPLETE_TOPICS and not is_prefix:
            yield "no_loss", f"the reader of {name}/{partition} has no prefix of the final log"


def check_view(model: Model, view: Event) -> Violations:
    starts = {(topic, partition): offset for topic, partition, offset in view["starts"]}
    actual = defaultdict(list)
    for record in view["records"]:
        actual[get_transaction_id(record)].append(tuple(record))
    # A promotion changes the offsets.
    get_identity = (lambda r: (r[1], r[3])) if view["source"] == "draft" else (lambda r: r)
    for key, records in model.final_records.items():
        is_due = key in model.transactions and model.transactions[key]["end"] < view["start"]
        is_due = is_due and model.transactions[key]["outcome"] == "committed"
        if is_due or key in actual or view.get("offsets", {}).get(key[0], 0) >= key[1]:
            expected = [r for r in records if r[2] >= starts.get(r[:2], float("inf"))]
            found = [record for record in actual.get(key, []) if record[0] != "balances"]
            if sorted(map(get_identity, found)) != sorted(map(get_identity, expected)):
                yield "whole_transactions", f"{found} of {expected} in {describe_event(view)}"


def check_views(model: Model) -> Violations:
    for view in model.events["view"]:
        if "created" in view and model.final:
            yield from check_view(model, view)
        for writer, offset in view.get("offsets", {}).items():
            keys = [(get_transaction_id(record), record[0]) for record in view["records"]]
            numbers = [(number, topic) for (name, number), topic in keys if name == writer]
            state_number = max(
                (number for number, topic in numbers if topic == "balances"), default=0
            )
            due_numbers = [
                number
                for (name, number), event in model.transactions.items()
                if (name, event["outcome"]) == (writer, "committed")
                and event["end"] < view.get("start", view["end"])
            ]
            if offset != state_number or max([0, *due_numbers, *(n for n, _ in numbers)]) > offset:
                message = f"{writer} has the offset {offset} and the state {state_number}"
                yield "offsets", f"{message} in {describe_event(view)}"


def check_transaction_history(events: list[Event]) -> dict[str, list[str]]:
    return collect_violations([check_outcomes, check_reads, check_tail, check_views], Model(events))


def count_transactions(events: list[Event]) -> dict[str, int]:
    counts: Counter[str] = Counter()
    for event in events:
        kind = event["kind"]
        detail = event.get("outcome") or event.get("source") or event.get("status") or ""
        counts[f"{kind} {detail}".strip()] += 1
        counts["read records"] += len(event.get("records", []))
        if kind == "transaction":
            counts["fenced producers"] += event["is_fenced"]
            counts["committed records"] += len(event["partitions"]) * (detail == "committed")
    return dict(sorted(counts.items()))
