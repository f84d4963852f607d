"""A Python workflow puts its calls in a list, and returns. Its result must name what was never sent.

That is no reason to doubt a parent that fails later. The control awaits the calls.
"""

import json

import lab

CODE = """
@shop.handler
async def charge(state: State) -> None:
    pass

@shop.workflow(expose=True)
async def order(flow: Flow) -> None:
    charges = [flow.call(charge, key=card) for card in ("ada", "bob")]
    if CONTROL:
        await asyncio.gather(*charges)

@shop.workflow(expose=True)
async def parent(flow: Flow) -> None:
    await flow.child(order, id="child")
    raise Failure("sold out")

serve(shop)
"""


def case(it):
    it.up()
    it.worker(CODE)
    result = lab.need(0, lambda: it.run("order", "1", seconds=90), "the run's end")
    is_named = "Never awaited, and so not sent (1): `shop/charge`." in json.dumps(result)
    parent = lab.need(0, lambda: it.run("parent", "1", seconds=90), "the parent's end")
    is_right = "output" in result and is_named != lab.CONTROL and parent.get("reason") == "sold out"
    return is_right, "a success that names any call that was not sent, and a clean failure", (result, parent)


lab.main(case)
