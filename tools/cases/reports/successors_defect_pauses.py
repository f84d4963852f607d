"""A successor reads its input well, and its first call is refused as a defect. It must fail, as a first run does in the control."""

import lab

CODE = """
@shop.handler
async def ship(state: State, weight: float) -> None:
    pass

@shop.workflow(expose=True)
async def weigh(flow: Flow, has_continued: bool) -> None:
    if not has_continued and not CONTROL:
        await flow.continue_as(True)
    await flow.call(ship, float("nan"), key=flow.id)

serve(shop)
"""


def case(it):
    it.up()
    it.worker(CODE)
    result = it.run("weigh", "1", False)
    return bool(result), "a run that fails", result or it.operate("workflows", "list")[1]


lab.main(case)
