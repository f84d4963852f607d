"""A field's default is `flow.uuid()`, and its factory finds the flow in a context variable. The run must end, as on 6fd6bd7e.

A client signals such a value, which must not be refused, and the run is replayed after it has drawn once more.
With --sent the run sends such a value to another workflow. In the control, the default is a constant.
"""

import sys

import lab

CODE = """
from contextvars import ContextVar
from dataclasses import dataclass, field
import pydantic

CURRENT: ContextVar[Flow] = ContextVar("flow")
def new_id() -> str:
    return "none" if CONTROL else str(CURRENT.get().uuid())

class Note(pydantic.BaseModel):
    text: str
    id: str = pydantic.Field(default_factory=new_id)

@dataclass
class Receipt:
    id: str = field(default_factory=new_id)

note, receipt, go, stage = Signal("note", Note), Signal("receipt", Receipt), Signal("go"), View("stage", str)

@shop.handler
async def file(state: State, reference: str) -> None: ...

@shop.workflow(expose=True, signals=[go])
async def archive(flow: Flow) -> None:
    await flow.signal(go)

@shop.workflow(expose=True)
async def earlier(flow: Flow) -> None:
    CURRENT.set(flow)
    await flow.send_signal(archive, receipt, Receipt("given"), id="1")

@shop.workflow(expose=True, signals=[note, go], views=[stage])
async def order(flow: Flow, sends: bool) -> None:
    CURRENT.set(flow)
    await (flow.send_signal(archive, receipt, Receipt(), id="1") if sends else flow.signal(note))
    await flow.call(file, str(flow.uuid()), key=flow.id)
    flow.publish(stage, "filed")
    await flow.signal(go)

serve(shop)
"""
SENDS = "--sent" in sys.argv


def ended_or_misfit(it: lab.Lab) -> dict | None:
    """A run also shows as paused while it waits for a worker."""
    run = it.insist("GET", "/v1/runs/shop/order/1")[1]
    return run if run["state"] in ("succeeded", "failed") or "its journal has" in (run["reason"] or "") else None


def case(it: lab.Lab) -> tuple[bool, str, object]:
    it.up()
    worker = it.worker(CODE)
    it.start("archive", "1")
    lab.need(0, lambda: it.run("earlier", "1", seconds=90), "a run that is the first to send a receipt")
    it.start("order", "1", SENDS)
    if not SENDS and (answer := it.signal("order", "1", "note", "1", {"text": "hello"}))[0] != 200:
        return False, "a signal that is taken", answer
    lab.need(90, lambda: "filed" in str(it.ask("GET", "/v1/workflows/shop/order/1/views/stage")) or ended_or_misfit(it), "the step")
    it.stop(worker)
    it.worker(CODE)

    def go_on() -> dict | None:
        it.ask("PUT", "/v1/workflows/shop/order/1/signals/go/1")
        return ended_or_misfit(it)

    run = lab.need(90, go_on, "an end or a pause")
    return run["state"] == "succeeded", "a success", f"{run['state']}: {run['reason']}"


lab.main(case)
