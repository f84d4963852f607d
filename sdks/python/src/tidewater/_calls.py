"""Makes one attempt of an effect's `call` or `resolve`. It has its final reply only once its code has really ended."""

from __future__ import annotations

import asyncio
import functools
import inspect
from concurrent.futures import Future
from typing import TYPE_CHECKING, Any

from ._eager import create_lazy_task
from ._failure import INTERRUPTIONS, Failure, defect, log, report, shorten, to_wire
from ._json import BadValue, Codec, Json, LossyValue
from ._round_trip import read_stable
from ._service import Call, Code, Definition, Signs
from ._streams import Stream, emit_message
from ._threads import JOBS, count_jobs_of_pools, on_own_thread

if TYPE_CHECKING:
    from ._connection import Connection

_MOST_QUEUED = 16
# For a worker that has no call past its queue. A crash of one node closes the queues of all its workers.
_MOST_QUEUED_AT_A_STANDSTILL = 4
# How long code has to end once it is cancelled, or once its threads have ended, before it is looked at again.
_LOOK_AGAIN_SECONDS = 0.1


def attempt(connection: Connection, id: int, message: Json) -> None:
    verb, name, key, sent, time_limit_ms, detail = message
    definition = connection.worker._definitions.get(name)
    kind = "idempotent" if verb == "call" and detail is not None else "at-most-once"
    if not definition or definition.settings.get("kind") != kind:
        return connection.finish(id, ("unfit", f"this worker has no {kind} effect `{name}`"))
    try:
        input = read_stable(definition.declared._input, sent, fills_times=verb == "call")
    except BadValue as error:
        reply = "unfit" if verb == "resolve" or isinstance(error, LossyValue) else "not-called"
        return connection.finish(id, (reply, shorten(f"cannot read the input of `{name}`: {error}")))
    queue = connection.worker._queued_calls[name]
    most_queued = min(max(len(connection.worker._calls), _MOST_QUEUED_AT_A_STANDSTILL), _MOST_QUEUED)
    if verb == "call" and kind == "at-most-once" and len(queue) >= most_queued:
        return connection.finish(id, ("busy",))
    code = definition.call if verb == "call" else definition.resolve
    assert code is not None

    # `resolve` closes an at-most-once call safely while that still runs. But the end of its step would free its permit.
    is_awaited = verb == "resolve" or kind == "idempotent" or definition.has_limit
    signs = Signs()
    made = _Attempt(connection, id, name, time_limit_ms, signs, is_awaited=is_awaited)
    idempotency_key, after_restore = (detail, False) if verb == "call" else (None, detail)
    scope = connection.worker._key_scope
    call = Call(key, idempotency_key, after_restore, queue, signs, sent, scope, made.emit)
    made.begin(definition, code, (input, call)[: code.arity])
    return None


