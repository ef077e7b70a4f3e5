"""Runs the examples in the Markdown pages, each page twice on a new cluster.

Examples that need more machines, root or minutes only have their `forklog` commands parsed.
"""

import contextlib
import functools
import json
import os
import re
import shlex
import shutil
import signal
import subprocess
import sys
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest

from support.cluster import Cluster, get_binary, run_cluster
from support.markdown import ROOT, find_block, list_blocks
from support.waiting import TIMEOUT_S

SHELL_PRELUDE = """curl() { command curl --fail --no-progress-meter "$@"; }\n"""
SETTINGS = ["initial_shard_count=3"]


@dataclass
class Terminal:
    """Runs examples with the addresses of `cluster` instead of those of `forklog dev`."""

    directory: Path
    cluster: Cluster
    run_count: int = 1

    def run_program(self, command: list[str], text: str) -> str:
        node = self.cluster.nodes[1]
        text = text.replace("127.0.0.1:9092", node.kafka_address)
        text = text.replace("127.0.0.1:9095", node.http_address)
        variables = {
            "PATH": f"{self.directory}:{Path(sys.executable).parent}:{os.environ['PATH']}",
            "PYTHONPATH": str(ROOT / "python"),
            "FORKLOG_BOOTSTRAP_SERVER": node.kafka_address,
        }
        output_path = self.directory / "output.txt"
        with output_path.open("wb") as output:
            process = subprocess.Popen(
                [*command, text],
                cwd=self.directory,
                env=variables,
                stdout=output,
                start_new_session=True,
            )
        try:
            assert process.wait(TIMEOUT_S) == 0, text
        finally:
            # Ends the example's background jobs.
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
        return output_path.read_text("utf-8")

    def run_shell(self, text: str) -> str:
        for program in ("curl", "jq"):
            if f"{program} " in text and not shutil.which(program):
                pytest.skip(f"{program} is not installed")
        return self.run_program(["bash", "-euxo", "pipefail", "-c"], SHELL_PRELUDE + text)

    def run_python(self, text: str) -> str:
        return self.run_program([sys.executable, "-c"], text)

    def append_shipments(self) -> None:
        """Appends enough records for the offsets that the examples name."""
        self.run_shell(
            "for p in 0 7; do seq 0 1299 | forklog produce shipments --partition $p; done"
        )

    def create_shipments(self) -> None:
        if self.run_count == 1:
            self.run_shell("forklog topic create shipments --partitions 12 --partitioner murmur2")
            self.append_shipments()


@pytest.fixture
def directory(tmp_path: Path) -> Path:
    (tmp_path / "forklog").symlink_to(get_binary())
    (tmp_path / "examples").symlink_to(ROOT / "examples")
    return tmp_path


@pytest.fixture
def terminal(directory: Path) -> Iterator[Terminal]:
    with run_cluster(directory, SETTINGS) as cluster:
        yield Terminal(directory, cluster)


def run_twice(test: Callable[[Terminal], None]) -> Callable[[Terminal], None]:
    """The second run finds the topics, forks and retired names that the first has left."""

    @functools.wraps(test)
    def run_test(terminal: Terminal) -> None:
        for run_count in (1, 2):
            terminal.run_count = run_count
            test(terminal)

    return run_test


def test_every_forklog_command_is_accepted_by_the_parser() -> None:
    scripts = [block.text.replace("\\\n", " ") for block in list_blocks() if block.language == "sh"]
    commands = re.findall(r"(?:^|\| |until |\$\()forklog ([^#<>|;&)\n]+)", "\n".join(scripts), re.M)
    assert len(commands) > 50
    for command in commands:
        # `...`, `FLAGS` and `N` are placeholders. The parser checks what precedes `--help`.
        words = [word for word in shlex.split(command) if word not in ("...", "FLAGS")]
        arguments = ["1" if word == "N" else word for word in words]
        # The arguments after `--` belong to another program.
        arguments.insert(arguments.index("--") if "--" in arguments else len(arguments), "--help")
        subprocess.run([get_binary(), *arguments], check=True, stdout=subprocess.DEVNULL)


def test_every_json_block_is_an_object() -> None:
    values = [json.loads(block.text) for block in list_blocks() if block.language == "json"]
    assert {type(value) for value in values} == {dict}


@run_twice
def test_readme(terminal: Terminal) -> None:
    quick_start = find_block("README.md", "topic create")
    assert " # " in quick_start
    outputs = terminal.run_shell(quick_start.replace("\n", "\necho ===\n")).split("===\n")
    for line, output in zip(quick_start.splitlines(), outputs[:-1], strict=True):
        expected = line.partition(" # ")[2]
        assert not expected or output.splitlines() == expected.split(", ")
    program = find_block("README.md", "confluent_kafka")
    assert terminal.run_python(program).splitlines() == re.findall(r"print\(.* # (.*)", program)


@run_twice
def test_topic_commands(terminal: Terminal) -> None:
    creation, others = find_block("docs/reference/cli.md", "topic list").split("\n", 1)
    terminal.run_shell(creation)
    terminal.append_shipments()
    output = terminal.run_shell(others)
    # A recreated topic can start above that offset.
    assert "1200" in output or terminal.run_count == 2
    assert "shipments" not in terminal.run_shell("forklog topic list")


