"""The entry point."""

import contextlib
import os
import secrets
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

from forklog._append_queue import wait_for_client_queues
from forklog._failures import defer_client_failures, raise_unreported_failures
from forklog._flushing_blocks import register_block, unregister_block
from forklog._http import MAX_ANALYSIS_TIME_S, HttpApi
from forklog._settings import Settings, build_kafka_config
from forklog._values import (
    Duration,
    Partitions,
    Time,
    decode_model,
    decode_row,
    encode_duration_ms,
    encode_edits,
    encode_partitions,
    encode_time,
)
from forklog.branch import Branch
from forklog.errors import InvalidArgumentError
from forklog.fork import Fork, generate_name
from forklog.models import ForkMode, ForkSummary, QueryResult
from forklog.topic import Topic

_LIST_PAGE_SIZE = 10_000


class Client:
    """A connection to a cluster. It connects on first use, and threads may share it.

    Args:
        bootstrap_servers: `HOST:PORT,...` of Kafka listeners. The default is the variable
            `FORKLOG_BOOTSTRAP_SERVER`, or `127.0.0.1:9092`.
        token: `USER:PASSWORD`. The default is from `FORKLOG_TOKEN` or `FORKLOG_TOKEN_FILE`.
        ca_file: Turns on TLS, and trusts this PEM file. The default is `FORKLOG_CA_FILE`.
        client_id: The default is `agent-python`. Without a token, an ID that starts with `agent-`
            cannot change production topics.
        http_address: `HOST:PORT` of the HTTP API. By default the nodes are asked for it.
        timeout_s: How long an operation is retried.
        kafka_config: librdkafka properties, which override all of the above.
    """

    def __init__(
        self,
        bootstrap_servers: str | None = None,
        *,
        token: str | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        client_id: str | None = None,
        http_address: str | None = None,
        timeout_s: float = 30.0,
        kafka_config: Mapping[str, Any] | None = None,
    ) -> None:
        if not 0 < timeout_s <= 86_400:
            raise InvalidArgumentError(f"timeout_s must be above 0 and at most 86400: {timeout_s}")
        config = build_kafka_config(
            bootstrap_servers, token, ca_file, client_id, kafka_config or {}
        )
        self._settings = Settings(config, timeout_s)
        self._api = HttpApi(self._settings, http_address)

    def __enter__(self) -> "Client":
        register_block(self._api)
        return self

    def __exit__(self, error_type: object, *_: object) -> None:
        unregister_block(self._api)
        if error_type is None:
            self.close()
        else:
            with contextlib.closing(self._api):
                wait_for_client_queues(self._api)
                defer_client_failures(self._api)

    def close(self) -> None:
        """Flushes every handle, and closes the idle connections. It drops no fork."""
        with contextlib.closing(self._api):
            wait_for_client_queues(self._api)
            raise_unreported_failures(self._api)

    @property
    def kafka_config(self) -> dict[str, Any]:
        """The properties for a confluent-kafka client of your own, with the same principal."""
        return dict(self._settings.kafka_config)

    def fork(
        self,
        parent: str | Topic,
        *,
        name: str | None = None,
        at: Time | None = None,
        offsets: Mapping[int, int] | None = None,
        partitions: Partitions | None = None,
        history: Duration | None = None,
        lease: Duration | None = None,
        mode: ForkMode = "severed",
        edits: Iterable[Mapping[str, Any]] = (),
        reuse_name: bool | None = None,
    ) -> Fork:
        """Creates a fork of a topic or of another fork, by default at its end.

        Args:
            name: The default is the parent's with a random suffix.
            at: The fork point is the first record at or after this time, such as `"-2h"`.
            offsets: Fork points by partition, which override `at`.
            partitions: The partitions to inherit. The others start empty.
            history: Inherit only this much before the fork point, such as `"6h"`.
            lease: The fork is dropped after this long without use. The default is an hour.
            mode: A `"continuous"` fork keeps receiving its parent's records.
            edits: Records to replace, insert or omit, such as `{"partition": 0, "offset": 7,
                "operation": "replace", "record": {"value": b"port closed"}}`.
            reuse_name: Take the name of a dropped fork. No client of that fork may still run.
        """
        parent_id = None
        if isinstance(parent, Topic):
            parent.flush()
            parent_id, parent = parent._id, parent._get_name_for(self._settings)
        body = {
            "name": generate_name(parent.replace(":", ".")) if name is None else name,
            "parent": parent,
            "timestamp": encode_time(at),
            "offsets": None if offsets is None else dict(offsets),
            "partitions": encode_partitions(partitions),
            "history_ms": encode_duration_ms(history),
            "lease_ms": encode_duration_ms(lease),
            "mode": mode,
            **encode_edits(edits),
            **({} if reuse_name is None else {"reuse_name": reuse_name}),
        }
        created = self._api.send_request("POST", "/v1/forks", body, expected_id=parent_id)
        return Fork(self._settings, self._api, created["name"], created["id"])

    def branch(
        self,
        topics: Iterable[str],
        *,
        name: str | None = None,
        at: Time | None = None,
        history: Duration | None = None,
        lease: Duration | None = None,
        mode: ForkMode = "severed",
        copy_groups: Iterable[str] = (),
        rerun_topics: Iterable[str] = (),
        edits: Iterable[Mapping[str, Any]] = (),
        reuse_name: bool | None = None,
    ) -> Branch:
        """Creates forks of `topics` that one credential sees under their original names.

        Args:
            copy_groups: The consumer groups that start from their committed offsets, as names or
                as prefixes that end in `*`. With `at`, the topics and these groups start where
                they were at the latest branch point before that time.
            rerun_topics: With `at` and `copy_groups`, the input topics. They keep their records up
                to the present, so that the groups process those again.
            edits: Each also has a `topic`. These and the other arguments are those of `fork`.
        """
        rerun_names = _list_names(rerun_topics)
        body = {
            "name": generate_name("branch") if name is None else name,
            "topics": _list_names(topics),
            "timestamp": encode_time(at),
            "history_ms": encode_duration_ms(history),
            "lease_ms": encode_duration_ms(lease),
            "mode": mode,
            **encode_edits(edits),
            **({} if reuse_name is None else {"reuse_name": reuse_name}),
            "copy_groups": _list_names(copy_groups),
            **({"rerun_topics": rerun_names} if rerun_names else {}),
            # The request can be repeated only if it has the password.
            "password": secrets.token_urlsafe(24),
        }
        created = self._api.send_request("POST", "/v1/branches", body)
        return Branch(self._settings, self._api, created)

    def get_topic(self, name: str) -> Topic:
        """Returns a handle, without checking that the topic exists."""
        return Topic(self._settings, self._api, name)

    def get_fork(self, name: str) -> Fork:
        """Returns a handle, without checking that the fork exists."""
        return Fork(self._settings, self._api, name)

    def query_records(self, sql: str, *, row_limit: int = 1000) -> QueryResult:
        """Runs one `SELECT`, in which each topic and fork is a table. It sees this client's
        earlier appends, and leaves their failures to `flush` and `close`."""
        wait_for_client_queues(self._api)
        body = {"sql": sql, "row_limit": row_limit}
        result = self._api.send_request("POST", "/v1/query", body, work_time_s=MAX_ANALYSIS_TIME_S)
        return decode_model(QueryResult, {**result, "rows": map(decode_row, result["rows"])})

    def list_topics(self) -> list[str]:
        items = self._api.list_items("/v1/topics", "topics", limit=_LIST_PAGE_SIZE)
        return [item["name"] for item in items]

    def list_forks(self, *, topic: str | None = None) -> Iterator[ForkSummary]:
        """Yields the forks in name order. With `topic`, only those that descend from it."""
        items = self._api.list_items("/v1/forks", "forks", topic=topic, limit=_LIST_PAGE_SIZE)
        return (decode_model(ForkSummary, item) for item in items)


def _list_names(names: Iterable[str]) -> list[str]:
    """A single name is not split into its characters."""
    return [names] if isinstance(names, str) else list(names)
