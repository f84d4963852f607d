"""One of a case's clusters, each of which has a name, a folder and an `up`."""

from __future__ import annotations

from collections.abc import Callable
from pathlib import Path
from typing import Any, Self

from .. import builds, launch, waiting
from ..cases import path
from ..processes import Command, Process, stop


def spawn(command: Command, log: str, **options: Any) -> Process:
    return Process(path(log), command, **options)


def until(look: Callable[[], Any], what: str, seconds: float = 60, pause: float = 0.1) -> Any:
    return waiting.need(what, look, seconds, pause)


class Operated:
    """A subclass has `ask`, which insists on a success and gives its body."""

    ask: Callable[..., Any]
    # The seconds between two looks at a condition.
    pause = 0.1

    def __init__(self, name: str, program: str | Path) -> None:
        self.name, self.dir, self.program = name, path(name), str(program)

    @property
    def info(self) -> Any:
        return launch.listing(self.dir)

    def start(self, *flags: str, **options: Any) -> Self:
        self.process = spawn([self.program, "up", "--dir", self.dir, *flags], f"{self.name}.log", **options)
        return self

    def ready(self) -> Self:
        launch.await_listing(self.dir, self.process, 90, self.pause)
        return self

    def stop(self) -> None:
        stop(self.process, 60)

    def shards(self) -> list[launch.Shard]:
        return self.ask("GET", "/v1/cluster")["shards"]

    def settle(self) -> Self:
        until(lambda: launch.are_well(self.shards()), "every shard", pause=self.pause)
        return self

    def start_python_worker(self, python: str | Path, script: str, *arguments: str, **environment: str) -> Process:
        environment = {**builds.python_sdk(), "TIDEWATER_CLUSTER": self.dir, **environment}
        return spawn([python, "-B", script, *arguments], "worker.log", environment=environment)

    def await_worker(self, worker: Process, is_connected: Callable[[], bool]) -> None:
        def look() -> bool:
            waiting.require(worker.poll() is None, worker.output()[-1500:])
            return is_connected()

        until(look, "the worker", pause=self.pause)
