"""A Python workflow keeps a call and a coroutine of its own, and continues twice. Its result must name what was never sent.

That is no reason to doubt a last run that fails, or a parent that fails later. The control awaits both.
"""

import json

import lab

CODE = """
@shop.handler
async def charge(state: State) -> None:
    pass

async def notify(flow: Flow) -> None:
    await flow.call(charge, key="notice")

@shop.workflow(expose=True)
async def order(flow: Flow, round: int | None) -> None:
    if round != 2:
        work = [flow.call(charge, key="ada"), notify(flow)]
        if CONTROL:
            await asyncio.gather(*work)
        await flow.continue_as((round or 0) + 1)
    if flow.id == "fails":
        raise Failure("sold out")

@shop.workflow(expose=True)
async def parent(flow: Flow) -> None:
    await flow.child(order, None, id="child")
    raise Failure("sold out")

serve(shop)
"""


def case(it):
    it.up()
    it.worker(CODE)
    runs = ("order", "1"), ("order", "fails"), ("parent", "1")
    result, *failures = [lab.need(0, lambda run=run: it.run(*run, seconds=90), "a run's end") for run in runs]
    is_named = "Never awaited, and so not sent (2): `shop/charge`, `notify()`." in json.dumps(result)
    is_right = "output" in result and is_named != lab.CONTROL and all(it.get("reason") == "sold out" for it in failures)
    return is_right, "a success that names any work that was not sent, and two clean failures", (result, failures)


lab.main(case)
