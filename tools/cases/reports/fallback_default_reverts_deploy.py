"""A default is read from the environment, with a literal to fall back on. During a deploy, an old worker starts where that is not set.

The new build's workflow must keep its route. With --python the default is a dataclass's. In the control, all workers have the setting.
"""

import sys

import lab

KIND = "py" if "--python" in sys.argv else "mjs"
OLD = {
    "mjs": """
const Receipt = z.object({ region: z.string().default(process.env.REGION || "eu") });
const note = shop.handler("note", { output: Receipt }, () => Receipt.parse({}));
""",
    "py": """
from dataclasses import dataclass

@dataclass
class Receipt:
    region: str = os.environ.get("REGION") or "eu"

@shop.handler
async def note(state: State) -> Receipt:
    return Receipt()
""",
}[KIND]
NEW = {
    "mjs": 'shop.workflow("order", { expose: true }, (flow) => flow.call(note, { key: flow.id }));',
    "py": """
@shop.workflow(expose=True)
async def order(flow: Flow) -> None:
    await flow.call(note, key=flow.id)
""",
}[KIND]


def case(it):
    it.up()
    it.worker(OLD + "serve(shop)", KIND, REGION="us")
    it.worker(OLD + NEW + "serve(shop)", KIND, REGION="us")
    lab.need(0, lambda: it.run("order", "1", seconds=90), "a run of the new build")
    it.worker(OLD + "serve(shop)", KIND, REGION="us" if lab.CONTROL else "")
    is_gone = lab.within(20, lambda: it.insist("PUT", "/v1/workflows/shop/order/2?wait=false")[0] == 404)
    return not is_gone, "a route that stays", "404" if is_gone else "a route that stays"


lab.main(case, *[lab.typescript] if KIND == "mjs" else [])
