"""On Python 3.15, a `TaskGroup` has a charge and endless reminders. After the delivery, `group.cancel()` leaves it with no exception.

The control cancels the reminders' task instead. The Python comes from conda-forge.
"""

import lab

VERSION = "3.15"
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
delivered = Signal("delivered")
async def remind():
    while True:
        await asyncio.sleep(3600)
@shop.workflow(expose=True, signals=[delivered])
async def order(flow: Flow) -> str:
    async with asyncio.TaskGroup() as group:
        group.create_task(flow.call(charge, key="ada", undo=refund))
        reminders = group.create_task(remind())
        await flow.signal(delivered)
        (reminders if CONTROL else group).cancel()
    return "delivered"
serve(shop)
"""


def case(it):
    def balance():
        return it.insist("GET", "/v1/queries/shop/balance/ada")[1]

    it.up()
    it.worker(CODE, under=("sh", "-c", 'exec "$0" "$2"', lab.python_of(VERSION)))
    it.start("order", 1)
    lab.need(30, lambda: balance() == 100 and it.insist("GET", "/v1/runs/shop/order/1")[1].get("sleeping"), "the charge")
    it.signal("order", 1, "delivered", 1)
    result = lab.need(0, lambda: it.result("order", 1), "the run's end")
    return result["status"] == "succeeded" and balance() == 100, "a success, with 100 paid", f"{result}, with {balance()} paid"


lab.main(case, lambda: lab.python_of(VERSION))
