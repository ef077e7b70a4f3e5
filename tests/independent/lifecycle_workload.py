"""Sequential scenarios of users, grants, shares, branches, leases and pins.

Each scenario uses new names and repeats a request until it is answered, so the history determines
each later answer.
"""

import contextlib
import json
import random
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from functools import partial
from multiprocessing.synchronize import Event as ProcessEvent
from pathlib import Path
from typing import Any

from independent.clients import Session
from independent.forks import create_log, record_stop
from independent.history import Recorder
from independent.processes import ProcessGroup
from independent.target import RETRIABLE_STATUSES, Target, get_records_path, retry_query

SUBDIRECTORY = "lifecycle"
LEASE_S = 3
# Longer than `LEASE_S` with its documented margin.
EXPIRY_TIMEOUT_S = 8


@dataclass
class Context:
    prefix: str
    # Two agents that may read every topic whose name starts with `prefix`.
    owner: Target
    other: Target
    stop_load: ProcessEvent


def get_user_name(user: Target) -> str:
    return str(user.token).partition(":")[0]


def get_credential_id(user: Target) -> str:
    """Returns the user's name and enough of the password to tell two of them apart."""
    name, _, password = str(user.token).partition(":")
    return f"{name}:{password[:6]}"


class Scenarios:
    def __init__(self, context: Context, session: Session, generator: random.Random) -> None:
        self.context, self.session, self.generator = context, session, generator
        self.admin, self.write_event = session.target, session.recorder.write_event
        # These run again after the last fault.
        self.final_steps: list[Callable[[], object]] = []

    def generate_name(self) -> str:
        return f"{self.context.prefix}-{uuid.uuid4().hex[:8]}"

    def request_change(self, user: Target, path: str, body: Any, key: str | None = None) -> Any:
        """Sends a POST that must succeed, except while a full disk exhausts the pin budget."""

        def send_attempt() -> Any:
            status, reply = self.session.retry_request(partial(user.send_request, path, body, key))
            if status not in (200, 201) and "pin budget" not in str(reply):
                raise RuntimeError(f"POST {path} with {body} returned {status}: {reply}")
            return reply if status in (200, 201) else None

        return retry_query(send_attempt)

    def run_command(self, user: Target, *arguments: str, done_error: str | None = None) -> None:
        on_error = partial(self.session.recorder.write_error, "command", arguments=arguments)
        user.run_command(*arguments, done_error=done_error, on_error=on_error)

    def create_topic(self, retention_ms: int = -1) -> str:
        name = self.generate_name()
        if not create_log(self.session, name, None, {"retention.ms": str(retention_ms)}, 1):
            raise RuntimeError(f"the cluster refused to create the topic {name}")
        self.write_event("change", action="topic.create", resource=name)
        return name

    def create_fork(self, parent: str, mode: str = "severed", **options: Any) -> str:
        name, start = self.generate_name(), time.monotonic()
        body = {"name": name, "parent": parent, "mode": mode, **options}
        self.request_change(self.context.owner, "/v1/forks", body)
        self.write_event("create", log=name, parent=parent, mode=mode, start=start)
        # A fork with a short lease can expire between two attempts, and is then created twice.
        if "lease_ms" not in options:
            self.write_event("change", action="fork.create", resource=name)
        return name

    def drop_resource(self, kind: str, name: str) -> None:
        path = f"/v1/{ {'fork': 'forks', 'branch': 'branches'}[kind] }/{name}"
        self.session.retry_request(partial(self.context.owner.send_request, path, method="DELETE"))
        self.write_event("change", action=f"{kind}.drop", resource=name)

    def append_value(self, user: Target, log: str, alias: str | None = None) -> None:
        value = uuid.uuid4().hex
        body = {"records": [{"value": value}]}
        reply = self.request_change(user, get_records_path(alias or log), body, key=value)
        self.write_event("append", log=log, value=value, offset=reply["base_offset"])

    def read_values(self, user: Target, log: str, alias: str | None = None) -> None:
        request = partial(user.send_request, f"{get_records_path(alias or log)}/stream")
        status, reply = self.session.retry_request(request)
        values = [item["value"] for item in reply] if status == 200 else reply
        self.write_event("content", log=log, values=values)

    @contextlib.contextmanager
    def change_permission(
        self, user: Target, log: str, action: str = "read", *, is_allowed: bool
    ) -> Iterator[None]:
        """The `with` block changes whether `user` may do `action`. Then each node is asked."""
        start = time.monotonic()
        yield
        fields = {"credential": get_credential_id(user), "action": action, "log": log}
        self.write_event("permission", is_allowed=is_allowed, start=start, **fields)
        self.probe_nodes(user, action, log)

    def probe_node(
        self, user: Target, action: str, log: str, address: str, is_final: bool = False
    ) -> int | None:
        """Reads or appends once. Returns the status, or None if the request can be retried."""
        arguments = ({"records": [{"value": ""}]}, uuid.uuid4().hex) if action == "append" else ()
        start = time.monotonic()
        status, reply = user.select_node(address).send_request(get_records_path(log), *arguments)
        if status in RETRIABLE_STATUSES:
            return None
        fields = {"credential": get_credential_id(user), "action": action, "log": log}
        fields |= {"address": address, "is_final": is_final, "error": reply.get("error")}
        self.write_event("access", status=status, start=start, **fields)
        return status

    def probe_nodes(self, user: Target, action: str, log: str) -> None:
        for address in user.http_addresses:
            self.probe_node(user, action, log, address)

    def add_final_probes(self, user: Target, log: str) -> None:
        for address in user.http_addresses:
            probe = partial(self.probe_node, user, "read", log, address, is_final=True)
            self.final_steps.append(partial(retry_query, probe))

    def probe_initial_users(self) -> None:
        """Asks the nodes all the time, so that requests also meet one that is starting."""
        topic, owner = self.create_topic(), self.context.owner
        with self.change_permission(owner, topic, is_allowed=True):
            pass
        impostor = replace(owner, token=f"{get_user_name(owner)}:{'x' * 32}")
        while not self.context.stop_load.wait(0.03):
            self.probe_nodes(owner, "read", topic)
            if self.generator.random() < 0.1:
                self.probe_nodes(owner, "append", topic)
                self.probe_nodes(impostor, "read", topic)

    def change_user(self) -> None:
        topic, hidden_topic, name = self.create_topic(), self.create_topic(), self.generate_name()
        user = self.admin.create_user(name, "service", read=topic)
        with self.change_permission(user, topic, is_allowed=True):
            self.write_event("change", action="user.create", resource=name)
        for server in self.admin.bootstrap_servers.split(","):
            node = replace(self.admin, bootstrap_servers=server)
            if error := node.attempt_command("user", "describe", name, "--timeout=300ms").stderr:
                self.session.recorder.write_error("command", error, server=server, user=name)
        self.probe_nodes(user, "append", topic)
        self.probe_nodes(user, "read", hidden_topic)
        self.add_final_probes(user, topic)
        revocations = [["drop"], ["alter", "--read="], ["reset-password"], None]
        if revocation := self.generator.choice(revocations):
            with self.change_permission(user, topic, is_allowed=False):
                done_error = "no user has that name" if revocation == ["drop"] else None
                self.run_command(self.admin, "user", *revocation, name, done_error=done_error)
        for _ in range(20):
            self.context.stop_load.wait(0.1)
            self.probe_nodes(user, "read", topic)

    def share_fork(self) -> None:
        owner, other = self.context.owner, self.context.other
        fork = self.create_fork(self.create_topic())
        self.probe_nodes(other, "read", fork)
        self.probe_nodes(other, "append", fork)
        for flag in ["--with", "--without"]:
            with self.change_permission(other, fork, is_allowed=flag == "--with"):
                self.run_command(owner, "fork", "share", fork, flag, get_user_name(other))
        self.add_final_probes(other, fork)

    def accept_fork(self) -> None:
        owner, other = self.context.owner, self.context.other
        fork = self.create_fork(self.create_topic())
        self.run_command(owner, "fork", "share", fork, "--with", get_user_name(other))
        self.probe_nodes(other, "append", fork)
        with self.change_permission(other, fork, "append", is_allowed=True):
            self.request_change(other, f"/v1/forks/{fork}/accept", {"owner": get_user_name(owner)})

    def grow_topic(self) -> None:
        """Keyed appends that name no partition are repeated while the partition count changes."""
        if not self.admin.is_upgraded():
            time.sleep(1)
            return
        topic, keys = self.create_topic(), []

        def append_record(key: str) -> None:
            body = {"records": [{"key": key}], "partitioner": "murmur2"}
            reply = self.request_change(self.admin, f"/v1/topics/{topic}/records", body, key)
            self.write_event("keyed_append", log=topic, key=key, reply=reply)

        with ThreadPoolExecutor() as executor:
            for count in ["2", "3", "5", "7"]:
                arguments = ["topic", "add-partitions", topic, "--total", count]
                growth = executor.submit(
                    self.run_command, self.admin, *arguments, done_error="must be higher"
                )
                while not growth.done():
                    keys.append(uuid.uuid4().hex)
                    list(executor.map(append_record, [keys[-1]] * 3))
                growth.result()
                list(executor.map(append_record, keys[:2] + keys[-10:]))
        request = partial(self.admin.send_request, f"/v1/topics/{topic}")
        _, reply = self.session.retry_request(request)
        self.write_event("record_count", log=topic, count=reply["record_count"])

    def exchange_offsets(self, user: Target, namespace: str, topic: str, offset: int) -> None:
        """Reads the offset of the group that is named as `topic`, commits `offset`, and rereads."""
        recorder = self.session.recorder.add_fields(namespace=namespace)
        with contextlib.closing(Session(user, recorder.process, recorder)) as session:
            fetch_offset = partial(session.fetch_committed_offset, topic, topic, 0)
            retry_query(fetch_offset)
            retry_query(lambda: session.commit_offset(topic, topic, 0, offset) or None)
            retry_query(fetch_offset)

    def use_branch(self) -> None:
        """The administrator, an agent and the agent's branch use the same group ID."""
        owner, name = self.context.owner, self.generate_name()
        topics = [self.create_topic(), self.create_topic()]
        for topic in topics * 2:
            self.append_value(self.admin, topic)
        self.exchange_offsets(self.admin, "production", topics[0], 2)
        self.exchange_offsets(owner, "agent", topics[0], 1)
        body = {"name": name, "topics": topics, "copy_groups": topics[:1]}
        reply = self.request_change(owner, "/v1/branches", {**body, "password": uuid.uuid4().hex})
        self.write_event("change", action="branch.create", resource=name)
        self.write_event("copy_group", group=topics[0], namespace=name, source="production")
        branch = replace(owner, token=reply["token"])
        for topic in topics:
            log = f"{name}:{topic}"
            self.write_event("create", log=log, parent=topic, mode="severed")
            self.append_value(branch, log, alias=topic)
            self.append_value(self.admin, topic)
            self.read_values(branch, log, alias=topic)
            self.read_values(self.admin, topic)
        self.exchange_offsets(branch, name, topics[0], 3)
        self.exchange_offsets(self.admin, "production", topics[0], 2)
        with self.change_permission(branch, topics[1], is_allowed=True):
            self.probe_nodes(branch, "read", self.create_topic())
        with self.change_permission(branch, topics[1], is_allowed=False):
            self.drop_resource("branch", name)
        for topic in topics:
            self.probe_nodes(owner, "read", f"{name}:{topic}")
        self.add_final_probes(branch, topics[1])

    def use_lease(self) -> None:
        fork = self.create_fork(self.create_topic(), lease_ms=LEASE_S * 1000)

        def use_fork(is_final: bool) -> None:
            start, path = time.monotonic(), get_records_path(fork)
            status, _ = self.session.retry_request(partial(self.context.owner.send_request, path))
            fields = {"log": fork, "lease_s": LEASE_S, "is_final": is_final}
            self.write_event("lease_use", status=status, start=start, **fields)

        for _ in range(4):
            use_fork(is_final=False)
            self.context.stop_load.wait(self.generator.uniform(0.5, 0.95) * LEASE_S)
        self.final_steps.append(partial(use_fork, is_final=True))

    def outlive_ancestors(self) -> None:
        """A chain of forks outlives retention, an inner fork, and in half the runs the topic."""
        logs = [self.create_topic(retention_ms=1000)]
        for mode in ["continuous", "continuous", "severed", "continuous", None]:
            if mode:
                logs.append(self.create_fork(logs[-1], mode))
            else:
                self.drop_resource("fork", logs.pop(self.generator.randint(1, 3)))
            for log in self.generator.choices([logs[0], *logs], k=12):
                self.append_value(self.admin if log == logs[0] else self.context.owner, log)
                self.context.stop_load.wait(0.1)
            self.read_values(self.context.owner, self.generator.choice(logs[1:]))
        if self.generator.random() < 0.5:
            self.run_command(self.admin, "topic", "drop", logs[0], done_error="no topic")
            self.write_event("change", action="topic.drop", resource=logs[0])
        for log in logs[1:]:
            self.final_steps.append(partial(self.read_values, self.context.owner, log))
            self.final_steps[-1]()
            self.final_steps.append(partial(record_stop, self.session, log, logs[0]))


