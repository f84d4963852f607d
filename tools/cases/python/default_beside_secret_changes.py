"""A run's id from `uuid4` changes at its replay, if another field of the input is not written as it is read.

That field is a `SecretStr`, or with `--alias` has a `serialization_alias`. The control has a plain field.
"""

import uuid

import lab
from pydantic import BaseModel, Field, SecretStr
from tidewater import Flow, Service, Signal, View

shop = Service("shop", shards=1)
go, shown = Signal("go"), View("shown", str)


class Account(BaseModel):
    id: uuid.UUID = Field(default_factory=uuid.uuid4)
    password: str if lab.CONTROL or lab.flag("alias") else SecretStr
    name: str = Field(serialization_alias="userName" if lab.flag("alias") and not lab.CONTROL else None)


@shop.workflow(expose=True, signals=[go], views=[shown])
async def sign_up(flow: Flow, account: Account) -> str:
    flow.publish(shown, str(account.id))
    await flow.signal(go)
    return str(account.id)


def case(it):
    put = lambda: it.http.put("/v1/workflows/shop/sign_up/1?wait=false", json={"name": "ada", "password": "x"})
    if (status := lab.until(lambda: (status := put().status_code) != 503 and status, "the start", 90)) == 400:
        return True, "one id, or a refusal", status
    lab.until(lambda: "`go`" in it.http.get("/v1/runs").text, "the wait", 90)
    first = it.client.view(sign_up, shown, id="1")
    it.restart_worker()
    it.client.signal(sign_up, go, None, id="1")
    status = it.settle(sign_up, "1", 90)
    return status.output == first, f"the id {first}", status.output or status.state


lab.main(case, shop)
