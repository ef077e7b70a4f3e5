"""Runs the script of each open bug as an expected failure. See README.md."""

import os
import re
import shutil
import subprocess
import sys
import warnings
from collections.abc import Iterator
from pathlib import Path

import pytest

from support.cluster import get_binary
from support.known_bugs import SCRIPT_DIRECTORY, KnownBug, list_known_bugs
from support.markdown import ROOT

MAX_RUN_COUNT = 3
RUN_TIMEOUT_S = 480
# An uncaught exception also gives the exit status 1, but does not print this line.
BUG_LINE = re.compile(r"^BUG: (.*)", re.MULTILINE)

pytestmark = [
    pytest.mark.skipif(os.geteuid() != 0, reason="the scripts need root"),
    pytest.mark.timeout(MAX_RUN_COUNT * RUN_TIMEOUT_S + 60),
]


class HarnessError(Exception):
    """The script reached no verdict."""


def run_script(name: str, arguments: list[str], directory: Path) -> str | None:
    """Returns the script's description of the bug, or None if the bug did not show."""
    data_directory, log_path = directory / "data", directory / "script.log"
    data_directory.mkdir(parents=True)
    variables = os.environ | {
        "FORKLOG_BINARY": str(get_binary()),
        "PYTHONPATH": f"{ROOT / 'python'}:{ROOT / 'tests'}",
        "TMPDIR": str(data_directory),
    }
    try:
        with log_path.open("wb") as log:
            status = subprocess.call(
                [sys.executable, SCRIPT_DIRECTORY / f"{name}.py", *arguments],
                env=variables,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                timeout=RUN_TIMEOUT_S,
            )
    finally:
        shutil.rmtree(data_directory, ignore_errors=True)
        output = log_path.read_text(errors="replace")
        print(f"{log_path}:\n{output[-4000:]}")
    if status == 0:
        return None
    if status == 1 and (match := BUG_LINE.search(output)):
        return match[1]
    raise HarnessError(f"exit status {status}: {output.strip().splitlines()[-1:]}")


def list_cases() -> Iterator[object]:
    for bug in list_known_bugs():
        for mode in bug.modes:
            arguments = [] if mode == "default" else mode.split()
            case_id = " ".join([bug.script_name, *arguments])
            yield pytest.param(bug, arguments, id=case_id)


@pytest.mark.parametrize(("bug", "arguments"), list(list_cases()))
def test_known_bug(
    bug: KnownBug, arguments: list[str], tmp_path: Path, request: pytest.FixtureRequest
) -> None:
    if request.config.getoption("--control"):
        assert run_script(bug.script_name, [*arguments, "--control"], tmp_path) is None
        return
    for run_number in range(1, MAX_RUN_COUNT + 1):
        is_last_run = run_number == MAX_RUN_COUNT
        try:
            description = run_script(bug.script_name, arguments, tmp_path / f"run-{run_number}")
        except HarnessError as error:
            if is_last_run:
                raise
            warnings.warn(f"run {run_number} had a harness error: {error}", stacklevel=1)
            continue
        if description is not None:
            pytest.xfail(description[:200])
        if is_last_run or not bug.is_strict:
            break
        warnings.warn(f"run {run_number} did not show the bug", stacklevel=1)
    # The mark is added only now, so that it cannot excuse a harness error or a timeout.
    reason = "the bug did not show; once it is fixed, delete its script and its row"
    request.applymarker(pytest.mark.xfail(reason=reason, strict=bug.is_strict))
