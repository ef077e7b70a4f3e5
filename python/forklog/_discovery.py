"""Finds a node's HTTP listener through the Kafka protocol."""

import random
import time
from concurrent.futures import Future, wait
from typing import Any, TypeVar

from confluent_kafka import KafkaError, KafkaException
from confluent_kafka.admin import AdminClient, ConfigResource  # type: ignore[attr-defined]

from forklog._processes import check_process
from forklog._settings import Settings
from forklog.errors import ForklogError, PermissionDeniedError, convert_kafka_error

T = TypeVar("T")

_ADDRESS_CONFIG = "advertised.http.address"
# A node that does not answer must leave time to try another.
_ATTEMPT_TIMEOUT_S = 3.0
_POLL_INTERVAL_S = 0.05


def discover_http_address(settings: Settings, servers: str, deadline: float) -> tuple[str, str]:
    """Returns the HTTP address of a random live node, and the Kafka addresses of all nodes that
    `servers` list. It makes one attempt."""
    errors: list[ForklogError] = []
    subject = f"cannot connect to {servers}"

    def record_error(error: KafkaError) -> None:
        if error.code() != KafkaError._ALL_BROKERS_DOWN:
            errors.append(convert_kafka_error(error, subject))

    config: dict[str, Any] = {
        **settings.kafka_config,
        "bootstrap.servers": servers,
        "error_cb": record_error,
    }
    check_process()
    admin = AdminClient(config)
    timeout_s = max(0.001, min(_ATTEMPT_TIMEOUT_S, deadline - time.monotonic()))

    def get_result(future: Future[T]) -> T:
        # librdkafka retries a refused login until the timeout, and tells only its error callback.
        while not wait([future], _POLL_INTERVAL_S).done:
            admin.poll(0)
            if errors and isinstance(errors[-1], PermissionDeniedError):
                raise errors[-1]
        try:
            return future.result()
        except KafkaException as error:
            raise errors[-1] if errors else convert_kafka_error(error.args[0], subject) from None

    nodes = get_result(admin.describe_cluster(request_timeout=timeout_s)).nodes
    resource = ConfigResource("broker", str(random.choice(nodes).id))
    configs = get_result(admin.describe_configs([resource], request_timeout=timeout_s)[resource])
    if _ADDRESS_CONFIG not in configs:
        raise ForklogError(f"{subject}: the broker is not a forklog node")
    listed_servers = ",".join(
        f"[{node.host}]:{node.port}" if ":" in node.host else f"{node.host}:{node.port}"
        for node in nodes
    )
    return str(configs[_ADDRESS_CONFIG].value), listed_servers
