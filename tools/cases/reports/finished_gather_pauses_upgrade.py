"""Two branches of an order run side by side, and one gathers two tasks that have finished. Its worker goes from Python 3.11 to 3.12.

The control restarts it on 3.11. Both come from conda-forge.
"""

import lab

CODE = """
paid, delivered = Signal("paid"), Signal("delivered")
@shop.handler
async def step(state: State, what: str) -> str:
    return what
@shop.workflow(expose=True, signals=[paid, delivered])
async def order(flow: Flow) -> None:
    quotes = [asyncio.create_task(flow.call(step, "quote", key=carrier)) for carrier in ("air", "sea")]
    await flow.signal(paid)
    async def ship():
        await flow.call(step, min(await asyncio.gather(*quotes)), key="depot")
    await asyncio.gather(ship(), flow.call(step, "receipt", key="mail"))
    await flow.signal(delivered)
serve(shop)
"""


def pythons():
    return [lab.python_of(it) for it in ("3.11", "3.11" if lab.CONTROL else "3.12")]


def case(it):
    def report():
        return it.insist("GET", "/v1/runs/shop/order/1")[1]

    before, after = [("sh", "-c", 'exec "$0" "$2"', python) for python in pythons()]
    it.up()
    worker = it.worker(CODE, under=before)
    it.start("order", 1)
    lab.need(30, lambda: report()["waiting_for"] == ["signal `paid`"], "the quotes")
    it.signal("order", 1, "paid", 1)
    lab.need(30, lambda: report()["waiting_for"] == ["signal `delivered`"], "the shipment")
    it.stop(worker)
    it.worker(CODE, under=after)
    it.signal("order", 1, "delivered", 1)
    got = lab.need(30, lambda: (run := report())["state"] != "running" and run, "an end or a pause")
    return got["state"] == "succeeded", "the run ends under the same code", f"{got['state']}: {got['reason']}"


lab.main(case, pythons)
