"""A signal's type is a date, and clients send "31/12/2027" by each of the three routes. It must be refused, and a sound one taken.

An ingress takes a signal that no worker has judged in time, so each route is tried with new runs until it refuses.
With --typescript the worker is in that language. With --away no worker runs when the signal is sent, and its run must not pause.
The control sends only sound dates.
"""

import itertools
import sys

import lab

KIND = "mjs" if "--typescript" in sys.argv else "py"
CODE = {
    "py": """
from datetime import date
due = Signal("due", date)
@shop.workflow(expose=True, signals=[due])
async def order(flow: Flow) -> date:
    return await flow.signal(due)
serve(shop)
""",
    "mjs": """
const due = signal("due", z.iso.date());
shop.workflow("order", { expose: true, signals: [due] }, (flow) => flow.signal(due));
await serve(shop);
""",
}[KIND]
SOUND, MALFORMED = "2027-12-31", "31/12/2027"
ROUTES = ["workflows/shop/order/{}/signals/due/1", "workflows/shop/order/{}/signals/due/1/with-start", "runs/shop/order/{}/signals/due/1"]


def send(it: lab.Lab, route: str, run: int, value: str) -> int:
    return it.insist("PUT", "/v1/" + route.format(run), {"input": None, "value": value} if route.endswith("start") else value)[0]


def while_away(it: lab.Lab) -> tuple[bool, str, object]:
    worker = it.worker(CODE, KIND)
    it.start("order", 1)
    it.stop(worker)
    send(it, ROUTES[0], 1, SOUND if lab.CONTROL else MALFORMED)
    it.insist("PUT", "/v1/workflows/shop/order/1/signals/due/2", SOUND)
    it.worker(CODE, KIND)
    got = lab.need(90, lambda: (run := it.insist("GET", "/v1/runs/shop/order/1")[1])["state"] != "running" and ended_or_unread(run), "an end or a pause")
    return got["state"] != "paused", "a refusal, or a run that ends", got["reason"]


def ended_or_unread(run: dict) -> dict | None:
    """A run also shows as paused while it waits for a worker."""
    return run if run["state"] != "paused" or "cannot be read" in run["reason"] else None


def case(it: lab.Lab) -> tuple[bool, str, object]:
    it.up()
    if "--away" in sys.argv:
        return while_away(it)
    it.worker(CODE, KIND)
    runs = itertools.count(1)

    def ready_run(route: str) -> int | None:
        it.start("order", run := next(runs))
        return run if lab.CONTROL or send(it, route, run, MALFORMED) == 400 else None

    for route in ROUTES:
        run = lab.within(60, lambda route=route: ready_run(route))
        if not run:
            return False, "a refusal", f"none from {route}"
        send(it, route, run, SOUND)
        if (got := it.result("order", run, 90) or {}).get("output") != SOUND:
            return False, SOUND, got
    return True, "refusals, and runs that end", "those"


lab.main(case, *[lab.typescript] if KIND == "mjs" else [])
