"""What a workflow does its steps and its waiting through."""

from __future__ import annotations

import functools
import hashlib
import sys
import uuid
from collections.abc import Awaitable, Callable, Coroutine, Generator, Iterable
from contextlib import AbstractAsyncContextManager
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from typing import TYPE_CHECKING, Any, Generic, NoReturn, ParamSpec, TypeVar, overload

from ._ambient import replace_clocks_and_draws
from ._failure import INTERRUPTIONS, Failure, defect, failure_in, from_wire, report, to_wire
from ._groups import watch_groups
from ._json import BadValue, Codec, Json, LossyValue, text
from ._map import FailedItem, failed_items, map_details
from ._permits import HELD, PATCH, HeldPermit
from ._questions import Asked, Question, checked_question, take_question
from ._run import ACCOUNTED_FOR, JOINING, SHIELDED, Run
from ._service import Definition, Limiter, Signal, Span, Step, View, Workflow, checked_count, checked_name, milliseconds
from ._streams import Stream, emit_message
from ._unawaited import Origin, note_made, note_unawaited, watch_coroutines
from ._values import codec_of
from ._wait_for import replace_wait_for

if TYPE_CHECKING:
    from ._plain import PlainStep

P = ParamSpec("P")
T = TypeVar("T")
First = TypeVar("First")
Last = TypeVar("Last")
Next = TypeVar("Next")

_EPOCH = datetime.fromtimestamp(0, UTC)
_ENDLESS = 2**32 - 1

# Other hints are not cached, since unions of one set of types are equal in any order, and are read in their own.
_codec_of_class = functools.cache(functools.partial(codec_of, writes_unset=True))


@dataclass(frozen=True, slots=True)
class Retry:
    """How often a chain goes on from a step whose failure is retryable. Each pause doubles, less up to half."""

    attempts: int | None = 10
    """With `None` there is no end, and the tries never fill the journal."""
    first_pause: Span = 0.1
    longest_pause: Span = 60

    def _to_wire(self) -> Json:
        return {
            "attempts": _ENDLESS if self.attempts is None else checked_count("attempts", self.attempts),
            "first_pause_ms": milliseconds(self.first_pause),
            "longest_pause_ms": milliseconds(self.longest_pause),
        }


@dataclass(slots=True)
class _Shared:
    """What a flow shares with its shielded twin."""

    run: Run
    id: str
    input: Codec
    has_named_undo: bool = False
    compensations: int = 0
    """How often named undos were run. Work from before one of those must not be sent after it."""


def _written(codec: Codec, value: object, name: str) -> Json:
    try:
        return codec.write(value, 0)
    except BadValue as error:
        raise defect(f"cannot write the input of `{name}`: {error}") from error


