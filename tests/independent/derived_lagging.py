"""Branches at past times, of a compacted topic whose group lags."""

import random
import time
import uuid
from multiprocessing.synchronize import Event as ProcessEvent
from typing import Any

from independent.clients import Session
from independent.derived_forks import build_branch_config, create_log, drop_log, read_log
from independent.derived_readers import list_end_offsets
from independent.derived_writers import fetch_offsets
from independent.target import retry_query

GROUP, TOPIC = "lagging", "purged"
MAX_LAG_OFFSETS = 50
# These lie on both sides of the topic's `min.compaction.lag.ms`.
BRANCH_AGES_S = [0, 0, 2, 10, 20]


def commit_lagging_offsets(session: Session, generator: random.Random) -> None:
    for partition, end_offset in enumerate(list_end_offsets(session, TOPIC)):
        offset = max(end_offset - generator.randrange(MAX_LAG_OFFSETS), 0)
        retry_query(lambda: session.commit_offset(GROUP, TOPIC, partition, offset) or None)  # noqa: B023


def create_lagging_branches(stop: ProcessEvent, session: Session, generator: random.Random) -> None:
    """A branch is refused, or has each record from the copied offsets."""
    while not stop.wait(generator.uniform(0, 0.5)):
        commit_lagging_offsets(session, generator)
        name, is_rerun = f"branch-{uuid.uuid4().hex[:8]}", generator.random() < 0.3
        body: dict[str, Any] = {"name": name, "topics": [TOPIC], "copy_groups": [GROUP]}
        body["timestamp"] = int((time.time() - generator.choice(BRANCH_AGES_S)) * 1000)
        body |= {"rerun_topics": [TOPIC] * is_rerun, "password": uuid.uuid4().hex}
        start = time.monotonic()
        if not (reply := create_log(session, "/v1/branches", body, is_compacted=True)):
            continue
        fields = {"point": "end", "start": start, "created": time.monotonic()}
        if not is_rerun:
            point_time = reply["point_time_ms"] / 1000 - time.time() + time.monotonic()
            fields |= {"point": "past", "start": point_time}
        offsets = fetch_offsets(build_branch_config(session, reply), GROUP, TOPIC)
        # An offset of 0 can be a missing one.
        if all(offsets):
            fork = f"{name}:{TOPIC}"
            log = read_log(session, fork, TOPIC, generator.choice(["http", "sql"]), offsets)
            log |= {"is_compacted": False, "ends": list_end_offsets(session, fork)}
            session.recorder.write_event("view", logs=[log], offsets={GROUP: offsets}, **fields)
        drop_log(session, f"/v1/branches/{name}")
