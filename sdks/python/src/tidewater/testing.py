"""For an application's tests: a `Simulation`, and a temporary cluster of real nodes."""

import asyncio
import concurrent.futures
import contextlib
import json
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import replace
from pathlib import Path
from typing import Literal, Self

import httpx

from ._calls import make_call
from ._client import Client
from ._exits import loop_on_a_thread
from ._local import find_server, started_by
from ._mocks import Mockable, Mocks, declared_in
from ._service import Code, Definition, Service
from ._simulation import Simulation, Stuck
from ._worker import Worker

__all__ = ["Simulation", "Stuck", "TemporaryCluster"]

_PATIENCE_SECONDS = 60

# For this long after a node's restart, a shard may still report the health that it had before.
_STALE_SECONDS = 1


def _wait_until(is_so: Callable[[], bool], what: str) -> None:
    deadline = time.monotonic() + _PATIENCE_SECONDS
    while not is_so():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {_PATIENCE_SECONDS} s for {what}")
        time.sleep(0.02)


def _is_step_of(step: object, services: tuple[Service, ...]) -> bool:
    with contextlib.suppress(TypeError):
        return any(declared_in(step).name in it._definitions for it in services)
    return False


class _Node:
    """Its first process is a child of `up`, and any later one is a child of this process."""

    def __init__(self, pid: int, command: list[str], log: Path) -> None:
        self.pid: int | None = pid
        self._command, self._log = command, log
        self._process: subprocess.Popen[bytes] | None = None

    def start(self) -> None:
        if self.pid is None:
            with self._log.open("ab") as log:
                self._process = subprocess.Popen(self._command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
            self.pid = self._process.pid

    def send(self, number: int) -> bool:
        """Sends a signal, and says whether there was a process to take it."""
        if self._process and self._process.poll() is not None:
            self.pid = None
        if self.pid is not None:
            try:
                os.kill(self.pid, number)
            except ProcessLookupError:
                self.pid = None
        return self.pid is not None


def _kill(*nodes: _Node) -> None:
    for node in nodes:
        node.send(signal.SIGKILL)
    _wait_until(lambda: not any(node.send(0) for node in nodes), "the killed nodes to end")


class TemporaryCluster:
    """Three nodes in a temporary folder, a worker for the services on a thread of this process, and a `client`.

    Every flush takes `flush_ms` longer, so the work of that last span is what a crash loses. `server` is the path of
    the command `tidewater`, by default that of the package `tidewater-server`.
    """

    def __init__(self, *services: Service, flush_ms: int = 100, server: str | os.PathLike[str] | None = None) -> None:
        self._services = services
        self._crashes: dict[str, str] = {}
        self._serving: concurrent.futures.Future[None] | None = None
        with contextlib.ExitStack() as stack:
            self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="tidewater-")))
            options = "--dir", str(self.folder), "--no-restart", "--flush-ms", str(flush_ms)
            command = [server or find_server(), "up", *options]
            up = stack.enter_context(subprocess.Popen(command, stdin=subprocess.DEVNULL))
            stack.callback(up.terminate)
            self._cluster = started_by(up, self.folder)

            listed = json.loads((self.folder / "cluster.json").read_bytes())
            logs = self.folder / "logs"
            self._nodes = [_Node(it["pid"], it["command"], logs / f"{it['name']}.log") for it in listed["nodes"]]
            stack.callback(_kill, *self._nodes)
            headers = {"Authorization": f"Bearer {listed['token']}"}
            self._operator = stack.enter_context(httpx.Client(headers=headers, trust_env=False))
            self.client = stack.enter_context(Client(self._cluster))

            self._loop = stack.enter_context(loop_on_a_thread())
            self.restart_worker()
            _wait_until(self._is_ready, "the services' shards")
            self._stack = stack.pop_all()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Ends the worker and the nodes, and deletes the folder."""
        self._stack.close()

    @contextlib.contextmanager
    def crash_after(self, step: Mockable, *, of: Literal["nodes", "worker"] = "nodes") -> Iterator[None]:
        """Kills and restarts every node, or the worker, when this handler or this effect's `call` next ends.

        The result never reaches a node. A crash of the nodes also discards all work that is not yet saved. Raises
        `AssertionError` if the step has not run by the end of the block.
        """
        if of not in ("nodes", "worker"):
            raise ValueError(f'`of` must be "nodes" or "worker", and is {of!r}')
        if not _is_step_of(step, self._services):
            raise ValueError("`crash_after` needs a handler or an effect of this cluster's services")
        self._crashes[step.name] = of
        try:
            yield
        finally:
            is_unused = self._crashes.pop(step.name, None)
        if is_unused:
            raise AssertionError(f"nothing crashed, since `{step.name}` did not run")

    def kill_node(self, number: int) -> None:
        """Sends SIGKILL to node 0, 1 or 2. The other two go on."""
        _kill(self._nodes[number])

    def restart_nodes(self) -> None:
        """Starts the nodes that were killed, and waits until they have caught up."""
        for node in self._nodes:
            node.start()
        time.sleep(_STALE_SECONDS)
        _wait_until(self._is_ready, "the nodes to catch up")

    def kill_worker(self) -> None:
        """Drops the worker's connections, its suspended runs and its open work. Steps then wait for a worker."""
        if self._serving:
            self._serving.cancel()

    def restart_worker(self) -> None:
        """Starts a new worker, after killing any that is running."""
        self.kill_worker()
        worker = Worker(*self._services, cluster=self._cluster)
        mocks = Mocks(self._services, {})
        worker._definitions = {name: self._with_crash(mocks.wrap(it)) for name, it in worker._definitions.items()}
        self._serving = asyncio.run_coroutine_threadsafe(worker.run(), self._loop)

    def _is_ready(self) -> bool:
        if self._serving and self._serving.done() and not self._serving.cancelled():
            self._serving.result()
        try:
            shards = self._operator.get(f"{self._cluster.ingress[0]}/v1/cluster").raise_for_status().json()["shards"]
        except httpx.HTTPError:
            return False
        missing = {it.name for it in self._services} - {shard["name"].partition("/")[0] for shard in shards}
        return not missing and all(shard["leader"] and shard["caught_up"] for shard in shards)

    def _with_crash(self, definition: Definition) -> Definition:
        code = definition.call or definition.code
        if definition.section == "workflows" or code is None:
            return definition
        name = definition.declared.name

        async def run(*arguments: object) -> object:
            try:
                result = await (make_call(code, arguments) if definition.call else code.function(*arguments))
            except Exception:
                await self._crash_if_asked(name)
                raise
            await self._crash_if_asked(name)
            return result

        wrapped = Code(run, code.arity)
        return replace(definition, call=wrapped) if definition.call else replace(definition, code=wrapped)

    async def _crash_if_asked(self, name: str) -> None:
        match self._crashes.pop(name, None):
            case "nodes":
                # Blocking the loop keeps the step's cancellation from coming between the kill and the restart.
                _kill(*self._nodes)
                for node in self._nodes:
                    node.start()
            case "worker":
                self.restart_worker()
                await asyncio.Future()
