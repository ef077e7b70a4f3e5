"""Clients of continuous forks, branches, promotion and HTTP appends.

Each round uses a new tree: a topic with a continuous fork, a severed fork and a branch, and a
continuous fork of the continuous one. All five logs are written, read and promoted concurrently.
"""

import contextlib
import http.client
import itertools
import json
import logging
import multiprocessing
import random
import threading
import time
import traceback
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from multiprocessing.synchronize import Event as ProcessEvent
from pathlib import Path
from typing import Any

from independent.clients import CODECS, LIBRARIES, Producer, Session, retry_query
from independent.forks import create_log, get_timestamp_ms
from independent.history import Recorder, RecordId, build_value, identify_record
from independent.workload import SHUTDOWN_TIMEOUT_S

SUBDIRECTORY = "lineage"
PARTITIONS = [0, 1]
PROCESS_COUNT = 2
ROUND_DURATION_S = 20
HTTP_TIMEOUT_S = 8
RETRIABLE_STATUSES = (None, 429, 503)
# (name suffix, the parent's name suffix, fork.mode)
FORKS = [("-c", "", "continuous"), ("-s", "", "severed"), ("-c-c", "-c", "continuous")]

# (HTTP status, or None after a connection error; body)
Response = tuple[int | None, Any]


@dataclass
class Context:
    bootstrap_servers: str
    http_addresses: list[str]
    directory: Path
    seed: int
    stop_load: ProcessEvent


class Round:
    def __init__(self, context: Context, session: Session, generator: random.Random) -> None:
        self.context, self.session, self.generator = context, session, generator
        self.recorder = session.recorder
        self.topic = f"l{uuid.uuid4().hex[:6]}"
        self.branch_log = f"{self.topic}-b:{self.topic}"
        self.branch_token = ""
        self.logs: list[str] = []
        # The conflict check of all promotions of each fork.
        self.checks: dict[str, str] = {}
        self.stop_steps = threading.Event()
        # (path, body, Idempotency-Key, base offset) of each acknowledged append with a key.
        self.keyed_appends: list[tuple[str, dict[str, Any], str, int]] = []
        self.sequences = itertools.count()

    def send_request(self, path: str, body: Any = None, key: str | None = None) -> Response:
        """Sends a GET, or a POST if `body` is given, to a random node."""
        address = self.generator.choice(self.context.http_addresses)
        connection = http.client.HTTPConnection(address, timeout=HTTP_TIMEOUT_S)
        method, content = ("GET", None) if body is None else ("POST", json.dumps(body))
        headers = {"Idempotency-Key": key} if key else {}
        if path.startswith(f"topics/{self.branch_log}/"):
            # The branch's credential sees its fork under the topic's name.
            path = path.replace(self.branch_log, self.topic)
            headers["Authorization"] = f"Bearer {self.branch_token}"
        try:
            with contextlib.closing(connection):
                connection.request(method, f"/v1/{path}", content, headers)
                response = connection.getresponse()
                return response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException) as error:
            return None, repr(error)

    def retry_request(self, path: str, body: Any, key: str | None = None) -> Response:
        def send_attempt() -> Response | None:
            response = self.send_request(path, body, key)
            if response[0] not in RETRIABLE_STATUSES:
                return response
            self.recorder.write_error("http", response, path=path)
            return None

        response: Response = retry_query(send_attempt)
        return response

    def check_status(self, path: str, response: Response, *expected: int | None) -> None:
        if response[0] not in expected:
            self.recorder.write_event("wrong_status", path=path, response=response)

    def choose_partition(self) -> tuple[str, int, str]:
        """Returns a log, a partition and the path of its records."""
        log, partition = self.generator.choice(self.logs), self.generator.choice(PARTITIONS)
        return log, partition, f"topics/{log}/partitions/{partition}/records"

    def build_batch(self, log: str, partition: int) -> tuple[list[str], dict[str, Any]]:
        record_ids, records = [], []
        for _ in range(self.generator.randint(1, 5)):
            timestamp_ms = get_timestamp_ms(self.generator)
            record_id = RecordId(
                log, partition, "http", next(self.sequences), timestamp_ms
            ).encode()
            key = self.generator.choice([*"abcd", *[None] * 36])
            self.recorder.write_event("send", id=record_id, key=key)
            record_ids.append(record_id)
            value = build_value(record_id).decode()
            records.append({"key": key, "value": value, "timestamp_ms": timestamp_ms})
        return record_ids, {"records": records}

    def acknowledge_batch(self, record_ids: list[str], base_offset: int) -> None:
        for offset, record_id in enumerate(record_ids, base_offset):
            self.recorder.write_event("acknowledgement", id=record_id, offset=offset)

    def append_with_key(self) -> None:
        log, partition, path = self.choose_partition()
        record_ids, body = self.build_batch(log, partition)
        key = uuid.uuid4().hex
        with ThreadPoolExecutor() as executor:
            request_count = self.generator.choice([1, 1, 2])
            responses = executor.map(partial(self.retry_request, path, body), [key] * request_count)
            for response in responses:
                self.check_status(path, response, 200)
                if response[0] == 200:
                    self.acknowledge_batch(record_ids, response[1]["base_offset"])
                    self.keyed_appends.append((path, body, key, response[1]["base_offset"]))

    def repeat_append(self) -> None:
        """Repeats an acknowledged append, and then sends its key with another body."""
        if not self.keyed_appends:
            return
        path, body, key, base_offset = self.generator.choice(self.keyed_appends)
        status, receipt = response = self.retry_request(path, body, key)
        self.check_status(path, response, 200)
        if status == 200:
            offsets = [base_offset, receipt["base_offset"]]
            self.recorder.write_event("repetition", path=path, key=key, offsets=offsets)
        self.check_status(path, self.retry_request(path, {"records": [{"value": ""}]}, key), 422)

    def read_page(self, log: str, partition: int, path: str) -> int | None:
        """Reads the last 30 records. Returns the end offset, or None after an error."""
        start = time.monotonic()
        status, page = response = self.send_request(f"{path}?offset=-30")
        self.check_status(path, response, 200, *RETRIABLE_STATUSES)
        if status != 200:
            return None
        records = [
            (item["offset"], identify_record(item["value"].encode(), item["timestamp_ms"]))
            for item in page["records"]
        ]
        fields = {"log": log, "partition": partition, "start": start}
        self.recorder.write_event("page", records=records, offset=page["end_offset"], **fields)
        return int(page["end_offset"])

    def append_at_offset(self) -> None:
        log, partition, path = self.choose_partition()
        if (offset := self.read_page(log, partition, path)) is None:
            return
        record_ids, body = self.build_batch(log, partition)
        status, _ = response = self.send_request(path, {**body, "expected_offset": offset})
        self.check_status(path, response, 200, 409, *RETRIABLE_STATUSES)
        self.recorder.write_event("conditional", ids=record_ids, offset=offset, status=status)
        if status == 200:
            self.acknowledge_batch(record_ids, response[1]["base_offset"])

    def query_end_offset(self) -> None:
        log, partition, path = self.choose_partition()
        self.session.query_offset("end_offset", log, partition, 0.5)
        self.read_page(log, partition, path)

    def promote_fork(self, log: str, is_final: bool) -> bool | None:
        """The final request is a dry run. Returns True if the report is complete."""
        path, start = f"forks/{log}/promote", time.monotonic()
        check = "none" if is_final else self.checks[log]
        status, report = response = self.send_request(path, {"check": check, "dry_run": is_final})
        if status is None or "partitions" not in report:
            self.check_status(path, response, *RETRIABLE_STATUSES)
            return None
        fields = {"log": log, "start": start, "check": self.checks[log], "is_final": is_final}
        self.recorder.write_event("promotion", report=report, **fields)
        return status == 200 or None

    def promote_random_fork(self) -> None:
        if forks := self.logs[1:]:
            self.promote_fork(self.generator.choice(forks), is_final=False)

    def produce_records(self, producer: Producer) -> None:
        log, partition, _ = self.choose_partition()
        for _ in range(self.generator.randint(1, 4)):
            producer.send_record(log, partition, get_timestamp_ms(self.generator))
        producer.poll_outcomes(0.015)

    def repeat_step(self, step: Callable[[], None], interval_s: float) -> None:
        while not self.stop_steps.wait(interval_s):
            step()

    def add_log(self, log: str, parent: str | None, configs: dict[str, str]) -> None:
        """Repeats a refused creation, since a full disk exhausts the pin budget."""
        configs = {**configs, "fork.promote.enable": "true"}
        retry_query(lambda: create_log(self.session, log, parent, configs) or None)
        self.register_log(log)

    def add_branch(self) -> None:
        mode, start = self.generator.choice(["severed", "continuous"]), time.monotonic()
        name = self.branch_log.partition(":")[0]
        body = {"name": name, "topics": [self.topic], "mode": mode, "password": uuid.uuid4().hex}

        def request_creation() -> Response | None:
            response = self.retry_request("branches", body)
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
                self.context.stop_load.wait(ROUND_DURATION_S)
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
        for log, partition in itertools.product(self.logs, PARTITIONS):
            retry_query(partial(scan_partition, log, partition))


