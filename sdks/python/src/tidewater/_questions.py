"""Questions: messages from a client to a running workflow, which replies or refuses."""

from __future__ import annotations

import functools
from typing import TYPE_CHECKING, Any, Generic, TypeVar, overload

from ._failure import shorten
from ._json import BadValue, Codec, Json, LossyValue
from ._service import Signal
from ._values import checked_hint, codec_of

if TYPE_CHECKING:
    from ._run import Run

T = TypeVar("T")
Reply = TypeVar("Reply")


class Question(Generic[T, Reply]):
    """A kind of question that clients can ask a running workflow, with the types of its value and of its reply."""

    @overload
    def __init__(self: Question[None, Reply], name: str, *, reply: type[Reply]) -> None: ...
    @overload
    def __init__(self, name: str, value: type[T], reply: type[Reply]) -> None: ...
    @overload
    def __init__(self: Question[Any, Any], name: str, value: object = ..., reply: object = ...) -> None: ...
    def __init__(self, name: str, value: object = None, reply: object = Any) -> None:
        self._signal: Signal[T] = Signal(name, value)
        self.name = self._signal.name
        self._reply_type = checked_hint(reply)

    @functools.cached_property
    def _reply(self) -> Codec:
        return codec_of(self._reply_type, writes_unset=True)

    @functools.cached_property
    def _reply_for_clients(self) -> Codec:
        return codec_of(self._reply_type, keeps_fields=False)

    def _describe(self) -> Json:
        return {"value": self._signal._codec.schema, "reply": self._reply.schema}


def checked_question(question: Question[T, Reply]) -> Question[T, Reply]:
    if not isinstance(question, Question):
        raise TypeError(f"{question!r} is no question. Declare one as `Question(name, value_type, reply_type)`")
    return question


class Asked(Generic[T, Reply]):
    """A question that the workflow has taken. Its client waits until the workflow replies, refuses or ends."""

    def __init__(self, run: Run, question: Question[T, Reply], number: int, value: T) -> None:
        self.value = value
        """What the client sent."""
        self._run, self._question, self._number = run, question, number
        self._is_answered = False

    def reply(self, reply: Reply) -> None:
        """Gives the client this reply, once all that led to it is durable."""
        self._answer("reply", self._question._reply.write(reply, 0))

    def refuse(self, reason: str | Exception) -> None:
        """Tells the client no, and why. The run goes on.

        The client takes it that nothing has changed. So refuse before any step has changed something, or after its
        undo.
        """
        self._answer("refuse", shorten(str(reason)))

    def _answer(self, kind: str, content: Json) -> None:
        if self._is_answered:
            raise RuntimeError(f"this `{self._question.name}` has its answer already. Call `reply` or `refuse` once")
        self._run.command(kind, self._number, content)
        self._is_answered = True


async def take_question(run: Run, flags: int, question: Question[T, Reply]) -> Asked[T, Reply]:
    while True:
        number = run.next_number
        try:
            value = await run.result_of("signal", flags, f"?{question.name}", codec=question._signal._codec)
        except LossyValue as error:
            # It has a field that this build lacks, so it waits for another build.
            run.pause(f"the question `{question.name}` cannot be read: {error}")
            await run.never()
        except BadValue as error:
            run.command("refuse", number, shorten(f"the question is malformed: {error}"))
        else:
            return Asked(run, question, number, value)
