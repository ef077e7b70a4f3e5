"""Starts a `forklog dev` cluster, and runs stock consumers as separate processes.

`python clients_harness.py CLIENT BOOTSTRAP GROUP TOPICS [KEY=VALUE...]` runs one Python consumer.
Every consumer prints one JSON event a line, and closes cleanly when its standard input ends.
"""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.request
from pathlib import Path


def print_event(kind, **fields):
    print(json.dumps({"kind": kind, "time": time.time(), **fields}), flush=True)


def wait_until(condition, description, timeout_s=40):
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout after {timeout_s} s: {description}")
        time.sleep(0.05)
    return result


class Consumer:
    """A consumer process and the events that it has printed."""

    def __init__(self, name, command, log_path):
        self.name, self.events = name, []
        with log_path.open("ab") as log:
            self.process = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True
            )
        self.reader = threading.Thread(target=self.read_events, daemon=True)
        self.reader.start()

    def read_events(self):
        for line in self.process.stdout:
            with contextlib.suppress(ValueError):
                self.events.append(json.loads(line))

    def list_events(self, *kinds):
        return [event for event in list(self.events) if event["kind"] in kinds]

    def list_values(self, prefix=""):
        return [e["value"] for e in self.list_events("record") if e["value"].startswith(prefix)]

    def get_assignment(self):
        owned = set()
        for event in self.list_events("assigned", "revoked", "lost"):
            partitions = {tuple(item) for item in event["partitions"]}
            owned = owned | partitions if event["kind"] == "assigned" else owned - partitions
        return sorted(owned)

    def close(self, timeout_s=40):
        self.process.stdin.close()
        try:
            self.process.wait(timeout_s)
        except subprocess.TimeoutExpired:
            self.kill()
        self.reader.join(5)

    def kill(self):
        self.process.kill()
        self.process.wait()


