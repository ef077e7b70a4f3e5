"""What grants allow and hide, and when access ends."""

import contextlib
import json
import subprocess
import time
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import confluent_kafka
import kafka
import pytest
from confluent_kafka import TopicPartition
from confluent_kafka.admin import AdminClient, ConfigResource

from support.cluster import Cluster, get_binary, run_cluster
from support.waiting import TIMEOUT_S, wait_until

HIDDEN_NAME = "(hidden)"


@pytest.fixture(scope="module")
def secure(tmp_path_factory: pytest.TempPathFactory, replay_node_count: int) -> Iterator[Cluster]:
    with run_cluster(
        tmp_path_factory.mktemp("access"), is_secure=True, replay_node_count=replay_node_count
    ) as cluster:
        yield cluster


@pytest.fixture
def events(secure: Cluster, name: str) -> str:
    """A topic with one record."""
    secure.run_command(
        "topic", "create", name, "--partitions=1", "--config=fork.promote.enable=true"
    )
    append_value(secure, name, "first")
    return name


def attempt_command(
    cluster: Cluster, *arguments: str, token: str | None = None, stdin: str = ""
) -> subprocess.CompletedProcess[str]:
    environment = {
        "FORKLOG_BOOTSTRAP_SERVER": cluster.bootstrap_servers,
        "FORKLOG_CA_FILE": str(cluster.ca_file),
        "FORKLOG_TOKEN": token or Path(str(cluster.admin_token_file)).read_text().strip(),
    }
    command = [get_binary(), *arguments]
    return subprocess.run(command, env=environment, input=stdin, capture_output=True, text=True)


def append_value(cluster: Cluster, name: str, value: str, token: str | None = None) -> None:
    result = attempt_command(cluster, "produce", name, token=token, stdin=f"{value}\n")
    assert result.returncode == 0, result.stderr


def create_user(cluster: Cluster, role: str, *grants: str) -> Any:
    name = f"user-{uuid.uuid4().hex[:8]}"
    return cluster.run_command("user", "create", name, f"--role={role}", *grants)


@contextlib.contextmanager
def open_consumer(
    cluster: Cluster, credential: Any, name: str
) -> Iterator[confluent_kafka.Consumer]:
    """Its fetches wait for much longer than a revocation takes."""
    settings = {"group.id": "readers", "fetch.wait.max.ms": 20_000, "enable.auto.commit": False}
    consumer = confluent_kafka.Consumer(cluster.get_kafka_config(credential) | settings)
    with contextlib.closing(consumer):
        consumer.assign([TopicPartition(name, 0, 0)])
        yield consumer


def poll_value(consumer: confluent_kafka.Consumer, timeout_s: float) -> bytes | None:
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if (message := consumer.poll(0.1)) is not None and not message.error():
            return message.value()
    return None


@pytest.mark.parametrize("revocation", ["fork", "share", "grant", "branch", "owner"])
def test_waiting_fetch_gets_no_record_from_after_a_revocation(
    secure: Cluster, events: str, revocation: str
) -> None:
    owner, reader = create_user(secure, "agent", f"--read={events}"), create_user(secure, "agent")
    name, options = f"{events}-live", ["--mode=continuous"]
    command = {
        "fork": ["fork", "drop", name],
        "share": ["fork", "share", name, f"--without={reader['user_name']}"],
        "grant": ["user", "alter", owner["user_name"], "--read="],
        "branch": ["branch", "drop", name],
        "owner": ["user", "drop", owner["user_name"]],
    }[revocation]
    if revocation in ("branch", "owner"):
        options.append(f"--topics={events}")
        reader = secure.run_command("branch", "create", name, *options, token=owner["token"])
        name = events
    else:
        options.append(f"--parent={events}")
        secure.run_command("fork", "create", name, *options, token=owner["token"])
        secure.run_command("fork", "share", name, f"--with={reader['user_name']}")
    writer = create_user(secure, "service", f"--write={events}")
    settings = {"enable.idempotence": True, "linger.ms": 0}
    producer = confluent_kafka.Producer(secure.get_kafka_config(writer) | settings)
    with open_consumer(secure, reader, name) as consumer:
        assert poll_value(consumer, TIMEOUT_S) == b"first"
        producer.produce(events, b"before")
        assert poll_value(consumer, TIMEOUT_S) == b"before"
        secure.run_command(*command)
        producer.produce(events, b"after")
        assert producer.flush(TIMEOUT_S) == 0
        assert poll_value(consumer, 1) is None


