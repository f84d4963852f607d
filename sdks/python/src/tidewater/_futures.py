"""A run's tasks and futures, which tell a read by the workflow's code from one by asyncio's combinators."""

from __future__ import annotations

import asyncio
import sys
from collections.abc import Callable, Coroutine, Generator, Iterator, Sequence
from types import FrameType
from typing import TYPE_CHECKING, Any

from ._releasable import Releasable
from ._results import Numbers

if TYPE_CHECKING:
    from ._run import Run

GIVEN_UP = "this result was given up, so its step is undone or its signal is unread"

_FLOW_MODULE = f"{__package__}._flow"
_RELAYS = "gather.", "shield."


def _is_asyncios(frame: FrameType) -> bool:
    return frame.f_globals.get("__package__") == "asyncio"


def _unwrapped(work: object) -> object:
    """`wait_for`, and the wrapper that makes a chain a coroutine, only await their first argument."""
    frame = getattr(work, "cr_frame", None) or getattr(work, "gi_frame", None)
    if frame and frame.f_globals.get("__name__") == "asyncio.tasks" and frame.f_code.co_argcount > 0:
        return _unwrapped(frame.f_locals[frame.f_code.co_varnames[0]])
    return work


def is_bare(work: object) -> bool:
    """Whether awaiting this runs no code of the workflow's own."""
    work = _unwrapped(work)
    frame = getattr(work, "cr_frame", None)
    module = frame.f_globals.get("__name__") if frame else type(work).__module__
    return module == _FLOW_MODULE or isinstance(work, Holder)


def awaited_by(work: object) -> list[Holder]:
    work = _unwrapped(work)
    return [work] if isinstance(work, Holder) else []


class Holder(asyncio.Future[Any]):
    """Hashes by a number, so that the sets inside `asyncio.wait` and `TaskGroup` have one order in every process."""

    run: Run
    number: int
    results: Numbers = 0
    """The results that reach whoever reads this future."""
    inherited: Numbers = 0
    """The results that had reached the code which made this task, and those of the groups that it has left."""
    asked: Numbers = 0
    """The commands that a task has sent."""
    parts: Sequence[Holder] = ()
    """The futures that a combinator waits for."""
    is_bare = True
    """It runs no code of the workflow's own, so it holds results and does not take them."""
    is_anonymous = False
    """A combinator has made this bare task, and nothing else can read it."""
    is_discarded = False
    """Its combinator has failed, so nothing at all can read it."""
    closes_generator = False
    waiters = 0
    """How many tasks and combinators have waited for a `gather`."""
    groups: dict[asyncio.TaskGroup, list[Holder]] | None = None
    """The groups that a task has entered, with their tasks that have ended."""
    _in_groups: dict[asyncio.TaskGroup, Numbers] | None = None
    """The results of those tasks, until they are `inherited`."""

    def __hash__(self) -> int:
        return self.number

    def tree(self) -> Iterator[Holder]:
        """This future, and the gathers and tasks inside it that nothing else waits for."""
        yield self
        for part in self.parts:
            if part.is_anonymous or (isinstance(part, Gathering) and part.waiters <= 1):
                yield from part.tree()

    def receive(self, results: Numbers) -> None:
        self.results |= results
        if not self.is_bare:
            self.run.results.take(results)

    def known_results(self) -> Numbers:
        """The results that have reached this task's code, or the code that made it. A group that it has left counts."""
        for group in list(self._in_groups or ()):
            if self._in_groups and group._exiting and not group._tasks:  # type: ignore[attr-defined]
                results = self._in_groups.pop(group)
                self.inherited |= 0 if group._aborting else results  # type: ignore[attr-defined]
        return self.inherited | (0 if self.is_bare else self.results)

    def leave_groups(self) -> None:
        """Leaving a `TaskGroup` with no exception tells the code that all its tasks have succeeded."""
        for group in list(self.groups or ()):
            if self.groups and group._exiting and not group._tasks:  # type: ignore[attr-defined]
                for task in self.groups.pop(group):
                    if group._aborting:  # type: ignore[attr-defined]
                        self.run.give_up(task)
                    elif not task._is_cancelled():
                        self.receive(task.results)

    def _is_cancelled(self) -> bool:
        return super().cancelled() or (super().done() and bool(self.results & self.run.results.revoked))

    def _check_not_revoked(self) -> None:
        if self.results & self.run.results.revoked:
            raise asyncio.CancelledError(GIVEN_UP)

    def _read(self, caller: FrameType | None = None) -> None:
        if not super().done() or self._is_cancelled():
            return
        self.leave_groups()
        reader = asyncio.current_task(self.run)
        if caller and _is_asyncios(caller) and (not reader or caller.f_code.co_qualname.startswith(_RELAYS)):
            return
        if isinstance(reader, Holder):
            reader.receive(self.results)
        else:
            self.run.results.take(self.results)

    def _glimpse(self, caller: FrameType) -> None:
        if super().done() and not _is_asyncios(caller):
            self.run.results.glimpsed |= self.results

    def done(self) -> bool:
        caller = sys._getframe(1)
        if caller.f_code is asyncio.tasks._wait.__code__:  # type: ignore[attr-defined]
            self._read()
        elif caller.f_code is asyncio.gather.__code__:
            return super().done() and not self.run.defers_gathers()
        self._glimpse(caller)
        return super().done()

    def cancelled(self) -> bool:
        self._glimpse(sys._getframe(1))
        return self._is_cancelled()

    def result(self) -> Any:
        self._check_not_revoked()
        self._read(sys._getframe(1))
        return super().result()

    def exception(self) -> BaseException | None:
        self._check_not_revoked()
        error = super().exception()
        (self._glimpse if error is None else self._read)(sys._getframe(1))
        return error

    def __await__(self) -> Generator[Any, None, Any]:
        if self.run.is_over and super().done():
            # Dropped code may await a cancelled future in a loop, and must not keep the worker.
            yield None
        try:
            result = yield from super().__await__()
        except Exception:
            self._read()
            raise
        self._check_not_revoked()
        self._read()
        return result

    __iter__ = __await__

    def note_callback(self, callback: Callable[..., object]) -> None:
        """Is called for each callback that this future's end sets off."""
        self.leave_groups()
        owner: Any = getattr(callback, "__self__", None)
        if isinstance(owner, asyncio.TaskGroup):
            parent: Holder = owner._parent_task  # type: ignore[attr-defined]
            parent.groups = parent.groups or {}
            parent.groups.setdefault(owner, []).append(self)
            parent._in_groups = parent._in_groups or {}
            parent._in_groups[owner] = parent._in_groups.get(owner, 0) | self.results
        elif type(owner).__name__ == "_AsCompletedIterator":
            self.run.completions.setdefault(owner._done, []).append(self)
        elif not isinstance(owner, Holder):
            module = getattr(getattr(callback, "func", callback), "__module__", None)
            if module != "asyncio.tasks":
                self.run.results.glimpsed |= self.results


