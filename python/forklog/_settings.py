"""What all connections of a client share."""

import os
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from forklog.errors import InvalidArgumentError

_BRANCH_USER_PREFIX = "branch/"
_DEFAULT_CONFIG = {
    "client.id": "agent-python",
    "socket.nagle.disable": True,
    # Half of this is also the least time between two connections to any nodes.
    "reconnect.backoff.ms": 20,
    "reconnect.backoff.max.ms": 1000,
    # Failures surface as exceptions, so librdkafka need not print them.
    "log_level": 0,
}


@dataclass(frozen=True)
class Settings:
    """The HTTP connections take their credential and their authority from `kafka_config` too."""

    kafka_config: Mapping[str, Any]
    timeout_s: float

    @property
    def uses_tls(self) -> bool:
        return "ssl" in self.kafka_config.get("security.protocol", "").lower()

    @property
    def branch_name(self) -> str | None:
        """The branch whose credential this is."""
        user_name: str = self.kafka_config.get("sasl.username", "")
        is_branch = user_name.startswith(_BRANCH_USER_PREFIX)
        return user_name.removeprefix(_BRANCH_USER_PREFIX) if is_branch else None

    @property
    def token(self) -> str | None:
        config = self.kafka_config
        if "sasl.username" not in config:
            return None
        return f"{config['sasl.username']}:{config.get('sasl.password', '')}"


def _read_environment_token() -> str | None:
    path = os.environ.get("FORKLOG_TOKEN_FILE")
    return os.environ.get("FORKLOG_TOKEN") or (Path(path).read_text("utf-8-sig") if path else None)


def build_kafka_config(
    bootstrap_servers: str | None,
    token: str | None,
    ca_file: str | os.PathLike[str] | None,
    client_id: str | None,
    overrides: Mapping[str, Any],
) -> dict[str, Any]:
    """An absent argument is taken from the variable that the `forklog` command reads."""
    config: dict[str, Any] = dict(_DEFAULT_CONFIG)
    config["bootstrap.servers"] = (
        bootstrap_servers or os.environ.get("FORKLOG_BOOTSTRAP_SERVER") or "127.0.0.1:9092"
    )
    if client_id is not None:
        config["client.id"] = client_id
    if ca_file := ca_file or os.environ.get("FORKLOG_CA_FILE"):
        config |= {"security.protocol": "SSL", "ssl.ca.pem": Path(ca_file).read_text("utf-8-sig")}
    if token := token or _read_environment_token():
        user_name, separator, password = token.strip().partition(":")
        if not separator:
            raise InvalidArgumentError("a token has the form USER:PASSWORD")
        config |= {
            "security.protocol": "SASL_SSL" if ca_file else "SASL_PLAINTEXT",
            "sasl.mechanism": "SCRAM-SHA-256",
            "sasl.username": user_name,
            "sasl.password": password,
        }
    return config | dict(overrides)