@dataclass(slots=True, eq=False, repr=False)
class Chain(Generic[First, Last]):
    """Steps that each hand their result straight to the next. Await it to run them. A failure stops the rest."""

    _flow: Flow
    _input: Json
    _retry: Json
    _built_at: int
    _steps: tuple[Json, ...] = ()
    _last: Step[Any, Any] | None = None
    _origin: Origin | None = None
    """Where its last step was added, until it is run or made longer."""
    _ticket: int = 0
    _typed: Step[Any, Any] | None = None
    """The step by whose type the input is written, until some step or undo has needed its unset nulls."""

    def __del__(self) -> None:
        if self._origin and (frame := sys._getframe().f_back):
            note_unawaited([self._origin], frame)

    def step(self, step: Step[Last, Next], *, key: str, undo: Step[First, Any] | None = None) -> Chain[First, Next]:
        """Adds a step. If that succeeds, `undo` is owed: it runs on the same key, with the chain's first input."""
        if not isinstance(step, Step):
            if hasattr(step, "_chain"):
                raise TypeError(f"`{step.name}` is a plain step, and takes no key. Call it as a function")
            raise TypeError(f"{step!r} is no handler or effect. Declare it in a service, or for a workflow use `child`")
        if type(key) is not str:
            raise TypeError(f"the key of `{step.name}` must be a str, and is {key!r}")
        if undo and undo.service != step.service:
            raise ValueError(f"`{undo.name}` must be in the service of `{step.name}`, which it undoes")
        input, typed = self._input, self._typed
        if self._last is None:
            # A step with no type for its input leaves the chain's to its undo, or else to the value.
            typed = step if step._input.schema or not undo else undo
            input = _written(typed._input if typed._input.schema else _own_codec(input), input, step.name)
        # Only the first step and the undos read the chain's input.
        other = step if typed is undo and self._last is None else undo
        if typed and other and typed._input.schema and other._reads_as_other_type(typed):
            value = typed._input.read(input) if self._last else self._input
            if other._misses_nulls(input, whole := _written(typed._input_for_other_types, value, typed.name)):
                input, typed = whole, None
        steps = (*self._steps, (step.name, text(key), undo and undo.name))
        caller, self._origin = sys._getframe(1), None
        note_made(self._flow._run, caller)
        origin = caller.f_code.co_filename, caller.f_lineno
        unsent = self._flow._run.unsent
        unsent.remove(self._ticket)
        return Chain(self._flow, input, self._retry, self._built_at, steps, step, origin, unsent.add(step.name), typed)

    async def run(self) -> Last:
        """The same as awaiting the chain, as a coroutine that `create_task` takes."""
        if self._last is None:
            return self._input  # type: ignore[no-any-return]
        flow, self._origin = self._flow, None
        details = self._input, self._steps, self._retry
        try:
            return await flow._send(self._built_at, self._ticket, "chain", *details, codec=self._last._output)  # type: ignore[no-any-return]
        except BadValue as error:
            await flow._pause(f"`{self._last.name}` has succeeded, but its result cannot be read: {error}")

    def __await__(self) -> Generator[Any, None, Last]:
        return self.run().__await__()


class _Permit:
    def __init__(self, run: Run, *details: Json) -> None:
        self._run, self._details = run, details
        self._held: list[HeldPermit] = []

    async def __aenter__(self) -> None:
        permit = HeldPermit(functools.partial(self._run.release, await self._run.acquire(*self._details)))
        self._held.append(permit)
        HELD.set((*(it for it in HELD.get() if not it.has_block_ended), permit))

    async def __aexit__(self, *_: object) -> None:
        self._held.pop().end_block(lambda: not self._run.is_over and self._run.patch(PATCH, is_required=False))


def _own_codec(value: object) -> Codec:
    """A dataclass or a model says its own type."""
    is_typed = hasattr(value, "__dataclass_fields__") or hasattr(value, "model_validate_json")
    return _codec_of_class(value.__class__ if is_typed else object)  # type: ignore[arg-type]


