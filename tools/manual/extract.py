"""Makes one module of each page's examples in a language: `extract.py python|ts FOLDER PAGE...`.

Every line keeps its number, so an error in a module names the line of its page.
"""

import sys
from pathlib import Path

from blocks import blocks_of

NAMES = {"python": "test_{}.py", "ts": "{}.test.ts"}


def extract(language: str, page: Path, folder: Path) -> None:
    lines: list[str] = []
    for block in blocks_of(page):
        if block.language == language:
            lines += [""] * (block.line - 1 - len(lines)) + block.text.splitlines()
    if lines:
        (folder / NAMES[language].format(page.stem.replace("-", "_"))).write_text("\n".join(lines) + "\n")


if __name__ == "__main__":
    for page in sys.argv[3:]:
        extract(sys.argv[1], Path(page), Path(sys.argv[2]))
