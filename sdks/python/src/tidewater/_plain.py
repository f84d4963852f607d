"""An ordinary function as a step: any arguments, no key, at least once, with a backoff.

It adds no rule. To a node it is an idempotent effect on the run's own id, in a chain with a `Retry`. An exception is
a retryable failure, so the pauses are the journal's timers, which outlast crashes and end at a cancellation.
"""

from __future__ import annotations

import asyncio
import contextvars
import functools
import inspect
import sys
from collections.abc import Awaitable, Callable, Coroutine
from types import FrameType, GenericAlias
from typing import TYPE_CHECKING, Any, Generic, ParamSpec, Protocol, TypeVar, cast, overload

from ._arguments import Arguments
from ._failure import Failure, failure_in, report
from ._failure_classes import names_of
from ._flow import Chain, Flow, Retry, _written
from ._json import Codec, Json
from ._parameters import names_sdk_class
from ._run import Run
from ._service import Call, Code, Definition, Limit, Span, Step, _limit
from ._streams import Stream
from ._threads import on_own_thread
from ._unawaited import note_made

if TYPE_CHECKING:
    from ._service import Service

P = ParamSpec("P")
T = TypeVar("T")
Out = TypeVar("Out")

ENDLESS = Retry(attempts=None, first_pause=1, longest_pause=60)

BY_ARGUMENTS = "tidewater.arguments:"
"""Has the node take the arguments for what an undo acts on."""
CALL: contextvars.ContextVar[Call] = contextvars.ContextVar("the plain step's call")
_INSTEAD = {
    "Call": "Use `current_call()` in its body",
    "Flow": "Code that uses a flow is a workflow, or a function that one calls",
    "State": "Code that uses the state is a `handler`",
}


class PlainCall(Protocol):
    """One attempt of a plain step."""

    @property
    def idempotency_key(self) -> str:
        """The same in every attempt of this step, and in no other step."""

    def emit(self, stream: Stream[T], value: T, /) -> None:
        """Writes an item to a stream of the run that this step is for, without waiting."""

    @property
    def is_cancelled(self) -> bool:
        """Whether the attempt should stop. Async code also gets `CancelledError`, so this is for code on a thread."""

    def heartbeat(self) -> None:
        """Says that the attempt is getting on. If it does so within its time limit, it gets as long again."""


def current_call() -> PlainCall:
    """The attempt that this plain step's function is making. Raises `LookupError` anywhere else."""
    if call := CALL.get(None):
        return cast(PlainCall, call)
    raise LookupError("no plain step is being run here for a workflow")


class _Declared(Step[Any, Any]):
    def __init__(self, service: str, name: str, arguments: Arguments, *, is_elsewhere: bool) -> None:
        def types() -> tuple[Any, Any]:
            parameters, result = arguments.hints
            return GenericAlias(tuple, tuple(parameters)), result

        super().__init__(service, name, types, is_elsewhere=is_elsewhere)
        self.arguments = arguments

    @functools.cached_property
    def _input(self) -> Codec:
        return self.arguments.codec(writes_unset=self._is_elsewhere)


