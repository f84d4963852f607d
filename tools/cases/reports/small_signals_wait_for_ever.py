"""A parent with 13 MB of results awaits a child, which sends it two signals of a few bytes. The control has 11 MB."""

import lab

CODE = """
progress = Signal("progress", int)

@shop.handler
async def page(state: State) -> str:
    return "x" * 500_000

@shop.workflow
async def upload(flow: Flow, parent: str) -> None:
    for percent in 50, 100:
        await flow.send_signal(export, progress, percent, id=parent)

@shop.workflow(expose=True, signals=[progress])
async def export(flow: Flow) -> list[int]:
    for _ in range(22 if CONTROL else 26):
        await flow.call(page, key=flow.id)
    await flow.child(upload, flow.id, id=flow.id)
    return [await flow.signal(progress), await flow.signal(progress)]

serve(shop)
"""


def case(it):
    it.up()
    it.worker(CODE)
    result = it.run("export", "1", seconds=40)
    return bool(result) and result.get("output") == [50, 100], "both signals", result or it.operate("workflows", "list")[1]


lab.main(case)
