"""The scripts in tests/known_bugs, their table, the known issues and the limits agree."""

import re

from support.known_bugs import SCRIPT_DIRECTORY, list_known_bugs
from support.markdown import ROOT

SOURCES = {path.stem: path.read_text() for path in SCRIPT_DIRECTORY.glob("*.py")}
SCRIPT_NAMES = {name for name, source in SOURCES.items() if source.startswith("#!")}


def test_each_script_has_one_row() -> None:
    assert sorted(bug.script_name for bug in list_known_bugs()) == sorted(SCRIPT_NAMES)


def test_known_issues_and_limits_name_exactly_the_rows() -> None:
    page = (ROOT / "docs/known-issues.md").read_text()
    test_cells = [line.split("|")[-2] for line in page.splitlines() if line.startswith("|")]
    names = set(re.findall(r"`(\w+)`", "".join(test_cells)))
    limits_page = (ROOT / "docs/reference/limits.md").read_text()
    names |= set(re.findall(r"^Test: `(\w+)`$", limits_page, re.MULTILINE))
    assert names == {bug.script_name for bug in list_known_bugs()}


def test_scripts_have_no_harness_of_their_own() -> None:
    assert SOURCES.keys() - SCRIPT_NAMES == {"test_known_bugs"}


def test_each_support_module_is_imported() -> None:
    sources = "".join(path.read_text() for path in ROOT.glob("tests/*/*.py"))
    imported_names = set(re.findall(r"^from support\.(\w+) import", sources, re.MULTILINE))
    assert {path.stem for path in ROOT.glob("tests/support/*.py")} - imported_names == {"__init__"}
