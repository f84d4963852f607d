"""Reads the fenced code blocks of a Markdown page."""

from dataclasses import dataclass
from pathlib import Path

from markdown_it import MarkdownIt


@dataclass
class Block:
    language: str
    title: str | None
    """From a fence such as ```python title="orders.py"."""
    text: str
    line: int
    """The number of the text's first line in the page."""


def blocks_of(page: Path) -> list[Block]:
    blocks = []
    for token in MarkdownIt().parse(page.read_text()):
        if token.type == "fence" and token.map:
            language, _, title = token.info.partition(" title=")
            blocks.append(Block(language, title.strip('"') or None, token.content, token.map[0] + 2))
    return blocks
