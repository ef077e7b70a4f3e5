"""Every record that is not stored is raised, or sets the exit status."""

import http.server
import os
import subprocess
import sys
import threading
import time
from concurrent.futures import Future
from pathlib import Path

import forklog
import pytest

from support.cluster import Cluster
from support.http import HttpClient
from support.transactions import start_producer, write_value
from support.waiting import TIMEOUT_S

# Above `message.timestamp.after.max.ms`.
REFUSED_TIMESTAMP_MS = 10**13
CONFIG_REFRESH_S = 5


def test_query_leaves_a_failure_to_flush_and_close(cluster: Cluster, topic: str) -> None:
    client = forklog.Client(cluster.bootstrap_servers, client_id="service")
    client.get_topic(topic).append_record("refused", timestamp_ms=REFUSED_TIMESTAMP_MS)
    assert [list(row) for row in client.query_records(f'SELECT count(*) FROM "{topic}"').rows] == [
        [0]
    ]
    with pytest.raises(forklog.DeliveryError):
        client.get_topic(topic).flush()
    with pytest.raises(forklog.DeliveryError):
        client.close()


@pytest.mark.parametrize(
    ("statement", "expected_status"),
    [
        ("append()", 120),
        ("append().exception()", 0),
        ("with contextlib.suppress(forklog.DeliveryError): append().result()", 0),
        ("with contextlib.suppress(forklog.DeliveryError): append(); topic.flush()", 0),
        ("append().exception(); append()", 120),
        ("append(); sys.stderr.close()", 120),
        ("with client: append(); sys.exit(0)", 120),
        ("with topic: append(); sys.exit(0)", 120),
        ("with contextlib.suppress(ZeroDivisionError), client, topic: append(); 1 / 0", 120),
        ("with contextlib.suppress(forklog.DeliveryError), client: append().result()", 0),
        ("asyncio.run(wait_for_record())", 120),
        ("with contextlib.suppress(forklog.DeliveryError): asyncio.run(await_record())", 0),
        ("futures.wait([f := append()]); futures.wait([f], None, futures.FIRST_EXCEPTION)", 120),
        (
            "child = multiprocessing.get_context('fork').Process(target=append); "
            "child.start(); child.join(); sys.exit(child.exitcode)",
            120,
        ),
    ],
)
def test_unseen_failure_sets_the_exit_status(
    cluster: Cluster, tmp_path: Path, topic: str, statement: str, expected_status: int
) -> None:
    path = tmp_path / "output"
    script = f"""
import asyncio, atexit, contextlib, functools, multiprocessing, sys
from concurrent import futures
output = open({str(path)!r}, "w")
atexit.register(output.write, "cleaned up")
import forklog
client = forklog.Client({cluster.bootstrap_servers!r}, client_id="service")
topic = client.get_topic({topic!r})
append = functools.partial(topic.append_record, "refused", timestamp_ms={REFUSED_TIMESTAMP_MS})
async def wait_for_record(): await asyncio.wait([asyncio.wrap_future(append())])
async def await_record(): await asyncio.wrap_future(append())
{statement}
"""
    command, directory = [sys.executable, "-c", script], Path(forklog.__file__).parents[1]
    result = subprocess.run(
        command, cwd=directory, capture_output=True, text=True, timeout=TIMEOUT_S
    )
    assert result.returncode == expected_status, result.stderr
    is_reported = expected_status and "close" not in statement
    assert not is_reported or "records were not acknowledged" in result.stderr
    assert path.read_text() == "cleaned up"