def test_revocation_names_the_nodes_that_it_has_not_reached(tmp_path: Path) -> None:
    with run_cluster(tmp_path, ["initial_shard_count=2"], is_secure=True) as cluster:
        cluster.run_command("user", "create", "router", "--role=service", "--read=a")
        cluster.kill_nodes([3])
        cluster.run_command("user", "alter", "router", "--read=a,b", "--quota=tails=1")
        result = attempt_command(cluster, "user", "reset-password", "router", "--json")
        assert result.returncode == 1 and "the nodes [3] have not confirmed" in result.stderr
        cluster.run_command("user", "describe", token=json.loads(result.stdout)["token"])
        for arguments in (["alter", "--read=a"], ["drop"], ["drop"]):
            result = attempt_command(cluster, "user", *arguments, "router", "--timeout=3s")
            assert result.returncode != 0 and "the nodes [3] have not confirmed" in result.stderr
        cluster.restart_nodes([3])
        assert "no user has that name" in attempt_command(cluster, "user", "drop", "router").stderr


def test_reset_of_own_password_prints_the_credential_while_a_node_is_down(tmp_path: Path) -> None:
    with run_cluster(tmp_path, ["initial_shard_count=2"], is_secure=True) as cluster:
        token = cluster.run_command("user", "create", "operator", "--role=admin")["token"]
        cluster.kill_nodes([3])
        arguments = ("user", "reset-password", "operator", "--json")
        result = attempt_command(cluster, *arguments, token=token)
        assert result.returncode == 1 and "the nodes [3] have not confirmed" in result.stderr
        cluster.run_command("user", "list", token=json.loads(result.stdout)["token"])
        assert "is wrong" in attempt_command(cluster, "user", "list", token=token).stderr


def test_login_survives_a_change_of_the_user(
    secure: Cluster, monkeypatch: pytest.MonkeyPatch, caplog: pytest.LogCaptureFixture
) -> None:
    user = create_user(secure, "service")
    scram_client = kafka.net.sasl.scram.ScramClient
    process_challenge, quotas = scram_client.process_server_first_message, [7]

    def alter_and_process(client: Any, message: bytes) -> Any:
        if quotas:
            secure.run_command("user", "alter", user["user_name"], f"--quota=tails={quotas.pop()}")
        return process_challenge(client, message)

    monkeypatch.setattr(scram_client, "process_server_first_message", alter_and_process)
    kafka.KafkaAdminClient(
        bootstrap_servers=secure.get_node().kafka_address,
        security_protocol="SASL_SSL",
        ssl_cafile=secure.ca_file,
        sasl_mechanism="SCRAM-SHA-256",
        sasl_plain_username=user["user_name"],
        sasl_plain_password=user["password"],
    ).close()
    assert not quotas and "password is wrong" not in caplog.text


@pytest.mark.parametrize("grant", ["write", "manage"])
def test_any_grant_shows_offset_ranges_but_no_timestamps(
    secure: Cluster, events: str, grant: str
) -> None:
    config = secure.get_kafka_config(create_user(secure, "service", f"--{grant}={events}"))
    with contextlib.closing(confluent_kafka.Consumer(config | {"group.id": "g"})) as consumer:
        assert consumer.get_watermark_offsets(TopicPartition(events, 0), TIMEOUT_S) == (0, 1)
        with pytest.raises(confluent_kafka.KafkaException, match="TOPIC_AUTHORIZATION_FAILED"):
            consumer.offsets_for_times([TopicPartition(events, 0, 1)], TIMEOUT_S)


def test_manage_grant_trims_a_topic(secure: Cluster, events: str) -> None:
    client = AdminClient(
        secure.get_kafka_config(create_user(secure, "service", f"--manage={events}"))
    )
    [future] = client.delete_records([TopicPartition(events, 0, 1)]).values()
    assert future.result(TIMEOUT_S).low_watermark == 1


@pytest.mark.parametrize("offset", [1, confluent_kafka.OFFSET_END])
def test_deletion_of_records_is_audited_once(secure: Cluster, events: str, offset: int) -> None:
    user = create_user(secure, "service", f"--manage={events}")
    client = AdminClient(secure.get_kafka_config(user))
    for _ in range(2):
        [future] = client.delete_records([TopicPartition(events, 0, offset)]).values()
        assert future.result(TIMEOUT_S).low_watermark == 1
    lines = attempt_command(secure, "audit").stdout.splitlines()
    audit_events = [line.split()[2:] for line in lines]
    assert [fields[1:] for fields in audit_events if fields[0] == user["user_name"]] == [
        ["topic.delete_records", events, "before=0:1"]
    ]


def test_shared_fork_names_no_hidden_ancestor(secure: Cluster, events: str) -> None:
    token = create_user(secure, "agent", f"--read={events}")["token"]
    reader, plan, view = create_user(secure, "agent"), f"{events}-plan", f"view-{uuid.uuid4()}"
    secure.run_command("fork", "create", plan, f"--parent={events}", token=token)
    secure.run_command("fork", "create", view, f"--parent={plan}", token=token)
    secure.run_command("fork", "share", view, f"--with={reader['user_name']}")
    for arguments in (["list"], ["describe", view], ["diff", view], ["promote", view]):
        result = attempt_command(secure, "fork", *arguments, "--json", token=reader["token"])
        assert view in result.stdout + result.stderr and events not in result.stdout + result.stderr
    assert secure.run_command("fork", "list", f"--topic={events}", token=reader["token"]) == []
    client = AdminClient(secure.get_kafka_config(reader))
    [future] = client.describe_configs([ConfigResource("topic", view)]).values()
    assert future.result(TIMEOUT_S)["fork.parent"].value == HIDDEN_NAME

    secure.run_command("fork", "share", plan, f"--with={reader['user_name']}")
    for viewer, root_topic in [(reader["token"], HIDDEN_NAME), (token, events)]:
        description = secure.run_command("fork", "describe", view, token=viewer)["summary"]
        assert (description["parent_name"], description["root_topic"]) == (plan, root_topic)


