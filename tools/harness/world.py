"""What a story does to the world. Relative paths are in the story's own folder."""

from __future__ import annotations

from typing import Any

from . import web
from .processes import Process


def spawn(name: str, *command: object, **environment: str) -> Process:
    """Starts a process in a session of its own, with its output in NAME.out."""
    return Process(f"{name}.out", command, environment)


def ask(method: str, address: str, path: str, body: Any = None, headers: dict[str, str] | None = None, timeout: float = 8) -> web.Answer:
    """The status and the body, which are 0 and `{}` if no answer comes."""
    status, reply = web.ask(method, address, path, web.optional(body), headers=headers, timeout=timeout)
    return status, reply if status else {}
