"""Starting, signalling and ending processes."""

from __future__ import annotations

import contextlib
import os
import signal
import subprocess
from collections.abc import Collection, Iterable, Iterator
from pathlib import Path
from typing import Any

from .waiting import need

Command = Iterable[object]


class Process(subprocess.Popen):
    """Runs in a session of its own, and appends its output to `log`. The `options` are `Popen`'s, and may say otherwise."""

    def __init__(self, log: str | Path, command: Command, environment: dict[str, str] | None = None, **options: Any) -> None:
        self.log = Path(log)
        with self.log.open("a") as output:
            usual = {"stdout": output, "stderr": output, "start_new_session": True, "env": {**os.environ, **(environment or {})}}
            super().__init__([str(it) for it in command], **{**usual, **options})

    def output(self) -> str:
        return self.log.read_text(errors="replace")


def sh(*command: object, **options: Any) -> str:
    """The output of a command that must succeed."""
    return subprocess.run([str(it) for it in command], check=True, capture_output=True, text=True, **options).stdout


def attempt(command: Command, seconds: float) -> tuple[int | None, str]:
    """The exit code, or None if the time ran out, and all that the command printed."""
    try:
        done = subprocess.run([str(it) for it in command], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=seconds, check=False)
    except subprocess.TimeoutExpired as late:
        return None, (late.stdout or b"").decode().strip()
    return done.returncode, done.stdout.decode().strip()


def last_words(done: subprocess.CompletedProcess[str]) -> str:
    return f"exit {done.returncode}: " + "".join((done.stdout + done.stderr).strip().splitlines()[-1:])


def stop(process: subprocess.Popen, seconds: float) -> None:
    process.terminate()
    process.wait(seconds)


def send(number: int, *leaders: subprocess.Popen) -> None:
    """Signals the whole process group of each."""
    for leader in leaders:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(leader.pid, number)


def members(sessions: Collection[int]) -> Iterator[int]:
    """The processes of these sessions that have a thread left."""
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError, IndexError):
            fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
            state, session, threads = fields[0], int(fields[3]), int(fields[17])
            if session in sessions and (state != "Z" or threads > 1):
                yield int(pid)


def cut_power(*leaders: subprocess.Popen) -> None:
    """All are frozen first, so that none outlives another for long enough to save its work."""
    send(signal.SIGSTOP, *leaders)
    send(signal.SIGKILL, *leaders)


def end(*leaders: subprocess.Popen) -> None:
    """Ends these and all that they started, at one moment, as a loss of power would."""
    cut_power(*leaders)
    for leader in leaders:
        leader.wait()

    def are_gone() -> bool:
        left = list(members({it.pid for it in leaders}))
        for pid in left:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        return not left

    need("killed processes to end", are_gone, pause=0.02)
