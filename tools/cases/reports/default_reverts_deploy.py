"""A dataclass's default is the worker's own name. During a deploy, a worker of the old build starts under a new name.

The new build's workflow must keep its route. In the control, all workers have one name.
"""

import lab

OLD = """
from dataclasses import dataclass

@dataclass
class Receipt:
    served_by: str = "pod" if CONTROL else os.environ["POD"]

@shop.handler
async def note(state: State) -> Receipt:
    return Receipt()
"""
NEW = """
@shop.workflow(expose=True)
async def order(flow: Flow) -> None:
    await flow.call(note, key=flow.id)
"""


def case(it):
    it.up()
    it.worker(OLD + "serve(shop)", POD="a")
    it.worker(OLD + NEW + "serve(shop)", POD="b")
    lab.need(0, lambda: it.run("order", "1"), "a run of the new build")
    it.worker(OLD + "serve(shop)", POD="c")
    reply = it.insist("PUT", "/v1/workflows/shop/order/2")
    return reply[0] == 200, "200", reply


lab.main(case)
