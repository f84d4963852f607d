"""A dataclass's default is the worker's own name. During a deploy, a worker of the old build starts under a new name.

The new build's workflow must keep its route. With --model the default is pydantic's, and with --zod Zod's. In the control, all workers have one name.
"""

import sys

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
KIND = "mjs" if "--zod" in sys.argv else "py"
if "--model" in sys.argv:
    OLD = OLD.replace("@dataclass\nclass Receipt", "import pydantic\nclass Receipt(pydantic.BaseModel)")
if "--zod" in sys.argv:
    OLD = """
const Receipt = z.object({ servedBy: z.string().default(CONTROL ? "pod" : process.env.POD) });
const note = shop.handler("note", { output: Receipt }, () => Receipt.parse({}));
"""
    NEW = 'shop.workflow("order", { expose: true }, (flow) => flow.call(note, { key: flow.id }));'


def case(it):
    it.up()
    it.worker(OLD + "serve(shop)", KIND, POD="a")
    it.worker(OLD + NEW + "serve(shop)", KIND, POD="b")
    lab.need(0, lambda: it.run("order", "1"), "a run of the new build")
    it.worker(OLD + "serve(shop)", KIND, POD="c")
    reply = it.insist("PUT", "/v1/workflows/shop/order/2")
    return reply[0] == 200, "200", reply


lab.main(case, *[lab.typescript] if KIND == "mjs" else [])
