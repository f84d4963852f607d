"""Tests with no cluster: the real protocol on three simulated nodes, whose time can be skipped.

The nodes are one child process, `tidewater simulate`, which also has every rule about time and crashes. The worker and
the client are the ordinary ones.
"""

from __future__ import annotations

import asyncio
import concurrent.futures
import contextlib
import itertools
import json
import os
import subprocess
import threading
import uuid
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from datetime import UTC, datetime, timedelta
from typing import Any, Literal, Self, TypeVar, overload

from ._client import Client, RunFailed
from ._cluster import Cluster
from ._exits import loop_on_a_thread
from ._flow import Flow
from ._json import Json
from ._local import find_server
from ._mocks import Mock, Mockable, Mocks, declared_in, stand_ins
from ._service import Service, Step, Workflow, milliseconds
from ._worker import Worker

In = TypeVar("In")
Out = TypeVar("Out")

_VICTIMS = "nodes", "worker"
_own = Service("tidewater-testing", shards=1)


@_own.workflow(expose=True)
async def _call(flow: Flow, asked: tuple[str, str, str, Any]) -> Any:
    service, name, key, input = asked
    return await flow.call(Service.elsewhere(service).step(name), input, key=key)


class Stuck(AssertionError):
    """A run cannot end by itself: it is paused, its step keeps failing, or it waits for a signal."""


