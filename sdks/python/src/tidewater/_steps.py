"""Runs handlers. A single step is a line of one."""

from __future__ import annotations

import asyncio
from collections import deque
from typing import TYPE_CHECKING, Any

from ._eager import create_lazy_task
from ._failure import INTERRUPTIONS, defect, failure_in, report, shorten, to_wire
from ._json import BadValue, Json
from ._ready import STEP, ReadySteps
from ._state import Hints, State

if TYPE_CHECKING:
    from ._connection import Connection

_MOST_EXTRA_TURNS = 16


class Line:
    """One key's steps, each `[id, name, step, input]` and perhaps an answer. They run in order, in a task each."""

    __slots__ = ("_connection", "_hints", "_key", "_state", "_steps", "_task")

    def __init__(self, connection: Connection, key: str, hints: Json, steps: list[Json]) -> None:
        self._connection, self._key, self._hints, self._steps = connection, key, Hints(hints), deque(steps)
        self._state: State | None = None
        self._task: asyncio.Task[None] | None = None

    def begin(self) -> None:
        """Runs the first step at once, until it waits, as `eager_start` does from Python 3.12. That saves a turn."""
        loop = self._connection.loop
        ready: Any = getattr(loop, "_ready", ())
        task = self._begin_next()
        # Another thread may have queued a callback meanwhile, and other kinds of loop hide their queues.
        if ready and getattr((first_step := ready[-1])._callback, "__self__", None) is task:
            ready.remove(first_step)
            first_step._run()

    def _begin_next(self) -> asyncio.Task[None]:
        self._task = create_lazy_task(self._connection.loop, self._run, self._connection.worker._new_context())
        return self._task

    def hear(self, id: int, value: Json) -> None:
        if self._state is None or self._state._id != id:
            raise ValueError("a value came for a step that has not begun")
        self._state._hear(value)

    def stop(self, id: int) -> None:
        if self._state is None or self._state._id != id:
            self._steps = deque(step for step in self._steps if step[0] != id)
            return
        self._state._close()
        self._state = None
        if self._task:
            self._task.cancel()
        # The rest do not wait, since the handler may ignore its cancellation.
        self._begin_next()

    async def _run(self) -> None:
        connection = self._connection
        while self._steps:
            id, name, step, input, *answer = self._steps.popleft()
            definition = connection.worker._definitions.get(name)
            if not definition or not definition.code or definition.section != ("effects" if answer else "handlers"):
                connection.finish(id, ("unfit", f"this worker has no {'record' if answer else 'handler'} `{name}`"))
                continue
            declared, code = definition.declared, definition.code
            state = self._state = State(connection.send, id, declared.service, self._key, step, self._hints)
            STEP.set(state)
            try:
                if code.arity == 1:
                    output = await code.function(state)
                elif definition.answer:
                    input = state._decode(f"the input of `{name}`", declared._input, input)
                    recorded = state._decode(f"the answer of `{name}`", definition.answer, answer[0])
                    output = await code.function(state, input, recorded)
                else:
                    output = await code.function(state, state._decode(f"the input of `{name}`", declared._input, input))
                reply: Json = "done", declared._output.write(output, 0)
            except INTERRUPTIONS:
                raise
            except BaseException as error:
                if not state._is_open:
                    return
                reply = state._verdict or _reply_to(error, name, definition.settings.get("reads_outside", False))
            has_writes = reply[0] == "done" or (reply[0] == "failed" and "keep_writes" in reply[1])
            if has_writes and (state._answers or connection.worker._ready_steps.has(state)):
                await _let_own_tasks_rest(state, connection.worker._ready_steps)
            if not state._is_open:
                return
            if state._unawaited and reply[0] != "again":
                reply = "failed", to_wire(defect(f"`{name}` did not await one of its reads or takes of the state"))
            kind, outcome = state._verdict or reply
            state._close()
            self._state = self._task = None
            if self._steps:
                state._leave(keeps_writes=kind == "done" or (kind == "failed" and "keep_writes" in outcome))
                self._begin_next()
            connection.finish(id, (kind, state._uses, outcome) if kind in ("done", "failed") else (kind, outcome))
            return


async def _let_own_tasks_rest(state: State, ready_steps: ReadySteps) -> None:
    """A task that the handler has not awaited may be about to use the state, and half its work must not be logged."""
    while state._is_open:
        for _ in range(_MOST_EXTRA_TURNS):
            if not ready_steps.has(state):
                break
            await asyncio.sleep(0)
        if not (reads := state._open_reads()):
            return
        await asyncio.wait(reads)


def _reply_to(error: BaseException, name: str, reads_outside: bool) -> Json:
    if failure := failure_in(error):
        return "failed", to_wire(failure)
    if isinstance(error, BadValue):
        return "failed", to_wire(defect(shorten(f"`{name}` cannot write a value: {error}")))
    why = report(name, error)
    return ("again", why) if reads_outside else ("failed", to_wire(defect(why)))
