"""SQL over topics and forks."""

import json
import random
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import duckdb
import forklog
import pytest

from support.cluster import Cluster, run_cluster
from support.http import HttpClient, Response

FIELD_TYPES = {"lane": "TEXT", "weight": "INTEGER"}
NUMBERS = ["{weight}", "timestamp", '"offset"', "partition", "{weight} * 2 - partition"]
GROUP_KEYS = ["key", "{lane}", "partition", "{weight} % 5", "length(value)"]
AGGREGATES = ["count(X)", "count(DISTINCT X)", "sum(X)", "avg(X)", "min(X)", "max(X) - min(X)"]


def send_query(api: HttpClient, sql: str, **options: object) -> Response:
    return api.send_request("POST", "/v1/query", {"sql": sql, **options})


def query_rows(api: HttpClient, sql: str) -> Any:
    result = api.fetch_json("POST", "/v1/query", {"sql": sql, "row_limit": 10_000})
    assert not result["is_truncated"]
    return result["rows"]


def generate_query(generator: random.Random) -> str:
    """It has placeholders for the fields and the tables, and its rows have one valid order."""
    choose, get_number = generator.choice, generator.randrange

    def generate_source() -> str:
        conditions = [
            f"{choose(NUMBERS)} {choose(['<', '<=', '=', '>=', '>', '<>'])} {get_number(100)}",
            f"timestamp BETWEEN {get_number(500)} AND {get_number(1000)}",
            f"partition IN ({get_number(4)}, {get_number(4)})",
            f"key = 'k{get_number(30)}'",
            "{lane} IS NOT NULL",
        ]
        operator = choose([" AND ", " AND ", " OR ", " AND NOT "])
        condition = operator.join(generator.sample(conditions, get_number(1, 3)))
        return f"FROM {choose(['{topic}', '{fork}'])} WHERE {condition}"

    def generate_aggregate() -> str:
        return choose(AGGREGATES).replace("X", choose(NUMBERS))

    key = choose(GROUP_KEYS)
    left, right = (
        f"SELECT {key} AS a, {generate_aggregate()} AS b {generate_source()} GROUP BY 1"
        for _ in range(2)
    )
    shapes = [
        f"{left} HAVING count(*) > {get_number(9)}",
        f"SELECT count(*), {generate_aggregate()} {generate_source()}",
        f"SELECT {choose(['', 'DISTINCT'])} {key}, {choose(NUMBERS)} {generate_source()}",
        f"SELECT x.a, y.b FROM ({left}) x {choose(['', 'LEFT'])} JOIN ({right}) y ON x.a = y.a",
        f"SELECT key, value {generate_source()} EXCEPT SELECT key, value {generate_source()}",
        f"SELECT key, rank() OVER (PARTITION BY {key} ORDER BY timestamp) {generate_source()}",
    ]
    return f"{choose(shapes)} ORDER BY 1 NULLS FIRST, 2 DESC NULLS LAST {choose(['', 'LIMIT 7'])}"


def test_results_equal_those_of_duckdb(
    cluster: Cluster, api: HttpClient, name: str, fork: str
) -> None:
    generator = random.Random(1)

    def generate_record() -> dict[str, object]:
        fields = {
            "lane": generator.choice(["a", "b", "é", None]),
            "weight": generator.randrange(99),
        }
        key = generator.choice([None, *(f"k{index}" for index in range(30))])
        return {"key": key, "value": json.dumps(fields), "timestamp_ms": generator.randrange(1000)}

    cluster.create_topic(name, 3, "retention.ms=-1")
    for partition in [0, 1, 2] * 2:
        api.append_records(name, [generate_record() for _ in range(100)], partition)
    api.create_fork(fork, name, edits=[{"partition": 1, "offset": 7, "operation": "omit"}])
    api.append_records(fork, [generate_record() for _ in range(50)])
    reference = duckdb.connect(config={"threads": 1, "autoinstall_known_extensions": False})
    for table in (name, fork):
        types = dict.fromkeys(["partition", "offset", "timestamp_ms"], "BIGINT")
        structure = json.dumps([{**types, "key": "TEXT", "value": "TEXT"}])
        reference.execute(
            f'CREATE TABLE "{table}" AS SELECT *, timestamp_ms AS timestamp '
            f"FROM (SELECT unnest(from_json(?, '{structure}'), recursive := true))",
            [json.dumps(api.search_records(table))],
        )
    tables = {"topic": f'"{name}"', "fork": f'"{fork}"'}
    fields = {field: f"json_extract(value, '$.{field}')" for field in FIELD_TYPES}
    casts = {field: f"CAST(value ->> '{field}' AS {kind})" for field, kind in FIELD_TYPES.items()}
    for _ in range(200):
        sql = generate_query(generator)
        expected = reference.execute(sql.format(**tables, **casts)).fetchall()
        rows = query_rows(api, sql.format(**tables, **fields))
        assert rows == [pytest.approx(list(row)) for row in expected], sql


