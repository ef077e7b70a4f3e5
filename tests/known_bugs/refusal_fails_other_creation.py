#!/usr/bin/env python3
"""One librdkafka admin client is refused a fork, since its parent does not exist yet. Seconds after
the parent's creation, another admin client's valid request for that fork fails with
NOT_CONTROLLER, which librdkafka does not retry. No request is delayed and no name is reused.

--control: the first client sends no request.
"""

import time

from confluent_kafka import KafkaException
from confluent_kafka.admin import AdminClient, NewTopic

from known_support import run_scenario


def create_fork(client):
    """Returns the error, or None."""
    fork = NewTopic("what-if", -1, config={"fork.parent": "orders"})
    error = client.create_topics([fork])["what-if"].exception()
    assert error is None or isinstance(error, KafkaException), repr(error)
    return error


def run_test(cluster, is_control):
    cluster.wait_until_healthy()
    time.sleep(3)
    first, second = (AdminClient(cluster.get_librdkafka_config()) for _ in range(2))
    second.create_topics([NewTopic("other", 1)])["other"].result()
    if not is_control:
        assert create_fork(first), "the fork was created without its parent"
    cluster.create_topic("orders", 1)
    time.sleep(5)
    error = create_fork(second)
    return error is not None, f"the valid creation's error is {error}"


run_scenario(run_test)
