"""A workflow that has charged is stopped against its code's will, and its client is told that nothing is in doubt.

By default, the SDK refuses the next step's input. In that control, the step itself fails as a defect.
With --continued, the workflow is cancelled after a `continue_as`. In that control, it waits in the same run.
"""

from datetime import datetime
from pathlib import Path
from zoneinfo import ZoneInfo

import lab
from tidewater import Flow, Service, State, View

shop = Service("shop", shards=1)
stage = View("stage", str)
due = shop.value("due", datetime)


def send_charge(order: str) -> str:
    Path("charged").write_text(order)
    return "approved"


charge = shop.at_most_once("charge", call=send_charge, resolve=send_charge)


@shop.handler
async def plan_delivery(state: State, time: datetime) -> None:
    state.set(due, time.astimezone(ZoneInfo("Europe/Berlin")))


@shop.workflow(expose=True, views=[stage])
async def order(flow: Flow, is_paid: bool) -> None:
    if not is_paid:
        await flow.call(charge, flow.id, key=flow.id)
    if not lab.flag("continued"):
        time = flow.now() if lab.CONTROL else flow.now().astimezone(ZoneInfo("Europe/Berlin"))
        return await flow.call(plan_delivery, time, key=flow.id)
    if not is_paid and not lab.CONTROL:
        await flow.continue_as(True)
    flow.publish(stage, "waiting for stock")
    await flow.sleep(3600)


def case(it):
    ZoneInfo("Europe/Berlin")
    it.client.start(order, False, id="1")
    if lab.flag("continued"):
        lab.until(lambda: it.client.view(order, stage, id="1"), "the wait")
        it.client.cancel(order, id="1")
    status = it.settle(order, "1")
    assert (it.scratch / "charged").exists()
    return status.in_doubt or status.state in ("running", "succeeded"), "no clean failure, since the charge stands", status


lab.main(case, shop)
