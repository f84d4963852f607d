"""Declares a service's state and code, and describes them in a manifest."""

from __future__ import annotations

import contextlib
import functools
import math
import re
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass, field
from datetime import timedelta
from typing import TYPE_CHECKING, Any, Generic, ParamSpec, Protocol, TypeAlias, TypeVar, overload

from ._json import BadValue, Codec, Json, agree_in, taking_whole_floats, whole_key
from ._null_defaults import check_null_defaults
from ._parameters import arity_of, behind_wrappers, check_first, hints_of, takes_call
from ._signal_check import SIGNAL_CHECK, checker, needs_check
from ._state import Counter, Pool, Row, State, Table
from ._untyped_rows import ADVICE, declares_no_fields
from ._values import checked_hint, codec_of, later_codec_of

if TYPE_CHECKING:
    from ._flow import Flow, Retry
    from ._plain import PlainStep, StepDecorator
    from ._questions import Question
    from ._streams import Stream

P = ParamSpec("P")
T = TypeVar("T")
In = TypeVar("In")
Out = TypeVar("Out")
Answer = TypeVar("Answer")
In_contra = TypeVar("In_contra", contravariant=True)
Out_co = TypeVar("Out_co", covariant=True)

Span: TypeAlias = float | timedelta
"""Seconds, or a `timedelta`."""

LATEST_MS = 2**53 - 1
_NAME = re.compile(r"(?!\.)[A-Za-z0-9._-]{1,64}")


def checked_name(name: str) -> str:
    if not _NAME.fullmatch(name):
        raise ValueError(f"{name!r} is no name: use 1 to 64 of A-Z, a-z, 0-9, '.', '_' and '-', and no dot first")
    return name


def milliseconds(span: Span) -> int:
    """Rounds up, so that no timer is early, but not for the error in a float's last digits."""
    seconds = span.total_seconds() if isinstance(span, timedelta) else span
    return math.ceil(round(min(max(seconds * 1000, 0), LATEST_MS), 3))


def _lifetime(span: Span | None) -> int | None:
    if span is not None and not 1000 <= milliseconds(span) <= 36_500 * 86_400_000:
        raise ValueError(f"a lifetime is from a second to 100 years, and this is {span}")
    return None if span is None else math.ceil(milliseconds(span) / 1000)


def _limit(span: Span | None) -> int | None:
    if span is not None and milliseconds(span) == 0:
        raise ValueError(f"a time limit must be above zero, and is {span}")
    return None if span is None else milliseconds(span)


def checked_count(what: str, count: int) -> int:
    if type(count) is not int or not 1 <= count < 2**32:
        raise ValueError(f"`{what}` must be an integer from 1 to {2**32 - 1}, and is {count!r}")
    return count


class _Typed:
    """Types are looked up at their first use, so that a hint may name a class that is defined further down."""

    def __init__(
        self, service: str, name: str, types: Callable[[], tuple[Any, Any]], *, is_elsewhere: bool = False
    ) -> None:
        self.service, self._is_elsewhere = service, is_elsewhere
        self.name = f"{service}/{checked_name(name)}"
        self._types, self._takes_input = types, True

    def __repr__(self) -> str:
        return f"<{type(self).__name__} {self.name}>"

    @functools.cached_property
    def _input(self) -> Codec:
        return taking_whole_floats(codec_of(self._input_type, writes_unset=self._is_elsewhere))

    @functools.cached_property
    def _input_type(self) -> object:
        return self._types()[0]

    @functools.cached_property
    def _input_for_other_types(self) -> Codec:
        return codec_of(self._input_type, writes_unset=True)

    def _reads_as_other_type(self, writer: _Typed) -> bool:
        is_abroad = self._is_elsewhere and not writer._is_elsewhere
        return self._takes_input and (is_abroad or self._input_type != writer._input_type)

    def _misses_nulls(self, shorter: Json, whole: Json) -> bool:
        """Whether this would read `shorter` otherwise than `whole`, which also has the nulls of unset fields."""
        if shorter == whole:
            return False
        with contextlib.suppress(BadValue):
            one, other = (self._unchecked_input.write(self._input.read(it), 0) for it in (shorter, whole))
            return self._is_elsewhere or not agree_in(whole, one, other)
        return True

    @functools.cached_property
    def _unchecked_input(self) -> Codec:
        return codec_of(self._input_type, keeps_fields=False)

    @functools.cached_property
    def _output(self) -> Codec:
        return codec_of(self._types()[1], writes_unset=True)

    @functools.cached_property
    def _output_for_clients(self) -> Codec:
        return codec_of(self._types()[1], keeps_fields=False)


