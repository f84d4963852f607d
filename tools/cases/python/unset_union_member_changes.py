"""A union's second model is sent as its first, since the new SDK leaves out the unset nulls that tell the two apart.

A run that 6fd6bd7e's SDK began asks for a refund, and the bank is told to capture. With `--fresh` the run begins after
the upgrade, and fails. The control keeps 6fd6bd7e's SDK.
"""

import lab
import released
from pydantic import BaseModel
from tidewater import Flow, Service, Signal, State

shop = Service("shop", shards=1)
go = Signal("go")
told = shop.value("told", list[str])


class Capture(BaseModel):
    order: str
    tip: int | None = None


class Refund(BaseModel):
    order: str
    reason: str | None = None


class Request(BaseModel):
    action: Capture | Refund


async def send(request: Request) -> str:
    return type(request.action).__name__


async def note(state: State, request: Request, answer: str) -> None:
    state.set(told, [*(await state.get(told) or []), f"{answer} {request.action.order}"])


bank = shop.idempotent("bank", call=send, record=note)


@shop.handler(query=True)
async def calls(state: State) -> list[str]:
    return await state.get(told) or []


@shop.workflow(expose=True, signals=[go])
async def take_back(flow: Flow) -> None:
    await flow.call(bank, Request(action=Refund(order="first")), key="ada")
    await flow.signal(go)
    await flow.call(bank, Request(action=Refund(order="second")), key="ada")


def case(it):
    released.restart_worker(it)
    if not lab.flag("fresh"):
        it.client.start(take_back, id="1")
        lab.until(lambda: it.client.query(calls, key="ada") == ["Refund first"], "the first refund")
        lab.until(lambda: "go" in it.http.get("/v1/runs").text, "the wait")
    released.restart_worker(it) if lab.CONTROL else it.restart_worker()
    it.client.start(take_back, id="1")
    it.client.signal(take_back, go, None, id="1")
    status = it.settle(take_back, "1", 90)
    expected, got = ["Refund first", "Refund second"], it.client.query(calls, key="ada")
    return got == expected, expected, f"{got}, in a run that is {status.state}"


lab.main(case, shop)
