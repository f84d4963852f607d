"""Follows each result from the task that is given it to the workflow's main task.

The node must be told of a result that never gets there, or a charge would be hidden and a signal lost.
"""

import asyncio
from collections.abc import Callable, Generator
from typing import Any


class Holder(asyncio.Future[Any]):
    """A task or a future that holds results. They pass to the first task that looks at it once it is done."""

    unseen: tuple[tuple[int, bool], ...] = ()
    """The commands whose results no code of the workflow's has had, each with whether it may have done work."""
    heard: list[int]
    """The commands that may have done work, and whose results its code has had."""
    is_bare = False
    """It runs no code of the workflow's own."""
    is_anonymous = False
    """A combinator has made it, so the code cannot look at it."""
    groups: dict[asyncio.TaskGroup, list["Holder"]] | None = None
    """Those that it has entered, with their tasks that have ended."""

    def receive(self, number: int, is_work: bool) -> None:
        if self.is_bare:
            self.unseen += ((number, is_work),)
        elif is_work:
            self.heard.append(number)

    def take_from(self, *others: "Holder") -> None:
        unseen: list[tuple[int, bool]] = []
        for other in others:
            other.take_from_groups()
            unseen += other.unseen
            self.heard += other.heard
            other.unseen, other.heard = (), []
        if self.is_bare:
            self.unseen += tuple(unseen)
        else:
            self.heard += [number for number, is_work in unseen if is_work]

    def take_from_groups(self) -> None:
        """Leaving a `TaskGroup` with no exception tells the code that all its tasks have succeeded."""
        for group in list(self.groups or ()):
            if self.groups and group._exiting and not group._tasks:  # type: ignore[attr-defined]
                tasks = self.groups.pop(group)
                if not group._aborting:  # type: ignore[attr-defined]
                    self.take_from(*tasks)

    def _look(self) -> None:
        if asyncio.Future.done(self) and isinstance(looker := asyncio.current_task(self.get_loop()), Holder):
            looker.take_from(self)

    def done(self) -> bool:
        self._look()
        return super().done()

    def result(self) -> Any:
        self._look()
        return super().result()

    def exception(self) -> BaseException | None:
        self._look()
        return super().exception()

    def __await__(self) -> Generator[Any, None, Any]:
        try:
            result = yield from super().__await__()
        except Exception:
            self._look()
            raise
        self._look()
        return result

    def note_callback(self, callback: Callable[..., object]) -> None:
        """Is called for each callback that its end sets off."""
        owner = getattr(callback, "__self__", None)
        if isinstance(owner, asyncio.TaskGroup):
            parent: Holder = owner._parent_task  # type: ignore[attr-defined]
            parent.take_from_groups()
            parent.groups = parent.groups or {}
            parent.groups.setdefault(owner, []).append(self)
        elif not isinstance(owner, Holder) and not is_asyncios(getattr(callback, "func", callback)):
            self.heard += [number for number, is_work in self.unseen if is_work]
            self.unseen = ()


class _Gathering(Holder, asyncio.tasks._GatheringFuture):  # type: ignore[name-defined,misc]
    """A task may have begun to await it before it became a holder."""

    _awaiter: Holder | None = None

    def note_callback(self, callback: Callable[..., object]) -> None:
        super().note_callback(callback)
        if isinstance(owner := getattr(callback, "__self__", None), Holder):
            self._awaiter = owner

    def result(self) -> Any:
        if self._awaiter:
            self._awaiter.take_from(self)
        return super().result()


def is_asyncios(function: object) -> bool:
    return getattr(function, "__module__", None) == "asyncio.tasks"


def is_relay(callback: object) -> bool:
    """Whether it is the callback by which a `gather` or a `shield` passes a result on."""
    return is_asyncios(callback) and "outer" in getattr(getattr(callback, "__code__", None), "co_freevars", ())


def outer_of(relay: Any) -> Holder:
    """The future that this callback completes."""
    outer = relay.__closure__[relay.__code__.co_freevars.index("outer")].cell_contents
    if not isinstance(outer, Holder):
        # `gather` does not ask the loop for its future.
        outer.__class__, outer.heard = _Gathering, []
    outer.is_bare = True
    return outer  # type: ignore[no-any-return]