class Cluster:
    def __init__(self, directory, node_count, settings, options):
        self.directory, self.processes = directory, []
        self.binary = os.environ["FORKLOG_BINARY"]
        self.environment = {k: v for k, v in os.environ.items() if not k.startswith("FORKLOG_")}
        command = [
            self.binary,
            "dev",
            "--nodes",
            str(node_count),
            "--data-dir",
            str(directory / "cluster"),
        ]
        command += ["--base-port", os.environ["FORKLOG_BASE_PORT"], *options]
        command += [f"--set={setting}" for setting in ("memory_limit_mb=512", *settings)]
        self.launcher = self.start_process(command, "dev.log")
        self.admin_client = None

    def wait_for_start(self):
        path = self.directory / "cluster/cluster.json"
        wait_until(lambda: path.exists() or self.launcher.poll() is not None, "cluster.json", 90)
        self.description = json.loads(path.read_text())
        self.bootstrap = self.description["bootstrap_servers"]
        self.nodes = {node["node_id"]: node for node in self.description["nodes"]}

    def start_process(self, command, log_name):
        with (self.directory / log_name).open("ab") as log:
            process = subprocess.Popen(
                command, env=self.environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )
        self.processes.append(process)
        return process

    def run_command(self, *arguments, check=True):
        command = [self.binary, *arguments, "--bootstrap-server", self.bootstrap, "--json"]
        result = subprocess.run(command, env=self.environment, capture_output=True, text=True)
        if result.returncode and check:
            raise RuntimeError(f"{arguments} failed: {result.stderr}")
        return json.loads(result.stdout) if result.returncode == 0 else result.stderr

    def signal_node(self, node_id, signal_number):
        os.kill(self.nodes[node_id]["pid"], signal_number)

    def is_node_ready(self, node_id):
        with contextlib.suppress(OSError):
            url = f"http://{self.nodes[node_id]['http_address']}/readyz"
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            return opener.open(url, timeout=2).status == 200
        return False

    def is_node_running(self, node_id):
        with contextlib.suppress(OSError):
            process_path = Path(f"/proc/{self.nodes[node_id]['pid']}")
            state = (process_path / "stat").read_text().rsplit(")", 1)[1].split()[0]
            # The listeners stay open until the last thread has exited.
            return state != "Z" or len(os.listdir(process_path / "task")) > 1
        return False

    def stop_node(self, node_id, signal_number=signal.SIGKILL):
        self.signal_node(node_id, signal_number)
        wait_until(lambda: not self.is_node_running(node_id), f"exit of node {node_id}")

    def restart_nodes(self, *node_ids):
        for node_id in node_ids:
            node = self.nodes[node_id]
            node["pid"] = self.start_process(node["command"], f"node-{node_id}.log").pid
        wait_until(lambda: all(map(self.is_node_ready, node_ids)), f"readiness of {node_ids}", 60)

    def get_admin_client(self):
        from confluent_kafka.admin import AdminClient

        self.admin_client = self.admin_client or AdminClient(
            {"bootstrap.servers": self.bootstrap, "log_level": 0}
        )
        return self.admin_client

    def create_topic(self, name, partition_count=-1, configs=None):
        from confluent_kafka.admin import NewTopic

        topic = NewTopic(name, partition_count, config=configs or {})
        self.get_admin_client().create_topics([topic])[name].result(30)

    def delete_topic(self, name):
        self.get_admin_client().delete_topics([name])[name].result(30)

    def create_producer(self, **config):
        from confluent_kafka import Producer

        defaults = {"bootstrap.servers": self.bootstrap, "enable.idempotence": True, "log_level": 0}
        return Producer(defaults | config)

    def produce_records(self, name, prefix, partition_count, record_count, producer=None):
        """Appends `record_count` records to each partition, and returns their acknowledged
        values."""
        producer, values, errors = producer or self.create_producer(), [], []

        def record_result(error, message):
            errors.append(error) if error else values.append(message.value().decode())

        for index in range(record_count):
            for partition in range(partition_count):
                value = f"{prefix}-{partition}-{index}"
                producer.produce(name, value, partition=partition, on_delivery=record_result)
        if producer.flush(60) or errors:
            raise RuntimeError(f"appends to {name} failed: {errors[:3]}")
        return values

    def start_consumer(self, name, client, group, topics, *settings):
        """`client` is librdkafka, kafka-python, aiokafka or java."""
        if client == "java":
            class_path = f"{os.environ['KAFKA_CLASSPATH']}:{self.directory}"
            source = self.directory / "GroupConsumer.java"
            if not source.exists():
                shutil.copy(Path(__file__).with_name(source.name), source)
                subprocess.run(["javac", "-cp", class_path, str(source)], check=True)
            command = ["java", "-Xmx200m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"]
            command += ["-cp", class_path, "GroupConsumer"]
        else:
            command = [sys.executable, __file__, client]
        command += [self.bootstrap, group, topics, *settings]
        consumer = Consumer(name, command, self.directory / f"{name}.log")
        self.processes.append(consumer.process)
        return consumer

    def stop(self):
        for process in self.processes[1:]:
            process.kill()
            process.wait()
        for node_id in getattr(self, "nodes", {}):
            if self.is_node_running(node_id):
                self.signal_node(node_id, signal.SIGCONT)
        self.launcher.terminate()
        try:
            self.launcher.wait(30)
        except subprocess.TimeoutExpired:
            self.launcher.kill()


@contextlib.contextmanager
def run_cluster(node_count=3, settings=(), options=()):
    directory = Path(tempfile.mkdtemp(prefix="forklog-clients-"))
    cluster = Cluster(directory, node_count, settings, options)
    try:
        cluster.wait_for_start()
        yield cluster
    finally:
        cluster.stop()
        shutil.rmtree(directory, ignore_errors=True)


