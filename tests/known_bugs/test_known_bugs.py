"""Runs the script of each open bug as an expected failure. See README.md."""

import os
import warnings
from collections.abc import Iterator
from pathlib import Path

import pytest

from support.known_bugs import SCRIPT_DIRECTORY, KnownBug, list_known_bugs
from support.scripts import RUN_TIMEOUT_S, HarnessError, run_script

MAX_RUN_COUNT = 3

pytestmark = [
    pytest.mark.skipif(os.geteuid() != 0, reason="the scripts need root"),
    pytest.mark.timeout(MAX_RUN_COUNT * RUN_TIMEOUT_S + 60),
]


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
    path = SCRIPT_DIRECTORY / f"{bug.script_name}.py"
    if request.config.getoption("--control"):
        assert run_script(path, [*arguments, "--control"], tmp_path) is None
        return
    for run_number in range(1, MAX_RUN_COUNT + 1):
        is_last_run = run_number == MAX_RUN_COUNT
        try:
            description = run_script(path, arguments, tmp_path / f"run-{run_number}")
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