class Step(_Typed, Generic[In_contra, Out_co]):
    """A handler or an effect, which a workflow can call."""


class Workflow(_Typed, Generic[In_contra, Out_co]):
    """A workflow, which a client or another workflow can start."""


class Signal(Generic[T]):
    """A kind of message that a workflow can wait for."""

    @overload
    def __init__(self: Signal[None], name: str) -> None: ...
    @overload
    def __init__(self, name: str, type: type[T]) -> None: ...
    @overload
    def __init__(self: Signal[Any], name: str, type: object) -> None: ...
    def __init__(self, name: str, type: object = None) -> None:
        self.name = checked_name(name)
        self._type, self._is_read_here = checked_hint(type), False

    @functools.cached_property
    def _codec(self) -> Codec:
        return taking_whole_floats(codec_of(self._type, writes_unset=not self._is_read_here))

    def _note_read_here(self) -> None:
        self._is_read_here = True
        vars(self).pop("_codec", None)


class View(Generic[T]):
    """Names a value that a workflow publishes, and that clients can read while it runs."""

    @overload
    def __init__(self, name: str, type: type[T]) -> None: ...
    @overload
    def __init__(self: View[Any], name: str, type: object = Any) -> None: ...
    def __init__(self, name: str, type: object = Any) -> None:
        self.name = checked_name(name)
        self._type = checked_hint(type)

    @functools.cached_property
    def _codec(self) -> Codec:
        return codec_of(self._type, writes_unset=True)

    @functools.cached_property
    def _codec_for_clients(self) -> Codec:
        return codec_of(self._type, keeps_fields=False)


class Limit:
    """Across the cluster: at most `concurrency` at once, at most `rate` in any span as long as `per`, or both."""

    def __init__(self, *, concurrency: int | None = None, rate: int | None = None, per: Span = 1) -> None:
        if concurrency is None and rate is None:
            raise ValueError("a limit needs `concurrency`, `rate` or both")
        if rate is None and milliseconds(per) != milliseconds(1):
            raise ValueError("`per` is the span of a `rate`, and this limit has none")
        if milliseconds(per) == 0:
            raise ValueError(f"`per` must be above zero, and is {per}")
        self._wire = {
            "concurrency": None if concurrency is None else checked_count("concurrency", concurrency),
            "rate": None if rate is None else {"count": checked_count("rate", rate), "period_ms": milliseconds(per)},
        }


@dataclass(frozen=True, slots=True)
class Limiter:
    """A limit that holds for each key apart. `Service.limiter` declares one, and `Flow.acquire` takes its permits."""

    name: str


@dataclass(slots=True)
class Signs:
    """What passes between an attempt's code, which may be on any thread, and its worker."""

    has_beaten: bool = False
    is_cancelled: bool = False
    has_seen_cancellation: bool = False


@dataclass(frozen=True, slots=True)
class Call:
    """What an effect's function may be told, as its second parameter."""

    _key: str | None
    idempotency_key: str | None = None
    """For an idempotent effect: the same in every attempt of this step and of its retries, and in no other step."""
    after_restore: bool = False
    """For `resolve`: the cluster was restored from a backup, so a call that arrived may have had another input."""
    _queue: list[None] = field(default_factory=list, repr=False, compare=False)
    """It has an item for each of the effect's calls that is in `queued`."""
    _signs: Signs = field(default_factory=Signs, repr=False, compare=False)
    _sent: Json = field(default=None, repr=False, compare=False)
    """The input, as the node has it."""
    _key_scope: str = field(default="", repr=False, compare=False)

    @property
    def is_cancelled(self) -> bool:
        """Whether the attempt should stop. Async code also gets `CancelledError`, so this is for code on a thread."""
        self._signs.has_seen_cancellation = self._signs.is_cancelled
        return self._signs.has_seen_cancellation

    def heartbeat(self) -> None:
        """Says that the attempt is getting on. If it does so within its time limit, it gets as long again."""
        self._signs.has_beaten = True

    _emit: Callable[[Stream[Any], Any], None] | None = field(default=None, repr=False, compare=False)

    def emit(self, stream: Stream[T], value: T) -> None:
        """Writes an item to a stream of the run that this call is for, without waiting. Any thread may call it.

        If the call fails or is made again, readers are told that its items so far are void.
        """
        if self._emit:
            self._emit(stream, value)

    async def queued(self, wait: Awaitable[T]) -> T:
        """Awaits something during which nothing of the call has been sent, such as a place in a pool.

        While 16 of a worker's calls of one effect wait so, further steps wait in the nodes, where no crash fails them.
        """
        self._queue.append(None)
        try:
            return await wait
        finally:
            self._queue.pop()

    @property
    def key(self) -> str:
        """The key that the step was sent to. `resolve` should go by its input, since a killed run may lack its keys."""
        if self._key is None:
            raise LookupError("the step's key is not known, since its run was killed while it was paused")
        return whole_key(self._key)


