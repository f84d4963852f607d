"""Closes the async generators that a workflow leaves early, on its own loop and at the same point in every replay."""

from __future__ import annotations

import asyncio
import gc
from collections.abc import AsyncGenerator
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from ._run import Run

_is_collecting = False


def _note_collection(phase: str, _details: object) -> None:
    global _is_collecting
    _is_collecting = phase == "start"


gc.callbacks.append(_note_collection)


def is_collecting() -> bool:
    return _is_collecting


def finalize(run: Run, generator: AsyncGenerator[Any, Any]) -> None:
    """No replay repeats the time at which a cycle is collected, so a generator in one is never closed."""
    if not _is_collecting and asyncio._get_running_loop() is run:
        run.close_generator(generator)
