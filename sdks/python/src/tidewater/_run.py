"""One run's own event loop, on which asyncio's combinators behave the same in every replay.

The loop has no clock and no I/O. Its timers are the node's, and it is given one result at a time.
"""

import asyncio
import contextvars
import sys
from collections import deque
from collections.abc import Callable, Coroutine, Iterable
from typing import Any, NoReturn

from ._failure import Failure, failure_in, from_wire, log, report, shorten
from ._json import Json
from ._results import Holder, is_relay, outer_of
from ._service import LATEST_MS, milliseconds

# `asyncio.sleep` is a timer with this callback. Any other timer is a timeout.
_ENDS_A_SLEEP = asyncio.futures._set_result_unless_cancelled  # type: ignore[attr-defined]

# Each round lets the `finally` blocks of forgotten code pass one more `await`.
_CLOSING_ROUNDS = 16

SHIELDED, ACCOUNTED_FOR = 1, 2

_FLOW_MODULE = f"{__package__}._flow"


def _is_bare(work: object) -> bool:
    """Whether awaiting this runs no code of the workflow's own."""
    frame = getattr(work, "cr_frame", None) or getattr(work, "gi_frame", None)
    module = frame.f_globals.get("__name__") if frame else type(work).__module__
    if frame and module == "asyncio.tasks":
        # `wait_for`, and the wrapper that makes a chain a coroutine, await their first argument.
        return frame.f_code.co_argcount > 0 and _is_bare(frame.f_locals[frame.f_code.co_varnames[0]])
    return module == _FLOW_MODULE


def _is_called_by_gather() -> bool:
    frame = sys._getframe(2)
    while frame.f_back and frame.f_code.co_name.endswith("ensure_future"):
        frame = frame.f_back
    return frame.f_code is asyncio.gather.__code__


class _Task(Holder, asyncio.Task[Any]):
    """Hashes by its number, so that the sets inside `asyncio.wait` and `TaskGroup` have one order in every process."""

    _hash: int
    run: "Run"

    def __hash__(self) -> int:
        return self._hash

    def cancel(self, msg: Any = None) -> bool:
        if not asyncio.Future.done(self):
            self.run.give_up(self)
        return super().cancel(msg)


class _Timer(asyncio.TimerHandle):
    __slots__ = ("number", "owner", "sleeper")
    number: int
    owner: object
    sleeper: asyncio.Future[Any] | None


