"""Clients of continuous forks, branches, promotion, the HTTP API and MCP.

Each round uses a new tree: a topic with a continuous fork, a severed fork and a branch, and a
continuous fork of the continuous one. All five logs are written, read and promoted concurrently.
"""

import contextlib
import itertools
import random
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from datetime import datetime
from functools import partial
from multiprocessing.synchronize import Event as ProcessEvent
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

from independent.clients import CODECS, LIBRARIES, Producer, Session
from independent.forks import create_log, get_timestamp_ms, record_stop
from independent.history import Recorder, RecordId, build_value, identify_record
from independent.processes import ProcessGroup
from independent.target import RETRIABLE_STATUSES, Response, Target, get_records_path, retry_query

SUBDIRECTORY = "lineage"
PARTITIONS = [0, 1]
PROCESS_COUNT = 2
ROUND_DURATION_S = 20
KEYS = "abcd"
INTERFACES = ["http", "http", "mcp"]
# (name suffix, the parent's name suffix, fork.mode)
FORKS = [("-c", "", "continuous"), ("-s", "", "severed"), ("-c-c", "-c", "continuous")]

# Sends a body to one partition with one idempotency key.
KeyedAppend = Callable[[dict[str, Any]], Response]


def identify_item(item: dict[str, Any]) -> tuple[int, str]:
    """Returns the offset and the ID of a record from the HTTP API or from MCP."""
    timestamp_ms = item.get("timestamp_ms")
    if timestamp_ms is None:
        timestamp_ms = round(
            datetime.strptime(item["time"], "%Y-%m-%dT%H:%M:%S.%f%z").timestamp() * 1000
        )
    return item["offset"], identify_record(item["value"].encode(), timestamp_ms)