class Task(Holder, asyncio.Task[Any]):
    def __init__(self, coro: Coroutine[Any, Any, Any], **options: Any) -> None:
        self._releasable: Any = Releasable(coro)
        super().__init__(self._releasable, **options)

    def get_coro(self) -> Any:
        return self._releasable._inner

    def cancel(self, msg: Any = None) -> bool:
        caller = sys._getframe(1)
        if not asyncio.Future.done(self):
            self.run.note_cancelled(self)
        elif self.is_bare and not _is_asyncios(caller):
            self.run.give_up(self)
        return super().cancel(msg)

    def release_coroutine(self) -> None:
        self._releasable.release()
        self._log_destroy_pending = False


class Relay(Holder):
    """The future of a `shield` or a `gather`, which passes on the results of its parts."""

    def set_result(self, result: Any) -> None:
        for part in self.parts:
            if not asyncio.Future.cancelled(part):
                self.results |= part.results
        super().set_result(result)

    def set_exception(self, exception: type | BaseException) -> None:
        for part in self.parts:
            if part._exception is exception:
                self.results |= part.results
            else:
                self.run.discard(part)
        super().set_exception(exception)


class Gathering(Relay, asyncio.tasks._GatheringFuture):  # type: ignore[name-defined,misc]
    def add_done_callback(self, callback: Any, /, **options: Any) -> None:
        # The loop counts the relays, since those add no callback to a finished future.
        self.waiters += sys._getframe(1).f_code not in (asyncio.gather.__code__, asyncio.shield.__code__)
        super().add_done_callback(callback, **options)

    def cancel(self, msg: Any = None) -> bool:
        if asyncio.Future.done(self):
            self.run.give_up(self)
        return super().cancel(msg)