def test_reports_truncation_invalid_json_and_errors(
    cluster: Cluster, api: HttpClient, topic: str
) -> None:
    headers = [{"key": "source", "value": "gate"}]
    api.append_records(topic, [{"key": "a", "value": '{"n": 1.5}', "headers": headers}])
    api.append_records(topic, [{"key": {"base64": "/w=="}, "value": "text"}, {"value": None}])
    columns = "key, value ->> 'n' AS n, headers ->> 'source' AS source"
    sql = f'SELECT {columns} FROM "{topic}" ORDER BY offset'
    assert cluster.run_text_command("query", sql, "--rows=2").splitlines() == [
        "key                n     source",
        "a                  1.5   gate",
        '{"base64":"/w=="}  NULL  NULL',
        "(truncated after 2 rows)",
        "(1 extractions from invalid JSON gave NULL)",
    ]
    with forklog.Client(cluster.bootstrap_servers) as client:
        result = client.query_records(sql)
    assert result.rows == [("a", 1.5, "gate"), (b"\xff", None, None), (None, None, None)]
    assert (result.is_truncated, result.invalid_json_count) == (False, 1)
    page = send_query(api, sql, max_bytes=50).parse_json()
    assert (len(page["rows"]), page["is_truncated"]) == (1, True)

    growing = "WITH x(n) AS (SELECT 1 UNION SELECT randomblob(1e6) FROM x) SELECT count(*) FROM x"
    for sql, expected_status, expected_message in [
        (f'SELECT key,\n  vale FROM "{topic}"', 400, "line 2, column 3: no such column: vale"),
        (f'DELETE FROM "{topic}"', 400, "exactly one SELECT"),
        ("SELECT * FROM missing", 404, "missing"),
        (growing, 403, "memory limit"),
    ]:
        response = send_query(api, sql)
        assert response.status == expected_status and expected_message in response.body.decode()


def test_counts_each_record_once_while_nodes_restart(tmp_path: Path) -> None:
    with run_cluster(tmp_path) as cluster, ThreadPoolExecutor() as executor:
        cluster.create_topic("numbers", 3)
        api, record_count, batch_count = cluster.open_failover_http(), 240_000, 48
        for index in range(batch_count):
            values = [f"{number:0100}" for number in range(index, record_count, batch_count)]
            api.append_values("numbers", values, index % 3)

        def restart_each_node() -> None:
            for node_id in cluster.nodes:
                cluster.kill_nodes([node_id])
                cluster.start_nodes([node_id])
                cluster.wait_until_healthy()

        restarts = executor.submit(restart_each_node)
        while not restarts.done():
            rows = query_rows(api, "SELECT count(*), sum(value + 0) FROM numbers")
            assert rows == [[record_count, sum(range(record_count))]]
        restarts.result()


def test_limits_the_total_depth_of_chained_subqueries(api: HttpClient, topic: str) -> None:
    def create_chain(length: int) -> str:
        tables = [f't0 AS (SELECT offset a FROM "{topic}")']
        tables += [f"t{i + 1} AS (SELECT a{'+1' * 95} a FROM t{i})" for i in range(length)]
        return f"WITH {','.join(tables)} SELECT a FROM t{length}"

    api.append_values(topic, ["value"])
    assert query_rows(api, create_chain(4)) == [[380]]
    response = send_query(api, create_chain(62))
    assert response.status == 400 and b"sum to at most 400" in response.body


def test_page_that_exceeds_the_small_reservation_is_evaluated_once(
    api: HttpClient, topic: str
) -> None:
    values = [f"{index:0600000}" for index in range(5)]
    for value in values:
        api.append_values(topic, [value])
    rows = f'SELECT value, offset FROM "{topic}" ORDER BY value DESC LIMIT 9'
    sql = f"SELECT offset, length(value), substr(value, -1) FROM ({rows}) ORDER BY 1"
    assert query_rows(api, sql) == [[index, 600_000, str(index)] for index in range(5)]


@pytest.mark.parametrize("limit_mb", [32, 128])
def test_small_node_answers_a_query_that_allows_the_largest_result(
    tmp_path: Path, limit_mb: int
) -> None:
    with run_cluster(tmp_path, [f"memory_limit_mb={limit_mb}"], node_count=1) as cluster:
        cluster.create_topic("orders", 1)
        (api := cluster.open_http(1)).append_values("orders", ["first"])
        response = send_query(api, "SELECT value FROM orders", max_bytes=4 << 20)
        assert response.status == 200 and response.parse_json()["rows"] == [["first"]]
