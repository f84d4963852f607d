"""The worker's side of one connection to a node: the handshake, and the requests that are open."""

from __future__ import annotations

import asyncio
import functools
from collections.abc import Callable
from typing import TYPE_CHECKING

from . import _calls, _flow
from ._failure import log
from ._frames import Frames, FrameTooLarge
from ._json import Json
from ._run import Run
from ._steps import Line

if TYPE_CHECKING:
    from ._worker import Worker

VERSIONS = [1, 2, 3]
_SILENT_SECONDS = 10


class Connection(Frames):
    def __init__(self, worker: Worker, endpoint: str | None) -> None:
        super().__init__(worker._buffer)
        self.worker = worker
        self.is_welcome = False
        self.closed = asyncio.Event()
        self.open: dict[int, Line | None] = {}
        self.interrupts: dict[int, Callable[[], None]] = {}
        """For each open call, what tells its code to stop."""
        self._endpoint = endpoint
        self._silent_seconds = 0
        self._watch: asyncio.TimerHandle | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self.worker._connections.add(self)
        self.send(0, ("hello", {"versions": VERSIONS, "endpoint": self._endpoint, **self.worker._hello}))
        self._count_silence()

    def connection_lost(self, exc: Exception | None) -> None:
        self._transport = None
        if self._watch:
            self._watch.cancel()
        for id, line in list(self.open.items()):
            if line:
                line.stop(id)
                del self.open[id]
        self.closed.set()
        self.worker._lose(self)

    def _count_silence(self) -> None:
        # Counting ticks, and not time, spares the connections of a worker that was itself paused.
        self._silent_seconds = 0 if self.has_heard else self._silent_seconds + 1
        self.has_heard = False
        if self._silent_seconds > _SILENT_SECONDS:
            log.warning("closing a connection to a node that has been silent for %d s", _SILENT_SECONDS)
            self.close()
        else:
            self._watch = self.loop.call_later(1, self._count_silence)

    def receive(self, id: int, message: Json) -> None:
        kind = message[0]
        if id == 0:
            self._hear(message)
        elif not self.is_welcome:
            raise ValueError("a request came before the welcome")
        elif kind == "value":
            _, value = message
            if line := self.open.get(id):
                line.hear(id, value)
        elif kind == "cancel":
            self._cancel(id)
        elif kind == "forget":
            self.worker._forget(self, id)
        elif kind == "pause":
            self.worker._pause_alone(self, id)
        elif kind == "resume":
            self.worker._resume_alone(self, id)
        elif self._admit(id, is_alone=kind == "alone"):
            if kind == "alone":
                _, request = message
                self.worker._queue_alone(self, id, request)
            else:
                self.begin(id, message)

    def _hear(self, message: Json) -> None:
        match message:
            case ["ping", number]:
                self.send(0, ("pong", number))
            case ["line", str(key), dict(hints), list(steps)] if self.is_welcome:
                if not all(len(step) in (4, 5) and type(step[1]) is str for step in steps):
                    raise ValueError("a step of a line is malformed")
                admitted = [step for step in steps if self._admit(step[0])]
                line = Line(self, key, hints, admitted)
                self.open.update(dict.fromkeys([step[0] for step in admitted], line))
                line.begin()
            case ["welcome", {"version": 1 | 2 | 3}] if not self.is_welcome:
                self.is_welcome = True
                self.send(0, ("manifest", self.worker._manifest))
                if self.worker._is_stopping:
                    self.send(0, ("drain",))
            case ["endpoints", list(endpoints)] if self.is_welcome:
                self.worker._set_endpoints({it["name"]: it["address"] for it in endpoints})
            case ["refused", str(why), bool(is_final)]:
                self.worker._hear_refusal(why, is_final=is_final)
                self.close()
            case ["bye"]:
                self.close()
            case _:
                raise ValueError(f"{message[0]!r} is not a message here")

    def _admit(self, id: int, *, is_alone: bool = False) -> bool:
        if id in self.open:
            raise ValueError(f"request {id} is already open")
        if (alone := self.worker._alone) and (is_alone or not alone.is_paused):
            self.send(id, ("busy",))
            return False
        self.open[id] = None
        if polling := self.worker._polling:
            polling.note_request(self.loop)
        return True

    def begin(self, id: int, message: Json) -> None:
        try:
            kind = message[0]
            if kind == "step" and len(message) in (6, 7) and type(message[1]) is str:
                _, name, key, step, hints, *values = message
                self.open[id] = line = Line(self, key, hints, [(id, name, step, *values)])
                line.begin()
            elif kind == "activate":
                _, activation = message
                if run := self.worker._runs.pop((self, id), None):
                    self._activate(id, run, [activation], [])
                else:
                    self.finish(id, ("miss",))
            elif kind == "start":
                self._start(id, *message[1:])
            elif kind in ("call", "resolve"):
                _calls.attempt(self, id, message)
            else:
                raise ValueError(f"{kind!r} is not a request of this form")
        except Exception:
            self.open.pop(id, None)
            raise

    def _start(
        self, id: int, name: str, workflow_id: str, seed: str, input: Json, patches: list[str], activations: Json
    ) -> None:
        definition = self.worker._definitions.get(name)
        if not definition or definition.section != "workflows":
            self.finish(id, ("unfit", f"this worker has no workflow `{name}`"))
            return
        self.worker._forget(self, id)
        begin = functools.partial(_flow.begin, definition, workflow_id, seed, input, patches, activations[0][0])
        self._activate(id, self.worker._new_context().run(begin), activations, [])

    def _activate(self, id: int, run: Run, activations: Json, commands: list[Json]) -> None:
        """Goes on after the activations that have their `commands`. A long replay lets other work in between."""
        is_replay = len(activations) > 1
        while (number := len(commands)) < len(activations) and not (is_replay and self.closed.is_set()):
            alone = self.worker._begun_alone(self, id) if is_replay else None
            stopped = alone if alone and alone.is_stopped else None
            if stopped or (is_replay and not self.worker._slices.has_time()):
                go_on = functools.partial(self._activate, id, run, activations, commands)
                if stopped:
                    stopped.go_on = go_on
                else:
                    self.worker._slices.wait(go_on)
                return
            commands.append(run.activate(activations[number], is_replaying=number < len(activations) - 1))
        if run.is_over or self.closed.is_set():
            run.close()
        else:
            self.worker._keep(self, id, run)
        self.finish(id, ("unfit", run.unfit) if run.unfit else ("decision", commands))

    def _cancel(self, id: int) -> None:
        if line := self.open.get(id):
            line.stop(id)
        elif interrupt := self.interrupts.get(id):
            interrupt()
            return
        elif not self.worker._waits_alone(self, id):
            return
        self.finish(id, ("cancelled",))

    def finish(self, id: int, reply: Json) -> None:
        """Sends a request's final reply."""
        del self.open[id]
        try:
            self.send(id, reply)
        except FrameTooLarge as error:
            self.worker._forget(self, id)
            self.send(id, ("failed", (), {"kind": "over-limit", "reason": str(error)}))
        if self.worker._alone:
            self.worker._move_alone()