@run_twice
def test_record_and_group_commands(terminal: Terminal) -> None:
    terminal.create_shipments()
    (terminal.directory / "events.jsonl").write_text('{"event": 1}\n')
    script = find_block("docs/reference/cli.md", "fork create --parent")
    fork = terminal.run_shell(script + "echo $FORK").splitlines()[-1]
    terminal.run_shell(find_block("docs/reference/cli.md", "--key-separator"))
    outputs = []
    for line in find_block("docs/reference/cli.md", "--from end").splitlines():
        command = line.partition("#")[0].replace("--until-end", "")
        outputs.append(terminal.run_shell(f"FORK={fork}; {command} --until-end").splitlines())
    expected_counts = {1: [2603, 0, 10, 2603], 2: [2606, 0, 10, 2606]}
    assert list(map(len, outputs)) == expected_counts[terminal.run_count]
    terminal.run_shell("forklog topic create sensors --if-not-exists")
    assert "billing" in terminal.run_shell(find_block("docs/reference/cli.md", "group describe"))
    for line in find_block("docs/reference/cli.md", "cluster status").splitlines():
        assert "cluster status" not in line or "healthy" in terminal.run_shell(line)
    assert "24" in terminal.run_shell(find_block("docs/operations/operations.md", "add-partitions"))


@run_twice
def test_copy(terminal: Terminal) -> None:
    terminal.create_shipments()
    assert "2600" in terminal.run_shell(find_block("docs/reference/cli.md", "--input-format"))


@run_twice
def test_keys(terminal: Terminal) -> None:
    assert "Appended 1" in terminal.run_shell(find_block("docs/guide/keys.md", "--partitioner"))


@run_twice
def test_forks(terminal: Terminal) -> None:
    terminal.create_shipments()
    script = find_block("docs/guide/forks.md", "fork tree") + find_block(
        "docs/guide/forks.md", "fork usage"
    )
    assert re.search(r"^Fork +shipments(-[0-9a-f]{16}){2}$", terminal.run_shell(script), re.M)
    terminal.run_shell("forklog topic create bookings --if-not-exists")
    terminal.run_shell(find_block("docs/guide/continuous-forks.md", "fork promote"))
    output = terminal.run_shell("forklog consume bookings --until-end")
    assert output == '{"truck": "truck-1"}\n' * terminal.run_count


@run_twice
def test_branches(terminal: Terminal) -> None:
    terminal.run_shell(
        "for t in shipments routes; do forklog topic create $t --if-not-exists; done"
    )
    # Typing the commands gives the router this time.
    wait = "forklog consume $BRANCH:routes --count 1 >/dev/null\n"
    script = find_block("docs/guide/branches.md", "branch create")
    output = terminal.run_shell(script.replace("forklog fork diff", wait + "forklog fork diff"))
    assert "route of port closed" in output


@run_twice
def test_http_and_mcp(terminal: Terminal) -> None:
    terminal.create_shipments()
    assert "rerouted" in terminal.run_python(find_block("docs/guide/mcp.md", "call_tool"))
    assert (
        terminal.run_shell(find_block("docs/reference/http-api.md", "API=")).count('"rerouted"')
        == 2
    )
    assert "forklog_memory_bytes" in terminal.run_shell(
        find_block("docs/reference/metrics.md", "/metrics")
    )


@run_twice
def test_python_package(terminal: Terminal) -> None:
    assert "Best plan" in terminal.run_shell(
        find_block("docs/guide/python.md", "freight_what_if.py")
    )
    assert terminal.run_python(find_block("python/README.md", "import forklog")).startswith("b'")
    assert terminal.run_python(find_block("docs/guide/python.md", "import forklog")).endswith(
        "\n1\n"
    )

    terminal.run_shell("forklog topic alter shipments --config fork.promote.enable=true")
    terminal.run_shell("forklog topic create routes --if-not-exists")
    prelude = "import forklog\nclient = forklog.Client(client_id='planner')\nrun_router = print\n"
    terminal.run_python(prelude + find_block("docs/guide/python.md", "promote_records"))
    assert "rerouted" in terminal.run_shell("forklog consume shipments --until-end").splitlines()
    assert "sasl" in terminal.run_python(prelude + find_block("docs/guide/python.md", "run_router"))


@run_twice
def test_validation_example(terminal: Terminal) -> None:
    source = (ROOT / "examples/validate_and_promote.py").read_text("utf-8")
    output = terminal.run_shell("\n".join(re.findall(r"^(?:forklog|python) .*", source, re.M)))
    assert "Dropped 'all on truck-1'" in output and "Promoted 'split'" in output


def test_security_and_configuration(directory: Path) -> None:
    with run_cluster(directory, SETTINGS, is_secure=True) as cluster:
        terminal, tls_directory = Terminal(directory, cluster), directory / "tls"
        terminal.run_shell(find_block("docs/operations/security.md", "security init"))
        settings = find_block("docs/operations/security.md", "tls_key_file").replace(
            "/etc/forklog", "tls"
        )
        password_hash = (tls_directory / "admin.hash").read_text().strip()
        settings = settings.replace("scram-4096:...", password_hash)
        node_file = find_block("docs/reference/configuration.md", "node_id = 1")
        (directory / "node-1.toml").write_text(node_file + settings)
        check = find_block("docs/reference/configuration.md", "--check").splitlines()[0]
        assert "--check" in check and "memory_limit_mb = 8192" in terminal.run_shell(check)

        for path in (cluster.ca_file, cluster.admin_token_file):
            shutil.copy(str(path), tls_directory)
        for _ in range(2):
            terminal.run_shell(find_block("docs/operations/security.md", "user create router"))
        names = {user["name"] for user in cluster.run_command("user", "list")}
        assert names >= {"router", "planner"}
