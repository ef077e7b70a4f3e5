"""The plans of benchmarks/machines, scaled down, with a loopback address for each machine."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from support.node import get_binary
from support.object_store import find_minio
from support.ports import find_free_base_port

ROOT = Path(__file__).parents[2]


def build_command(directory: Path, run: str, machine_count: int, **keys: object) -> list[str]:
    plan, name = run.split()
    hosts = ",".join(f"127.0.0.{index + 1}" for index in range(machine_count))
    keys = {"server_command": get_binary(), "client_command": get_binary(), "warmup_s": 1} | keys
    command = [sys.executable, "-m", "benchmarks.machines", f"benchmarks/machines/{plan}", name]
    command += [f"--hosts={hosts}", f"--base-port={find_free_base_port()}"]
    command += [f"--data-directory={directory}/data", f"--output-directory={directory}/output"]
    return command + [f"--set={key}={value}" for key, value in keys.items()]


def run_machines(command: list[str], machine_count: int, path: str = "") -> str:
    """Returns the summary, which the last machine prints."""
    variables = os.environ | {"PATH": f"{path}:{os.environ['PATH']}"}
    processes = [
        subprocess.Popen(
            [*command, f"--index={index}"],
            cwd=ROOT,
            env=variables,
            stdout=subprocess.PIPE,
            text=True,
        )
        for index in range(machine_count)
    ]
    try:
        summary = processes[-1].communicate()[0]
        assert [process.wait() for process in processes] == [0] * machine_count, summary
        return summary
    finally:
        for process in processes:
            process.terminate()


def test_full_plan_runs_every_role_through_faults(tmp_path: Path) -> None:
    minio = find_minio() or pytest.skip("MinIO is not installed")
    counts = {"storage": 3, "replay": 1, "store": 1, "production": 1, "agent": 1, "recorder": 1}
    machine_count = sum(counts.values())
    command = build_command(
        tmp_path,
        "sixty.ini steady",
        machine_count,
        **{f"{role}_machines": count for role, count in counts.items()},
        **{"ingest_mb_s": 0.2, "partitions": 20, "producers": 2, "agents": 4, "idle_forks": 4},
        **{"replay_mb": 0.1, "history_mb": 2, "ramp_s": 0, "drain_s": 2, "phase_s": 3},
        control_s=3,
        topic_flags="--partitions 20 --config compression.type=zstd",
        faults="1 0.5 throttle 1\n 2 0.5 pause 2\n 3 0.5 kill zone-2",
        recorder_flags="--step-interval 200ms --generators",
    )
    summary = run_machines(command, machine_count, str(Path(minio).parent))
    assert "failed_checks=0" in summary and "recorder 7: {" in summary
    [directory] = (tmp_path / "output").iterdir()
    report = json.loads((directory / "report.json").read_text())
    assert report["records_checked"] > 1000 and report["agents"]["tasks_started"] > 0
    assert "control, storage: busy_cores=" in summary and "agents, replay: busy_cores=" in summary
    samples = json.loads((directory / "machines.json").read_text())["0"]["samples"]
    assert any("leaders" in sample for sample in samples)
    # The killed node was started twice, and the others once.
    logs = [(directory / f"storage-{index}.log").read_text() for index in range(3)]
    assert [log.count("started forklog") for log in logs] == [1, 1, 2]


def test_tls_run_shares_its_credentials(tmp_path: Path) -> None:
    keys = {"storage_machines": 2, "production_machines": 2, "ingest_mb_s": 0.2, "producers": 2}
    summary = run_machines(build_command(tmp_path, "twelve.ini tls", 4, **keys, phase_s=1), 4)
    assert "production_errors=0" in summary and "failed_checks=0" in summary


def test_all_machines_print_the_same_ranking() -> None:
    hosts = ["127.0.0.1", "127.0.0.2"]
    command = [sys.executable, "-m", "benchmarks.machines.rank_hosts", "--duration-s=0.1"]
    command += [f"--hosts={','.join(hosts)}", f"--port={find_free_base_port()}"]
    processes = [
        subprocess.Popen([*command, f"--index={index}"], cwd=ROOT, stdout=subprocess.PIPE)
        for index in range(len(hosts))
    ]
    [ranking] = {process.communicate()[0].decode().strip() for process in processes}
    assert sorted(ranking.split(",")) == hosts


@pytest.mark.parametrize(
    ("run", "keys", "message"),
    [
        ("sixty.ini faults", {}, "faults needs 135 machines, but --hosts has 2"),
        ("sixty.ini relay", {}, "relay needs 135 machines"),
        ("twelve.ini builtin", {"producer": 1}, "unknown keys ['producer']"),
        ("twelve.ini builtin", {"faults": "1 kill 2"}, "a fault must be START_S"),
        ("twelve.ini unknown", {}, "has no run 'unknown'"),
    ],
)
def test_invalid_plan_is_refused(
    tmp_path: Path, run: str, keys: dict[str, object], message: str
) -> None:
    command = [*build_command(tmp_path, run, 2, **keys), "--index=0"]
    result = subprocess.run(command, cwd=ROOT, capture_output=True, text=True)
    assert result.returncode == 2 and message in result.stderr
