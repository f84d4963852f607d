"""A losing child's undo reverses the winner's hold, and the run names nothing, if either left its hold to a child of its own.

The loser awaits a child that holds the room, and names the undo itself. With --spawn the winner spawns a child that holds it.
In the control each holds the room by its own step.
"""

import asyncio
import contextlib

import lab
from tidewater import Flow, Service, Signal

shop = Service("shop", shards=1)
go = Signal("go")


@shop.workflow(expose=True)
async def reserve(flow: Flow, number: int) -> None:
    await flow.call(lab.hold, 0, key=f"room-{number}")


@shop.workflow(expose=True, signals=[go])
async def reserve_slowly(flow: Flow, number: int) -> None:
    flow.undo_with(lab.release, None, key=f"room-{number}")
    try:
        if lab.CONTROL or lab.flag("spawn"):
            await flow.call(lab.hold, 0, key=f"room-{number}")
        else:
            await flow.child(reserve, number, id="for-loser")
        await flow.call(lab.hold, 0, key="ready")
        await flow.sleep(3600)
    finally:
        await flow.shielded().signal(go)


@shop.workflow
async def delegate(flow: Flow, number: int) -> None:
    await flow.spawn(reserve, number, id="winner")


@shop.workflow(expose=True, signals=[go])
async def book(flow: Flow) -> None:
    loser = asyncio.create_task(flow.child(reserve_slowly, 7, id="loser"))
    await flow.signal(go)
    loser.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await loser
    await flow.child(delegate if lab.flag("spawn") and not lab.CONTROL else reserve, 7, id="winner")


def case(it):
    it.client.start(book, id="1")
    lab.until(lambda: it.client.query(lab.is_held, key="ready"), "the loser's hold")
    it.client.signal(book, go, None, id="1")
    lab.until(lambda: "succeeded" in it.http.get("/v1/workflows/shop/reserve/winner").text, "the winner's hold")
    it.client.signal(reserve_slowly, go, None, id="loser")
    status = it.ended(book, "1")
    assert status.state == "succeeded", status
    is_held = it.client.query(lab.is_held, key="room-7")
    got = f"a {'held' if is_held else 'free'} room, with the leftovers {status.leftovers}"
    return is_held or "reversed" in str(status.leftovers), "a held room, or the child named", got


lab.main(case, shop, lab.hotel)
