"""A child that computes its key wins, and a loser's undo reverses its hold. The run succeeds, and names nothing.

The loser is a child that was told the key, or with --step the parent's own step. In the control the winner is told the key too.
"""

import asyncio
import contextlib

import lab
from tidewater import Flow, Service

shop = Service("shop", shards=1)


@shop.workflow
async def reserve_slowly(flow: Flow, room: str) -> None:
    await flow.call(lab.hold, 0, key=room, undo=lab.release)
    try:
        await flow.sleep(3600)
    finally:
        await flow.shielded().sleep(3)


@shop.workflow
async def reserve(flow: Flow, room: str) -> str:
    return await flow.call(lab.hold, 0, key=room.lower(), undo=lab.release)


@shop.workflow(expose=True)
async def book(flow: Flow, room: str) -> str:
    if lab.flag("step"):
        loser = asyncio.gather(flow.call(lab.hold, 0, key="ritz", undo=lab.release), flow.sleep(3600))
        held = await flow.child(reserve, room, id="second")
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(loser, 1)
        return held
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(flow.child(reserve_slowly, "ritz", id="first"), 3)
    return await flow.child(reserve, room, id="second")


def case(it):
    it.client.start(book, "ritz" if lab.CONTROL else "Ritz", id="1")
    status = it.ended(book, "1")
    assert status.output == "held", status
    is_held = it.client.query(lab.is_held, key="ritz")
    got = f"a {'held' if is_held else 'free'} room, with the leftovers {status.leftovers}"
    return is_held or "reversed" in str(status.leftovers), "a held room, or the child named", got


lab.main(case, shop, lab.hotel)