class Round:
    def __init__(self, stop_load: ProcessEvent, session: Session, generator: random.Random) -> None:
        self.stop_load, self.session, self.generator = stop_load, session, generator
        self.recorder = session.recorder
        self.topic = f"l{uuid.uuid4().hex[:6]}"
        self.branch_log = f"{self.topic}-b:{self.topic}"
        self.branch_token = ""
        self.logs: list[str] = []
        # The conflict check of all promotions of each fork.
        self.checks: dict[str, str] = {}
        self.stop_steps = threading.Event()
        # (request, body, base offset) of each acknowledged append with a key.
        self.keyed_appends: list[tuple[KeyedAppend, dict[str, Any], int]] = []
        self.sequences = itertools.count()

    def resolve_log(self, log: str) -> tuple[Target, str]:
        """The branch's credential sees its fork under the topic's name."""
        if log == self.branch_log:
            return replace(self.session.target, token=self.branch_token), self.topic
        return self.session.target, log

    def send_append(
        self, interface: str, log: str, partition: int, key: str | None, body: dict[str, Any]
    ) -> Response:
        target, name = self.resolve_log(log)
        if interface == "http":
            return target.send_request(get_records_path(name, partition), body, key)
        arguments = {"name": name, "partition": partition, "idempotency_key": key}
        return target.call_tool("append_records", arguments | body)

    def check_status(self, operation: str, response: Response, *expected: int | None) -> None:
        if response[0] not in expected:
            fields = {"topic": self.topic, "operation": operation}
            self.recorder.write_event("wrong_status", response=response, **fields)

    def choose_partition(self) -> tuple[str, str, int]:
        """Returns an interface, a log and a partition."""
        choose = self.generator.choice
        return choose(INTERFACES), choose(self.logs), choose(PARTITIONS)

    def build_batch(
        self, interface: str, log: str, partition: int
    ) -> tuple[list[str], dict[str, Any]]:
        record_ids, records = [], []
        for _ in range(self.generator.randint(1, 5)):
            timestamp_ms = get_timestamp_ms(self.generator)
            record_id = RecordId(
                log, partition, interface, next(self.sequences), timestamp_ms
            ).encode()
            key = self.generator.choice([*KEYS, *[None] * 36])
            self.recorder.write_event("send", id=record_id, key=key)
            record_ids.append(record_id)
            value = build_value(record_id).decode()
            records.append({"key": key, "value": value, "timestamp_ms": timestamp_ms})
        return record_ids, {"records": records}

    def acknowledge_batch(self, record_ids: list[str], base_offset: int) -> None:
        for offset, record_id in enumerate(record_ids, base_offset):
            self.recorder.write_event("acknowledgement", id=record_id, offset=offset)

    def append_with_key(self) -> None:
        destination = self.choose_partition()
        record_ids, body = self.build_batch(*destination)
        append = partial(self.send_append, *destination, uuid.uuid4().hex)
        with ThreadPoolExecutor() as executor:
            requests = [partial(append, body)] * self.generator.choice([1, 1, 2])
            for response in executor.map(self.session.retry_request, requests):
                self.check_status("append", response, 200)
                if response[0] == 200:
                    self.acknowledge_batch(record_ids, response[1]["base_offset"])
                    self.keyed_appends.append((append, body, response[1]["base_offset"]))

    def repeat_append(self) -> None:
        """Repeats an acknowledged append, and then sends its key with another body."""
        if not self.keyed_appends:
            return
        append, body, base_offset = self.generator.choice(self.keyed_appends)
        status, receipt = response = self.session.retry_request(partial(append, body))
        self.check_status("repeated append", response, 200)
        if status == 200:
            offsets = [base_offset, receipt["base_offset"]]
            record_id = body["records"][0]["value"].partition(" ")[0]
            self.recorder.write_event("repetition", id=record_id, offsets=offsets)
        response = self.session.retry_request(partial(append, {"records": [{"value": ""}]}))
        self.check_status("reused key", response, 422)

    def read_page(self, interface: str, log: str, partition: int) -> int | None:
        """Reads the last 30 records. Returns the end offset, or None after an error."""
        start, (target, name) = time.monotonic(), self.resolve_log(log)
        if interface == "mcp":
            arguments = {"name": name, "partition": partition, "offset": -30, "limit": 30}
            response = target.call_tool("read_records", arguments)
        else:
            suffix = "/stream" if interface == "stream" else ""
            response = target.send_request(
                f"{get_records_path(name, partition)}{suffix}?offset=-30"
            )
        status, page = response
        self.check_status(f"{interface} read of {log}", response, 200, *RETRIABLE_STATUSES)
        if status != 200:
            return None
        if interface == "stream":
            page = {"records": page, "end_offset": page[-1]["offset"] + 1 if page else 0}
        records = [identify_item(item) for item in page["records"]]
        fields = {"log": log, "partition": partition, "start": start, "interface": interface}
        self.recorder.write_event("page", records=records, offset=page["end_offset"], **fields)
        return int(page["end_offset"])

    def search_key(self) -> None:
        """Follows the cursor to its end, with each page from a random node."""
        interface, log, _ = self.choose_partition()
        start, (target, name) = time.monotonic(), self.resolve_log(log)
        query = {"key": self.generator.choice(KEYS), "limit": 5}
        items = []
        while query.get("cursor", "") is not None:
            if interface == "mcp":
                request = partial(target.call_tool, "search_records", {"name": name, **query})
            else:
                request = partial(
                    target.send_request, f"/v1/topics/{name}/search?{urlencode(query)}"
                )
            status, page = response = self.session.retry_request(request)
            self.check_status(f"{interface} search of {log}", response, 200)
            if status != 200:
                return
            items += page["records"]
            query["cursor"] = page["next_cursor"]
        fields = {"log": log, "key": query["key"], "start": start, "interface": interface}
        for partition in PARTITIONS:
            records = [identify_item(item) for item in items if item["partition"] == partition]
            self.recorder.write_event("search", partition=partition, records=records, **fields)

    def append_at_offset(self) -> None:
        destination = self.choose_partition()
        if (offset := self.read_page(*destination)) is None:
            return
        record_ids, body = self.build_batch(*destination)
        body["expected_offset"] = offset
        status, _ = response = self.send_append(*destination, None, body)
        self.check_status("conditional append", response, 200, 409, *RETRIABLE_STATUSES)
        self.recorder.write_event("conditional", ids=record_ids, offset=offset, status=status)
        if status == 200:
            self.acknowledge_batch(record_ids, response[1]["base_offset"])

    def query_end_offset(self) -> None:
        interface, log, partition = self.choose_partition()
        self.session.query_offset("end_offset", log, partition, 0.5)
        self.read_page(self.generator.choice([interface, "stream"]), log, partition)

    def promote_fork(self, log: str, is_final: bool) -> bool | None:
        """The final request is a dry run. Returns True if the report is complete."""
        path, start = f"/v1/forks/{log}/promote", time.monotonic()
        check = "none" if is_final else self.checks[log]
        status, report = response = self.session.target.send_request(
            path, {"check": check, "dry_run": is_final}
        )
        if not isinstance(report, dict) or "partitions" not in report:
            self.check_status(path, response, *RETRIABLE_STATUSES)
            return None
        fields = {"log": log, "start": start, "check": self.checks[log], "is_final": is_final}
        self.recorder.write_event("promotion", report=report, **fields)
        return status == 200 or None

    def promote_random_fork(self) -> None:
        if forks := self.logs[1:]:
            self.promote_fork(self.generator.choice(forks), is_final=False)

    def produce_records(self, producer: Producer) -> None:
        _, log, partition = self.choose_partition()
        for _ in range(self.generator.randint(1, 4)):
            producer.send_record(log, partition, get_timestamp_ms(self.generator))
        producer.poll_outcomes(0.015)

    def repeat_step(self, step: Callable[[], None], interval_s: float) -> None:
        while not self.stop_steps.wait(interval_s):
            step()

    def add_log(self, log: str, parent: str | None, configs: dict[str, str]) -> None:
        """Repeats a refused creation. The checker accepts only the pin budget as the cause."""
        configs = {**configs, "fork.promote.enable": "true"}
        retry_query(lambda: create_log(self.session, log, parent, configs) or None)
        self.register_log(log)

    def add_branch(self) -> None:
        mode, start = self.generator.choice(["severed", "continuous"]), time.monotonic()
        name = self.branch_log.partition(":")[0]
        body = {"name": name, "topics": [self.topic], "mode": mode, "password": uuid.uuid4().hex}

        def request_creation() -> Response | None:
            request = partial(self.session.target.send_request, "/v1/branches", body)
            response = self.session.retry_request(request)
            return None if "pin budget" in str(response[1]) else response

        status, branch = retry_query(request_creation)
        if status not in (200, 201):
            raise RuntimeError(f"the cluster refused to create the branch {name}: {branch}")
        fields = {"log": self.branch_log, "parent": self.topic, "start": start}
        self.recorder.write_event("create", configs={"fork.mode": mode}, **fields)
        self.branch_token = branch["token"]
        self.register_log(self.branch_log)

    def register_log(self, log: str) -> None:
        self.checks[log] = self.generator.choice(["none", "keys"])
        self.logs.append(log)

    def run_load(self) -> None:
        self.add_log(self.topic, None, {"retention.ms": "-1"})
        producer = Producer(self.session, LIBRARIES[0], self.generator.choice(CODECS))
        steps: list[tuple[Callable[[], None], float]] = [
            (partial(self.produce_records, producer), 0.005),
            *[(self.append_with_key, 0.03)] * 2,
            (self.repeat_append, 0.1),
            (self.append_at_offset, 0.05),
            (self.query_end_offset, 0.01),
            (self.search_key, 0.1),
            *[(self.promote_random_fork, 0.2)] * 2,
        ]
        with ThreadPoolExecutor(len(steps)) as executor:
            futures = [executor.submit(self.repeat_step, *step) for step in steps]
            try:
                for suffix, parent_suffix, mode in FORKS:
                    time.sleep(0.3)
                    configs = {"fork.mode": mode}
                    self.add_log(self.topic + suffix, self.topic + parent_suffix, configs)
                self.add_branch()
                self.stop_load.wait(ROUND_DURATION_S)
            finally:
                self.stop_steps.set()
        for future in futures:
            future.result()
        producer.close()

    def read_final_state(self) -> None:
        def scan_partition(log: str, partition: int) -> bool | None:
            return self.session.scan_partition(LIBRARIES[0], log, partition, 0) or None

        for _ in range(10):
            self.repeat_append()
        for log in self.logs[1:]:
            retry_query(partial(self.promote_fork, log, is_final=True))
            record_stop(self.session, log, self.topic)
        scans = [partial(scan_partition, *key) for key in itertools.product(self.logs, PARTITIONS)]
        with ThreadPoolExecutor(len(self.logs)) as executor:
            list(executor.map(retry_query, scans))


def run_rounds(stop_load: ProcessEvent, session: Session, generator: random.Random) -> None:
    rounds: list[Round] = []
    while not stop_load.is_set():
        rounds.append(Round(stop_load, session, generator))
        rounds[-1].run_load()
    for item in rounds:
        item.read_final_state()


@contextlib.contextmanager
def run_lineage_workload(
    target: Target, directory: Path, seed: int, stop_load: ProcessEvent
) -> Iterator[None]:
    """Runs the clients until `stop_load` is set. They then read every log to its end."""
    directory /= SUBDIRECTORY
    directory.mkdir()
    # Without a credential, a caller of MCP is an agent and cannot append to a topic.
    grants = dict.fromkeys(["read", "write", "manage", "group"], "*")
    service = target.create_initial_user(f"l{uuid.uuid4().hex[:6]}", "service", **grants)
    service = service.select_replay_nodes()
    with contextlib.closing(ProcessGroup(directory, seed)) as processes:
        for index in range(PROCESS_COUNT):
            processes.start_worker(f"lineage-{index}", service, partial(run_rounds, stop_load))
        yield
        processes.join_workers()
    Recorder(directory, "main").write_event("complete")
