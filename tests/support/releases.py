"""The binaries of earlier releases, which scripts/test builds."""

import os
from pathlib import Path

import pytest

BINARY_VARIABLES = {
    "0.2": "FORKLOG_OLD_BINARY",
    "0.3": "FORKLOG_PREVIOUS_BINARY",
    "0.4": "FORKLOG_RELEASE_0_4_BINARY",
}


def get_release_binary(release: str) -> Path:
    variable = BINARY_VARIABLES[release]
    if variable not in os.environ:
        pytest.skip(f"{variable} is not set; see scripts/test")
    return Path(os.environ[variable]).resolve()
