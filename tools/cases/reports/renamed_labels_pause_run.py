"""A workflow has five labels, and a deploy renames the four that a run has set. Two decisions later, the run sets the fifth.

With --search, a search by a new name must find the run too. The control renames none.
"""

import sys

import lab

PREFIX = "" if lab.CONTROL else "shop."
CODE = """
packed, shipped = Signal("packed"), Signal("shipped")
@shop.workflow(expose=True, signals=[packed, shipped])
async def order(flow: Flow) -> None:
    for name in ("customer", "region", "store", "channel"):
        flow.label(os.environ["PREFIX"] + name, "1")
    await flow.signal(packed)
    await flow.signal(shipped)
    flow.label("parcel", "1")
serve(shop)
"""


def case(it):
    def report():
        return it.insist("GET", "/v1/runs/shop/order/1")[1]

    it.up()
    old = it.worker(CODE, PREFIX="")
    it.start("order", 1)
    lab.need(30, lambda: report()["waiting_for"] == ["signal `packed`"], "the first decision")
    it.worker(CODE, PREFIX=PREFIX)
    it.stop(old)
    it.signal("order", 1, "packed", 1)
    lab.need(30, lambda: report()["waiting_for"] == ["signal `shipped`"], "the second decision")
    it.signal("order", 1, "shipped", 1)
    got = lab.need(30, lambda: (run := report())["state"] != "running" and run, "an end or a pause")
    if "--search" in sys.argv:
        found = lab.within(5, lambda: it.insist("GET", f"/v1/runs?label={PREFIX}store:1")[1]["workflows"])
        return len(found) == 1, "the search finds one run", len(found)
    return got["state"] == "succeeded", "the run ends", f"{got['state']}: {got['reason']}"


lab.main(case)
