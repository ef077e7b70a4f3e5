"""A burst above a shard's producer IDs for one second gets no error, which sarama would ignore."""

import contextlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from kafka.protocol.producer import InitProducerIdResponse

from support.cluster import run_cluster
from support.raw import RawClient, retry_request

CONNECTION_COUNT, IDS_PER_CONNECTION = 16, 100


@pytest.mark.parametrize("is_transactional", [False, True])
def test_burst_of_an_agent_gets_all_its_ids(tmp_path: Path, is_transactional: bool) -> None:
    def allocate_ids(connection_index: int) -> list[int]:
        connection = raw.connect_node(client_id="agent-1")

        def initialize(index: int) -> InitProducerIdResponse:
            name = f"producer-{connection_index}-{index}"
            return connection.init_producer(name if is_transactional else None)

        retry_request(lambda: initialize(-1))
        responses = [initialize(index) for index in range(IDS_PER_CONNECTION)]
        assert {response.error_code for response in responses} == {0}
        return [response.producer_id for response in responses]

    with (
        run_cluster(tmp_path, ["initial_shard_count=1"], node_count=1) as cluster,
        contextlib.closing(RawClient(cluster)) as raw,
        ThreadPoolExecutor(CONNECTION_COUNT) as executor,
    ):
        cluster.wait_until_healthy()
        ids = set().union(*executor.map(allocate_ids, range(CONNECTION_COUNT)))
    assert len(ids) == CONNECTION_COUNT * IDS_PER_CONNECTION
