#!/usr/bin/env python3
"""An idle librdkafka admin client has a connection to the node that it uses as its controller.
That node is paused. The client's next request times out, although the other nodes serve.

--control: the node is killed, so the client's connection ends.
"""

import time

from confluent_kafka.admin import AdminClient, NewTopic

from support.cluster import Cluster
from support.scenario import Verdict, run_scenario
from support.waiting import TIMEOUT_S


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    cluster.wait_until_healthy()
    admin = AdminClient({"bootstrap.servers": cluster.bootstrap_servers})
    admin.create_topics([NewTopic("before", 1)])["before"].result(TIMEOUT_S)
    controller_id = admin.list_topics(timeout=TIMEOUT_S).controller_id
    if is_control:
        cluster.kill_nodes([controller_id])
    else:
        cluster.nodes[controller_id].pause()
    time.sleep(10)
    error = admin.create_topics([NewTopic("after", 1)], request_timeout=20)["after"].exception()
    return error, f"the creation's error: {error}"


run_scenario(run_test)
