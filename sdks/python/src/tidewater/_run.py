"""One run's own event loop, on which asyncio's combinators behave the same in every replay.

The loop has no clock and no I/O. Its timers are the node's, and it is given one result at a time.
"""

import asyncio
import contextlib
import contextvars
import functools
import sys
from collections import deque
from collections.abc import AsyncGenerator, Callable, Coroutine
from typing import Any, NoReturn, TypeAlias

from ._ambient import Ambient
from ._changes import text_for, value_from
from ._children import Children
from ._failure import Failure, failure_in, from_wire, log, report, shorten
from ._futures import GIVEN_UP, Gathering, Holder, Relay, Task, awaited_by, is_bare
from ._generators import finalize
from ._json import Codec, Json
from ._kept_coroutines import kept_coroutines, running_frames
from ._permits import HELD
from ._receipts import Receipts
from ._replayed_inputs import ReplayedInputs
from ._results import Numbers, Results, each
from ._round_trip import read_and_fill, read_filled
from ._service import LATEST_MS, milliseconds
from ._unawaited import ORIGIN_FRAMES, Unsent

# `asyncio.sleep` is a timer with this callback. Any other timer is a timeout.
_ENDS_A_SLEEP = asyncio.futures._set_result_unless_cancelled  # type: ignore[attr-defined]

# Each round lets the `finally` blocks of forgotten code pass one more `await`.
_CLOSING_ROUNDS = 16

SHIELDED, ACCOUNTED_FOR, JOINING = 1, 2, 4

# The SDK's own patch. In a journal without it, the code may have read a result after giving it up.
_REVOCATION = "tidewater.revocation"
# Likewise: in such a journal, the clean-up of a generator could send nothing.
_CLEAN_UP = "tidewater.clean-up"
# Likewise: such a journal has the order of the Python that wrote it, where a `gather` had a finished part.
_GATHER = "tidewater.gather"
# Begins a patch that goes on with a command's number, or 0 for the input, and the JSON that the code has read for it.
_READING = "tidewater.read "

_MAKES_A_GATHER = asyncio.tasks._GatheringFuture.__init__.__code__  # type: ignore[attr-defined]

Claim: TypeAlias = tuple[str, ...]
"""What a command keeps from a later one until it is dropped: a signal's name, or a step with an undo and its key."""


def _claims_of(kind: str, details: Json) -> list[Claim]:
    if kind == "chain":
        return [(step, key) for step, key, undo in details[2] if undo]
    return [(details[1],)] if kind == "signal" else []


def _is_called_by_gather() -> bool:
    frame = sys._getframe(2)
    while frame.f_back and frame.f_code.co_name.endswith("ensure_future"):
        frame = frame.f_back
    return frame.f_code is asyncio.gather.__code__


class _Timer(asyncio.TimerHandle):
    __slots__ = ("number", "owner", "results_before", "sleeper")
    number: int
    owner: Holder | None
    results_before: Numbers
    sleeper: asyncio.Future[Any] | None


