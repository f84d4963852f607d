"""A payment that times out is not refunded, if an earlier one lay unread for a while and then came through a queue.

In the control the main task awaits the earlier payment itself.
"""

import asyncio
import contextlib

import lab
from tidewater import Flow, Service, State

shop = Service("shop", shards=1)
refunded = shop.value("refunded", bool)


@shop.handler
async def debit(state: State) -> None:
    pass


@shop.handler
async def refund(state: State) -> None:
    state.set(refunded, True)


@shop.handler(query=True)
async def is_refunded(state: State) -> bool:
    return bool(await state.get(refunded))


@shop.workflow(expose=True)
async def buy(flow: Flow) -> None:
    def pay():
        return flow.call(debit, key="ada", undo=refund)

    async def collect():
        paid.put_nowait(await first)

    first, paid = asyncio.ensure_future(pay()), asyncio.Queue()
    await flow.sleep(2)
    await pay()
    collector = asyncio.create_task(collect())
    await (first if lab.CONTROL else paid.get())
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(asyncio.gather(pay(), flow.sleep(3600)), 1)
    await collector


def case(it):
    it.client.start(buy, id="1")
    status = it.ended(buy, "1")
    assert status.state == "succeeded", status
    is_right = it.client.query(is_refunded, key="ada")
    return is_right, "a refund", f"{'a' if is_right else 'no'} refund, with the leftovers {status.leftovers}"


lab.main(case, shop)
