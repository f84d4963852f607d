"""A step that times out is not undone, if an earlier step for its key came back through a `gather`.

The code has had the earlier result, so the two are no twins. The `gather` is under a timeout that never fires.
With --listening, a task waits for a signal meanwhile instead. In the control, the `gather` is all that the run waits for.
"""

import asyncio
import contextlib

import lab
from tidewater import Flow, Service, Signal, State

shop = Service("shop", shards=1)
stop = Signal("stop")
debited = shop.value("debited", int)


@shop.handler
async def debit(state: State, amount: int) -> None:
    await asyncio.sleep({100: 0, 10: 1, 50: 4}[amount])  # a slow read
    state.set(debited, (await state.get(debited) or 0) + amount)


@shop.handler
async def refund(state: State, amount: int) -> None:
    state.set(debited, await state.get(debited) - amount)


@shop.handler(query=True)
async def total(state: State) -> int:
    return await state.get(debited) or 0


@shop.workflow(expose=True, signals=[stop])
async def buy(flow: Flow) -> int:
    def pay(account, amount):
        return flow.call(debit, amount, key=account, undo=refund)

    listens = lab.flag("listening") and not lab.CONTROL
    listener = asyncio.create_task(flow.signal(stop)) if listens else None
    async with asyncio.timeout(None if lab.CONTROL or listens else 600):
        await asyncio.gather(pay("ada", 100), pay("bob", 10))
    paid = 100
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(pay("ada", 50), 1)
        paid += 50
    if listener:
        listener.cancel()
    return paid


def case(it):
    it.client.start(buy, id="1")
    status = it.ended(buy, "1")
    assert status.output == 100, status
    found = it.client.query(total, key="ada")
    return found == 100, "100 debited", f"{found} debited, with the leftovers {status.leftovers}"


lab.main(case, shop)