@dataclass(frozen=True, slots=True)
class Code:
    """One of the application's functions."""

    function: Callable[..., Any]
    arity: int


@dataclass(slots=True)
class Definition:
    """What a worker has under one name."""

    declared: _Typed
    section: str
    settings: dict[str, Json]
    code: Code | None
    """A handler, a workflow, or an effect's `record`."""
    call: Code | None = None
    resolve: Code | None = None
    signals: list[Signal[Any]] = field(default_factory=list)
    views: list[View[Any]] = field(default_factory=list)
    questions: list[Question[Any, Any]] = field(default_factory=list)
    streams: list[Stream[Any]] = field(default_factory=list)
    answer: Codec | None = None
    has_limit: bool = False
    plain: PlainStep[..., Any] | None = None

    def describe(self) -> Json:
        if self.call:
            hint = hints_of(self.call.function)[1] if self.code else self.declared._types()[1]
            self.answer = codec_of(hint, writes_unset=True)
        entry = {"input": self.declared._input.schema, "output": self.declared._output.schema, **self.settings}
        check_null_defaults(*self.declared._types(), *(signal._type for signal in self.signals))
        if self.section == "workflows":
            entry["signals"] = {signal.name: signal._codec.schema for signal in self.signals}
        if self.questions:
            check_null_defaults(*(question._signal._type for question in self.questions))
            entry["questions"] = {question.name: question._describe() for question in self.questions}
        if self.streams:
            entry["streams"] = {stream.name: stream._schema for stream in self.streams}
        if self.views:
            entry["views"] = {view.name: view._codec.schema for view in self.views}
        return entry


class _HandlerDecorator(Protocol):
    @overload
    def __call__(self, code: Callable[[State], Awaitable[Out]], /) -> Step[Any, Out]: ...
    @overload
    def __call__(self, code: Callable[[State, In], Awaitable[Out]], /) -> Step[In, Out]: ...


class _WorkflowDecorator(Protocol):
    @overload
    def __call__(self, code: Callable[[Flow], Awaitable[Out]], /) -> Workflow[None, Out]: ...
    @overload
    def __call__(self, code: Callable[[Flow, In], Awaitable[Out]], /) -> Workflow[In, Out]: ...


Outside: TypeAlias = Callable[[In], Awaitable[Answer] | Answer] | Callable[[In, Call], Awaitable[Answer] | Answer]
AsyncOutside: TypeAlias = Callable[[In], Awaitable[Answer]] | Callable[[In, Call], Awaitable[Answer]]
"""With no `record` to go by, mypy cannot tell from `Outside` whether a coroutine is itself the answer."""
Record: TypeAlias = Callable[[State, In, Answer], Awaitable[Out]]


def _outside(function: Callable[..., Any]) -> Code:
    inner = behind_wrappers(function)
    arity = arity_of(inner, "a function of an input, and perhaps a `Call`", (1, 2), may_block=True)
    return Code(function, 2 if arity == 2 and takes_call(inner) else 1)


