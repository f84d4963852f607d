"""A run is about to make 3,500 steps when a deploy gives that step a limit, which is never reached. The control deploys no limit."""

import lab

CODE = """
go = Signal("go")
@shop.handler(limit=Limit(concurrency=1000) if os.environ["LIMITED"] else None)
async def mail(state: State) -> None:
    pass
@shop.workflow(expose=True, signals=[go])
async def newsletter(flow: Flow) -> None:
    await flow.signal(go)
    for page in range(35):
        await asyncio.gather(*(flow.call(mail, key=f"{page}-{reader}") for reader in range(100)))
serve(shop)
"""


def case(it):
    it.up()
    old = it.worker(CODE, LIMITED="")
    it.start("newsletter", 1)
    it.worker(CODE, LIMITED="" if lab.CONTROL else "1")
    it.stop(old)
    it.signal("newsletter", 1, "go", 1)
    result = lab.need(0, lambda: it.result("newsletter", 1, seconds=150), "the run's end")
    return result["status"] == "succeeded", "the run succeeds", str(result)[:300]


lab.main(case)
