"""A cancelled child's undo takes back its parent's second try. The parent succeeds, and names nothing.

The child computes the room's key from a number. In the control its input is the key itself.
"""

import asyncio
from pathlib import Path

import lab
from lab import hold, hotel, is_held, release
from tidewater import Flow, Signal, State

give_up = Signal("give_up", bool)


@hotel.handler
async def wait_at_gate(state: State) -> None:
    """Keeps a step of the child under way, and so holds its undo back, until the case opens the gate."""
    Path("at-gate").touch()
    while not Path("gate-open").exists():
        await asyncio.sleep(0.05)


@hotel.workflow(expose=True)
async def first_try(flow: Flow, room: str) -> None:
    key = room if lab.CONTROL else f"room-{room}"
    flow.undo_with(release, None, key=key)
    await flow.call(hold, 0.0, key=key)
    await flow.call(wait_at_gate, key="gate")
    await flow.sleep(3600)


@hotel.workflow(expose=True, signals=[give_up])
async def book(flow: Flow) -> str:
    child = asyncio.create_task(flow.child(first_try, "room-7" if lab.CONTROL else "7", id="child"))
    await flow.signal(give_up)
    child.cancel()
    await asyncio.wait([child])
    return await flow.call(hold, 0.0, key="room-7", undo=release)


def case(it):
    it.client.start(book, id="1")
    lab.until((it.scratch / "at-gate").exists, "the child's hold")
    it.client.signal(book, give_up, True, id="1")
    # A parent that rightly waits for its child is still running after this.
    it.settle(book, "1", 3 if lab.CONTROL else 30)
    (it.scratch / "gate-open").touch()
    it.ended(first_try, "child")
    status = it.ended(book, "1")
    assert status.output == "held"
    held = it.client.query(is_held, key="room-7")
    return held or bool(status.leftovers), "the room held, or its hold named", f"output {status.output!r}, held={held}, leftovers={status.leftovers}"


lab.main(case, hotel)