class Flow:
    """A workflow's handle on the runtime.

    A workflow is replayed from its journal. So it must await only what comes from here, with asyncio's combinators and
    `asyncio.sleep`, and decide only by its input and those results. In its code, `time`, `datetime`, `random` and
    `uuid` give the time of `now` and draws that a replay repeats.
    """

    __slots__ = ("_flags", "_run", "_shared")

    def __init__(self, shared: _Shared, flags: int = 0) -> None:
        self._shared, self._run, self._flags = shared, shared.run, flags

    @property
    def id(self) -> str:
        """The id that the workflow was started under."""
        return self._shared.id

    @overload
    def call(
        self, step: Step[None, T], *, key: str, undo: Step[None, Any] | None = ..., retry: Retry | None = ...
    ) -> Coroutine[Any, Any, T]: ...
    @overload
    def call(
        self,
        step: Step[First, T],
        input: First,
        *,
        key: str,
        undo: Step[First, Any] | None = ...,
        retry: Retry | None = ...,
    ) -> Coroutine[Any, Any, T]: ...
    def call(
        self,
        step: Step[Any, T],
        input: object = None,
        *,
        key: str,
        undo: Step[Any, Any] | None = None,
        retry: Retry | None = None,
    ) -> Coroutine[Any, Any, T]:
        """Runs one step on the state of `key`. If the wait is cancelled, the step finishes and its `undo` runs."""
        note_made(self._run, sys._getframe(1))
        return self.chain(input, retry=retry).step(step, key=key, undo=undo).run()

    def step(self, step: PlainStep[P, T], /, *positional: P.args, **named: P.kwargs) -> Coroutine[Any, Any, T]:
        """The same as calling a plain step, but through this handle, which may be `shielded` or `accounted_for`."""
        return step._in_time(step._chain(self, sys._getframe(1), positional, named).run())

    def chain(self, input: T, *, retry: Retry | None = None) -> Chain[T, T]:
        """Begins a chain of steps. It takes half the hops of calling each in turn, and one activation in all."""
        return Chain(self, input, retry and retry._to_wire(), self._shared.compensations)

    def undo_with(self, step: Step[T, Any], input: T, *, key: str) -> None:
        """Adds any step to the undos. Name it before the step that it undoes, which may then not have happened."""
        try:
            self._run.command("undo", step.name, text(key), step._input.write(input, 0))
        except BadValue as error:
            # Failing the run would leave a step with no undo.
            self._run.pause(f"cannot write the input of the undo `{step.name}`: {error}")
            raise
        self._shared.has_named_undo = True

    async def compensate(self) -> None:
        """Runs the undos that are owed, as a workflow that fails does by itself. Fails if any undo so far has."""
        if self._shared.has_named_undo:
            self._shared.has_named_undo = False
            self._shared.compensations += 1
        await self._run.result_of("compensate")

    async def sleep(self, span: Span) -> None:
        """Waits, through any number of restarts. So does `asyncio.sleep`, which cannot be shielded."""
        await self._run.result_of("sleep", self._flags, self._run.after(milliseconds(span)))

    async def sleep_until(self, time: datetime) -> None:
        """Waits until the wall clock shows this time, which must have a time zone."""
        await self.sleep(time - self.now())

    async def signal(self, signal: Signal[T]) -> T:
        """Takes the oldest unread signal of this kind, waiting for one if need be. A cancelled wait takes none."""
        try:
            return await self._run.result_of("signal", self._flags, signal.name, codec=signal._codec)  # type: ignore[no-any-return]
        except BadValue as error:
            await self._pause(f"the signal `{signal.name}` cannot be read: {error}")

    async def question(self, question: Question[T, Next]) -> Asked[T, Next]:
        """Takes the oldest question of this kind, waiting for one if need be. A cancelled wait takes none.

        A question whose value is not of the declared type is refused, and the wait goes on.
        """
        return await take_question(self._run, self._flags, checked_question(question))

    def send_signal(
        self, workflow: Workflow[Any, Any], signal: Signal[T], value: T, *, id: str
    ) -> Coroutine[Any, Any, None]:
        """Sends a signal to another workflow, once. It fails if that has ended, and retryably if it has not started."""
        note_made(self._run, sys._getframe(1))
        written = _written(signal._codec, value, signal.name)
        details = workflow.name, text(id), signal.name, written
        return self._send(self._shared.compensations, self._run.unsent.add(signal.name), "send-signal", *details)

    def publish(self, view: View[T], value: T) -> None:
        """Shows this value to the clients that read the view, once all that led to it is durable."""
        self._run.command("publish", view.name, view._codec.write(value, 0))

    def emit(self, stream: Stream[T], value: T) -> None:
        """Writes an item to this run's stream, without waiting. Readers get it once all that led to it is durable."""
        self._run.command(*emit_message(stream, value))

    def acquire(self, limiter: Limiter, *, key: str) -> AbstractAsyncContextManager[None, None]:
        """For `async with`: waits in turn for a place under the limit for `key`, and gives it back after the block."""
        return _Permit(self._run, self._flags, limiter.name, text(key))

    @overload
    def child(
        self, workflow: Workflow[None, T], *, id: str | None = ..., join: bool = ...
    ) -> Coroutine[Any, Any, T]: ...
    @overload
    def child(
        self, workflow: Workflow[First, T], input: First, *, id: str | None = ..., join: bool = ...
    ) -> Coroutine[Any, Any, T]: ...
    def child(
        self, workflow: Workflow[Any, T], input: object = None, *, id: str | None = None, join: bool = False
    ) -> Coroutine[Any, Any, T]:
        """Starts a workflow, and waits for its end. Cancelling the wait cancels the child.

        Its id is derived from this run's. Give an `id` only if others must find the child by it. That fails if anyone
        but this run has taken the id, unless you ask to `join` that workflow, whose input must then be the same.
        """
        note_made(self._run, sys._getframe(1))
        written = _written(workflow._input, input, workflow.name)
        details = workflow, id if id is None else text(id), written
        return self._joining(join)._await_child(
            self._shared.compensations, self._run.unsent.add(workflow.name), *details
        )

    async def _await_child(self, built_at: int, ticket: int, workflow: Workflow[Any, T], id: Json, input: Json) -> T:
        try:
            return await self._send(built_at, ticket, "child", workflow.name, id, input, codec=workflow._output)  # type: ignore[no-any-return]
        except BadValue as error:
            await self._pause(f"`{workflow.name}` has succeeded, but its result cannot be read: {error}")

    @overload
    def spawn(
        self, workflow: Workflow[None, Any], *, id: str | None = ..., join: bool = ...
    ) -> Coroutine[Any, Any, None]: ...
    @overload
    def spawn(
        self, workflow: Workflow[T, Any], input: T, *, id: str | None = ..., join: bool = ...
    ) -> Coroutine[Any, Any, None]: ...
    def spawn(
        self, workflow: Workflow[Any, Any], input: object = None, *, id: str | None = None, join: bool = False
    ) -> Coroutine[Any, Any, None]:
        """Like `child`, but waits only until the workflow has started, and never cancels it."""
        note_made(self._run, sys._getframe(1))
        written = _written(workflow._input, input, workflow.name)
        details = "spawn", workflow.name, id if id is None else text(id), written
        return self._joining(join)._send(self._shared.compensations, self._run.unsent.add(workflow.name), *details)

    @overload
    def map(
        self,
        step: Step[T, Any],
        items: Iterable[T],
        *,
        key: Callable[[T], str],
        concurrency: int,
        retry: Retry | None = ...,
    ) -> Coroutine[Any, Any, list[FailedItem[T]]]: ...
    @overload
    def map(
        self,
        step: Workflow[T, Any] | Callable[[T], Awaitable[Any]],
        items: Iterable[T],
        *,
        concurrency: int,
        retry: Retry | None = ...,
    ) -> Coroutine[Any, Any, list[FailedItem[T]]]: ...
    def map(
        self,
        step: object,
        items: Iterable[T],
        *,
        key: Callable[[T], str] | None = None,
        concurrency: int,
        retry: Retry | None = None,
    ) -> Coroutine[Any, Any, list[FailedItem[T]]]:
        """Runs a step or a child workflow for each item, at a low priority, and gives the items that have failed.

        At most `concurrency` run at once, up to 1,000. A handler or an effect needs a `key` for each item. A failure
        stops no other item, and outputs are dropped. Cancelling the wait stops the items that have not begun.
        """
        note_made(self._run, sys._getframe(1))
        listed = list(items)
        details = map_details(step, listed, key, concurrency, retry and retry._to_wire())
        return self._await_map(self._shared.compensations, self._run.unsent.add(details[0]), details, listed)

    async def _await_map(self, built_at: int, ticket: int, details: Json, items: list[T]) -> list[FailedItem[T]]:
        return failed_items(await self._send(built_at, ticket, "map", *details), items)

    def _joining(self, join: bool) -> Flow:
        return Flow(self._shared, self._flags | JOINING) if join else self

    async def continue_as(self, input: object = None) -> NoReturn:
        """Ends this code, and starts the workflow afresh under the same id, with the signals that are unread."""
        if self.is_cancelled and not self._flags & SHIELDED:
            raise from_wire({"kind": "cancelled", "reason": "cancelled"})
        self._run.end("continue-as", self._flags, _written(self._shared.input, input, self._run.name))
        await self._run.never()

    def now(self) -> datetime:
        """The time at which the code was last woken, in UTC. A replay sees the same."""
        return _EPOCH + timedelta(milliseconds=self._run.time_ms)

    def random(self) -> float:
        """A number from 0 up to 1, which is the same in a replay. It is not fit for secrets.

        To add or remove a draw needs a patch, as it does for a step.
        """
        return (int.from_bytes(self._draw()[:8]) >> 11) / (1 << 53)

    def uuid(self) -> uuid.UUID:
        """A random UUID, which is the same in a replay."""
        return uuid.UUID(bytes=self._draw()[:16], version=4)

    @property
    def is_cancelled(self) -> bool:
        """Whether the run has been cancelled, so that waits and new steps raise `Cancelled`."""
        return self._run.is_cancelled

    def shielded(self) -> Flow:
        """A handle that takes no notice of the run's cancellation, for clean-up."""
        return Flow(self._shared, self._flags | SHIELDED)

    def accounted_for(self) -> Flow:
        """A handle for steps whose doubt the code deals with itself. Any other doubt puts a failed run in doubt."""
        return Flow(self._shared, self._flags | ACCOUNTED_FOR)

    def label(self, name: str, value: str) -> None:
        """Gives the run a label by which it can be found, or changes one. `status` is shown as the run's state.

        A replay does not compare labels. A value is cut short at 200 bytes. A name has 1 to 40 characters of
        `A-Za-z0-9._-`, and a run has at most eight: code that breaks either rule pauses its run.
        """
        self._run.command("label", text(name), text(value))

    def patched(self, name: str) -> bool:
        """Whether to take the new side of a change. It is false only for a run that got this far without it."""
        return self._run.patch(checked_name(name), may_be_new=True, is_required=True)

    def was_patched(self, name: str) -> bool:
        """Stands where `patched` stood, to take a change back. It is true only for a run that took the new side."""
        return self._run.patch(checked_name(name), may_be_new=False, is_required=False)

    def retire_patch(self, name: str) -> None:
        """Stands where `patched` stood once the old side is gone, until the runs that met `patched` have ended."""
        self._run.patch(checked_name(name), may_be_new=True, is_required=False)

    def _draw(self) -> bytes:
        self._run.draws += 1
        return hashlib.sha256(f"{self._run.seed}:{self._run.draws - 1}".encode()).digest()

    async def _send(self, built_at: int, ticket: int, kind: str, *details: Json, codec: Codec | None = None) -> Any:
        self._run.unsent.remove(ticket)
        if built_at != self._shared.compensations:
            raise Failure("not sent, since an undo that may be for it has already run")
        return await self._run.result_of(kind, self._flags, *details, codec=codec)

    async def _pause(self, why: str) -> NoReturn:
        # A failure would tell the code that nothing was done.
        self._run.pause(why)
        await self._run.never()