def run_rounds(context: Context, name: str) -> None:
    logging.disable(logging.CRITICAL)
    recorder = Recorder(context.directory, name)
    session = Session(context.bootstrap_servers, name, recorder)
    generator = random.Random(f"{context.seed}-{name}")
    rounds: list[Round] = []
    try:
        while not context.stop_load.is_set():
            rounds.append(Round(context, session, generator))
            rounds[-1].run_load()
        for item in rounds:
            item.read_final_state()
    except Exception:
        recorder.write_event("failure", message=traceback.format_exc()[-1500:])


@contextlib.contextmanager
def run_lineage_workload(
    bootstrap_servers: str, http_addresses: list[str], directory: Path, seed: int
) -> Iterator[None]:
    """Runs the clients during the `with` block, then reads every log to its end."""
    spawner = multiprocessing.get_context("spawn")
    context = Context(
        bootstrap_servers, http_addresses, directory / SUBDIRECTORY, seed, spawner.Event()
    )
    context.directory.mkdir()
    recorder = Recorder(context.directory, "main")
    processes = [
        spawner.Process(target=run_rounds, args=(context, f"lineage-{index}"))
        for index in range(PROCESS_COUNT)
    ]
    for process in processes:
        process.start()
    try:
        yield
        context.stop_load.set()
        for process in processes:
            process.join(SHUTDOWN_TIMEOUT_S)
        if all(process.exitcode == 0 for process in processes):
            recorder.write_event("complete")
    finally:
        for process in processes:
            process.kill()