class PlainStep(Generic[P, Out]):
    """A function that runs at least once for each call of it in a workflow. Anywhere else it is the function itself."""

    def __init__(
        self,
        service: str,
        function: Callable[P, Any],
        name: str | None,
        retry: Retry,
        undo: PlainStep[P, Any] | None,
        deadline: Span | None,
        *,
        is_elsewhere: bool,
    ) -> None:
        name = _checked_name(function, name)
        if not isinstance(retry, Retry):
            raise TypeError(f"the `retry` of `{name}` must be a `Retry`, such as `Retry(attempts=3)`")
        self._step = _Declared(service, name, Arguments(function), is_elsewhere=is_elsewhere)
        self._function, self._retry, self._undo = function, retry._to_wire(), self._name_of_undo(undo)
        self.name, self._deadline_ms = self._step.name, _limit(deadline)
        functools.update_wrapper(self, function, updated=())

    def __repr__(self) -> str:
        return f"<PlainStep {self.name}>"

    def __call__(self, /, *positional: P.args, **named: P.kwargs) -> Coroutine[Any, Any, Out]:
        """In a workflow, runs the step until it succeeds, raises a `Failure`, or has used up its attempts."""
        run = asyncio._get_running_loop()
        if isinstance(run, Run):
            return self._in_time(self._chain(Flow(run.shared), sys._getframe(1), positional, named).run())
        if self._step._is_elsewhere:
            raise TypeError(f"another program has the code of `{self.name}`, so only a workflow can call it")
        return self._function(*positional, **named)  # type: ignore[no-any-return]

    def _chain(self, flow: Flow, caller: FrameType, positional: Any, named: Any) -> Chain[Any, Out]:
        step, run = self._step, flow._run
        input = _written(step._input, step.arguments.pack(positional, named), step.name)
        note_made(run, caller)
        key = BY_ARGUMENTS + flow.id if self._undo else flow.id
        steps, built_at = ((step.name, key, self._undo),), flow._shared.compensations
        return Chain(flow, input, self._retry, built_at, steps, step, None, run.unsent.add(step.name))

    def _in_time(self, tries: Coroutine[Any, Any, Out]) -> Coroutine[Any, Any, Out]:
        return asyncio.wait_for(tries, self._deadline_ms / 1000) if self._deadline_ms else tries

    def _name_of_undo(self, undo: PlainStep[P, Any] | None) -> str | None:
        if undo is None:
            return None
        name = self._step.name
        if not isinstance(undo, PlainStep) or undo._step.service != self._step.service:
            raise TypeError(f"the undo of `{name}` must be a plain step of the same service")
        own, other = ([(it.kind, it.default) for it in step._step.arguments.parameters] for step in (self, undo))
        if own != other:
            wanted = self._step.arguments.signature.replace(return_annotation=inspect.Signature.empty)
            raise TypeError(f"`{undo.name}` is given the arguments of `{name}`, so its parameters must be `{wanted}`")
        return undo.name

    def _code(self, function: Callable[..., Any]) -> Code:
        """Makes one attempt with this function, which is the step's own or a mock."""
        name, unpack, is_async = self.name, self._step.arguments.unpack, inspect.iscoroutinefunction(function)

        async def attempt(values: tuple[object, ...], call: Call) -> object:
            CALL.set(call)
            positional, named = unpack(values)
            try:
                if is_async:
                    return await function(*positional, **named)
                answer = await on_own_thread(functools.partial(function, **named), positional)
                return await answer if inspect.isawaitable(answer) else answer
            except Failure:
                raise
            except Exception as error:
                raise as_failure(name, error) from error

        return Code(attempt, 2)


def as_failure(name: str, error: Exception) -> Failure:
    if failure := failure_in(error):
        return failure
    failure = Failure(report(name, error), retryable=True)
    vars(failure)["_class_names"] = names_of(type(error))
    return failure


def _checked_name(function: Callable[..., Any], name: str | None) -> str:
    """Also refuses a function that cannot be a step."""
    if not callable(function) or isinstance(function, type | PlainStep):
        raise TypeError(f"{function!r} is no plain function. Write `@service.step`, or `@service.step(name=...)`")
    name = name or getattr(function, "__name__", "<lambda>")
    if name == "<lambda>":
        raise TypeError(f"{function!r} has no name, so give its step one: `service.step(name=...)(function)`")
    if inspect.isgeneratorfunction(function) or inspect.isasyncgenfunction(function):
        raise TypeError(f"`{name}` yields, and a step has one result. Return a list")
    parameters = list(inspect.signature(function).parameters.values())
    if parameters and parameters[0].name in ("self", "cls") and "." in getattr(function, "__qualname__", ""):
        raise TypeError(f"`{name}` is a method, and its object cannot be sent. Write `service.step(instance.{name})`")
    for parameter in parameters:
        for kind, instead in _INSTEAD.items():
            if names_sdk_class(parameter.annotation, kind):
                raise TypeError(f"`{name}` is given only its caller's arguments, and no `{kind}`. {instead}")
    return name


class StepDecorator(Protocol):
    @overload
    def __call__(self, function: Callable[P, Awaitable[Out]], /) -> PlainStep[P, Out]: ...
    @overload
    def __call__(self, function: Callable[P, Out], /) -> PlainStep[P, Out]: ...


def define(
    service: Service,
    step: PlainStep[Any, Any],
    time_limit: Span | None,
    limit: Limit | None,
    *,
    may_repeat_after_restore: bool = True,
) -> None:
    attempts = step._retry["attempts"]
    settings: dict[str, Json] = {
        "kind": "idempotent",
        # Without a time limit only a crash leaves an attempt unanswered, and that is not the function's failure.
        "attempts": attempts if time_limit is not None and attempts != ENDLESS._to_wire()["attempts"] else None,
        "deadline_ms": None,
        "may_repeat_after_restore": may_repeat_after_restore,
        "interruptible": True,
        "records": False,
        "small_results": False,
        "time_limit_ms": _limit(time_limit),
    }
    service._define(Definition(step._step, "effects", settings, None, step._code(step._function), plain=step), limit)
