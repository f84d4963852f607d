"""A deploy removes a workflow that has a schedule, which should then pause.

The control pauses the schedule by hand.
"""

import time

import lab

CODE = """
@shop.workflow(expose=True)
async def other(flow: Flow) -> None:
    pass
if os.environ["BILLS"]:
    @shop.workflow(expose=True)
    async def bill(flow: Flow) -> None:
        pass
serve(shop)
"""
PATH = "/v1/schedules/shop/bill/often"


def case(it):
    def started():
        return it.insist("GET", PATH)[1]["runs_started"]

    it.up()
    old = it.worker(CODE, BILLS="1")
    it.insist("PUT", PATH, {"cron": "* * * * * *", "overlap": "allow", "missed": "skip"})
    lab.need(30, started, "the first run")
    if lab.CONTROL:
        it.insist("POST", PATH + "/pause")
    it.worker(CODE, BILLS="")
    it.stop(old)
    lab.need(60, lambda: it.insist("PUT", f"/v1/workflows/shop/bill/{time.time_ns()}?wait=false")[0] == 404, "a refusal of new runs")
    before = started()
    time.sleep(8)
    more = started() - before
    return more <= 1, "the schedule pauses", f"{more} more runs started"


lab.main(case)