class Elsewhere:
    """Names the code of a service that another program holds, in any language."""

    def __init__(self, name: str) -> None:
        self.name = checked_name(name)

    @overload
    def step(self, name: str, input: type[In], output: type[Out]) -> Step[In, Out]: ...
    @overload
    def step(self, name: str, input: object = Any, output: object = Any) -> Step[Any, Any]: ...
    def step(self, name: str, input: object = Any, output: object = Any) -> Step[Any, Any]:
        """One of its handlers or effects."""
        return Step(self.name, name, lambda: (input, output), is_elsewhere=True)

    def function(
        self,
        *,
        name: str | None = None,
        retry: Retry | None = None,
        undo: PlainStep[Any, Any] | None = None,
        deadline: Span | None = None,
    ) -> StepDecorator:
        """One of its plain steps. Put this on a function that has its name and signature, and `...` as its body."""
        from ._plain import ENDLESS, PlainStep

        def declare(function: Callable[..., Any]) -> Any:
            return PlainStep(self.name, function, name, retry or ENDLESS, undo, deadline, is_elsewhere=True)

        return declare

    @overload
    def workflow(self, name: str, input: type[In], output: type[Out]) -> Workflow[In, Out]: ...
    @overload
    def workflow(self, name: str, input: object = Any, output: object = Any) -> Workflow[Any, Any]: ...
    def workflow(self, name: str, input: object = Any, output: object = Any) -> Workflow[Any, Any]:
        """One of its workflows."""
        return Workflow(self.name, name, lambda: (input, output), is_elsewhere=True)

    def limiter(self, name: str) -> Limiter:
        """One of its limiters."""
        return Limiter(f"{self.name}/{checked_name(name)}")


