"""The configs of a log that its producer must follow."""

from dataclasses import dataclass

from confluent_kafka import KafkaException
from confluent_kafka.admin import AdminClient, ConfigResource  # type: ignore[attr-defined]

from forklog._http import HttpApi, build_path
from forklog._processes import check_process
from forklog._settings import Settings

DESCRIPTION_TIMEOUT_S = 2.0


@dataclass(frozen=True)
class LogConfigs:
    max_batch_bytes: int
    partitioner: str | None


def fetch_log_configs(settings: Settings, name: str) -> LogConfigs | None:
    """Returns `None` if the request fails: it needs the controller, and appends do not."""
    check_process()
    admin, resource = AdminClient(dict(settings.kafka_config)), ConfigResource("topic", name)
    timeout_s = min(DESCRIPTION_TIMEOUT_S, settings.timeout_s)
    future = admin.describe_configs([resource], request_timeout=timeout_s)[resource]
    # Raising the error would tie this frame, and so `admin`, into a reference cycle.
    if isinstance(future.exception(), KafkaException):
        return None
    values = {key: entry.value for key, entry in future.result().items()}
    return LogConfigs(int(values["max.message.bytes"]), values.get("partitioner"))


def confirm_log_configs(settings: Settings, api: HttpApi, name: str) -> LogConfigs:
    """The HTTP API answers without the controller, but not every producer can reach it."""
    if configs := fetch_log_configs(settings, name):
        return configs
    response = api.send_request("GET", build_path("topics", name, "/append-configs"))
    return LogConfigs(response["max_message_bytes"], response["partitioner"])