@pytest.mark.parametrize(
    ("start_method", "statement", "expected_values"),
    [
        ("fork", "append()", ["queued"]),
        ("spawn", "append()", ["queued"]),
        ("fork", "with ThreadPoolExecutor() as threads: threads.submit(append)", ["queued"]),
        ("fork", "with topic: assert not append().done()", ["queued"]),
        ("fork", "with client: assert not append().done()", ["queued"]),
        ("fork", "with topic: pass\n    append()", ["queued"]),
        ("fork", f"append(timestamp_ms={REFUSED_TIMESTAMP_MS})", []),
        ("fork", "with suppress(ZeroDivisionError), topic: append(); 1 / 0", ["queued"]),
        *[
            (
                "fork",
                f"with suppress(ZeroDivisionError), {owner}: "
                f"append(timestamp_ms={REFUSED_TIMESTAMP_MS}); 1 / 0",
                [],
            )
            for owner in ("topic", "client")
        ],
    ],
)
def test_pool_delivers_or_reports_the_records_of_its_tasks(
    cluster: Cluster,
    api: HttpClient,
    tmp_path: Path,
    topic: str,
    start_method: str,
    statement: str,
    expected_values: list[str],
) -> None:
    """Only a flush ends `linger.ms` before the pool's end. The parent's block flushes no child."""
    path = tmp_path / "program.py"
    path.write_text(f"""
import forklog, functools, multiprocessing.util, signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
client = forklog.Client(
    {cluster.bootstrap_servers!r}, client_id="service", kafka_config={{"linger.ms": 20_000}}
)
topic = client.get_topic({topic!r})
append = functools.partial(topic.append_record, "queued", partition=0)
def run_task():
    # Otherwise the worker can exit by itself before the signal.
    multiprocessing.util.Finalize(None, signal.pause, exitpriority=100)
    {statement}
if __name__ == "__main__":
    with client, multiprocessing.get_context({start_method!r}).Pool(1) as pool:
        pool.apply(run_task)
""")
    environment = {**os.environ, "PYTHONPATH": str(Path(forklog.__file__).parents[1])}
    result = subprocess.run(
        [sys.executable, path], env=environment, capture_output=True, text=True, timeout=TIMEOUT_S
    )
    assert api.read_values(topic) == expected_values
    assert result.returncode == (0 if expected_values else 1), result.stderr
    assert expected_values or "DeliveryError" in result.stderr


def test_pool_delivers_the_records_of_callbacks(
    cluster: Cluster, api: HttpClient, topic: str
) -> None:
    """Each level of a recursion takes several frames, and the last callback outlasts the others."""
    script = f"""
import forklog, multiprocessing.util, signal, sys, time
def run_task():
    multiprocessing.util.Finalize(None, signal.pause, exitpriority=100)
    sys.setrecursionlimit(150)
    with forklog.Client({cluster.bootstrap_servers!r}, client_id="service") as client:
        topic = client.get_topic({topic!r})
        def append_receipt(future):
            time.sleep(0.2 * (future.result().offset == 99))
            topic.append_record("receipt", partition=0)
        for _ in range(100):
            topic.append_record("order", partition=0).add_done_callback(append_receipt)
with multiprocessing.get_context("fork").Pool(1) as pool:
    pool.apply(run_task)
"""
    directory = Path(forklog.__file__).parents[1]
    subprocess.run([sys.executable, "-c", script], cwd=directory, timeout=TIMEOUT_S, check=True)
    assert sorted(api.read_values(topic)) == ["order"] * 100 + ["receipt"] * 100


@pytest.mark.parametrize(
    "statement",
    [
        "run_task()",
        'with multiprocessing.get_context("fork").Pool(1) as pool: pool.apply(run_task)',
    ],
)
def test_callbacks_that_flush_store_their_records(
    cluster: Cluster, api: HttpClient, topic: str, statement: str
) -> None:
    """Only the block's end sends the first records, so all their callbacks are due at once."""
    script = f"""
import forklog, multiprocessing.util, signal, sys
def run_task():
    if multiprocessing.parent_process():
        multiprocessing.util.Finalize(None, signal.pause, exitpriority=100)
    sys.setrecursionlimit(150)
    with forklog.Client(
        {cluster.bootstrap_servers!r}, client_id="service", kafka_config={{"linger.ms": 20_000}}
    ) as client:
        topic = client.get_topic({topic!r})
        def append_receipt(_):
            future = topic.append_record("receipt", partition=0)
            future.add_done_callback(lambda _: topic.flush())
            topic.flush()
            future.result(timeout=0)
        for _ in range(100):
            topic.append_record("order", partition=0).add_done_callback(append_receipt)
{statement}
"""
    directory = Path(forklog.__file__).parents[1]
    arguments = [sys.executable, "-c", script]
    result = subprocess.run(arguments, cwd=directory, capture_output=True, timeout=TIMEOUT_S)
    assert sorted(api.read_values(topic)) == ["order"] * 100 + ["receipt"] * 100
    assert (result.returncode, result.stderr) == (0, b"")


