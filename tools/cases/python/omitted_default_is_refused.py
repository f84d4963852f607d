"""After the SDK's upgrade, an HTTP client gets 400 for a body that leaves out a field whose default is the time.

That goes for a repeat of an acknowledged start, and for a signal to a run in flight. The control keeps 6fd6bd7e's SDK.
"""

from datetime import UTC, datetime

import lab
import released
from pydantic import BaseModel, Field
from tidewater import Flow, Service, Signal

shop = Service("shop", shards=1)


class Note(BaseModel):
    text: str
    at: datetime = Field(default_factory=lambda: datetime.now(UTC))


approval = Signal("approval", Note)


@shop.workflow(expose=True, signals=[approval])
async def order(flow: Flow, wish: Note) -> str:
    return f"{wish.text}: {(await flow.signal(approval)).text}"


def put(it, path, text):
    answer = it.http.put(f"/v1/workflows/shop/order/{path}", json={"text": text})
    print(path, answer.status_code, answer.text)
    return answer.status_code


def final_status(it, path, text):
    return lab.until(lambda: (status := put(it, path, text)) != 503 and status, "an answer other than 503", 90)


def deploy(it, restart, build):
    with released.mock.patch.dict(lab.os.environ, TIDEWATER_BUILD=build):
        restart()
    lab.until(lambda: build in it.http.get("/v1/workers").text, "the worker")


def case(it):
    deploy(it, lambda: released.restart_worker(it), "before")
    lab.until(lambda: put(it, "1?wait=false", "tea") == 202, "the start")
    deploy(it, lambda: released.restart_worker(it) if lab.CONTROL else it.restart_worker(), "after")
    lab.time.sleep(3)
    requests = [("1?wait=false", "tea"), ("1/signals/approval/a", "yes"), ("2?wait=false", "tea")]
    got = [final_status(it, *request) for request in requests]
    return max(got) < 300, "no refusal of the repeat, the signal or a new start", got


lab.main(case, shop)