def repeat_scenario(
    context: Context,
    scenario: Callable[[Scenarios], None],
    session: Session,
    generator: random.Random,
) -> None:
    scenarios = Scenarios(context, session, generator)
    while not context.stop_load.wait(0.5):
        scenario(scenarios)
    time.sleep(EXPIRY_TIMEOUT_S)
    for step in scenarios.final_steps:
        step()


SCENARIOS = [
    Scenarios.probe_initial_users,
    Scenarios.change_user,
    Scenarios.share_fork,
    Scenarios.accept_fork,
    Scenarios.grow_topic,
    Scenarios.use_branch,
    Scenarios.use_lease,
    Scenarios.outlive_ancestors,
]


@contextlib.contextmanager
def run_lifecycle_workload(
    target: Target, directory: Path, seed: int, stop_load: ProcessEvent
) -> Iterator[None]:
    """Runs the scenarios until `stop_load` is set. The end of the block reads the audit log."""
    directory /= SUBDIRECTORY
    directory.mkdir()
    prefix = f"c{uuid.uuid4().hex[:4]}"
    owner, other = (
        target.create_initial_user(
            f"{prefix}-{name}", "agent", read=f"{prefix}*"
        ).select_replay_nodes()
        for name in ["owner", "other"]
    )
    context = Context(prefix, owner, other, stop_load)
    with contextlib.closing(ProcessGroup(directory, seed)) as processes:
        for scenario in SCENARIOS:
            worker = partial(repeat_scenario, context, scenario)
            processes.start_worker(scenario.__name__, target, worker)
        yield
        processes.join_workers()
    entries = [json.loads(line) for line in target.run_command("audit", "--json").splitlines()]
    recorder = Recorder(directory, "main")
    recorder.write_event("audit", entries=entries)
    recorder.write_event("complete")