def test_pool_terminates_a_worker_that_holds_the_interpreter_lock(
    cluster: Cluster, topic: str
) -> None:
    script = f"""
import ctypes, forklog, multiprocessing, os
reader, writer = os.pipe()
def append_and_block():
    with forklog.Client({cluster.bootstrap_servers!r}, client_id="service") as client:
        client.get_topic({topic!r}).append_record("flushed", partition=0)
    # Its calls keep the interpreter's lock. The shell ends with the worker.
    command = f"echo >/dev/fd/{{writer}}; while kill -0 $PPID; do sleep 0.1; done 2>/dev/null"
    os.set_inheritable(writer, True)
    ctypes.PyDLL(None).system(command.encode())
with multiprocessing.get_context("fork").Pool(1) as pool:
    pool.apply_async(append_and_block)
    os.read(reader, 1)
"""
    directory = Path(forklog.__file__).parents[1]
    subprocess.run([sys.executable, "-c", script], cwd=directory, timeout=TIMEOUT_S, check=True)


def test_fork_handle_follows_the_partitioner_of_its_topic(
    cluster: Cluster, api: HttpClient, name: str
) -> None:
    cluster.create_topic(name, 4)
    with forklog.Client(cluster.bootstrap_servers) as client, client.fork(name) as fork:
        cluster.run_command("topic", "alter", name, "--partitioner=murmur2")
        earlier = fork.append_record("earlier", key="S1").result(TIMEOUT_S)
        cluster.run_command("topic", "alter", name, "--partitioner=crc32")
        time.sleep(CONFIG_REFRESH_S)
        later = fork.append_record("later", key="S1").result(TIMEOUT_S)
        fork.append_records([{"key": "S1", "value": "over HTTP"}])
        assert later.partition != earlier.partition
        assert api.read_values(fork.name, later.partition) == ["later", "over HTTP"]


