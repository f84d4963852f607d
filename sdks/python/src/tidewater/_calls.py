"""Makes one attempt of an effect's `call` or `resolve`."""

from __future__ import annotations

import asyncio
import concurrent.futures
import contextvars
import inspect
import threading
from typing import TYPE_CHECKING

from ._eager import create_lazy_task
from ._failure import INTERRUPTIONS, Failure, defect, report, shorten, to_wire
from ._json import BadValue, Codec, Json, LossyValue
from ._round_trip import read_stable
from ._service import Call, Code, Definition

if TYPE_CHECKING:
    from ._connection import Connection

_MOST_QUEUED = 16
# For a worker that has no call past its queue. A crash of one node closes the queues of all its workers.
_MOST_QUEUED_AT_A_STANDSTILL = 4


def attempt(connection: Connection, id: int, message: Json) -> None:
    verb, name, key, input, time_limit_ms, detail = message
    definition = connection.worker._definitions.get(name)
    kind = "idempotent" if verb == "call" and detail is not None else "at-most-once"
    if not definition or definition.settings.get("kind") != kind:
        return connection.finish(id, ("unfit", f"this worker has no {kind} effect `{name}`"))
    try:
        input = read_stable(definition.declared._input, input, fills_times=verb == "call")
    except BadValue as error:
        reply = "unfit" if verb == "resolve" or isinstance(error, LossyValue) else "not-called"
        return connection.finish(id, (reply, shorten(f"cannot read the input of `{name}`: {error}")))
    queue = connection.worker._queued_calls[name]
    most_queued = min(max(len(connection.worker._calls), _MOST_QUEUED_AT_A_STANDSTILL), _MOST_QUEUED)
    if verb == "call" and kind == "at-most-once" and len(queue) >= most_queued:
        return connection.finish(id, ("busy",))
    call = Call(key, detail, _queue=queue) if verb == "call" else Call(key, after_restore=detail, _queue=queue)
    code = definition.call if verb == "call" else definition.resolve
    assert code is not None

    def end(reply: Json) -> None:
        if not timer.cancelled():
            timer.cancel()
            connection.worker._calls.discard(task)
            connection.finish(id, reply)

    def give_up() -> None:
        # The reply does not wait for the task, which may ignore its cancellation.
        end(("unclear", f"`{name}` passed its time limit of {time_limit_ms} ms"))
        task.cancel()

    async def run() -> None:
        try:
            end(await _reply(definition, code, (input, call)[: code.arity]))
        except asyncio.CancelledError:
            end(("unclear", f"`{name}` was cancelled"))

    timer = connection.loop.call_later(time_limit_ms / 1000, give_up)
    task = create_lazy_task(connection.loop, run, connection.worker._new_context())
    connection.worker._calls.add(task)
    return None


async def make_call(code: Code, arguments: tuple[object, ...]) -> object:
    """A function that is not async may block, so it runs on a thread."""
    if inspect.iscoroutinefunction(code.function):
        return await code.function(*arguments)
    answer = await _on_own_thread(code, arguments)
    return await answer if inspect.isawaitable(answer) else answer


def _on_own_thread(code: Code, arguments: tuple[object, ...]) -> asyncio.Future[object]:
    """In a pool, a few calls that hang would hold up all others, and the process's exit. The window bounds them."""
    outcome: concurrent.futures.Future[object] = concurrent.futures.Future()

    def run() -> None:
        if outcome.set_running_or_notify_cancel():
            try:
                outcome.set_result(code.function(*arguments))
            except StopIteration as error:
                # asyncio lets no future hold this exception.
                outcome.set_exception(RuntimeError(f"the code raised {error!r}"))
            except BaseException as error:
                outcome.set_exception(error)

    threading.Thread(target=contextvars.copy_context().run, args=[run], name="tidewater-call", daemon=True).start()
    return asyncio.wrap_future(outcome)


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
