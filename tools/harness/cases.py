"""The life of a case: its namespaces, its folder, and its exit code.

A script runs twice. Outside, it builds what it needs and calls `enter`, which runs it again inside. There it calls `judge`.
It exits with 1 if its bug shows, 0 if the product is right, and 2 if it could not set up.
"""

from __future__ import annotations

import glob
import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from types import TracebackType
from typing import Any, NoReturn

from .network import isolated

# Whether the product did right. Then either what was expected and what was got, or one line that says both.
Verdict = tuple[Any, ...]
# The codes inside are ones that neither a crash nor a failure of `unshare` gives.
RIGHT, SHOWS, NOT_SET_UP = 40, 41, 2
FOLDER = os.environ.get("LAB_FOLDER", "")
IS_INSIDE = bool(FOLDER)
BEGAN = time.monotonic()


def flag(name: str) -> bool:
    return f"--{name}" in sys.argv


CONTROL = flag("control")


def now() -> float:
    return time.monotonic() - BEGAN


def say(*words: object) -> None:
    print(f"{now():6.1f} ", *words, flush=True)


def path(name: str) -> str:
    return os.path.join(FOLDER, name)


def enter(python: str = sys.executable, maps_root: bool = True, **environment: str) -> NoReturn:
    with tempfile.TemporaryDirectory(prefix=f"{Path(sys.argv[0]).resolve().parent.name}-", ignore_cleanup_errors=True) as folder:
        command = [*isolated(maps_root), python, "-B", "-u", *sys.argv]
        code = subprocess.run(command, env={**os.environ, **environment, "LAB_FOLDER": folder}, check=False).returncode
    sys.exit({RIGHT: 0, SHOWS: 1}.get(code, NOT_SET_UP))


def judge(case: Callable[[], Verdict]) -> NoReturn:
    try:
        is_right, *said = case()
    except BaseException:
        for log in _logs("*.out", "*.log"):
            print(f"{log.name}: {log.read_text(errors='replace')[-1000:]}")
        raise
    finally:
        _keep_logs()
    line = "expected: {}; got: {}".format(*said).replace("\n", " ") if len(said) == 2 else str(*said)
    print(line.replace(FOLDER + "/", ""), flush=True)
    os._exit(RIGHT if is_right else SHOWS)


def run(case: Callable[[], Verdict], *preparations: Callable[[], object]) -> NoReturn:
    """The preparations run outside, where packages can be fetched."""
    if IS_INSIDE:
        judge(case)
    for prepare in preparations:
        prepare()
    enter()


def _logs(*patterns: str) -> list[Path]:
    return [Path(it) for pattern in patterns for it in glob.glob(path(pattern)) if os.path.isfile(it)]


def _keep_logs() -> None:
    if kept := os.environ.get("KEEP"):
        for log in _logs("*.out", "*.log", "*/logs/*.log"):
            copy = Path(kept, log.relative_to(FOLDER))
            copy.parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(log, copy)


def _not_set_up(kind: type[BaseException], error: BaseException, trace: TracebackType | None) -> None:
    traceback.print_exception(kind, error, trace)
    print(f"could not be set up: {error!r}", flush=True)
    os._exit(NOT_SET_UP)


# Python's own code for an uncaught exception is 1, which would say that the bug shows.
sys.excepthook = _not_set_up