def begin(definition: Definition, id: str, seed: str, input: Json, patches: list[str], time_ms: int) -> Run:
    """Makes a run whose code starts at its first activation."""
    replace_wait_for()
    watch_groups()
    watch_coroutines()
    replace_clocks_and_draws()
    run = Run(definition.declared.name, seed, patches, time_ms)  # type: ignore[abstract]
    run.package = getattr(definition.code and definition.code.function, "__module__", "").partition(".")[0]
    run.shared = _Shared(run, id, definition.declared._input)
    run.create_task(_main(definition, Flow(run.shared), input))
    return run


async def _main(definition: Definition, flow: Flow, input: Json) -> None:
    run, workflow, code = flow._run, definition.declared, definition.code
    assert code is not None
    try:
        arguments = (flow, run.read(0, workflow._input, input))[: code.arity]
    except BadValue as error:
        why = f"cannot read the input of `{run.name}`: {error}"
        return run.pause(why) if isinstance(error, LossyValue) else run.end("fail", to_wire(defect(why)))
    try:
        output = await code.function(*arguments)
    except INTERRUPTIONS:
        raise
    except BaseException as error:
        # An `asyncio.timeout` that the code lets through is an outcome, and no other build would do better.
        if failure := failure_in(error, counts_timeouts=True):
            run.end("fail", to_wire(failure))
        elif not run.is_over:
            run.pause(report(run.name, error))
        return None
    try:
        return run.end("return", workflow._output.write(output, 0))
    except BadValue as error:
        # The work is done, so a failure would invite a client to have it done again.
        return run.pause(f"cannot write the output of `{run.name}`: {error}")