def run_main(check):
    """`check(is_control)` returns whether the bug shows, and a summary."""
    try:
        has_bug, summary = check("--control" in sys.argv)
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS ERROR: {error!r}", flush=True)
        os._exit(2)
    print(f"{'BUG' if has_bug else 'OK'}: {summary}", flush=True)
    os._exit(int(has_bug))


def get_option(name, default):
    values = [item.split("=", 1)[1] for item in sys.argv if item.startswith(f"--{name}=")]
    return values[-1] if values else default


def print_partitions(kind, partitions):
    print_event(kind, partitions=[[item.topic, item.partition] for item in partitions])


def print_record(topic, partition, offset, value):
    print_event("record", topic=topic, partition=partition, offset=offset, value=value.decode())


def consume_with_librdkafka(bootstrap, group, topics, config, stop_event):
    import confluent_kafka

    def print_commit(error, partitions):
        items = [[p.topic, p.partition, p.offset, str(p.error or "")] for p in partitions]
        print_event("commit", error=str(error or ""), partitions=items)

    base = {"bootstrap.servers": bootstrap, "group.id": group, "on_commit": print_commit}
    consumer = confluent_kafka.Consumer(base | config)
    consumer.subscribe(
        topics,
        on_assign=lambda _, partitions: print_partitions("assigned", partitions),
        on_revoke=lambda _, partitions: print_partitions("revoked", partitions),
        on_lost=lambda _, partitions: print_partitions("lost", partitions),
    )
    while not stop_event.is_set():
        message = consumer.poll(0.1)
        if message is not None and message.error():
            print_event("error", message=str(message.error()))
        elif message is not None:
            print_record(message.topic(), message.partition(), message.offset(), message.value())
    consumer.close()


def convert_config(config):
    return {k.replace(".", "_"): int(v) if v.isdigit() else v for k, v in config.items()}


def create_listener(base_class):
    class Listener(base_class):
        def on_partitions_assigned(self, partitions):
            print_partitions("assigned", partitions)

        def on_partitions_revoked(self, partitions):
            print_partitions("revoked", partitions)

    return Listener()


def consume_with_kafka_python(bootstrap, group, topics, config, stop_event):
    import kafka

    consumer = kafka.KafkaConsumer(
        bootstrap_servers=bootstrap.split(","), group_id=group, **convert_config(config)
    )
    consumer.subscribe(topics, listener=create_listener(kafka.ConsumerRebalanceListener))
    while not stop_event.is_set():
        try:
            for records in consumer.poll(100).values():
                for record in records:
                    print_record(record.topic, record.partition, record.offset, record.value)
        except Exception as error:
            print_event("error", message=repr(error))
            time.sleep(0.2)
    consumer.close()


def consume_with_aiokafka(bootstrap, group, topics, config, stop_event):
    import asyncio

    import aiokafka

    async def consume_records():
        consumer = aiokafka.AIOKafkaConsumer(
            bootstrap_servers=bootstrap, group_id=group, **convert_config(config)
        )
        consumer.subscribe(topics, listener=create_listener(aiokafka.ConsumerRebalanceListener))
        await consumer.start()
        while not stop_event.is_set():
            try:
                for records in (await consumer.getmany(timeout_ms=100)).values():
                    for record in records:
                        print_record(record.topic, record.partition, record.offset, record.value)
            except Exception as error:
                print_event("error", message=repr(error))
                await asyncio.sleep(0.2)
        await consumer.stop()

    asyncio.run(consume_records())


if __name__ == "__main__":
    client, bootstrap, group, topics, *settings = sys.argv[1:]
    stop_event = threading.Event()
    threading.Thread(target=lambda: (sys.stdin.read(), stop_event.set()), daemon=True).start()
    consume = {
        "librdkafka": consume_with_librdkafka,
        "kafka-python": consume_with_kafka_python,
        "aiokafka": consume_with_aiokafka,
    }[client]
    config = dict(setting.split("=", 1) for setting in settings)
    consume(bootstrap, group, topics.split(","), config, stop_event)
