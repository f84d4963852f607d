"""Pauses a run whose code makes a call that it has no way to await, since that call would never be sent.

Such a call is thrown away by the expression that makes it, or is put in a variable that is at most tested. Any other is
only named in the run's result, because code may rightly build a call that it then does not need.
"""

import asyncio
import dis
import functools
import itertools
import sys
import warnings
from types import CodeType, FrameType
from typing import Any, TypeAlias

from ._generators import is_collecting
from ._kept_coroutines import is_own

Origin: TypeAlias = tuple[str, int]
"""The file and the line that made a call."""

# What discards a value, or takes it for its own result: a statement's end, a condition, a comparison or an f-string.
_MISUSES = "POP_TOP", "POP_JUMP", "TO_BOOL", "UNARY_NOT", "COMPARE_OP", "IS_OP", "FORMAT_"

ORIGIN_FRAMES = 2
"""`flow.call` and its like make their coroutines one frame below the workflow's code."""

_UNSENT = "tidewater.unsent "
_MOST_NAMED = 16
_MOST_KNOWN_FUNCTIONS = 4096

_dead_ends: dict[int, tuple[frozenset[int], CodeType]] = {}
"""By the code's identity, since its hash goes through all its constants each time. Each entry keeps its code alive."""


class Unsent:
    """The calls, chains, children, signals and coroutines that a run's code has made, and has not awaited."""

    __slots__ = ("_coroutines", "_last", "_names")

    def __init__(self) -> None:
        self._names: dict[int, str] = {}
        self._coroutines: dict[str, None] = {}
        self._last = 0

    def add(self, name: str) -> int:
        """Gives the ticket by which to `remove` it."""
        self._last += 1
        self._names[self._last] = name
        return self._last

    def remove(self, ticket: int) -> None:
        self._names.pop(ticket, None)

    def add_coroutine(self, coroutine: Any) -> None:
        self._coroutines[f"{coroutine.cr_code.co_name}()"] = None

    def patches(self) -> list[str]:
        """These have the node name them in the result of a workflow that succeeds."""
        names = dict.fromkeys(self._names.values()) | self._coroutines
        return [_UNSENT + name for name in itertools.islice(names, _MOST_NAMED)]


def note_unawaited(origins: list[Origin], frame: FrameType) -> None:
    """Is called as `frame` lets go of a coroutine or a chain that was never awaited."""
    run: Any = asyncio._get_running_loop()
    # A journal may have got past the mistake under an earlier SDK.
    if getattr(run, "is_replaying", True) or is_collecting():
        return
    code = frame.f_code
    done = [it for it in dis.get_instructions(code) if it.offset <= frame.f_lasti]
    if len(done) < 2 or not (place := done[-1].positions) or not done[-1].opname.startswith(_MISUSES):
        return
    if done[-1].opname == "POP_TOP" and not done[-2].opname.startswith("CALL"):
        return
    lines = range(place.lineno or 0, (place.end_lineno or 0) + 1)
    if any(file == code.co_filename and line in lines for file, line in origins):
        _pause(run, lines[0], code)


def _pause(run: Any, line: int, code: CodeType) -> None:
    run.pause(f"`{run.name}` lacks an `await` in line {line} of {code.co_filename}, so that call is never made")


def note_made(run: Any, frame: FrameType) -> None:
    """Is called as `frame` asks for a call, a chain, a child or a signal to another run."""
    if run.is_replaying:
        return
    if (known := _dead_ends.get(id(code := frame.f_code))) is None:
        if len(_dead_ends) >= _MOST_KNOWN_FUNCTIONS:
            _dead_ends.clear()
        known = _dead_ends[id(code)] = _dead_ends_in(code), code
    if frame.f_lasti in known[0]:
        _pause(run, frame.f_lineno, code)


def _dead_ends_in(code: CodeType) -> frozenset[int]:
    """The offsets within each call whose result goes to a local variable that nothing awaits or passes on."""
    if not {"locals", "vars", "eval", "exec"}.isdisjoint(code.co_names):
        return frozenset()
    instructions = [it for it in dis.get_instructions(code) if it.opname != "EXTENDED_ARG"]
    used: set[str] = set()
    for place, it in enumerate(instructions):
        if "LOAD_FAST" not in it.opname:
            continue
        if isinstance(it.argval, tuple):
            used.update(it.argval)
        elif not _only_tests([after.opname for after in instructions[place + 1 : place + 3]]):
            used.add(it.argval)
    return frozenset(
        offset
        for call, store in itertools.pairwise(instructions)
        if call.opname.startswith("CALL") and store.opname == "STORE_FAST" and store.argval not in used
        for offset in range(call.offset, store.offset)
    )


def _only_tests(operations: list[str]) -> bool:
    is_constant = operations[0] in ("LOAD_CONST", "LOAD_SMALL_INT")
    return operations[0].startswith(_MISUSES) or (is_constant and operations[1] in ("COMPARE_OP", "IS_OP"))


@functools.cache
def watch_coroutines() -> None:
    """Python calls this function of `warnings` for each coroutine that ends without having begun."""
    warn = warnings._warn_unawaited_coroutine  # type: ignore[attr-defined]

    def note_and_warn(coroutine: Any) -> None:
        if coroutine.cr_origin and (frame := sys._getframe().f_back):
            note_unawaited([it[:2] for it in coroutine.cr_origin], frame)
        unsent = getattr(asyncio._get_running_loop(), "unsent", None)
        # The collector may free another run's coroutine.
        if isinstance(unsent, Unsent) and not is_collecting() and is_own(coroutine):
            unsent.add_coroutine(coroutine)
        warn(coroutine)

    warnings._warn_unawaited_coroutine = note_and_warn  # type: ignore[attr-defined]
