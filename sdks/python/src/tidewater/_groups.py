"""Makes a workflow leave a `TaskGroup` alike on every version of Python.

Before 3.13, a group that fails while it is being left never takes back its cancellation of the parent task. A later
timeout in that task then passes for a cancellation.

From 3.15, code may stop a group with `cancel()`. That leaves it marked as aborting, as a failure does. Only the way out
of the block differs.
"""

import asyncio
import functools
import sys
from typing import Any

# The SDK's own patch. A journal without it may have given up the results of a stopped group.
_PATCH = "tidewater.stopped-group"
_LEAKS_CANCELLATION = sys.version_info < (3, 13)


@functools.cache
def watch_groups() -> None:
    can_be_stopped = hasattr(asyncio.TaskGroup, "cancel")
    if not can_be_stopped and not _LEAKS_CANCELLATION:
        return
    native: Any = asyncio.TaskGroup.__aexit__

    async def leave(group: Any, *raised: object) -> Any:
        patch = getattr(group._loop, "patch", None)
        parent, had_cancelled = group._parent_task, group._parent_cancel_requested
        try:
            is_suppressed = await native(group, *raised)
        finally:
            if patch and _LEAKS_CANCELLATION and group._parent_cancel_requested and not had_cancelled:
                parent.uncancel()
            # An exception's traceback has this frame, so they would be left to the garbage collector.
            del raised, parent
        if patch and can_be_stopped and group._aborting and patch(_PATCH, is_required=False):
            group._aborting = False
        return is_suppressed

    asyncio.TaskGroup.__aexit__ = leave  # type: ignore[method-assign,assignment]
