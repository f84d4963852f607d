"""An ingress of 6fd6bd7e acknowledges a trigger of a schedule with `--overlap cancel`. In the middle of a rolling upgrade, the same
trigger is sent again to an upgraded ingress, while an old node leads the schedule's shard.

With `--late`, it is sent again after `finish-upgrade` and ten later triggers. The control has the new build throughout.
"""

import os
import sys
import time

import lab

IS_LATE = "--late" in sys.argv
# Several, so that some are on the shards of old nodes.
SCHEDULES = [f"job{number}" for number in range(1 if IS_LATE else 8)]


def install(cluster, program):
    cluster.program = lab.path("tidewater")
    os.symlink(program, lab.path("next"))
    os.rename(lab.path("next"), cluster.program)


def trigger(cluster, id):
    for schedule in SCHEDULES:
        cluster.ask("PUT", f"/v1/schedules/shop/nap/{schedule}/triggers/{id}")
    runs = [f"{schedule}@{id}" for schedule in SCHEDULES]
    lab.until(lambda: all(cluster.http("GET", f"/v1/runs/shop/nap/{run}")[0] == 200 for run in runs), "the triggered runs")
    return runs


def case():
    bank, cluster = lab.Bank(), lab.Cluster("cluster")
    release = os.environ["TIDEWATER_SOURCE"] = os.environ["TIDEWATER_RELEASE"]
    install(cluster, lab.program("tidewater") if lab.CONTROL else f"{release}/bin/tidewater")
    cluster.up("--election-ms", "2000").serve(bank, "bank", "shop")
    for schedule in SCHEDULES:
        cluster.command("schedules", "put", "shop/nap", schedule, "--cron", "0 0 29 2 *", "--input", '"x"', "--overlap", "cancel")
    runs = trigger(cluster, "once")
    install(cluster, lab.program("tidewater"))
    if IS_LATE:
        cluster.command("restart", "--rolling")
        cluster.command("finish-upgrade")
        for number in range(10):
            runs = trigger(cluster, f"later-{number}")
    else:
        cluster.command("restart", "--machine", "m0")
    trigger(cluster, "once")
    time.sleep(3)
    cancelled = [run for run in runs if cluster.ask("GET", f"/v1/runs/shop/nap/{run}")["state"] != "running"]
    return not cancelled, "the repeat changes nothing", f"these runs were cancelled: {cancelled}"


lab.main(case)
