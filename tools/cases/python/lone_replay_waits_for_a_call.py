"""A lone replay gives other work a turn, in which a long call begins. The worker must not refuse all work until that call ends.

The control makes no call.
"""

import asyncio
import time
from pathlib import Path

import lab
from harness import waiting
from tidewater import Flow, Service, Signal, State, View

shop, go, stage = Service("shop", shards=1), Signal("go"), View("stage", str)


@shop.handler
async def fetch(state: State, page: int) -> int:
    return page


async def ask_renderer(page: int) -> None:
    Path("rendering").touch()
    await asyncio.sleep(800)


render = shop.idempotent("render", call=ask_renderer, time_limit=900)


def compute() -> None:
    """The replay is slow until the case lets it end."""
    if lab.flag("slow") and not Path("hurry").exists():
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
async def film(flow: Flow) -> None:
    await flow.call(render, 0, key="film")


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
    for _ in range(2):
        it.stop_workers(kill=True)
        sign.unlink()
        it.start_worker("--slow")
        lab.until(sign.exists, "the next replay", 120)
    if not lab.CONTROL:
        it.client.start(film, id="1")
        waiting.within(60, (it.scratch / "rendering").exists, 0.05)
    (it.scratch / "hurry").touch()
    states = [it.settle(report, "1", 60).state]
    it.client.start(quick, id="1")
    states.append(it.settle(quick, "1", 60).state)
    return states == ["succeeded"] * 2, "the replayed run and a new one to succeed during the call", " and ".join(states)


lab.main(case, shop)