class _Attempt:
    __slots__ = (
        "_connection",
        "_has_begun",
        "_id",
        "_is_awaited",
        "_is_cancelled",
        "_jobs",
        "_limit_ms",
        "_name",
        "_signs",
        "_task",
        "_timer",
    )

    def __init__(
        self, connection: Connection, id: int, name: str, limit_ms: int, signs: Signs, *, is_awaited: bool
    ) -> None:
        self._connection, self._id, self._limit_ms, self._is_awaited = connection, id, limit_ms, is_awaited
        self._jobs: set[Future[Any]] = set()
        self._name, self._signs, self._has_begun, self._is_cancelled = name, signs, False, False

    def begin(self, definition: Definition, code: Code, arguments: tuple[object, ...]) -> None:
        async def run() -> None:
            JOBS.set(self._jobs)
            self._has_begun = True
            try:
                reply = await _reply(definition, code, arguments)
            except asyncio.CancelledError:
                reply = "unclear", f"`{self._name}` was cancelled"
            # Code that has caught its cancellation may answer without having heard from the external system.
            was_cut_short = self._is_cancelled or self._signs.has_seen_cancellation
            self._end(("unclear", self._lateness()) if was_cut_short else reply)

        count_jobs_of_pools()
        loop, worker = self._connection.loop, self._connection.worker
        self._timer = loop.call_later(self._limit_ms / 1000, self._reach_limit)
        self._task = create_lazy_task(loop, run, worker._new_context())
        worker._calls.add(self._task)
        self._connection.interrupts[self._id] = self._interrupt

    def _reach_limit(self) -> None:
        if self._signs.has_beaten and not self._signs.is_cancelled:
            self._signs.has_beaten = False
            self._connection.send(self._id, ("heartbeat",))
            self._timer = self._connection.loop.call_later(self._limit_ms / 1000, self._reach_limit)
        else:
            self._signs.is_cancelled = True
            self._stop()

    def _interrupt(self) -> None:
        """The call's run has given it up. A task that waits for a thread is cancelled once that has ended."""
        self._signs.is_cancelled = True
        if self._task.done() or self._is_cancelled:
            return
        # A task that is cancelled before it has begun would send no reply.
        if not self._has_begun or self._has_threads():
            self._connection.loop.call_later(_LOOK_AGAIN_SECONDS, self._interrupt)
        else:
            self._task.cancel()

    def _has_threads(self) -> bool:
        return any(job.running() for job in list(self._jobs))

    def emit(self, stream: Stream[Any], value: object) -> None:
        """An item from another thread keeps its order, since that thread's end reaches the loop in the same way."""
        message, loop = emit_message(stream, value), self._connection.loop
        if asyncio._get_running_loop() is loop:
            self._send_item(message)
        else:
            loop.call_soon_threadsafe(self._send_item, message)

    def _send_item(self, message: Json) -> None:
        if self._task in self._connection.worker._calls:
            self._connection.send(self._id, message)

    def _lateness(self) -> str:
        return f"`{self._name}` passed its time limit of {self._limit_ms} ms"

    def _stop(self, *, had_threads: bool = False) -> None:
        """Code that waits for a thread is not cancelled, since the thread would go on and its answer be lost."""
        has_threads = self._has_threads()
        if has_threads or self._is_cancelled:
            self._tell_of_delay()
        elif not had_threads:
            self._is_cancelled = True
            self._task.cancel()
        look_again = functools.partial(self._stop, had_threads=has_threads)
        self._timer = self._connection.loop.call_later(_LOOK_AGAIN_SECONDS, look_again)

    def _tell_of_delay(self) -> None:
        worker = self._connection.worker
        if self._task not in worker._overdue_calls:
            why = f"{self._lateness()}, and its code is still running"
            log.warning("%s. Give its client a timeout", why)
            give_up = None if self._is_awaited else lambda: self._end(("unclear", why))
            worker._overdue_calls[self._task] = self._connection, give_up
            self._connection.send(self._id, ("overdue", why, self._is_awaited))
            worker._note_overdue(self._connection, self._id)

    def _end(self, reply: Json) -> None:
        worker = self._connection.worker
        if self._task in worker._calls:
            self._timer.cancel()
            del self._connection.interrupts[self._id]
            worker._calls.discard(self._task)
            worker._overdue_calls.pop(self._task, None)
            self._connection.finish(self._id, reply)


async def make_call(code: Code, arguments: tuple[object, ...]) -> object:
    """A function that is not async may block, so it runs on a thread."""
    if inspect.iscoroutinefunction(code.function):
        return await code.function(*arguments)
    answer = await on_own_thread(code.function, arguments)
    return await answer if inspect.isawaitable(answer) else answer


async def _reply(definition: Definition, code: Code, arguments: tuple[object, ...]) -> Json:
    name, codec = definition.declared.name, definition.answer
    assert isinstance(codec, Codec)
    try:
        answer = await make_call(code, arguments)
    except (asyncio.CancelledError, *INTERRUPTIONS):
        raise
    except BaseException as error:
        # One task's refusal in a group does not say what the others did.
        return ("failed", (), to_wire(error)) if isinstance(error, Failure) else ("unclear", report(name, error))
    try:
        return "answer", codec.write(answer, 0)
    except BadValue as error:
        return "failed", (), to_wire(defect(f"cannot write the answer of `{name}`: {error}"))
