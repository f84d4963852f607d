"""The restored machines are up for some seconds before `init`. A schedule with `missed: skip` runs the times in between.

In the control, `init` is not preceded by any of the schedule's times since `up`.
"""

import datetime
import time

import lab
from fleet import Fleet


def case():
    bank, old = lab.Bank(), lab.Cluster("old")
    old.up().serve(bank, "bank", "shop")
    due = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=15)
    old.ask("PUT", "/v1/schedules/shop/order/daily", {"cron": f"{due.second} {due.minute} {due.hour} * * *", "input": 5, "missed": "skip"})
    old.backup()
    old.lose()
    new = Fleet("new").new_file("127.0.1.2,127.0.1.3,127.0.1.4").restore({})
    if not lab.CONTROL:
        new.start()
    lab.need(time.time() < due.timestamp() - 5, "the restore in time")
    lab.until(lambda: time.time() > due.timestamp() + 2, "the time")
    if lab.CONTROL:
        new.start()
    new.init()
    cluster = new["m0"].ready().serve(bank, "bank", "shop")

    def counts():
        shown = cluster.ask("GET", "/v1/schedules/shop/order/daily")
        return {name: shown[name] for name in ("runs_started", "times_missed") if shown[name]}

    return (got := lab.until(counts, "the schedule")) == {"times_missed": 1}, "the time before `init` to count as missed", got


lab.main(case)
