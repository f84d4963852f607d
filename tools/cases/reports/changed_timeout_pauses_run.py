"""A deploy lengthens a timeout from one hour to two while a run sleeps. The manual says that the search for paused runs resets it.

The control deploys the same timeout.
"""

import lab

CODE = """
approve = Signal("approve")
@shop.workflow(expose=True, signals=[approve])
async def order(flow: Flow) -> None:
    await asyncio.wait_for(flow.signal(approve), 3600 * int(os.environ["HOURS"]))
serve(shop)
"""


def case(it):
    def report():
        return it.insist("GET", "/v1/runs/shop/order/1")[1]

    it.up()
    old = it.worker(CODE, HOURS="1")
    it.start("order", 1)
    lab.need(30, lambda: "signal `approve`" in report()["waiting_for"], "the wait")
    it.worker(CODE, HOURS="1" if lab.CONTROL else "2")
    it.stop(old)
    it.operate("workflows", "list", "--state", "paused")
    lab.need(30, lambda: it.ask("PUT", "/v1/workflows/shop/order/1/signals/approve/1")[0] == 200 or report()["state"] == "paused", "the signal")
    got = lab.need(30, lambda: (run := report())["state"] != "running" and run, "an end or a pause")
    return got["state"] == "succeeded", "the run succeeds", f"{got['state']}: {got['reason']}"


lab.main(case)
