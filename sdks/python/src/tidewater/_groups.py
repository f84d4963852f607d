"""Tells a `TaskGroup` that has failed from one that its code has stopped with `cancel()`, which is new in Python 3.15.

Both are left marked as aborting. Only the way out of the block differs.
"""

import asyncio
import functools
from typing import Any

# The SDK's own patch. A journal without it may have given up the results of a stopped group.
_PATCH = "tidewater.stopped-group"


@functools.cache
def watch_groups() -> None:
    if not hasattr(asyncio.TaskGroup, "cancel"):
        return
    native: Any = asyncio.TaskGroup.__aexit__

    async def leave(group: Any, *raised: object) -> Any:
        try:
            is_suppressed = await native(group, *raised)
        finally:
            # An exception's traceback has this frame, so the two would be left to the garbage collector.
            del raised
        patch = getattr(group._loop, "patch", None)
        if patch and group._aborting and patch(_PATCH, is_required=False):
            group._aborting = False
        return is_suppressed

    asyncio.TaskGroup.__aexit__ = leave  # type: ignore[method-assign,assignment]
