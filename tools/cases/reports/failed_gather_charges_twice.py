"""On Python 3.12, a `gather` has a charge and a task that has already failed. The code then tries the charge alone.

The control runs the same code on Python 3.11. Both come from conda-forge.
"""

import lab

VERSION = "3.11" if lab.CONTROL else "3.12"
CODE = """
paid = shop.value("paid", int)
@shop.handler
async def charge(state: State) -> None:
    state.set(paid, (await state.get(paid) or 0) + 100)
@shop.handler
async def refund(state: State) -> None:
    state.set(paid, await state.get(paid) - 100)
@shop.handler(query=True)
async def balance(state: State) -> int:
    return await state.get(paid) or 0
@shop.handler
async def upgrade(state: State) -> None:
    raise Failure("sold out")
confirmed = Signal("confirmed")
@shop.workflow(expose=True, signals=[confirmed])
async def order(flow: Flow) -> None:
    extra = asyncio.create_task(flow.call(upgrade, key="room"))
    await flow.signal(confirmed)
    try:
        await asyncio.gather(extra, flow.call(charge, key="ada", undo=refund))
    except Failure:
        await flow.call(charge, key="ada", undo=refund)
serve(shop)
"""


def case(it):
    it.up()
    it.worker(CODE, under=("sh", "-c", 'exec "$0" "$2"', lab.python_of(VERSION)))
    it.start("order", 1)
    lab.need(30, lambda: it.insist("GET", "/v1/runs/shop/order/1")[1]["waiting_for"] == ["signal `confirmed`"], "the refusal")
    it.signal("order", 1, "confirmed", 1)
    result = lab.need(0, lambda: it.result("order", 1), "the run's end")
    balance = it.insist("GET", "/v1/queries/shop/balance/ada")[1]
    return result["status"] == "succeeded" and balance == 100, "a success, with 100 paid", f"{result}, with {balance} paid"


lab.main(case, lambda: lab.python_of(VERSION))