def test_only_those_who_saw_a_fork_learn_of_its_expiry(secure: Cluster, events: str) -> None:
    owner, other = (create_user(secure, "agent", f"--read={events}")["token"] for _ in range(2))
    name = f"{events}-brief"
    secure.run_command("fork", "create", name, f"--parent={events}", "--lease=100ms", token=owner)

    def is_reported_as_expired(token: str) -> bool:
        return "expired" in attempt_command(secure, "fork", "describe", name, token=token).stderr

    wait_until(lambda: is_reported_as_expired(owner), "the expiry")
    assert not is_reported_as_expired(other)


def test_copied_group_is_described(secure: Cluster, events: str) -> None:
    secure.run_command("group", "reset-offsets", events, f"--topic={events}", "--offsets=0:1")
    options = [f"--topics={events}", f"--copy-groups={events}"]
    token = secure.run_command("branch", "create", events, *options)["token"]
    group = secure.run_command("group", "describe", events, token=token)
    assert (group["state"], group["offsets"][0]["committed_offset"]) == ("Empty", 1)
    assert attempt_command(secure, "group", "describe", "missing", token=token).returncode != 0


def test_branch_promotes_into_its_fork_of_a_topic_that_accepts_promotions(
    secure: Cluster, events: str
) -> None:
    token = secure.run_command("branch", "create", events, f"--topics={events}")["token"]
    secure.run_command("fork", "create", "scratch", f"--parent={events}", token=token)
    append_value(secure, "scratch", "what-if", token)
    secure.run_command("fork", "promote", "scratch", token=token)
    for viewer, expected in [(token, "first\nwhat-if\n"), (None, "first\n")]:
        arguments = ["consume", events, "--until-end"]
        assert attempt_command(secure, *arguments, token=viewer).stdout == expected


def test_administrator_consumes_another_users_fork_only_after_accepting_it(
    secure: Cluster, events: str
) -> None:
    agent, admin = create_user(secure, "agent", f"--read={events}"), create_user(secure, "admin")
    name = f"{events}-planned"
    secure.run_command("fork", "create", name, f"--parent={events}", token=agent["token"])
    with open_consumer(secure, admin, name) as consumer:
        error = consumer.poll(TIMEOUT_S).error()
        assert error == confluent_kafka.KafkaError.TOPIC_AUTHORIZATION_FAILED
    owner = f"--owner={agent['user_name']}"
    secure.run_command("fork", "accept", name, owner, token=admin["token"])
    with open_consumer(secure, admin, name) as consumer:
        assert poll_value(consumer, TIMEOUT_S) == b"first"


def test_query_reads_only_the_logs_that_its_user_may_read(secure: Cluster, events: str) -> None:
    owner, other = (create_user(secure, "agent", f"--read={events}") for _ in range(2))
    stranger, fork, branch = create_user(secure, "agent"), f"{events}-fork", f"{events}-branch"
    secure.run_command("fork", "create", fork, f"--parent={events}", token=owner["token"])
    secure.run_command("branch", "create", branch, f"--topics={events}", token=owner["token"])
    for name in (fork, f"{branch}:{events}"):
        append_value(secure, name, "secret", owner["token"])

    def send_query(sql: str, user: Any) -> subprocess.CompletedProcess[str]:
        return attempt_command(secure, "query", sql, token=user["token"])

    templates = [
        'SELECT value FROM "{}"',
        'SELECT value FROM main."{}"',
        'SELECT (SELECT max(value) FROM "{}")',
        'WITH x AS (SELECT value FROM "{}") SELECT * FROM x',
        'SELECT b.value FROM (SELECT 1) a LEFT JOIN "{}" b',
        'SELECT 1 UNION SELECT value FROM "{}"',
    ]
    for name, user in [(fork, other), (f"{branch}:{events}", other), (events, stranger)]:
        for template in templates:
            sql = template.format(name)
            expected = "first" if name == events else "secret"
            own_result, result = send_query(sql, owner), send_query(sql, user)
            assert expected in own_result.stdout or "main." in sql, own_result
            assert result.returncode != 0 and expected not in result.stdout + result.stderr, result
    sql = f'SELECT value FROM "{fork}"'
    for option, is_allowed in [("--with", True), ("--without", False)]:
        secure.run_command("fork", "share", fork, f"{option}={other['user_name']}")
        assert ("secret" in send_query(sql, other).stdout) == is_allowed
