"""A cluster under one `up`, whose application reports its outside calls in a file of notes and waits at gates."""

from __future__ import annotations

import asyncio
import json
import subprocess
import time
from pathlib import Path
from typing import Any

from .. import launch, web
from ..cases import FOLDER
from ..processes import Command, Process
from ..waiting import need, require

ENDS = ("succeeded", "failed", "cancelled")


def note(what: str, **details: Any) -> None:
    """In a workflow, `time.monotonic` would give the flow's time."""
    with open(Path(FOLDER, "notes"), "a") as notes:
        notes.write(json.dumps({"what": what, "at": time.clock_gettime(time.CLOCK_MONOTONIC), **details}) + "\n")


def is_open(name: str) -> bool:
    return Path(FOLDER, f"gate-{name}").exists()


async def gate(name: str) -> None:
    while not is_open(name):
        await asyncio.sleep(0.02)


class Noted:
    folder, dir = Path(FOLDER), Path(FOLDER, "cluster")
    # The seconds between two looks at a condition.
    pause = 0.02

    def start_process(self, name: str, command: Command, environment: dict[str, str] | None = None, **options: Any) -> Process:
        return Process(self.folder / f"{name}.log", command, environment, stdin=subprocess.DEVNULL, start_new_session=False, **options)

    def connect(self, up: Process, seconds: float = 60) -> None:
        self.up, self.info = up, launch.await_listing(self.dir, up, seconds, self.pause)
        self.nodes = {node["name"]: node for node in self.info["nodes"]}
        self.hosts = launch.ingresses(self.info)

    def request(self, method: str, path: str, body: Any, timeout: float, host: str) -> web.Answer:
        return web.ask(method, host, path, body, token=self.info["token"], headers=web.JSON, timeout=timeout, read=web.read_json)

    def once(self, method: str, path: str, body: Any = ..., timeout: float = 10, host: str | None = None) -> web.Answer:
        """An ingress that gives no answer goes to the end of the list."""
        host = host or self.hosts[0]
        if (answer := self.request(method, path, body, timeout, host))[0] == 0:
            self.hosts = [other for other in self.hosts if other != host] + [host]
        return answer

    def insist(self, method: str, path: str, body: Any = ...) -> web.Answer:
        return web.insist(lambda: self.once(method, path, body), 60)

    def ask(self, method: str, path: str, body: Any = ..., also: Any = ()) -> Any:
        """Insists on a clear answer, which must be a success or have one of the statuses in `also`."""
        status, answer = self.insist(method, path, body)
        if status not in (200, 202):
            require(status in also, f"{method} {path}: {status} {answer}")
        return answer

    def shards(self) -> Any:
        return launch.shards_in(self.once("GET", "/v1/cluster"))

    def await_service(self, service: str) -> None:
        need("the shards", lambda: launch.are_well(self.shards(), service), pause=self.pause)

    def runs(self, query: str, limit: int = 1000) -> list[Any]:
        runs: list[Any] = []
        more = ""
        while more is not None:
            page = self.ask("GET", f"/v1/runs?limit={limit}&{query}{more}")
            runs, more = runs + page["workflows"], page.get("next") and f"&from={page['next']}"
        return runs

    def open(self, gate: str) -> None:
        (self.folder / f"gate-{gate}").touch()

    def noted_text(self) -> str:
        path = self.folder / "notes"
        return path.read_text() if path.exists() else ""

    def notes(self, *kinds: str) -> list[Any]:
        # The last line may be half written.
        notes = map(json.loads, self.noted_text().split("\n")[:-1])
        return [it for it in notes if not kinds or it["what"] in kinds]
