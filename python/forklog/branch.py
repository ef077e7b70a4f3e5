"""A branch: forks of several topics, seen under their original names through one credential."""

import contextlib
from collections.abc import Mapping
from typing import Any

from forklog._append_queue import AppendQueue, list_unflushed_topics
from forklog._http import HttpApi, build_path
from forklog._resource import Resource
from forklog._settings import Settings
from forklog._values import Duration, encode_duration_ms
from forklog.errors import ForklogError, NotFoundError
from forklog.fork import Fork
from forklog.topic import Topic


class Branch(Resource):
    """Leaving a `with` block drops the branch.

    Attributes:
        kafka_config: The librdkafka properties with which an unchanged application runs on it.
        token: Its credential, for `Client`, the `forklog` command and the HTTP API.
        point_time_ms: With `at` and `copy_groups`, the time of its branch point, in epoch
            milliseconds. Otherwise None.
    """

    def __init__(self, settings: Settings, api: HttpApi, created: Mapping[str, Any]) -> None:
        self.name = created["name"]
        self._id: int = created["id"]
        self.token: str = created["token"]
        self.kafka_config: dict[str, str] = created["kafka_config"]
        self.point_time_ms: int | None = created.get("point_time_ms")
        self._owner_settings, self._owner_api = settings, api
        # The owner's bootstrap servers are known to be reachable from here.
        servers = {"bootstrap.servers": settings.kafka_config["bootstrap.servers"]}
        config = {**settings.kafka_config, **self.kafka_config, **servers}
        self._settings = Settings(config, settings.timeout_s)
        self._api = api.copy_with_settings(self._settings)
        self._queues: dict[str, AppendQueue] = {}

    def get_topic(self, name: str) -> Topic:
        """Returns a new handle of the branch's fork of the topic `name`."""
        topic = Topic(self._settings, self._api, name)
        topic._queue = self._queues.setdefault(name, topic._queue)
        return topic

    def get_fork(self, name: str) -> Fork:
        """Returns the owner's handle of that fork, which can compare it with its parent."""
        return Fork(self._owner_settings, self._owner_api, f"{self.name}:{name}")

    def renew_lease(self, lease: Duration | None = None) -> None:
        """Restarts the lease, as every read and append does. `lease` also changes its length."""
        body = {"lease_ms": encode_duration_ms(lease)}
        self._owner_api.send_request(
            "POST", build_path("branches", self.name, "/renew"), body, expected_id=self._id
        )

    def drop(self) -> None:
        """Drops the branch if it still exists, which revokes its credential."""
        topics = self._open_used_topics()
        for topic in topics:
            topic._discard_records()
        self._api.close()
        is_dropped = False
        with contextlib.suppress(NotFoundError):
            self._owner_api.send_request(
                "DELETE", build_path("branches", self.name), expected_id=self._id
            )
            is_dropped = True
        for topic in topics:
            # Only then is it known that the owner's handles denoted this branch, not a newer one.
            topic._stop_appender(includes_unbound=is_dropped)

    def _open_used_topics(self) -> list[Topic]:
        """Includes the forks for which only the owner's handles have queued records."""
        names = [*self._queues, *list_unflushed_topics(self._owner_api, self.name)]
        return [self.get_topic(name) for name in dict.fromkeys(names)]

    def _exit_block(self, has_failed: bool) -> None:
        if has_failed:
            with contextlib.suppress(ForklogError):
                self.drop()
            return
        try:
            for topic in self._open_used_topics():
                topic.flush()
        finally:
            self.drop()
