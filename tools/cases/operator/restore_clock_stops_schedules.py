"""The wall clock is two hours ahead while `restore` runs, and is right before `up`. Later the cluster is restarted.

In the control the clock is always right.
"""

import glob
import time

import lab


def case():
    bank, old, new = lab.Bank(), lab.Cluster("old").up(), lab.Cluster("new")
    old.serve(bank, "bank", "shop").backup()
    old.lose()
    library = glob.glob("/usr/lib/*/faketime/libfaketime.so.1")[0]
    clock = ["env", f"LD_PRELOAD={library}", "FAKETIME_DISABLE_SHM=1", "DONT_FAKE_MONOTONIC=1", "FAKETIME=" + ("+0" if lab.CONTROL else "+2h")]
    lab.run(*clock, new.program, "restore", "--from", lab.path("backup"), "--nothing-in-doubt", "--dir", new.dir)
    new.up().serve(bank, "bank", "shop")
    new.command("schedules", "put", "shop/order", "fee", "--cron", "* * * * * *", "--input", "100")
    lab.until(lambda: len(bank.log) >= 2, "two scheduled runs")
    new.stop()
    new.up().serve(bank, "bank", "shop")
    new.command("schedules", "put", "shop/order", "fresh", "--cron", "* * * * * *", "--input", "100")
    time.sleep(6)
    runs = sum(it["run"].startswith("fresh") for it in bank.taken())
    missed = [new.ask("GET", f"/v1/schedules/shop/order/{id}")["times_missed"] for id in ("fee", "fresh")]
    return runs >= 3, "a new schedule runs every second", f"{runs} runs in 6 s; times missed by the two schedules: {missed}"


lab.main(case)
