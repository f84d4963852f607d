"""A second try does not wait for the child that has lost, whose undo then reverses it. The key is in the child's input.

By default the child times out, and its order has 130 lines. That control's order has 100.
With --cancel, the code calls `cancel()` and tries again at once. With --gather, the child's `gather` fails.
Those controls cancel the child's task, and let it run before they try again.
"""

import asyncio
import contextlib
from dataclasses import dataclass

import lab
from tidewater import Failure, Flow, Service, Signal

shop = Service("shop", shards=1)
give_up = Signal("give-up")
IS_LARGE = not (lab.flag("cancel") or lab.flag("gather"))


@dataclass
class Order:
    room: str
    prices: dict[str, int]


@shop.workflow
async def reserve(flow: Flow, order: Order) -> None:
    await flow.call(lab.hold, 0, key=order.room, undo=lab.release)
    try:
        await flow.sleep(3600)
    finally:
        await flow.shielded().sleep(1)


@shop.workflow(expose=True, signals=[give_up])
async def book(flow: Flow, order: Order) -> str:
    async def fail_when_told():
        await flow.signal(give_up)
        raise Failure("too slow")

    child = flow.child(reserve, order, id="first")
    with contextlib.suppress(Failure, TimeoutError):
        if IS_LARGE:
            await asyncio.wait_for(child, 5)
        elif lab.flag("gather") and not lab.CONTROL:
            await asyncio.gather(child, fail_when_told())
        else:
            first = asyncio.create_task(child)
            await flow.signal(give_up)
            first.cancel()
            if lab.CONTROL:
                await asyncio.wait([first])
    return await flow.call(lab.hold, 0, key=order.room, undo=lab.release)


def case(it):
    lines = 1 if not IS_LARGE else 100 if lab.CONTROL else 130
    it.client.start(book, Order("ballroom", {f"dish-{n}": 1000 + n for n in range(lines)}), id="1")
    lab.until(lambda: it.client.query(lab.is_held, key="ballroom"), "the child's hold")
    if not IS_LARGE:
        it.client.signal(book, give_up, None, id="1")
    status = it.ended(book, "1")
    assert status.output == "held", status
    is_held = it.client.query(lab.is_held, key="ballroom")
    return is_held, "a held room", f"a {'held' if is_held else 'free'} room, with the leftovers {status.leftovers}"


lab.main(case, shop, lab.hotel)