class Service:
    """State, and the code that uses it. `shards` is for a cluster that does not have the service yet."""

    def __init__(self, name: str, *, shards: int | None = None) -> None:
        if shards is not None and (type(shards) is not int or shards < 1):
            raise ValueError(f"`shards` must be at least 1, and is {shards!r}")
        self.name = checked_name(name)
        self._shards = shards
        self._state: set[str] = set()
        self._row_checks: list[Callable[[], None]] = []
        self._definitions: dict[str, Definition] = {}
        self._limits: dict[str, Limit] = {}
        self._checked_signals: dict[tuple[str, str], Callable[[], Codec]] = {}

    @staticmethod
    def elsewhere(name: str) -> Elsewhere:
        """A service that another program holds."""
        return Elsewhere(name)

    @overload
    def value(self, name: str, type: type[T], *, unchecked: bool = ..., lifetime: Span | None = ...) -> Row[T]: ...
    @overload
    def value(
        self, name: str, type: object = Any, *, unchecked: bool = ..., lifetime: Span | None = ...
    ) -> Row[Any]: ...
    def value(
        self, name: str, type: object = Any, *, unchecked: bool = False, lifetime: Span | None = None
    ) -> Row[Any]:
        """One row for each key. If its type declares no fields, it can hold an object only with `unchecked`."""
        return Row(self.name, name, None, self._claim_rows(name, type, unchecked), unchecked, _lifetime(lifetime))

    @overload
    def table(self, name: str, type: type[T], *, unchecked: bool = ..., lifetime: Span | None = ...) -> Table[T]: ...
    @overload
    def table(
        self, name: str, type: object = Any, *, unchecked: bool = ..., lifetime: Span | None = ...
    ) -> Table[Any]: ...
    def table(
        self, name: str, type: object = Any, *, unchecked: bool = False, lifetime: Span | None = None
    ) -> Table[Any]:
        """Any number of named rows for each key.

        A row is deleted some time after it has gone unwritten for `lifetime`.
        """
        return Table(self.name, name, self._claim_rows(name, type, unchecked), unchecked, _lifetime(lifetime))

    def counter(self, name: str) -> Counter:
        """A stock of things that are all alike, for each key."""
        return Counter(self.name, self._claim(name))

    def pool(self, name: str) -> Pool:
        """Numbered things, for each key."""
        return Pool(self.name, self._claim(name))

    def limiter(self, name: str, limit: Limit) -> Limiter:
        """A limit that holds for each key apart, such as a tenant."""
        limiter = Elsewhere(self.name).limiter(name)
        self._reserve(limiter.name, limit)
        return limiter

    @overload
    def step(self, function: Callable[P, Awaitable[Out]], /) -> PlainStep[P, Out]: ...
    @overload
    def step(self, function: Callable[P, Out], /) -> PlainStep[P, Out]: ...
    @overload
    def step(
        self,
        /,
        *,
        name: str | None = ...,
        retry: Retry | None = ...,
        undo: PlainStep[Any, Any] | None = ...,
        deadline: Span | None = ...,
        time_limit: Span | None = ...,
        limit: Limit | None = ...,
    ) -> StepDecorator: ...
    def step(
        self,
        function: Any = None,
        /,
        *,
        name: str | None = None,
        retry: Retry | None = None,
        undo: PlainStep[Any, Any] | None = None,
        deadline: Span | None = None,
        time_limit: Span | None = None,
        limit: Limit | None = None,
    ) -> Any:
        """Makes any function a step, which a workflow awaits as `function(...)`. It runs at least once.

        A `Failure` that it raises goes to the workflow. Any other exception is tried again by `retry`: by default
        without end, after pauses that grow from a second to a minute. Once the step has succeeded `undo` is owed, with
        the same arguments. A function that is not async runs on a thread.

        The workflow waits for all the attempts together until the `deadline`, and then gets `TimeoutError`. One attempt
        is cancelled, and made again, if it goes a whole `time_limit` without a heartbeat.
        """
        from ._plain import ENDLESS, PlainStep, define

        def declare(function: Callable[..., Any]) -> Any:
            step: Any = PlainStep(self.name, function, name, retry or ENDLESS, undo, deadline, is_elsewhere=False)
            define(self, step, time_limit, limit)
            return step

        return declare if function is None else declare(function)

    @overload
    def handler(self, code: Callable[[State], Awaitable[Out]], /) -> Step[Any, Out]: ...
    @overload
    def handler(self, code: Callable[[State, In], Awaitable[Out]], /) -> Step[In, Out]: ...
    @overload
    def handler(
        self,
        /,
        *,
        name: str | None = ...,
        query: bool = ...,
        reads_outside: bool = ...,
        time_limit: Span | None = ...,
        limit: Limit | None = ...,
    ) -> _HandlerDecorator: ...
    def handler(
        self,
        code: Any = None,
        /,
        *,
        name: str | None = None,
        query: bool = False,
        reads_outside: bool = False,
        time_limit: Span | None = None,
        limit: Limit | None = None,
    ) -> Any:
        """Declares `async def name(state, input)`. It may run several times, so it must change nothing outside.

        With `query`, clients can run it as a read. With `reads_outside`, an exception causes another attempt, where it
        would otherwise fail the step as a defect.
        """
        settings = {"query": bool(query), "reads_outside": bool(reads_outside), "time_limit_ms": _limit(time_limit)}

        def declare(function: Callable[..., Any]) -> Any:
            return self._declare(Step, "handlers", function, name, settings, limit).declared

        return declare(code) if code else declare

    @overload
    def workflow(self, code: Callable[[Flow], Awaitable[Out]], /) -> Workflow[None, Out]: ...
    @overload
    def workflow(self, code: Callable[[Flow, In], Awaitable[Out]], /) -> Workflow[In, Out]: ...
    @overload
    def workflow(
        self,
        /,
        *,
        name: str | None = ...,
        expose: bool = ...,
        signals: Iterable[Signal[Any]] = ...,
        views: Iterable[View[Any]] = ...,
        questions: Iterable[Question[Any, Any]] = ...,
        streams: Iterable[Stream[Any]] = ...,
        limit: Limit | None = ...,
        serial_by: str | None = ...,
    ) -> _WorkflowDecorator: ...
    def workflow(
        self,
        code: Any = None,
        /,
        *,
        name: str | None = None,
        expose: bool = False,
        signals: Iterable[Signal[Any]] = (),
        views: Iterable[View[Any]] = (),
        questions: Iterable[Question[Any, Any]] = (),
        streams: Iterable[Stream[Any]] = (),
        limit: Limit | None = None,
        serial_by: str | None = None,
    ) -> Any:
        """Declares `async def name(flow, input)`.

        With `expose`, clients can start it. They can send `signals`, ask `questions`, and read `views` and `streams`.

        `serial_by` names a field of the input, such as `account` or `customer.id`, or is `.` for the input itself. The
        runs that have the same value there go one at a time, in the order in which their starts were acknowledged.
        """
        if not isinstance(serial_by, str | None):
            raise TypeError(
                f'`serial_by` names a field of the input, as in `serial_by="account"`, and is {serial_by!r}'
            )
        settings = {"exposed": bool(expose)} | ({} if serial_by is None else {"serial_by": serial_by})

        def declare(function: Callable[..., Any]) -> Any:
            definition = self._declare(Workflow, "workflows", function, name, dict(settings), limit)
            definition.signals.extend(signals)
            for signal in definition.signals:
                signal._note_read_here()
                self._check_at_ingress(name or function.__name__, signal)
            definition.views.extend(views)
            for question in questions:
                if not hasattr(question, "_reply_type"):
                    raise TypeError(f"`questions` has {question!r}. Give it a `Question(name, value_type, reply_type)`")
                question._signal._note_read_here()
                definition.questions.append(question)
            for stream in streams:
                if not hasattr(stream, "_view"):
                    raise TypeError(f"`streams` has {stream!r}. Give it a `Stream(name, item_type)`")
                definition.streams.append(stream)
            return definition.declared

        return declare(code) if code else declare

    @overload
    def at_most_once(
        self,
        name: str,
        *,
        call: Outside[In, Answer],
        resolve: Outside[In, Answer],
        record: Record[In, Answer, Out],
        time_limit: Span | None = ...,
        limit: Limit | None = ...,
        small_results: bool = ...,
    ) -> Step[In, Out]: ...
    @overload
    def at_most_once(
        self,
        name: str,
        *,
        call: AsyncOutside[In, Answer],
        resolve: AsyncOutside[In, Answer],
        time_limit: Span | None = ...,
        small_results: bool = ...,
    ) -> Step[In, Answer]: ...
    @overload
    def at_most_once(
        self,
        name: str,
        *,
        call: Outside[In, Answer],
        resolve: Outside[In, Answer],
        time_limit: Span | None = ...,
        limit: Limit | None = ...,
        small_results: bool = ...,
    ) -> Step[In, Answer]: ...
    def at_most_once(
        self,
        name: str,
        *,
        call: Any,
        resolve: Any,
        record: Any = None,
        time_limit: Span | None = None,
        limit: Limit | None = None,
        small_results: bool = False,
    ) -> Step[Any, Any]:
        """Declares an effect whose `call` runs at most once, when all that it depends on is durable.

        If `call` raises anything but a `Failure`, or its worker dies, `resolve` is asked what happened. If the call has
        not arrived, `resolve` must make the outside refuse it from then on. `record` runs like a handler, with the
        input and the answer. A `call` or `resolve` that is not async runs on a thread.
        """
        settings = {"kind": "at-most-once", "attempts": None, "deadline_ms": None, "may_repeat_after_restore": False}
        return self._effect(name, _outside(call), _outside(resolve), record, time_limit, small_results, settings, limit)

    @overload
    def idempotent(
        self,
        name: str,
        *,
        call: Outside[In, Answer],
        record: Record[In, Answer, Out],
        attempts: int | None = ...,
        deadline: Span | None = ...,
        time_limit: Span | None = ...,
        limit: Limit | None = ...,
        small_results: bool = ...,
        may_repeat_after_restore: bool = ...,
        interruptible: bool = ...,
    ) -> Step[In, Out]: ...
    @overload
    def idempotent(
        self,
        name: str,
        *,
        call: AsyncOutside[In, Answer],
        attempts: int | None = ...,
        deadline: Span | None = ...,
        time_limit: Span | None = ...,
        small_results: bool = ...,
        may_repeat_after_restore: bool = ...,
        interruptible: bool = ...,
    ) -> Step[In, Answer]: ...
    @overload
    def idempotent(
        self,
        name: str,
        *,
        call: Outside[In, Answer],
        attempts: int | None = ...,
        deadline: Span | None = ...,
        time_limit: Span | None = ...,
        limit: Limit | None = ...,
        small_results: bool = ...,
        may_repeat_after_restore: bool = ...,
        interruptible: bool = ...,
    ) -> Step[In, Answer]: ...
    def idempotent(
        self,
        name: str,
        *,
        call: Any,
        record: Any = None,
        attempts: int | None = None,
        deadline: Span | None = None,
        time_limit: Span | None = None,
        limit: Limit | None = None,
        small_results: bool = False,
        may_repeat_after_restore: bool = False,
        interruptible: bool = False,
    ) -> Step[Any, Any]:
        """Declares an effect whose `call` runs until it answers. The outside must drop repeats of `idempotency_key`.

        Past `attempts` or `deadline` the step fails in doubt. If it is `interruptible`, a call that its run no longer
        waits for is cancelled, as a plain step's is.
        """
        settings = {
            "kind": "idempotent",
            "attempts": None if attempts is None else checked_count("attempts", attempts),
            "deadline_ms": _limit(deadline),
            "may_repeat_after_restore": bool(may_repeat_after_restore),
            **({"interruptible": True} if interruptible else {}),
        }
        return self._effect(name, _outside(call), None, record, time_limit, small_results, settings, limit)

    def _effect(
        self,
        name: str,
        call: Code,
        resolve: Code | None,
        record: Any,
        time_limit: Span | None,
        small_results: bool,
        settings: dict[str, Json],
        limit: Limit | None,
    ) -> Step[Any, Any]:
        code = record and Code(record, arity_of(record, "an async function of a state, an input and an answer", (3,)))
        if record:
            check_first(record, "State")
        step: Step[Any, Any] = Step(
            self.name, name, lambda: (hints_of(call.function)[0][0], hints_of(record or call.function)[1])
        )
        settings |= {"records": bool(record), "small_results": bool(small_results), "time_limit_ms": _limit(time_limit)}
        self._define(Definition(step, "effects", settings, code, call, resolve), limit)
        return step

    def _declare(
        self,
        kind: type[_Typed],
        section: str,
        function: Callable[..., Any],
        name: str | None,
        settings: Json,
        limit: Limit | None,
    ) -> Definition:
        first = "a flow" if kind is Workflow else "a state"
        arity = arity_of(function, f"an async function of {first}, and perhaps an input", (1, 2))
        check_first(function, "Flow" if kind is Workflow else "State")

        def types() -> tuple[Any, Any]:
            parameters, result = hints_of(function)
            # A handler with no input can follow any step, and can undo any chain.
            return parameters[1] if arity == 2 else None if kind is Workflow else Any, result

        declared = kind(self.name, name or function.__name__, types)
        declared._takes_input = arity == 2
        return self._define(Definition(declared, section, settings, Code(function, arity)), limit)

    def _check_at_ingress(self, workflow: str, signal: Signal[Any]) -> None:
        if not needs_check(signal._type):
            return
        if not self._checked_signals:
            self.handler(name=SIGNAL_CHECK)(checker(self._checked_signals))
        self._checked_signals[workflow, signal.name] = lambda: signal._codec

    def _define(self, definition: Definition, limit: Limit | None) -> Definition:
        self._reserve(definition.declared.name, limit)
        definition.has_limit = limit is not None
        return self._definitions.setdefault(definition.declared.name, definition)

    def _reserve(self, full_name: str, limit: Limit | None) -> None:
        if full_name in self._definitions or full_name in self._limits:
            raise ValueError(f"`{full_name}` is declared twice")
        if not isinstance(limit, Limit | None):
            raise TypeError(f"the limit of `{full_name}` must be a `Limit`, and is {limit!r}")
        if limit:
            self._limits[full_name] = limit

    def _claim(self, name: str) -> str:
        if checked_name(name) in self._state:
            raise ValueError(f"`{self.name}` already has state that is named `{name}`")
        self._state.add(name)
        return name

    def _claim_rows(self, name: str, hint: object, is_unchecked: bool) -> Callable[[], Codec]:
        codec = later_codec_of(hint)

        def check() -> None:
            schema = codec().schema
            check_null_defaults(hint)
            if schema.get("type") == "object" and declares_no_fields(schema) and not is_unchecked:
                raise TypeError(f"`{name}` declares no fields, and cannot hold an object. {ADVICE}")

        self._claim(name)
        self._row_checks.append(check)
        return codec

    def _describe(self) -> Json:
        for check in self._row_checks:
            check()
        manifest: Json = {"shards": self._shards, "handlers": {}, "effects": {}, "workflows": {}}
        for name, definition in self._definitions.items():
            manifest[definition.section][name.partition("/")[2]] = definition.describe()
        if self._limits:
            manifest["limits"] = {name.partition("/")[2]: limit._wire for name, limit in self._limits.items()}
        return manifest
