"""Pauses a run whose code throws a call away in the expression that makes it, since that call would never be sent.

A call that the code has kept for a while is let go, because code may rightly build one that it then does not need.
"""

import asyncio
import dis
import functools
import sys
import warnings
from types import FrameType
from typing import Any, TypeAlias

from ._generators import is_collecting

Origin: TypeAlias = tuple[str, int]
"""The file and the line that made a call."""

# What discards a value, or takes it for its own result: a statement's end, a condition, a comparison or an f-string.
_MISUSES = "POP_TOP", "POP_JUMP", "TO_BOOL", "UNARY_NOT", "COMPARE_OP", "IS_OP", "FORMAT_"

ORIGIN_FRAMES = 2
"""`flow.call` and its like make their coroutines one frame below the workflow's code."""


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
        run.pause(f"`{run.name}` lacks an `await` in line {lines[0]} of {code.co_filename}, so that call is never made")


@functools.cache
def watch_coroutines() -> None:
    """Python calls this function of `warnings` for each coroutine that ends without having begun."""
    warn = warnings._warn_unawaited_coroutine  # type: ignore[attr-defined]

    def note_and_warn(coroutine: Any) -> None:
        if coroutine.cr_origin and (frame := sys._getframe().f_back):
            note_unawaited([it[:2] for it in coroutine.cr_origin], frame)
        warn(coroutine)

    warnings._warn_unawaited_coroutine = note_and_warn  # type: ignore[attr-defined]
