"""A Kafka client on top of known_support.py that routes and repeats its requests."""

import time

from known_support import build_batch

RETRIABLE_ERRORS = {3, 5, 6, 7, 14, 19, 56, 74}


def get_time_ms():
    return int(time.time() * 1000)


class Client:
    """Routes raw Kafka requests to a partition's leader, and repeats them after a retriable
    error."""

    def __init__(self, cluster, client_id="core"):
        self.cluster, self.client_id, self.connections, self.leaders = cluster, client_id, {}, {}

    def get_connection(self, node_id):
        if node_id not in self.connections:
            self.connections[node_id] = self.cluster.open_kafka(
                node_id, client_id=self.client_id, timeout_s=40
            )
        return self.connections[node_id]

    def get_live_node_id(self):
        return min(self.cluster.processes)

    def find_leader(self, name, partition):
        if (name, partition) not in self.leaders:
            leaders = self.get_connection(self.get_live_node_id()).get_metadata(name)["leaders"]
            self.leaders |= {(name, p): n for p, n in leaders.items() if n > 0}
        return self.leaders.get((name, partition), self.get_live_node_id())

    def call(self, method, name, partition, *arguments, timeout_s=30, **options):
        deadline = time.monotonic() + timeout_s
        while True:
            try:
                result = getattr(self.get_connection(self.find_leader(name, partition)), method)(
                    name, partition, *arguments, **options
                )
            except OSError as error:
                self.connections, result = {}, {"error": 7, "message": repr(error)}
            if result["error"] not in RETRIABLE_ERRORS or time.monotonic() > deadline:
                return result
            self.leaders = {}
            time.sleep(0.1)

    def call_admin(self, method, *arguments, timeout_s=20):
        deadline = time.monotonic() + timeout_s
        while True:
            try:
                result = getattr(self.get_connection(self.get_live_node_id()), method)(*arguments)
            except OSError as error:
                self.connections, result = {}, {"error": 7, "message": repr(error)}
            if result["error"] not in RETRIABLE_ERRORS - {3} | {41} or time.monotonic() > deadline:
                return result
            time.sleep(0.1)

    def create_topic(self, name, partition_count=1, configs=None):
        result = self.call_admin(
            "create_topic",
            name,
            partition_count,
            {"producer.idempotence.required": "false", **(configs or {})},
        )
        assert result["error"] == 0, result

    def create_fork(self, name, parent, configs=None):
        return self.call_admin("create_topic", name, -1, {"fork.parent": parent, **(configs or {})})

    def append_values(self, name, partition, values, timestamps=None, codec=0, **options):
        timestamps = timestamps or [get_time_ms()] * len(values)
        return self.call(
            "produce",
            name,
            partition,
            build_batch(
                [(None, v, t, []) for v, t in zip(values, timestamps, strict=False)], -1, -1, codec
            ),
            **options,
        )

    def get_range(self, name, partition=0):
        return tuple(self.call("list_offset", name, partition, t)["offset"] for t in (-2, -1))

    def read_records(self, name, partition=0):
        (offset, end_offset), records = self.get_range(name, partition), []
        while offset < end_offset:
            result = self.call("fetch", name, partition, offset)
            assert result["error"] == 0, (name, offset, result)
            records += [r for r in result["records"] if r[0] >= offset]
            offset = records[-1][0] + 1 if records else offset
        return records
