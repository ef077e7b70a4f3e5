"""The table of scripts in tests/known_bugs/README.md."""

from dataclasses import dataclass

from support.markdown import ROOT

SCRIPT_DIRECTORY = ROOT / "tests/known_bugs"


@dataclass(frozen=True)
class KnownBug:
    script_name: str
    is_strict: bool
    modes: list[str]


def parse_row(row: str) -> KnownBug:
    name, kind, modes = (cell.strip(" `") for cell in row.strip("|").split("|"))
    is_strict = {"strict": True, "race": False}[kind]
    return KnownBug(name, is_strict, modes.split(", "))


def list_known_bugs() -> list[KnownBug]:
    lines = (SCRIPT_DIRECTORY / "README.md").read_text().splitlines()
    return [parse_row(line) for line in lines if line.startswith("| `")]