class Simulation:
    """Three simulated nodes, a worker for the services on a thread of this process, and an operator's `client`.

    `mocks` has a function for each step that must not run its own, which may be another program's. `server` is the path
    of the command `tidewater`, by default that of the package `tidewater-server`.
    """

    def __init__(
        self,
        *services: Service,
        mocks: Mapping[Mockable, Mock] | None = None,
        server: str | os.PathLike[str] | None = None,
    ) -> None:
        self._given_mocks, self._server = dict(mocks or {}), server or find_server()
        self._ids, self._asking = itertools.count(1), threading.Lock()
        self._key_scope = f"{uuid.uuid4()}:"
        self._serving: concurrent.futures.Future[None] | None = None
        with contextlib.ExitStack() as stack:
            pipes: dict[str, Any] = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
            self._process = stack.enter_context(subprocess.Popen([self._server, "simulate"], **pipes))
            found = self._read_line()
            token, addresses = found["token"], [found["workers"]]
            self._cluster = Cluster(
                ingress=[found["ingress"]], token=token, worker_addresses=addresses, worker_token=token
            )
            self._loop = stack.enter_context(loop_on_a_thread())
            self.deploy(*services)
            self.client = stack.enter_context(Client(self._cluster))
            self._stack = stack.pop_all()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Ends the worker and the nodes."""
        self._stack.close()

    @overload
    def run(self, workflow: Workflow[None, Out], *, id: str | None = ...) -> Out: ...
    @overload
    def run(self, workflow: Workflow[In, Out], input: In, *, id: str | None = ...) -> Out: ...
    def run(self, workflow: Workflow[Any, Out], input: object = None, *, id: str | None = None) -> Out:
        """Starts a run, and gives its `result`."""
        id = f"run-{next(self._ids)}" if id is None else id
        self.client.start(workflow, input, id=id)
        return self.result(workflow, id=id)

    def result(self, workflow: Workflow[Any, Out], *, id: str) -> Out:
        """Skips from timer to timer until the run has ended. Raises `RunFailed`, or `Stuck` if it cannot end."""
        self._ask("finish", Stuck, service=workflow.service, name=workflow.name.partition("/")[2], id=id)
        return self.client.result(workflow, id=id)

    @overload
    def call(self, step: Step[None, Out], *, key: str) -> Out: ...
    @overload
    def call(self, step: Step[In, Out], input: In, *, key: str) -> Out: ...
    def call(self, step: Step[Any, Out], input: object = None, *, key: str) -> Out:
        """Runs one handler or effect by itself, on the state of `key`. Raises its `Failure`."""
        declared = declared_in(step)
        asked = declared.service, declared.name.partition("/")[2], key, declared._input.write(input, 0)
        try:
            return declared._output.read(self.run(_call, asked))  # type: ignore[no-any-return]
        except RunFailed as failed:
            raise failed.failure from None

    def advance(self, *, days: float = 0, hours: float = 0, minutes: float = 0, seconds: float = 0) -> datetime:
        """Lets the runs come to rest, and then skips so much time, stopping at each timer. Gives the new time."""
        span = timedelta(days=days, hours=hours, minutes=minutes, seconds=seconds)
        if span < timedelta(0):
            raise ValueError("time cannot go back")
        return datetime.fromtimestamp(self._ask("advance", ms=milliseconds(span)) / 1000, UTC)

    @contextlib.contextmanager
    def mock(self, step: Mockable, mock: Mock) -> Iterator[None]:
        """Within the block, this step runs the mock in place of its own function."""
        name, parts = self._mocks.checked(step, mock)
        earlier, self._mocks.current[name] = self._mocks.current.get(name, {}), parts
        try:
            yield
        finally:
            self._mocks.current[name] = earlier

    def deploy(self, *services: Service) -> None:
        """Replaces the worker with one that has these services. The runs under way are replayed on their code."""
        everything = *services, *stand_ins(services, self._given_mocks), _own
        self._services, self._mocks = services, Mocks(everything, self._given_mocks)
        worker = Worker(*everything, cluster=self._cluster, build=f"simulated-{next(self._ids)}")
        worker._key_scope = self._key_scope
        worker._definitions = {name: self._mocks.wrap(it) for name, it in worker._definitions.items()}
        if self._serving:
            self._serving.cancel()
            self._ask("disconnect")
        self._serving = asyncio.run_coroutine_threadsafe(worker.run(), self._loop)
        while not self._ask("connect", ValueError):
            if self._serving.done():
                self._serving.result()

    @property
    def steps(self) -> list[str]:
        """The name of each step whose code has ended so far, once for each attempt."""
        return self._ask("steps")  # type: ignore[no-any-return]

    @contextlib.contextmanager
    def crash_after(self, step: Mockable, *, of: Literal["nodes", "worker"] = "nodes") -> Iterator[None]:
        """Crashes when this step's code next ends. Raises `AssertionError` if it has not by the end of the block.

        The `nodes` all lose power just after they have passed the result on. With the `worker`, the result is lost.
        """
        if of not in _VICTIMS:
            raise ValueError(f'`of` must be "nodes" or "worker", and is {of!r}')
        with self._crashing(declared_in(step).name, 1, of):
            yield

    def crash_everywhere(self, scenario: Callable[[Simulation], object]) -> list[str]:
        """Runs the scenario once, and then again with each kind of crash after each of its steps. Gives the crashes.

        Each time it gets a new simulation with these services and mocks, so it must set up whatever else it uses.
        """
        with self._twin() as twin:
            scenario(twin)
            steps = twin.steps
        if not steps:
            raise AssertionError(
                "nothing can crash, since the scenario ran no step on the simulation that it was given"
            )
        crashes, seen = [], Counter[str]()
        for step in steps:
            seen[step] += 1
            for of in _VICTIMS:
                crashes.append(f"a crash of the {of} after attempt {seen[step]} of `{step}`")
                try:
                    with self._twin() as twin, twin._crashing(step, seen[step], of):
                        scenario(twin)
                except BaseException as error:
                    error.add_note(f"This was with {crashes[-1]}.")
                    raise
        return crashes

    def _twin(self) -> Simulation:
        twin = Simulation(*self._services, mocks=self._given_mocks, server=self._server)
        twin._mocks.current.update(self._mocks.current)
        return twin

    @contextlib.contextmanager
    def _crashing(self, step: str, times: int, of: str) -> Iterator[None]:
        self._ask("crash", step=step, times=times, of=of)
        try:
            yield
        finally:
            is_unused = self._ask("call-off-crash", step=step)
        if is_unused:
            raise AssertionError(f"nothing crashed, since `{step}` did not run" + " so often" * (times > 1))

    def _ask(self, command: str, error: type[Exception] = RuntimeError, **details: Json) -> Json:
        assert self._process.stdin
        with self._asking:
            if self._process.poll() is not None:
                raise RuntimeError("the simulation has ended")
            try:
                print(json.dumps({"do": command, **details}), file=self._process.stdin, flush=True)
                answer = self._read_line()
            except BaseException:
                # The answer would be taken for the next command's.
                self._process.kill()
                raise
        if "error" in answer:
            raise error(answer["error"])
        return answer["ok"]

    def _read_line(self) -> Json:
        assert self._process.stdout
        if line := self._process.stdout.readline():
            return json.loads(line)
        raise RuntimeError("`tidewater simulate` has ended. Its reason is on standard error")
