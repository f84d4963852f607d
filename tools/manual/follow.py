"""Follows a page in the current folder, as its reader would: `follow.py PAGE`.

A block of code that has a title is added to the file of that name. A `console` block is a list of commands, each after
`$ `. Each must succeed, and print the lines below it, in which `...` stands for any text. A `console` block that has a
title starts a worker in another terminal. It replaces the last such worker, and keeps running once it has printed its lines.
"""

import doctest
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from blocks import blocks_of

PATIENCE_SECONDS = 600
# Each command has a shell of its own, where a reader's shell would remember this.
ACTIVATE = "[ ! -f .venv/bin/activate ] || . .venv/bin/activate\n"
# A cluster is ready a moment before its worker has connected, and a reader is not that quick.
AWAIT_WORKER = "until tidewater workers --dir .tidewater --json | jq --exit-status '.workers[0]' >/dev/null; do sleep 0.1; done"


def commands_of(text: str) -> list[tuple[str, str]]:
    """Gives each command of a `console` block, with its expected output."""
    parts = [part.partition("\n") for part in re.split(r"^\$ ", text, flags=re.MULTILINE)[1:]]
    return [(command, expected) for command, _, expected in parts]


def matches(expected: str, printed: str) -> bool:
    return doctest.OutputChecker().check_output(expected, printed, doctest.ELLIPSIS | doctest.NORMALIZE_WHITESPACE)


def run(command: str, expected: str) -> None:
    shell = ["bash", "-e", "-o", "pipefail", "-c", ACTIVATE + command]
    result = subprocess.run(shell, stdout=subprocess.PIPE, text=True, timeout=PATIENCE_SECONDS, check=False)
    if result.returncode != 0 or not matches(expected, result.stdout):
        sys.exit(f"`{command}` exited with {result.returncode}, and printed:\n{result.stdout}\nThe page has:\n{expected}")


@contextmanager
def running(command: str, expected: str) -> Iterator[None]:
    with tempfile.NamedTemporaryFile() as log:
        shell = ["bash", "-c", f"{ACTIVATE}exec {command}"]
        process = subprocess.Popen(shell, stdout=log, stderr=log, start_new_session=True)
        try:
            deadline = time.monotonic() + PATIENCE_SECONDS
            while not matches(f"...{expected.strip()}...", printed := Path(log.name).read_text()):
                if process.poll() is not None or time.monotonic() > deadline:
                    sys.exit(f"`{command}` printed:\n{printed}\nThe page has:\n{expected}")
                time.sleep(0.1)
            run(AWAIT_WORKER, "")
            yield
        finally:
            stop(process)


def stop(process: subprocess.Popen[bytes]) -> None:
    process.terminate()
    with suppress(subprocess.TimeoutExpired):
        process.wait(PATIENCE_SECONDS)
    # A program that the page has killed may have left its children behind.
    with suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)


def follow(page: Path) -> None:
    os.environ.pop("TIDEWATER_CLUSTER", None)
    with ExitStack() as terminal:
        for block in blocks_of(page):
            if block.language == "console" and block.title:
                terminal.close()
                [(command, expected)] = commands_of(block.text)
                terminal.enter_context(running(command, expected))
            elif block.language == "console":
                for command, expected in commands_of(block.text):
                    run(command, expected)
            elif block.title:
                with open(block.title, "a") as file:
                    file.write(block.text + "\n\n")
    print(f"{page.name} works as it is written.")


if __name__ == "__main__":
    follow(Path(sys.argv[1]))
