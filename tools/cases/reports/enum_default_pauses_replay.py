"""A step's pydantic input gains a field whose default is a member of another module's enum. A run in flight must go on.

In the control, the default is a literal.
"""

import lab

CODE = """
from http import HTTPMethod
from pydantic import BaseModel

class Hook(BaseModel):
    url: str
    if "NEW" in os.environ:
        method: HTTPMethod | str = "any" if CONTROL else HTTPMethod.POST

go = Signal("go", None)

@shop.handler
async def register(state: State, hook: Hook) -> None:
    pass

@shop.workflow(expose=True)
async def registered(flow: Flow) -> None:
    pass

@shop.workflow(expose=True, signals=[go])
async def subscribe(flow: Flow) -> str:
    await flow.call(register, Hook(url="/paid"), key=flow.id)
    await flow.spawn(registered, id=flow.id)
    await flow.signal(go)
    return "done"

serve(shop)
"""


def case(it):
    it.up()
    old = it.worker(CODE)
    it.start("subscribe", "1")
    lab.need(0, lambda: it.result("registered", "1", seconds=60), "the first step")
    it.stop(old)
    it.worker(CODE, NEW="1")
    lab.need(0, lambda: it.signal("subscribe", "1", "go", "1")[0] < 300, "the signal")
    result = it.result("subscribe", "1", seconds=40)
    return bool(result) and result.get("output") == "done", "done", result


lab.main(case)
