"""Links, and the pages and tests that the documentation and the source name, exist."""

import re
from pathlib import Path

from support.markdown import FENCED_BLOCK, ROOT

DIRECTORIES = ["benchmarks", "crates", "deploy", "docs", "examples", "journal", "python", "tests"]


def list_files(*suffixes: str) -> list[Path]:
    paths = [*ROOT.iterdir(), *(path for name in DIRECTORIES for path in (ROOT / name).rglob("*"))]
    return [
        path
        for path in paths
        if path.suffix in suffixes
        and not {"node_modules", "target"}.intersection(path.relative_to(ROOT).parts)
    ]


def read_prose(page: Path) -> str:
    return FENCED_BLOCK.sub("", page.read_text("utf-8"))


def is_link_valid(page: Path, link: str) -> bool:
    relative_path, _, anchor = link.partition("#")
    target = page.parent / relative_path if relative_path else page
    if not target.exists() or not anchor:
        return target.exists()
    headings = re.findall(r"^#+ (.*)", read_prose(target), re.MULTILINE)
    return anchor in {re.sub(r"[^\w -]", "", text.lower()).replace(" ", "-") for text in headings}


def test_relative_links_have_targets() -> None:
    broken_links = [
        f"{page.relative_to(ROOT)}: {link}"
        for page in list_files(".md")
        for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", read_prose(page))
        if not is_link_valid(page, link)
    ]
    assert broken_links == []


def test_pages_named_in_source_exist() -> None:
    missing_pages = [
        f"{path.relative_to(ROOT)}: {page}"
        for path in list_files(".rs", ".py", ".toml", ".yml")
        for page in re.findall(r"\b(?:docs|journal)/[\w/.-]+\.md", path.read_text("utf-8"))
        if not (ROOT / page).exists()
    ]
    assert missing_pages == []


def test_tests_named_in_manual_exist() -> None:
    source = "".join(path.read_text("utf-8") for path in list_files(".rs", ".py"))
    manual = "".join(map(read_prose, ROOT.glob("docs/**/*.md")))
    test_names = set(re.findall(r"`(?:scenarios|core|storage|groups|pytest)::([a-z]\w+)`", manual))
    assert test_names
    assert test_names - set(re.findall(r"\b(?:fn|def) (\w+)", source)) == set()