class Run(asyncio.AbstractEventLoop):
    def __init__(self, name: str, seed: str, time_ms: int) -> None:
        self.name, self.seed = name, seed
        self.time_ms = self._began_ms = time_ms
        self.is_cancelled = self.is_replaying = self.is_over = False
        self.unfit: str | None = None
        self.commands: list[Json] = []
        self._ready: deque[asyncio.Handle] = deque()
        self._waits: dict[int, asyncio.Future[Json] | _Timer] = {}
        self._number = 0
        self._firing: _Timer | None = None
        self._main: _Task | None = None
        self._holders: list[Holder] = []
        self._tasks: list[_Task] = []
        self._prune_at = 64
        # All runs' tasks share one set inside asyncio, where equal hashes would make each insertion a linear search.
        self._next_hash = int(seed[:14], 16)

    def activate(self, activation: Json, *, is_replaying: bool) -> list[Json]:
        """Gives the code one result at a time, lets it come to rest after each, and returns its commands."""
        if self.is_over:
            return []
        self.time_ms, self.is_cancelled, results = activation
        self.is_replaying = is_replaying
        outer = asyncio._get_running_loop()
        asyncio._set_running_loop(self)
        try:
            self._rest()
            for number, has_succeeded, value in results:
                if not self.is_over and (wait := self._waits.pop(number, None)):
                    self._deliver(wait, has_succeeded, value)
                    self._rest()
        finally:
            asyncio._set_running_loop(outer)
        if not self.is_over and not self._waits:
            self.pause(f"`{self.name}` waits for something that is not from its flow")
        commands, self.commands = self.commands, []
        return commands

    def _deliver(self, wait: asyncio.Future[Json] | _Timer, has_succeeded: bool, value: Json) -> None:
        if isinstance(wait, _Timer):
            if has_succeeded or wait.sleeper is None:
                self._firing = wait
                wait._run()
                self._firing = None
                return
            wait = wait.sleeper
        if has_succeeded:
            wait.set_result(value)
        else:
            wait.set_exception(from_wire(value))

    def _rest(self) -> None:
        ready = self._ready
        while ready and not self.is_over:
            if not (handle := ready.popleft())._cancelled:
                handle._run()

    def command(self, *command: Json) -> None:
        if asyncio._get_running_loop() is not self:
            raise RuntimeError("a flow can be used only by its own workflow's code")
        if not self.is_over:
            self.commands.append(command)

    def _open(self, wait: asyncio.Future[Json] | _Timer, kind: str, *details: Json) -> int:
        self.command(kind, self._number + 1, *details)
        self._number += 1
        self._waits[self._number] = wait
        return self._number

    async def result_of(self, kind: str, *details: Json) -> Json:
        """Sends a command and waits for its result. Cancelling the wait drops the command."""
        result: asyncio.Future[Json] = asyncio.Future(loop=self)
        number = self._open(result, kind, *details)
        try:
            value = await result
        except asyncio.CancelledError:
            self._drop(number)
            raise
        except Failure:
            # A chain may have done something before the step that failed.
            if kind == "chain" and len(details[2]) > 1:
                self._receiver().receive(number, is_work=True)
            raise
        finally:
            # A failure's traceback has this frame, so the future would be left to the garbage collector.
            del result
        if kind not in ("sleep", "compensate"):
            self._receiver().receive(number, is_work=kind != "signal")
        return value

    async def acquire(self, *details: Json) -> int:
        """Waits for a permit, and gives the number by which to `release` it."""
        granted: asyncio.Future[Json] = asyncio.Future(loop=self)
        number = self._open(granted, "acquire", *details)
        try:
            await granted
        except asyncio.CancelledError:
            self.release(number)
            raise
        return number

    def release(self, number: int) -> None:
        self._waits.pop(number, None)
        self._tell("drop", [number])

    def _receiver(self) -> Holder:
        return asyncio.current_task(self)  # type: ignore[return-value]

    def give_up(self, task: _Task) -> None:
        """Names the results that a cancellation throws away, so that a failed run cannot hide a charge among them."""
        if self._firing and self._firing.owner is task:
            since = self._firing.number
        elif task is not self._main:
            since = 0
        else:
            # Only a `TaskGroup` cancels the main task, and that keeps what it had before.
            return
        task.take_from_groups()
        self._tell("lost", [number for number in task.heard if number > since])
        task.heard = [number for number in task.heard if number <= since]

    def _tell(self, kind: str, numbers: Iterable[int]) -> None:
        if not self.is_over:
            self.commands += [(kind, number) for number in sorted(numbers)]

    def _relay(self, callback: Callable[[Any], object], inner: asyncio.Future[Any]) -> None:
        """Runs a callback of `gather` or `shield`, and moves the results that it passes on or throws away."""
        outer = outer_of(callback)
        was_done = outer.done()
        callback(inner)
        if not outer.done():
            return
        children = [inner] if was_done else getattr(outer, "_children", [inner])
        holders = [child for child in children if isinstance(child, Holder) and child.done()]
        if not was_done:
            self._holders.append(outer)
            has_succeeded = not outer.cancelled() and outer._exception is None
            outer.take_from(*(child for child in holders if has_succeeded or child is inner))
        for child in holders:
            if child.is_anonymous:
                self._tell("drop", [number for number, _ in child.unseen])
                child.unseen = ()

    def _drop(self, number: int) -> None:
        if self._waits.pop(number, None) and not self.is_over:
            self.commands.append(("drop", number))

    def end(self, *command: Json) -> None:
        """Ends the code, and first gives up every result that has not reached it."""
        if self.is_over:
            return
        if self._waits or self._holders:
            enders = (self._main, self._receiver())
            for ender in filter(None, enders):
                ender.take_from_groups()
            others = [holder for holder in self._holders if holder not in enders]
            self._tell("lost", [number for holder in others for number in holder.heard])
            self._tell("drop", [*self._waits, *(number for holder in others for number, _ in holder.unseen)])
        self.commands.append(command)
        self.is_over = True

    def pause(self, why: str) -> None:
        if not self.is_over:
            self.unfit, self.is_over = shorten(why), True

    async def never(self) -> NoReturn:
        """For code whose run is over, so that it cannot catch that and go on."""
        while True:
            await self.create_future()

    def close(self) -> None:
        """Unwinds what is left of the code. Its `finally` blocks run, and whatever they ask of the flow is ignored."""
        self.is_over = True
        if len(self._tasks) > 1 or not all(map(asyncio.Future.done, self._tasks)):
            self._unwind()
        self._tasks.clear()
        self._holders.clear()
        self._main = None
        self._waits.clear()
        self._ready.clear()

    def _unwind(self) -> None:
        outer = asyncio._get_running_loop()
        asyncio._set_running_loop(self)
        try:
            for _ in range(_CLOSING_ROUNDS):
                if not [task for task in self._tasks if task.cancel()]:
                    break
                for _ in range(_CLOSING_ROUNDS):
                    ready, self._ready = self._ready, deque()
                    for handle in ready:
                        if not handle._cancelled:
                            handle._run()
        finally:
            asyncio._set_running_loop(outer)

    # The rest is what asyncio asks of a loop.

    def create_task(self, coro: Coroutine[Any, Any, Any], **options: Any) -> _Task:  # type: ignore[override]
        if len(self._tasks) >= self._prune_at:
            self._tasks = [task for task in self._tasks if not asyncio.Future.done(task)]
            self._holders = [it for it in self._holders if it.heard or it.unseen or not asyncio.Future.done(it)]
            self._prune_at = 64 + len(self._tasks) + len(self._holders)
        task = _Task.__new__(_Task)
        task._hash = self._next_hash = self._next_hash + 1
        task.run, task.heard = self, []
        _Task.__init__(task, coro, loop=self, **options)
        self._tasks.append(task)
        if self._main is None:
            self._main = task
            return task
        self._holders.append(task)
        task.is_bare = _is_bare(coro)
        task.is_anonymous = task.is_bare and _is_called_by_gather()
        return task

    def create_future(self) -> asyncio.Future[Any]:
        future = Holder(loop=self)
        future.heard = []
        return future

    def call_soon(  # type: ignore[override]
        self, callback: Callable[..., object], *args: Any, context: contextvars.Context | None = None
    ) -> asyncio.Handle:
        if args and is_relay(callback):
            callback, args = self._relay, (callback, args[0])
        elif args and isinstance(args[0], Holder):
            args[0].note_callback(callback)
        self._ready.append(handle := asyncio.Handle(callback, args, self, context))
        return handle

    def call_later(  # type: ignore[override]
        self, delay: float, callback: Callable[..., object], *args: Any, context: contextvars.Context | None = None
    ) -> asyncio.TimerHandle:
        timer = _Timer(self.time() + delay, callback, args, self, context)
        timer.owner = asyncio.current_task(self)
        timer.sleeper = args[0] if callback is _ENDS_A_SLEEP else None
        timer.number = self._open(timer, "sleep", 0 if timer.sleeper else SHIELDED, self.after(milliseconds(delay)))
        return timer

    def call_at(  # type: ignore[override]
        self, when: float, callback: Callable[..., object], *args: Any, context: contextvars.Context | None = None
    ) -> asyncio.TimerHandle:
        return self.call_later(when - self.time(), callback, *args, context=context)

    def after(self, span_ms: int) -> int:
        return min(self.time_ms + span_ms, LATEST_MS)

    def time(self) -> float:
        return (self.time_ms - self._began_ms) / 1000

    def _timer_handle_cancelled(self, timer: _Timer) -> None:
        self._drop(timer.number)

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        error = context.get("exception")
        if error is None or failure_in(error):
            return
        if "handle" in context:
            self.pause(report(self.name, error))
        else:
            # The garbage collector decides when this is called, so it must not affect the run.
            log.error("a task of `%s` raised an exception that nothing awaited", self.name, exc_info=error)

    def get_debug(self) -> bool:
        return False

    def is_running(self) -> bool:
        return True

    def is_closed(self) -> bool:
        return False

    def _refuse(self, *_arguments: Any, **_options: Any) -> NoReturn:
        raise RuntimeError("a workflow cannot use threads, sockets or processes. Do that in an effect or a handler")

    run_in_executor = call_soon_threadsafe = getaddrinfo = sock_connect = _refuse  # type: ignore[assignment]
    create_connection = create_unix_connection = subprocess_exec = subprocess_shell = _refuse
