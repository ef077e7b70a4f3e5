"""Runs a script whose main function is `support.scenario.run_scenario`."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

from support.cluster import get_binary
from support.markdown import ROOT

RUN_TIMEOUT_S = 480
# An uncaught exception also gives the exit status 1, but does not print this line.
BUG_LINE = re.compile(r"^BUG: (.*)", re.MULTILINE)


class HarnessError(Exception):
    """The script reached no verdict."""


def run_script(path: Path, arguments: list[str], directory: Path) -> str | None:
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
                [sys.executable, path, *arguments],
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
