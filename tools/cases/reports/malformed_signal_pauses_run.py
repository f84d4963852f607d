"""A signal's type is a date, and a client sends "31/12/2027", and then a sound date.

With --operator both go by the operator's route, which says that it checks the value first. The control sends only the sound one.
"""

import sys

import lab

CODE = """
from datetime import date
due = Signal("due", date)
@shop.workflow(expose=True, signals=[due])
async def order(flow: Flow) -> date:
    return await flow.signal(due)
serve(shop)
"""


def case(it):
    it.up()
    it.worker(CODE)
    it.start("order", 1)
    operator, route = it.cluster["token"], "runs" if "--operator" in sys.argv else "workflows"
    it.cluster["token"] = operator if route == "runs" else it.cluster["client_token"]
    values = ["2027-12-31"] if lab.CONTROL else ["31/12/2027", "2027-12-31"]
    first = it.insist("PUT", f"/v1/{route}/shop/order/1/signals/due/1", values[0])[0]
    second = it.ask("PUT", f"/v1/{route}/shop/order/1/signals/due/2", values[-1])[0]
    it.cluster["token"] = operator
    got = lab.need(30, lambda: (run := it.insist("GET", "/v1/runs/shop/order/1")[1])["state"] != "running" and run, "an end or a pause")
    return got["state"] != "paused", "a refusal, or a run that ends", f"{first} and {second}, and the run is {got['state']}: {got['reason']}"


lab.main(case)
