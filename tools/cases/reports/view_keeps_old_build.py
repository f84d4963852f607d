"""A deploy adds a field to a view and adds a label, with no patch. The new worker then replays a run, and takes a signal for it.

In the control, the run begins under the new build.
"""

import lab

CODE = """
from dataclasses import make_dataclass
FIELDS = {"stage": "packing"} | ({"carrier": "air"} if os.environ["NEW"] else {})
Progress = make_dataclass("Progress", [(name, str) for name in FIELDS])
progress, packed, delivered = View("progress", Progress), Signal("packed"), Signal("delivered")
@shop.workflow(expose=True, signals=[packed, delivered], views=[progress])
async def order(flow: Flow) -> None:
    flow.publish(progress, Progress(**FIELDS))
    for name, value in FIELDS.items():
        flow.label(name, value)
    await flow.signal(packed)
    await flow.signal(delivered)
serve(shop)
"""


def case(it):
    def reach(name):
        lab.need(30, lambda: it.insist("GET", "/v1/runs/shop/order/1")[1]["waiting_for"] == [f"signal `{name}`"], name)

    it.up()
    old = it.worker(CODE, NEW="1" if lab.CONTROL else "")
    it.start("order", 1)
    reach("packed")
    it.worker(CODE, NEW="1")
    it.stop(old)
    it.signal("order", 1, "packed", 1)
    reach("delivered")
    view = it.insist("GET", "/v1/workflows/shop/order/1/views/progress")[1].get("value")
    found = [run["id"] for run in it.insist("GET", "/v1/runs?label=carrier:air")[1]["workflows"]]
    expected = {"stage": "packing", "carrier": "air"}, ["1"]
    return (view, found) == expected, f"the view and the search give {expected}", (view, found)


lab.main(case)
