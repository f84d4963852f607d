"""An effect is never called if its input is a union, of which an earlier member has a field with a random default.

The value is of the later member, and lacks nothing. In the control that member comes first.
"""

import uuid

import lab
from pydantic import BaseModel, Field
from tidewater import Flow, Service

shop = Service("shop", shards=1)


class Capture(BaseModel):
    order: str
    receipt: uuid.UUID = Field(default_factory=uuid.uuid4)


class Refund(BaseModel):
    order: str
    cents: int


async def send(request: Refund | Capture if lab.CONTROL else Capture | Refund) -> str:
    return type(request).__name__


bank = shop.idempotent("bank", call=send)


@shop.workflow(expose=True)
async def take_back(flow: Flow) -> str:
    return await flow.call(bank, Refund(order="1", cents=500), key="ada")


def case(it):
    it.client.start(take_back, id="1")
    is_refused = lambda: "differ at each reading" in it.http.get("/v1/runs").text
    lab.until(lambda: is_refused() or it.client.status(take_back, id="1").state != "running", "the call", 90)
    got = it.client.status(take_back, id="1").output
    return got == "Refund", "Refund", got or it.http.get("/v1/runs").text


lab.main(case, shop)