class Run(Ambient, asyncio.AbstractEventLoop):
    shared: Any
    """What its flows share. A plain step makes a flow of it."""

    def __init__(self, name: str, seed: str, patches: list[str], time_ms: int) -> None:
        Ambient.__init__(self, seed, time_ms)
        self.name, self.draws = name, 0
        self._told_draws = 0, 0
        self._replayed_inputs = ReplayedInputs()
        self._journaled_patches = patches
        self._readings = dict(it.split(" ", 2)[1:] for it in patches if it.startswith(_READING))
        self._patches: dict[str, bool] = {}
        self._began_ms = time_ms
        self.is_cancelled = self.is_replaying = self.is_over = False
        self.unfit: str | None = None
        self.commands: list[Json] = []
        self._ready: deque[asyncio.Handle] = deque()
        self._waits: dict[int, asyncio.Future[Json] | _Timer] = {}
        self._number = 0
        self._firing: _Timer | None = None
        self.results = Results()
        self.unsent = Unsent()
        self._receipts = Receipts()
        self.completions: dict[Any, list[Holder]] = {}
        """The futures that have entered each queue of `as_completed`, which from Python 3.13 can yield them unread."""
        self._claims: dict[int, list[Claim]] = {}
        self._given_up: dict[Claim, list[Holder]] = {}
        self._children = Children()
        self._just_cancelled: list[Holder] = []
        self._main: Task | None = None
        self._tasks: list[Task] = []
        self._prune_at = 64
        # All runs' tasks share one set inside asyncio, where equal hashes would make each insertion a linear search.
        self._last_task = self._last_future = int(seed[:14], 16)

    def activate(self, activation: Json, *, is_replaying: bool) -> list[Json]:
        """Gives the code one result at a time, lets it come to rest after each, and returns its commands."""
        if self.is_over:
            return []
        self.time_ms, self.is_cancelled, results = activation
        self.is_replaying = is_replaying
        outer, hooks = asyncio._get_running_loop(), sys.get_asyncgen_hooks()
        sys.set_asyncgen_hooks(None, functools.partial(finalize, self))
        origin_frames = sys.get_coroutine_origin_tracking_depth()
        sys.set_coroutine_origin_tracking_depth(ORIGIN_FRAMES)
        asyncio._set_running_loop(self)
        try:
            self._rest()
            for number, has_succeeded, value in results:
                if not self.is_over and (wait := self._waits.pop(number, None)):
                    self._deliver(wait, has_succeeded, value)
                    self._rest()
        finally:
            asyncio._set_running_loop(outer)
            sys.set_asyncgen_hooks(*hooks)
            sys.set_coroutine_origin_tracking_depth(origin_frames)
        if not self.is_over and not self._waits:
            self.pause(f"`{self.name}` waits for something that is not from its flow")
        if not self.is_over and (draws := (self.draws, self.count_other_draws())) != self._told_draws:
            self._told_draws = draws
            self.commands.insert(0, ("drew", *draws))
        commands, self.commands = self.commands, []
        return list(map(self._replayed_inputs.shorten, commands)) if is_replaying else commands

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
        ready, asked = self._ready, self._number
        while ready and not self.is_over:
            if not (handle := ready.popleft())._cancelled:
                # A task keeps this exception for its awaiters, and also raises it into its loop.
                with contextlib.suppress(SystemExit):
                    handle._run()
            if not ready:
                self._report_cancelled()
                if self._children.discarded and not self.is_over:
                    self._give_up_children_in_the_way(asked)

    def _give_up_children_in_the_way(self, asked_before: int) -> None:
        later = [it for it in self.commands if it[0] in ("chain", "child") and it[1] > asked_before]
        for number in self._children.take_those_in_the_way(later):
            wait = self._waits.get(number)
            if isinstance(wait, asyncio.Future) and self.patch(_REVOCATION, is_required=False):
                self._drop(number)
                wait.cancel(GIVEN_UP)

    def command(self, *command: Json) -> None:
        if asyncio._get_running_loop() is not self:
            raise RuntimeError("a flow can be used only by its own workflow's code")
        if (task := self._current()) and task.closes_generator and not self.patch(_CLEAN_UP, is_required=False):
            raise RuntimeError("this run's journal has no commands from a generator that was left early")
        if not self.is_over:
            self.commands.append(command)

    def patch(self, name: str, *, may_be_new: bool = True, is_required: bool = True) -> bool:
        if name not in self._patches:
            self._patches[name] = name in self._journaled_patches or (may_be_new and not self.is_replaying)
            if self._patches[name]:
                self.command("patch", name, is_required)
        return self._patches[name]

    def defers_gathers(self) -> bool:
        """Whether `gather` hears of a finished part a turn later, as in Python 3.11. From 3.12 it would at once."""
        return self.patch(_GATHER, is_required=False)

    def read(self, number: int, codec: Codec, value: Json) -> Any:
        """Journals what the type fills in by chance or by the clock, so that every replay reads the same."""
        # A replay reads a value less often than the first run did, so a default must not count as a draw.
        self.is_suspended = True
        try:
            return self._read(number, codec, value)
        finally:
            self.is_suspended = False

    def _read(self, number: int, codec: Codec, value: Json) -> Any:
        if self._readings and str(number) in self._readings:
            filled = value_from(value, self._readings[str(number)])
            return read_filled(self._drawing_once(codec, value), value, filled)
        if self.is_replaying or not codec.may_vary:
            return codec.read(value)
        reading, fillings = read_and_fill(self._drawing_once(codec, value), value)
        for it in fillings:
            self.command("patch", f"{_READING}{number} {text_for(value, it)}", False)
        return reading

    def _drawing_once(self, codec: Codec, value: Json) -> Codec:
        """A default may draw from the flow. However often it is read, the run goes on as after one reading."""
        before = self.draws

        def read(given: Json) -> object:
            after, self.draws = self.draws, before
            try:
                return codec.read(given)
            finally:
                if given is not value:
                    self.draws = after

        return Codec(read, codec.write, codec.schema, may_vary=codec.may_vary)

    @property
    def next_number(self) -> int:
        """That of the next command that has a result."""
        return self._number + 1

    def _open(self, wait: asyncio.Future[Json] | _Timer, kind: str, *details: Json) -> int:
        self.command(kind, self._number + 1, *details)
        self._number += 1
        self._waits[self._number] = wait
        return self._number

    async def result_of(self, kind: str, *details: Json, codec: Codec | None = None) -> Any:
        """Sends a command and waits for its result. Cancelling the wait drops the command."""
        result: asyncio.Future[Json] = asyncio.Future(loop=self)
        task, claims = self._current(), _claims_of(kind, details)
        if task:
            task.leave_groups()
        for claim in claims:
            for holder in self._given_up.pop(claim, ()):
                self._revoke_unless_seen(holder)
        if task and kind == "chain":
            for receipt in self._receipts.before(details[2], self.results, task.known_results()):
                self.command("patch", receipt, False)
        number = self._open(result, kind, *details)
        permits = HELD.get() if kind == "chain" else ()
        for permit in permits:
            permit.note_sent(number)
        if kind == "child":
            self._children.open[number] = kind, number, *details
        if task:
            task.asked |= 1 << number
            if task.is_bare:
                self._claims[number] = claims
            if task.is_discarded:
                self._revoke(task.asked)
        try:
            value = await result
        except asyncio.CancelledError:
            self._drop(number)
            raise
        except Failure as failure:
            self._children.note_failure((kind, number, *details), self._number)
            is_childs_own = kind == "child" and failure.kind == "cancelled" and not self.is_cancelled
            if is_childs_own and (explained := self._children.explain_cancellation(details[1], details[2], failure)):
                raise explained from None
            # A chain may have done something before the step that failed.
            if kind == "chain" and len(details[2]) > 1:
                self._hand_over(number, task, is_work=True)
            raise
        finally:
            # A failure's traceback has this frame, so the future would be left to the garbage collector.
            del result
            self._children.open.pop(number, None)
            for permit in permits:
                permit.note_over(number)
            if kind == "chain":
                self._receipts.note_result(number, details[2])
        if kind not in ("sleep", "compensate"):
            self._hand_over(number, task, is_work=kind != "signal")
        return self.read(number, codec, value) if codec else value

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
        self._tell("drop", 1 << number)

    def _current(self) -> Holder | None:
        """`None` also in a task that the code has made by `asyncio.Task`, which cannot track results."""
        task = asyncio.current_task(self)
        return task if isinstance(task, Holder) else None

    def _hand_over(self, number: int, task: Holder | None, *, is_work: bool) -> None:
        # Not before the result comes, or code that only asks whether the task is done would be misled.
        if not task:
            raise RuntimeError("a task that gets a result from the flow must be made by `asyncio.create_task`")
        self.results.held |= 1 << number
        self.results.unreported |= is_work << number
        task.receive(1 << number)
        if task.is_discarded:
            self._revoke(task.asked)

    def _revoke(self, numbers: Numbers) -> None:
        """Drops the results that have come, and the open commands that would be in the way of later ones."""
        self._tell("drop", self.results.revoke(numbers))
        for number in each(numbers):
            if self._claims[number] and isinstance(wait := self._waits.get(number), asyncio.Future):
                self._drop(number)
                wait.cancel(GIVEN_UP)
            elif number in self._children.open and number not in self._children.discarded:
                self._children.discarded.append(number)

    def discard(self, part: Holder) -> None:
        """Is called for each part of a failed `gather`, but for the one whose failure that passes on."""
        if isinstance(part, Gathering):
            self.give_up(part)
        elif part.is_anonymous:
            part.is_discarded = True
            self._revoke(part.asked)
            for inner in part.parts:
                self.discard(inner)

    def give_up(self, holder: Holder) -> None:
        """The code may still hold this future, and can read it until it asks for the same signal or step again."""
        for part in holder.tree():
            for number in each(part.asked):
                for claim in self._claims.get(number, ()):
                    self._given_up.setdefault(claim, []).append(holder)

    def _revoke_unless_seen(self, holder: Holder) -> None:
        if holder.waiters > 1:
            return
        come = awaited = 0
        for part in holder.tree():
            come |= part.asked & part.results & ~self.results.revoked
            awaited |= sum(1 << number for number in each(part.asked) if number in self._waits)
        if come | awaited and self.results.are_unseen(come) and self.patch(_REVOCATION, is_required=False):
            self._revoke(come | awaited)

    def note_cancelled(self, holder: Holder) -> None:
        if self._firing and self._firing.owner is holder:
            # `asyncio.timeout` cancels its own task, which keeps only the results from before the block.
            holder.leave_groups()
            self._tell("lost", self.results.lose(holder.results & ~self._firing.results_before))
        else:
            self._just_cancelled.append(holder)

    def _report_cancelled(self) -> None:
        """Waits until the code rests, since a task may catch its cancellation."""
        while self._just_cancelled:
            holder = self._just_cancelled.pop()
            if asyncio.Future.cancelled(holder):
                self.commands[:0] = [("lost", number) for number in each(self.results.lose(holder.asked))]

    def _tell(self, kind: str, numbers: Numbers) -> None:
        if not self.is_over:
            self.commands += [(kind, number) for number in each(numbers)]

    def _drop(self, number: int) -> None:
        if self._waits.pop(number, None) and not self.is_over:
            # A second try waits only for a child that was dropped before it, and `cancel` takes a turn to get here.
            is_earlier_child = number in self._children.open and self._children.open[number] not in self.commands
            self.commands.insert(0 if is_earlier_child else len(self.commands), ("drop", number))

    def end(self, *command: Json) -> None:
        """Ends the code, and first gives up every result that has not reached it."""
        if self.is_over:
            return
        for task in self._tasks:
            task.leave_groups()
        for queue, holders in self.completions.items():
            for holder in set(holders).difference(queue._queue):
                self.results.glimpsed |= holder.results
        self._report_cancelled()
        received = 0
        for ender in filter(None, (self._main, self._current())):
            received |= ender.results
        self._tell("lost", self.results.lose(~received))
        if command[0] == "continue-as" and self.results.held & self.results.glimpsed:
            # The code may have counted a signal that it has glimpsed, so that one is listed and not handed on.
            self.commands.append(("patch", "tidewater: lost signals are listed", False))
            self._tell("lost", self.results.held & self.results.glimpsed)
            self.results.take(self.results.glimpsed)
        self._tell("drop", self.results.revoke(self.results.held) | sum(1 << number for number in self._waits))
        if command[0] != "fail":
            others = [task for task in self._tasks if task is not self._current()]
            running = running_frames(sys._getframe(1)) if command[0] == "continue-as" else ()
            for coroutine in kept_coroutines([*running, *others]):
                self.unsent.add_coroutine(coroutine)
            self.commands += [("patch", name, False) for name in self.unsent.patches()]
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
        self._given_up.clear()
        self._just_cancelled.clear()
        self.completions.clear()
        self._main = self.shared = None
        self._waits.clear()
        self._ready.clear()

    def close_generator(self, generator: AsyncGenerator[Any, Any]) -> None:
        # The order of a set of tasks follows their numbers, so this task takes none of those.
        task = Task.__new__(Task)
        self._adopt(task, [])
        task.is_bare, task.closes_generator = False, True
        Task.__init__(task, generator.aclose(), loop=self)
        # The code has not made this task, so `all_tasks` must not give it to a `gather`.
        asyncio.tasks._unregister_task(task)
        self._tasks.append(task)

    def _unwind(self) -> None:
        outer = asyncio._get_running_loop()
        asyncio._set_running_loop(self)
        try:
            for _ in range(_CLOSING_ROUNDS):
                if not [task for task in self._tasks if asyncio.Task.cancel(task)]:
                    return
                self._run_briefly()
            self.create_task(self._finalize_tasks())
            self._run_briefly()
        finally:
            asyncio._set_running_loop(outer)

    def _run_briefly(self) -> None:
        for _ in range(_CLOSING_ROUNDS):
            ready, self._ready = self._ready, deque()
            for handle in ready:
                if not handle._cancelled:
                    with contextlib.suppress(SystemExit):
                        handle._run()

    async def _finalize_tasks(self) -> None:
        """Ends code that catches every cancellation.

        Python finalizes a coroutine once, when its last reference goes, and frees it even if it then waits again. That
        must happen here: under the garbage collector it would wait on another run's loop, or fail to and spin.
        """
        for _ in range(_CLOSING_ROUNDS):
            for task in [it for it in self._tasks if not asyncio.Future.done(it) and it is not self._current()]:
                task.release_coroutine()
        self._ready.clear()

    # The rest is what asyncio asks of a loop.

    def create_task(self, coro: Coroutine[Any, Any, Any], **options: Any) -> Task:  # type: ignore[override]
        if len(self._tasks) >= self._prune_at:
            self._tasks = [task for task in self._tasks if task.groups or not asyncio.Future.done(task)]
            self._prune_at = 64 + 2 * len(self._tasks)
        task = Task.__new__(Task)
        self._last_task += 1
        task.run, task.number = self, self._last_task
        task.is_bare = self._main is not None and is_bare(coro)
        if maker := self._current():
            task.inherited = maker.known_results()
        if task.is_bare:
            task.parts = awaited_by(coro)
            task.is_anonymous = _is_called_by_gather()
            if maker and maker.is_bare:
                # In Python 3.11, `wait_for` puts its argument in a task.
                task.is_anonymous, task.is_discarded, maker.parts = True, maker.is_discarded, [task]
        Task.__init__(task, coro, loop=self, **options)
        self._tasks.append(task)
        self._main = self._main or task
        return task

    def create_future(self) -> asyncio.Future[Any]:
        caller = sys._getframe(1)
        if caller.f_code is asyncio.shield.__code__:
            return self._adopt(Relay(loop=self), [caller.f_locals["inner"]])
        return self._adopt(Holder(loop=self), [])

    def _adopt(self, future: Holder, parts: list[object]) -> Holder:
        self._last_future -= 1
        future.run, future.number = self, self._last_future
        future.parts = [part for part in parts if isinstance(part, Holder)]
        for part in future.parts:
            part.waiters += isinstance(part, Gathering)
        return future

    def call_soon(  # type: ignore[override]
        self, callback: Callable[..., object], *args: Any, context: contextvars.Context | None = None
    ) -> asyncio.Handle:
        if args and isinstance(args[0], Holder):
            args[0].note_callback(callback)
        self._ready.append(handle := asyncio.Handle(callback, args, self, context))
        return handle

    def call_later(  # type: ignore[override]
        self, delay: float, callback: Callable[..., object], *args: Any, context: contextvars.Context | None = None
    ) -> asyncio.TimerHandle:
        timer = _Timer(self.time() + delay, callback, args, self, context)
        timer.owner = self._current()
        if timer.owner:
            timer.owner.leave_groups()
            timer.results_before = timer.owner.results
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
        # `gather` does not ask the loop for its future. This call is all that the loop hears of it.
        if (caller := sys._getframe(1)).f_code is _MAKES_A_GATHER:
            outer = caller.f_locals["self"]
            outer.__class__ = Gathering
            self._adopt(outer, caller.f_locals["children"])
            if any(map(asyncio.Future.done, outer.parts)):
                # Python 3.11 does not ask, but a later one may replay its journal.
                self.defers_gathers()
        return False

    def is_running(self) -> bool:
        return True

    def is_closed(self) -> bool:
        return False

    def _refuse(self, *_arguments: Any, **_options: Any) -> NoReturn:
        raise RuntimeError("a workflow cannot use threads, sockets or processes. Do that in an effect or a handler")

    run_in_executor = call_soon_threadsafe = getaddrinfo = sock_connect = _refuse  # type: ignore[assignment]
    create_connection = create_unix_connection = subprocess_exec = subprocess_shell = _refuse
