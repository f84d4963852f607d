"""A workflow sleeps until four seconds after the system's time, which the manual forbids. Its run must end, or pause and say why.

The control takes the time from `flow.now()`.
"""

from typing import Any

import lab

CODE = """
import datetime
@shop.workflow(expose=True)
async def nap(flow: Flow) -> None:
    now = flow.now() if CONTROL else datetime.datetime.now(datetime.timezone.utc)
    await flow.sleep_until(now + datetime.timedelta(seconds=4))
serve(shop)
"""


def case(it: lab.Lab) -> tuple[bool, str, str]:
    def settled() -> dict[str, Any] | None:
        run = it.insist("GET", "/v1/runs/shop/nap/1")[1]
        return run if run["state"] in ("succeeded", "paused") or str(run).count("a timer fired") > 4 else None

    it.up()
    it.worker(CODE)
    it.start("nap", 1)
    run = lab.need(120, settled, "an end, a pause or a fifth firing")
    return run["state"] in ("succeeded", "paused"), "the run ends or pauses", f"{run['state']}: {run['reason']}"


lab.main(case)
