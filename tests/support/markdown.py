"""The fenced code blocks of the documentation."""

import re
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).parents[2]
PAGES = [ROOT / "README.md", ROOT / "python/README.md", *sorted(ROOT.glob("docs/**/*.md"))]
FENCED_BLOCK = re.compile(r"^```(\w*)\n(.*?)^```$", re.MULTILINE | re.DOTALL)


class Block(NamedTuple):
    page: str
    language: str
    text: str


def list_blocks() -> list[Block]:
    return [
        Block(str(path.relative_to(ROOT)), language, text)
        for path in PAGES
        for language, text in FENCED_BLOCK.findall(path.read_text("utf-8"))
    ]


def find_block(page: str, excerpt: str) -> str:
    """Returns the text of the one block of `page` that contains `excerpt`."""
    texts = [block.text for block in list_blocks() if block.page == page and excerpt in block.text]
    assert len(texts) == 1, f"{len(texts)} blocks of {page} contain {excerpt!r}"
    return texts[0]
