"""A signal with a start has an empty id in its path, as from a variable that is not set. The control has the id `1`."""

import lab

CODE = """
item = Signal("item", str)
@shop.workflow(expose=True, signals=[item])
async def cart(flow: Flow) -> str:
    return await flow.signal(item)
serve(shop)
"""


def case(it):
    it.up()
    it.worker(CODE)
    name = "1" if lab.CONTROL else ""
    sent = it.insist("PUT", f"/v1/workflows/shop/cart/{name}/signals/item/1/with-start", {"input": None, "value": "hat"})
    reads = [it.insist("GET", f"/v1/{route}/shop/cart/{name}")[0] for route in ("workflows", "runs")]
    return sent[0] in (400, 404) or 404 not in reads, "a refusal, or a run that can be read", f"{sent}, and {reads} for its result and history"


lab.main(case)
