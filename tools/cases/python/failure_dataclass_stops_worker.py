"""A worker does not start on the new SDK if it has a dataclass of `Failure` with the field `reason` before another.

6fd6bd7e's SDK runs the same program. The control keeps that SDK.
"""

from dataclasses import dataclass

import lab
import released
from tidewater import Failure, Flow, Service, Signal

shop = Service("shop", shards=1)
go = Signal("go")

# Only the workers under test declare it, so that the script itself can load.
if lab.flag("declares"):

    @dataclass
    class Declined(Failure):
        reason: str
        code: int

        def __post_init__(self):
            super().__init__(self.reason)


@shop.workflow(expose=True, signals=[go])
async def pay(flow: Flow) -> None:
    await flow.signal(go)
    raise Declined("no funds", 51)


def case(it):
    released.restart_worker(it, "--declares")
    it.client.start(pay, id="1")
    lab.until(lambda: "`go`" in it.http.get("/v1/runs").text, "the wait")
    released.restart_worker(it, "--declares") if lab.CONTROL else it.restart_worker("--declares")
    it.client.signal(pay, go, None, id="1")
    lab.until(lambda: it.workers[0].poll() is not None or it.client.status(pay, id="1").state != "running", "an end")
    got = it.client.status(pay, id="1").reason or f"a worker that exited with {it.workers[0].poll()}"
    return got == "no funds", "no funds", got


lab.main(case, shop)
