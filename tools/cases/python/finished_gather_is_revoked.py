"""A finished `gather` that the code still holds, and awaits later, has its steps undone. The run pauses for good.

By default a clean-up calls `cancel()` on it, which asyncio ignores. With --nested it was in a gather that timed out.
The control does neither.
"""

import asyncio
import contextlib

import lab
from lab import hold, hotel, is_held, release
from tidewater import Flow, Signal

upgrade = Signal("upgrade", bool)


@hotel.workflow(expose=True, signals=[upgrade])
async def book(flow: Flow) -> list[str]:
    rooms = asyncio.gather(*(flow.call(hold, 0.0, key=room, undo=release) for room in "ab"))
    wish = asyncio.create_task(flow.signal(upgrade))
    if lab.flag("nested") and not lab.CONTROL:
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(asyncio.gather(rooms, wish), 2)
    else:
        await asyncio.wait([wish], timeout=2)
        for work in [wish] if lab.CONTROL else [rooms, wish]:
            work.cancel()
    await flow.sleep(0.1)
    return list(await rooms)


def case(it):
    it.client.start(book, id="1")
    status = it.settle(book, "1", 10)
    held = [it.client.query(is_held, key=room) for room in "ab"]
    return status.output == ["held", "held"] and all(held), "two held rooms", f"{status.state}, held={held}"


lab.main(case, hotel)
