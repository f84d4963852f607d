"""Two workers are killed during one run's long replay. The third replays it alone, and must give other work a turn.

The control kills one.
"""

import time
from pathlib import Path

import lab
from tidewater import Flow, Service, Signal, State, View

shop, go, stage = Service("shop", shards=1), Signal("go"), View("stage", str)


@shop.handler
async def fetch(state: State, page: int) -> int:
    return page


def compute() -> None:
    """The replay lasts for longer than the case waits."""
    if lab.flag("slow"):
        Path("replaying").touch()
        time.sleep(0.3)


@shop.workflow(expose=True, signals=[go], views=[stage])
async def report(flow: Flow) -> None:
    for page in range(900):
        await flow.call(fetch, page, key="k")
        compute()
    flow.publish(stage, "ready")
    await flow.signal(go)


@shop.workflow(expose=True)
async def quick(flow: Flow) -> None:
    await flow.call(fetch, 0, key="other")


def case(it: lab.Lab) -> tuple[bool, str, str]:
    it.client.start(report, id="1")
    lab.until(lambda: it.client.view(report, stage, id="1"), "the pages", 300)
    it.restart_worker("--slow")
    it.client.signal(report, go, None, id="1")
    sign = it.scratch / "replaying"
    lab.until(sign.exists, "the replay", 120)
    for _ in range(1 if lab.CONTROL else 2):
        it.stop_workers(kill=True)
        sign.unlink()
        it.start_worker("--slow")
        lab.until(sign.exists, "the next replay", 120)
    it.client.start(quick, id="1")
    state = it.settle(quick, "1", 120).state
    return state == "succeeded", "another run to succeed meanwhile", state


lab.main(case, shop)