@pytest.mark.parametrize(
    ("status", "body", "error_type"),
    [
        (502, b'{"message": "Bad gateway"}', forklog.UnavailableError),
        (429, b'{"error": "slow down"}', forklog.UnavailableError),
        (401, b'{"status": "denied"}', forklog.ForklogError),
        (308, b"", forklog.ForklogError),
    ],
)
def test_response_of_a_proxy_is_no_success(
    status: int, body: bytes, error_type: type[Exception]
) -> None:
    class Gateway(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response(status)
            self.end_headers()
            self.wfile.write(body)

    with http.server.HTTPServer(("127.0.0.1", 0), Gateway) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        address = f"127.0.0.1:{server.server_port}"
        client = forklog.Client(address, http_address=address, timeout_s=1)
        with pytest.raises(error_type):
            client.get_topic("orders").append_records([{"key": "k"}])
        server.shutdown()


def test_replay_does_not_end_at_the_end_of_a_recreated_topic(
    cluster: Cluster, api: HttpClient, topic: str
) -> None:
    api.append_values(topic, ["old"])
    records = forklog.Client(cluster.bootstrap_servers).get_topic(topic).replay_records()
    cluster.run_command("topic", "drop", topic)
    cluster.create_topic(topic, 1)
    producer = start_producer(cluster, topic)
    write_value(producer, topic, b"aborted")
    producer.abort_transaction(TIMEOUT_S)
    with pytest.raises(forklog.NotFoundError):
        list(records)


def test_refused_drop_keeps_the_failures_of_its_fork(
    cluster: Cluster, api: HttpClient, topic: str, fork: str
) -> None:
    api.create_fork(fork, topic)
    client = forklog.Client(
        cluster.bootstrap_servers,
        client_id="service",
        # No HTTP API listens there, so the drop fails.
        http_address=cluster.get_node().kafka_address,
        timeout_s=3,
        kafka_config={"linger.ms": 60_000, "message.timeout.ms": 120_000},
    )
    fork_id = api.fetch_json("GET", f"/v1/forks/{fork}")["id"]
    handle = forklog.Fork(client._settings, client._api, fork, fork_id)
    handle.append_record("queued")
    with pytest.raises(forklog.UnavailableError):
        handle.drop()
    with pytest.raises(forklog.DeliveryError):
        client.close()


def test_refused_drop_of_a_topic_keeps_its_queued_records(
    cluster: Cluster, api: HttpClient, topic: str
) -> None:
    config = {"linger.ms": 20_000}
    with forklog.Client(cluster.bootstrap_servers, client_id="app", kafka_config=config) as client:
        client.get_topic(topic).append_record("queued")
        with pytest.raises(forklog.InvalidArgumentError, match="not a fork"):
            client.get_fork(topic).drop()
    assert api.read_values(topic) == ["queued"]


def test_exception_in_a_block_defers_only_the_failures_that_were_not_received(
    cluster: Cluster, topic: str
) -> None:
    client = forklog.Client(cluster.bootstrap_servers, client_id="service")
    with pytest.raises(forklog.DeliveryError), client.get_topic(topic) as handle:
        handle.append_record("refused", timestamp_ms=REFUSED_TIMESTAMP_MS).result()
    client.get_topic(topic).flush()
    with pytest.raises(KeyError), client.get_topic(topic) as handle:
        handle.append_record("refused", timestamp_ms=REFUSED_TIMESTAMP_MS)
        raise KeyError
    with pytest.raises(forklog.DeliveryError):
        client.get_topic(topic).flush()
    with pytest.raises(forklog.DeliveryError, match="1 records"):
        client.close()


def test_block_awaits_the_due_callbacks_after_one_has_flushed(
    cluster: Cluster, api: HttpClient, topic: str
) -> None:
    """The block ends once a callback's flush has given all futures their results."""
    script = f"""
import forklog, multiprocessing.util, signal, threading, time
def run_task():
    multiprocessing.util.Finalize(None, signal.pause, exitpriority=100)
    are_added, has_flushed = threading.Event(), threading.Event()
    with forklog.Client(
        {cluster.bootstrap_servers!r}, client_id="service", kafka_config={{"linger.ms": 1000}}
    ) as client:
        topic = client.get_topic({topic!r})
        def append_receipt(_):
            if threading.current_thread() is not threading.main_thread():
                are_added.wait()
            topic.append_record("receipt", partition=0)
            topic.flush()
            has_flushed.set()
            time.sleep(0.1)
        for _ in range(10):
            topic.append_record("order", partition=0).add_done_callback(append_receipt)
        are_added.set()
        has_flushed.wait()
with multiprocessing.get_context("fork").Pool(1) as pool:
    pool.apply(run_task)
"""
    directory = Path(forklog.__file__).parents[1]
    subprocess.run([sys.executable, "-c", script], cwd=directory, timeout=TIMEOUT_S, check=True)
    assert sorted(api.read_values(topic)) == ["order"] * 10 + ["receipt"] * 10


def test_future_gets_its_result_after_the_callbacks_of_earlier_ones(
    cluster: Cluster, topic: str
) -> None:
    """Otherwise a later flush would run those callbacks, possibly under a lock that they need."""
    config = {"linger.ms": 1000}
    with forklog.Client(
        cluster.bootstrap_servers, client_id="service", kafka_config=config
    ) as client:
        handle, offsets = client.get_topic(topic), list[int]()

        def store_offset(future: Future[forklog.AppendReceipt]) -> None:
            time.sleep(0.01)
            offsets.append(future.result().offset)

        futures = [handle.append_record("order", partition=0) for _ in range(20)]
        for future in futures:
            future.add_done_callback(store_offset)
        futures[-1].result(TIMEOUT_S)
        assert sorted(offsets)[:19] == list(range(19))
