"""`forklog consume --until-end` reads the log whose end it has listed, or fails."""

import contextlib
from typing import Any

import pytest
from kafka.protocol.consumer import FetchRequest

from support.clients import ConfluentClient
from support.cluster import Cluster
from support.http import HttpClient
from support.proxy import HookProxy


@pytest.mark.parametrize("start", ["0", "1"])
def test_recreation_before_the_first_fetch_fails_the_command(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, name: str, start: str
) -> None:
    confluent.create_topic(name, 1)
    api.append_values(name, ["old"] * 3)

    def recreate_topic(link: Any, _request: bytes) -> None:
        del proxy.hooks[FetchRequest.API_KEY]
        confluent.delete_topic(name)
        confluent.create_topic(name, 1)
        api.append_values(name, ["new"] * 3)
        link.close()

    with contextlib.closing(HookProxy(cluster)) as proxy:
        proxy.hooks[FetchRequest.API_KEY] = recreate_topic
        servers = f"--bootstrap-server={proxy.bootstrap_servers}"
        result = cluster.attempt_command("consume", name, "--until-end", f"--from={start}", servers)
    assert not proxy.hooks
    assert (result.returncode, result.stdout) == (1, "")
